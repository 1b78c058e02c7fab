"""A replica's blobs, of which a corrupt or unreadable one counts as missing. Every call blocks."""

import logging
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fedlap.replication.storage.owned_blobs import OwnedBlobStore
from fedlap.storage.blobs import Fingerprint, compute_file_digest, verify_file
from fedlap.storage.durable import sync_files

_RETRY_PAUSE_RATIO = 9
"""The pause after a failed read is this multiple of its duration, because a bad sector is slow."""
_MIN_REMEMBERED_BYTES = 2**20
"""A smaller blob is hashed within a millisecond, and a replica may hold a million of them."""

logger = logging.getLogger(__name__)


class _Damage(NamedTuple):
    mismatch_fingerprint: Fingerprint | None
    """Of the file that a complete read has shown to be corrupt. None after a read error."""
    retry_time: float = 0.0


class ReplicaBlobStore(OwnedBlobStore):
    """A damaged file stays until a verified copy replaces it, because it may be the last one.

    An unreadable file is relocated meanwhile, so that an operator's copy cannot overwrite it.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.damaged_count = 0
        self._damages: dict[str, _Damage] = {}
        self._intact_fingerprints: dict[str, Fingerprint] = {}
        """Of the large files that have passed their latest verification."""
        # Release 0.4.0 renamed a damaged file.
        for path in sorted(directory.glob(".corrupt-*" + "[0-9a-f]" * 64), key=lambda path: len(path.name)):
            with suppress(OSError):
                if self.verify_blob(digest := path.name[-64:]):
                    path.unlink()
                elif not self.may_have_intact_copy(digest):
                    path.replace(self.get_path(digest))

    def has_blob(self, digest: str) -> bool:
        return digest not in self._damages and super().has_blob(digest)

    def list_digests(self) -> set[str]:
        return super().list_digests().difference(self._damages.copy())

    def is_damaged(self, digest: str) -> bool:
        return digest in self._damages

    def may_have_intact_copy(self, digest: str) -> bool:
        """Return whether the blob has a file that no complete read has shown to be corrupt."""
        damage = self._damages.get(digest)
        return self.has_blob(digest) if damage is None else damage.mismatch_fingerprint is None

    def delete_blob(self, digest: str) -> None:
        super().delete_blob(digest)
        self._intact_fingerprints.pop(digest, None)

    def verify_if_changed(self, digest: str) -> bool:
        """Like `verify_blob`, but accept a large file that is unchanged since this process hashed it."""
        fingerprint = self.read_fingerprint(digest)
        if fingerprint is None or fingerprint[1] < _MIN_REMEMBERED_BYTES or self.is_damaged(digest):
            return self.verify_blob(digest)
        hashed_fingerprints = self.write_fingerprints.get(digest), self._intact_fingerprints.get(digest)
        return fingerprint in hashed_fingerprints or self.verify_blob(digest)

    def verify_blob(self, digest: str) -> bool:
        """After a failure, the blob counts as missing until it is written again or passes."""
        while True:
            start_time, fingerprint = time.monotonic(), self.read_fingerprint(digest)
            is_intact, damage = False, None
            try:
                if not (is_intact := compute_file_digest(self.get_path(digest)) == digest):
                    damage = _Damage(fingerprint)
                elif digest in self._damages:
                    # Another process may have completed the file.
                    sync_files([self.get_path(digest)])
            except FileNotFoundError:
                is_intact = False
            except OSError:
                pause_seconds = _RETRY_PAUSE_RATIO * (time.monotonic() - start_time)
                is_intact, damage = False, _Damage(None, time.monotonic() + pause_seconds)
            if damage is None:
                if self._damages.pop(digest, None) and is_intact:
                    self._restore_name(digest)
                if is_intact and fingerprint and fingerprint[1] >= _MIN_REMEMBERED_BYTES:
                    self._intact_fingerprints[digest] = fingerprint
                return is_intact
            if fingerprint == self.read_fingerprint(digest):
                if digest not in self._damages:
                    logger.error("blob %s is corrupt or unreadable, and counts as missing", digest)
                    self.damaged_count += 1
                self._damages[digest] = damage
                if damage.mismatch_fingerprint is None:
                    with suppress(OSError):  # A damaged inode cannot be renamed.
                        self._relocate_file(digest)
                return False

    def recheck_damaged_blobs(self) -> None:
        """Verify the files again that were unreadable, or have changed."""
        for digest, (fingerprint, retry_time) in self._damages.copy().items():
            if digest in self._relocated_digests and verify_file(self.directory / digest, digest):
                sync_files([self.directory / digest])
                self.delete_blob(digest)
                self._relocated_digests.discard(digest)
                fingerprint, retry_time = None, 0.0
            is_unchanged = fingerprint is not None and fingerprint == self.read_fingerprint(digest)
            if time.monotonic() >= retry_time and not is_unchanged and self.verify_blob(digest):
                logger.warning("blob %s is readable again, and matches its digest", digest)

    def _publish_file(self, path: Path, digest: str) -> None:
        super()._publish_file(path, digest)
        if self._damages.pop(digest, None):
            self._restore_name(digest)

    def _relocate_file(self, digest: str) -> None:
        self.get_path(digest).rename(self._get_relocated_path(digest))
        self._relocated_digests.add(digest)

    def _restore_name(self, digest: str) -> None:
        with suppress(OSError):  # The regular name may belong to a damaged inode.
            self.get_path(digest).replace(self.directory / digest)
            self._relocated_digests.discard(digest)
