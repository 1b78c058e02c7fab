"""The client decides: its policy, its budget, and what it reports in a masked job."""

import itertools
import json
import math
from datetime import UTC, date, datetime
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.client import DiskStore, events
from fedlap.client.interfaces import ClientRecord, JobCharges, PrivacyLedger, WorkShares
from fedlap.client.state import operations as ops
from fedlap.client.state.pacing import StepProgress
from fedlap.client.state.privacy import PrivacyAccount
from fedlap.protocol.device_messages import RecordPosition, UploadReply
from fedlap.protocol.privacy import BudgetReport, PrivacyPolicy
from tests.client.machine import AGGREGATORS, ENROLMENT, Driver, create_chain, create_job
from tests.support.masking import IDENTITY_KEYS, MaskedJob

RESULT = {"step_count": 20, "weight": 20, "train_loss": 2.0, "is_finite": True, "work": WorkShares(1, 1, 1)}
FULL_PROGRESS = StepProgress(20, 0.0, 1.0, 20.0)
_TERMS = itertools.count(1)
DEFAULT_ENROLMENT = msgspec.structs.replace(ENROLMENT, max_epsilon=None)


def create_masked_chain(job_id: str = "job", **settings):
    return create_chain(40, descriptor=MaskedJob(job_id=job_id, rounds=40, **settings).descriptor)


def create_private_chain(job_id: str = "job", **settings):
    return create_masked_chain(job_id, **{"privacy_epsilon": 8.0, "fleet_size": 540} | settings)


def get_request(driver: Driver):
    return driver.get_running(ops.SendCheckIn).request


def offer_every_round(driver: Driver) -> list[int]:
    """Assign every round, and kill the client after each. Return the rounds whose update it sent."""
    rounds = []
    for version in range(40):
        driver.start().announce(version, {version + 1: None}, position=(next(_TERMS), 0))
        if version in rounds:
            driver.count_update(version)
        if driver.list_running(ops.TrainRound):
            rounds.append(driver.train_round())
            assert driver.list_running(ops.SendUpdate)
    return rounds


def compute_cost(driver: Driver) -> float:
    """The definition, for the updates in the history: a sum over all pairs of rounds of one block."""
    job = driver.chain.descriptor
    norms = {
        item.update.round: item.metadata.norm_factor / 2**16
        for item in driver.list_actions(events.UpdateEncoded)
        if item.update.job_id == job.job_id
    }
    value_sum = sum(
        norms[first] * norms[second] * job.guarantee.noise_correlation ** (abs(first - second) // 2)
        for first in norms
        for second in norms
        if (first - second) % 2 == 0
    )
    share = job.guarantee.statistics_share
    return ((1 - share) * value_sum + share * len(norms)) / job.masking.noise_multiplier**2


@pytest.mark.parametrize(
    ("is_masked", "enrolment", "expected_text"),
    [
        (False, ENROLMENT, "plain"),
        (False, None, "no [privacy] table"),
        (True, msgspec.structs.replace(ENROLMENT, min_sum_size=100), "minimum sum size"),
        (True, msgspec.structs.replace(ENROLMENT, min_noise=50.0), "noise multiplier"),
        (True, DEFAULT_ENROLMENT, "privacy_epsilon of at most 8"),
        (True, msgspec.structs.replace(ENROLMENT, identity_keys=()), "not certified"),
    ],
)
def test_weaker_job_is_refused_before_any_work(is_masked, enrolment, expected_text) -> None:
    driver = Driver(create_chain(0, job_id="earlier"), enrolment=enrolment).start()
    unmasked_job = msgspec.structs.replace(create_job(), masking=None)
    driver.chain = create_masked_chain() if is_masked else create_chain(3, descriptor=unmasked_job)
    driver.announce(3, {4: None})
    request = driver.get_running(ops.SendCheckIn).request
    expected_reason = "policy" if enrolment else "no_credential"
    assert (request.job_id, request.is_available, request.refusal.reason) == ("job", False, expected_reason)
    assert expected_text in request.refusal.message
    driver.uninvite()
    assert driver.list_actions(events.JobRefused) == [events.JobRefused("job", request.refusal)]
    assert [item.download.kind for item in driver.list_started(ops.FetchBlob)] == ["blob"]
    assert not driver.list_started(ops.LoadModel | ops.TrainRound | ops.SendUpdate)


@pytest.mark.parametrize("is_trained", [False, True])
def test_stricter_enrolment_stops_the_running_round_and_upload_until_a_later_one_permits_the_job(is_trained):
    driver = Driver(create_masked_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None})
    if is_trained:
        driver.train_round()
    assert driver.list_running(ops.TrainRound | ops.SendUpdate)
    driver.feed(ops.EnrolmentLoaded(DEFAULT_ENROLMENT))
    assert "privacy_epsilon of at most 8" in get_request(driver).refusal.message
    driver.uninvite()
    driver.announce(0, {1: None, 2: None})
    assert not driver.list_running(ops.TrainRound | ops.SendUpdate)
    driver.feed(ops.EnrolmentLoaded(ENROLMENT))
    driver.announce(0, {1: None, 2: None})
    assert driver.list_running(ops.TrainRound)


