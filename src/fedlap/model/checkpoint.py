"""The files of a Hugging Face checkpoint: where they are, and which of them a job needs."""

import re
from pathlib import Path
from typing import Annotated

import msgspec

from fedlap.model.tensor_file import StoredTensor, list_tensors
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import InvalidInputError, NotFoundError

WEIGHTS_FILE_NAME = "model.safetensors"
INDEX_FILE_NAME = "model.safetensors.index.json"
FROZEN_FILE_NAME = "frozen.safetensors"
"""The asset that holds every tensor outside the blocks."""
TEMPLATE_FILE_NAME = "chat_template.jinja"

DEFAULT_CHAT_TEMPLATE = (
    "{{ bos_token or '' }}"
    "{% for message in messages %}"
    "{{ message['role'] | capitalize }}: {{ message['content'] }}"
    "{% if message['role'] == 'assistant' %}{{ eos_token or '' }}{% endif %}{{ '\\n' }}"
    "{% endfor %}"
    "{% if add_generation_prompt %}Assistant:{% endif %}"
)
"""For a tokenizer without a template. It becomes an asset, so exports prompt as training did."""

_TOKENIZER_FILE_NAMES = (
    "added_tokens.json",
    "merges.txt",
    "special_tokens_map.json",
    "tokenizer.json",
    "tokenizer.model",
    "tokenizer_config.json",
    "vocab.json",
)
ASSET_FILE_NAMES = ("config.json", "generation_config.json", TEMPLATE_FILE_NAME, *_TOKENIZER_FILE_NAMES)
_HUB_NAME = re.compile(r"\w[\w.-]*(/\w[\w.-]*)?")


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, Annotated[str, msgspec.Meta(pattern=r"^[^/\\]+$")]]


class _TokenizerConfig(msgspec.Struct):
    chat_template: object = None


def locate_checkpoint(name_or_directory: str | Path) -> Path:
    """Return the checkpoint's directory. A name that is no local path is downloaded from the hub."""
    directory, name = Path(name_or_directory), str(name_or_directory)
    if directory.is_dir():
        return directory
    if directory.exists() or not _HUB_NAME.fullmatch(name):
        raise NotFoundError(f"model {name!r} is neither a directory nor a hub name")
    import huggingface_hub  # Slow to import, and not needed for a directory.

    patterns = ["model*.safetensors", INDEX_FILE_NAME, *ASSET_FILE_NAMES]
    try:
        return Path(huggingface_hub.snapshot_download(name, allow_patterns=patterns))
    except (OSError, ValueError) as error:
        raise NotFoundError(f"model {name!r} is not a directory, and its download failed: {error}") from error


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


def read_asset_files(directory: Path) -> dict[str, bytes]:
    """Return the configuration and tokenizer files, with the default chat template if there is none."""
    files = {name: path.read_bytes() for name in ASSET_FILE_NAMES if (path := directory / name).is_file()}
    tokenizer_config = decode_message(files.get("tokenizer_config.json", b"{}"), _TokenizerConfig)
    if files.keys() & set(_TOKENIZER_FILE_NAMES) and not tokenizer_config.chat_template:
        files.setdefault(TEMPLATE_FILE_NAME, DEFAULT_CHAT_TEMPLATE.encode())
    return files
