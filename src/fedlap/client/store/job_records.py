"""The installed version and the newest verified manifest of every job that the client has served.

Each record has two copies, and no eviction deletes them:

    .fedlap/jobs/DIGEST       by descriptor digest
    job.json                  the second copy of the current job's record, which also names that job
    .fedlap/jobs/DIGEST.copy  the second copy of any other job's
"""

import logging
from collections.abc import Container, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from fedlap.client.store.checked_files import encode_with_checksum, read_checked_file
from fedlap.protocol.encoding import Count, Digest
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.storage.durable import write_file_durably

logger = logging.getLogger(__name__)


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    descriptor_digest: Digest
    manifest_digest: Digest
    """The newest manifest. Its parents lead to all others."""
    installed_version: Count
    contributed_rounds: Count
    manifest_version: Count = 0
    """That of manifest_digest. Records of release 0.5.0 and earlier lack it."""


def _read_record(path: Path) -> JobRecord | None:
    try:
        return read_checked_file(path, JobRecord)[0]
    except NotFoundError:
        return None
    except IntegrityError as error:
        logger.warning("%s is unreadable, so its second copy is used: %s", path, error)
        return None


class JobRecords:
    """Every method blocks."""

    def __init__(self, directory: Path) -> None:
        self.current: JobRecord | None = None
        self._current_path = directory / "job.json"
        self._directory = directory / ".fedlap/jobs"

    def load_current(self) -> JobRecord | None:
        self.current = _read_record(self._current_path) or self.current
        self.current = self.current and self.find_record(self.current.descriptor_digest)
        return self.current

    def find_record(self, descriptor_digest: str) -> JobRecord | None:
        """Return the newest intact copy."""
        copies = (self.current, *map(_read_record, self._get_paths(descriptor_digest)))
        return max(
            (item for item in copies if item is not None and item.descriptor_digest == descriptor_digest),
            key=lambda item: (item.installed_version, item.manifest_version),
            default=None,
        )

    def iterate_records(self, descriptor_digests: Container[str]) -> Iterator[JobRecord]:
        for path in self._directory.glob("*"):
            if path.name in descriptor_digests and (record := self.find_record(path.name)):
                yield record

    def save_record(self, record: JobRecord) -> None:
        """Make `record` the current one."""
        if (previous := self.current) and previous.descriptor_digest != record.descriptor_digest:
            for path in self._get_paths(previous.descriptor_digest):
                write_file_durably(path, encode_with_checksum(previous))
        path, copy_path = self._get_paths(record.descriptor_digest)
        write_file_durably(path, data := encode_with_checksum(record))
        self.current = record
        write_file_durably(self._current_path, data)
        copy_path.unlink(missing_ok=True)

    def _get_paths(self, descriptor_digest: str) -> tuple[Path, Path]:
        return self._directory / descriptor_digest, self._directory / f"{descriptor_digest}.copy"
