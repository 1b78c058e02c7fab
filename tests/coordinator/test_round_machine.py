import pytest

from fedlap.coordinator.scheduling import round_machine as events
from tests.coordinator.jobs import create_job
from tests.coordinator.scheduled_fleet import ScheduledFleet

DEADLINE = 10.0


def create_machine(cohort_size, clients_per_round=10, is_sealed=False):
    """The period is about 4 s."""
    fleet = ScheduledFleet(11)
    fleet.advance_time(0)
    plan = fleet.scheduler.plan
    job, _ = create_job(clients_per_round=clients_per_round)
    machine = events.RoundMachine(job, 1, 0.0, plan.period_seconds, is_sealed=is_sealed)
    machine.handle_event(events.CohortRecorded(tuple(f"client-{index}" for index in range(cohort_size))), 0.0)
    machine.handle_event(events.PlanChanged(plan, DEADLINE - plan.period_seconds), 0.0)
    machine.handle_event(events.ClientsClassified(set(machine.client_ids)), 0.0)
    return machine


def report_progress(machine, delivered_count, active_upload_count=0, now=1.0):
    machine.handle_event(
        events.ProgressReported(set(machine.client_ids[:delivered_count]), active_upload_count), now
    )


@pytest.mark.parametrize(
    ("delivered_count", "active_upload_count", "now", "expected"),
    [
        (11, 0, 5.0, ("seal", "sealing")),
        (10, 0, 5.0, ("wait", "training")),
        (10, 1, 10.01, ("seal", "sealing")),
        (8, 1, 10.01, ("wait", "uploading")),
        (8, 1, 11.3, ("seal", "sealing")),
        (4, 0, 10.01, ("announce", "below_min_updates")),
    ],
)
def test_round_decision(delivered_count, active_upload_count, now, expected):
    machine = create_machine(11)
    report_progress(machine, delivered_count, active_upload_count)
    assert (machine.decide_action(now), machine.reason.code) == expected


def test_an_extended_round_seals_when_it_reaches_min_updates():
    machine = create_machine(11)
    assert [machine.decide_action(now) for now in (10.01, 10.5)] == ["announce", "wait"]
    report_progress(machine, 5, now=10.6)
    assert machine.decide_action(10.6) == "seal"


@pytest.mark.parametrize(
    ("lost_count", "loss_time", "expected"), [(0, 1.0, "wait"), (1, 1.0, "seal"), (1, 10.0, "wait")]
)
def test_an_extension_waits_for_slow_uploads_but_not_long_after_a_loss(lost_count, loss_time, expected):
    machine = create_machine(130, 100)
    report_progress(machine, 40 + lost_count)
    report_progress(machine, 40, 60, now=loss_time)
    assert machine.decide_action(10.01) == "announce"
    report_progress(machine, 98, 30, now=10.1)
    assert machine.decide_action(11.0) == expected


@pytest.mark.parametrize(
    ("clients_per_round", "delivered_count", "expected"),
    [(180, 198, "seal"), (180, 197, "wait"), (199, 198, "wait")],
)
def test_a_large_cohort_waits_for_its_last_uploads_only_if_it_needs_them(
    clients_per_round, delivered_count, expected
):
    machine = create_machine(200, clients_per_round)
    report_progress(machine, delivered_count, 2)
    assert machine.decide_action(5.0) == expected


@pytest.mark.parametrize(("delivered_count", "expected"), [(1990, "seal"), (1800, "wait")])
def test_the_grace_is_short_if_few_updates_are_missing(delivered_count, expected):
    machine = create_machine(2600, 2000)
    report_progress(machine, delivered_count, 300)
    assert machine.decide_action(DEADLINE + 0.02 * machine.plan.period_seconds) == expected


@pytest.mark.parametrize(
    ("active_upload_count", "now", "expected"),
    [(0, 12.1, "wait"), (0, 13.0, "wait"), (0, 13.5, "seal"), (2, 13.0, "wait"), (2, 17.0, "seal")],
)
def test_updates_that_are_lost_after_the_deadline_may_be_sent_again(active_upload_count, now, expected):
    machine = create_machine(11)
    report_progress(machine, 10)
    report_progress(machine, 7, active_upload_count, now=12.0)
    assert machine.decide_action(now) == expected


