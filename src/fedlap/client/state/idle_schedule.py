"""When an uninvited client may check in, across tasks and outages. See journal/check-in-rate.md."""

import random

from fedlap.client.interfaces import NextCheckIn
from fedlap.protocol.device_messages import MAX_RETRY_SECONDS, CheckInReply

# In a smaller fleet each start of a client checks in at once, and no reply costs a write to the disk.
_MIN_PERSISTED_SECONDS = 120.0
_FAILURE_FACTOR_RANGE = (1.0, 1.5)


class IdleSchedule:
    def __init__(self, service_url: str) -> None:
        self.next_check_in: NextCheckIn | None = None
        self._service_url = service_url
        self._interval_seconds = 0.0
        """The last one that the service set, or 0 for a client that is new or invited."""

    def restore_check_in(self, next_check_in: NextCheckIn | None) -> None:
        if next_check_in is not None and next_check_in.service_url == self._service_url:
            self.next_check_in, self._interval_seconds = next_check_in, next_check_in.interval_seconds

    def get_remaining_seconds(self, unix_time: float) -> float:
        """A clock that was set back delays the check-in by at most one interval."""
        if self.next_check_in is None:
            return 0.0
        max_seconds = _FAILURE_FACTOR_RANGE[1] * self._interval_seconds
        return min(max(self.next_check_in.unix_time - unix_time, 0.0), max_seconds)

    def record_reply(self, reply: CheckInReply, unix_time: float) -> None:
        self._interval_seconds = 0.0 if reply.job else min(reply.retry_after_seconds, MAX_RETRY_SECONDS)
        self._schedule_check_in(unix_time + self._interval_seconds)

    def record_failure(self, unix_time: float) -> float:
        """Return the time until the next attempt, or 0 if the client may ask other servers at once."""
        seconds = self._interval_seconds * random.uniform(*_FAILURE_FACTOR_RANGE)
        self._schedule_check_in(unix_time + seconds)
        return seconds

    def _schedule_check_in(self, unix_time: float) -> None:
        self.next_check_in = None
        if self._interval_seconds > _MIN_PERSISTED_SECONDS:
            self.next_check_in = NextCheckIn(self._service_url, unix_time, self._interval_seconds)