def test_new_credential_and_identity_key_keep_the_running_round_and_the_spent_budget():
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None, 2: None})
    driver.train_round()
    cost, training = driver.record.ledger.spent_cost, driver.get_running(ops.TrainRound)
    identity_keys = (*IDENTITY_KEYS, "ab" * 32)
    enrolment = msgspec.structs.replace(ENROLMENT, credential="new", identity_keys=identity_keys)
    driver.feed(ops.EnrolmentLoaded(enrolment))
    assert driver.get_running(ops.TrainRound) is training
    driver.train_round()
    assert driver.record.ledger.spent_cost == pytest.approx(compute_cost(driver)) and 0 < cost < compute_cost(
        driver
    )
    driver.announce(1, {3: None})
    driver.count_update(1)
    assert driver.get_running(ops.TrainRound).metadata.credential == "new"


def test_lower_total_limit_stops_a_round_that_it_cannot_pay_for():
    driver = Driver(create_private_chain(), enrolment=ENROLMENT)
    driver.record = ClientRecord(ledger=PrivacyLedger(compute_max_cost(8.0), {}))
    driver.start().announce(0, {1: None})
    assert driver.list_running(ops.TrainRound)
    driver.feed(ops.EnrolmentLoaded(msgspec.structs.replace(ENROLMENT, max_total_epsilon=8)))
    assert not driver.list_running(ops.TrainRound)
    assert "max_total_epsilon" in get_request(driver).refusal.message


def test_update_of_an_earlier_job_is_not_sent_to_a_job_with_the_same_id() -> None:
    driver = Driver(create_chain(0)).start()
    driver.announce(0, {1: None})
    driver.train_round()
    assert driver.updates
    driver.options["enrolment"], driver.chain, driver.history = ENROLMENT, create_masked_chain(), []
    driver.start().announce(0, position=(2, 0))
    assert not driver.updates and not driver.list_started(ops.SendUpdate)


@pytest.mark.parametrize("create_job_chain", [create_masked_chain, create_private_chain])
def test_losses_of_a_masked_job_travel_only_in_the_update(create_job_chain) -> None:
    driver = Driver(create_job_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None})
    driver.train_round()
    driver.announce(1)
    metadata = driver.list_actions(events.UpdateEncoded)[0].metadata
    assert (metadata.statistics.train_loss, metadata.statistics.step_share) == (2.0, 1.0)
    assert metadata.credential == ENROLMENT.credential
    assert not any("loss" in repr(item.request) for item in driver.list_started(ops.SendCheckIn))


@pytest.mark.parametrize(
    ("fields", "expected_loss"),
    [({"is_finite": False}, math.inf), ({"step_count": 0, "weight": 0, "train_loss": None}, None)],
)
def test_diverged_or_empty_round_of_a_private_job_looks_like_any_other(fields, expected_loss) -> None:
    requests = []
    for round_fields in ({}, fields):
        driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
        driver.announce(0, {1: None})
        driver.end(ops.TrainRound, (SimpleNamespace(**RESULT | round_fields), FULL_PROGRESS))
        driver.announce(0, {1: None})
        requests.append([item.request for item in driver.list_started(ops.SendCheckIn)])
    (encoding,) = driver.list_started(ops.EncodeUpdate)
    assert encoding.zero_count > 0 and encoding.metadata.statistics.train_loss == expected_loss
    assert requests[0] == requests[1] and driver.list_running(ops.SendUpdate)


