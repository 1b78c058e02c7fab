import copy
import copyreg
import itertools
import pickle
import statistics

import pytest
from msgspec.structs import replace

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.coordinator.scheduling.client_table import ClientState
from fedlap.coordinator.scheduling.round_machine import ProgressReported
from fedlap.coordinator.scheduling.scheduler import CohortChange, Scheduler
from fedlap.coordinator.scheduling.selection import count_required_clients
from fedlap.coordinator.state.service_state import Cohort, control_job, record_cohorts
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, PaceReport
from fedlap.protocol.privacy import BudgetReport, PrivacyPolicy
from tests.coordinator.jobs import create_job
from tests.coordinator.scheduled_fleet import TRAIN_SECONDS, ScheduledFleet
from tests.support.masking import MaskedJob


def wait_for_cohort_change(fleet, absent_ids):
    for _ in range(3):
        if isinstance(action := fleet.scheduler.decide_action(fleet.now), CohortChange):
            break
        fleet.advance_time(0.5, absent_ids)
    return action


def test_rotation_covers_the_fleet_in_consecutive_tenures():
    fleet = ScheduledFleet(40)
    for _ in range(40):
        fleet.commit_round()
    assert fleet.job.phase == "finished"
    assert all(fleet.contributions.values())
    assert statistics.fmean(len(new - old) for old, new in itertools.pairwise(fleet.cohorts)) <= 13 / 7


@pytest.mark.parametrize(("population", "expected_size"), [(40, 13), (11, 11), (7, 7)])
def test_the_first_cohorts_are_as_large_as_the_limit_and_the_fleet_allow(population, expected_size):
    assert [len(cohort) for cohort in ScheduledFleet(population).cohorts] == [expected_size] * 2


@pytest.mark.parametrize(("slow_count", "expected_sizes"), [(0, [233, 233]), (120, [233, 260])])
def test_only_the_second_cohort_grows_and_only_if_the_first_plan_needs_it(slow_count, expected_sizes):
    class UnevenFleet(ScheduledFleet):
        def create_check_in(self, client_id):
            check_in = super().create_check_in(client_id)
            is_slow = check_in.pace and int(client_id.removeprefix("client-")) < slow_count / 3
            return replace(check_in, pace=PaceReport(1, 3 * TRAIN_SECONDS)) if is_slow else check_in

    fleet = UnevenFleet(400, clients_per_round=200)
    for _ in range(3):
        fleet.advance_time(0)
        fleet.record_change(fleet.scheduler.decide_action(fleet.now))
    assert [len(cohort.client_ids) for cohort in fleet.job.cohorts] == pytest.approx(expected_sizes, abs=6)


def test_a_long_tenure_keeps_the_cohort():
    fleet = ScheduledFleet(40, tenure_rounds=10_000)
    for _ in range(20):
        fleet.commit_round()
    assert set().union(*fleet.cohorts[5:]) == fleet.cohorts[-1]


@pytest.mark.parametrize(("loss_count", "expected_size"), [(0, 11), (4, 13)])
def test_over_selection_grows_with_losses_and_stops_at_its_limit(loss_count, expected_size):
    fleet = ScheduledFleet(100)
    for _ in range(12):
        fleet.commit_round(absent_ids=fleet.scheduler.open_rounds[0].client_ids[:loss_count])
    assert len(fleet.cohorts[-1]) == expected_size


@pytest.mark.parametrize("is_short", [False, True])
def test_stalled_former_member_becomes_ready_again_only_if_clients_are_lacking(is_short):
    fleet = ScheduledFleet(13)
    fleet.advance_time(0)
    invitations, (stalled_id, *other_ids) = fleet.scheduler.invitations, fleet.job.cohorts[0].client_ids
    cohorts = tuple(Cohort(cohort.round, tuple(other_ids)) for cohort in fleet.job.cohorts)
    invitations.refresh_readiness(0.0, [stalled_id], fleet.now)
    invitations.apply_record(replace(fleet.job, cohorts=cohorts), (), False)

    for _ in range(2):
        invitations.refresh_readiness(0.0, other_ids if is_short else [], fleet.now)

    assert (stalled_id in fleet.list_ready_ids()) == is_short


