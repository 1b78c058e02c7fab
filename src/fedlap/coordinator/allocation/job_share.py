"""One job's part in the allocation: its counts, its state and the timeouts that change it. No I/O.

    state      ends when                                                          next state
    RUNNING    it has been unable to reach its minimum for the shortage timeout   WAITING
               it has not committed for the commit timeout                        TIMED_OUT
    TIMED_OUT  half of that timeout has passed                                    WAITING
    WAITING    its clients and the other jobs' surplus cover its minimum          RUNNING

A commit leads to RUNNING from every state. No transition closes a round or drops an update.
"""

import math
from collections import Counter
from collections.abc import Sequence, Set
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from fedlap.coordinator.allocation.rules import AllocationState, Claim, ClientStatus
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.eligibility import is_eligible
from fedlap.protocol.job import JobDescriptor

_COMMIT_TIMEOUT_PERIODS, _MIN_COMMIT_TIMEOUT_SECONDS = 10, 600.0
_SHORTAGE_TIMEOUT_PERIODS, _MIN_SHORTAGE_TIMEOUT_SECONDS = 4, 30.0


@dataclass(frozen=True, kw_only=True)
class JobDemand:
    latest_version: int
    cohort_size: int
    present_count: int
    """The invited clients that check in."""
    stalled_count: int
    """Those of them that make no progress."""
    period_seconds: float
    """0 until it is measured."""
    has_outage: bool
    """The servers accept none of its updates."""


class HeldClient(NamedTuple):
    client_id: str
    check_in: CheckIn
    status: ClientStatus


class AllocatedJob(Protocol):
    @property
    def member_ids(self) -> Set[str]:
        """The members of the open rounds, without the withdrawn ones. Some are no longer invited."""

    def get_demand(self) -> JobDemand: ...

    def has_client(self, client_id: str) -> bool:
        """Return whether the client is invited."""

    def select_invited_ids(self, client_ids: Set[str]) -> list[str]: ...

    def list_held_clients(self) -> list[HeldClient]:
        """Return the invited clients that check in. Those that the job needs least are last."""

    def find_load_progress_time(self, invited_before: float) -> float:
        """Return when a load last began, advanced or ended, among the clients invited before that time."""

    def is_full(self, check_in: CheckIn) -> bool:
        """Return True only if `record_reports` would not invite this idle client."""

    def record_reports(self, reports: Sequence[ClientReport], *, is_replacement: bool = False) -> list[str]:
        """Return the clients that are invited and await that answer. A replacement needs no vacancy."""

    def withdraw_client(self, client_id: str) -> None:
        """End the client's invitation and its open rounds."""