def test_masked_client_reports_the_steps_that_the_deadline_allowed_and_not_its_examples() -> None:
    reports = []
    for step_count, deadline_seconds in ((20, None), (7, None), (20, 11.0)):
        driver = Driver(create_masked_chain(), enrolment=ENROLMENT).start()
        driver.announce(0, {1: deadline_seconds})
        driver.train_round(step_count)
        driver.announce(0)
        allowed_count = driver.list_actions(events.UpdateEncoded)[0].metadata.allowed_step_count
        reports.append((allowed_count or 20, get_request(driver).finished_pace.train_seconds))
    assert reports == [(20, 20.0), (20, 20.0), (10, 20.0)]


def test_slow_link_sends_fewer_stripes() -> None:
    widths = []
    for upload_seconds in (1.0, 40.0):
        driver = Driver(create_masked_chain(), enrolment=ENROLMENT).start()
        scheme = driver.machine.job.scheme
        size_bytes = scheme.compute_update_size(70_000, scheme.widths[0])
        driver.feed(ops.TransferMeasured(True, size_bytes, upload_seconds, True))
        driver.announce(0, {1: 55.0})
        driver.train_round()
        widths.append(driver.list_actions(events.UpdateEncoded)[0].metadata.width)
    assert widths[0] == scheme.widths[0] > widths[1] >= scheme.widths[-1]


def test_budget_is_spent_to_its_limit_across_restarts_and_other_jobs() -> None:
    chain = create_private_chain()
    driver, job = Driver(chain, enrolment=DEFAULT_ENROLMENT), chain.descriptor
    rounds = offer_every_round(driver)
    remaining_cost = compute_max_cost(8.0) - compute_cost(driver)
    assert 0 <= remaining_cost < 0.01 * job.guarantee.budget_per_round
    request = get_request(driver.start())
    assert request.budget.remaining_cost == pytest.approx(remaining_cost, abs=1e-9)
    assert (
        request.budget.remaining_rounds == 0 < request.budget.last_charged_round == len(rounds)
        and "privacy_epsilon" in request.refusal.message
    )
    driver.chain = create_private_chain("other")
    assert offer_every_round(driver) == rounds
    driver.chain = chain
    assert set(offer_every_round(driver)) <= set(rounds)


def test_client_stays_after_its_last_affordable_update_and_sends_it_again_if_its_aggregator_fails() -> None:
    last_round = offer_every_round(Driver(create_private_chain(), enrolment=DEFAULT_ENROLMENT))[-1]
    driver = Driver(create_private_chain(), enrolment=DEFAULT_ENROLMENT)
    for version in range(last_round):
        driver.start().announce(version, {version + 1: None, version + 2: None}, position=(version + 1, 0))
        if version in driver.updates:
            driver.count_update(version)
        if (
            driver.list_running(ops.TrainRound)
            and driver.get_running(ops.TrainRound).assignment.round == version + 1
        ):
            driver.train_round()
    deadlines, send = {last_round: None, last_round + 1: None}, driver.get_running(ops.SendUpdate)
    driver.end(ops.SendUpdate, UploadReply("received", send.aggregator.incarnation))
    assert get_request(driver).refusal is None
    survivors = tuple(set(AGGREGATORS) - {send.aggregator})
    driver.announce(last_round - 1, deadlines, position=(100, 0), aggregators=survivors)
    assert driver.get_running(ops.SendUpdate).aggregator in survivors
    driver.announce(last_round, {last_round + 1: None}, position=(100, 1))
    driver.count_update(last_round)
    assert get_request(driver).refusal is not None


def test_round_before_a_charged_pass_of_its_block_is_skipped_and_another_is_trained() -> None:
    chain = create_private_chain()
    driver, charges = Driver(chain, enrolment=ENROLMENT), JobCharges("job", 0.5, {5: 0.5})
    driver.record = ClientRecord(ledger=PrivacyLedger(charges.cost, {chain.descriptor_digest: charges}))
    driver.start().announce(2, {3: None})
    assert not driver.list_started(ops.TrainRound) and get_request(driver).is_available
    driver.announce(2, {3: None, 4: None})
    assert driver.train_round() == 4


