"""Background detection of deleted and corrupt files. Backfill replaces the blobs that it reports."""

import asyncio
import logging
import time

from fedlap.replication.replica import Replica
from fedlap.replication.storage.blob_graph import GraphChange
from fedlap.replication.storage.damaged_blobs import ReplicaBlobStore
from fedlap.replication.storage.disk import FileDisk
from fedlap.storage.blobs import Fingerprint, get_fingerprint

INTERVAL_SECONDS = 2.0
BUSY_FRACTION = 0.1
"""Share of the time in which the scrubber may hash blobs."""
REVERIFY_SECONDS = 6 * 3600.0
BATCH_SIZE = 1000
"""Blobs whose files are examined per interval."""
_UNKNOWN_FINGERPRINT = (0, 0, 0)
"""Of a file whose `stat` fails. The blob is then due, and its verification reports the error."""

logger = logging.getLogger(__name__)


class Scrubber:
    """Hashes each blob after a start, after its file changes, and every REVERIFY_SECONDS."""

    def __init__(self, replica: Replica, disk: FileDisk, blobs: ReplicaBlobStore) -> None:
        self._replica = replica
        self._disk = disk
        self._blobs = blobs
        self._verified: dict[str, tuple[Fingerprint, float]] = {}
        self._unexamined_blobs: list[str] = []
        replica.change_observers.append(self._observe_change)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            try:
                await self.scrub_files()
            except OSError as error:
                logger.warning("scrub failed: %s", error)

    def _observe_change(self, change: GraphChange) -> None:
        for digest in change.released:
            self._verified.pop(digest, None)

    async def scrub_files(self) -> None:
        replica = self._replica

        async def repair_state() -> None:
            if replica.is_recovered:
                await self._disk.repair_state(replica.promised_epoch, replica.record)

        try:
            await replica.run_exclusively(repair_state)
        except OSError as error:
            await asyncio.to_thread(self._disk.own_directory.require_ownership)
            logger.warning("repair of the state files failed and is retried: %s", error)
        await asyncio.to_thread(self._blobs.recheck_damaged_blobs)
        if not self._unexamined_blobs:
            self._unexamined_blobs = list(replica.live_blobs)
        digests = self._unexamined_blobs[-BATCH_SIZE:]
        del self._unexamined_blobs[-BATCH_SIZE:]
        fingerprints = await asyncio.to_thread(self._read_fingerprints, digests)
        if len(fingerprints) < len(digests):
            await replica.recheck_blobs(set(digests).difference(fingerprints))
        deadline = time.monotonic() + INTERVAL_SECONDS
        for digest in self._list_due_blobs(fingerprints):
            start_time = time.monotonic()
            if start_time > deadline:
                break
            try:
                await replica.verify_blob(digest)
                self._verified[digest] = fingerprints[digest], start_time
            except OSError as error:
                logger.warning("scrub of blob %s failed and is retried: %s", digest, error)
            await asyncio.sleep((time.monotonic() - start_time) * (1 / BUSY_FRACTION - 1))

    def _list_due_blobs(self, fingerprints: dict[str, Fingerprint]) -> list[str]:
        """Return the blobs to hash, the most recently modified first."""
        now = time.monotonic()
        current = set()
        for digest, fingerprint in fingerprints.items():
            if self._blobs.write_fingerprints.get(digest) == fingerprint:
                self._verified.setdefault(digest, (fingerprint, now))
            verified_fingerprint, verified_time = self._verified.get(digest, (None, 0.0))
            if verified_fingerprint == fingerprint and now - verified_time < REVERIFY_SECONDS:
                current.add(digest)
        return sorted(fingerprints.keys() - current, key=fingerprints.__getitem__, reverse=True)

    def _read_fingerprints(self, digests: list[str]) -> dict[str, Fingerprint]:
        fingerprints = {}
        for digest in digests:
            try:
                status = self._blobs.get_path(digest).stat()
            except FileNotFoundError:
                continue
            except OSError:
                fingerprints[digest] = _UNKNOWN_FINGERPRINT
            else:
                fingerprints[digest] = get_fingerprint(status)
        return fingerprints
