"""The service in virtual time: the real scheduler, with modelled commits, announcements and faults."""

import math
import random
from collections import defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregator.check_in.retry_schedule import RetrySchedule
from fedlap.coordinator.scheduling.round_machine import ProgressReported
from fedlap.coordinator.scheduling.scheduler import CohortChange, Scheduler
from fedlap.coordinator.state.service_state import TimingHints, record_cohorts, record_version
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import LinkRates
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.simulation.fleet_model.client import Client
from fedlap.simulation.fleet_model.clock import Clock, ServerCapacity
from fedlap.simulation.fleet_model.figures import Figures
from fedlap.simulation.fleet_model.jobs import create_change, create_plan, create_record, create_summary
from fedlap.simulation.scenario import Scenario

_TICKS_PER_ROUND = 40
_MAX_PERIODS_PER_ROUND = 30


@dataclass(frozen=True, kw_only=True)
class Assumptions:
    """What a scenario does not state. The defaults follow runs of `fedlap simulate`."""

    patch_bits: float = 3.0
    """Per trained value."""
    jump_exponent: float = 0.1
    """A jump over n passes is n ** this times as large as a patch."""
    latency_seconds: float = 0.02
    install_seconds: float = 0.0
    """The mean time that a client needs for a version besides the transfer."""
    commit_seconds: float = 0.15
    commit_seconds_per_parameter: float = 1e-7
    commit_seconds_per_client: float = 2e-4
    encode_seconds_per_parameter: float = 1e-8
    failover_seconds: float = 2.0
    server_bytes_per_second: float = math.inf
    block_cost_spread: float = 1.0
    """The slowest block's training time / the fastest one's."""
    never_loading_share: float = 0.0
    work_ratio: float = 1.0
    """The median phone's time for local_steps / train_seconds. Only a job's round_seconds separates them."""


@dataclass
class RoundTerms:
    block: int
    client_ids: set[str] = field(default_factory=set)
    assigned_ids: frozenset[str] = frozenset()
    """Includes the members that were replaced."""
    deadline: float = math.inf
    transfer_seconds: float | None = None
    max_stripes: int | None = None


