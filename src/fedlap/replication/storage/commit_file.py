"""The upkeep of committed.json, from which backups are made."""

import asyncio
import logging
from pathlib import Path

from fedlap.protocol.errors import IntegrityError
from fedlap.replication.messages import EMPTY_RECORD
from fedlap.replication.replica import Replica
from fedlap.replication.state_files import COMMITTED_FILE_NAME, read_record, write_record
from fedlap.replication.storage.disk import FileDisk

SAVE_INTERVAL_SECONDS = 0.1
CHECK_INTERVAL_SECONDS = 2.0

logger = logging.getLogger(__name__)


class CommitFile:
    """Its I/O runs outside the executor of the commits, which it would delay."""

    def __init__(self, replica: Replica, disk: FileDisk, data_directory: Path) -> None:
        self._replica = replica
        self._disk = disk
        self._directory = data_directory
        self._saved_record = EMPTY_RECORD
        self._lock = asyncio.Lock()

    async def run(self) -> None:
        """Keep the file current and intact."""
        while True:
            if not await self._replica.changes.wait_until(self._is_outdated, CHECK_INTERVAL_SECONDS):
                await self._verify_file()
            await self.save_commit()
            await asyncio.sleep(SAVE_INTERVAL_SECONDS)

    async def save_commit(self) -> None:
        """Return once the latest known commit is durable in the file, or its write has failed."""

        async def write_file() -> None:
            async with self._lock:
                if self._is_outdated():
                    record = self._replica.committed_record
                    try:
                        await asyncio.to_thread(write_record, self._directory, record, COMMITTED_FILE_NAME)
                        self._saved_record = record
                    except OSError as error:
                        logger.debug("saving the committed record failed and is retried: %s", error)

        # A cancelled caller must not release the lock while the thread still writes.
        await asyncio.shield(write_file())

    def _is_outdated(self) -> bool:
        """A single replica needs no file: its durable record is committed."""
        replica = self._replica
        return bool(replica.membership.peer_ids) and replica.committed_record is not self._saved_record

    async def _verify_file(self) -> None:
        async with self._lock:
            if self._saved_record is EMPTY_RECORD:
                return
            try:
                if (
                    await asyncio.to_thread(read_record, self._directory, COMMITTED_FILE_NAME)
                    == self._saved_record
                ):
                    return
            except (IntegrityError, OSError) as error:
                self._disk.report_corruption(error)
            self._saved_record = EMPTY_RECORD
