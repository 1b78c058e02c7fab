"""Loading of a checkpoint's tokenizer, whose settings must not make a client open any other file."""

import json
import re
import tempfile
from pathlib import Path
from typing import Any

import transformers

from fedlap.model.assets import (
    NAMED_TEMPLATE_PREFIX,
    TOKENIZER_CONFIG_FILE_NAME,
    read_fallback_template,
    read_json_object,
)
from fedlap.protocol.errors import InvalidInputError, describe_error

_PROBE_TEXT = "The ferry leaves at nine"
_COMPARISON_TEXT = "  The ferry's 1,234 seats:\n\n\tÉtÉ, 日本語 🙂 </s> <|user|>"
_SETTINGS_FILE_NAMES = (TOKENIZER_CONFIG_FILE_NAME, "special_tokens_map.json")
# Settings become arguments of the tokenizer's class. These are the ones whose text no class opens as a path.
_TEXT_SETTING_NAME = re.compile(
    r"\w+_tokens?|added_tokens_decoder|chat_template|tokenizer_class|processor_class|auto_map|backend"
    r"|(?:padding|truncation)_side|truncation_strategy|model_input_names|errors|prepend_scheme|replacement"
    r"|pretokenize_regex|(?:src|tgt)_lang"
)


def _remove_path_settings(settings: dict[str, Any]) -> dict[str, Any]:
    """The result does not depend on which paths exist, so it tells the operator nothing about a client."""
    return {
        name: value
        for name, value in settings.items()
        if _TEXT_SETTING_NAME.fullmatch(name) or '"' not in json.dumps(value)  # Neither a text nor a key.
    }


def _loses_spaces(tokenizer: Any) -> bool:
    """A tokenizer may normalise other text on purpose."""
    texts = (_PROBE_TEXT, _PROBE_TEXT.replace(" ", ""))
    token_ids, joined_ids = (tokenizer.encode(text, add_special_tokens=False) for text in texts)
    return bool(token_ids == joined_ids)


def _load_definition(path: Path, class_tokenizer: Any) -> Any:
    """Return a tokenizer that runs the steps of the tokenizer.json at `path`, as BoundedTokenizer does.

    The class that Transformers chooses for a model keeps only that file's vocabulary, and has its own
    normaliser and pre-tokenizer. It supplies the template and the special tokens, which have defaults in it.
    """
    return transformers.PreTrainedTokenizerFast(
        tokenizer_file=str(path),
        chat_template=class_tokenizer.chat_template,
        added_tokens_decoder=class_tokenizer.added_tokens_decoder,
        **class_tokenizer.special_tokens_map,
    )


def _create_tokenizer(directory: Path) -> Any:
    try:
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
        if (path := directory / "tokenizer.json").is_file():
            tokenizer = _load_definition(path, tokenizer)
        token_ids = tokenizer.encode(_PROBE_TEXT, add_special_tokens=False)
    except Exception as error:  # The tokenizers library raises plain Exception.
        raise InvalidInputError(f"cannot load the tokenizer files: {describe_error(error)}") from error
    # Without its files, Transformers builds a tokenizer that has only special tokens.
    if set(token_ids) <= set(tokenizer.all_special_ids):
        raise InvalidInputError("the tokenizer has no vocabulary; add its files, such as tokenizer.json")
    if str(tokenizer.decode(token_ids)).strip() != _PROBE_TEXT and _loses_spaces(tokenizer):
        raise InvalidInputError(
            f"the tokenizer turns {_PROBE_TEXT!r} into {tokenizer.decode(token_ids)!r}; "
            "supply a tokenizer.json that keeps spaces"
        )
    return tokenizer


def load_tokenizer(directory: Path) -> Any:
    with tempfile.TemporaryDirectory(prefix="fedlap-tokenizer-") as name:
        for path in directory.absolute().iterdir():
            if path.name in _SETTINGS_FILE_NAMES:
                Path(name, path.name).write_text(json.dumps(_remove_path_settings(read_json_object(path))))
            else:
                Path(name, path.name).symlink_to(path)
        tokenizer = _create_tokenizer(Path(name))
    tokenizer.chat_template = tokenizer.chat_template or read_fallback_template(directory)
    if named_templates := {
        path.stem.removeprefix(NAMED_TEMPLATE_PREFIX): path.read_text("utf-8")
        for path in directory.glob(f"{NAMED_TEMPLATE_PREFIX}*.jinja")
    }:
        templates = tokenizer.chat_template
        tokenizer.chat_template = (
            templates if isinstance(templates, dict) else {"default": templates}
        ) | named_templates
    return tokenizer


def require_same_tokens(directory: Path, tokenizer: Any) -> None:
    """Refuse a checkpoint that needs a setting which load_tokenizer removes. It opens any path in them."""
    all_settings = [read_json_object(directory / name) for name in _SETTINGS_FILE_NAMES]
    names = [name for item in all_settings for name in item.keys() - _remove_path_settings(item).keys()]
    if names:
        original = _create_tokenizer(directory)
        expected, actual = ((x.get_vocab(), x.encode(_COMPARISON_TEXT)) for x in (original, tokenizer))
        if actual != expected:
            raise InvalidInputError(
                f"the tokenizer depends on one of the settings {', '.join(sorted(names))}, which clients "
                "ignore because they could name a file; convert it to a tokenizer.json that needs none"
            )
