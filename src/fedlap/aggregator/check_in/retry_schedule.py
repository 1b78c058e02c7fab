"""When uninvited clients check in again. No I/O."""

import math
import random
from collections import OrderedDict

from fedlap.protocol.device_messages import MAX_RETRY_SECONDS

_MIN_RETRY_SECONDS = 1.0
_MAX_BACKLOG_SECONDS = MAX_RETRY_SECONDS / 2
_MAX_REMEMBERED_SLOT_COUNT = 4096
# The arrival rate is measured over this many arrivals, and for at least _MIN_RETRY_SECONDS.
_WINDOW_ARRIVAL_COUNT = 20
# With arrivals below this share of the rate, the clients that hold the slots are presumed gone.
_MIN_ARRIVAL_SHARE = 0.25


class RetrySchedule:
    """Gives each client the next free slot, so that any burst returns evenly and at a set rate."""

    def __init__(self) -> None:
        self._last_slot_at = self._last_arrival_at = -math.inf
        self._recent_arrival_count = 0.0
        self._slot_times: OrderedDict[str | None, float] = OrderedDict()
        """The latest slots by client, in the order of assignment."""

    def count_waiting_clients(self, check_ins_per_second: float, now: float) -> int:
        return round(max(self._last_slot_at - now, 0.0) * check_ins_per_second)

    def estimate_retry_seconds(self, now: float, client_id: str | None) -> float:
        """Return the time until the client's slot, or else until the last one. Nothing is assigned."""
        backlog_seconds = max(self._last_slot_at - now, 0.0)
        remaining_seconds = self._slot_times.get(client_id, now) - now
        return min(remaining_seconds, backlog_seconds) if remaining_seconds > 0 else backlog_seconds

    def record_arrival(self, check_ins_per_second: float, now: float, client_id: str | None) -> None:
        """Count a client that could take a slot. If too few arrive, the backlog is dropped."""
        window_seconds = max(_WINDOW_ARRIVAL_COUNT / check_ins_per_second, _MIN_RETRY_SECONDS)
        self._recent_arrival_count *= math.exp((self._last_arrival_at - now) / window_seconds)
        self._recent_arrival_count += self._slot_times.get(client_id, now) <= now
        self._last_arrival_at = now
        if self._recent_arrival_count < _MIN_ARRIVAL_SHARE * check_ins_per_second * window_seconds:
            self._last_slot_at = min(
                self._last_slot_at, now + self._recent_arrival_count / check_ins_per_second
            )

    def take_slot(self, check_ins_per_second: float, now: float, client_id: str | None) -> float:
        """Return the time until it. An early client keeps its slot, so its requests delay no other."""
        while self._slot_times and (
            next(iter(self._slot_times.values())) <= now or len(self._slot_times) > _MAX_REMEMBERED_SLOT_COUNT
        ):
            self._slot_times.popitem(last=False)
        retry_seconds = self.estimate_retry_seconds(now, client_id)
        if self._slot_times.get(client_id, now) <= now:
            retry_seconds += 1 / check_ins_per_second
            self._last_slot_at = now + min(retry_seconds, _MAX_BACKLOG_SECONDS)
            if retry_seconds > _MAX_BACKLOG_SECONDS:
                return random.uniform(_MAX_BACKLOG_SECONDS, MAX_RETRY_SECONDS)
            if client_id is not None:
                self._slot_times[client_id] = self._last_slot_at
                self._slot_times.move_to_end(client_id)
        return max(retry_seconds, _MIN_RETRY_SECONDS * random.uniform(0.5, 1.5))

    def assign_retry_seconds(
        self, check_ins_per_second: float, now: float, client_id: str | None = None
    ) -> float:
        self.record_arrival(check_ins_per_second, now, client_id)
        return self.take_slot(check_ins_per_second, now, client_id)
