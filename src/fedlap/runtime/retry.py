"""Delays between retries, and their timeouts."""

import asyncio
import random

MAX_ADAPTIVE_TIMEOUT_SECONDS = 600.0


class Backoff:
    """Exponential backoff. Each delay is drawn from the upper half of its current limit."""

    def __init__(self, initial_seconds: float = 0.05, max_seconds: float = 2.0) -> None:
        self._initial_seconds = initial_seconds
        self._max_seconds = max_seconds
        self._limit_seconds = initial_seconds

    def reset(self) -> None:
        self._limit_seconds = self._initial_seconds

    def compute_delay(self, retry_after_seconds: float | None = None) -> float:
        """Return the next delay in seconds. A server's `retry_after_seconds` is a lower bound."""
        delay_seconds = self._limit_seconds * random.uniform(0.5, 1.0)
        self._limit_seconds = min(2 * self._limit_seconds, self._max_seconds)
        return max(delay_seconds, (retry_after_seconds or 0.0) * random.uniform(1.0, 1.5))

    async def sleep(self, retry_after_seconds: float | None = None) -> None:
        await asyncio.sleep(self.compute_delay(retry_after_seconds))


class AdaptiveTimeout:
    """The timeout of work that a retry starts from the beginning, and that a fixed timeout may never fit.

    It is at least twice the latest duration, so it doubles with each expiry and falls once the work is fast.
    """

    def __init__(self) -> None:
        self._min_seconds = 0.0

    def get_seconds(self, base_seconds: float) -> float:
        return max(base_seconds, self._min_seconds)

    def record_duration(self, duration_seconds: float) -> None:
        """`duration_seconds` is the time until the work ended or timed out."""
        self._min_seconds = min(2 * duration_seconds, MAX_ADAPTIVE_TIMEOUT_SECONDS)
