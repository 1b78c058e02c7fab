"""Whether a running replica's data directory still holds its own data. Only a start compares lineages."""

import asyncio
import errno
import logging
import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from fedlap.protocol.errors import IntegrityError
from fedlap.replication import state_files
from fedlap.replication.lineage import contains_record, lacks_commit, list_origins
from fedlap.replication.messages import EMPTY_RECORD, Record
from fedlap.storage.locks import LOCK_FILE_NAME

CHECK_INTERVAL_SECONDS = 0.5

logger = logging.getLogger(__name__)


class _ReplacedDirectoryError(OSError):
    pass


class OwnDirectory:
    """Methods without `async` block. Calls for one record file must not overlap."""

    def __init__(self, path: Path) -> None:
        self._path = path
        # The node's open lock file keeps both inodes from being reused.
        self._directory_status = path.stat()
        self._lock_status = (path / LOCK_FILE_NAME).stat()
        self._own_records: defaultdict[str, list[Record]] = defaultdict(list)
        """By file name: the record of the start or of the last write, and those of failed writes since."""
        self._foreign_path: Path | None = None

    def load_record(self, file_name: str) -> Record:
        """Read a record file at the start. Raise IntegrityError if it is corrupt."""
        record = state_files.read_record(self._path, file_name)
        self._own_records[file_name] = [record]
        return record

    def write_record(self, record: Record, file_name: str) -> None:
        """Raise OSError rather than overwrite an intact record that another process has put there."""
        own_records = self._own_records[file_name]

        def verify_replaced_file() -> None:
            stored = EMPTY_RECORD
            with suppress(IntegrityError):
                stored = state_files.read_record(self._path, file_name)
            if stored.payload and stored not in own_records and not _descends_from(record, stored):
                self._foreign_path = self._path / file_name
            self.require_ownership()
            if record not in own_records:
                own_records.append(record)

        self.require_ownership()
        # If the directory is moved after this check, the write must not recreate it.
        state_files.write_record(self._path, record, file_name, verify_replaced_file, creates_parents=False)
        own_records[:] = [record]

    def require_ownership(self) -> None:
        """Raise OSError if a mount, a rename or a copy has brought other data. Call it before each change."""
        with suppress(FileNotFoundError):
            if (
                self._foreign_path is None
                and os.path.samestat(self._path.stat(), self._directory_status)
                and not self._has_other_lock()
            ):
                return
        raise _ReplacedDirectoryError(
            errno.ESTALE, f"{self._foreign_path or self._path} was replaced while the node ran"
        )

    def _has_other_lock(self) -> bool:
        """The lock file moves with a directory's content. An emptied directory has none, and is repaired."""
        with suppress(FileNotFoundError):
            return not os.path.samestat((self._path / LOCK_FILE_NAME).stat(), self._lock_status)
        return False

    async def wait_for_replacement(self) -> str:
        """Return what was replaced."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            try:
                await asyncio.to_thread(self.require_ownership)
            except _ReplacedDirectoryError as error:
                return str(error.strerror)
            except OSError as error:
                logger.debug("examining the data directory failed and is retried: %s", error)


def _descends_from(record: Record, other: Record) -> bool:
    if record.lineage.id == other.lineage.id:
        is_included = other.position <= record.position
    else:
        # All clusters of releases before 0.4.0 share the empty lineage id, so it identifies no history.
        origins = list_origins(other)
        is_included = bool(origins and origins[-1].lineage_id) and contains_record(record, other)
    return is_included and not lacks_commit(record, other)
