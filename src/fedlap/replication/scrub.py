"""Background detection of deleted and corrupt files. Backfill replaces the blobs that it reports."""

import asyncio
import logging
import time

from fedlap.replication.disk import FileDisk
from fedlap.replication.replica import Replica
from fedlap.storage.blobs import BlobStore

INTERVAL_SECONDS = 2.0
BUSY_FRACTION = 0.1
"""Share of the time in which the scrubber may hash blobs."""
REVERIFY_SECONDS = 6 * 3600.0

logger = logging.getLogger(__name__)

_Fingerprint = tuple[int, int, int]


class Scrubber:
    """Hashes each blob after a start, after its file changes, and every REVERIFY_SECONDS."""

    def __init__(self, replica: Replica, disk: FileDisk, blobs: BlobStore) -> None:
        self._replica = replica
        self._disk = disk
        self._blobs = blobs
        self._verified: dict[str, tuple[_Fingerprint, float]] = {}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            try:
                await self.scrub_files()
            except OSError as error:
                logger.warning("scrub failed: %s", error)

    async def scrub_files(self) -> None:
        replica = self._replica

        async def repair_state() -> None:
            if replica.is_recovered:
                await self._disk.repair_state(replica.promised_epoch, replica.record)

        await replica.run_exclusively(repair_state)
        digests = replica.record.blobs
        fingerprints = await asyncio.to_thread(self._read_fingerprints, digests)
        if len(fingerprints) < len(digests):
            await replica.recheck_blobs(set(digests).difference(fingerprints))
        deadline = time.monotonic() + INTERVAL_SECONDS
        for digest in self._list_due_blobs(fingerprints):
            start_time = time.monotonic()
            if start_time > deadline:
                break
            await replica.verify_blob(digest)
            self._verified[digest] = fingerprints[digest], start_time
            await asyncio.sleep((time.monotonic() - start_time) * (1 / BUSY_FRACTION - 1))

    def _list_due_blobs(self, fingerprints: dict[str, _Fingerprint]) -> list[str]:
        """Return the blobs to hash, the most recently modified first."""
        now = time.monotonic()
        verified = {}
        for digest, fingerprint in fingerprints.items():
            if digest in self._verified:
                verified[digest] = self._verified[digest]
            elif fingerprint[0] > self._disk.start_time_ns:
                verified[digest] = fingerprint, now
        self._verified = verified
        current = {
            digest
            for digest, (fingerprint, verified_time) in verified.items()
            if fingerprint == fingerprints[digest] and now - verified_time < REVERIFY_SECONDS
        }
        return sorted(fingerprints.keys() - current, key=fingerprints.__getitem__, reverse=True)

    def _read_fingerprints(self, digests: tuple[str, ...]) -> dict[str, _Fingerprint]:
        fingerprints = {}
        for digest in digests:
            try:
                status = self._blobs.get_path(digest).stat()
            except FileNotFoundError:
                continue
            fingerprints[digest] = status.st_mtime_ns, status.st_size, status.st_ino
        return fingerprints
