"""A limit on the request rate of each token's subject."""

import asyncio
import collections
import time

from fedlap.protocol.errors import UnavailableError

MAX_REQUESTS_PER_SECOND = 200
"""A few percent of an event loop. A client in a job sends at most a tenth of it."""
MAX_DELAYED_REQUESTS = 128
"""Of one subject. Each holds its connection's read buffer."""
# Encoding and compressing this much takes about as long as the rest of a request.
_REPLY_BYTES_PER_REQUEST = 2**14


class RequestPacer:
    """Delays the requests above the limit, because a refusal would be repeated at once, and cost as much."""

    def __init__(self) -> None:
        self._second = int(time.monotonic())
        self._request_counts: collections.Counter[str] = collections.Counter()
        """The requests that are admitted in the current second or in a later one."""
        self._delayed_counts: collections.Counter[str] = collections.Counter()

    async def wait_for_admission(self, subject: str) -> None:
        """Raise UnavailableError if `subject` has MAX_DELAYED_REQUESTS."""
        if self._delayed_counts[subject] >= MAX_DELAYED_REQUESTS:
            raise UnavailableError(f"this client already has {MAX_DELAYED_REQUESTS} delayed requests", 1.0)
        if (index := self._add_requests(subject, 1)) < MAX_REQUESTS_PER_SECOND:
            return
        self._delayed_counts[subject] += 1
        try:
            await asyncio.sleep(self._second + index / MAX_REQUESTS_PER_SECOND - time.monotonic())
        finally:
            self._delayed_counts[subject] -= 1
            if not self._delayed_counts[subject]:
                del self._delayed_counts[subject]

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
