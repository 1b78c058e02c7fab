"""Measures whether a running job progresses, and when a stalled one is retried. No I/O, and no clock.

An attempt starts when the job has the clients for a round, and ends with a commit or with a timeout without
progress. The job is then blocked, whatever the cause, until it commits or its backoff ends.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from fedlap.coordinator.scheduling.client_registry import InvitedClient

# A job's timeout is this multiple of a client's, which leaves it the time to replace silent clients.
_JOB_TIMEOUT_FACTOR = 2
# In one attempt, the work of so many generations of replacements counts. A fleet's turnover never ends.
_MAX_RENEWAL_COUNT = 2
# A load or a step reports nothing until it ends, so each failed attempt doubles the timeouts.
_MAX_FAILURE_COUNT = 5
# The first backoff, in timeouts of a client. It grows faster than they do, so retries cost less and less.
_FIRST_BACKOFF_FACTOR = 8
_BACKOFF_GROWTH_FACTOR = 4
_MAX_BACKOFF_SECONDS = 3600.0


@dataclass(frozen=True, kw_only=True)
class JobActivity:
    timeout_seconds: float
    """A client that works reports progress within this time."""
    latest_version: int
    completed_step_count: int = 0
    """The updates of the oldest open round, up to min_updates, and the steps of its seal."""
    lagging_clients: Sequence[InvitedClient] = ()
    """The invited clients that are catching up or stalled."""
    is_idle: bool = False
    """It has min_updates ready clients and no lagging one, but no open round."""
    is_uploading: bool = False
    """An update that the oldest open round needs has advanced within timeout_seconds."""
    has_outage: bool = False
    """The servers accept no update, so a retry would be useless."""


class StallDetector:
    def __init__(self, activity: JobActivity, now: float) -> None:
        self.activity = activity
        self.failure_count = 0
        """Since the latest commit. Beyond the first, only attempts that took other jobs' clients count."""
        self.blocked_at: float | None = None
        self.committed_at = -math.inf
        self.has_taken_clients = False
        """In the current attempt."""
        self._progress_at: float | None = None
        """None outside an attempt."""
        self._invited_before = now
        """The work of clients that were invited later needs a renewal."""
        self._renewal_count = 0
        self._max_step_count = activity.completed_step_count
        self._has_lost_clients = False

    @property
    def is_attempting(self) -> bool:
        return self._progress_at is not None

    @property
    def retry_at(self) -> float:
        if self.blocked_at is None:
            return math.inf
        first_seconds = _FIRST_BACKOFF_FACTOR * self.activity.timeout_seconds
        seconds = first_seconds * math.pow(_BACKOFF_GROWTH_FACTOR, self.failure_count - 1)
        return self.blocked_at + min(seconds, max(_MAX_BACKOFF_SECONDS, first_seconds))

    @property
    def can_skip_backoff(self) -> bool:
        """Only its first, or stalled jobs would alternate, and soon have the longest timeouts."""
        return self.failure_count == 1 and self._has_lost_clients

    def list_silent_ids(self, now: float) -> set[str]:
        """Return the clients that owe the job work, and have reported none for a timeout."""
        min_time = now - self._client_timeout_seconds
        return {
            client.client_id
            for client in self.activity.lagging_clients
            if max(client.worked_at, client.progress_at, client.invited_at) < min_time
            and not (client.was_assigned and self.activity.is_uploading)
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
            self.stop_attempt()
        has_advanced = activity.completed_step_count > self._max_step_count
        self._max_step_count = max(self._max_step_count, activity.completed_step_count)
        if self._progress_at is None:
            return
        if has_advanced or activity.is_uploading:
            self._progress_at = now
        if now > self._progress_at + self._job_timeout_seconds:
            self._progress_at = max(self._progress_at, self._find_last_work_time(clients, now))
        if now > self._progress_at + self._job_timeout_seconds:
            self.block_job(now)

    def start_attempt(self, now: float) -> None:
        """Do nothing during an attempt or a backoff."""
        if self._progress_at is None and self.blocked_at is None:
            self._progress_at, self._renewal_count = now, 0
            self._invited_before = now + self._client_timeout_seconds

    def stop_attempt(self) -> None:
        """End the attempt without a failure."""
        self._progress_at, self.has_taken_clients = None, False

    def block_job(self, now: float) -> None:
        self.failure_count = min(max(self.failure_count + self.has_taken_clients, 1), _MAX_FAILURE_COUNT)
        self.blocked_at, self._has_lost_clients = now, False
        self.stop_attempt()

    def record_lost_client(self, now: float) -> None:
        """A blocked job was free to commit with its clients, so its backoff starts with the first loss."""
        if self.blocked_at is not None and not self._has_lost_clients:
            self.blocked_at, self._has_lost_clients = now, True

    def unblock_job(self) -> None:
        self.blocked_at = None

    @property
    def _client_timeout_seconds(self) -> float:
        return self.activity.timeout_seconds * math.pow(2, self.failure_count)

    @property
    def _job_timeout_seconds(self) -> float:
        if self.activity.is_idle or self.activity.has_outage:
            return self.activity.timeout_seconds
        return _JOB_TIMEOUT_FACTOR * self._client_timeout_seconds

    def _find_last_work_time(self, clients: Collection[InvitedClient], now: float) -> float:
        """Use a renewal if only clients that were invited after `_invited_before` have worked recently."""
        times = [(max(client.worked_at, client.invited_at), client.invited_at) for client in clients]
        last_time = max((at for at, invited_at in times if invited_at <= self._invited_before), default=0.0)
        if now <= last_time + self._job_timeout_seconds or self._renewal_count == _MAX_RENEWAL_COUNT:
            return last_time
        self._renewal_count, self._invited_before = self._renewal_count + 1, now
        return max(times, default=(0.0,))[0]