class JobShare:
    def __init__(self, descriptor: JobDescriptor, submitted_at: float, job: AllocatedJob, now: float) -> None:
        self.job_id, self.descriptor, self.job = descriptor.job_id, descriptor, job
        self.state = AllocationState.RUNNING
        self.demand = job.get_demand()
        self.present_count = self.demand.present_count
        """Also counts the invitations since `demand` was read."""
        self.incoming_count = 0
        """The clients that donors have released for the job, and that have not checked in since."""
        self.failed_ids: set[str] = set()
        """The clients that were stalled at a commit timeout. The job tries the others first."""
        self.spare_ids: set[str] = set()
        """The idle clients that it has not needed in the current window."""
        self.replacement_count = 0
        """The idle clients that it should invite without a vacancy, before its next commit."""
        self.usable_counts = Counter[str]()
        """By job that lacked clients at this job's latest release, how many of them that job can use."""
        self.surplus_counts = Counter[str]()
        """The part of `usable_counts` that this job would release."""
        self._submitted_at = submitted_at
        self._timeout_count = self._extension_count = 0
        """The expiries of the commit timeout since the latest commit, and how often they lengthened it."""
        self._timeout_version = 0
        self._window_count: int | None = None
        """`client_count` at the start of the current window. None before the first."""
        self._window_gain = math.inf
        """The idle clients that it gained, or could have had, in the previous window."""
        self._peak_count = self.present_count
        """The most clients since the latest transition or commit."""
        self._since = self._progress_at = self._viable_at = self._retry_at = now

    @property
    def client_count(self) -> int:
        return self.present_count + self.incoming_count

    @property
    def commit_timeout_seconds(self) -> float:
        """It grows once other clients are no remedy, so that any slow load or step eventually fits."""
        seconds = max(_COMMIT_TIMEOUT_PERIODS * self.demand.period_seconds, _MIN_COMMIT_TIMEOUT_SECONDS)
        return (self.descriptor.spec.commit_timeout_seconds or seconds) * (1 + self._extension_count)

    def create_claim(self, window_count: float = 0.0) -> Claim:
        """Count as the job's the idle clients that it can expect within `window_count` windows."""
        expected_count = window_count and min(window_count * self._window_gain, self.demand.cohort_size)
        return Claim(
            job_id=self.job_id,
            state=self.state,
            priority=self.descriptor.spec.priority,
            submitted_at=self._submitted_at,
            timeout_count=self._timeout_count,
            min_count=self.descriptor.min_updates,
            cohort_size=self.demand.cohort_size,
            client_count=self.client_count + int(expected_count),
        )

    def admits_client(self, check_in: CheckIn) -> bool:
        return is_eligible(self.descriptor.spec.eligibility, check_in.attributes)

    def can_use(self, check_in: CheckIn) -> bool:
        return self.job_id not in check_in.declined_job_ids and self.admits_client(check_in)

    def holds_client(self, client_id: str) -> bool:
        return client_id in self.job.member_ids or self.job.has_client(client_id)

    @property
    def is_retrying(self) -> bool:
        """The job runs again after a commit timeout, and has not committed since."""
        return self.state is AllocationState.RUNNING and self._timeout_count > 0

    @property
    def lacks_working_clients(self) -> bool:
        return self.present_count - self.demand.stalled_count < self.descriptor.min_updates

    def refresh_demand(self, now: float) -> None:
        previous_version, self.demand = self.demand.latest_version, self.job.get_demand()
        if self.demand.latest_version > previous_version:
            self.record_commit(now)
        self.present_count = self.demand.present_count

    def add_incoming_client(self) -> None:
        self.incoming_count += 1
        if self._window_count is not None:
            self._window_count += 1

    def start_window(self) -> None:
        if self._window_count is not None:
            spare_count = len(self.spare_ids) if self.client_count >= self.descriptor.min_updates else 0
            self._window_gain = max(self.client_count - self._window_count, 0) + spare_count
        self._window_count, self.spare_ids = self.client_count, set()

    def record_commit(self, now: float) -> None:
        self._timeout_count = self._extension_count = 0
        # The rounds that were open at a timeout can commit with the updates of clients that have left.
        if self.demand.latest_version > self._timeout_version + self.descriptor.open_round_count:
            self.failed_ids.clear()
        self._enter_state(AllocationState.RUNNING, now)

    def update_state(
        self, can_reach_minimum: bool, has_untried_clients: bool, awaits_timeout: bool, now: float
    ) -> None:
        """Make the transition that is due.

        `has_untried_clients`: the minimum needs none of `failed_ids`.
        `awaits_timeout`: another job will release such clients at its next commit timeout.
        """
        timeout_seconds = self.commit_timeout_seconds
        match self.state:
            case AllocationState.RUNNING:
                self._apply_timeouts(can_reach_minimum, now)
            case AllocationState.TIMED_OUT if now > self._retry_at:
                self._enter_state(AllocationState.WAITING, now)
            case AllocationState.WAITING if can_reach_minimum:
                self._enter_state(AllocationState.RUNNING, now)
            case AllocationState.WAITING if awaits_timeout:
                pass
            case AllocationState.WAITING if not has_untried_clients or now > self._since + timeout_seconds:
                self._extension_count += bool(self.failed_ids)
                self.failed_ids.clear()

    def _apply_timeouts(self, can_reach_minimum: bool, now: float) -> None:
        count = min(self.client_count, self.descriptor.min_updates)
        if self.demand.has_outage or count > self._peak_count:
            self._since = self._progress_at = self._viable_at = now
            self._peak_count = max(count, self._peak_count)
        if can_reach_minimum:
            self._viable_at = now
        timeout_seconds = self.commit_timeout_seconds
        if now > self._progress_at + timeout_seconds:
            # A fleet's turnover never ends, so the loads of later clients do not count.
            self._progress_at = self.job.find_load_progress_time(self._since + timeout_seconds / 2)
        shortage_seconds = _SHORTAGE_TIMEOUT_PERIODS * self.demand.period_seconds
        if now > self._viable_at + max(shortage_seconds, _MIN_SHORTAGE_TIMEOUT_SECONDS):
            self._enter_state(AllocationState.WAITING, now)
        elif now > self._progress_at + timeout_seconds:
            self._enter_state(AllocationState.TIMED_OUT, now)
            self._timeout_count, self._retry_at = self._timeout_count + 1, now + timeout_seconds / 2
            self._timeout_version = self.demand.latest_version
            has_few_stalled = 0 < self.demand.stalled_count < self.descriptor.min_updates
            self._extension_count += not (has_few_stalled and self.lacks_working_clients)

    def _enter_state(self, state: AllocationState, now: float) -> None:
        if state is not self.state:
            self.usable_counts, self.surplus_counts, self.replacement_count = Counter(), Counter(), 0
        self.state = state
        self._since = self._progress_at = self._viable_at = self._retry_at = now
        self._peak_count = self.client_count
