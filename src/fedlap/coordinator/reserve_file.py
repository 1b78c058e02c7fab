"""A file that holds the space for the records with which a coordinator with a full disk expires jobs."""

import asyncio
import contextlib
import logging
import os
import shutil
from pathlib import Path

from fedlap.coordinator.state.migration import read_state
from fedlap.coordinator.state.service_state import list_expired_ids
from fedlap.protocol.errors import FedlapError
from fedlap.replication import state_files
from fedlap.runtime.config import NodeConfig
from fedlap.storage.blobs import BlobStore

FILE_NAME = "reserve"

# For the promise and the index blobs.
_BASE_SIZE_BYTES = 2**20
_RECORD_COPY_COUNT = 3
# The file takes at most this share of the free space, so it does not take back what it has just released.
_MAX_FREE_SHARE = 0.25
_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


def release_reserve_if_needed(config: NodeConfig) -> None:
    """Call this at a start. Without a job to expire, the rounds would only use up the released space."""
    directory = config.data_directory
    if config.retained_job_count is None or shutil.disk_usage(directory).free >= _compute_size(directory):
        return
    # The replica reports a damaged record, and recovers.
    with contextlib.suppress(FedlapError, OSError):
        store = BlobStore(directory / state_files.BLOB_DIRECTORY_NAME)
        if list_expired_ids(read_state(state_files.read_record(directory), store), config.retained_job_count):
            logger.warning("the disk is full, so its reserve is freed for the expiry of jobs")
            (directory / FILE_NAME).unlink(missing_ok=True)


async def keep_reserve(directory: Path) -> None:
    while True:
        try:
            await asyncio.to_thread(_allocate_reserve, directory)
        except OSError as error:
            logger.debug("allocating the disk's reserve failed and is retried: %s", error)
        await asyncio.sleep(_INTERVAL_SECONDS)


def _compute_size(directory: Path) -> int:
    path = directory / state_files.RECORD_FILE_NAME
    return _BASE_SIZE_BYTES + _RECORD_COPY_COUNT * (path.stat().st_size if path.exists() else 0)


def _allocate_reserve(directory: Path) -> None:
    if (size_bytes := _compute_size(directory)) <= _MAX_FREE_SHARE * shutil.disk_usage(directory).free:
        with open(os.open(directory / FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