def test_job_shares_the_budget_of_the_job_that_it_continues() -> None:
    chain = create_private_chain()
    driver = Driver(chain, enrolment=DEFAULT_ENROLMENT)
    assert offer_every_round(driver)
    driver.chain = create_private_chain("next", origin=chain.descriptor)
    assert offer_every_round(driver) == []


@pytest.mark.parametrize("limit_name", ["max_epsilon", "max_total_epsilon"])
def test_stated_limit_covers_all_jobs_including_those_of_release_0_2_0(limit_name: str) -> None:
    enrolment = msgspec.structs.replace(DEFAULT_ENROLMENT, **{limit_name: 12.0})
    driver, costs = Driver(create_private_chain(), enrolment=enrolment), [0.5]
    driver.record = ClientRecord(ledger=PrivacyLedger(0.5))
    for job_id in ("job", "second", "third"):
        driver.chain, driver.history = create_private_chain(job_id), []
        offer_every_round(driver)
        costs.append(compute_cost(driver))
    assert costs[1] > costs[2] > costs[3] == 0
    assert 0 <= compute_max_cost(12.0) - sum(costs) < driver.chain.descriptor.guarantee.budget_per_round


def test_job_without_periods_counts_against_the_periods_that_the_client_s_clock_had_reached() -> None:
    policy = {"budget_period": "month", "budget_start": date(2027, 1, 1)}
    driver = Driver(create_private_chain(), enrolment=DEFAULT_ENROLMENT)
    driver.now = datetime(2027, 3, 15, tzinfo=UTC).timestamp()
    assert offer_every_round(driver)
    enrolment = msgspec.structs.replace(DEFAULT_ENROLMENT, **policy)
    for name, can_afford in (("2027-03", False), ("2027-04", True)):
        chain = create_private_chain("next", policy=PrivacyPolicy(min_sum_size=2, **policy), periods=(name,))
        assert PrivacyAccount(chain, enrolment, driver.record.ledger).can_afford(1) == can_afford


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the job may have read chats up to that day")
def test_clock_that_was_years_ahead_for_a_moment_leaves_later_periods_their_budgets() -> None:
    policy = {"budget_period": "month", "budget_start": date(2027, 1, 1)}
    account = PrivacyAccount(first_chain := create_private_chain(), DEFAULT_ENROLMENT, PrivacyLedger())
    for year in (2040, 2027):
        account.record_time(datetime(year, 3, 15, tzinfo=UTC).timestamp())
    for number in filter(account.can_afford, range(1, first_chain.descriptor.spec.rounds + 1)):
        account.charge_round(number)
    enrolment = msgspec.structs.replace(DEFAULT_ENROLMENT, **policy)
    chain = create_private_chain("next", policy=PrivacyPolicy(min_sum_size=2, **policy), periods=("2027-04",))
    assert PrivacyAccount(chain, enrolment, account.ledger).can_afford(1)


def test_job_with_periods_keeps_the_total_limit_of_its_submission() -> None:
    chain = create_private_chain(
        policy=PrivacyPolicy(min_sum_size=2, budget_period="month"), periods=("undated",)
    )
    enrolment = msgspec.structs.replace(DEFAULT_ENROLMENT, budget_period="month", max_total_epsilon=16.0)
    account = PrivacyAccount(chain, enrolment, PrivacyLedger(compute_max_cost(8.0)))
    assert account.violation is None and not account.can_afford(1)


def test_exhausted_budget_of_a_stored_job_does_not_end_a_client_that_waits_for_a_job() -> None:
    driver = Driver(create_private_chain(), enrolment=ENROLMENT, stop_after_job=True)
    offer_every_round(driver)
    driver.history = []
    driver.start().uninvite()
    assert not driver.list_actions(ops.Exit)


