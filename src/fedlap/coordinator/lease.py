"""The time for which a job may keep its minimum of clients without progress. No I/O, and no clock.

A term starts when the job has the clients for a round, and ends with a commit or with a timeout without
progress. The job is then blocked, whatever the cause, until it commits or its backoff ends. A load or a step
reports nothing until it ends, so the timeouts double after each term that competed with another job.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from fedlap.coordinator.scheduling.client_registry import InvitedClient

# A job's timeout is this multiple of a client's, which leaves it the time to replace silent clients.
_JOB_TIMEOUT_FACTOR = 2
# In one term, the work of so many generations of replacements counts. A fleet's turnover never ends.
_MAX_RENEWAL_COUNT = 2
# The backoff is this multiple of failure_count and the expired timeout, so retries cost less and less.
_BACKOFF_FACTOR = 4
# A load may take this multiple of the median, whatever the timeout.
LOAD_TIMEOUT_FACTOR = 2
# The timeout of a first term whose duration is unknown: in an evaluation, or while all clients are loading.
_FIRST_LOAD_TIMEOUT_SECONDS = 300.0


def is_loading(client: InvitedClient) -> bool:
    if client.reload_started_at is not None:
        return True
    return client.load_seconds is None and client.report.pending_bytes != 0 and client.pace is None


@dataclass(frozen=True, kw_only=True)
class JobActivity:
    timeout_seconds: float
    """A client that works reports progress within this time."""
    latest_version: int
    completed_step_count: int = 0
    """The updates of the oldest open round, up to min_updates, and the steps of its seal."""
    lagging_clients: Sequence[InvitedClient] = ()
    """The invited clients that are catching up or stalled."""
    load_seconds: float = 0.0
    """The median of the ready clients."""
    has_finished_client: bool = False
    """A ready client has delivered all its open rounds, and at least one if any round is open."""
    is_idle: bool = False
    """It has min_updates ready clients and no lagging one, but no open round."""
    is_uploading: bool = False
    """An update that the oldest open round needs has advanced within timeout_seconds."""
    has_waiting_replacements: bool = False
    """The oldest open round has an update and enough ready clients, but its first members keep them out."""
    has_only_invalid_updates: bool = False
    """The oldest open round has refused the values of min_updates updates, and has accepted no update."""
    has_outage: bool = False
    """The servers accept no update, so a retry would be useless."""
    is_evaluation: bool = False
    """Its clients report no progress between their load and their update."""

    def may_be_loading(self, client: InvitedClient, now: float) -> bool:
        """Return whether `client` may be in a load of this job, which it ends before any other call."""
        max_seconds = LOAD_TIMEOUT_FACTOR * self.load_seconds
        has_pending_load = client.load_seconds is None or client.reload_started_at is not None
        return has_pending_load and now < client.load_started_at + max_seconds


class Lease:
    def __init__(self, activity: JobActivity, now: float) -> None:
        self.activity = activity
        self.failure_count = 0
        """The expired terms since the latest commit. Beyond the first, only those with competition count."""
        self.blocked_at: float | None = None
        self.committed_at = -math.inf
        self.finished_at = -math.inf
        """The time of the latest commit or `has_finished_client`."""
        self.is_in_first_load = False
        """No term has expired, and every client is loading and within _FIRST_LOAD_TIMEOUT_SECONDS."""
        self.has_moved_clients = False
        """In the current term."""
        self.transferred_ids: set[str] = set()
        """The silent clients that it has given away in the current term, and that load another model."""
        self._progress_at: float | None = None
        """None outside a term."""
        self._invited_before = now
        """The work of clients that were invited later needs a renewal."""
        self._renewal_count = 0
        self._invalid_since = math.inf
        """The start of `has_only_invalid_updates`. Later loads and steps are no progress."""
        self._max_step_count = activity.completed_step_count
        self._was_preempted = False
        """Since the latest term expired."""

    @property
    def is_blocked(self) -> bool:
        return self.blocked_at is not None

    @property
    def is_in_first_evaluation(self) -> bool:
        return self.activity.is_evaluation and self.failure_count == 0

    @property
    def retry_at(self) -> float:
        if self.blocked_at is None:
            return math.inf
        expired_seconds = _JOB_TIMEOUT_FACTOR * self._client_timeout_seconds / 2
        return self.blocked_at + _BACKOFF_FACTOR * self.failure_count * expired_seconds

    @property
    def can_skip_backoff(self) -> bool:
        """Only its first, or stalled jobs would alternate, and soon have long timeouts."""
        return self.failure_count == 1 and self._was_preempted

    def list_silent_ids(self, now: float) -> set[str]:
        """Return the clients that owe the job work, and have reported none for a timeout."""
        min_time = now - self._client_timeout_seconds
        return {
            client.client_id
            for client in self.activity.lagging_clients
            if max(client.worked_at, client.progress_at, client.load_started_at) < min_time
            and not (client.was_assigned and self.activity.is_uploading)
            and not self.activity.may_be_loading(client, now)
        }

    def has_pending_work(self, clients: Collection[InvitedClient], now: float) -> bool:
        """Return whether one of `clients` has yet to end its load or first step, or has worked recently."""
        if self.activity.has_outage:
            return False
        lagging_ids = {client.client_id for client in self.activity.lagging_clients}
        min_time = now - self.activity.timeout_seconds
        return any(
            client.worked_at + client.pace.train_seconds > min_time
            if client.pace
            else client.worked_at > min_time or client.client_id in lagging_ids
            for client in clients
        )

    def record_activity(self, activity: JobActivity, clients: Collection[InvitedClient], now: float) -> None:
        has_committed, self.activity = activity.latest_version > self.activity.latest_version, activity
        if has_committed:
            self.committed_at, self.failure_count, self.blocked_at, self._max_step_count = now, 0, None, 0
            self._end_term()
        if has_committed or activity.has_finished_client:
            self.finished_at = now
        self.is_in_first_load = self.failure_count == 0 and all(
            is_loading(client)
            and now < max(client.load_started_at, client.worked_at) + _FIRST_LOAD_TIMEOUT_SECONDS
            for client in clients
            if now <= client.present_until or not is_loading(client)
        )
        has_advanced = activity.completed_step_count > self._max_step_count
        self._max_step_count = max(self._max_step_count, activity.completed_step_count)
        self._invalid_since = min(self._invalid_since, now) if activity.has_only_invalid_updates else math.inf
        if self._progress_at is None:
            return
        if has_advanced or activity.is_uploading or activity.has_waiting_replacements:
            self._progress_at = now
        if now > self._progress_at + self._job_timeout_seconds:
            worked_at = min(self._find_last_work_time(clients, now), self._invalid_since)
            self._progress_at = max(self._progress_at, worked_at)
        if now > self._progress_at + self._job_timeout_seconds:
            self._block_job(now)

    def start_term(self, now: float) -> None:
        """Do nothing during a term or a backoff."""
        if self._progress_at is None and self.blocked_at is None:
            self._progress_at, self._renewal_count = now, 0
            self._invited_before = now + self._client_timeout_seconds

    def abort_term(self, now: float) -> None:
        """The job lacks clients. If it has taken some, it would take them again as soon as they work."""
        if self.has_moved_clients:
            self._block_job(now)
        self._end_term()

    def record_preemption(self, now: float) -> None:
        """A blocked job was free to commit with its clients, so its backoff starts when it loses them."""
        if self.blocked_at is not None and not self._was_preempted:
            self.blocked_at, self._was_preempted = now, True
        self._end_term()

    def unblock_job(self) -> None:
        self.blocked_at = None

    def _end_term(self) -> None:
        self._progress_at, self.has_moved_clients, self.transferred_ids = None, False, set()

    def _block_job(self, now: float) -> None:
        self.failure_count = max(self.failure_count + (self.has_moved_clients or self._was_preempted), 1)
        self.blocked_at, self._was_preempted = now, False
        self._end_term()

    @property
    def _client_timeout_seconds(self) -> float:
        return self.activity.timeout_seconds * math.pow(2, self.failure_count)

    @property
    def _job_timeout_seconds(self) -> float:
        if self.activity.is_idle or self.activity.has_outage:
            return self.activity.timeout_seconds
        has_loading_client = any(map(is_loading, self.activity.lagging_clients))
        return max(
            _JOB_TIMEOUT_FACTOR * self._client_timeout_seconds,
            _FIRST_LOAD_TIMEOUT_SECONDS * (self.is_in_first_load or self.is_in_first_evaluation),
            LOAD_TIMEOUT_FACTOR * self.activity.load_seconds * has_loading_client,
        )

    def _find_last_work_time(self, clients: Collection[InvitedClient], now: float) -> float:
        """Use a renewal if only clients that were invited after `_invited_before` have worked recently."""
        times = [(max(client.worked_at, client.load_started_at), client.invited_at) for client in clients]
        last_time = max((at for at, invited_at in times if invited_at <= self._invited_before), default=0.0)
        if now <= last_time + self._job_timeout_seconds or self._renewal_count == _MAX_RENEWAL_COUNT:
            return last_time
        self._renewal_count, self._invited_before = self._renewal_count + 1, now
        return max(times, default=(0.0,))[0]
