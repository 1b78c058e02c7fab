"""The files of a Hugging Face checkpoint: where they are, and which tensors they hold."""

import contextlib
import glob
import logging
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec

from fedlap.model.assets import CONFIG_FILE_NAME, DOWNLOAD_PATTERNS, ESSENTIAL_PATTERNS, read_json_object
from fedlap.model.tensor_file import StoredTensor, list_tensors
from fedlap.protocol.encoding import compute_chunks_digest, decode_message
from fedlap.protocol.errors import FedlapError, InvalidInputError, NotFoundError
from fedlap.protocol.layout import FROZEN_FILE_NAME as FROZEN_FILE_NAME

WEIGHTS_FILE_NAME = "model.safetensors"
INDEX_FILE_NAME = "model.safetensors.index.json"
PROVENANCE_FILE_NAME = "fedlap_provenance.json"
"""Only an export has it."""

_HUB_REFERENCE = re.compile(r"(?P<name>\w[\w.-]*(/\w[\w.-]*)?)(@(?P<revision>\w[\w./-]*))?")

logger = logging.getLogger(__name__)


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, Annotated[str, msgspec.Meta(pattern=r"^[^/\\]+$")]]


class Checkpoint(NamedTuple):
    directory: Path
    source: str
    """The directory's name, or the hub name and the commit."""


def _read_weight_map(directory: Path) -> dict[str, str]:
    return decode_message((directory / INDEX_FILE_NAME).read_bytes(), _ShardIndex).weight_map


def _download_files(
    name: str, revision: str | None, patterns: Sequence[str], essential_patterns: Sequence[str]
) -> Path:
    """If the hub does not answer, a cached snapshot needs only the files of `essential_patterns`."""
    import huggingface_hub  # Slow to import, and not needed for a directory.

    def find_snapshot(patterns: Sequence[str], is_offline: bool) -> Path:
        return Path(
            huggingface_hub.snapshot_download(
                name,
                revision=revision,
                allow_patterns=list(patterns),
                ignore_patterns="original/*",
                local_files_only=is_offline,
            )
        )

    try:
        return find_snapshot(patterns, is_offline=False)
    except Exception as error:  # The errors of its HTTP and Xet clients share no other base class.
        cause = f"{type(error).__name__}: {error}"
        with contextlib.suppress(Exception):
            directory = find_snapshot(essential_patterns, is_offline=True)
            if any(directory.glob("*.safetensors")):
                logger.warning("using the cached files of %s, which may lack its licence: %s", name, cause)
                return directory
        raise NotFoundError(f"model {name!r} is not a directory, and its download failed: {cause}") from error


def _list_shard_tensors(directory: Path) -> list[StoredTensor]:
    weight_map = _read_weight_map(directory)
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


def _compute_tensor_digests(tensors: list[StoredTensor]) -> dict[str, str]:
    return {tensor.name: compute_chunks_digest(tensor.read_chunks()) for tensor in tensors}


def _require_one_model(directory: Path) -> None:
    """Refuse weights that loaders disagree about: save_pretrained() keeps an old file beside new shards."""
    has_file, has_index = ((directory / name).is_file() for name in (WEIGHTS_FILE_NAME, INDEX_FILE_NAME))
    if not (has_file or has_index) and (gguf_paths := sorted(directory.glob("*.[gG][gG][uU][fF]"))):
        raise InvalidInputError(f"{directory} holds a GGUF file; name that file, as in {gguf_paths[0]}")
    if not (has_file and has_index):
        return
    shard_names = set(_read_weight_map(directory).values()) - {WEIGHTS_FILE_NAME}
    if not any((directory / name).is_file() for name in shard_names):
        return
    digests = _compute_tensor_digests(list_tensors(directory / WEIGHTS_FILE_NAME))
    with contextlib.suppress(FileNotFoundError, FedlapError):  # Incomplete shards differ too.
        if digests == _compute_tensor_digests(_list_shard_tensors(directory)):
            return
    raise InvalidInputError(
        f"{directory} has different weights in {WEIGHTS_FILE_NAME} and in the shards of {INDEX_FILE_NAME}; "
        "delete the outdated one of these two files"
    )


def locate_checkpoint(name_or_directory: str | Path) -> Checkpoint:
    """Find a local directory, or download NAME or NAME@REVISION from the hub."""
    directory, name = Path(name_or_directory), str(name_or_directory)
    if directory.is_dir():
        _require_one_model(directory)
        return Checkpoint(directory, directory.resolve().name)
    if directory.suffix.lower() == ".gguf":
        raise NotFoundError(f"the model file {name} does not exist")
    if directory.exists() or not (reference := _HUB_REFERENCE.fullmatch(name)):
        raise NotFoundError(f"model {name!r} is neither a directory nor a hub name")
    patterns = [WEIGHTS_FILE_NAME, INDEX_FILE_NAME, PROVENANCE_FILE_NAME, *DOWNLOAD_PATTERNS]
    essential_patterns = [WEIGHTS_FILE_NAME, PROVENANCE_FILE_NAME, *ESSENTIAL_PATTERNS]
    directory = _download_files(reference["name"], reference["revision"], patterns, essential_patterns)
    commit = directory.name
    if (directory / INDEX_FILE_NAME).is_file():
        shard_names = sorted(set(_read_weight_map(directory).values()))
        shard_patterns = list(map(glob.escape, shard_names))
        _download_files(reference["name"], commit, shard_patterns, shard_patterns)
    _require_one_model(directory)
    return Checkpoint(directory, f"{reference['name']}@{commit}")


def list_checkpoint_tensors(directory: Path) -> list[StoredTensor]:
    """Return the tensors of a single-file or sharded checkpoint."""
    if read_json_object(directory / CONFIG_FILE_NAME).get("transformers_weights") not in (
        None,
        WEIGHTS_FILE_NAME,
    ):
        raise InvalidInputError(
            f"`transformers_weights` in {CONFIG_FILE_NAME} names another file than an export has; "
            f"remove it, and name the weights {WEIGHTS_FILE_NAME} or their index {INDEX_FILE_NAME}"
        )
    if (directory / WEIGHTS_FILE_NAME).is_file():
        return list_tensors(directory / WEIGHTS_FILE_NAME)
    if not (directory / INDEX_FILE_NAME).is_file():
        raise InvalidInputError(
            f"{directory} has neither {WEIGHTS_FILE_NAME} nor {INDEX_FILE_NAME}; "
            "convert other formats with save_pretrained()"
        )
    return _list_shard_tensors(directory)
