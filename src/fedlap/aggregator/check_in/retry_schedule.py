"""When uninvited clients check in again. No I/O."""

import math
import random
from collections import OrderedDict

_MIN_RETRY_SECONDS = 1.0
_MAX_RETRY_SECONDS = 600.0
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
        """By client, in the order of assignment. A client has at most one slot."""

    def count_waiting_clients(self, check_ins_per_second: float, now: float) -> int:
        return round(max(self._last_slot_at - now, 0.0) * check_ins_per_second)

    def assign_retry_seconds(
        self, check_ins_per_second: float, now: float, client_id: str | None = None
    ) -> float:
        """A client that returns before its slot keeps it, so that its requests delay no other client."""
        while self._slot_times and next(iter(self._slot_times.values())) <= now:
            self._slot_times.popitem(last=False)
        remaining_seconds = self._slot_times.get(client_id, now) - now
        window_seconds = max(_WINDOW_ARRIVAL_COUNT / check_ins_per_second, _MIN_RETRY_SECONDS)
        self._recent_arrival_count *= math.exp((self._last_arrival_at - now) / window_seconds)
        self._recent_arrival_count += remaining_seconds <= 0
        self._last_arrival_at = now
        backlog_seconds = max(self._last_slot_at - now, 0.0)
        if self._recent_arrival_count < _MIN_ARRIVAL_SHARE * check_ins_per_second * window_seconds:
            backlog_seconds = min(backlog_seconds, self._recent_arrival_count / check_ins_per_second)
        min_seconds = _MIN_RETRY_SECONDS * random.uniform(0.5, 1.5)
        if remaining_seconds > 0:
            return max(min(remaining_seconds, backlog_seconds), min_seconds)
        backlog_seconds += 1 / check_ins_per_second
        self._last_slot_at = now + min(backlog_seconds, _MAX_RETRY_SECONDS)
        if backlog_seconds > _MAX_RETRY_SECONDS:
            return random.uniform(_MIN_RETRY_SECONDS, 2 * _MAX_RETRY_SECONDS)
        if client_id is not None:
            self._slot_times[client_id] = self._last_slot_at
            self._slot_times.move_to_end(client_id)
        return max(backlog_seconds, min_seconds)
