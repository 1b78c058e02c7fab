"""`key-holder merge` tells a branch from an uncommitted release, and notices the progress of any job."""

import pytest
from msgspec.structs import replace

from fedlap.protocol.privacy import DEMO_POLICY
from fedlap.replication.messages import Term
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY
from tests.key_holder.test_merge import merge_history, run_round, save_history, scale_costs


@pytest.mark.parametrize("names", [("deposed", "latest"), ("latest", "deposed")], ids="-".join)
@pytest.mark.parametrize("round_number", [1, 3])
@pytest.mark.parametrize("follows_restart", [False, True])
async def test_release_of_a_deposed_leader_is_a_branch_only_after_a_possible_rollback(
    tmp_path, names, round_number, follows_restart
):
    async with run_key_holders(POLICY, rounds=round_number) as former:
        former.terms = (Term(1, "first", True),)
        await former.restart()
        for number in range(1, round_number):
            await run_round(former, number)
        updates, snapshot = await former.accept_updates(2, round_number), former.record.copy()
        await former.release_round(updates, round_number)
        save_history(former, tmp_path / "deposed")
        former.terms += (Term(9, "second", follows_restart), Term(10, "third"))
        await former.roll_back(snapshot)
        await former.release_round(updates, round_number)
        await former.end_job()
        save_history(former, tmp_path / "latest")
    async with run_key_holders(POLICY, job_id="current") as holders:
        for name in names:
            await merge_history(holders, tmp_path / name)
        await holders.restart()
        expected_costs = scale_costs(await former.get_client_costs(), 2 if follows_restart else 1)
        assert await holders.get_client_costs() == expected_costs


@pytest.mark.parametrize("is_ended", [False, True])
async def test_job_without_noise_loses_its_key_if_the_merged_directory_has_run_it_further(tmp_path, is_ended):
    async with run_key_holders(DEMO_POLICY) as holders:
        await run_round(holders, 1)
        save_history(holders, tmp_path / "same")
        snapshot = holders.record.copy()
        await run_round(holders, 2)
        if is_ended:
            await holders.end_job()
        save_history(holders, tmp_path / "later")
        await holders.roll_back(snapshot)
        await merge_history(holders, tmp_path / "same")
        assert holders.leader.store.state.jobs
        assert await merge_history(holders, tmp_path / "later") == (1, 0)
        assert not holders.leader.store.state.jobs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.5.0 kept nothing of such a job")
async def test_job_without_noise_loses_its_key_if_the_merged_directory_has_ended_it_in_0_5_0(tmp_path):
    async with run_key_holders(DEMO_POLICY) as holders:
        await run_round(holders, 1)
        snapshot = holders.record.copy()
        await run_round(holders, 2)
        await holders.leader.store.write_state(replace(holders.leader.store.state, jobs={}))
        save_history(holders, tmp_path)
        await holders.roll_back(snapshot)
        await merge_history(holders, tmp_path)
        assert not holders.leader.store.state.jobs
