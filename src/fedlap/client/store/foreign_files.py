"""Protects a user's own files, if the client's directory is shared with them."""

import contextlib
import hashlib
import json
import os
from pathlib import Path

from fedlap.protocol.errors import ConflictError
from fedlap.storage.blobs import BlobStore

_RECORD_NAMES = ("job.json", "record.json", "training.json")
_RECORD_KEYS = {
    "checksum",
    "descriptor_digest",
    "manifest_digest",
    "record",
    "job_digest",
    "held_out_key",
    "trained_keys",
}


def _create_conflict_error(path: Path) -> ConflictError:
    return ConflictError(
        f"{path} does not belong to the client, which needs that name: "
        "use a directory of the client's own, or move the file"
    )


def require_no_foreign_records(directory: Path) -> None:
    """Call it before the directory is locked: only one with a lock file can hold a corrupt record."""
    has_lock_file = (directory / "lock").exists()
    for path in (directory / name for name in _RECORD_NAMES):
        try:
            data = path.read_bytes()
        except OSError:  # The record's reader handles it.
            continue
        if not data.strip(b"{}\0 \r\n"):
            continue
        value = _decode_first_value(data)
        if isinstance(value, dict) and _RECORD_KEYS & value.keys():
            if has_lock_file or "format_version" in value:
                continue
        elif has_lock_file and not (value and isinstance(value, dict | list)):
            # A corrupt record is replaced. It could also be a user's file, so a hard link keeps its content.
            with contextlib.suppress(OSError):
                path.with_name(f"{path.name}.unreadable-{path.stat().st_ino}").hardlink_to(path)
            continue
        raise _create_conflict_error(path)


def _decode_first_value(data: bytes) -> object:
    """Return the first value of JSON or JSON Lines, or None if it is invalid."""
    try:
        return json.JSONDecoder().raw_decode(data.decode(json.detect_encoding(data), "replace").lstrip())[0]
    except (ValueError, RecursionError):
        return None


def clear_asset_directory(directory: Path, blobs: BlobStore) -> Path:
    """Return a directory for the links to assets. It has no user's file, which the assets could read."""
    marker_path = directory / ".fedlap" / "assets-are-links"
    for asset_directory in (directory / "assets", marker_path.with_name("assets")):
        is_shared, paths = asset_directory.parent == directory, list(asset_directory.glob("*"))
        # Without the marker, a file with an asset's content may be the user's own copy.
        if is_shared and not marker_path.exists() and not all(path.is_symlink() for path in paths):
            continue
        if is_shared and any(_is_foreign_link(path, blobs) for path in paths):
            continue
        if not asset_directory.is_file() and all(_is_asset_link(path, blobs) for path in paths):
            for path in paths:
                path.unlink()
            if is_shared:
                marker_path.parent.mkdir(exist_ok=True)
                marker_path.touch()
            return asset_directory
    raise _create_conflict_error(asset_directory)


def _is_foreign_link(path: Path, blobs: BlobStore) -> bool:
    """A Hugging Face cache also has links into a directory named `blobs`."""
    return (
        path.is_symlink()
        and Path(os.path.realpath(path.parent / path.readlink().parent)) != blobs.directory.resolve()
    )


def _is_asset_link(path: Path, blobs: BlobStore) -> bool:
    if path.is_symlink():
        return path.readlink().parent.name == blobs.directory.name
    if not path.is_file():
        return False
    with path.open("rb") as file:  # A copy of the directory may have replaced the links with files.
        return blobs.get_path(hashlib.file_digest(file, "sha256").hexdigest()).exists()