def test_stalled_member_of_only_the_next_round_becomes_ready_for_the_oldest():
    fleet = ScheduledFleet(13)
    fleet.advance_time(0)
    invitations, (stalled_id, *other_ids) = fleet.scheduler.invitations, fleet.job.cohorts[0].client_ids
    cohorts = (Cohort(1, tuple(other_ids)), Cohort(2, (stalled_id, *other_ids)))
    invitations.refresh_readiness(0.0, [stalled_id], fleet.now)
    invitations.apply_record(replace(fleet.job, cohorts=cohorts), (), False)

    for _ in range(2):
        invitations.refresh_readiness(0.0, other_ids, fleet.now)

    assert stalled_id in fleet.list_ready_ids()


def test_planning_changes_nothing_before_its_commit(monkeypatch):
    monkeypatch.setitem(copyreg.dispatch_table, type({}.keys()), lambda keys: (list, (list(keys),)))
    fleet = ScheduledFleet(40)
    for _ in range(5):
        fleet.commit_round()
    fleet.advance_time(100, absent_ids=fleet.cohorts[-1])
    scheduler, now = fleet.scheduler, fleet.now
    state = pickle.dumps(copy.deepcopy(scheduler))
    assert scheduler.plan_next_cohort(now).cohorts
    assert scheduler._plan_refill(now).cohorts
    assert scheduler.list_reasons()
    assert pickle.dumps(copy.deepcopy(scheduler)) == state


def test_a_new_leader_keeps_the_cohort_before_any_report():
    fleet = ScheduledFleet(40)
    fleet.commit_round()
    (cohort,) = Scheduler(fleet.descriptor, fleet.job, fleet.now).plan_next_cohort(fleet.now).cohorts
    assert set(cohort.client_ids) == fleet.cohorts[-1]


@pytest.mark.parametrize("clock_offset_seconds", [0.0, -1e6])
def test_a_new_leader_continues_the_deadlines_from_inherited_reports(clock_offset_seconds):
    fleet = ScheduledFleet(40)
    for _ in range(3):
        fleet.commit_round()
    now = fleet.now + 1 + clock_offset_seconds
    successor = Scheduler(fleet.descriptor, fleet.job, now)
    successor.record_progress(successor.open_rounds[0], ProgressReported(fleet.cohorts[3]), now)
    successor.refresh_plans(now + 0.2)
    assert successor.estimator.block_seconds == fleet.job.timing.block_seconds
    client_ids = list(fleet.scheduler.invitations.clients)
    reports = [ClientReport(key, fleet.create_check_in(key), True, is_inherited=True) for key in client_ids]
    assert successor.invitations.record_reports(reports, now) == client_ids
    assert successor.refresh_plans(now + 0.9)
    first, second = successor.open_rounds
    assert now < first.deadline < now + 2 * TRAIN_SECONDS
    assert second.deadline == pytest.approx(first.deadline + 1.005 * TRAIN_SECONDS)


@pytest.mark.parametrize("pace", [None, PaceReport(4, 1e7)])
def test_a_new_leader_has_deadlines_after_one_inherited_report_which_does_not_set_them(pace):
    fleet = ScheduledFleet(11)
    for _ in range(3):
        fleet.commit_round()
    successor = Scheduler(fleet.descriptor, fleet.job, fleet.now)
    check_in = replace(fleet.create_check_in("client-0"), pace=pace)
    successor.invitations.record_reports(
        [ClientReport("client-0", check_in, True, is_inherited=True)], fleet.now
    )
    assert successor.refresh_plans(fleet.now, is_forced=True)
    assert all(fleet.now < item.deadline < fleet.now + 3 * TRAIN_SECONDS for item in successor.open_rounds)


def test_clients_that_report_no_pace_get_a_deadline_from_their_deliveries():
    fleet = ScheduledFleet(11)
    scheduler = Scheduler(fleet.descriptor, fleet.job, 0.0)
    scheduler.invitations.record_reports(
        [ClientReport(key, CheckIn("job", 0, 0), True) for key in fleet.contributions], 9
    )
    scheduler.record_progress(
        scheduler.open_rounds[0], ProgressReported(set(list(fleet.contributions)[:4])), 10.0
    )
    assert scheduler.refresh_plans(10.0)
    assert 12 < scheduler.open_rounds[0].deadline < 20


def test_a_resumed_job_gives_its_open_rounds_their_full_time():
    fleet = ScheduledFleet(40)
    for _ in range(3):
        fleet.commit_round()
    fleet.job = control_job(control_job(fleet.job, "pause"), "resume")
    fleet.now += 1000
    fleet.scheduler = Scheduler(fleet.descriptor, fleet.job, fleet.now)
    fleet.advance_time(0)
    assert fleet.scheduler.open_rounds[0].deadline > fleet.now + TRAIN_SECONDS


