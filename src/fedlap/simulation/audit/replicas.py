"""Observation of the coordinators' disks, during a run and after it."""

import hashlib
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from fedlap.simulation.audit.documents import ManifestDocument, ReplicaRecord, decode_document
from fedlap.simulation.audit.watcher_thread import run_watcher_thread
from fedlap.simulation.history import ReplicaInspected, ReplicaObserved
from fedlap.simulation.history_files import HistoryWriter

_POLL_INTERVAL_SECONDS = 0.002
"""An announcement that precedes the majority by less than this interval goes undetected."""
_MANIFEST_PREFIX_BYTES = 256


@contextmanager
def watch_replicas(history_directory: Path, data_directories: Mapping[str, Path]) -> Iterator[None]:
    """Record when each version reaches each replica's disk, and on exit what the disks still hold."""
    observers = [ReplicaObserver(node_id, directory) for node_id, directory in data_directories.items()]

    def poll_disks() -> None:
        for observer in observers:
            if observation := observer.poll_disk():
                writer.flush_records(observation)

    def poll_until_stopped(is_stopped: threading.Event) -> None:
        while observers and not is_stopped.wait(_POLL_INTERVAL_SECONDS):
            poll_disks()

    with HistoryWriter(history_directory, "replicas") as writer:
        try:
            with run_watcher_thread(poll_until_stopped):
                yield
        finally:
            poll_disks()
            for observer in observers:
                writer.write_record(observer.inspect_disk())


class ReplicaObserver:
    """Reads one replica's data directory. An unchanged disk costs one stat call per poll."""

    def __init__(self, node_id: str, data_directory: Path) -> None:
        self._node_id = node_id
        self._record_path = data_directory / "record.json"
        self._blob_directory = data_directory / "blobs"
        self._record_identity: tuple[int, int] | None = None
        self._unresolved_digests: set[str] = set()
        self._resolved_digests: set[str] = set()
        self._indexes: dict[str, ReplicaRecord] = {}
        self._absent_time = 0.0

    def poll_disk(self) -> ReplicaObserved | None:
        """Return the versions that the disk holds for the first time, if any."""
        absent_time, self._absent_time = self._absent_time, time.time()
        with suppress(OSError, msgspec.DecodeError):
            status = self._record_path.stat()
            if (identity := (status.st_ino, status.st_ctime_ns)) != self._record_identity:
                self._unresolved_digests = self._list_live_blobs() - self._resolved_digests
                self._record_identity = identity
        versions: dict[int, str] = {}
        for digest in tuple(self._unresolved_digests):
            with suppress(OSError):
                if manifest := self._read_manifest(digest):
                    for dependency in manifest.list_permanent_blobs():
                        (self._blob_directory / dependency).stat()
                    if versions.setdefault(manifest.version, digest) != digest:
                        self._absent_time = absent_time  # The next poll reports this other job's version.
                        continue
                self._unresolved_digests.remove(digest)
                self._resolved_digests.add(digest)
        return ReplicaObserved(time.time(), self._node_id, absent_time, versions) if versions else None

    def inspect_disk(self) -> ReplicaInspected:
        """Hash every blob of the replica's record, and copy the documents of its manifests."""
        digests: set[str] = set()
        self._indexes.clear()
        with suppress(OSError, msgspec.DecodeError):
            digests = self._list_live_blobs()
        intact_digests = {digest for digest in digests if self._is_intact(digest)}
        documents = {}
        for digest in intact_digests:
            if manifest := self._read_manifest(digest):
                referenced_digest = manifest.get_document_digest()
                for name in {digest, referenced_digest} & intact_digests:
                    documents[name] = decode_document((self._blob_directory / name).read_bytes())
        return ReplicaInspected(time.time(), self._node_id, documents, tuple(intact_digests))

    def _list_live_blobs(self) -> set[str]:
        """Return the blobs that the record references, directly or through readable index blobs."""
        pending = [msgspec.json.decode(self._record_path.read_bytes(), type=ReplicaRecord)]
        digests: set[str] = set()
        while pending:
            references = pending.pop()
            digests.update(references.blobs)
            for digest in references.indexes:
                with suppress(OSError, msgspec.DecodeError, UnicodeError):
                    if digest not in self._indexes:
                        data = (self._blob_directory / digest).read_bytes()
                        self._indexes[digest] = msgspec.json.decode(data, type=ReplicaRecord)
                    pending.append(self._indexes[digest])
        return digests

    def _read_manifest(self, digest: str) -> ManifestDocument | None:
        """Return the blob as a manifest, or None if it is another kind of blob."""
        with (self._blob_directory / digest).open("rb") as file:
            prefix = file.read(_MANIFEST_PREFIX_BYTES)
            if prefix.startswith(b"{") and b'"parent"' in prefix:
                with suppress(msgspec.DecodeError, UnicodeError):
                    return msgspec.json.decode(prefix + file.read(), type=ManifestDocument)
        return None

    def _is_intact(self, digest: str) -> bool:
        with suppress(OSError), (self._blob_directory / digest).open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest() == digest
        return False