@pytest.mark.parametrize(
    ("loss_count", "present_count", "now", "expected"),
    [(1, 13, 12.0, "wait"), (0, 13, 12.0, "seal"), (1, 10, 12.0, "seal"), (1, 13, 15.0, "seal")],
)
def test_uploads_that_a_lost_aggregator_interrupted_are_awaited_beyond_clients_per_round(
    loss_count, present_count, now, expected
):
    machine = create_machine(13)
    report_progress(machine, 10, 3)
    machine.handle_event(events.ProgressReported(set(machine.client_ids[:10]), 3, 0, loss_count), 9.5)
    machine.handle_event(events.ClientsClassified(set(machine.client_ids[:present_count])), 9.5)
    assert machine.decide_action(now) == expected


def test_repeated_losses_do_not_keep_a_round_open():
    machine, actions = create_machine(13), []
    for second in range(9, 20):
        machine.handle_event(events.ProgressReported(set(machine.client_ids[:10]), 3, 0, second), second)
        actions.append(machine.decide_action(second))
    assert DEADLINE + 1 < 9 + actions.index("seal") <= DEADLINE + machine.plan.period_seconds


@pytest.mark.parametrize(("loss_time", "expected"), [(DEADLINE, "wait"), (DEADLINE + 2.4, "seal")])
def test_lost_updates_are_awaited_only_if_most_can_arrive_within_two_thirds_of_a_period(loss_time, expected):
    machine = create_machine(13)
    report_progress(machine, 13)
    report_progress(machine, 10, 3, now=loss_time)
    assert machine.decide_action(loss_time + 0.1) == expected


@pytest.mark.parametrize(("delivered_count", "expected"), [(100, "wait"), (117, "seal")])
def test_a_new_leader_awaits_unknown_losses_only_below_the_usual_number_of_updates(delivered_count, expected):
    machine = create_machine(130, 100)
    delivered_ids = set(machine.client_ids[:delivered_count])
    machine.handle_event(events.ProgressReported(delivered_ids, 5, has_unknown_losses=True), DEADLINE)
    assert machine.decide_action(DEADLINE + 0.5) == expected


def test_a_complete_cohort_below_min_updates_never_seals():
    machine = create_machine(2)
    report_progress(machine, 2)
    assert "seal" not in {machine.decide_action(now) for now in range(1000)}


def test_a_member_whose_update_cannot_be_counted_is_replaced():
    machine = create_machine(5)
    report_progress(machine, 5)
    assert machine.decide_action(5.0) == "seal"
    machine.handle_event(events.SealFailed("too few", uncounted_ids={"client-1"}), 5.0)
    assert [machine.decide_action(now) for now in (6.0, 10.01, 11.5)] == ["wait", "announce", "refill"]
    assert machine.list_replaceable_ids(11.5) == ["client-1"]
    assert "has 4 of 5 updates" in machine.reason.message


def test_durable_sums_are_committed_without_any_update():
    machine = create_machine(11)
    report_progress(machine, 11)
    assert machine.decide_action(5.0) == "seal"
    report_progress(machine, 0, now=5.1)
    machine.handle_event(events.SealFailed("timeout", has_durable_sums=True), 5.2)
    assert machine.decide_action(5.3) == create_machine(11, is_sealed=True).decide_action(0.0) == "seal"


def test_an_outage_of_the_servers_replaces_no_member_and_does_not_lengthen_the_extensions():
    machine = create_machine(11)
    machine.handle_event(events.ClientsClassified(set()), 0.0)
    machine.handle_event(events.OutageReported(events.Reason("no_key_holder", "")), 0.0)
    assert {machine.decide_action(now) for now in range(1000)} == {"wait", "announce"}
    assert (machine.reason.code, machine.list_replaceable_ids(1000)) == ("no_key_holder", [])
    assert machine.deadline < 1010


def test_extensions_grow_until_a_slow_client_fits():
    machine = create_machine(11)
    for _ in range(12):
        now = machine.deadline
        assert machine.decide_action(now) == "announce"
    assert machine.deadline - now > 1000


