"""Availability from a function that the platform provides."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True)
class PolledAvailability:
    """Implements Availability with a quick, non-blocking test such as `is_charging() and is_unmetered()`."""

    is_available: Callable[[], bool]
    interval_seconds: float = 0.25

    async def wait_until(self, is_available: bool) -> None:
        while bool(self.is_available()) != is_available:
            await asyncio.sleep(self.interval_seconds)
