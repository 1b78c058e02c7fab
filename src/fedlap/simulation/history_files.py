"""The files of a simulation's records.

Each process appends JSON arrays, one per line, to a file whose name is unique across hosts. A file may be
compressed with gzip after the run.
"""

import copy
import gzip
import os
import secrets
import shutil
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from operator import attrgetter
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec

from fedlap.simulation.history import Record, TimedRecord
from fedlap.simulation.results import RunRecord

FILE_SUFFIX = ".v1.jsonl"
_FLUSH_INTERVAL_SECONDS = 0.1
_READ_SIZE_BYTES = 16 * 2**20

RecordT = TypeVar("RecordT", bound=TimedRecord)

_decoder: msgspec.json.Decoder[Record | RunRecord] = msgspec.json.Decoder(Record | RunRecord)


class HistoryWriter:
    """Appends records to a new file. As a context manager it flushes them from a background thread."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._path = directory / f"{name}-{secrets.token_hex(6)}{FILE_SUFFIX}"
        self._pending_records: list[TimedRecord] = []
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

    def write_record(self, record: TimedRecord) -> None:
        self._pending_records.append(record)

    def flush_records(self, *records: TimedRecord) -> None:
        """Write the pending records and `records`, so that they survive a kill of this process."""
        self._pending_records += records
        with self._flush_lock:
            if record_count := len(self._pending_records):
                with self._path.open("ab") as file:
                    file.write(msgspec.json.Encoder().encode_lines(self._pending_records[:record_count]))
                del self._pending_records[:record_count]

    def _flush_periodically(self) -> None:
        while not self._is_closed.wait(_FLUSH_INTERVAL_SECONDS):
            self.flush_records()


class HistoryFollower:
    """Reads the files below a directory whose names start with `prefix`, and keeps no record."""

    def __init__(self, directory: Path, prefix: str = "") -> None:
        self._directory, self._prefix = directory, prefix
        self._offsets: dict[str, int] = {}

    def iterate_new_records(self) -> Iterator[Record | RunRecord]:
        """Yield the complete lines that were written since the previous call, file by file.

        Copies of a file share one offset, so each record is read once.
        """
        for path in sorted(self._directory.rglob(f"{self._prefix}*{FILE_SUFFIX}*")):
            name = path.name.removesuffix(".gz")
            with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
                file.seek(self._offsets.setdefault(name, 0))
                while data := file.read(_READ_SIZE_BYTES) + file.readline():
                    complete_size_bytes = data.rfind(b"\n") + 1
                    self._offsets[name] += complete_size_bytes
                    yield from _decoder.decode_lines(data[:complete_size_bytes])
                    if complete_size_bytes < len(data):
                        break


class History:
    """The records below a directory, by type."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._follower = HistoryFollower(directory)
        self._records_by_type: defaultdict[type, list[Any]] = defaultdict(list)
        self.read_new_records()

    def read_new_records(self) -> None:
        for record in self._follower.iterate_new_records():
            self._records_by_type[type(record)].append(record)
        for records in self._records_by_type.values():
            records.sort(key=attrgetter("time"))

    def select_records(self, field: str, value: str) -> "History":
        """Return a snapshot without the records that have `field`, with another value than `value` or ""."""
        history, get_value = copy.copy(self), attrgetter(field)
        history._records_by_type = defaultdict(list, self._records_by_type)
        for record_type, records in self._records_by_type.items():
            if hasattr(record_type, field):
                history._records_by_type[record_type] = [x for x in records if get_value(x) in (value, "")]
        return history

    def get_records(self, record_type: type[RecordT]) -> Sequence[RecordT]:
        """Return all records of `record_type` in time order."""
        return self._records_by_type[record_type]


def compress_history(directory: Path) -> None:
    """Replace the files of `directory`, which nothing may append to any more, by compressed ones."""

    def compress_file(path: Path) -> None:
        with path.open("rb") as source, gzip.open(f"{path}.gz", "wb", compresslevel=1) as destination:
            shutil.copyfileobj(source, destination)
        path.unlink()

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(compress_file, directory.glob(f"*{FILE_SUFFIX}")))
