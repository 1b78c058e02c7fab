"""The files beside a checkpoint's weights that a job publishes. Clients get them, so names are exact."""

import json
import logging
import re
from pathlib import Path
from typing import Any

import msgspec

from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import InvalidInputError

CONFIG_FILE_NAME = "config.json"
GENERATION_CONFIG_FILE_NAME = "generation_config.json"
TEMPLATE_FILE_NAME = "chat_template.jinja"
TOKENIZER_CONFIG_FILE_NAME = "tokenizer_config.json"
_PROCESSOR_TEMPLATE_FILE_NAME = "chat_template.json"
_ADAPTER_CONFIG_FILE_NAME = "adapter_config.json"
_TEMPLATE_DIRECTORY_NAME = "additional_chat_templates"
_NAMED_TEMPLATE_PATTERN = f"{_TEMPLATE_DIRECTORY_NAME}/*.jinja"
NAMED_TEMPLATE_PREFIX = f"{_TEMPLATE_DIRECTORY_NAME}."
"""An asset has no directory, so its name has this prefix instead."""

DEFAULT_CHAT_TEMPLATE = (
    "{{ bos_token or '' }}"
    "{% for message in messages %}"
    "{{ message['role'] | capitalize }}: {{ message['content'] }}"
    "{% if message['role'] == 'assistant' %}{{ eos_token or '' }}{% endif %}{{ '\\n' }}"
    "{% endfor %}"
    "{% if add_generation_prompt %}Assistant:{% endif %}"
)
"""For a tokenizer without a template. It becomes an asset, so exports prompt as training did."""

_CONFIG_FILE_NAMES = (
    CONFIG_FILE_NAME,
    GENERATION_CONFIG_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    _ADAPTER_CONFIG_FILE_NAME,
    "preprocessor_config.json",
    "processor_config.json",
    "video_preprocessor_config.json",
    "audio_tokenizer_config.json",
)
_TOKENIZER_PATTERNS = (
    TOKENIZER_CONFIG_FILE_NAME,
    *("tokenizer.json", "tokenizer.model", "tokenizer.model.v[0-9]", "tokenizer.model.v[0-9]m[0-9]"),
    *("vocab.json", "vocab.txt", "merges.txt", "bpe.codes", "emoji.json", "tekken.json"),
    *("spiece.model", "spm.model", "sentencepiece.model", "sentencepiece.bpe.model"),
    *("tiktoken.model", "*.tiktoken"),
)
_LOADED_PATTERNS = (
    *_CONFIG_FILE_NAMES,
    *_TOKENIZER_PATTERNS,
    *("added_tokens.json", "special_tokens_map.json", TEMPLATE_FILE_NAME, _PROCESSOR_TEMPLATE_FILE_NAME),
)
_LICENCE_WORDS = ("licence", "license", "unlicense", "notice", "copying", "use_policy")
_LICENCE_WORD = re.compile("|".join(_LICENCE_WORDS), re.IGNORECASE)
_LICENCE_QUALIFIER = (
    r"model|code|weights|data|third|party|community|agreement"
    r"|apache|mit|bsd|[al]?gpl|lesser|cc|by|sa|nc|v?\d+"
)
# Any other word could make it a private file, such as a driver's licence. LICENSE_NAME.txt is conventional.
_LICENCE_NAME = re.compile(
    rf"(?:(?i:(?:(?:{_LICENCE_QUALIFIER})[._-])*(?:{_LICENCE_WORD.pattern})s?(?:[._-](?:{_LICENCE_QUALIFIER}))*)"
    r"|LICEN[CS]E[_-](?!(?i:.*(?:key|token|secret|password|server)))[\w-]+)(?i:\.(?:txt|md|rst|html|pdf))?"
)
_ASSET_FILE_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9._-]{0,127}")
_RELATIVE_IMPORT = re.compile(r"^\s*from\s+\.(?:(\w+)\s+import|\s+import\s+(\([^)]*\)|.*))", re.MULTILINE)

