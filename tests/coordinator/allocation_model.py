"""The real allocator and schedulers in virtual time, with model clients that have one trainer each."""

import functools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.coordinator.allocation.allocator import ClientAllocator
from fedlap.coordinator.scheduling.round_machine import ProgressReported, Reason
from fedlap.coordinator.scheduling.scheduler import CohortChange, Scheduler
from fedlap.coordinator.state.service_state import record_cohorts, record_version
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, JobRefusal, PaceReport
from fedlap.protocol.privacy import BudgetReport, PrivacyPolicy
from tests.coordinator.jobs import create_change, create_job, create_summary
from tests.support.masking import MaskedJob

TICK_SECONDS = 5
STEP_SECONDS = 20
FAULTS = ("load_error", "refused_update", "hung_load", "hung_step")
"""A hung call ends when its client leaves the job."""
FATAL_FAULTS = ("deadlocked_load", "deadlocked_step")
"""Such a call ends only with a restart of its client, which opens no other job until then."""
ENDLESS_ROUNDS = 10_000


@functools.cache
def create_private_masking():
    return MaskedJob(policy=PrivacyPolicy(min_sum_size=10), clients_per_round=10).masking


@dataclass
class ModelClient:
    index: int
    is_online: bool = True
    job: "ModelJob | None" = None
    """The job that it has opened last."""
    is_loaded: bool = False
    call: tuple | None = None
    """The round that it trains or None for a load, and the end time."""
    pace: PaceReport | None = None
    declined_job_ids: tuple = ()
    has_abandoned_call: bool = False
    """A private job's step is deadlocked. It then delivers zeros to private jobs, and loads no other."""


@dataclass
class ModelJob:
    """The part of JobRunner that connects a Scheduler to the allocator, without I/O."""

    fleet: "ModelFleet"
    job_id: str
    spec_fields: dict
    load_seconds: float = TICK_SECONDS
    client_load_seconds: dict = field(default_factory=dict)
    """By client id, instead of load_seconds."""
    step_seconds: float = STEP_SECONDS
    client_step_seconds: dict = field(default_factory=dict)
    faults: dict = field(default_factory=dict)
    """By client id."""
    download_seconds: float = 0
    """Precedes each load, and shows in the client's reports."""
    affordable_count: int | None = None
    """Makes the job private: the rounds that each client can pay for. A hung step then delivers zeros."""
    has_outage: bool = False

    def __post_init__(self):
        self.descriptor, self.record = create_job(self.job_id, **self.spec_fields)
        if self.affordable_count is not None:
            spec = self.descriptor.spec
            spec = replace(spec, fleet_size=max(len(self.fleet.clients), spec.clients_per_round))
            self.descriptor = replace(self.descriptor, spec=spec, masking=create_private_masking())
        self.min_count = self.descriptor.min_updates
        self.scheduler = Scheduler(self.descriptor, self.record, self.fleet.now, self.fleet.sample)
        self.invitations, self.get_demand = self.scheduler.invitations, self.scheduler.get_demand
        self.has_client, self.list_held_clients = (
            self.invitations.has_client,
            self.invitations.list_held_clients,
        )
        self.find_load_progress_time = self.invitations.find_load_progress_time
        self.member_ids, self._uninvited_ids = set(), set()
        self.withdrawn_ids, self.commit_times, self.update_counts = [], [], []
        self.delivered_ids, self.trained_rounds = defaultdict(set), defaultdict(list)
        self.lost_round_count = 0
        """The open rounds that a client began, and left because its invitation ended."""

    @property
    def is_finished(self):
        return len(self.commit_times) == self.descriptor.spec.rounds

    @property
    def client_count(self):
        """The clients that serve the job now, and will serve its next round."""
        return self.invitations.present_count

    def list_client_ids(self):
        return [client.client_id for client in self.list_held_clients()]

    def select_invited_ids(self, client_ids):
        return self.invitations.select_invited_ids(client_ids)

    def is_full(self, check_in):
        return self.invitations.is_full(check_in, self.fleet.now)

    def record_reports(self, reports, *, is_replacement=False):
        invited_ids = self.invitations.record_reports(reports, self.fleet.now, is_replacement=is_replacement)
        self.member_ids |= self._uninvited_ids.intersection(invited_ids)
        self._uninvited_ids -= self.member_ids
        return invited_ids

    def withdraw_client(self, client_id):
        self.invitations.withdraw_client(client_id)
        self._uninvited_ids |= {client_id} & self.member_ids
        self.member_ids.discard(client_id)
        self.withdrawn_ids.append(client_id)

    def create_budget(self, client_id):
        if self.affordable_count is None:
            return None
        rounds = self.trained_rounds[client_id]
        remaining_count = self.affordable_count - len(rounds)
        return BudgetReport(float(remaining_count), remaining_count, tuple(rounds[-2:]))

    def run_scheduler(self):
        now, scheduler = self.fleet.now, self.scheduler
        for item in scheduler.open_rounds:
            if len(self.delivered_ids[item.number]) != len(item.progress.delivered_ids):
                scheduler.record_progress(item, ProgressReported(set(self.delivered_ids[item.number])), now)
        scheduler.record_outage(Reason("outage", "") if self.has_outage else None, now)
        scheduler.refresh_plans(now)
        match scheduler.decide_action(now):
            case "seal":
                self._commit_round(scheduler.open_rounds[0])
            case CohortChange() as change:
                self._apply_record(record_cohorts(self.record, change.cohorts), change)

    def _commit_round(self, open_round):
        now, number, count = self.fleet.now, open_round.number, len(open_round.progress.delivered_ids)
        choose_surplus = functools.partial(self.fleet.allocator.choose_surplus, self.job_id, now)
        change = self.scheduler.plan_next_cohort(now, choose_surplus)
        summary = create_summary(
            number, committed_unix_seconds=now, assigned_count=len(open_round.client_ids), counted_count=count
        )
        record = record_cohorts(self.record, change.cohorts)
        self._apply_record(record_version(record, "", create_change(number, 0), [summary]), change, count)
        self.commit_times.append(now)
        self.update_counts.append(count)

    def _apply_record(self, record, change, update_count=0):
        self.record = record
        self.scheduler.apply_record(record, self.fleet.now, change.released_ids, [20] * update_count)
        member_ids = {key for cohort in record.cohorts for key in cohort.client_ids}
        self._uninvited_ids &= member_ids
        self.member_ids = member_ids - self._uninvited_ids