@pytest.mark.parametrize(("deserted_seconds", "expected_addition_count"), [(10, 2), (500, 6)])
def test_a_deserted_round_gets_other_clients_within_the_cohort_limit(
    deserted_seconds, expected_addition_count
):
    fleet = ScheduledFleet(11)
    fleet.contributions |= {f"later-{index}": 0 for index in range(30)}
    fleet.advance_time(0)
    old_ids = fleet.scheduler.open_rounds[0].client_ids
    for _ in range(2):
        fleet.advance_time(deserted_seconds, absent_ids=old_ids[1:])
    fleet.scheduler.record_progress(fleet.scheduler.open_rounds[0], ProgressReported({old_ids[0]}), fleet.now)
    first, second = wait_for_cohort_change(fleet, old_ids[1:]).cohorts
    assert (len(first.client_ids), len(second.client_ids)) == (13, 13)
    assert len(set(first.client_ids) - set(old_ids)) == expected_addition_count
    assert first.client_ids[0] == old_ids[0]


def test_members_that_withdraw_are_replaced_once_the_deadline_has_passed():
    fleet = ScheduledFleet(40)
    fleet.advance_time(0)
    withdrawn_ids = fleet.scheduler.open_rounds[0].client_ids[1:]
    fleet.send_reports(dict.fromkeys(withdrawn_ids, CheckIn("job", is_available=False)))
    for _ in range(2):
        fleet.advance_time(TRAIN_SECONDS, withdrawn_ids)
    client_ids = wait_for_cohort_change(fleet, withdrawn_ids).cohorts[0].client_ids
    assert (len(client_ids), len(set(client_ids).difference(withdrawn_ids))) == (13, 7)
    assert "invited clients are ready" in fleet.scheduler.reason.message


def test_unfinished_uploads_of_absent_clients_do_not_prevent_additions():
    fleet = ScheduledFleet(11)
    fleet.contributions |= {f"later-{index}": 0 for index in range(30)}
    fleet.advance_time(0)
    scheduler, oldest = fleet.scheduler, fleet.scheduler.open_rounds[0]
    scheduler.record_progress(oldest, ProgressReported({oldest.client_ids[0]}, 8), fleet.now)
    for _ in range(2):
        fleet.advance_time(10, absent_ids=oldest.client_ids[1:])
    assert wait_for_cohort_change(fleet, oldest.client_ids[1:]).cohorts


def test_back_to_back_commits_keep_the_cohort():
    fleet = ScheduledFleet(11)
    fleet.commit_round()
    patch_size_bytes = fleet.job.history[-1].patch_size_bytes
    fleet.send_reports(dict.fromkeys(fleet.contributions, CheckIn("job", 1, patch_size_bytes)))
    assert list(fleet.classify_clients(patch_size_bytes).values()) == [ClientState.READY] * 11


def test_clients_that_still_catch_up_are_released_with_the_last_cohort():
    fleet = ScheduledFleet(11, rounds=4)
    fleet.send_reports({"loading": CheckIn("job", suspension_seconds=1000)})
    for is_expected in (True, False):
        fleet.commit_round(absent_ids=["loading"])
        assert ("loading" in fleet.scheduler.invitations.clients) == is_expected


@pytest.mark.parametrize(("is_progressing", "expected_count"), [(True, 0), (False, 6)])
def test_loading_clients_hold_their_invitations_only_while_they_progress(is_progressing, expected_count):
    descriptor, job = create_job(clients_per_round=4)
    scheduler = Scheduler(descriptor, job, 0.0)
    for now in range(20):
        check_in = CheckIn("job", 0, loading_bytes=1000 - now * is_progressing)
        scheduler.invitations.record_reports(
            [ClientReport(f"loading-{n}", check_in, now > 0) for n in range(6)], now
        )
        scheduler.refresh_plans(now)
    reports = [ClientReport(f"working-{index}", CheckIn()) for index in range(20)]
    assert len(scheduler.invitations.record_reports(reports, 19)) == expected_count


def test_a_long_catch_up_is_progress_although_the_first_report_had_nothing_pending():
    fleet = ScheduledFleet(11)
    for _ in range(5):
        fleet.commit_round()
    fleet.send_reports({"returning": CheckIn("job", 0, 0)})
    for remaining_bytes in range(10**9, 10**8, -(10**7)):
        fleet.now += 1
        fleet.send_reports({"returning": CheckIn("job", 5, remaining_bytes)})
    states = fleet.classify_clients(1e5)
    assert [key for key, state in states.items() if state == ClientState.CATCHING_UP] == ["returning"]


