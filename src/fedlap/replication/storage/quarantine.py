"""Blob files that failed verification. One that a copy was still writing returns once it is complete."""

import logging
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from fedlap.storage.blobs import BlobStore, verify_file
from fedlap.storage.durable import sync_directory

_PREFIX = ".corrupt-"

logger = logging.getLogger(__name__)


class Quarantine:
    """Every method but `list_digests` blocks."""

    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._fingerprints: dict[str, tuple[int, int] | None] = {}
        """By digest: the file's size and status change time before it was last hashed here."""

    def list_digests(self) -> list[str]:
        return list(self._fingerprints)

    def load_files(self) -> None:
        """Adopt the files of an earlier process, and restore the intact ones."""
        for path in self._blobs.directory.glob(_PREFIX + "[0-9a-f]" * 64):
            self._fingerprints[path.name.removeprefix(_PREFIX)] = None
        self.recheck_files(())

    def add_blob(self, digest: str) -> None:
        """Remove the blob from the store by a rename, which a writer's open descriptor follows."""
        try:
            self._blobs.get_path(digest).rename(self._get_path(digest))
        except OSError:
            self._blobs.delete_blob(digest)
        else:
            self._blobs.write_times.pop(digest, None)
            self._fingerprints[digest] = None

    def recheck_files(self, unneeded_digests: Collection[str]) -> None:
        """Delete the files of `unneeded_digests` and of replaced blobs, and restore the intact ones."""
        for digest in self.list_digests():
            if digest in unneeded_digests or self._blobs.has_blob(digest):
                del self._fingerprints[digest]
                self._get_path(digest).unlink(missing_ok=True)
            else:
                with suppress(OSError):
                    self._restore_if_intact(digest)

    def _restore_if_intact(self, digest: str) -> None:
        path = self._get_path(digest)
        status = path.stat()
        fingerprint = status.st_size, status.st_ctime_ns
        if fingerprint != self._fingerprints[digest] and verify_file(path, digest):
            path.rename(self._blobs.get_path(digest))
            sync_directory(self._blobs.directory)
            logger.warning("blob %s matches its digest now and is restored from quarantine", digest)
        self._fingerprints[digest] = fingerprint

    def _get_path(self, digest: str) -> Path:
        return self._blobs.directory / (_PREFIX + digest)
