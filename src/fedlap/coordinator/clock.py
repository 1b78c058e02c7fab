"""The leader's clock."""

import time

_UNIX_OFFSET_SECONDS = time.time() - time.monotonic()


def get_time() -> float:
    """Return monotonic seconds that start at the Unix time, so that a successor can use a deadline."""
    return convert_time(time.monotonic())


def convert_time(monotonic_seconds: float) -> float:
    return monotonic_seconds + _UNIX_OFFSET_SECONDS
