"""The provenance file of an export, and offline verification of the export against it."""

import contextlib
import hashlib
import io
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from fedlap.model.assets import get_asset_path, is_licence_name
from fedlap.model.checkpoint import FROZEN_FILE_NAME, WEIGHTS_FILE_NAME
from fedlap.model.checkpoint import PROVENANCE_FILE_NAME as PROVENANCE_FILE_NAME
from fedlap.model.history import list_history_blobs, verify_chunks, verify_history
from fedlap.model.tensor_file import StoredTensor, list_tensors, read_file_chunks, serialise_tensors
from fedlap.protocol.encoding import Digest, compute_digest, decode_message, encode_message
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.manifest import ManifestChain

HISTORY_DIRECTORY_NAME = "fedlap_history"
DELTA_MAGIC = b"FEDLAP-DELTA 1\n"
"""A delta starts with this line, and has its provenance in the next."""
STORED_DTYPES = {"bfloat16": "BF16", "float16": "F16"}
"""The safetensors code of each block dtype."""
# What a model card, a repository or a file system adds to a published export. No loader reads any of it.
_DOCUMENT_SUFFIXES = (".md", ".png", ".jpg", ".jpeg", ".gif", ".svg")
_IGNORED_NAMES = (".git", ".gitattributes", ".gitignore", ".cache", ".DS_Store", "lost+found")


