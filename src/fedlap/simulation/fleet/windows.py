"""Charging windows."""

import asyncio
import random
import time
from collections.abc import Callable

from fedlap.runtime.signals import ChangeSignal
from fedlap.simulation.scenario.availability import AvailabilityModel


class ChargingWindows:
    """An Availability that follows the tasks of an AvailabilityModel."""

    def __init__(self, model: AvailabilityModel, generator: random.Random) -> None:
        self._model, self._generator = model, generator
        self._changes = ChangeSignal()
        self._window, self._task = model.find_task(model.draw_first_window(0, generator), 0, generator)
        self._start_time = time.monotonic()
        self.is_available = self._task.start <= 0

    async def alternate_windows(self, report_change: Callable[[], None]) -> None:
        self._start_time = time.monotonic()
        while True:
            change_time = self._task.end if self.is_available else self._task.start
            await asyncio.sleep(self._start_time + change_time - time.monotonic())
            self._window, self._task = self._model.find_task(self._window, change_time, self._generator)
            self.is_available = not self.is_available
            report_change()
            self._changes.notify()

    def get_task_end_time(self) -> float:
        return self._start_time + self._task.limit

    async def wait_until(self, is_available: bool) -> None:
        while self.is_available != is_available:
            await self._changes.wait_for_change()