def test_absent_clients_are_replaced_only_once():
    fleet = ScheduledFleet(11)
    fleet.contributions.clear()
    for wave in range(3):
        fleet.now += 10
        fleet.scheduler.refresh_plans(fleet.now)
        fleet.check_in_clients([f"client-{wave}-{index}" for index in range(50)])
    invitations = fleet.scheduler.invitations
    assert len(invitations.clients) == 2 * count_required_clients(invitations.cohort_size)


def test_members_that_never_deliver_are_replaced():
    fleet = ScheduledFleet(40, tenure_rounds=10_000)
    hung_ids = set(fleet.scheduler.open_rounds[0].client_ids[:3])
    for _ in range(10):
        fleet.commit_round(failing_ids=hung_ids)
    assert not hung_ids & fleet.cohorts[-1]


def test_members_that_deliver_only_the_newer_round_do_not_count_as_supply():
    fleet = ScheduledFleet(40)
    older, newer = fleet.scheduler.open_rounds
    fleet.scheduler.record_progress(newer, ProgressReported(set(newer.client_ids)), fleet.now)
    for _ in range(20):
        fleet.advance_time(0)
    ready_ids = set(fleet.list_ready_ids())
    assert len(ready_ids - set(older.client_ids)) >= 10


@pytest.mark.parametrize("has_delivered_next", [True, False])
def test_a_member_that_misses_a_long_round_stays_invited_if_it_delivered_the_next(has_delivered_next):
    fleet = ScheduledFleet(40, tenure_rounds=10_000)
    older, newer = fleet.scheduler.open_rounds
    slow_id, *other_ids = older.client_ids
    fleet.scheduler.record_progress(older, ProgressReported(set(other_ids)), fleet.now)
    delivered_ids = {slow_id} if has_delivered_next else set()
    fleet.scheduler.record_progress(newer, ProgressReported(delivered_ids), fleet.now)
    for _ in range(15):
        fleet.advance_time(0)
    fleet.commit_round(failing_ids=[slow_id])
    assert (slow_id in fleet.scheduler.invitations.clients) == has_delivered_next


@pytest.mark.parametrize(("is_deserted", "expected_ids"), [(False, []), (True, ["last"])])
def test_a_round_that_lacks_clients_invites_one_whose_budget_ends_with_it(is_deserted, expected_ids):
    job = MaskedJob(policy=PrivacyPolicy(min_sum_size=10), rounds=40, clients_per_round=10).descriptor
    record = record_cohorts(create_job()[1], [Cohort(1, ("member",)), Cohort(2, ("member",))])
    invitations = Scheduler(job, record, 0.0).invitations
    reports = [ClientReport(f"client-{index}", CheckIn("job", 0, 0), False) for index in range(10)]
    invitations.record_reports([] if is_deserted else reports, 0.0)
    invitations.refresh_readiness(1.0, [], 0.0)
    check_in = CheckIn("job", 0, 0, budget=BudgetReport(0.1, remaining_rounds=1))
    assert invitations.record_reports([ClientReport("last", check_in, False)], 0.0) == expected_ids


def test_the_first_cohort_invites_clients_whose_budget_pays_for_two_rounds():
    job = MaskedJob(policy=PrivacyPolicy(min_sum_size=10), rounds=40, clients_per_round=10).descriptor
    check_in = CheckIn("job", 0, 0, budget=BudgetReport(0.2, remaining_rounds=2))
    reports = [ClientReport(f"client-{index}", check_in, False) for index in range(10)]
    assert len(Scheduler(job, create_job()[1], 0.0).invitations.record_reports(reports, 0.0)) == 10


@pytest.mark.parametrize("has_cohorts", [False, True])
def test_a_job_that_no_client_can_pay_for_names_the_budget_and_the_remedy(has_cohorts):
    job = MaskedJob(policy=PrivacyPolicy(min_sum_size=10), rounds=40, clients_per_round=10).descriptor
    client_ids = tuple(f"client-{index}" for index in range(10))
    cohorts = [Cohort(1, client_ids), Cohort(2, client_ids)] * has_cohorts
    scheduler = Scheduler(job, record_cohorts(create_job()[1], cohorts), 0.0)
    check_in = CheckIn("job", 0, 0, is_available=False, budget=BudgetReport(0.0))
    scheduler.invitations.record_reports([ClientReport(key, check_in, False) for key in client_ids], 0.0)
    scheduler.decide_action(1.0)
    code, message = scheduler.reason
    assert code == ("below_min_updates" if has_cohorts else "waiting_for_clients")
    assert "10 clients have too little privacy budget left" in message and "real fleet_size" in message


