"""Detection of a copy into the blob directory. It may skip files that the replica has not released yet."""

import asyncio
import logging
import math
import time
from collections.abc import Container

from fedlap.replication.replica import Replica
from fedlap.replication.storage.owned_blobs import OwnedBlobStore
from fedlap.storage.blobs import Fingerprint

logger = logging.getLogger(__name__)


class CopyWatch:
    def __init__(self, replica: Replica, blobs: OwnedBlobStore, *, awaits_paused_copy: bool) -> None:
        self.changed_at = -math.inf
        """The monotonic time at which another process was last seen to add or change an unreferenced file."""
        self.skipped_blobs: set[str] = set()
        """Present when a copy last added a file. It is empty without that copy's unreferenced files."""
        self._replica = replica
        self._blobs = blobs
        self._awaits_paused_copy = awaits_paused_copy
        self._foreign_files, _ = self._list_files()
        self._copied_blobs: set[str] = set()
        self._kept_blobs: set[str] = set()

    def record_kept_blob(self, digest: str) -> None:
        """A foreign file of a former live blob may be a manual repair, so it shows no paused copy."""
        if self._blobs.has_blob(digest):
            self._kept_blobs.add(digest)

    async def examine_directory(self, released_blobs: Container[str]) -> None:
        """Update `changed_at` and `skipped_blobs`. The replica's record has referenced `released_blobs`."""
        previous_files = self._foreign_files
        self._foreign_files, digests = await asyncio.to_thread(self._list_files)
        if self._foreign_files.items() - previous_files.items():
            self.changed_at = time.monotonic()
        self._copied_blobs &= self._foreign_files.keys()
        new_blobs = self._foreign_files.keys() - previous_files.keys() - self._kept_blobs
        new_blobs = {digest for digest in new_blobs if digest not in released_blobs}
        if new_blobs and self._awaits_paused_copy:
            logger.warning(
                "another process has added %d unreferenced files such as %s, so no present blob is deleted "
                "until those files are removed or this node restarts",
                len(new_blobs),
                self._blobs.get_path(min(new_blobs)),
            )
            self._copied_blobs |= new_blobs
            self.skipped_blobs = digests
        elif not self._copied_blobs:
            self.skipped_blobs = set()

    def _list_files(self) -> tuple[dict[str, Fingerprint | None], set[str]]:
        """Return the fingerprints of the unreferenced files that are not owned, and all digests."""
        blobs, live_blobs, digests = self._blobs, self._replica.live_blobs, self._blobs.list_digests()
        foreign_blobs = (digest for digest in digests if not (digest in live_blobs or blobs.is_owned(digest)))
        return {digest: blobs.read_fingerprint(digest) for digest in foreign_blobs}, digests