def test_update_is_charged_durably_before_it_is_saved_or_sent() -> None:
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None})
    driver.manual_types += (ops.SaveRecord,)
    driver.train_round()
    assert driver.list_actions(events.UpdateEncoded) and not driver.list_started(ops.SaveUpdate)
    driver.complete(driver.get_running(ops.SaveRecord))
    assert driver.record.ledger.spent_cost > 0 and not driver.updates
    driver.complete(driver.get_running(ops.SaveRecord))
    assert driver.updates and driver.list_running(ops.SendUpdate)


def test_refusal_by_the_key_holders_starts_no_resync() -> None:
    driver = Driver(create_masked_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None})
    driver.train_round()
    driver.end(ops.SendUpdate, UploadReply("invalid", "i0", reason="budget"))
    assert not driver.updates and not driver.list_actions(events.ResyncStarted)


def test_client_that_the_key_holders_refuse_for_its_budget_reports_none_and_trains_no_more() -> None:
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None})
    driver.train_round()
    driver.end(ops.SendUpdate, UploadReply("invalid", "i0", reason="budget"))
    driver.announce(0, {1: None})
    request = get_request(driver)
    assert request.budget == BudgetReport(0.0) and "key holders' count" in request.refusal.message
    driver.announce(0, {1: None, 2: None})
    assert not driver.list_running(ops.TrainRound)


def test_budget_refusal_is_reported_although_a_later_round_waits_for_the_refused_one() -> None:
    driver = Driver(create_private_chain(), enrolment=ENROLMENT).start()
    driver.announce(0, {1: None, 2: None})
    driver.train_round()
    driver.train_round()
    driver.end(ops.SendUpdate, UploadReply("invalid", "i0", reason="budget"))
    send = driver.get_running(ops.SendUpdate)
    driver.end(ops.SendUpdate, UploadReply("received", send.aggregator.incarnation))
    driver.announce(0, {1: None, 2: None})
    assert "key holders' count" in get_request(driver).refusal.message


async def test_record_of_release_0_2_0_opens_and_a_new_one_survives_a_restart(tmp_path: Path) -> None:
    ledger = {"spent_cost": 0.5, "update_counts": {"a" * 64: 2}}
    (tmp_path / "record.json").write_text(json.dumps({"record": {"ledger": ledger}, "format_version": 1}))
    ledger = PrivacyLedger(0.75, {"b" * 64: JobCharges("job", 0.25, {1: 0.125, 5: 0.125})})
    record = ClientRecord(RecordPosition(3, 4, "id"), ledger, "b" * 64, frozenset({1}))
    with DiskStore(tmp_path) as store:
        assert (await store.load_record()).ledger == PrivacyLedger(0.5)
        await store.save_record(record)
    with DiskStore(tmp_path) as store:
        assert await store.load_record() == record


async def test_damaged_record_leaves_no_budget(tmp_path: Path) -> None:
    (tmp_path / "record.json").write_text("{")
    driver = Driver(create_private_chain(), enrolment=DEFAULT_ENROLMENT)
    with DiskStore(tmp_path) as store:
        driver.record = await store.load_record()
    assert offer_every_round(driver) == [] and "record.json" in get_request(driver).refusal.message


def test_client_that_spent_its_budget_reports_no_refusal_of_a_completed_job() -> None:
    driver = Driver(create_private_chain(), enrolment=ENROLMENT)
    offer_every_round(driver)
    driver.history = []
    driver.start().announce(40, position=(10**6, 0), is_finished=True)
    driver.wake()
    driver.announce(40, position=(10**6, 0), is_finished=True)
    assert driver.list_actions(events.JobCompleted) and not driver.list_actions(events.JobRefused)


def test_jobs_of_two_clusters_with_one_id_have_separate_budgets() -> None:
    driver, round_counts = Driver(create_private_chain(), enrolment=ENROLMENT), []
    for cluster_id, local_steps in (("first", 20), ("second", 19), ("first", 18)):
        driver.chain, driver.history = create_private_chain(local_steps=local_steps), []
        for version in range(40):
            driver.start().announce(version, {version + 1: None}, position=(1, version, cluster_id))
            if version in driver.updates:
                driver.count_update(version)
            if driver.list_running(ops.TrainRound):
                driver.train_round()
        round_counts.append(len(driver.list_started(ops.SaveUpdate)))
    assert round_counts[0] == round_counts[1] > round_counts[2] == 0
