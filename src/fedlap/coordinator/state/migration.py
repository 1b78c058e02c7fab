"""Records on disk, outside a running replica: reading, writing, and the upgrade from format 1."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from fedlap.coordinator.state.encoding import StateCodec, is_format_1
from fedlap.coordinator.state.salvage import Salvage, salvage_state
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.protocol.errors import IntegrityError
from fedlap.replication import state_files
from fedlap.replication.messages import Record
from fedlap.storage.blobs import BlobStore

ResultT = TypeVar("ResultT")

logger = logging.getLogger(__name__)


def read_state(record: Record, store: BlobStore) -> ServiceState:
    """Decode a record of any format. It blocks."""
    return _run_coroutine(_create_codec(store).decode_state(record.payload))


def read_salvage(record: Record, *stores: BlobStore) -> Salvage:
    """Like `read_state`, but continue without the index blobs that are intact in none of `stores`."""

    async def read_blob(digest: str) -> bytes:
        return next((store for store in stores if store.verify_blob(digest)), stores[0]).read_blob(digest)

    return _run_coroutine(salvage_state(record.payload, read_blob))


def _run_coroutine(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    # The caller's thread may already run an event loop.
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, coroutine).result()


def create_record(
    position: tuple[int, int], state: ServiceState, store: BlobStore, is_stored: Callable[[str], bool]
) -> Record:
    """Return the record of `state`. Its index blobs are written to `store`, unless they are `is_stored`."""
    encoded = _create_codec(store).encode_state(state, is_stored)
    for data in encoded.new_indexes:
        store.write_blob(data)
    blobs, indexes = tuple(sorted(set(encoded.blobs))), tuple(sorted(set(encoded.indexes)))
    return Record(*position, blobs, encoded.payload, indexes)


def _create_codec(store: BlobStore) -> StateCodec:
    async def read_blob(digest: str) -> bytes:
        return store.read_blob(digest)

    return StateCodec(read_blob)


def upgrade_record(data_directory: Path) -> None:
    """Rewrite a format-1 record at the same position. Every replica derives the same bytes from it.

    This precedes replication, because a format-1 record can exceed the size limit of a message.
    """
    try:
        record = state_files.read_record(data_directory)
    except IntegrityError:
        return  # The replica reports the corrupt file, and recovers.
    if record.payload and is_format_1(record.payload):
        store = BlobStore(data_directory / state_files.BLOB_DIRECTORY_NAME)
        upgraded = create_record(record.position, read_state(record, store), store, lambda digest: False)
        state_files.write_record(data_directory, replace(upgraded, lineage=record.lineage))
        logger.info("upgraded record %s to format 2", record.position)
