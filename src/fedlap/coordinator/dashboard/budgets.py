"""The budgets for the dashboard, which asks every second and must not wait for the key holders."""

import asyncio
import math
import time
from collections import deque

import msgspec

from fedlap.coordinator.api.budgets import fetch_budgets
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.progress import format_duration
from fedlap.protocol.errors import FedlapError

_MIN_REFRESH_SECONDS = 5.0
# The interval between two refreshes, over the shortest duration of the last few, which an outage spares.
_REFRESH_FACTOR, _TIMED_REFRESH_COUNT = 20, 8
_MAX_AGE_SECONDS = 60.0


class BudgetView(msgspec.Struct, frozen=True):
    summary: str
    rows: list[list[str]]


class BudgetCache:
    def __init__(self) -> None:
        self._view: BudgetView | None = None
        self._fetched_at = self._refresh_at = -math.inf
        self._job_phases: list[tuple[str, str]] = []
        """At the start of the latest refresh. Another job or phase changes the reservations."""
        self._task: asyncio.Task[None] | None = None
        self._durations_seconds: deque[float] = deque(maxlen=_TIMED_REFRESH_COUNT)

    def get_view(self, leader: Leader) -> BudgetView | None:
        """Return the latest result with its age, unless it is outdated. Start a refresh if one is due."""
        now, job_phases = time.monotonic(), [(job.job_id, str(job.phase)) for job in leader.store.state.jobs]
        is_due = now >= self._refresh_at or job_phases != self._job_phases
        if is_due and (self._task is None or self._task.done()):
            self._job_phases, self._task = job_phases, asyncio.create_task(self._refresh_view(leader, now))
        if self._view is None or now >= self._refresh_at + _MAX_AGE_SECONDS:
            return None
        if (age_seconds := now - self._fetched_at) < 2 * _MIN_REFRESH_SECONDS:
            return self._view
        summary = f"{self._view.summary} These figures are {format_duration(age_seconds)} old."
        return BudgetView(summary, self._view.rows)

    async def _refresh_view(self, leader: Leader, start_time: float) -> None:
        try:
            budgets = await fetch_budgets(leader)
        except FedlapError:
            self._view, self._refresh_at = None, time.monotonic() + _MIN_REFRESH_SECONDS
            return
        self._view, now = BudgetView(budgets.describe_limits(), budgets.create_table()), time.monotonic()
        self._fetched_at = start_time
        duration_seconds = min(now - start_time, min(self._durations_seconds, default=0.0))
        self._refresh_at = now + max(_MIN_REFRESH_SECONDS, _REFRESH_FACTOR * duration_seconds)
        self._durations_seconds.append(now - start_time)
