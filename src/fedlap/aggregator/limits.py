"""A bound on the requests that one client can keep open."""

import collections
import contextlib
from collections.abc import Iterator

from fedlap.protocol.errors import UnavailableError

MAX_REQUESTS_PER_CLIENT = 16


class RequestLimiter:
    def __init__(self) -> None:
        self._request_counts: collections.Counter[str] = collections.Counter()

    @contextlib.contextmanager
    def admit_request(self, client_id: str) -> Iterator[None]:
        if self._request_counts[client_id] >= MAX_REQUESTS_PER_CLIENT:
            raise UnavailableError(f"this client already has {MAX_REQUESTS_PER_CLIENT} open requests", 1.0)
        self._request_counts[client_id] += 1
        try:
            yield
        finally:
            self._request_counts[client_id] -= 1
            if not self._request_counts[client_id]:
                del self._request_counts[client_id]
