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
_ROUND_TRIP_TEXT = "The ferry leaves at 9:30.\nCafé 日本語"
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


def _loses_text(tokenizer: Any, definition_path: Path) -> bool:
    """Return whether it drops spaces, or anything that its file keeps. A file may normalise on purpose."""

    def encode_text(text: str) -> Any:
        return tokenizer.encode(text, add_special_tokens=False)

    decoded_text = tokenizer.decode(encode_text(_ROUND_TRIP_TEXT), clean_up_tokenization_spaces=False)
    if decoded_text.strip() == _ROUND_TRIP_TEXT:
        return False
    if encode_text(_PROBE_TEXT) == encode_text(_PROBE_TEXT.replace(" ", "")):
        return True
    if not definition_path.is_file():
        return False
    definition = transformers.PreTrainedTokenizerFast(tokenizer_file=str(definition_path))
    token_ids = definition.encode(_ROUND_TRIP_TEXT, add_special_tokens=False)
    return str(definition.decode(token_ids)).strip() == _ROUND_TRIP_TEXT


def _create_tokenizer(directory: Path) -> Any:
    try:
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
        token_ids = tokenizer.encode(_PROBE_TEXT, add_special_tokens=False)
    except Exception as error:  # The tokenizers library raises plain Exception.
        raise InvalidInputError(f"cannot load the tokenizer files: {describe_error(error)}") from error
    # Without its files, Transformers builds a tokenizer that has only special tokens.
    if set(token_ids) <= set(tokenizer.all_special_ids):
        raise InvalidInputError("the tokenizer has no vocabulary; add its files, such as tokenizer.json")
    if _loses_text(tokenizer, directory / "tokenizer.json"):
        token_ids = tokenizer.encode(_ROUND_TRIP_TEXT, add_special_tokens=False)
        raise InvalidInputError(
            f"the tokenizer, as {type(tokenizer).__name__} of Transformers {transformers.__version__}, turns "
            f"{_ROUND_TRIP_TEXT!r} into {tokenizer.decode(token_ids)!r}; upgrade Transformers, or set "
            f'tokenizer_class in {TOKENIZER_CONFIG_FILE_NAME} to "PreTrainedTokenizerFast"'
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
