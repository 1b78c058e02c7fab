"""The key holders count each client's budget themselves, in writes that follow the cohort alone."""

import pytest
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost, compute_round_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.job import create_descriptor
from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.protocol.log import LogReference
from fedlap.protocol.privacy import PrivacyPolicy
from tests.key_holder.service import run_key_holders
from tests.support.masking import choose_norm_factor, count_affordable_rounds, create_allowance

POLICY = PrivacyPolicy(min_sum_size=2)
SETTINGS = {"rounds": 12, "fleet_size": 60}


async def check_clients(holders, round_number, indices=(0, 2), **fields):
    updates = [holders.create_update(index, round_number=round_number, **fields) for index in indices]
    return await holders.check_updates(updates, round_number)


async def spend_budgets(holders):
    """Clients 0 and 1 send all that they can pay for. Their last round stays open, and is returned."""
    last_round = count_affordable_rounds(holders.job.descriptor)
    for number in range(1, last_round):
        await holders.release_round(await holders.accept_updates(2, number), number)
        await holders.restart()
    await holders.accept_updates(2, last_round)
    return last_round


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_budget_holds_across_open_rounds_releases_and_restarts(is_restarted):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        last_round = await spend_budgets(holders)
        if is_restarted:
            await holders.restart()
        assert await check_clients(holders, last_round + 1) == ["budget", "accepted"]
        assert await check_clients(holders, last_round) == ["accepted", "accepted"]


