"""Deletion of the owned blobs that no record references."""

import asyncio
import logging
import math
import time

from fedlap.replication.replica import Replica
from fedlap.replication.storage.blob_graph import GraphChange
from fedlap.replication.storage.copy_watch import CopyWatch
from fedlap.replication.storage.disk import FileDisk
from fedlap.replication.storage.owned_blobs import OwnedBlobStore
from fedlap.replication.storage.pin_scope import PinScope, current_scope
from fedlap.storage.blobs import CORRUPTION_ERRNOS

INTERVAL_SECONDS = 2.0
GRACE_SECONDS = 120.0
"""How long a new blob may wait for the record that references it."""

logger = logging.getLogger(__name__)


class GarbageCollector:
    def __init__(
        self, replica: Replica, disk: FileDisk, blobs: OwnedBlobStore, *, has_secret_blobs: bool
    ) -> None:
        """With `has_secret_blobs`, a paused copy into the directory postpones no deletion."""
        self.deleted_count = 0
        self._replica = replica
        self._disk = disk
        self._blobs = blobs
        self._pin_expiry_times: dict[str, float] = {}
        self._pin_scopes: dict[str, set[PinScope]] = {}
        self._released_times: dict[str, float] = {}
        """Monotonic time at which a record stopped referencing a blob. Such a blob needs no grace."""
        self._added_blobs: list[str] = []
        self._copies = CopyWatch(replica, blobs, awaits_paused_copy=not has_secret_blobs)
        replica.change_observers.append(self._observe_change)

    def pin_blob(self, digest: str, seconds: float) -> None:
        expiry_time = time.monotonic() + seconds
        self._pin_expiry_times[digest] = max(expiry_time, self._pin_expiry_times.get(digest, 0.0))
        if (scope := current_scope.get()) is not None:
            self._pin_scopes.setdefault(digest, set()).add(scope)

    def shorten_pin(self, digest: str, seconds: float) -> None:
        if digest in self._pin_expiry_times:
            self._pin_expiry_times[digest] = min(time.monotonic() + seconds, self._pin_expiry_times[digest])

    async def run(self) -> None:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            try:
                await self.collect_garbage()
            except OSError as error:
                logger.warning("garbage collection failed: %s", error)

    async def collect_garbage(self) -> None:
        now = time.monotonic()
        self._pin_expiry_times = {
            digest: expiry_time for digest, expiry_time in self._pin_expiry_times.items() if expiry_time > now
        }
        self._pin_scopes = {
            digest: scopes
            for digest, scopes in self._pin_scopes.items()
            if any(scope.is_open for scope in scopes)
        }
        added_blobs, self._added_blobs = self._added_blobs, []
        superseded_blobs = set(filter(self._blobs.is_owned, self._replica.superseded_blobs))
        released_blobs = superseded_blobs.union(self._released_times)
        candidates = released_blobs.union(self._blobs.write_times.copy())
        if added_blobs:
            await asyncio.to_thread(self._adopt_blobs, added_blobs)
        expired_blobs = sorted(filter(self._is_expired, candidates))
        if released_blobs or self._released_times or self._copies.skipped_blobs:
            await self._copies.examine_directory(self._released_times)
            # A full disk awaits no paused copy, which could not complete on it.
            kept_blobs = self._copies.skipped_blobs - superseded_blobs
            if time.monotonic() < self._copies.changed_at + GRACE_SECONDS:
                kept_blobs = kept_blobs.union(
                    released_blobs, self._released_times, self._replica.superseded_blobs
                )
            expired_blobs = [digest for digest in expired_blobs if digest not in kept_blobs]
        for digest in expired_blobs:
            try:
                await self._delete_blob(digest)
            except OSError as error:
                if error.errno not in CORRUPTION_ERRNOS:
                    raise
                logger.warning("garbage collection skips a damaged file: %s", error)

    def _observe_change(self, change: GraphChange) -> None:
        self._released_times.update(dict.fromkeys(change.released, time.monotonic()))
        self._added_blobs += change.added
        for digest in change.added:
            self._pin_expiry_times.pop(digest, None)
            self._pin_scopes.pop(digest, None)
            self._released_times.pop(digest, None)
            self._blobs.write_times.pop(digest, None)

    def _adopt_blobs(self, digests: list[str]) -> None:
        self._disk.own_directory.require_ownership()
        self._blobs.adopt_blobs(digests)

    def _is_expired(self, digest: str) -> bool:
        deadline = max(time.monotonic() - GRACE_SECONDS, self._released_times.get(digest, -math.inf))
        if digest in self._pin_expiry_times or digest in self._pin_scopes:
            return False
        return digest in self._replica.superseded_blobs or (
            digest not in self._replica.live_blobs
            and self._blobs.write_times.get(digest, -math.inf) < deadline
        )

    async def _delete_blob(self, digest: str) -> None:
        def delete_if_expired() -> None:
            if self._is_expired(digest):
                self._disk.own_directory.require_ownership()
                if self._blobs.delete_owned_blob(digest):
                    self.deleted_count += 1
                else:
                    self._copies.record_kept_blob(digest)
                self._released_times.pop(digest, None)

        async def delete_if_unreferenced() -> None:
            if not self._replica.is_blob_needed(digest):
                await asyncio.to_thread(delete_if_expired)

        await self._replica.run_exclusively(delete_if_unreferenced)
