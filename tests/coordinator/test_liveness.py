"""Seeded properties of the scheduler: rounds end, and neither a few clients nor a history steer it."""

import math
import random

import pytest
from msgspec.structs import replace

from fedlap.coordinator.scheduling.round_machine import ProgressReported, Reason, SealFailed
from fedlap.coordinator.scheduling.scheduler import Scheduler
from fedlap.coordinator.state.service_state import TimingHints, record_summaries
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, PaceReport
from fedlap.protocol.encoding import decode_message, encode_message
from tests.coordinator.jobs import create_job
from tests.coordinator.scheduled_fleet import TRAIN_SECONDS, ScheduledFleet

FAULTY_KINDS = ("absent", "hung", "suspended", "loading", "uploading", "uncounted")
WORKING_KINDS = ("working", "working", "slow", "unpaced")
FAULT_SECONDS = 10 * TRAIN_SECONDS


class FaultyFleet(ScheduledFleet):
    """Exactly min_updates clients can deliver a countable update. The others may hold the first cohort."""

    def __init__(self, seed):
        self.random = generator = random.Random(seed)
        clients_per_round = generator.choice((2, 5, 20))
        min_updates = generator.choice((max(clients_per_round // 2, 2), clients_per_round))
        faulty_kinds = generator.sample(FAULTY_KINDS, generator.randint(1, 3))
        kinds = generator.choices(faulty_kinds, k=generator.randint(0, 2 * clients_per_round))
        kinds += generator.choices(generator.choice((WORKING_KINDS, ("unpaced",))), k=min_updates)
        self.kinds = {f"client-{index}": kind for index, kind in enumerate(kinds)}
        self.start_times, self.delivered_ids = {}, set()
        super().__init__(
            len(kinds),
            clients_per_round=clients_per_round,
            min_updates=min_updates,
            overlap=generator.random() < 0.7,
        )

    def create_check_in(self, client_id):
        check_in = super().create_check_in(client_id)
        match self.kinds[client_id] if self.job.cohorts else None:
            case "suspended":
                return replace(check_in, suspension_seconds=1e7)
            case "loading":
                return replace(check_in, pending_bytes=None, loading_bytes=int(1e12 - self.now))
            case "unpaced":
                return replace(check_in, pace=None)
        return check_in

    def advance_round(self, has_faults):
        """Return whether the oldest open round has enough updates in its seal."""
        # Uninvited clients check in in no particular order.
        self.contributions = dict.fromkeys(self.random.sample(list(self.kinds), len(self.kinds)), 0)
        self.advance_time(0, {key for key, kind in self.kinds.items() if kind == "absent"})
        fault = (
            self.random.choice(("loss", "outage", "failover", "seal", *[None] * 8)) if has_faults else None
        )
        if fault == "failover":
            self.scheduler = Scheduler(self.descriptor, self.job, self.now)
        self.scheduler.record_outage(Reason("no_aggregator", "") if fault == "outage" else None, self.now)
        machine = self.scheduler.open_rounds[0]
        self._report_progress(machine, fault in ("loss", "outage"))
        self.record_change(action := self.scheduler.decide_action(self.now))
        assert all(len(cohort.client_ids) <= self.descriptor.max_cohort_size for cohort in self.job.cohorts)
        if action != "seal":
            return False
        uncounted_ids = {key for key in self.delivered_ids if self.kinds[key] == "uncounted"}
        if fault == "seal" or len(self.delivered_ids - uncounted_ids) < self.descriptor.min_updates:
            machine.handle_event(SealFailed("", uncounted_ids=set() if fault else uncounted_ids), self.now)
            return False
        return True

    def _report_progress(self, machine, is_loss):
        self.start_times = {key: self.start_times.get(key, self.now) for key in machine.client_ids}
        for client_id, start_time in self.start_times.items():
            kind = self.kinds[client_id]
            seconds = TRAIN_SECONDS * (15 if kind == "slow" else 1)
            if kind in (*WORKING_KINDS, "uncounted") and self.now > start_time + seconds:
                self.delivered_ids.add(client_id)
        if is_loss:
            self.delivered_ids = {key for key in sorted(self.delivered_ids) if self.random.random() < 0.5}
        upload_count = sum(self.kinds[key] == "uploading" for key in machine.client_ids)
        self.scheduler.record_progress(
            machine, ProgressReported(set(self.delivered_ids), upload_count), self.now
        )


@pytest.mark.parametrize("seed", range(300))
def test_a_round_ends_while_min_updates_clients_can_deliver(seed):
    fleet = FaultyFleet(seed)
    start_time = fleet.now
    while not fleet.advance_round(has_faults=fleet.now < start_time + FAULT_SECONDS):
        assert fleet.now < 1000 * TRAIN_SECONDS, (fleet.scheduler.reason, fleet.kinds)


class SteeredFleet(ScheduledFleet):
    """The first clients agree on one false report per round."""

    def __init__(self, seed, false_count, population, **settings):
        self._seed, self._false_ids = seed, {f"client-{index}" for index in range(false_count)}
        super().__init__(population, **settings)

    def create_check_in(self, client_id):
        check_in = super().create_check_in(client_id)
        if client_id not in self._false_ids or not self.job.cohorts:
            return check_in
        oldest = self.job.cohorts[0].round
        generator = random.Random(f"{self._seed} {oldest}")
        same_block_rounds = [
            number
            for number, block in enumerate(self.descriptor.schedule, start=1)
            if block == self.descriptor.get_block(oldest)
        ]
        number = generator.choice((oldest - 1, oldest, oldest + 1, *same_block_rounds[-2:]))
        return replace(
            check_in,
            pace=PaceReport(number, generator.choice((1e-9, 0.1, 100.0, 1e7))),
            upload_bytes_per_second=generator.choice((1.0, 1e12)),
            download_bytes_per_second=generator.choice((1.0, 1e12)),
            suspension_seconds=generator.choice((0.0, 1e7)),
        )


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("false_count", [3, 9])
def test_a_few_clients_set_neither_the_period_nor_the_stored_hints(seed, false_count):
    fleet = SteeredFleet(seed, false_count, 63, clients_per_round=60)
    for _ in range(10):
        # Their reports arrive before all others.
        fleet.check_in_clients(list(fleet.contributions)[:false_count])
        fleet.scheduler.refresh_plans(fleet.now, is_forced=True)
        for machine in filter(lambda machine: machine.plan, fleet.scheduler.open_rounds):
            assert machine.plan.period_seconds == pytest.approx(TRAIN_SECONDS, rel=0.1)
            assert machine.deadline < fleet.now + 3.5 * TRAIN_SECONDS
        fleet.commit_round()
        assert list(fleet.job.timing.block_seconds.values()) == pytest.approx(
            [TRAIN_SECONDS] * len(fleet.job.timing.block_seconds), rel=0.1
        )


@pytest.mark.parametrize("suspension_seconds", [0.0, 3600.0])
def test_a_client_that_keeps_loading_does_not_hold_up_the_first_round(suspension_seconds):
    scheduler = Scheduler(*create_job(), 0.0)
    for now in range(15):
        loading = CheckIn("job", 0, loading_bytes=10**9 - now, suspension_seconds=suspension_seconds)
        reports = [ClientReport(f"client-{index}", CheckIn("job", 0, 0), now > 0) for index in range(7)]
        scheduler.invitations.record_reports([*reports, ClientReport("loading", loading, now > 0)], now)
        scheduler.refresh_plans(now)
        assert now > 4 or scheduler.decide_action(now) == "wait"
    assert len(scheduler.decide_action(now).cohorts[0].client_ids) == 7


@pytest.mark.parametrize("seed", range(20))
def test_no_history_ends_a_leader(seed):
    fleet, choose = ScheduledFleet(11), random.Random(seed).choice
    for _ in range(choose((1, 2, 9))):
        fleet.commit_round()
    summaries = [
        replace(
            summary,
            committed_unix_seconds=choose((0.0, fleet.now, 1e12)),
            commit_seconds=choose((-1e9, 0.0, 0.1, 1e9)),
            step_seconds=choose(({}, {"retries": 1e12})),
            train_seconds=choose((None, 1e-9, 1e7)),
            assigned_count=choose((0, 1, 11)),
            counted_count=choose((0, 11, 100)),
            patch_size_bytes=choose((0, 2**40)),
        )
        for summary in fleet.job.history
    ]
    timing = TimingHints({block: choose((1e-7, 4.0, 1e7)) for block in range(choose((0, 4)))})
    fleet.job = replace(record_summaries(fleet.job, summaries), timing=timing)
    fleet.scheduler = Scheduler(fleet.descriptor, fleet.job, fleet.now)
    for _ in range(12):
        fleet.commit_round()
        assert all(math.isfinite(machine.deadline or 0.0) for machine in fleet.scheduler.open_rounds)
        decode_message(encode_message(fleet.job.timing), TimingHints)
    # The history's effect ends with its window.
    assert fleet.scheduler.plan.period_seconds == pytest.approx(TRAIN_SECONDS, rel=0.1)
