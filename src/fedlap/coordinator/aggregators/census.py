"""The clients that have checked in during this term, with or without a job. No I/O."""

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
    return not check_in.has_examples or (
        refusal is not None and (refusal.reason != "policy" or check_in.budget is None)
    )


class ClientCensus:
    def __init__(self) -> None:
        self._check_in_times: OrderedDict[str, float] = OrderedDict()
        """By client, oldest first."""
        self._unable_ids: set[str] = set()
        """They were unable to train a job, and have loaded no model since."""
        self._revocation_count = 0
        self._revoked_ids: set[str] = set()
        """The subjects among the first _revocation_count revocations."""

    @property
    def present_count(self) -> int:
        return len(self._check_in_times) - len(self._unable_ids)

    def get_revoked_ids(self, state: ServiceState) -> Set[str]:
        """Return the revoked subjects. The set only grows."""
        for entry in state.revocations[self._revocation_count :]:
            kind, _, subject = entry.partition(":")
            if kind == "subject":
                self._revoked_ids.add(subject)
        self._revocation_count = len(state.revocations)
        return self._revoked_ids

    def count_valid_clients(self, state: ServiceState, unix_seconds: float) -> int:
        """Return the unrevoked clients that have checked in, with this leader or at a recent commit.

        A stored count has no ids, so every subject that was revoked later reduces it.
        """
        revoked_ids = self.get_revoked_ids(state)
        stored_counts = [
            job.present_count - (len(revoked_ids) - job.uncounted_revoked_count)
            for job in state.jobs
            if job.history and job.history[-1].committed_unix_seconds > unix_seconds - _RETENTION_SECONDS
        ]
        return max([self.present_count - self._count_present_clients(revoked_ids), *stored_counts])

    def update_stored_count(self, job: JobRecord, state: ServiceState) -> JobRecord:
        """Return `job` with this leader's present_count, unless the stored one is higher."""
        if self.present_count < job.present_count:
            return job
        revoked_ids = self.get_revoked_ids(state)
        uncounted_count = len(revoked_ids) - self._count_present_clients(revoked_ids)
        return replace(job, present_count=self.present_count, uncounted_revoked_count=uncounted_count)

    def _count_present_clients(self, client_ids: Set[str]) -> int:
        return len((self._check_in_times.keys() & client_ids) - self._unable_ids)

    def record_reports(self, reports: Iterable[ClientReport], now: float) -> None:
        times = self._check_in_times
        for report in reports:
            times[report.client_id] = now
            times.move_to_end(report.client_id)
            if is_unable_to_train(report.check_in):
                self._unable_ids.add(report.client_id)
            elif report.check_in.pending_bytes is not None:
                self._unable_ids.discard(report.client_id)
        while times and next(iter(times.values())) < now - _RETENTION_SECONDS:
            self._unable_ids.discard(times.popitem(last=False)[0])
