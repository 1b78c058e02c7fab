"""The blobs that a data directory or a backup may delete. Every call blocks."""

import logging
import re
import shutil
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from fedlap.storage.blobs import BlobStore, Fingerprint, get_fingerprint

MARKER_DIRECTORY_NAME = ".owned"
_MARKER_PATTERN = re.compile(r"([0-9a-f]{64})_(-?\d+)_(\d+)_(\d+)")

logger = logging.getLogger(__name__)


class OwnedBlobStore(BlobStore):
    """Owns the files that it wrote, and those that the directory's record has referenced.

    Any other file may belong to a copy whose record has not arrived. Each owned file has an empty marker
    that is named after its fingerprint, so the marker applies to no copy of that file.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._marker_directory = directory.with_name(MARKER_DIRECTORY_NAME)
        self._lock = threading.Lock()
        self._owned_files: dict[str, tuple[Fingerprint, ...]] = {}
        for path in self._marker_directory.glob("*"):
            if match := _MARKER_PATTERN.fullmatch(path.name):
                self._add_fingerprint(match[1], (int(match[2]), int(match[3]), int(match[4])))
        self.write_times = dict.fromkeys(self._owned_files, time.monotonic())
        """The monotonic time of each write, or of the start. The garbage collector consumes the entries."""
        self.write_fingerprints: dict[str, Fingerprint] = {}
        """Of the files that this process wrote, and hashed while writing."""

    def read_fingerprint(self, digest: str) -> Fingerprint | None:
        with suppress(OSError):
            return get_fingerprint(self.get_path(digest).stat())
        return None

    def is_owned(self, digest: str) -> bool:
        return digest in self._owned_files

    def adopt_blobs(self, digests: Iterable[str]) -> None:
        """Own the present files of `digests`, which the directory's record references."""
        for digest in digests:
            if digest not in self.write_fingerprints and (fingerprint := self.read_fingerprint(digest)):
                # On a full disk the ownership lasts for this process, so that it can still free space.
                with self._lock, suppress(OSError):
                    self._create_marker(digest, fingerprint)

    def delete_owned_blob(self, digest: str) -> bool:
        """Give up the ownership of `digest`. Return whether its file was an owned one, and is deleted."""
        with self._lock:
            fingerprints, is_owned = self._owned_files.get(digest, ()), False
            with suppress(FileNotFoundError):
                is_owned = get_fingerprint(self.get_path(digest).stat()) in fingerprints
                if is_owned:
                    self.delete_blob(digest)
                else:
                    logger.warning("unreferenced blob %s is kept, because another process wrote it", digest)
            for fingerprint in fingerprints:
                self._get_marker_path(digest, fingerprint).unlink(missing_ok=True)
            for table in (self._owned_files, self.write_times, self.write_fingerprints):
                table.pop(digest, None)
        return is_owned

    def delete_markers(self) -> None:
        """Leave the directory's record as the only evidence of ownership."""
        shutil.rmtree(self._marker_directory, ignore_errors=True)

    def _publish_file(self, path: Path, digest: str) -> None:
        fingerprint = get_fingerprint(path.stat())
        with self._lock:
            self.write_times[digest], self.write_fingerprints[digest] = time.monotonic(), fingerprint
            self._create_marker(digest, fingerprint)
        super()._publish_file(path, digest)

    def _create_marker(self, digest: str, fingerprint: Fingerprint) -> None:
        if fingerprint not in self._owned_files.get(digest, ()):
            self._add_fingerprint(digest, fingerprint)
            self._marker_directory.mkdir(exist_ok=True)
            self._get_marker_path(digest, fingerprint).touch(0o600)

    def _add_fingerprint(self, digest: str, fingerprint: Fingerprint) -> None:
        self._owned_files[digest] = (*self._owned_files.get(digest, ()), fingerprint)

    def _get_marker_path(self, digest: str, fingerprint: Fingerprint) -> Path:
        return self._marker_directory / "_".join(map(str, (digest, *fingerprint)))
