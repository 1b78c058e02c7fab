"""The files of a backup directory: its record, the spare copy of its state, and the deletion of blobs.

Every job depends on the record and on an index blob, so `.spare` holds a second copy of those.
"""

import contextlib
import logging
import shutil
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from msgspec.structs import replace

from fedlap.coordinator.state.migration import create_record
from fedlap.coordinator.state.salvage import Salvage
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.replication import state_files
from fedlap.replication.messages import Record
from fedlap.replication.storage.blob_graph import Links
from fedlap.replication.storage.owned_blobs import OwnedBlobStore
from fedlap.storage.blobs import BlobStore

_SPARE_DIRECTORY_NAME = ".spare"

logger = logging.getLogger(__name__)


class _SavedBlobs(BlobStore):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory / state_files.BLOB_DIRECTORY_NAME, is_read_only=True)
        spare_directory = directory / _SPARE_DIRECTORY_NAME / state_files.BLOB_DIRECTORY_NAME
        self._spare = BlobStore(spare_directory, is_read_only=True)

    def get_path(self, digest: str) -> Path:
        return self._spare.get_path(digest) if self._spare.verify_blob(digest) else super().get_path(digest)


def open_blobs(directory: Path) -> BlobStore:
    """Open a backup or a data directory for reading."""
    return _SavedBlobs(directory)


def read_saved_record(backup_directory: Path) -> Record:
    spare_directory = backup_directory / _SPARE_DIRECTORY_NAME
    try:
        record = state_files.read_record(backup_directory)
    except IntegrityError:
        if not (record := state_files.read_record(spare_directory)).payload:
            raise
    return record if record.payload else state_files.read_record(spare_directory)


def iterate_blobs(record: Record, read_index: Callable[[str], bytes]) -> Iterator[str]:
    """Yield each blob of `record` once. An index blob is read after it has been yielded."""
    seen_blobs: set[str] = set()
    pending_links = [record.links]
    while pending_links:
        links = pending_links.pop()
        new_blobs = {*links.indexes, *links.blobs} - seen_blobs
        seen_blobs |= new_blobs
        yield from new_blobs
        pending_links += (decode_message(read_index(digest), Links) for digest in links.indexes)


def replace_record(backup_directory: Path, record: Record) -> None:
    """Write `record`, and delete the other blobs of the previous record and of interrupted updates."""
    store = OwnedBlobStore(backup_directory / state_files.BLOB_DIRECTORY_NAME)
    spare = BlobStore(backup_directory / _SPARE_DIRECTORY_NAME / state_files.BLOB_DIRECTORY_NAME)
    live_indexes: set[str] = set()

    def copy_index(digest: str) -> bytes:
        live_indexes.add(digest)
        if not spare.verify_blob(digest):
            spare.write_blob(store.read_blob(digest))
        return spare.read_blob(digest)

    live_blobs, previous_blobs = set(iterate_blobs(record, copy_index)), set(store.write_times)
    with contextlib.suppress(IntegrityError, NotFoundError):
        for digest in iterate_blobs(
            read_saved_record(backup_directory), open_blobs(backup_directory).read_blob
        ):
            previous_blobs.add(digest)
            if digest not in live_blobs:
                store.adopt_blobs({digest})
    state_files.write_record(backup_directory, record)
    state_files.write_record(spare.directory.parent, record)
    for digest in spare.list_digests() - live_indexes:
        spare.delete_blob(digest)
    for digest in previous_blobs - live_blobs:
        store.delete_owned_blob(digest)
    store.delete_markers()
    if foreign_count := len(store.list_digests() - live_blobs):
        logger.warning(
            "%s has %d blobs that its record never referenced. They may belong to another backup, so they "
            "are kept",
            backup_directory,
            foreign_count,
        )


def free_space(
    backup_directory: Path, saved: ServiceState | None, record: Record, current: Salvage, source: BlobStore
) -> None:
    """Delete what neither the backup's state `saved` nor `record` needs, before the copy of `record`.

    The jobs that the cluster has expired are deleted too, if the copy fits only without them.
    """
    if saved is None or current.errors:
        return
    store = OwnedBlobStore(backup_directory / state_files.BLOB_DIRECTORY_NAME)
    previous = read_saved_record(backup_directory)
    saved_blobs = set(iterate_blobs(previous, (reader := open_blobs(backup_directory)).read_blob))
    needed_blobs = set(
        iterate_blobs(
            record, lambda digest: (source if source.verify_blob(digest) else reader).read_blob(digest)
        )
    )
    for digest in store.write_times.keys() - saved_blobs - needed_blobs:
        store.delete_owned_blob(digest)
    missing_bytes = _sum_sizes(source, needed_blobs - store.list_digests())
    lacking_bytes = missing_bytes - shutil.disk_usage(backup_directory).free
    if 0 < lacking_bytes <= _sum_sizes(store, saved_blobs - needed_blobs):
        retained = replace(saved, jobs=tuple(job for job in saved.jobs if current.state.find_job(job.job_id)))
        pruned = create_record(previous.position, retained, store, reader.verify_blob)
        replace_record(backup_directory, replace(pruned, lineage=previous.lineage, terms=previous.terms))


def _sum_sizes(store: BlobStore, digests: Iterable[str]) -> int:
    size_bytes = 0
    for digest in digests:
        with contextlib.suppress(OSError):  # The copy reports a missing or damaged blob.
            size_bytes += store.get_path(digest).stat().st_size
    return size_bytes