def test_added_clients_lengthen_the_deadline_by_no_more_than_the_wait():
    machine = create_machine(2)
    machine.decide_action(DEADLINE)
    for now in range(11, 41, 3):
        machine.handle_event(events.CohortRecorded((*machine.client_ids, f"added-{now}")), now)
        assert now < machine.deadline < 2 * now


def test_an_open_upload_holds_a_round_with_min_updates_for_one_constant_extension():
    machine = create_machine(11)
    while machine.deadline < 86_400:
        machine.decide_action(now := machine.deadline)
    report_progress(machine, 5, 1, now)
    assert machine.decide_action(now) == "announce"
    assert now + machine.plan.period_seconds < machine.deadline < now + 3 * machine.plan.period_seconds
    assert machine.decide_action(now + 3.3 * machine.plan.period_seconds) == "seal"


def test_a_wait_without_clients_does_not_lengthen_the_timeout_of_a_replacement():
    machine = create_machine(11)
    machine.decide_action(DEADLINE)
    machine.handle_event(events.CohortRecorded(("late", *machine.client_ids[1:])), 86_400)
    is_replaceable = [
        "late" in machine.list_replaceable_ids(86_400 + count * machine.plan.period_seconds)
        for count in (9, 11)
    ]
    assert is_replaceable == [False, True]


def test_the_timeouts_of_successive_replacements_grow_until_a_slow_client_fits():
    machine, now = create_machine(11), DEADLINE
    machine.decide_action(now)
    for index in range(20):
        joined_at = now
        machine.handle_event(events.CohortRecorded((f"slow-{index}", *machine.client_ids[1:])), now)
        while f"slow-{index}" not in machine.list_replaceable_ids(now):
            now += 10
    assert now - joined_at > 100 * machine.plan.period_seconds


def test_a_long_round_keeps_its_deadline_if_its_members_return():
    machine = create_machine(10)
    machine.handle_event(events.PlanChanged(machine.plan, 100.0), 0.0)
    deadline = machine.deadline
    machine.handle_event(events.ClientsClassified(set(), newest_period_seconds=0.5), 1.0)
    assert machine.decide_action(50.0) == "announce"

    machine.handle_event(events.ClientsClassified(set(machine.client_ids), newest_period_seconds=0.5), 51.0)
    machine.decide_action(51.0)
    report_progress(machine, 5, now=52.0)

    assert [machine.decide_action(now) for now in (52.0, deadline - 1, deadline)] == ["wait", "wait", "seal"]


def test_an_undone_extension_without_replacements_does_not_delay_the_deadline():
    machine = create_machine(10)
    machine.handle_event(events.PlanChanged(machine.plan, 100.0), 0.0)
    deadline = machine.deadline
    machine.handle_event(events.ClientsClassified(set(), newest_period_seconds=0.5), 1.0)
    machine.decide_action(deadline - 2)
    assert machine.deadline > deadline

    machine.handle_event(events.ClientsClassified(set(machine.client_ids)), deadline - 1)

    assert (machine.decide_action(deadline - 1), machine.deadline) == ("announce", deadline)


@pytest.mark.parametrize(("delivered_count", "expected"), [(9, "seal"), (3, "announce")])
def test_a_new_leader_extends_no_round_before_distant_aggregators_can_answer(delivered_count, expected):
    machine, start_time = create_machine(11), DEADLINE + 3
    machine.handle_event(events.PreviousRoundClosed(), start_time)
    for count, now, action in ((3, start_time, "wait"), (delivered_count, start_time + 1.5, expected)):
        progress = events.ProgressReported(set(machine.client_ids[:count]), has_unknown_losses=True)
        machine.handle_event(progress, now)
        assert machine.decide_action(now) == action


@pytest.mark.parametrize(("withdrawn_count", "expected"), [(5, "wait"), (6, "seal")])
def test_a_round_without_a_deadline_does_not_wait_for_members_that_have_withdrawn(withdrawn_count, expected):
    machine = events.RoundMachine(create_job()[0], 1, 0.0, 10.0, is_sealed=False)
    machine.handle_event(events.CohortRecorded(tuple(f"client-{index}" for index in range(11))), 0.0)
    machine.handle_event(events.ClientsClassified(set(), set(machine.client_ids[-withdrawn_count:])), 100.0)
    report_progress(machine, 5, now=100.0)
    assert machine.decide_action(101.0) == expected