class _Provenance(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    job_id: str
    version: int
    is_finished: bool | None = None
    """Whether `version` is that of the job's last round. Older exports lack it."""
    descriptor: str
    manifests: list[str]
    """Versions 0 to `version`. The UTF-8 bytes of these strings and of `descriptor` are what is hashed."""
    signature: str | None = None
    """The cluster's signature of the last manifest."""
    privacy: str = ""
    """The descriptor's privacy settings in words, for readers of the file."""
    file_digest: Digest | msgspec.UnsetType = msgspec.UNSET
    """Of a GGUF file, or of a delta's content. The signature then covers it too."""


@dataclass(frozen=True)
class VerifiedExport:
    job_id: str
    version: int
    round_count: int
    is_finished: bool
    """`version` is that of the job's last round."""
    source: str
    manifest_digest: str
    """Commits to the whole export."""
    replayed_patch_count: int | None
    """None if the export has no history."""
    file_digest: str | None
    """None for a directory."""


def describe_unfinished_version(version: int, round_count: int) -> str:
    return f"This model is unfinished: it has {version} of its job's {round_count} rounds."


def get_sidecar_path(path: Path) -> Path:
    """Return the provenance file of the GGUF file `path`."""
    return path.with_name(f"{path.name}.provenance.json")


def is_delta(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(DELTA_MAGIC)) == DELTA_MAGIC


@contextlib.contextmanager
def open_content(path: Path) -> Iterator[io.BufferedReader]:
    """Open a GGUF file or a delta at the start of what `file_digest` covers."""
    with path.open("rb") as file:
        if is_delta(path):
            file.seek(len(DELTA_MAGIC))
            file.readline()
        yield file


def compute_signed_digest(manifest_digest: str, file_digest: str | None) -> str:
    """Return what the signature of an export names."""
    return (
        compute_digest(f"file {manifest_digest} {file_digest}".encode()) if file_digest else manifest_digest
    )


def encode_provenance(
    chain: ManifestChain, version: int, signature: str | None, privacy: str, file_digest: str | None
) -> bytes:
    provenance = _Provenance(
        job_id=chain.descriptor.job_id,
        version=version,
        is_finished=version == chain.descriptor.spec.rounds,
        descriptor=chain.descriptor_bytes.decode(),
        manifests=[chain.get_manifest_bytes(item).decode() for item in range(version + 1)],
        signature=signature,
        privacy=privacy,
        file_digest=file_digest or msgspec.UNSET,
    )
    return encode_message(provenance)


def write_provenance(
    chain: ManifestChain,
    version: int,
    path: Path,
    signature: str | None,
    privacy: str,
    file_digest: str | None = None,
) -> None:
    """`path` is the export's directory, or the GGUF file with `file_digest`."""
    data = msgspec.json.format(encode_provenance(chain, version, signature, privacy, file_digest))
    (get_sidecar_path(path) if file_digest else path / PROVENANCE_FILE_NAME).write_bytes(data)


def _load_provenance(export_path: Path) -> _Provenance:
    if export_path.is_file() and is_delta(export_path):
        with export_path.open("rb") as file:
            file.seek(len(DELTA_MAGIC))
            return decode_message(file.readline(), _Provenance)
    path = get_sidecar_path(export_path) if export_path.is_file() else export_path / PROVENANCE_FILE_NAME
    if not path.is_file():
        raise NotFoundError(f"{export_path} is not an export: it has no {path.name}")
    return decode_message(path.read_bytes(), _Provenance)


def read_file_digest(export_path: Path) -> str | None:
    return _load_provenance(export_path).file_digest or None


def read_signature(export_path: Path) -> str | None:
    return _load_provenance(export_path).signature


def read_statement(export_path: Path) -> str:
    return _load_provenance(export_path).privacy


def read_origin(directory: Path) -> str | None:
    """Return the JOB@VERSION that the checkpoint in `directory` states, if it is an export."""
    if not (directory / PROVENANCE_FILE_NAME).is_file():
        return None
    provenance = _load_provenance(directory)
    return f"{provenance.job_id}@{provenance.version}"


def read_provenance(export_path: Path) -> ManifestChain:
    """Return the verified chain of an export. Its latest version is the exported one."""
    provenance = _load_provenance(export_path)
    chain = ManifestChain(provenance.descriptor.encode())
    for manifest in provenance.manifests:
        chain.append_manifest(manifest.encode())
    stated_version = (provenance.job_id, provenance.version)
    if not chain.manifests or stated_version != (chain.descriptor.job_id, chain.latest_version):
        raise IntegrityError(
            f"the manifests in {export_path} do not end at {provenance.job_id}@{provenance.version}"
        )
    if provenance.is_finished not in (None, provenance.version == chain.descriptor.spec.rounds):
        raise IntegrityError(
            f"`is_finished` in {PROVENANCE_FILE_NAME} has been changed: "
            f"this is version {provenance.version} of a job of {chain.descriptor.spec.rounds} rounds"
        )
    return chain


def _verify_blocks(chain: ManifestChain, tensors: dict[str, StoredTensor]) -> None:
    """Verify the blocks' tensors and remove them from `tensors`."""
    layout = chain.descriptor.layout
    for block, digest in zip(layout.blocks, chain.manifests[-1].blocks, strict=True):
        block_tensors = []
        for expected in block.tensors:
            tensor = tensors.pop(expected.name, None)
            if tensor is None or (tensor.shape, tensor.dtype) != (
                expected.shape,
                STORED_DTYPES[layout.dtype],
            ):
                raise IntegrityError(f"tensor {expected.name} is missing or has another shape or dtype")
            block_tensors.append(tensor)
        chunks = (chunk for tensor in block_tensors for chunk in tensor.read_chunks())
        verify_chunks(chunks, digest, f"block {block.name}")


def _iterate_model_files(directory: Path) -> Iterator[Path]:
    """Yield the files below `directory` that a loader could read."""
    for path in directory.iterdir():
        if path.name in _IGNORED_NAMES:
            continue
        if path.is_dir() and not path.is_symlink():
            yield from _iterate_model_files(path)
        elif path.is_dir() or not (path.suffix.lower() in _DOCUMENT_SUFFIXES or is_licence_name(path.name)):
            yield path


def _verify_file_names(chain: ManifestChain, directory: Path) -> None:
    names = {asset.file_name for asset in chain.descriptor.layout.assets} - {FROZEN_FILE_NAME}
    paths = {get_asset_path(directory, name) for name in (*names, WEIGHTS_FILE_NAME, PROVENANCE_FILE_NAME)}
    if (history_directory := directory / HISTORY_DIRECTORY_NAME).is_dir():
        paths |= {history_directory / digest for digest in list_history_blobs(chain, chain.latest_version)}
    if missing_paths := [path for path in paths if not path.is_file()]:
        raise IntegrityError(f"the export lacks {min(missing_paths).relative_to(directory)}")
    if added_paths := set(_iterate_model_files(directory)) - paths:
        name = str(min(added_paths).relative_to(directory))
        raise IntegrityError(f"{name!r} is not part of job {chain.descriptor.job_id}")


def _verify_directory(chain: ManifestChain, directory: Path) -> bool:
    """Return whether it has a history."""
    _verify_file_names(chain, directory)
    layout, version = chain.descriptor.layout, chain.latest_version
    tensors = {tensor.name: tensor for tensor in list_tensors(directory / WEIGHTS_FILE_NAME)}
    _verify_blocks(chain, tensors)
    for asset in layout.assets:
        if asset.file_name == FROZEN_FILE_NAME:
            verify_chunks(serialise_tensors(tensors.values()), asset.digest, "the set of frozen tensors")
            tensors.clear()
        else:
            verify_chunks(
                read_file_chunks(get_asset_path(directory, asset.file_name)), asset.digest, asset.file_name
            )
    if tensors:
        raise IntegrityError(f"{min(tensors)} is not part of job {chain.descriptor.job_id}")
    history_directory = directory / HISTORY_DIRECTORY_NAME
    if has_history := history_directory.is_dir():
        verify_history(chain, version, lambda digest: (history_directory / digest).read_bytes())
    return has_history


def verify_export(path: Path) -> VerifiedExport:
    """Check the manifest chain, every tensor and every file; and every version, if there is a history.

    A GGUF file or a delta does not hold a version's exact values, so only its digest is checked.
    """
    chain, has_history, digest = read_provenance(path), False, None
    layout, version = chain.descriptor.layout, chain.latest_version
    if path.is_dir():
        has_history = _verify_directory(chain, path)
    else:
        with open_content(path) as content:
            digest = hashlib.file_digest(content, "sha256").hexdigest()
        if digest != read_file_digest(path):
            raise IntegrityError(f"{path} has digest {digest}, expected {read_file_digest(path)}")
    return VerifiedExport(
        job_id=chain.descriptor.job_id,
        version=version,
        round_count=chain.descriptor.spec.rounds,
        is_finished=version == chain.descriptor.spec.rounds,
        source=layout.source,
        manifest_digest=chain.head_digest,
        replayed_patch_count=version if has_history else None,
        file_digest=digest,
    )
