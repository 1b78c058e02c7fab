"""The upkeep of committed.json between writes: commits that only a heartbeat reports, and damage."""

import asyncio
import logging
from pathlib import Path

from fedlap.protocol.errors import IntegrityError
from fedlap.replication.messages import EMPTY_RECORD
from fedlap.replication.replica import Replica
from fedlap.replication.state_files import COMMITTED_FILE_NAME, read_record
from fedlap.replication.storage.disk import FileDisk

SAVE_INTERVAL_SECONDS = 0.1
CHECK_INTERVAL_SECONDS = 2.0

logger = logging.getLogger(__name__)


class CommitFile:
    def __init__(self, replica: Replica, disk: FileDisk, data_directory: Path) -> None:
        self._replica = replica
        self._disk = disk
        self._directory = data_directory

    async def run(self) -> None:
        """Keep the file current and intact."""
        while True:
            if not await self._replica.changes.wait_until(self._is_outdated, CHECK_INTERVAL_SECONDS):
                async with self._replica.commit_lock:
                    await self._verify_file()
            try:
                await self._replica.save_commit()
            except OSError as error:
                logger.debug("saving the committed record failed and is retried: %s", error)
            await asyncio.sleep(SAVE_INTERVAL_SECONDS)

    def _is_outdated(self) -> bool:
        return self._replica.committed_record is not self._replica.saved_commit

    async def _verify_file(self) -> None:
        replica = self._replica
        if replica.saved_commit is EMPTY_RECORD or not replica.membership.peer_ids:
            return
        try:
            if (
                await asyncio.to_thread(read_record, self._directory, COMMITTED_FILE_NAME)
                == replica.saved_commit
            ):
                return
        except (IntegrityError, OSError) as error:
            self._disk.report_corruption(error)
        replica.saved_commit = EMPTY_RECORD
