"""The files of a Hugging Face checkpoint: where they are, and which of them a job needs."""

import fnmatch
import json
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec

from fedlap.model.tensor_file import StoredTensor, list_tensors
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import InvalidInputError, NotFoundError

WEIGHTS_FILE_NAME = "model.safetensors"
INDEX_FILE_NAME = "model.safetensors.index.json"
FROZEN_FILE_NAME = "frozen.safetensors"
"""The asset that holds every tensor outside the blocks."""
TEMPLATE_FILE_NAME = "chat_template.jinja"
CONFIG_FILE_NAME = "config.json"
GENERATION_CONFIG_FILE_NAME = "generation_config.json"

DEFAULT_CHAT_TEMPLATE = (
    "{{ bos_token or '' }}"
    "{% for message in messages %}"
    "{{ message['role'] | capitalize }}: {{ message['content'] }}"
    "{% if message['role'] == 'assistant' %}{{ eos_token or '' }}{% endif %}{{ '\\n' }}"
    "{% endfor %}"
    "{% if add_generation_prompt %}Assistant:{% endif %}"
)
"""For a tokenizer without a template. It becomes an asset, so exports prompt as training did."""

LICENCE_PREFIXES = ("LICENSE", "NOTICE")
_TOKENIZER_PATTERNS = ("tokenizer*", "vocab*", "merges.txt", "tekken.json", "*.model", "*.tiktoken")
_ASSET_PATTERNS = (
    *_TOKENIZER_PATTERNS,
    "*config.json",
    "added_tokens.json",
    "special_tokens_map.json",
    "chat_template.*",
    *(f"{prefix}*" for prefix in LICENCE_PREFIXES),
)
_CODE_PATTERN = "*.py"
_TEMPLATE_DIRECTORY_NAME = "additional_chat_templates"
_NAMED_TEMPLATE_PATTERN = f"{_TEMPLATE_DIRECTORY_NAME}/*.jinja"
NAMED_TEMPLATE_PREFIX = f"{_TEMPLATE_DIRECTORY_NAME}."
"""An asset has no directory, so its name has this prefix instead."""
_ASSET_FILE_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9._-]{0,127}")
_HUB_REFERENCE = re.compile(r"(?P<name>\w[\w.-]*(/\w[\w.-]*)?)(@(?P<revision>\w[\w./-]*))?")


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, Annotated[str, msgspec.Meta(pattern=r"^[^/\\]+$")]]


class _ProcessorTemplate(msgspec.Struct):
    chat_template: str = DEFAULT_CHAT_TEMPLATE


class Checkpoint(NamedTuple):
    directory: Path
    source: str
    """The directory's name, or the hub name and the commit."""


def locate_checkpoint(name_or_directory: str | Path) -> Checkpoint:
    """Find a local directory, or download NAME or NAME@REVISION from the hub."""
    directory, name = Path(name_or_directory), str(name_or_directory)
    if directory.is_dir():
        return Checkpoint(directory, directory.resolve().name)
    if directory.exists() or not (reference := _HUB_REFERENCE.fullmatch(name)):
        raise NotFoundError(f"model {name!r} is neither a directory nor a hub name")
    import huggingface_hub  # Slow to import, and not needed for a directory.

    patterns = [
        "model*.safetensors",
        INDEX_FILE_NAME,
        _CODE_PATTERN,
        _NAMED_TEMPLATE_PATTERN,
        *_ASSET_PATTERNS,
    ]
    try:
        snapshot = huggingface_hub.snapshot_download(
            reference["name"],
            revision=reference["revision"],
            allow_patterns=patterns,
            ignore_patterns="original/*",
        )
    except Exception as error:  # The errors of its HTTP and Xet clients share no other base class.
        raise NotFoundError(
            f"model {name!r} is not a directory, and its download failed: {type(error).__name__}: {error}"
        ) from error
    return Checkpoint(Path(snapshot), f"{reference['name']}@{Path(snapshot).name}")


def list_checkpoint_tensors(directory: Path) -> list[StoredTensor]:
    """Return the tensors of a single-file or sharded checkpoint."""
    if (directory / WEIGHTS_FILE_NAME).is_file():
        return list_tensors(directory / WEIGHTS_FILE_NAME)
    if not (directory / INDEX_FILE_NAME).is_file():
        raise InvalidInputError(
            f"{directory} has neither {WEIGHTS_FILE_NAME} nor {INDEX_FILE_NAME}; "
            "convert other formats with save_pretrained()"
        )
    weight_map = decode_message((directory / INDEX_FILE_NAME).read_bytes(), _ShardIndex).weight_map
    tensors = [
        tensor
        for shard_name in sorted(set(weight_map.values()))
        for tensor in list_tensors(directory / shard_name)
        if weight_map.get(tensor.name) == shard_name
    ]
    if missing_names := weight_map.keys() - {tensor.name for tensor in tensors}:
        name = min(missing_names)
        raise InvalidInputError(f"{INDEX_FILE_NAME} lists {name}, but {weight_map[name]} does not hold it")
    return tensors


def _matches_any(name: str, patterns: Iterable[str]) -> bool:
    return any(fnmatch.fnmatchcase(name, pattern) for pattern in patterns)


def list_asset_names(directory: Path) -> list[str]:
    """Return the names of the files, other than weights, that loaders read or that a licence requires."""
    paths = [path for path in directory.iterdir() if path.is_file() and _ASSET_FILE_NAME.fullmatch(path.name)]
    names = [path.name for path in paths if _matches_any(path.name, _ASSET_PATTERNS)]
    if any(
        b'"auto_map"' in (directory / name).read_bytes() for name in names if name.endswith("config.json")
    ):
        names += [path.name for path in paths if path.match(_CODE_PATTERN)]
    names += [NAMED_TEMPLATE_PREFIX + path.name for path in directory.glob(_NAMED_TEMPLATE_PATTERN)]
    return sorted(set(names))


def get_asset_path(directory: Path, file_name: str) -> Path:
    """Return where the checkpoint or export in `directory` has the asset `file_name`."""
    if file_name.startswith(NAMED_TEMPLATE_PREFIX) and file_name.endswith(".jinja"):
        return directory / _TEMPLATE_DIRECTORY_NAME / file_name.removeprefix(NAMED_TEMPLATE_PREFIX)
    return directory / file_name


def _decode_tokenizer_config(content: bytes) -> dict[str, Any]:
    try:  # Transformers writes Infinity, which only the standard library's decoder accepts.
        return dict(json.loads(content))
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"tokenizer_config.json is not a JSON object: {error}") from error


def read_asset_files(directory: Path) -> dict[str, bytes]:
    """Return the assets, with the chat template where a tokenizer finds it, or else the default one."""
    files = {name: get_asset_path(directory, name).read_bytes() for name in list_asset_names(directory)}
    if "adapter_config.json" in files:
        raise InvalidInputError(f"{directory} has adapter_config.json; merge the adapter into the weights")
    tokenizer_config = _decode_tokenizer_config(files.get("tokenizer_config.json", b"{}"))
    if any(_matches_any(name, _TOKENIZER_PATTERNS) for name in files) and not tokenizer_config.get(
        "chat_template"
    ):
        # Multimodal checkpoints keep the template in their processor's file.
        processor_config = decode_message(files.get("chat_template.json", b"{}"), _ProcessorTemplate)
        files.setdefault(TEMPLATE_FILE_NAME, processor_config.chat_template.encode())
    return files
