"""Changes a new job's tokenizer files, so that AutoTokenizer gives its exports the token ids of training.

A job runs the steps of tokenizer.json, which a tokenizer class of Transformers replaces with its own.
"""

import json
import logging
from pathlib import Path
from typing import Any

import transformers

from fedlap.model.assets import TOKENIZER_CONFIG_FILE_NAME, read_json_object
from fedlap.training.encoding.special_tokens import SpecialTokenEscaper
from fedlap.training.encoding.tokenizer import load_tokenizer

_DEFINITION_FILE_NAME = "tokenizer.json"
_PROBE_TEXTS = (
    "Hello",
    "  THE ferry'S 1,234567 seats aren't  free:\n\n1. camelCase_name(x);\r\n\t\"a/b\"...?!\n ",
    "\nE\u0301t\u00e9 \ufb01 \uff21\u00a0\u0663\u0664 日本語 हिन्दी 🙂\u200b",
)

logger = logging.getLogger(__name__)


def _describe_tokenisation(tokenizer: Any, texts: list[str]) -> list[Any]:
    """The pre-tokenizer's pieces show a difference even if no merge of the vocabulary applies to `texts`."""
    description = [tokenizer.encode(text, add_special_tokens=False) for text in texts]
    if (backend := getattr(tokenizer, "backend_tokenizer", None)) is not None:
        description.append(getattr(backend.model, "ignore_merges", False))
        for text in _PROBE_TEXTS:
            normalized = text if backend.normalizer is None else backend.normalizer.normalize_str(text)
            step = backend.pre_tokenizer
            description.append([x for x, _ in step.pre_tokenize_str(normalized)] if step else [normalized])
    return description


def _load_export_tokenizer(directory: Path) -> Any:
    return transformers.AutoTokenizer.from_pretrained(directory, trust_remote_code=False)


def _create_generic_settings(job_tokenizer: Any, class_tokenizer: Any) -> dict[str, Any]:
    """Return settings that select the class without steps of its own, and keep the old class's defaults."""
    return {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "added_tokens_decoder": {
            str(index): token.__getstate__() for index, token in job_tokenizer.added_tokens_decoder.items()
        },
        "model_input_names": class_tokenizer.model_input_names,
        "padding_side": class_tokenizer.padding_side,
        **class_tokenizer.special_tokens_map,
    }


def align_export_tokenizer(directory: Path) -> dict[str, bytes]:
    """Rewrite the assets in `directory` if AutoTokenizer differs from the job. Return the changed files."""
    if not (definition_path := directory / _DEFINITION_FILE_NAME).is_file():
        return {}
    SpecialTokenEscaper(job_tokenizer := load_tokenizer(directory))  # It clears the flag `normalized`.
    added_tokens = job_tokenizer.added_tokens_decoder.values()
    texts = [*_PROBE_TEXTS, "".join(f"{token.content}a{token.content} b \n" for token in added_tokens)]
    expected = _describe_tokenisation(job_tokenizer, texts)
    class_tokenizer = _load_export_tokenizer(directory)
    if _describe_tokenisation(class_tokenizer, texts) == expected:
        return {}
    path = directory / TOKENIZER_CONFIG_FILE_NAME
    settings = read_json_object(path) | _create_generic_settings(job_tokenizer, class_tokenizer)
    path.write_bytes(f"{json.dumps(settings, indent=2)}\n".encode())
    changed_paths = [path]
    export_tokenizer = _load_export_tokenizer(directory)
    if _describe_tokenisation(export_tokenizer, texts) != expected:
        # For some model types, such as qwen2, Transformers ignores tokenizer_class.
        logger.warning(
            "Transformers loads this model with %s, which replaces the steps of its tokenizer.json; "
            "the job trains with that class's tokens",
            type(export_tokenizer).__name__,
        )
        export_tokenizer.backend_tokenizer.save(str(definition_path), pretty=False)
        changed_paths.append(definition_path)
    return {path.name: path.read_bytes() for path in changed_paths}
