"""Which leaders were alive but slow, so that equally slow links do not replace every leader in turn."""

import asyncio
import math

SUSPICION_SECONDS = 10.0
"""For this long after a timeout, a follower votes against the leader although its heartbeats have resumed."""
MEMORY_SECONDS = 300.0
"""Timeouts return to their base after this long without a late heartbeat."""
MAX_TIMEOUT_FACTOR = 16


class LatenessWatch:
    def __init__(self) -> None:
        self.timeout_factor = 1
        """Doubles if a leader is replaced just after a late heartbeat. Its own work may be the cause."""
        self._epoch: int | None = None
        self._late_time = self._timeout_time = -math.inf

    def record_leader(self, epoch: int) -> None:
        now = asyncio.get_running_loop().time()
        if now > self._late_time + MEMORY_SECONDS:
            self.timeout_factor = 1
        if epoch != self._epoch:
            if self._late_time > now - SUSPICION_SECONDS:
                self.timeout_factor = min(2 * self.timeout_factor, MAX_TIMEOUT_FACTOR)
            self._epoch, self._timeout_time = epoch, -math.inf

    def record_late_heartbeat(self) -> None:
        """A leader calls this for a late reply."""
        self._late_time = asyncio.get_running_loop().time()

    def record_progress(self) -> None:
        """The leader has committed a version, and kept a majority on time. So leading congests no link.

        Heartbeats that were late only here do not count, because this replica's own link may be the cause.
        """
        self.timeout_factor = 1

    def record_timeout(self) -> None:
        self._timeout_time = asyncio.get_running_loop().time()

    def is_congested(self) -> bool:
        """Return whether heartbeats are still slow, although a slow leader has already been replaced."""
        now = asyncio.get_running_loop().time()
        return self.timeout_factor > 1 and now < self._late_time + SUSPICION_SECONDS

    def is_leader_suspected(self) -> bool:
        return asyncio.get_running_loop().time() < self._timeout_time + SUSPICION_SECONDS
