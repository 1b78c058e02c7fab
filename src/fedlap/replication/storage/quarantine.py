"""Blob files that failed verification. One returns once it is readable, or a copy has completed it."""

import logging
import threading
import time
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

from fedlap.storage.blobs import BlobStore, compute_file_digest
from fedlap.storage.durable import sync_directory, sync_files

_PREFIXES = (".corrupt-", ".corrupt-2-")
"""The second is for a replacement that fails verification while the first file may still be intact."""
_RETRY_PAUSE_RATIO = 9
"""The pause after a failed read is this multiple of its duration, because a bad sector is slow."""

logger = logging.getLogger(__name__)


@dataclass
class _QuarantinedFile:
    digest: str
    is_own_write: bool = False
    """This process wrote the blob, and no record has referenced it yet."""
    mismatch_fingerprint: tuple[int, int] | None = None
    """The size and status change time before a complete read gave another digest."""
    retry_time: float = 0.0


class Quarantine:
    """Every method but `list_digests` blocks. An unreadable file may be the last intact copy of its blob."""

    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._files: dict[Path, _QuarantinedFile] = {}
        self._lock = threading.Lock()

    def list_digests(self) -> list[str]:
        return [file.digest for file in self._files.copy().values()]

    def may_have_intact_copy(self, digest: str) -> bool:
        """Return whether the blob is in the store, or has a file that no complete read has shown corrupt."""
        with self._lock:
            return self._blobs.has_blob(digest) or any(
                file.digest == digest and file.mismatch_fingerprint is None for file in self._files.values()
            )

    def load_files(self) -> None:
        """Adopt the files of an earlier process, and restore the intact ones."""
        for prefix in _PREFIXES:
            for path in self._blobs.directory.glob(prefix + "[0-9a-f]" * 64):
                self._files[path] = _QuarantinedFile(path.name.removeprefix(prefix))
        self.recheck_files(())

    def add_blob(self, digest: str) -> None:
        """Remove the blob from the store by a rename, which a writer's open descriptor follows.

        If that fails, delete a file that has another digest. Keep any other, and raise OSError.
        """
        blob_path = self._blobs.get_path(digest)
        with self._lock:
            try:
                blob_path.rename(path := self._choose_path(digest))
            except OSError:
                if not _is_absent_or_mismatched(blob_path, digest):
                    raise
                self._blobs.delete_blob(digest)
            else:
                write_time = self._blobs.write_times.pop(digest, None)
                self._files[path] = _QuarantinedFile(digest, is_own_write=write_time is not None)

    def recheck_files(self, unneeded_digests: Collection[str]) -> None:
        """Delete the files of `unneeded_digests` and of repaired blobs, and restore the intact ones."""
        for path in self._files.copy():
            with self._lock:
                if (file := self._files.get(path)) is None:
                    continue
                start_time = time.monotonic()
                try:
                    if file.digest in unneeded_digests or self._sync_if_repaired(file.digest):
                        path.unlink(missing_ok=True)
                        del self._files[path]
                    elif start_time >= file.retry_time:
                        self._restore_if_intact(path, file)
                except OSError as error:
                    logger.debug("the recheck of %s failed and is retried: %s", path, error)
                    file.retry_time = start_time + (1 + _RETRY_PAUSE_RATIO) * (time.monotonic() - start_time)

    def _sync_if_repaired(self, digest: str) -> bool:
        """A file that another process copies into the store can be partial, unreadable or not durable."""
        if is_repaired := self._blobs.verify_blob(digest):
            sync_files([self._blobs.get_path(digest)])
        return is_repaired

    def _restore_if_intact(self, path: Path, file: _QuarantinedFile) -> None:
        status = path.stat()
        if (fingerprint := (status.st_size, status.st_ctime_ns)) == file.mismatch_fingerprint:
            return
        if compute_file_digest(path) == file.digest:
            if file.is_own_write:  # The garbage collector would take it for another process's copy.
                self._blobs.write_times[file.digest] = time.monotonic()
            path.rename(self._blobs.get_path(file.digest))
            del self._files[path]
            sync_directory(self._blobs.directory)
            logger.warning("blob %s matches its digest now and is restored from quarantine", file.digest)
        else:
            file.mismatch_fingerprint = fingerprint

    def _choose_path(self, digest: str) -> Path:
        for prefix in _PREFIXES:
            if _is_absent_or_mismatched(path := self._blobs.directory / (prefix + digest), digest):
                return path
        raise FileExistsError(f"{len(_PREFIXES)} unverified files of blob {digest} are already quarantined")


def _is_absent_or_mismatched(path: Path, digest: str) -> bool:
    try:
        return compute_file_digest(path) != digest
    except OSError as error:
        return isinstance(error, FileNotFoundError)
