"""The announced jobs, the job to which each client is invited, and the reports for the leader. No I/O."""

import collections
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from fedlap.aggregator.catalog import JobCatalog
from fedlap.aggregator.check_in.replies import ReplyBuilder
from fedlap.protocol.announcements import Announcement, CheckInUpdate, ClientReport

# Beyond this many undecided clients per batch, further ones are refused without asking the leader.
_MAX_CANDIDATE_COUNT = 5000


class _Entry(NamedTuple):
    job_id: str | None
    report: ClientReport
    reported_at: float


class Invitations:
    def __init__(self) -> None:
        self.announcement: Announcement | None = None
        """The latest one."""
        self.jobs: dict[str, ReplyBuilder] = {}
        """In the order in which their entries have changed."""
        self.confirmation_counts: collections.Counter[str] = collections.Counter()
        """By job, the exchanges with the leader that made its current entry."""
        self.unadopted_job_ids: frozenset[str] = frozenset()
        self._new_job_ids: dict[str, str] = {}
        """By client, the job that has invited it since that job's entry."""
        self._new_reports: dict[str, _Entry] = {}
        self._latest_reports: dict[str, _Entry] = {}
        """For the next leader: those of the invited clients."""
        self._candidate_count = 0

    def find_job(self, client_id: str) -> ReplyBuilder | None:
        """If several jobs have invited the client, the latest news applies."""
        if job_id := self._new_job_ids.get(client_id):
            return self.jobs[job_id]
        for replies in reversed(self.jobs.values()):
            if replies.is_invited(client_id):
                return replies
        return None

    def release_client(self, client_id: str) -> None:
        self._new_job_ids.pop(client_id, None)
        self._latest_reports.pop(client_id, None)
        while replies := self.find_job(client_id):
            replies.released_ids.add(client_id)

    def add_report(self, job_id: str | None, report: ClientReport, now: float) -> bool:
        """Return False if the batch is full."""
        if not report.is_invited and report.client_id not in self._new_reports:
            if self._candidate_count >= _MAX_CANDIDATE_COUNT:
                return False
            self._candidate_count += 1
        entry = self._new_reports[report.client_id] = _Entry(job_id, report, now)
        if report.is_invited:
            self._latest_reports[report.client_id] = entry
        return True

    def apply_update(
        self, update: CheckInUpdate, epoch: int, catalogs: Mapping[str, JobCatalog], received_at: float
    ) -> set[str]:
        """Return the jobs whose entry has changed. `catalogs` are the loaded jobs of the view."""
        changed_ids = self.jobs.keys() - catalogs.keys()
        for job_id in changed_ids:
            del self.jobs[job_id], self.confirmation_counts[job_id]
        if update.announcement is not None:
            changed_ids |= self._adopt_announcement(update.announcement, catalogs, received_at)
        for job_id, replies in self.jobs.items():
            # A leader that takes over after a job's end announces no entry for it.
            if catalogs[job_id].is_complete and replies.job.state != "ended":
                replies.job = replace(replies.job, state="ended", rounds=())
                changed_ids.add(job_id)
        if changed_ids:
            self._new_job_ids = {
                key: job_id
                for key, job_id in self._new_job_ids.items()
                if job_id not in changed_ids and not any(self._is_invited(key, item) for item in changed_ids)
            }
        for job_id, replies in self.jobs.items():
            if job_id not in self.unadopted_job_ids:
                self.confirmation_counts[job_id] += replies.epoch == epoch
            if replies.job.state == "running":
                self._new_job_ids |= dict.fromkeys(update.invited_ids.get(job_id, ()), job_id)
        if changed_ids:
            self._latest_reports = {
                key: entry
                for key, entry in self._latest_reports.items()
                if entry.job_id not in changed_ids
                or key in self._new_job_ids
                or self._is_invited(key, entry.job_id)
            }
        return changed_ids

    def pop_reports(self, epoch: int, is_takeover: bool, now: float) -> dict[str | None, list[ClientReport]]:
        """Return the batch by job id, with the first contacts under None."""
        entries, self._new_reports, self._candidate_count = self._new_reports, {}, 0
        for client_id, entry in self._latest_reports.items() if is_takeover else ():
            if (replies := self.find_job(client_id)) and replies.epoch < epoch:
                is_inherited = entry.job_id == replies.job_id
                entries[client_id] = entry._replace(report=replace(entry.report, is_inherited=is_inherited))
        reports: dict[str | None, list[ClientReport]] = {}
        for job_id, report, reported_at in entries.values():
            reports.setdefault(job_id, []).append(replace(report, age_seconds=round(now - reported_at, 3)))
        return reports

    def _is_invited(self, client_id: str, job_id: str | None) -> bool:
        """Return whether the job's entry invites the client."""
        return job_id in self.jobs and self.jobs[job_id].is_invited(client_id)

    def _adopt_announcement(
        self, announcement: Announcement, catalogs: Mapping[str, JobCatalog], received_at: float
    ) -> set[str]:
        """An entry needs the view of its version, so that clients can download what they hear of."""
        self.announcement, changed_ids, unadopted_ids = announcement, set(), set()
        for job_id, entry in sorted(announcement.jobs.items(), key=lambda item: item[1].number):
            previous, epoch = self.jobs.get(job_id), announcement.position.epoch
            known_number = previous.number if previous and previous.epoch == epoch else None
            if job_id not in catalogs or catalogs[job_id].chain.latest_version < entry.latest_version:
                unadopted_ids.add(job_id)
            elif known_number == (entry.number or announcement.number):
                continue  # The leader did not get the previous reply.
            elif entry.base_number in (0, known_number):
                self.jobs.pop(job_id, None)
                self.jobs[job_id] = ReplyBuilder(announcement, catalogs[job_id].chain, received_at, previous)
                changed_ids.add(job_id)
            else:
                unadopted_ids.add(job_id)
        self.unadopted_job_ids = frozenset(unadopted_ids)
        for job_id, replies in self.jobs.items():
            # An outdated entry keeps its position, so that clients can tell it from a current one.
            if job_id not in self.unadopted_job_ids and replies.epoch == announcement.position.epoch:
                replies.adopt_header(announcement)
        return changed_ids
