"""The real allocator in virtual time, between simplified schedulers and clients with one trainer each."""

import math
from collections import Counter
from dataclasses import dataclass, field
from statistics import median

from msgspec.structs import replace

from fedlap.coordinator.allocator import ClientAllocator, JobDemand
from fedlap.coordinator.lease import JobActivity
from fedlap.coordinator.scheduling.client_registry import InvitedClient
from fedlap.coordinator.scheduling.selection import count_required_clients
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, PaceReport

TICK_SECONDS = 5
TIMEOUT_SECONDS = 30
STALL_SECONDS = 15
ABSENCE_SECONDS = 40
FAULTS = ("load_error", "refused_update", "hung_load", "hung_step")
"""A hung call ends when its client leaves the job."""
FATAL_FAULTS = ("deadlocked_load", "deadlocked_step")
"""Such a call ends only with a restart of its client."""


@dataclass
class ModelClient:
    index: int
    is_online: bool = True
    loaded_job_id: str | None = None
    declined_job_ids: tuple = ()
    call: tuple | None = None
    """The job, the version that is trained or None for a load, and the end time."""
    trained_round: tuple | None = None

    def is_unloading(self, holder, now):
        """A client that has left a job during a deadlocked call or a blocking load sends no check-in."""
        call_job, version, end_time = self.call or (holder, None, now)
        is_deadlocked = self.call and call_job.faults.get(f"client-{self.index}") in FATAL_FAULTS
        is_blocking = is_deadlocked or (self.call and call_job.has_blocking_load and version is None)
        return is_blocking and call_job is not holder and now < end_time

    def create_check_in(self, job_id=None):
        return CheckIn(
            job_id,
            pending_bytes=0 if job_id and self.loaded_job_id == job_id else None,
            attributes={"index": str(self.index)},
            declined_job_ids=self.declined_job_ids,
        )


@dataclass
class ModelJob:
    fleet: "ModelFleet"
    job_id: str
    min_count: int
    cohort_size: int
    priority: float = 1
    eligibility: dict = field(default_factory=dict)
    round_count: float = math.inf
    load_seconds: float = TICK_SECONDS
    client_load_seconds: dict = field(default_factory=dict)
    """By client id, instead of load_seconds."""
    step_seconds: float = TICK_SECONDS
    client_step_seconds: dict = field(default_factory=dict)
    """By client id, instead of step_seconds."""
    is_evaluation: bool = False
    has_blocking_load: bool = False
    absence_seconds: float = ABSENCE_SECONDS
    faults: dict = field(default_factory=dict)
    """By client id."""

    def __post_init__(self):
        self.submitted_at, self.commit_times = self.fleet.now, []
        self.clients, self.member_ids, self.standby_ids, self.delivered_ids = {}, set(), set(), set()
        self.is_round_open = False

    def list_ready_ids(self):
        return [
            key
            for key, client in self.clients.items()
            if client.report.pending_bytes is not None and self.is_active(client)
        ]

    def is_active(self, client):
        return self.fleet.now <= min(client.present_until, client.progress_at + STALL_SECONDS)

    def get_demand(self):
        present_clients = [item for item in self.clients.values() if self.fleet.now <= item.present_until]
        ready_ids = set(self.list_ready_ids())
        activity = JobActivity(
            timeout_seconds=TIMEOUT_SECONDS,
            latest_version=len(self.commit_times),
            completed_step_count=len(self.delivered_ids),
            lagging_clients=[item for item in present_clients if item.client_id not in ready_ids],
            load_seconds=median([self.clients[key].load_seconds or 0 for key in ready_ids] or [0]),
            has_finished_client=bool(ready_ids & self.delivered_ids if self.is_round_open else ready_ids),
            is_evaluation=self.is_evaluation,
        )
        return JobDemand(
            submitted_at=self.submitted_at,
            priority=self.priority,
            eligibility=self.eligibility,
            min_count=self.min_count,
            cohort_size=self.cohort_size,
            period_seconds=0,
            activity=activity,
            absent_count=len(self.clients) - len(present_clients),
        )

    def record_reports(self, reports):
        now = self.fleet.now
        for report in reports:
            has_vacancy = sum(map(self.is_active, self.clients.values())) < count_required_clients(
                self.cohort_size
            )
            if has_vacancy or report.client_id in self.standby_ids:
                client = InvitedClient(report.client_id, report.check_in, now, now + TICK_SECONDS, now, now)
                self.clients.setdefault(report.client_id, client)
        return [report.client_id for report in reports if report.client_id in self.clients]

    def withdraw_client(self, client_id):
        self.clients.pop(client_id, None)

    def set_standby_ids(self, client_ids):
        self.standby_ids = client_ids

    def announce_change(self):
        pass

    def run_round(self):
        now, ready_ids = self.fleet.now, self.list_ready_ids()
        self.is_round_open |= len(ready_ids) >= self.min_count
        for key, client in list(self.clients.items()):
            if key in self.delivered_ids or (key in ready_ids and not self.is_round_open):
                client.progress_at = now
            if now > client.present_until + self.absence_seconds:
                del self.clients[key]
        if len(self.delivered_ids) >= self.min_count:
            if len(ready_ids) >= self.cohort_size:
                retained_ids = {*ready_ids[: count_required_clients(self.cohort_size)], *self.standby_ids}
                self.clients = {
                    key: client
                    for key, client in self.clients.items()
                    if key in retained_ids or (key not in ready_ids and self.is_active(client))
                }
            self.commit_times.append(now)
            self.delivered_ids = set()


