from msgspec.structs import replace

from fedlap.coordinator.scheduling.client_table import ClientState
from fedlap.coordinator.scheduling.round_machine import ProgressReported
from fedlap.coordinator.scheduling.scheduler import CohortChange, Scheduler
from fedlap.coordinator.state.service_state import record_cohorts, record_version
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, PaceReport
from tests.coordinator.jobs import create_change, create_job, create_summary

TRAIN_SECONDS = 4.0


class ScheduledFleet:
    """Drives a Scheduler with equal clients that are always caught up."""

    def __init__(self, population, **settings):
        self.descriptor, self.job = create_job(**settings)
        self.scheduler = Scheduler(self.descriptor, self.job, 0.0)
        self.contributions = {f"client-{index}": 0 for index in range(population)}
        self.now = 0.0
        self.cohorts = []
        while not self.job.cohorts:
            self.advance_time(1.0)
            self.record_change(self.scheduler.decide_action(self.now))

    def create_check_in(self, client_id):
        return CheckIn(
            "job",
            self.job.latest_version,
            0,
            contributed_rounds=self.contributions.get(client_id, 0),
            pace=PaceReport(self.job.cohorts[0].round, TRAIN_SECONDS) if self.job.cohorts else None,
            upload_bytes_per_second=5e5,
            download_bytes_per_second=5e5,
        )

    def send_reports(self, check_ins):
        """Return the clients that are newly invited."""
        clients = self.scheduler.invitations.clients
        reports = [ClientReport(key, check_in, key in clients) for key, check_in in check_ins.items()]
        return self.scheduler.invitations.record_reports(reports, self.now)

    def list_ready_ids(self):
        clients = self.scheduler.invitations.clients
        return clients.list_ids(clients.list_rows(ClientState.READY))

    def classify_clients(self, patch_size_bytes):
        invitations = self.scheduler.invitations
        return dict(
            zip(invitations.clients, invitations.classify_clients(patch_size_bytes, self.now), strict=True)
        )

    def check_in_clients(self, client_ids):
        return self.send_reports({client_id: self.create_check_in(client_id) for client_id in client_ids})

    def advance_time(self, seconds, absent_ids=()):
        self.now += seconds
        client_ids = dict.fromkeys([*self.scheduler.invitations.clients, *self.contributions])
        for _ in range(2):
            self.check_in_clients([client_id for client_id in client_ids if client_id not in absent_ids])
            self.now += 0.5
            self.scheduler.refresh_plans(self.now)

    def record_change(self, change):
        if isinstance(change, CohortChange):
            self.cohorts += [set(cohort.client_ids) for cohort in change.cohorts]
            self.job = record_cohorts(self.job, change.cohorts)
            self.scheduler.apply_record(self.job, self.now, change.released_ids)

    def commit_round(self, absent_ids=(), failing_ids=(), is_immediate=False):
        open_round = self.scheduler.open_rounds[0]
        counted_ids = set(open_round.client_ids) - {*absent_ids, *failing_ids}
        self.scheduler.record_progress(open_round, ProgressReported(counted_ids), self.now)
        for client_id in counted_ids:
            self.contributions[client_id] = self.contributions.get(client_id, 0) + 1
        if not is_immediate:
            self.advance_time(TRAIN_SECONDS - 1, absent_ids)
        summary = create_summary(
            open_round.number,
            committed_unix_seconds=self.now,
            assigned_count=len(open_round.client_ids),
            counted_count=len(counted_ids),
        )
        change = self.scheduler.plan_next_cohort(self.now)
        self.cohorts += [set(cohort.client_ids) for cohort in change.cohorts]
        timing = replace(self.job.timing, block_seconds=self.scheduler.estimator.median_block_seconds)
        self.job = record_cohorts(replace(self.job, timing=timing), change.cohorts)
        self.job = record_version(self.job, "manifest", create_change(open_round.number, 0), [summary])
        self.scheduler.apply_record(self.job, self.now, change.released_ids, [20] * len(counted_ids))