class ModelFleet:
    def __init__(self, client_count, generator, check_ins_per_tick=None):
        self.clients = {f"client-{index}": ModelClient(index) for index in range(client_count)}
        self.allocator, self.sample, self.now = ClientAllocator(), FleetSample(), 0.0
        self.jobs, self.intermittent_ids = {}, []
        self._generator, self._check_ins_per_tick = generator, check_ins_per_tick

    def add_job(self, min_count, cohort_size, round_count=ENDLESS_ROUNDS, **fields):
        """`fields` are those of ModelJob and JobSpec."""
        model_fields = {key: fields.pop(key) for key in fields.keys() & ModelJob.__dataclass_fields__}
        fields |= {"min_updates": min_count, "clients_per_round": cohort_size, "rounds": round_count}
        job = ModelJob(self, f"job-{len(self.jobs)}", fields, **model_fields)
        self.jobs[job.job_id] = job
        self.allocator.add_job(job.descriptor, len(self.jobs), job, self.now)
        return job

    def restart_client(self, client_id, is_online=True):
        self.clients[client_id] = ModelClient(self.clients[client_id].index, is_online)

    def run_until(self, is_done, timeout_seconds):
        """Return whether `is_done()` became true."""
        end_time = self.now + timeout_seconds
        while self.now < end_time and not is_done():
            self._run_tick()
        return bool(is_done())

    def run_for(self, seconds):
        self.run_until(lambda: False, seconds)

    def _run_tick(self):
        self.now += TICK_SECONDS
        for key in self.intermittent_ids:
            if self._generator.random() < 0.01:
                self.restart_client(key, not self.clients[key].is_online)
        jobs = [job for job in self.jobs.values() if not job.is_finished]
        invitations = [(key, job) for job in jobs for key in job.member_ids.union(job.list_client_ids())]
        assert set(Counter(key for key, _ in invitations).values()) <= {1}
        job_reports, idle_ids = defaultdict(list), []
        for key, client in self.clients.items():
            job = self.jobs.get(self.allocator.find_job_id(key))
            if not client.is_online or (client.call and client.job is not job and not self._end_call(key)):
                continue
            if job is None or not self._run_client(key, client, job):
                idle_ids.append(key)
            else:
                job_reports[job.job_id].append(ClientReport(key, self._create_check_in(key), True))
        self._generator.shuffle(idle_ids)
        first_contacts = []
        for key in idle_ids[: self._check_ins_per_tick]:
            report = ClientReport(key, self._create_check_in(key))
            (job_reports[report.check_in.job_id] if report.check_in.job_id else first_contacts).append(report)
        self.allocator.route_reports(job_reports, first_contacts)
        for job in jobs:
            job.run_scheduler()
            if job.is_finished:
                self.allocator.remove_job(job.job_id)
        self.allocator.update_states(self.now)

    def _end_call(self, key):
        """Cancel the call of a client that has left its job. Return whether the client can check in."""
        client = self.clients[key]
        number, end_time = client.call
        fault = client.job.faults.get(key)
        is_cancellable = fault in FAULTS or client.has_abandoned_call
        if end_time > self.now and not is_cancellable and (number is None or end_time == math.inf):
            return False
        client.job.lost_round_count += (number or 0) > len(client.job.commit_times) and end_time > self.now
        client.call = None
        return True

    def _create_check_in(self, key):
        client = self.clients[key]
        job, attributes = client.job, {"index": str(client.index)}
        if job is None:
            return CheckIn(attributes=attributes, declined_job_ids=client.declined_job_ids)
        is_declined, loading_bytes = job.job_id in client.declined_job_ids, None
        if client.call and not client.is_loaded and job.download_seconds:
            loading_bytes = int(max(client.call[1] - job.load_seconds - self.now, 0))
        return CheckIn(
            job.job_id,
            len(job.commit_times),
            pending_bytes=0 if client.is_loaded else None,
            loading_bytes=loading_bytes,
            is_available=not is_declined,
            refusal=JobRefusal("policy" if client.is_loaded else "load_error") if is_declined else None,
            contributed_rounds=len(job.trained_rounds[key]),
            budget=job.create_budget(key),
            pace=client.pace,
            upload_bytes_per_second=1e7,
            download_bytes_per_second=1e7,
            attributes=attributes,
            declined_job_ids=tuple(item for item in client.declined_job_ids if item != job.job_id),
        )

    def _run_client(self, key, client, job):
        """Return whether the client accepts its invitation."""
        fault = job.faults.get(key)
        if job.job_id in client.declined_job_ids:
            return False
        if client.job is not job:
            client.job, client.is_loaded, client.pace = job, False, None
        if client.call and client.call[1] <= self.now:
            number, client.call, client.is_loaded = client.call[0], None, True
            if number is not None:
                job.trained_rounds[key].append(number)
                if fault != "refused_update" and not job.has_outage:
                    job.delivered_ids[number].add(key)
        if client.call:
            return True
        if not client.is_loaded and fault == "load_error":
            client.declined_job_ids += (job.job_id,)
        elif not client.is_loaded:
            seconds = job.download_seconds + job.client_load_seconds.get(key, job.load_seconds)
            is_hung = fault in ("hung_load", "deadlocked_load")
            is_hung |= client.has_abandoned_call and job.affordable_count is None
            client.call = None, math.inf if is_hung else self.now + seconds
        elif numbers := [
            item.number
            for item in job.scheduler.open_rounds
            if item.number not in job.trained_rounds[key][-2:] and key in item.client_ids
        ]:
            self._start_round(key, client, job, numbers[0])
        return True

    def _start_round(self, key, client, job, number):
        seconds = job.client_step_seconds.get(key, job.step_seconds)
        if len(job.trained_rounds[key]) == job.affordable_count:
            client.declined_job_ids += (job.job_id,)
        elif job.faults.get(key) in ("hung_step", "deadlocked_step") and job.affordable_count is None:
            client.call = number, math.inf
        else:
            client.has_abandoned_call |= job.faults.get(key) == "deadlocked_step"
            # A client without a schedule has no pace until its first step ends.
            has_pace = job.trained_rounds[key] or seconds <= STEP_SECONDS or job.affordable_count is not None
            client.call, client.pace = (number, self.now + seconds), PaceReport(number, seconds)
            client.pace = client.pace if has_pace else None