DOWNLOAD_PATTERNS = (
    *_LOADED_PATTERNS,
    _NAMED_TEMPLATE_PATTERN,
    "*.py",
    *("*" + "".join(f"[{letter}{letter.upper()}]" for letter in word) + "*" for word in _LICENCE_WORDS),
)
"""They match every asset in a hub repository."""
ESSENTIAL_PATTERNS = (
    *(CONFIG_FILE_NAME, GENERATION_CONFIG_FILE_NAME, _ADAPTER_CONFIG_FILE_NAME),
    *(TOKENIZER_CONFIG_FILE_NAME, "tokenizer.json", TEMPLATE_FILE_NAME, _NAMED_TEMPLATE_PATTERN),
    *("added_tokens.json", "special_tokens_map.json"),
)
"""The assets that Transformers always downloads. Without one of them, a job could silently differ."""

logger = logging.getLogger(__name__)


class _ProcessorTemplate(msgspec.Struct):
    chat_template: str = DEFAULT_CHAT_TEMPLATE


def is_licence_name(file_name: str) -> bool:
    """Return whether the file is the text of a licence, and not, for example, a product's licence key."""
    return _LICENCE_NAME.fullmatch(file_name) is not None


def read_json_object(path: Path) -> dict[str, Any]:
    """Return an empty object if the file does not exist."""
    try:  # Transformers writes Infinity, which only the standard library's decoder accepts.
        return dict(json.loads(path.read_bytes())) if path.is_file() else {}
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"{path.name} is not a JSON object: {error}") from error


def _list_code_names(directory: Path) -> set[str]:
    """Return the modules that an `auto_map` names, and those that they import from the same directory."""
    auto_maps = [read_json_object(directory / name).get("auto_map") for name in _CONFIG_FILE_NAMES]
    modules, names = re.findall(r'"(\w+)\.\w+"', json.dumps(auto_maps)), set[str]()
    while modules:
        path = directory / f"{modules.pop()}.py"
        if path.name not in names and path.is_file():
            names.add(path.name)
            for groups in _RELATIVE_IMPORT.findall(path.read_text("utf-8", errors="replace")):
                modules += re.findall(r"\w+", " ".join(groups))
    return names


def list_asset_names(directory: Path) -> list[str]:
    """Return the names of the files, other than weights, that loaders read or that a licence requires."""
    names = {path.name for pattern in _LOADED_PATTERNS for path in directory.glob(pattern)}
    names |= {path.name for path in directory.iterdir() if is_licence_name(path.name)}
    names |= _list_code_names(directory)
    names = {name for name in names if _ASSET_FILE_NAME.fullmatch(name) and (directory / name).is_file()}
    names |= {NAMED_TEMPLATE_PREFIX + path.name for path in directory.glob(_NAMED_TEMPLATE_PATTERN)}
    return sorted(names)


def get_asset_path(directory: Path, file_name: str) -> Path:
    """Return where the checkpoint or export in `directory` has the asset `file_name`."""
    if file_name.startswith(NAMED_TEMPLATE_PREFIX) and file_name.endswith(".jinja"):
        return directory / _TEMPLATE_DIRECTORY_NAME / file_name.removeprefix(NAMED_TEMPLATE_PREFIX)
    return directory / file_name


def read_fallback_template(directory: Path) -> str:
    """Return the template for a tokenizer that has none: the multimodal processor's, or the default."""
    path = directory / _PROCESSOR_TEMPLATE_FILE_NAME
    return decode_message(path.read_bytes() if path.is_file() else b"{}", _ProcessorTemplate).chat_template


def read_asset_files(directory: Path) -> dict[str, bytes]:
    """Return the assets, with the chat template where a tokenizer finds it, or else the default one."""
    files = {name: get_asset_path(directory, name).read_bytes() for name in list_asset_names(directory)}
    for path in sorted(directory.iterdir()):
        if path.name not in files and _LICENCE_WORD.search(path.name):
            logger.warning(
                "%r is not published; if it is the model's licence, name it LICENSE_NAME.txt", path.name
            )
    if _ADAPTER_CONFIG_FILE_NAME in files:
        raise InvalidInputError(
            f"{directory} has {_ADAPTER_CONFIG_FILE_NAME}; merge the adapter into the weights"
        )
    has_tokenizer = any(Path(name).match(pattern) for name in files for pattern in _TOKENIZER_PATTERNS)
    if has_tokenizer and not read_json_object(directory / TOKENIZER_CONFIG_FILE_NAME).get("chat_template"):
        files.setdefault(TEMPLATE_FILE_NAME, read_fallback_template(directory).encode())
    return files
