"""The leader's clock."""

import asyncio
import logging
import time

from fedlap.protocol.operator_messages import MAX_CLOCK_SKEW_SECONDS

_CHECK_INTERVAL_SECONDS = 1.0
_UNIX_OFFSET_SECONDS = time.time() - time.monotonic()

logger = logging.getLogger(__name__)


def get_time() -> float:
    """Return monotonic seconds that start at the Unix time, so that a successor can use a deadline."""
    return convert_time(time.monotonic())


def convert_time(monotonic_seconds: float) -> float:
    return monotonic_seconds + _UNIX_OFFSET_SECONDS


def _has_system_clock_changed() -> bool:
    return abs(time.time() - get_time()) > MAX_CLOCK_SKEW_SECONDS


def synchronise_clock() -> None:
    """Follow a large change of the system clock. Only between terms, because it moves every deadline."""
    global _UNIX_OFFSET_SECONDS
    if _has_system_clock_changed():
        _UNIX_OFFSET_SECONDS = time.time() - time.monotonic()


async def wait_for_clock_change() -> None:
    while not _has_system_clock_changed():
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
    logger.warning("ending the term: the system clock has changed by %.0f s", time.time() - get_time())
