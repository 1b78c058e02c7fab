"""The link to a model file that belongs to the system. The client only reads that file."""

import contextlib
import logging
from pathlib import Path

from fedlap.protocol.layout import Asset
from fedlap.storage.blobs import BlobStore, verify_file
from fedlap.storage.durable import create_directory_durably, sync_directory

logger = logging.getLogger(__name__)


class SeedLink:
    """It names a path and no content, so it also serves a later job on the file that replaces this one."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / ".fedlap" / "seed"

    def set_target(self, target: Path) -> None:
        create_directory_durably(self._path.parent)
        self._replace_with_link(self._path, target.absolute())

    def link_blob(self, asset: Asset, blobs: BlobStore) -> None:
        """If the file is `asset`, make it that blob, also in place of a downloaded copy. Blocks."""
        blob_path = blobs.get_path(asset.digest)
        if not self._path.is_symlink():
            return
        target = self._path.readlink()
        if blob_path.is_symlink() and blob_path.readlink() == target:
            return  # Loading the model verifies it.
        with contextlib.suppress(OSError):
            if target.stat().st_size == asset.size_bytes and verify_file(target, asset.digest):
                self._replace_with_link(blob_path, target)
                return
        logger.warning(
            "%s is unreadable or not the job's model, so the client needs a copy of its own", target
        )

    def _replace_with_link(self, path: Path, target: Path) -> None:
        temporary_path = self._path.with_name("new-link")
        temporary_path.unlink(missing_ok=True)
        temporary_path.symlink_to(target)
        temporary_path.replace(path)
        sync_directory(path.parent)
