"""How busy an aggregator is, and what it admits as a result. See journal/connection-grants.md."""

import asyncio
import collections
import contextlib
import operator
import time
from collections.abc import Iterator

import psutil

from fedlap.protocol.device_messages import CONNECTION_LIMIT_HEADER, MAX_TRANSFER_CONNECTIONS
from fedlap.protocol.errors import UnavailableError
from fedlap.transport.tls.workers import TransferWorkers

MAX_REQUESTS_PER_CLIENT = 2 * MAX_TRANSFER_CONNECTIONS
_OVERLOAD_BUSY_SHARE = 0.8
_WINDOW_SECONDS = 1.0
# A callback that waits this long has several requests before it.
_BACKLOG_SECONDS = 0.002
_BACKLOG_SAMPLE_COUNT = 16
# Per direction. It also limits parallel connections where the bottleneck is the aggregator's own link.
_CONNECTION_BUDGET = 512
_MIN_HOST_CLIENT_COUNT = _CONNECTION_BUDGET // MAX_TRANSFER_CONNECTIONS


class LoadMeter:
    """Create and use it on the event loop's thread."""

    def __init__(self) -> None:
        self._measured_at = time.monotonic()
        self._busy_seconds = self._read_busy_seconds()
        self._host_share = self._busy_share = self._backlog_share = 0.0
        self.received_bytes = 0
        """Of all uploads. Transfer threads add to it without a lock, so it may miss a few."""

    def measure_busy_share(self) -> float:
        """Return the recent busy share of the host or of this process, whichever is higher."""
        return max(self._measure_process_share(), self._host_share)

    def is_overloaded(self, client_count: int) -> bool:
        """A host that is busy while `client_count` is small runs other work."""
        share = (
            self.measure_busy_share()
            if client_count >= _MIN_HOST_CLIENT_COUNT
            else self._measure_process_share()
        )
        return share >= _OVERLOAD_BUSY_SHARE

    def _measure_process_share(self) -> float:
        """The threads' wall time and the event loop's backlog also show a slow disk and a CPU quota."""
        asyncio.get_running_loop().call_soon(self._sample_backlog, time.monotonic())
        if (elapsed_seconds := time.monotonic() - self._measured_at) >= _WINDOW_SECONDS:
            previous_seconds, self._busy_seconds = self._busy_seconds, self._read_busy_seconds()
            self._measured_at += elapsed_seconds
            # At the descriptor limit /proc/stat cannot be opened, and the last value stands.
            with contextlib.suppress(OSError):
                self._host_share = psutil.cpu_percent() / 100
            busy_seconds = max(map(operator.sub, self._busy_seconds, previous_seconds))
            self._busy_share = min(busy_seconds / elapsed_seconds, 1.0)
        return max(self._busy_share, self._backlog_share)

    def _sample_backlog(self, scheduled_at: float) -> None:
        has_backlog = time.monotonic() - scheduled_at > _BACKLOG_SECONDS
        self._backlog_share += (has_backlog - self._backlog_share) / _BACKLOG_SAMPLE_COUNT

    @staticmethod
    def _read_busy_seconds() -> tuple[float, ...]:
        return time.thread_time(), *TransferWorkers.busy_seconds.values()


class RequestAdmission:
    """Counts the open requests of one kind, and divides the connection budget among their clients."""

    def __init__(self, load: LoadMeter) -> None:
        self._load = load
        self._request_counts: collections.Counter[str] = collections.Counter()

    @contextlib.contextmanager
    def admit_request(self, client_id: str, limit: int = MAX_REQUESTS_PER_CLIENT) -> Iterator[None]:
        if self._request_counts[client_id] >= limit:
            raise UnavailableError(f"this client already has {limit} open requests", 1.0)
        self._request_counts[client_id] += 1
        try:
            yield
        finally:
            self._request_counts[client_id] -= 1
            if not self._request_counts[client_id]:
                del self._request_counts[client_id]

    def create_grant_header(self) -> dict[str, str]:
        """Return the response header with the number of connections that one client may use."""
        client_count = max(len(self._request_counts), 1)
        share = 1 if self._load.is_overloaded(client_count) else _CONNECTION_BUDGET // client_count
        return {CONNECTION_LIMIT_HEADER: str(min(max(share, 1), MAX_TRANSFER_CONNECTIONS))}