class ModelFleet:
    def __init__(self, client_count, generator):
        self.clients = {f"client-{index}": ModelClient(index) for index in range(client_count)}
        self.allocator, self.jobs, self.now = ClientAllocator(), {}, 0.0
        self.intermittent_ids = []
        self._generator = generator

    def add_job(self, **fields):
        job = ModelJob(self, f"job-{len(self.jobs)}", **fields)
        self.jobs[job.job_id] = job
        self.allocator.add_job(job.job_id, job, self.now)
        return job

    def run_until(self, is_done, timeout_seconds):
        """Return whether `is_done()` became true."""
        end_time = self.now + timeout_seconds
        while self.now < end_time and not is_done():
            self._run_tick()
        return is_done()

    def run_for(self, seconds):
        self.run_until(lambda: False, seconds)

    def _run_tick(self):
        self.now += TICK_SECONDS
        for key in self.intermittent_ids:
            if self._generator.random() < 0.03:
                self.clients[key] = ModelClient(self.clients[key].index, not self.clients[key].is_online)
        holders, idle_reports = {key: job for job in self.jobs.values() for key in job.clients}, []
        for key, client in self.clients.items():
            if client.is_unloading(holders.get(key), self.now):
                continue
            if client.is_online and key in holders:
                self._run_client(key, client, holders[key])
            elif client.is_online:
                idle_reports.append(ClientReport(key, client.create_check_in()))
        for job in self.jobs.values():
            job.run_round()
            if len(job.commit_times) >= job.round_count:
                self.allocator.remove_job(job.job_id)
                job.clients = {}
        self._generator.shuffle(idle_reports)
        self.allocator.route_reports({}, idle_reports, self.now)
        self.allocator.rebalance_clients(self.now)
        invitation_counts = Counter(key for job in self.jobs.values() for key in job.clients)
        assert set(invitation_counts.values()) <= {1}

    def _run_client(self, key, client, job):
        invited, fault = job.clients[key], job.faults.get(key)
        if client.call:
            call_job, version, end_time = client.call
            is_cancelled = call_job is not job and call_job.faults.get(key) in ("hung_load", "hung_step")
            if is_cancelled or self.now >= end_time:
                client.call = None
            if self.now >= end_time and version is None:
                client.loaded_job_id = call_job.job_id
            elif self.now >= end_time and call_job is job:
                client.trained_round = job.job_id, version
                if fault != "refused_update" and version == len(job.commit_times):
                    job.delivered_ids.add(key)
                    invited.record_delivery(version + 1, TICK_SECONDS)
                    invited.progress_at = self.now
        check_in = client.create_check_in(job.job_id)
        if client.trained_round and client.trained_round[0] == job.job_id:
            check_in = replace(check_in, pace=PaceReport(client.trained_round[1] + 1, TICK_SECONDS))
        invited.record_report(check_in, self.now, TICK_SECONDS)
        if client.call:
            return
        if client.loaded_job_id != job.job_id and fault == "load_error":
            client.declined_job_ids += (job.job_id,)
            job.withdraw_client(key)
        elif client.loaded_job_id != job.job_id:
            load_seconds = job.client_load_seconds.get(key, job.load_seconds)
            seconds = math.inf if fault in ("hung_load", "deadlocked_load") else load_seconds
            client.call, client.loaded_job_id, client.trained_round = (
                (job, None, self.now + seconds),
                None,
                None,
            )
        elif job.is_round_open and client.trained_round != (job.job_id, len(job.commit_times)):
            step_seconds = job.client_step_seconds.get(key, job.step_seconds)
            seconds = math.inf if fault in ("hung_step", "deadlocked_step") else step_seconds
            client.call = job, len(job.commit_times), self.now + seconds


def run_three_slow_jobs(generator, load_seconds):
    """Return whether all commit within three loads. A moved client is absent until its previous load ends."""
    min_count, jobs = generator.randint(2, 5), []
    fleet = ModelFleet(3 * min_count, generator)
    fields = {"load_seconds": load_seconds, "has_blocking_load": True, "absence_seconds": 80}
    for _ in range(3):
        jobs.append(fleet.add_job(min_count=min_count, cohort_size=3 * min_count, **fields))
        fleet.run_for(10)
    return fleet.run_until(lambda: all(job.commit_times for job in jobs), 3 * load_seconds + 60)
