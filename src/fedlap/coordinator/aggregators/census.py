"""The clients that have checked in during this term, with or without a job. No I/O."""

import math
from collections import OrderedDict
from collections.abc import Iterable, Set

from msgspec.structs import replace

from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn

_RETENTION_SECONDS = 7 * 86_400.0


def is_unable_to_train(check_in: CheckIn) -> bool:
    """A refusal for a spent privacy budget has a budget report, and does not count."""
    refusal = check_in.refusal
    has_obstacle = refusal is not None and (refusal.reason != "policy" or check_in.budget is None)
    return has_obstacle or check_in.is_credential_refused or not check_in.has_examples


def _get_count_time(job: JobRecord) -> float:
    if job.history:
        return job.history[-1].committed_unix_seconds
    return -math.inf if job.has_ended else job.submitted_unix_seconds


def _count_possible_revocations(job: JobRecord, state: ServiceState) -> int:
    """Return the revocations that may apply to a client of `job.present_count`."""
    return len(state.revocations) - job.uncounted_revoked_count


class ClientCensus:
    def __init__(self) -> None:
        self._check_in_times: OrderedDict[str, float] = OrderedDict()
        """By client, oldest first."""
        self._unable_ids: set[str] = set()
        """They were unable to train a job, and have loaded no model since."""
        self._token_ids: dict[str, str] = {}
        """By client, the token of its latest check-in."""
        self._revocation_count = 0
        self._revoked_ids: set[str] = set()
        """The subjects among the first _revocation_count revocations."""
        self._revoked_token_ids: set[str] = set()
        self._tokenless_ids: set[str] = set()
        """The clients whose entry in _token_ids is in _revoked_token_ids."""

    @property
    def present_count(self) -> int:
        return len(self._check_in_times) - len(self._unable_ids)

    def get_revoked_ids(self, state: ServiceState) -> Set[str]:
        """Return the revoked subjects. The set only grows."""
        self._read_revocations(state)
        return self._revoked_ids

    def get_tokenless_ids(self, state: ServiceState) -> Set[str]:
        """Return the clients whose latest token is revoked. A check-in with another token removes one."""
        self._read_revocations(state)
        return self._tokenless_ids

    def count_valid_clients(self, state: ServiceState, unix_seconds: float) -> int:
        """Return the unrevoked clients that have checked in, with this leader or by a recently stored count.

        A stored count has no ids, so every later revocation reduces it.
        """
        stored_counts = [
            job.present_count - _count_possible_revocations(job, state)
            for job in state.jobs
            if _get_count_time(job) > unix_seconds - _RETENTION_SECONDS
        ]
        return max([self.present_count - self._count_revoked_clients(state), *stored_counts])

    def estimate_revoked_count(self, job: JobRecord, state: ServiceState) -> int:
        """Return an upper limit of the revoked subjects among the clients of `job.present_count`."""
        return min(_count_possible_revocations(job, state), len(self.get_revoked_ids(state)))

    def update_stored_count(self, job: JobRecord, state: ServiceState) -> JobRecord:
        """Return `job` with this leader's present_count, unless an earlier commit stored a higher one."""
        if job.history and self.present_count < job.present_count:
            return job
        uncounted_count = len(state.revocations) - self._count_revoked_clients(state)
        return replace(job, present_count=self.present_count, uncounted_revoked_count=uncounted_count)

    def _count_revoked_clients(self, state: ServiceState) -> int:
        """Return how many of present_count have a revoked subject or token."""
        revoked_ids = self._check_in_times.keys() & self.get_revoked_ids(state)
        return len((revoked_ids | self._tokenless_ids) - self._unable_ids)

    def _read_revocations(self, state: ServiceState) -> None:
        token_count = len(self._revoked_token_ids)
        for entry in state.revocations[self._revocation_count :]:
            kind, _, name = entry.partition(":")
            (self._revoked_ids if kind == "subject" else self._revoked_token_ids).add(name)
        self._revocation_count = len(state.revocations)
        if len(self._revoked_token_ids) > token_count:
            self._tokenless_ids = {
                key for key, token_id in self._token_ids.items() if token_id in self._revoked_token_ids
            }

    def record_reports(self, reports: Iterable[ClientReport], now: float) -> None:
        times = self._check_in_times
        for report in reports:
            times[report.client_id] = now
            times.move_to_end(report.client_id)
            self._token_ids[report.client_id] = report.token_id
            if report.token_id in self._revoked_token_ids:
                self._tokenless_ids.add(report.client_id)
            else:
                self._tokenless_ids.discard(report.client_id)
            if is_unable_to_train(report.check_in):
                self._unable_ids.add(report.client_id)
            elif report.check_in.pending_bytes is not None:
                self._unable_ids.discard(report.client_id)
        while times and next(iter(times.values())) < now - _RETENTION_SECONDS:
            client_id, _ = times.popitem(last=False)
            self._unable_ids.discard(client_id)
            self._tokenless_ids.discard(client_id)
            del self._token_ids[client_id]
