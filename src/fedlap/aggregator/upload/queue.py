"""Admits only as many large uploads at once as saturate the aggregator. See journal/tenfold-real-scale.md."""

import asyncio
import contextlib
import dataclasses
import time
from collections import Counter, defaultdict
from collections.abc import Iterator

from fedlap.aggregator.load import LoadMeter
from fedlap.transport.tls.socket_memory import has_tcp_memory

# On links of 10 Mbit/s, this many offer more than one process receives.
_MIN_SLOT_COUNT = 256
_WINDOW_SECONDS = 2.0
_GROWTH_FACTOR = 1.5
_SHRINK_FACTOR = 0.8
# A throughput within this factor of the one before the last growth shows a bottleneck, such as a full link.
_PLATEAU_FACTOR = 1.2
# A client without an open request keeps its slot, or its position in the queue, for this long.
_LEASE_SECONDS = 4.0

UploadKey = tuple[str, int, str]
"""The job id, the round and the client id."""


@dataclasses.dataclass
class QueueEntry:
    admitted: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)
    request_count: int = 0
    expiry: asyncio.TimerHandle | None = None


class UploadQueue:
    """A slot goes to the job with the fewest, to its oldest round, and there to the earliest request."""

    def __init__(self, load: LoadMeter) -> None:
        self._load = load
        self._slot_count = _MIN_SLOT_COUNT
        self._admitted: dict[UploadKey, QueueEntry] = {}
        self._admitted_counts: Counter[str] = Counter()
        """By job id."""
        self._waiting: defaultdict[tuple[str, int], dict[str, QueueEntry]] = defaultdict(dict)
        """By (job id, round) and client id. No round is empty."""
        self._window_start = (time.monotonic(), load.received_bytes)
        self._rate_before_growth: float | None = None

    def count_waiting(self, job_id: str, round_number: int) -> int:
        return len(self._waiting.get((job_id, round_number), ()))

    def is_admitted(self, key: UploadKey) -> bool:
        return key in self._admitted

    @contextlib.contextmanager
    def track_request(self, key: UploadKey, has_started: bool) -> Iterator[QueueEntry]:
        """Queue the upload unless it has an entry. One that `has_started` is admitted beyond the limit."""
        entry = self._find_entry(key) or QueueEntry()
        if has_started or entry.admitted.is_set():
            self._admit_entry(key, entry)
        else:
            self._waiting[key[:2]][key[2]] = entry
        if entry.expiry is not None:
            entry.expiry.cancel()
        entry.request_count += 1
        self._fill_slots()
        try:
            yield entry
        finally:
            entry.request_count -= 1
            if not entry.request_count and self._find_entry(key) is entry:
                entry.expiry = asyncio.get_running_loop().call_later(_LEASE_SECONDS, self.remove_upload, key)

    def remove_upload(self, key: UploadKey) -> None:
        self._admitted_counts[key[0]] -= key in self._admitted
        if entry := self._admitted.pop(key, None) or self._pop_waiting(key):
            if entry.expiry is not None:
                entry.expiry.cancel()
            self._fill_slots()

    def _find_entry(self, key: UploadKey) -> QueueEntry | None:
        return self._admitted.get(key) or self._waiting.get(key[:2], {}).get(key[2])

    def _pop_waiting(self, key: UploadKey) -> QueueEntry | None:
        entry = self._waiting[key[:2]].pop(key[2], None)
        if not self._waiting[key[:2]]:
            del self._waiting[key[:2]]
        return entry

    def _admit_entry(self, key: UploadKey, entry: QueueEntry) -> None:
        self._pop_waiting(key)
        self._admitted_counts[key[0]] += key not in self._admitted
        self._admitted[key] = entry
        entry.admitted.set()

    def _fill_slots(self) -> None:
        self._adjust_slot_count()
        while self._waiting and len(self._admitted) < self._slot_count:
            round_key = min(self._waiting, key=lambda item: (self._admitted_counts[item[0]], item))
            client_id, entry = next(iter(self._waiting[round_key].items()))
            self._admit_entry((*round_key, client_id), entry)

    def _adjust_slot_count(self) -> None:
        """Slow links need more slots, so add slots while uploads wait and that raises the throughput."""
        now, (start_time, start_bytes) = time.monotonic(), self._window_start
        if now < start_time + _WINDOW_SECONDS:
            return
        self._window_start = (now, self._load.received_bytes)
        rate = (self._load.received_bytes - start_bytes) / (now - start_time)
        previous_rate = self._rate_before_growth
        is_full = self._waiting and len(self._admitted) >= self._slot_count
        if not is_full or self._load.is_overloaded(len(self._admitted)) or not has_tcp_memory():
            self._slot_count = max(int(_SHRINK_FACTOR * self._slot_count), _MIN_SLOT_COUNT)
            self._rate_before_growth = None
        elif not previous_rate or not 1 / _PLATEAU_FACTOR < rate / previous_rate < _PLATEAU_FACTOR:
            self._slot_count = int(_GROWTH_FACTOR * self._slot_count)
            self._rate_before_growth = rate
