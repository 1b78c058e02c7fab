"""A limit on the request rate of each token's subject."""

import asyncio
import collections
import time

MAX_REQUESTS_PER_SECOND = 200
"""A few percent of an event loop. A client in a job sends at most a tenth of it."""
# Encoding and compressing this much takes about as long as the rest of a request.
_REPLY_BYTES_PER_REQUEST = 2**14


class RequestPacer:
    """Delays the requests above the limit. A refusal would be repeated at once, and cost as much."""

    def __init__(self) -> None:
        self._second = int(time.monotonic())
        self._request_counts: collections.Counter[str] = collections.Counter()
        """The requests that are admitted in the current second or in a later one."""

    async def wait_for_admission(self, subject: str) -> None:
        if (index := self._add_requests(subject, 1)) >= MAX_REQUESTS_PER_SECOND:
            await asyncio.sleep(self._second + index / MAX_REQUESTS_PER_SECOND - time.monotonic())

    def charge_reply(self, subject: str, size_bytes: int) -> None:
        """Count a reply that the event loop has encoded as further requests of `subject`.

        The maximum keeps the delay of one reply below the shortest timeout of a client.
        """
        self._add_requests(subject, min(size_bytes // _REPLY_BYTES_PER_REQUEST, MAX_REQUESTS_PER_SECOND // 2))

    def _add_requests(self, subject: str, request_count: int) -> int:
        """Return the index of the first one, counted from the start of the current second."""
        second = int(time.monotonic())
        if admitted_count := (second - self._second) * MAX_REQUESTS_PER_SECOND:
            backlogs = {key: count - admitted_count for key, count in self._request_counts.items()}
            self._second, self._request_counts = second, +collections.Counter(backlogs)
        self._request_counts[subject] += request_count
        return self._request_counts[subject] - request_count
