"""A limit on the request rate of each token's subject."""

import asyncio
import collections
import time

MAX_REQUESTS_PER_SECOND = 200
"""A few percent of an event loop. A client in a job sends at most a tenth of it."""


class RequestPacer:
    """Delays the requests above the limit. A refusal would be repeated at once, and cost as much."""

    def __init__(self) -> None:
        self._second = int(time.monotonic())
        self._request_counts: collections.Counter[str] = collections.Counter()
        """The requests that are admitted in the current second or in a later one."""

    async def wait_for_admission(self, subject: str) -> None:
        now = time.monotonic()
        if admitted_count := (int(now) - self._second) * MAX_REQUESTS_PER_SECOND:
            backlogs = {key: count - admitted_count for key, count in self._request_counts.items()}
            self._second, self._request_counts = int(now), +collections.Counter(backlogs)
        index = self._request_counts[subject]
        self._request_counts[subject] += 1
        if index >= MAX_REQUESTS_PER_SECOND:
            await asyncio.sleep(self._second + index / MAX_REQUESTS_PER_SECOND - now)
