"""Export of a version as a directory that Transformers loads, with its provenance."""

import contextlib
import itertools
import math
import shutil
from collections.abc import Callable, Iterator
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedlap.model.assets import get_asset_path
from fedlap.model.checkpoint import FROZEN_FILE_NAME, WEIGHTS_FILE_NAME
from fedlap.model.history import (
    list_history_blobs,
    list_version_blobs,
    rebuild_revision,
    require_version,
    verify_chunks,
)
from fedlap.model.provenance import HISTORY_DIRECTORY_NAME, STORED_DTYPES, write_provenance
from fedlap.model.tensor_file import Chunk, StoredTensor, list_tensors, read_file_chunks, serialise_tensors
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.layout import BYTES_PER_PARAMETER
from fedlap.protocol.manifest import ManifestChain
from fedlap.storage.durable import create_directory_durably, sync_directory, sync_files
from fedlap.storage.locks import lock_output_directory
from fedlap.storage.scratch import delete_orphaned_directories, open_scratch_directory

_SCRATCH_PREFIX = ".fedlap-export-"


def _list_block_tensors(
    chain: ManifestChain, version: int, get_blob_path: Callable[[str], Path]
) -> Iterator[StoredTensor]:
    layout = chain.descriptor.layout

    # A layer's tensors share a name prefix, so the file order rebuilds each block once.
    @lru_cache(maxsize=1)
    def rebuild_block(block: int) -> NDArray[np.uint16]:
        return rebuild_revision(chain, block, version, lambda digest: get_blob_path(digest).read_bytes())

    def read_tensor(block: int, start: int, stop: int) -> list[Chunk]:
        return [rebuild_block(block)[start:stop].data]

    for block, block_layout in enumerate(layout.blocks):
        offsets = itertools.accumulate(
            (math.prod(tensor.shape) for tensor in block_layout.tensors), initial=0
        )
        for tensor, (start, stop) in zip(block_layout.tensors, itertools.pairwise(offsets), strict=True):
            yield StoredTensor(
                name=tensor.name,
                dtype=STORED_DTYPES[layout.dtype],
                shape=tensor.shape,
                size_bytes=(stop - start) * BYTES_PER_PARAMETER,
                read_chunks=partial(read_tensor, block, start, stop),
            )


def _copy_blob(path: Path, output_path: Path, digest: str, description: str) -> None:
    output_path.parent.mkdir(exist_ok=True)
    shutil.copyfile(path, output_path)
    verify_chunks(read_file_chunks(output_path), digest, description)


def _write_model(
    chain: ManifestChain, version: int, get_blob_path: Callable[[str], Path], directory: Path
) -> None:
    tensors = list(_list_block_tensors(chain, version, get_blob_path))
    for asset in chain.descriptor.layout.assets:
        path = get_blob_path(asset.digest)
        if asset.file_name == FROZEN_FILE_NAME:
            verify_chunks(read_file_chunks(path), asset.digest, asset.file_name)
            tensors += list_tensors(path)
        else:
            _copy_blob(path, get_asset_path(directory, asset.file_name), asset.digest, asset.file_name)
    # A continuation's version 0 is its origin's version, so the two exports have the same weights file.
    job = chain.descriptor
    origin = job.origin if version == 0 and job.origin else f"{job.job_id}@{version}"
    with (directory / WEIGHTS_FILE_NAME).open("wb") as file:
        file.writelines(serialise_tensors(tensors, origin))


def _require_empty_directory(directory: Path, own_path: Path | None = None) -> None:
    """A loaded model maps its weights, so nothing is overwritten."""
    delete_orphaned_directories(directory, _SCRATCH_PREFIX)
    for path in set(directory.iterdir()) - {own_path}:
        if path.name.startswith(_SCRATCH_PREFIX):
            raise ConflictError(f"another export is writing to {directory}, in {path.name}")
        if path.name != "lost+found":
            raise ConflictError(f"the output directory {directory} is not empty: it has {path.name}")


@contextlib.contextmanager
def stage_export(output_directory: Path) -> Iterator[Path]:
    """Yield an empty directory whose files durably become `output_directory`, unless the caller raises.

    Its parent is scratch space on the same file system. An existing `output_directory` must be empty, and is
    filled rather than replaced, because it may be a mount point or a shell's working directory.
    """
    output_directory = output_directory.resolve()
    if is_existing := output_directory.exists():
        delete_orphaned_directories(output_directory.parent, _SCRATCH_PREFIX)
        _require_empty_directory(output_directory)
    parent = output_directory if is_existing else output_directory.parent
    create_directory_durably(parent)
    with open_scratch_directory(parent, _SCRATCH_PREFIX) as scratch_directory:
        directory = scratch_directory / "model"
        directory.mkdir()
        yield directory
        sync_files([path for path in directory.rglob("*") if path.is_file()])
        if is_existing:
            with lock_output_directory(output_directory):
                _require_empty_directory(output_directory, scratch_directory.parent)
                # No loader accepts the directory before it has the weights.
                for path in sorted(directory.iterdir(), key=lambda path: path.name == WEIGHTS_FILE_NAME):
                    path.replace(output_directory / path.name)
        else:
            directory.replace(output_directory)
    sync_directory(parent)


def list_export_blobs(chain: ManifestChain, version: int, *, include_history: bool = False) -> list[str]:
    """Return the digests that write_export reads."""
    asset_digests = [asset.digest for asset in chain.descriptor.layout.assets]
    history_digests = list_history_blobs(chain, version) if include_history else []
    return list(dict.fromkeys([*asset_digests, *list_version_blobs(chain, version), *history_digests]))


def write_export(
    chain: ManifestChain,
    version: int,
    get_blob_path: Callable[[str], Path],
    directory: Path,
    *,
    include_history: bool = False,
    signature: str | None = None,
    privacy: str = "",
) -> None:
    """Fill the `directory` of stage_export.

    `include_history` adds version 0's blocks and the patches, so that every version can be verified.
    """
    require_version(chain, version)
    _write_model(chain, version, get_blob_path, directory)
    write_provenance(chain, version, directory, signature, privacy)
    if include_history:
        for digest in list_history_blobs(chain, version):
            output_path = directory / HISTORY_DIRECTORY_NAME / digest
            _copy_blob(get_blob_path(digest), output_path, digest, "a blob of the history")
