"""Decisions within a transfer: how many connections it uses, and when its server is too slow.

journal/parallel-ranges.md and journal/connection-grants.md have the measurements.
"""

import math
import sys
from collections.abc import Mapping
from typing import NamedTuple

from fedlap.protocol.device_messages import CONNECTION_LIMIT_HEADER, MAX_TRANSFER_CONNECTIONS

PART_BYTES = 512 * 1024
_MAX_PART_BYTES = 4 * PART_BYTES
_MIN_LIMITED_BODY_BYTES = 16 * 1024
_MIN_PROBED_BYTES = 8 * PART_BYTES
_MIN_PROBED_SECONDS = 4.0
_TRANSFERS_PER_PROBE = 8
# The rate of a lossy connection varies by a third from second to second.
_MIN_GAIN = 1.3
_SAMPLE_SECONDS = 2.0
_SLOWDOWN_FACTOR = 4
# About 720 segments. A link with 1% loss delivers them without a retransmission once in 1,400 connections.
_LOSS_SAMPLE_BYTES = 2 * PART_BYTES
# A proxy can hide the loss, so a transfer that lasts about a whole round is probed even without any.
_LOSSLESS_DURATION_FACTOR = 4


class LossSample(NamedTuple):
    """The totals of one connection. Only a sender on Linux knows them."""

    acknowledged_bytes: int = 0
    retransmission_count: int = 0