class Service:
    def __init__(
        self, scenario: Scenario, assumptions: Assumptions, descriptor: JobDescriptor | None = None
    ) -> None:
        """`descriptor` replaces the scenario's job."""
        self.scenario, self._assumptions = scenario, assumptions
        self.clock, self.random, self.figures = Clock(), random.Random(scenario.seed), Figures()
        plan, scenario_descriptor = create_plan(scenario, assumptions.block_cost_spread)
        self.descriptor = descriptor or scenario_descriptor
        self.block_seconds, self.job = plan.block_train_seconds, create_record(self.descriptor)
        self.scheme = MaskedScheme(self.descriptor, "0" * 64)
        parameter_count = scenario.model.block_parameters
        trained_share = self.descriptor.stripe_count / STRIPE_COUNT
        self.patch_bytes = assumptions.patch_bits * trained_share * parameter_count / 8
        if self.descriptor.spec.download == "raw":
            self.patch_bytes = 2 * parameter_count
        self.work_ratio = assumptions.work_ratio
        self.encode_seconds = assumptions.encode_seconds_per_parameter * parameter_count
        self.latency_seconds = assumptions.latency_seconds
        self.availability = scenario.fleet.create_availability_model()
        self.arrival_seconds = scenario.fleet.population / 200
        self._capacity = ServerCapacity(assumptions.server_bytes_per_second)
        self._schedules = {False: RetrySchedule(), True: RetrySchedule()}
        self._reports: dict[str, Client] = {}
        self._next_report_at = 0.0
        self.fleet_rates: LinkRates | None = None
        self.rounds: dict[int, RoundTerms] = {}
        self.updates: defaultdict[int, dict[str, tuple[int, int]]] = defaultdict(dict)
        self.uploading: defaultdict[int, dict[str, int]] = defaultdict(dict)
        self.connected: dict[str, Client] = {}
        self.fleet_sample = FleetSample()
        """The aggregators keep it through a failover."""
        self.scheduler = Scheduler(self.descriptor, self.job, 0.0, self.fleet_sample)
        self.clients = {
            profile.client_id: Client(self, profile, self.random.random() >= assumptions.never_loading_share)
            for profile in plan.create_phone_profiles()
        }

    def run_job(self) -> Figures:
        """Follow JobRunner. Give up if the job makes no progress."""
        while self.job.phase == "running":
            idle_seconds = self.clock.now - max([self.arrival_seconds + 60, *self.figures.commit_times[-1:]])
            if idle_seconds > _MAX_PERIODS_PER_ROUND * self.scenario.fleet.train_seconds:
                break
            self._advance_time(self.scenario.fleet.train_seconds / _TICKS_PER_ROUND)
            scheduler, now = self.scheduler, self.clock.now
            if not scheduler.open_rounds:
                self.figures.start_time = now
            match scheduler.decide_action(now):
                case "seal":
                    self._commit_round()
                case "announce":
                    self._announce_change()
                case CohortChange() as change:
                    self._record_cohorts(change)
        self.figures.end_time = self.clock.now + self.patch_bytes / self.figures.get_median_rate(self.clients)
        return self.figures

    def report_client(self, client: Client) -> None:
        self._reports[client.client_id] = client

    def compute_catch_up_bytes(self, missed_count: int) -> float:
        block_count = self.scenario.model.block_count
        if self.descriptor.spec.download == "raw":
            return self.patch_bytes * min(missed_count, block_count)
        jump_patches = block_count * (missed_count / block_count) ** self._assumptions.jump_exponent
        return self.patch_bytes * min(missed_count, jump_patches)

    def compute_transfer_seconds(self, size_bytes: float, link_rate: float) -> float:
        seconds = self._capacity.compute_transfer_seconds(size_bytes, link_rate, self.clock.now)
        return self.latency_seconds + seconds * self.random.lognormvariate(0.02, 0.03)

    def draw_install_seconds(self) -> float:
        seconds = self._assumptions.install_seconds
        return seconds and seconds * self.random.uniform(0.5, 1.5)

    def get_update_size(self, block: int, width: int) -> int:
        return self.scheme.compute_update_size(self.descriptor.layout.blocks[block].parameter_count, width)

    def _advance_time(self, seconds: float) -> None:
        self.clock.run_until(self.clock.now + seconds)
        scheduler, now = self.scheduler, self.clock.now
        if now >= self._next_report_at:
            self._collect_reports()
        self._exchange_reports()
        for open_round in scheduler.open_rounds:
            updates, active_count = self.updates[open_round.number], len(self.uploading[open_round.number])
            progress = open_round.progress
            if (len(updates), active_count) != (len(progress.delivered_ids), progress.active_upload_count):
                scheduler.record_progress(open_round, ProgressReported(set(updates), active_count), now)
        if scheduler.refresh_plans(now):
            self._announce_change()

    def _collect_reports(self) -> None:
        self._next_report_at = self.clock.now + self.scheduler.invitations.report_interval_seconds
        for client in self.connected.values():
            client.send_report()

    def _exchange_reports(self, is_inherited: bool = False) -> None:
        clients, self._reports = self._reports, {}
        reports = [
            ClientReport(
                key, client.create_check_in(), client.is_invited, 0.0, is_inherited and client.is_invited
            )
            for key, client in clients.items()
            if not client.is_stopped
        ]
        invited_ids = set(self.scheduler.invitations.record_reports(reports, self.clock.now))
        for report in reports:
            if not report.is_invited and report.check_in.is_available:
                client = clients[report.client_id]
                if report.client_id in invited_ids:
                    client.accept_invitation()
                    client.send_report()
                else:
                    self._release_client(client)

    def _release_client(self, client: Client) -> None:
        rate = (
            self.scheduler.invitations.idle_check_ins_per_second or 100.0 * self.scenario.cluster.aggregators
        )
        schedule = self._schedules[client.contributed_rounds > 0]
        client.release_invitation(schedule.assign_retry_seconds(rate, self.clock.now, client.client_id))

    def _announce_change(self) -> None:
        scheduler, rounds = self.scheduler, {}
        invited_ids = set(scheduler.invitations.clients)
        for open_round in scheduler.open_rounds:
            rounds[open_round.number] = terms = self.rounds.get(open_round.number) or RoundTerms(
                open_round.block
            )
            terms.client_ids, terms.deadline = set(open_round.client_ids), open_round.deadline or math.inf
            terms.transfer_seconds = open_round.transfer_seconds
            terms.max_stripes = open_round.plan.max_stripes if open_round.plan else None
            invited_ids |= terms.client_ids
            terms.assigned_ids |= terms.client_ids
            self.figures.max_cohort_size = max(self.figures.max_cohort_size, len(terms.assigned_ids))
        self.rounds, self.fleet_rates = rounds, scheduler.plan.rates if scheduler.plan else None
        for client in list(self.connected.values()):
            if client.client_id in invited_ids:
                client.accept_invitation()
            else:
                self._release_client(client)
        self._collect_reports()

    def _record_cohorts(self, change: CohortChange) -> None:
        self.job = record_cohorts(self.job, change.cohorts)
        self.scheduler.apply_record(self.job, self.clock.now, change.released_ids)
        self._announce_change()

    def _commit_round(self) -> None:
        number, assumptions = self.scheduler.open_rounds[0].number, self._assumptions
        end_time = self.scheduler.open_rounds[0].get_end_time(self.clock.now)
        updates = dict(self.updates[number])
        seconds = assumptions.commit_seconds + assumptions.commit_seconds_per_client * len(updates)
        seconds += assumptions.commit_seconds_per_parameter * self.scenario.model.block_parameters
        self._advance_time(seconds * self.random.lognormvariate(0, 0.2))
        if self._inject_faults(number, ("seal", "commit")):
            return
        scheduler, now = self.scheduler, self.clock.now
        step_counts = {client_id: step_count for client_id, (step_count, _) in updates.items()}
        summary = create_summary(scheduler.open_rounds[0], step_counts, self.patch_bytes, end_time, now)
        change = scheduler.plan_next_cohort(now)
        job = replace(self.job, timing=TimingHints(block_seconds=scheduler.estimator.median_block_seconds))
        self.job = record_version(record_cohorts(job, change.cohorts), "", create_change(summary), [summary])
        capacity = self._capacity
        scheduler.invitations.budget.saturation = capacity.delayed_count / max(capacity.transfer_count, 1)
        capacity.delayed_count = capacity.transfer_count = 0
        scheduler.apply_record(self.job, now, change.released_ids, list(step_counts.values()))
        self.figures.record_round(summary, step_counts, self.job.spec.clients_per_round)
        self.figures.counted_updates.append(updates)
        del self.updates[number]
        self._announce_change()
        self._inject_faults(number + 1, ("upload", "download"))

    def _inject_faults(self, number: int, phases: tuple[str, ...]) -> bool:
        """Return whether the leader changed."""
        has_failed_over = False
        for fault in self.scenario.faults:
            if fault.round != number or fault.phase not in phases or fault in self.figures.faults:
                continue
            self.figures.faults.append(fault)
            if fault.target == "clients":
                for client in self.random.sample(
                    list(self.connected.values()), min(fault.count, len(self.connected))
                ):
                    client.stop_process(fault.duration_seconds or math.inf)
            if fault.target in ("aggregator", "all_servers"):
                share = fault.count / self.scenario.cluster.aggregators if fault.target == "aggregator" else 1
                self.clock.call_at(
                    self.clock.now + 0.7 * self.scenario.fleet.train_seconds, self._lose_updates, share
                )
            if fault.target in ("leader", "all_coordinators", "all_servers"):
                outage_seconds = 0.0 if fault.target == "leader" else fault.duration_seconds
                self.clock.run_until(self.clock.now + outage_seconds + self._assumptions.failover_seconds)
                self.scheduler = Scheduler(self.descriptor, self.job, self.clock.now, self.fleet_sample)
                has_failed_over = True
                self._collect_reports()
                self._exchange_reports(is_inherited=True)
        return has_failed_over

    def _lose_updates(self, share: float) -> None:
        for number in self.rounds:
            for client_id in [key for key in self.updates[number] if self.random.random() < share]:
                step_count, size_bytes = self.updates[number].pop(client_id)
                if client := self.connected.get(client_id):
                    client.contributed_rounds -= 1
                    client.start_upload(number, step_count, size_bytes)
