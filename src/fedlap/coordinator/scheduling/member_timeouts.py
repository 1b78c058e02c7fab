"""How long each member of a round that lacks updates has to deliver, before it may be replaced. No I/O."""

import itertools
import math
from collections.abc import Sequence

# A member has this many periods, or this share of the time that its predecessors at its index have used.
# So a slow client fits eventually, and a wait without any replacement lengthens no timeout.
_REPLACEMENT_PERIODS = 10
_PREDECESSOR_TIME_SHARE = 0.25


class MemberTimeouts:
    """No timeout begins before the `start_time` that the methods take."""

    def __init__(self) -> None:
        self._join_times: dict[str, float] = {}
        self._predecessor_seconds: dict[str, float] = {}

    def get_expiry_time(self, client_id: str, start_time: float, period_seconds: float) -> float:
        timeout_seconds = max(
            _REPLACEMENT_PERIODS * period_seconds,
            _PREDECESSOR_TIME_SHARE * self._predecessor_seconds.get(client_id, 0.0),
        )
        return self.get_join_time(client_id, start_time) + timeout_seconds

    @staticmethod
    def get_first_expiry_time(start_time: float, period_seconds: float) -> float:
        """Return the expiry time of the members that the round had at `start_time`."""
        return start_time + _REPLACEMENT_PERIODS * period_seconds

    def record_change(
        self,
        old_ids: Sequence[str],
        new_ids: Sequence[str],
        start_time: float,
        period_seconds: float,
        now: float,
    ) -> None:
        """A replacement has the index of the member that it replaces."""
        for old_id, new_id in itertools.zip_longest(old_ids, new_ids):
            if new_id not in (None, old_id):
                used_seconds = 0.0
                if old_id is not None:
                    end_time = min(now, self.get_expiry_time(old_id, start_time, period_seconds))
                    used_seconds = end_time - self.get_join_time(old_id, start_time)
                    used_seconds += self._predecessor_seconds.get(old_id, 0.0)
                self._join_times[new_id], self._predecessor_seconds[new_id] = now, used_seconds

    def get_join_time(self, client_id: str, start_time: float) -> float:
        return max(self._join_times.get(client_id, -math.inf), start_time)
