"""The budgets for the dashboard, which asks every second and must not wait for the key holders."""

import asyncio
import math
import time

import msgspec

from fedlap.coordinator.api.budgets import fetch_budgets
from fedlap.coordinator.leader import Leader
from fedlap.protocol.errors import FedlapError

_MIN_REFRESH_SECONDS = 5.0
# The interval between two refreshes, over the duration of one.
_REFRESH_FACTOR = 20
_MAX_AGE_SECONDS = 60.0


class BudgetView(msgspec.Struct, frozen=True):
    summary: str
    rows: list[list[str]]


class BudgetCache:
    def __init__(self) -> None:
        self._view: BudgetView | None = None
        self._refresh_at = -math.inf
        self._task: asyncio.Task[None] | None = None

    def get_view(self, leader: Leader) -> BudgetView | None:
        """Return the latest result unless it is outdated, and start a refresh if one is due."""
        now = time.monotonic()
        if now >= self._refresh_at and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(self._refresh_view(leader, now))
        return self._view if now < self._refresh_at + _MAX_AGE_SECONDS else None

    async def _refresh_view(self, leader: Leader, start_time: float) -> None:
        try:
            budgets = await fetch_budgets(leader)
        except FedlapError:
            self._view, self._refresh_at = None, time.monotonic() + _MIN_REFRESH_SECONDS
            return
        self._view, now = BudgetView(budgets.describe_limits(), budgets.create_table()), time.monotonic()
        self._refresh_at = now + max(_MIN_REFRESH_SECONDS, _REFRESH_FACTOR * (now - start_time))
