"""Observation of the files in which aggregators hold updates."""

import os
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path

from fedlap.simulation.audit.masking import PREFIX_SIZE_BYTES
from fedlap.simulation.audit.privacy import SAMPLE_STOP, compute_chi_squared
from fedlap.simulation.audit.watcher_thread import run_watcher_thread
from fedlap.simulation.history import SpoolSampled
from fedlap.simulation.history_files import HistoryWriter

_PAYLOAD_MAGIC = b"FLUP"
# A read that overlaps a write can find them between written bytes too.
_UNWRITTEN_BYTES = re.compile(rb"\x00{16,}|\x00+\Z")
_FILES_PER_SCAN = 4
_MIN_SAMPLE_BYTES = 256
_MIN_INTERVAL_SECONDS = 0.05
# A scan reads every descriptor of an aggregator, so the interval grows with its duration.
_INTERVAL_PER_SCAN_TIME = 50


@contextmanager
def watch_spools(
    history_directory: Path,
    get_pids: Callable[[], Mapping[str, int | None]],
    root_directory: Path = Path("/"),
) -> Iterator[None]:
    """Sample the payloads below `root_directory` that the processes of `get_pids`, by node id, have open."""

    def scan_until_stopped(is_stopped: threading.Event) -> None:
        start_time = time.monotonic()
        while not is_stopped.wait(
            _MIN_INTERVAL_SECONDS + _INTERVAL_PER_SCAN_TIME * (time.monotonic() - start_time)
        ):
            start_time = time.monotonic()
            for node_id, pid in get_pids().items():
                for sample in islice(_read_payloads(pid, root_directory), _FILES_PER_SCAN) if pid else ():
                    writer.write_record(SpoolSampled(time.time(), node_id, compute_chi_squared(sample)))

    with HistoryWriter(history_directory, "spools") as writer, run_watcher_thread(scan_until_stopped):
        yield


def _read_payloads(pid: int, root_directory: Path) -> Iterator[bytes]:
    """Yield the written start of each open, unlinked file that holds a payload."""
    with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as entries:
        for entry in entries:
            with suppress(OSError):
                target = Path(os.readlink(entry))
                if target.name.endswith(" (deleted)") and target.is_relative_to(root_directory):
                    with open(entry, "rb", buffering=0) as file:
                        prefix, values = (
                            file.read(PREFIX_SIZE_BYTES),
                            file.read(SAMPLE_STOP - PREFIX_SIZE_BYTES),
                        )
                    data = prefix + _UNWRITTEN_BYTES.sub(b"", values)
                    if data.startswith(_PAYLOAD_MAGIC) and len(data) >= PREFIX_SIZE_BYTES + _MIN_SAMPLE_BYTES:
                        yield data