@pytest.mark.parametrize(("present_count", "expected_code"), [(0, "below_min_updates"), (11, "measuring")])
def test_round_1_is_below_min_updates_if_its_members_leave_without_a_pace(present_count, expected_code):
    fleet = ScheduledFleet(11)
    scheduler = Scheduler(fleet.descriptor, fleet.job, 0.0)
    reports = [ClientReport(key, CheckIn("job", 0, 0), True) for key in fleet.contributions]
    scheduler.decide_action(0.0)
    assert scheduler.reason.code == "measuring"
    for now in range(1, 121):
        scheduler.invitations.record_reports(reports if now == 1 else reports[:present_count], now)
        scheduler.refresh_plans(now)
        scheduler.decide_action(now)
        assert scheduler.reason.code == (expected_code if now > 10 else "measuring")


@pytest.mark.parametrize(("spare_count", "expected_code"), [(-1, "below_min_updates"), (0, "measuring")])
def test_round_1_without_a_pace_names_the_refused_credentials_that_block_it(spare_count, expected_code):
    fleet = ScheduledFleet(11)
    scheduler = Scheduler(fleet.descriptor, fleet.job, 0.0)
    member_ids = fleet.job.cohorts[0].client_ids
    refused_ids = member_ids[fleet.descriptor.min_updates + spare_count :]
    reports = [
        ClientReport(key, CheckIn("job", 0, 0, is_credential_refused=key in refused_ids), True)
        for key in member_ids
    ]
    for now in range(1, 16):
        scheduler.invitations.record_reports(reports, now)
        scheduler.refresh_plans(now)
        scheduler.decide_action(now)
    code, message = scheduler.reason
    assert code == expected_code
    assert (f"refuse the credentials of {len(refused_ids)} clients" in message) == (spare_count < 0)


@pytest.mark.parametrize(("prefix", "is_withdrawn"), [("subject", True), ("device", True), ("token", False)])
def test_a_member_is_withdrawn_once_it_can_get_no_other_token(prefix, is_withdrawn):
    fleet, sample = ScheduledFleet(11), FleetSample()
    invitations = Scheduler(fleet.descriptor, fleet.job, 0.0, sample).invitations
    client_id, token_id = fleet.job.cohorts[0].client_ids[0], "issuer.1/a"
    invitations.record_reports([ClientReport(client_id, CheckIn("job", 0, 0), True, token_id=token_id)], 0.0)
    assert client_id in invitations.clients
    sample.apply_revocations({f"{prefix}:{token_id if prefix == 'token' else client_id}"}, 1)
    invitations.apply_revocations()
    assert (client_id in invitations.withdrawn_ids) == (client_id not in invitations.clients) == is_withdrawn


def test_members_whose_deliveries_close_each_round_are_not_stalled():
    fleet = ScheduledFleet(11)
    for _ in range(8):
        fleet.advance_time(TRAIN_SECONDS - 1)
        fleet.commit_round(is_immediate=True)
    fleet.advance_time(0)
    assert fleet.scheduler.invitations.ready_count == 11


@pytest.mark.parametrize(("withdrawn_count", "expected_size"), [(1, 12), (12, 0)])
def test_clients_that_withdraw_after_the_last_refresh_are_not_in_the_first_cohort(
    withdrawn_count, expected_size
):
    scheduler = Scheduler(*create_job(), 0.0)
    client_ids = [f"client-{index}" for index in range(13)]
    for now in (1.0, 2.0):
        reports = [ClientReport(key, CheckIn("job", 0, 0), now > 1) for key in client_ids]
        scheduler.invitations.record_reports(reports, now)
        scheduler.refresh_plans(now)
    assert scheduler.invitations.ready_count == 13
    withdrawal = CheckIn("job", is_available=False)
    reports = [ClientReport(key, withdrawal, True) for key in client_ids[:withdrawn_count]]
    scheduler.invitations.record_reports(reports, 2.0)

    action = scheduler.decide_action(100.0)

    member_ids = () if action == "wait" else action.cohorts[0].client_ids
    assert len(member_ids) == expected_size and set(member_ids) <= set(client_ids[withdrawn_count:])
