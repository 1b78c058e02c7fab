"""Protects a user's own files, if the client's directory is shared with them."""

import contextlib
import hashlib
import json
from pathlib import Path

from fedlap.protocol.errors import ConflictError
from fedlap.storage.blobs import BlobStore

_RECORD_NAMES = ("job.json", "record.json", "training.json")


def _create_conflict_error(path: Path) -> ConflictError:
    return ConflictError(
        f"{path} does not belong to the client, which needs that name: "
        "use a directory of the client's own, or move the file"
    )


def require_no_foreign_records(directory: Path) -> None:
    """Call it before the directory is locked. In a directory that has a lock file, they are the client's."""
    if (directory / "lock").exists():
        return
    for path in (directory / name for name in _RECORD_NAMES):
        # Invalid JSON is taken for a damaged record.
        with contextlib.suppress(FileNotFoundError, ValueError):
            if "format_version" not in json.dumps(json.loads(path.read_bytes())):
                raise _create_conflict_error(path)


def clear_asset_directory(directory: Path, blobs: BlobStore) -> Path:
    """Return a directory for the links to assets. It has no user's file, which the assets could read."""
    for asset_directory in (directory / "assets", directory / ".fedlap" / "assets"):
        paths = list(asset_directory.glob("*"))
        if not asset_directory.is_file() and all(_is_asset_link(path, blobs) for path in paths):
            for path in paths:
                path.unlink()
            return asset_directory
    raise _create_conflict_error(asset_directory)


def _is_asset_link(path: Path, blobs: BlobStore) -> bool:
    if path.is_symlink():
        return path.readlink().parent.name == blobs.directory.name
    if not path.is_file():
        return False
    with path.open("rb") as file:  # A copy of the directory may have replaced the links with files.
        return blobs.get_path(hashlib.file_digest(file, "sha256").hexdigest()).exists()