async def test_later_open_round_that_arrives_first_takes_the_last_of_the_budget():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        last_round = count_affordable_rounds(holders.job.descriptor)
        for number in range(1, last_round):
            await holders.release_round(await holders.accept_updates(2, number), number)
        fields = {"norm_factor": choose_norm_factor(holders.job.descriptor, last_round) // 2}
        assert await check_clients(holders, last_round + 1, **fields) == ["accepted", "accepted"]
        assert await check_clients(holders, last_round) == ["budget", "accepted"]


async def test_update_that_is_never_released_stays_charged():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        last_round = await spend_budgets(holders)
        for number in (last_round, last_round + 1):
            updates = [holders.create_update(index, round_number=number) for index in (2, 3)]
            await holders.check_updates(updates, number)
            await holders.release_round(updates, number)
        await holders.restart()
        assert await check_clients(holders, number + 1, (0, 4)) == ["budget", "accepted"]


@pytest.mark.parametrize("is_ended", [False, True])
@pytest.mark.parametrize(
    ("policy", "is_continued", "expected"),
    [
        (POLICY, True, "budget"),
        (POLICY, False, "accepted"),
        (replace(POLICY, max_total_epsilon=8), False, "budget"),
    ],
)
async def test_jobs_share_a_budget_by_account_or_by_policy(policy, is_continued, expected, is_ended):
    async with run_key_holders(policy, **SETTINGS) as holders:
        await spend_budgets(holders)
        first = holders.job.descriptor
        if is_ended:
            await holders.leader.end_jobs(api.EndRequest((first.masking.envelope_key,)))
            assert b"private_key" not in holders.record.payload
        # The operator's plan claims that the first job has spent nothing.
        await holders.start_job("second", origin=first if is_continued else None, **SETTINGS)
        assert await check_clients(holders, 1) == [expected, "accepted"]
        await holders.restart()
        assert await check_clients(holders, 2) == [expected, "accepted"]


@pytest.mark.parametrize("is_ended", [False, True])
async def test_a_continuation_after_a_restore_fits_the_ledgers_of_its_clients(is_ended):
    """The backup has version 1. The clients have trained round 7, which never reached the key holders."""
    settings = {"rounds": 12, "fleet_size": 8}
    async with run_key_holders(POLICY, **settings) as holders:
        for number in range(1, 6):
            await holders.release_round(await holders.accept_updates(8, number), number)
        await holders.accept_updates(8, 6)
        first = holders.job.descriptor
        if is_ended:
            await holders.leader.end_jobs(api.EndRequest((first.masking.envelope_key,)))
        await holders.restart()
        costs = api.FleetCosts(await holders.leader.get_costs(api.CostRequest("job")))
        job = create_descriptor("second", first.spec, first.layout, "job@1")
        second = add_masking(job, POLICY, BLANK_KEY, origin=first, costs=costs)
        allowance = Allowance(second, create_allowance(first, range(1, 8)).remaining_cost)
        assert allowance.count_remaining_rounds() == 12
        assert 12 * second.guarantee.budget_per_round > allowance.remaining_cost - 0.001 * compute_max_cost(
            8.0
        )


@pytest.mark.parametrize("is_one_batch", [False, True])
@pytest.mark.parametrize("norm_factors", [(2**14, 2**15), (2**15, 2**14)])
async def test_round_costs_the_largest_norm_of_a_subjects_envelopes(norm_factors, is_one_batch):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        updates = [holders.create_update(0, norm_factor=factor) for factor in norm_factors]
        for batch in [updates] if is_one_batch else [updates[:1], updates[1:]]:
            assert set(await holders.check_updates(batch)) == {"accepted"}
            await holders.restart()
        for number in range(1, 13):
            others = [
                holders.create_update(2 * number + index, round_number=number, norm_factor=0)
                for index in (0, 1)
            ]
            await holders.check_updates(others, number)
            await holders.release_round(others, number)
        quantile = (await holders.leader.get_costs(api.CostRequest())).quantiles[0]
        assert quantile.cost == pytest.approx(compute_round_cost(holders.job.descriptor, {}, 1, 2**15))


async def test_second_envelope_with_an_unaffordable_norm_is_refused():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        last_round = await spend_budgets(holders)
        norm_factor = choose_norm_factor(holders.job.descriptor, last_round) + 2
        assert await check_clients(holders, last_round, norm_factor=norm_factor) == ["budget", "accepted"]


async def test_small_stated_norms_give_a_client_no_more_rounds():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        for number in range(1, count_affordable_rounds(holders.job.descriptor) + 1):
            await holders.release_round(await holders.accept_updates(2, number, norm_factor=0), number)
        assert await check_clients(holders, number + 1, norm_factor=0) == ["budget", "accepted"]


async def test_recorded_costs_omit_other_accounts_and_revoked_clients():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await holders.accept_updates(3)
        await holders.add_revocation("subject:client-0")
        assert await holders.leader.get_costs(api.CostRequest("other")) == api.RecordedCosts()
        costs = await holders.leader.get_costs(api.CostRequest())
        assert (costs.quantiles[-1].last_rank, costs.revoked_count) == (2, 1)


async def test_recorded_costs_omit_revoked_devices():
    entries = (
        "device:client-0",
        f"device:#{hash_client_id('client-1'):016x}",
        "device:client-2@issuer.0000000a.1",
    )
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await holders.accept_updates(4)
        for entry in entries:
            await holders.add_revocation(entry)
        costs = await holders.leader.get_costs(api.CostRequest())
        assert (costs.quantiles[-1].last_rank, costs.revoked_count) == (1, 3)


async def test_record_of_0_2_0_keeps_its_revocations_and_they_add_little_to_a_round():
    written_bytes = []
    for count in (0, 20_000):
        async with run_key_holders(POLICY) as holders:
            revocations = [f"subject:revoked-{index}" for index in range(count)]
            holders.record.payload = encode_message({"format_version": 1, "revocations": revocations})
            await holders.restart()
            await holders.start_job()
            holders.record.written_bytes = 0
            await holders.add_revocation("subject:last")
            await holders.release_round(await holders.accept_updates(4))
            written_bytes.append(holders.record.written_bytes)
    assert written_bytes[1] < written_bytes[0] + 10_000
    async with run_key_holders(POLICY, record=holders.record, job_id="second") as holders:
        assert holders.leader.store.state.revocation_log != LogReference()
        subjects = ("revoked-0", "revoked-19999", "last", "other")
        updates = [holders.create_update(0, subject=subject) for subject in subjects]
        assert await holders.check_updates(updates) == [*3 * ["envelope"], "accepted"]


async def test_enrolled_count_is_the_largest_one_seen_less_the_revoked_subjects():
    async with run_key_holders() as holders:
        for count in (7, 5):
            await holders.leader.record_enrolled_count(api.EnrolledCount(count))
        for entry in ("subject:a", "subject:a", "token:b"):
            await holders.add_revocation(entry)
        await holders.restart()
        assert (await holders.leader.get_policy(None)).enrolled_count == 6