class ConnectionTuner:
    """Uses the granted connections of one direction, if a probe shows that they raise the rate.

    With loss, TCP limits each connection to a rate that depends on the round trip and not on the link.
    Several connections also get a larger share of a busy server, which only that server can tell.
    """

    def __init__(self) -> None:
        self.connection_count = 1
        """What the link needs. A transfer uses at most granted_count."""
        self.granted_count = MAX_TRANSFER_CONNECTIONS
        self.part_bytes = PART_BYTES
        """It grows towards one sample's duration: in short parts, the wait for each reply looks like loss."""
        self.max_body_bytes = sys.maxsize
        """For one request of an upload. A proxy's status 413 lowers it."""
        self._transfer_count = 0
        """Since the last probe."""
        self._single_rate: float | None = None
        """During a probe: the rate of one connection before it."""
        self._parallel_rate: float | None = None
        """The rate of the last probe."""
        self._is_single_enough = self._is_lossless = False
        self._min_probed_seconds = _MIN_PROBED_SECONDS
        self._part_rate: float | None = None
        self._remaining_bytes = math.inf
        """At the start of the latest request."""
        self._sampled_bytes, self._sampled_seconds, self._sampled_parts = 0, 0.0, 0

    @property
    def proven_count(self) -> int:
        return 1 if self._single_rate else self.connection_count

    def start_transfer(self, stall_timeout_seconds: float) -> None:
        """Return to one connection if the last grant was one, and periodically, because loss can end."""
        self._transfer_count += 1
        # A transfer that ends within a quarter of a round is hidden, so a probe would only load the server.
        self._min_probed_seconds = max(stall_timeout_seconds, _MIN_PROBED_SECONDS)
        if self.connection_count > 1 and (
            self.granted_count == 1 or self._transfer_count > _TRANSFERS_PER_PROBE
        ):
            self.connection_count, self._single_rate, self._parallel_rate = 1, None, None
            self._sampled_bytes, self._sampled_seconds, self._sampled_parts = 0, 0.0, 0
        if self.granted_count == 1:
            # The transfer starts on one connection, and its first reply has the current grant.
            self.granted_count = 2

    def apply_grant(self, response_headers: Mapping[str, str]) -> None:
        grant = response_headers.get(CONNECTION_LIMIT_HEADER, "")
        granted_count = int(grant) if grant.isdecimal() else MAX_TRANSFER_CONNECTIONS
        self.granted_count = min(max(granted_count, 1), MAX_TRANSFER_CONNECTIONS)

    def lower_body_limit(self, refused_bytes: int) -> bool:
        """Set max_body_bytes to at most half of `refused_bytes`. Return False if that is too short."""
        if refused_bytes <= _MIN_LIMITED_BODY_BYTES:
            return False
        self.max_body_bytes = min(self.max_body_bytes, (refused_bytes + 1) // 2)
        return True

    def record_loss(self, sample: LossSample) -> None:
        if sample.retransmission_count > sample.acknowledged_bytes // (2 * _LOSS_SAMPLE_BYTES):
            self._is_lossless = False
        elif sample.acknowledged_bytes >= _LOSS_SAMPLE_BYTES:
            self._is_lossless = True

    def should_split(self, remaining_bytes: int) -> bool:
        """Return whether to move `remaining_bytes` in parts, and not in one request."""
        self._remaining_bytes = remaining_bytes
        if self.connection_count > 1 or self.granted_count == 1:
            return self.connection_count > 1
        return remaining_bytes >= _MIN_PROBED_BYTES and not self._is_short() and not self._is_single_enough

    def _is_short(self) -> bool:
        seconds = self._min_probed_seconds * (_LOSSLESS_DURATION_FACTOR if self._is_lossless else 1)
        return self._part_rate is not None and self._remaining_bytes < seconds * self._part_rate

    def record_part(self, size_bytes: int, duration_seconds: float, concurrency: int) -> None:
        """Record a request during all of which `concurrency` requests were running."""
        is_sample = self.granted_count > 1 and concurrency == min(self.connection_count, self.granted_count)
        if not is_sample or size_bytes < PART_BYTES or duration_seconds <= 0:
            return
        is_slow_start, self._part_rate = self._part_rate is None, size_bytes / duration_seconds
        self.part_bytes = min(
            max(int(_SAMPLE_SECONDS * self._part_rate), PART_BYTES), 2 * size_bytes, _MAX_PART_BYTES
        )
        if is_slow_start:
            return
        self._sampled_bytes += size_bytes
        self._sampled_seconds += duration_seconds
        self._sampled_parts += 1
        if self._sampled_parts >= concurrency and self._sampled_seconds >= concurrency * _SAMPLE_SECONDS:
            self._choose_count(concurrency * self._sampled_bytes / self._sampled_seconds)
            self._sampled_bytes, self._sampled_seconds, self._sampled_parts = 0, 0.0, 0

    def _choose_count(self, rate: float) -> None:
        if self._single_rate is not None:
            if rate < _MIN_GAIN * self._single_rate:
                self.connection_count = 1
            self._single_rate, self._parallel_rate, self._transfer_count = None, rate, 0
        elif self.connection_count == 1:
            # A lossy connection can be fast for seconds, so a second sample must confirm a failed probe.
            self._is_single_enough = (
                self._parallel_rate is not None and self._parallel_rate < _MIN_GAIN * rate
            )
            if not (self._is_single_enough or self._is_short()):
                self.connection_count, self._single_rate = MAX_TRANSFER_CONNECTIONS, rate
                self.part_bytes = PART_BYTES


class RateMonitor:
    """Detects a transfer that progresses, but would end sooner at another server."""

    def __init__(self, usual_bytes_per_second: float | None, window_seconds: float, now: float) -> None:
        self._usual_rate = usual_bytes_per_second
        self._window_seconds = window_seconds
        self._window_start = (now, 0)

    def is_too_slow(self, moved_bytes: int, remaining_bytes: int, lost_bytes: int, now: float) -> bool:
        """`lost_bytes` would have to be moved again at another server."""
        started_at, initial_bytes = self._window_start
        if self._usual_rate is None or now - started_at < self._window_seconds:
            return False
        self._window_start = (now, moved_bytes)
        rate = (moved_bytes - initial_bytes) / (now - started_at)
        restart_seconds = self._window_seconds + (remaining_bytes + lost_bytes) / self._usual_rate
        # A transfer without any progress is left to the stall timeout.
        return 0 < _SLOWDOWN_FACTOR * rate < self._usual_rate and remaining_bytes > rate * restart_seconds
