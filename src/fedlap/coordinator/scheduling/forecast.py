"""When each invited client will be idle, and how much of a round it can then train. No I/O.

A client loses steps if it is still busy with earlier rounds, or if its task ends. One forecast covers both,
so a standby client takes that round instead. See journal/availability.md.
"""

from typing import NamedTuple

import numpy as np

from fedlap.coordinator.scheduling.client_table import ClientTable, Flags, Rows
from fedlap.coordinator.scheduling.planner import FleetEstimate, PeriodPlan, Seconds

MIN_FIT = 0.2
"""A smaller share of a round is not worth its privacy cost."""
USEFUL_FIT = 0.8
"""A client whose task leaves it less of a round is replaced ahead."""
# Half of the clients without measurements are slower than assumed. Their tasks need this many spare periods.
_UNMEASURED_MARGIN_PERIODS = 0.25


class RoundSpan(NamedTuple):
    opened_at: float
    deadline: float
    plan: PeriodPlan

    @property
    def min_task_end(self) -> float:
        """The earliest end of its task at which an idle median client is useful."""
        return self.opened_at + self.plan.transfer_seconds + USEFUL_FIT * self.plan.train_seconds


class Forecast:
    """Every array has one element per element of `rows`."""

    def __init__(self, clients: ClientTable, rows: Rows, times: FleetEstimate) -> None:
        """`times.train_seconds` is relative to the median client."""
        self.rows, self._times = rows, times
        self.idle_times, self._task_ends = clients.idle_at[rows], clients.task_end[rows]
        self._is_unmeasured = clients.upload_rate[rows] == 0

    def add_round(self, span: RoundSpan, is_member: Flags) -> None:
        """Let the members train the round."""
        start_times = np.maximum(self.idle_times, span.opened_at + self._times.download_seconds)
        end_times = start_times + self._compute_seconds(span, self.idle_times, self._task_ends)
        self.idle_times = np.where(is_member, end_times, self.idle_times)

    def compute_fits(self, span: RoundSpan) -> Seconds:
        """Return each client's steps / those that it would train if it were idle and had no task end."""
        seconds = self._compute_seconds(span, self.idle_times, self._task_ends)
        return self._divide_seconds(seconds, span)

    def compute_capacities(self, span: RoundSpan, delay_seconds: float) -> Seconds:
        """Return the share of the rounds that each client can serve, from `delay_seconds` after `span`."""
        seconds = self._compute_seconds(span, self.idle_times, self._task_ends - delay_seconds)
        is_useful = seconds >= USEFUL_FIT * self._compute_seconds(span, self.idle_times)
        return np.where(is_useful, np.minimum(self._divide_seconds(span.plan.period_seconds, span), 1), 0.0)

    def compute_step_shares(self, span: RoundSpan) -> Seconds:
        """Return the share of its steps that each idle client would train with the median link."""
        plan = span.plan
        seconds = max(span.deadline - span.opened_at - plan.transfer_seconds, plan.compute_seconds)
        return np.minimum(seconds / (plan.train_seconds * self._times.train_seconds), np.ones(len(self.rows)))

    def _divide_seconds(self, seconds: Seconds | float, span: RoundSpan) -> Seconds:
        """A client whose link leaves no time for a step has nothing to lose."""
        return np.asarray((seconds + 1e-9) / (self._compute_seconds(span) + 1e-9))

    def _compute_seconds(
        self, span: RoundSpan, idle_times: Seconds | float = -np.inf, task_ends: Seconds | float = np.inf
    ) -> Seconds:
        """Return the training times. Clients reserve their uploads as in Pacer.compute_stop_time."""
        times, plan = self._times, span.plan
        hidden_seconds = span.deadline - span.opened_at - plan.compute_seconds
        upload_seconds = times.delay_seconds + np.clip(
            hidden_seconds - times.download_seconds - times.delay_seconds,
            times.min_upload_seconds,
            times.preferred_upload_seconds,
        )
        start_times = np.maximum(idle_times, span.opened_at + times.download_seconds)
        task_ends = task_ends - _UNMEASURED_MARGIN_PERIODS * plan.period_seconds * self._is_unmeasured
        stop_times = np.minimum(task_ends, span.deadline) - upload_seconds
        return np.asarray(np.clip(stop_times - start_times, 0.0, plan.train_seconds * times.train_seconds))
