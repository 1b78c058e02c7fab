"""The records of a simulation: what phones did, sent and received, and what the replicas' disks held.

Each process appends JSON arrays, one per line, to its own file in the history directory. The report and the
audit read these files. A file may be compressed with gzip after the run.
"""

import gzip
import hashlib
import os
import socket
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, Self, TypeVar

import msgspec

FILE_SUFFIX = ".v1.jsonl"
_FLUSH_INTERVAL_SECONDS = 0.1

Defect = Literal["nan", "norm", "weight", "length", "base"]


class _Record(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    time: float
    """Unix time of the event, or of the end of a span."""


class _ClientRecord(_Record, frozen=True):
    client_id: str


class PresenceChanged(_ClientRecord, frozen=True):
    """The phone's client started or stopped."""

    is_online: bool
    cause: Literal["start", "window", "dropout", "fault"]
    is_disk_replaced: bool = False
    """A fault emptied the phone's disk or rolled it back, so the phone may see old versions again."""


class AssignmentReceived(_ClientRecord, frozen=True):
    """The phone saw its ticket for a round. A restarted phone records it again."""

    round: int


class RoundTrained(_ClientRecord, frozen=True):
    """A span of training, also one that a dropout or a fault interrupted."""

    start_time: float
    round: int
    step_count: int
    provisional_blocks: tuple[int, ...]
    model_digest: str
    """compute_model_digest of the trainer's other blocks at start_time."""


class UpdateCreated(_ClientRecord, frozen=True):
    """A payload that the phone may send."""

    round: int
    digest: str
    base_digest: str
    bits: int
    size_bytes: int
    step_count: int
    weight: int
    seed: int | None = None
    """Scenario seed that regenerates a synthetic payload. Real ones are in get_payload_directory."""
    defect: Defect | None = None
    """Set for a payload that was made invalid on purpose."""


class UploadAnswered(_ClientRecord, frozen=True):
    """One request to an aggregator's upload path, with or without payload."""

    start_time: float
    round: int
    digest: str
    aggregator_id: str
    status: str
    """An UploadStatus, or "failed" if no answer arrived."""
    sent_bytes: int
    misbehaviour: Literal["cut", "held_back", "repeat"] | None = None
    is_duplicate: bool = False
    """The phone had already sent every byte of this payload."""


class DownloadFinished(_ClientRecord, frozen=True):
    """One download request, complete or not."""

    start_time: float
    size_bytes: int
    full_block: int | None = None
    """The block that the phone now holds from this download alone, verified."""


class ManifestAccepted(_ClientRecord, frozen=True):
    """The client appended a manifest to its chain. The earliest record of a version is its announcement."""

    version: int
    digest: str


class VersionInstalled(_ClientRecord, frozen=True):
    """The phone's committed model became `version`, with verified blocks."""

    version: int
    model_digest: str
    """compute_model_digest of the blocks that the phone now holds."""


class BlockCorrected(_ClientRecord, frozen=True):
    """The trainer's tensors of `block` were replaced by the revision of `version` and hashed."""

    version: int
    block: int
    digest: str


class BlockResynced(_ClientRecord, frozen=True):
    """A resync replaced `block` with a download of the full block."""

    block: int


class RevisionSampled(_Record, frozen=True):
    """SHA-256 of the audit's sampled ranges of a revision whose checksum a phone verified."""

    digest: str
    sample_digest: str


class ReplicaObserved(_Record, frozen=True):
    """A replica's disk now holds `versions` (number to manifest digest), with their blobs."""

    node_id: str
    absent_time: float
    """Latest time at which the disk certainly did not hold them yet."""
    versions: dict[int, str]


class ReplicaInspected(_Record, frozen=True):
    """What a replica's disk held after the run."""

    node_id: str
    documents: dict[str, str]
    """Job descriptors, manifests and contributor lists by the digest of their bytes."""
    intact_digests: tuple[str, ...]
    """Blobs of the replica's record whose bytes match their digest."""


Record = (
    PresenceChanged
    | AssignmentReceived
    | RoundTrained
    | UpdateCreated
    | UploadAnswered
    | DownloadFinished
    | ManifestAccepted
    | VersionInstalled
    | BlockCorrected
    | BlockResynced
    | RevisionSampled
    | ReplicaObserved
    | ReplicaInspected
)
RecordT = TypeVar("RecordT", bound=_Record)

_decoder: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record)


def compute_model_digest(block_digests: Iterable[str]) -> str:
    """Return one short digest that stands for a sequence of block checksums."""
    return hashlib.sha256("".join(block_digests).encode()).hexdigest()[:16]


def get_payload_directory(history_directory: Path) -> Path:
    """Return the directory in which real-training phones keep each payload under its digest."""
    return history_directory / "payloads"


class HistoryWriter:
    """Context manager that appends records to a new file from a background thread."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._path = directory / f"{name}-{socket.gethostname()}-{os.getpid()}{FILE_SUFFIX}"
        self._pending_records: list[Record] = []
        self._flush_lock = threading.Lock()
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._flush_periodically, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_closed.set()
        self._thread.join()
        self.flush_records()

    def write_record(self, record: Record) -> None:
        self._pending_records.append(record)

    def flush_records(self) -> None:
        with self._flush_lock:
            if record_count := len(self._pending_records):
                with self._path.open("ab") as file:
                    file.write(msgspec.json.Encoder().encode_lines(self._pending_records[:record_count]))
                del self._pending_records[:record_count]

    def _flush_periodically(self) -> None:
        while not self._is_closed.wait(_FLUSH_INTERVAL_SECONDS):
            self.flush_records()


class History:
    """The records under a directory, by type. `read_new_records` follows a run in progress."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._offsets: dict[Path, int] = {}
        self._records_by_type: dict[type, list[Record]] = {}
        self.read_new_records()

    def read_new_records(self) -> list[Record]:
        """Add and return the complete lines that were written since the previous call, in time order."""
        records: list[Record] = []
        for path in sorted(self.directory.rglob(f"*{FILE_SUFFIX}*")):
            offset = self._offsets.get(path, 0)
            with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
                file.seek(offset)
                data = file.read()
            complete_size_bytes = data.rfind(b"\n") + 1
            records += _decoder.decode_lines(data[:complete_size_bytes])
            self._offsets[path] = offset + complete_size_bytes
        records.sort(key=lambda record: record.time)
        for record in records:
            self._records_by_type.setdefault(type(record), []).append(record)
        return records

    def get_records(self, record_type: type[RecordT]) -> list[RecordT]:
        """Return all records of `record_type` in time order."""
        records = [
            item for item in self._records_by_type.get(record_type, ()) if isinstance(item, record_type)
        ]
        return sorted(records, key=lambda record: record.time)
