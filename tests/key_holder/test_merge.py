"""What key holders charged in another history counts again after `key-holder merge`."""

import itertools
import json
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from fedlap.aggregation.budget import Origin
from fedlap.key_holder.budgets import read_archive
from fedlap.key_holder.state import JobKeyRecord
from fedlap.operations.key_holder_merge import merge_history
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError
from fedlap.protocol.log import IndexBlob
from fedlap.protocol.operator_messages import Revocation
from fedlap.replication.messages import Lineage, Record
from fedlap.replication.state_files import COMMITTED_FILE_NAME, read_record, write_record
from fedlap.storage.blobs import BlobStore
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY, SETTINGS, check_clients, spend_budgets
from tests.key_holder.test_suspension import suspend_job
from tests.support.masking import MaskedJob


class LeaderClient:
    """Stands for the network between an OperatorClient and the leader."""

    def __init__(self, holders, lineage_id):
        holders.record.lineage = Lineage(lineage_id)
        self._holders = holders

    async def list_job_keys(self):
        return (await self._holders.leader.list_keys(api.KeyListRequest())).keys

    async def merge_costs(self, costs):
        await self._holders.leader.merge_costs(costs)

    async def add_revocation(self, entry):
        await self._holders.leader.add_revocation(Revocation(entry))


def save_history(holders, directory, lineage_id="saved"):
    store = BlobStore(directory / "blobs", is_durable=False)
    for data in holders.record.blobs.values():
        store.write_blob(data)
    write_record(directory, Record(1, 1, (), holders.record.payload, lineage=Lineage(lineage_id)))


async def end_job(holders):
    await holders.leader.end_jobs(api.EndRequest((holders.job.masking.envelope_key,)))


@pytest.mark.parametrize("is_ended", [False, True])
async def test_merge_adds_the_costs_and_revocations_of_another_lineage_once(tmp_path, is_ended):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        await former.leader.add_revocation(Revocation("subject:client-3"))
        expected_costs = await former.leader.get_costs(api.CostRequest("job"))
        if is_ended:
            await end_job(former)
        save_history(former, tmp_path)
    origin = Origin(former.job.descriptor, 0)
    async with run_key_holders(POLICY, job_id="second", origin=origin, **SETTINGS) as holders:
        await merge_history(client := LeaderClient(holders, "current"), tmp_path)
        await holders.restart()
        state = holders.leader.store.state
        assert await merge_history(client, tmp_path) == (1, 1) and holders.leader.store.state == state
        assert (await holders.leader.get_costs(api.CostRequest("job"))).quantiles == expected_costs.quantiles
        assert await check_clients(holders, 1, (0, 2, 3)) == ["budget", "accepted", "envelope"]


async def test_merge_of_a_copy_of_the_same_history_adds_nothing(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        client = LeaderClient(holders, "saved")
        await spend_budgets(holders)
        save_history(holders, tmp_path)
        with pytest.raises(ConflictError, match="would count twice"):
            await merge_history(client, tmp_path)
        await end_job(holders)
        save_history(holders, tmp_path)
        state = holders.leader.store.state
        await merge_history(client, tmp_path)
        assert holders.leader.store.state == state


@pytest.mark.parametrize("job_end", ["before_the_loss", "after_the_return", "never"])
async def test_costs_that_return_through_another_history_count_once(tmp_path, job_end):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await spend_budgets(holders)
        if job_end == "before_the_loss":
            await end_job(holders)
        save_history(holders, tmp_path / "survivor")
        async with run_key_holders(POLICY, job_id="second", **SETTINGS) as interim:
            await merge_history(LeaderClient(interim, "interim"), tmp_path / "survivor")
            save_history(interim, tmp_path / "interim", "interim")
        if job_end == "after_the_return":
            await end_job(holders)
        state = holders.leader.store.state
        assert await merge_history(LeaderClient(holders, "saved"), tmp_path / "interim") == (1, 0)
        assert holders.leader.store.state == state

    async with run_key_holders(POLICY, job_id="third", **SETTINGS) as old_copy:
        await merge_history(LeaderClient(old_copy, "saved"), tmp_path / "interim")
        assert (await old_copy.leader.get_costs(api.CostRequest("job"))).quantiles


async def test_undone_suspension_keeps_the_identity_of_later_costs(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        client = LeaderClient(holders, "saved")
        await spend_budgets(holders)
        claim = await suspend_job(holders)
        await holders.start_job("second", **SETTINGS)
        await spend_budgets(holders)
        await end_job(holders)
        links = await read_archive(holders.record, holders.leader.store.state.archived_costs)
        await holders.leader.list_keys(claim)

        state = holders.leader.store.state
        await client.merge_costs(api.ForeignCosts("saved", list(links)[-1], "second", {"client-0": 1.0}))

        assert holders.leader.store.state == state


@pytest.mark.parametrize("order", [(0, 1), (1, 0), (0, 1, 0, 1)])
async def test_directories_of_one_history_give_its_latest_costs_in_any_order(order):
    costs = ({"client-0": 1.0}, {"client-0": 3.0, "client-1": 2.0})
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        client = LeaderClient(holders, "current")
        for index in order:
            request = api.ForeignCosts("saved", "a" * 64, "other", costs[index])
            await client.merge_costs(replace(request, batch_counts={"term+releases": index + 1}))
        archived_costs, *_ = await holders.leader.store.list_client_costs("other")
        assert archived_costs.charged_costs == costs[1]


@pytest.mark.parametrize("lineage_id", ["current", "saved"])
async def test_job_that_has_ended_only_in_the_later_directory_counts_once(tmp_path, lineage_id):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        expected_costs = await former.leader.get_costs(api.CostRequest("job"))
        save_history(former, tmp_path / "lagging")
        await end_job(former)
        save_history(former, tmp_path / "latest")
    async with run_key_holders(POLICY, job_id="second", **SETTINGS) as holders:
        for name in ("lagging", "latest"):
            await merge_history(LeaderClient(holders, lineage_id), tmp_path / name)
        assert (await holders.leader.get_costs(api.CostRequest("job"))).quantiles == expected_costs.quantiles


async def get_client_costs(holders):
    archived_costs, *_ = await holders.leader.store.list_client_costs("job")
    return archived_costs.charged_costs


async def run_branches(holders, directory, is_ended):
    """Save a job after round 1 as "fork", and two branches that charge the same clients for round 2."""
    await holders.release_round(await holders.accept_updates(2, 1), 1)
    save_history(holders, directory / "fork")
    payload, blobs = holders.record.payload, dict(holders.record.blobs)
    for name in ("first", "second"):
        holders.record.payload, holders.record.blobs = payload, dict(blobs)
        await holders.restart()
        await holders.release_round(await holders.accept_updates(2, 2), 2)
        branch_costs = (await holders.leader.store.list_client_costs("job"))[-1].charged_costs
        if is_ended:
            await end_job(holders)
        save_history(holders, directory / name)
    return branch_costs


@pytest.mark.parametrize("is_ended", [False, True])
@pytest.mark.parametrize("names", list(itertools.permutations(["fork", "first", "second"])), ids="-".join)
async def test_job_that_ran_in_two_merged_branches_counts_in_both(tmp_path, names, is_ended):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        expected_costs = {
            key: 2 * cost for key, cost in (await run_branches(former, tmp_path, is_ended)).items()
        }
    async with run_key_holders(POLICY, job_id="interim", **SETTINGS) as interim:
        for name in 2 * names:
            await merge_history(LeaderClient(interim, "interim"), tmp_path / name)
        assert await get_client_costs(interim) == pytest.approx(expected_costs)
        save_history(interim, tmp_path / "relay", "interim")
    async with run_key_holders(POLICY, job_id="current", **SETTINGS) as holders:
        for name in ("relay", *names):
            await merge_history(LeaderClient(holders, "current"), tmp_path / name)
            assert await get_client_costs(holders) == pytest.approx(expected_costs)


@pytest.mark.parametrize("is_relayed", [False, True])
async def test_branch_with_the_same_costs_as_the_own_one_is_added(tmp_path, is_relayed):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        expected_costs = {
            key: 2 * cost for key, cost in (await run_branches(holders, tmp_path, True)).items()
        }
        async with run_key_holders(POLICY, job_id="interim", **SETTINGS) as interim:
            for name in ("first", "second"):
                await merge_history(LeaderClient(interim, "interim"), tmp_path / name)
            save_history(interim, tmp_path / "relay", "interim")
        await merge_history(LeaderClient(holders, "saved"), tmp_path / ("relay" if is_relayed else "first"))
        assert await get_client_costs(holders) == pytest.approx(expected_costs)


@pytest.mark.parametrize("names", [("stopped", "latest"), ("latest", "stopped")])
async def test_uncommitted_batch_of_a_stopped_leader_does_not_double_its_job(tmp_path, names):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await former.release_round(await former.accept_updates(2, 1), 1)
        payload, blobs = former.record.payload, dict(former.record.blobs)
        await former.accept_updates(2, 2)
        save_history(former, tmp_path / "stopped")
        write_record(
            tmp_path / "stopped", Record(1, 0, (), payload, lineage=Lineage("saved")), COMMITTED_FILE_NAME
        )
        former.record.payload, former.record.blobs = payload, blobs
        await former.restart()
        await former.release_round(await former.accept_updates(2, 2), 2)
        await end_job(former)
        expected_costs = await get_client_costs(former)
        save_history(former, tmp_path / "latest")
    async with run_key_holders(POLICY, job_id="current", **SETTINGS) as holders:
        for name in names:
            await merge_history(LeaderClient(holders, "current"), tmp_path / name)
        assert await get_client_costs(holders) == pytest.approx(expected_costs)


async def test_revocations_are_merged_although_the_costs_must_wait(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await holders.leader.add_revocation(Revocation("subject:client-3"))
        save_history(holders, tmp_path)
        client = LeaderClient(holders, "saved")
        client.add_revocation = AsyncMock()
        with pytest.raises(ConflictError, match="would count twice"):
            await merge_history(client, tmp_path)
        client.add_revocation.assert_awaited_once_with("subject:client-3")


async def test_command_reaches_the_leader_and_refuses_other_directories(deployment, tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        save_history(former, tmp_path / "former")
    assert "costs of 1 jobs" in await deployment.run_command("merge", str(tmp_path / "former"))
    async with deployment.run_coordinator():
        await deployment.submit_job("other")
        assert (await deployment.operator.get_policy("job")).costs.account_costs.quantiles[-1].last_rank == 2
    with pytest.raises(InvalidInputError, match="not the data directory of a key holder"):
        await deployment.run_command("merge", str(deployment.coordinator / "data"))
    with pytest.raises(NotFoundError):
        await deployment.run_command("merge", str(tmp_path / "absent"))


async def test_old_copy_in_which_the_job_ended_without_another_round_adds_nothing(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await holders.release_round(await holders.accept_updates(2, 1), 1)
        payload, blobs = holders.record.payload, dict(holders.record.blobs)
        await end_job(holders)
        save_history(holders, tmp_path)
        holders.record.payload, holders.record.blobs = payload, blobs
        await holders.restart()
        await holders.release_round(await holders.accept_updates(2, 2), 2)
        await end_job(holders)
        expected_costs = await get_client_costs(holders)
        await merge_history(LeaderClient(holders, "saved"), tmp_path)
        assert await get_client_costs(holders) == expected_costs


@pytest.mark.parametrize("is_released", [False, True])
async def test_copy_from_the_middle_of_a_job_adds_nothing_after_its_end(tmp_path, is_released):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        updates = await holders.accept_updates(2, 1)
        save_history(holders, tmp_path / "open")
        await holders.release_round(updates, 1)
        save_history(holders, tmp_path / "released")
        await holders.release_round(await holders.accept_updates(2, 2), 2)
        await end_job(holders)
        state = holders.leader.store.state
        await merge_history(
            LeaderClient(holders, "saved"), tmp_path / ("released" if is_released else "open")
        )
        assert holders.leader.store.state == state


async def roll_back_second_round(holders, directory):
    """Save the job after round 2 in `directory`, restart after round 1, and return the saved costs."""
    await holders.release_round(await holders.accept_updates(2, 1), 1)
    payload, blobs = holders.record.payload, dict(holders.record.blobs)
    await holders.release_round(await holders.accept_updates(2, 2), 2)
    saved_costs = (await holders.leader.store.list_client_costs("job"))[-1].charged_costs
    save_history(holders, directory)
    holders.record.payload, holders.record.blobs = payload, blobs
    await holders.restart()
    return saved_costs


async def test_later_state_of_a_job_replaces_the_costs_of_the_running_old_copy(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        expected_costs = await roll_back_second_round(holders, tmp_path / "latest")
        await end_job(holders)
        save_history(holders, tmp_path / "old")
        for name in ("latest", "old", "latest"):
            await merge_history(LeaderClient(holders, "saved"), tmp_path / name)
            assert await get_client_costs(holders) == pytest.approx(expected_costs)


async def test_suspended_job_resumes_after_the_merge_of_its_later_state(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        expected_costs = await roll_back_second_round(holders, tmp_path)
        claim = await suspend_job(holders)
        await merge_history(LeaderClient(holders, "saved"), tmp_path)
        assert (await holders.leader.list_keys(claim)).keys
        assert await get_client_costs(holders) == pytest.approx(expected_costs)


@pytest.mark.parametrize("counted_records", ["batches_and_releases", "batches", "none"])
async def test_copy_that_released_a_round_again_without_a_new_batch_is_added(
    tmp_path, monkeypatch, counted_records
):
    """The two releases have independent noise. Earlier formats counted only batches, or nothing."""

    def count_in_earlier_format(job, term_id):
        is_counted = counted_records == "batches" and not job.released_round
        return replace(job, batch_counts={term_id: 1}) if is_counted else job

    if counted_records != "batches_and_releases":
        monkeypatch.setattr(JobKeyRecord, "_count_record", count_in_earlier_format)
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        updates = await holders.accept_updates(2, 1)
        payload, blobs = holders.record.payload, dict(holders.record.blobs)
        await holders.release_round(updates, 1)
        await end_job(holders)
        copy_costs = await get_client_costs(holders)
        save_history(holders, tmp_path)
        holders.record.payload, holders.record.blobs = payload, blobs
        await holders.restart()
        await holders.release_round(updates, 1)
        if counted_records != "batches_and_releases":
            await holders.release_round(await holders.accept_updates(2, 2), 2)
        await end_job(holders)
        own_costs = await get_client_costs(holders)
        await merge_history(LeaderClient(holders, "saved"), tmp_path)
        expected_costs = {key: cost + copy_costs[key] for key, cost in own_costs.items()}
        assert await get_client_costs(holders) == pytest.approx(expected_costs)


async def test_job_that_0_3_0_ran_in_two_branches_counts_in_both(tmp_path, monkeypatch):
    monkeypatch.setattr(JobKeyRecord, "_count_record", lambda job, term_id: job)
    async with run_key_holders(POLICY, **SETTINGS) as former:
        costs = await run_branches(former, tmp_path, False)
    async with run_key_holders(POLICY, job_id="current", **SETTINGS) as holders:
        for name in ("first", "second"):
            await merge_history(LeaderClient(holders, "current"), tmp_path / name)
        merged_costs = await get_client_costs(holders)
    assert merged_costs == pytest.approx({key: 2 * cost for key, cost in costs.items()})


def convert_to_format_2(payload):
    """Return `payload` as release 0.3.0 wrote it."""
    state = json.loads(payload) | {"format_version": 2}
    for job in state["jobs"].values():
        del job["batch_counts"], job["draw_secrets"], job["last_derived_round"]
    return json.dumps(state).encode()


async def run_format_2_branches(holders, directory):
    """Return the costs in each of the branches "first" and "second". `holders` upgrade the second."""
    costs = await run_branches(holders, directory, False)
    for name in ("first", "second"):
        record = read_record(directory / name)
        write_record(directory / name, replace(record, payload=convert_to_format_2(record.payload)))
    holders.record.payload = read_record(directory / "second").payload
    await holders.restart()
    return costs


@pytest.mark.parametrize("is_continued", [False, True])
@pytest.mark.parametrize("lineage_id", ["current", "saved"])
async def test_upgraded_job_includes_only_its_own_branch_of_0_3_0(tmp_path, lineage_id, is_continued):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        branch_costs = await run_format_2_branches(former, tmp_path)
        if is_continued:
            await former.accept_updates(2, 3)
        await end_job(former)
        own_costs = await get_client_costs(former)
        expected_costs = {key: cost + branch_costs[key] for key, cost in own_costs.items()}
        save_history(former, tmp_path / "upgraded")
        async with run_key_holders(POLICY, job_id="current", **SETTINGS) as other:
            holders = former if lineage_id == "saved" else other
            for name in ("upgraded", "second"):
                await merge_history(LeaderClient(holders, lineage_id), tmp_path / name)
            assert await get_client_costs(holders) == pytest.approx(own_costs)
            for name in 2 * ("first", "upgraded", "second"):
                await merge_history(LeaderClient(holders, lineage_id), tmp_path / name)
            assert await get_client_costs(holders) == pytest.approx(expected_costs)


async def test_directory_of_0_3_0_adds_only_another_branch_to_the_lineage_of_its_upgrade(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        branch_costs = await run_format_2_branches(holders, tmp_path)
        for directory in (tmp_path / "first", tmp_path / "second"):
            write_record(directory, replace(read_record(directory), lineage=Lineage()))
        await end_job(holders)
        own_costs = await get_client_costs(holders)
        client = LeaderClient(holders, "current")
        holders.record.lineage = Lineage("current", "upgrade")
        await merge_history(client, tmp_path / "second")
        assert await get_client_costs(holders) == pytest.approx(own_costs)
        for name in 2 * ("first", "second"):
            await merge_history(client, tmp_path / name)
        expected_costs = {key: cost + branch_costs[key] for key, cost in own_costs.items()}
        assert await get_client_costs(holders) == pytest.approx(expected_costs)


@pytest.mark.parametrize("order", [(0, 1), (1, 0), (0, 1, 0, 1)])
async def test_different_costs_without_a_version_vector_count_as_branches(order):
    costs = ({"client-0": 1.0}, {"client-0": 3.0, "client-1": 2.0})
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        client = LeaderClient(holders, "current")
        for index in order:
            await client.merge_costs(api.ForeignCosts("saved", "a" * 64, "job", costs[index]))
        assert await get_client_costs(holders) == {"client-0": 4.0, "client-1": 2.0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two archives of 0.3.0 are identical")
async def test_branches_that_0_3_0_ended_with_equal_costs_count_in_both(tmp_path, monkeypatch):
    async def archive_without_source(blobs, head, account, costs, source):
        digest = await blobs.write_blob(encode_message(costs.charged_costs))
        link = IndexBlob(indexes=(head,) if head else (), blobs=(digest,), content=account)
        return await blobs.write_blob(encode_message(link)), (digest,)

    with monkeypatch.context() as patch:
        patch.setattr("fedlap.key_holder.store.archive_costs", archive_without_source)
        async with run_key_holders(POLICY, **SETTINGS) as former:
            costs = await run_branches(former, tmp_path, True)
    async with run_key_holders(POLICY, job_id="current", **SETTINGS) as holders:
        for name in ("first", "second"):
            await merge_history(LeaderClient(holders, "current"), tmp_path / name)
        merged_costs = await get_client_costs(holders)
    assert merged_costs == pytest.approx({key: 2 * cost for key, cost in costs.items()})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a record of 0.3.0 has no version vector")
async def test_job_of_a_lagging_directory_of_0_3_0_counts_once(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        for round_number, name in ((1, "lagging"), (2, "latest")):
            await former.release_round(await former.accept_updates(2, round_number), round_number)
            save_history(former, tmp_path / name)
            record = read_record(tmp_path / name)
            write_record(tmp_path / name, replace(record, payload=convert_to_format_2(record.payload)))
        await end_job(former)
        expected_costs = await get_client_costs(former)
    async with run_key_holders(POLICY, job_id="current", **SETTINGS) as holders:
        for name in ("lagging", "latest"):
            await merge_history(LeaderClient(holders, "current"), tmp_path / name)
        merged_costs = await get_client_costs(holders)
    assert merged_costs == pytest.approx(expected_costs)


async def test_later_state_of_a_suspended_job_counts_once(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        expected_costs = await roll_back_second_round(holders, tmp_path)
        await suspend_job(holders)
        await merge_history(LeaderClient(holders, "saved"), tmp_path)
        assert await get_client_costs(holders) == pytest.approx(expected_costs)


@pytest.mark.parametrize("suspension_count", [1, 2])
@pytest.mark.parametrize("is_continued", [False, True])
async def test_resumed_job_counts_beside_its_later_state_only_as_a_branch(
    tmp_path, is_continued, suspension_count
):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        saved_costs = await roll_back_second_round(holders, tmp_path)
        for _ in range(suspension_count):
            claim = await suspend_job(holders)
            await merge_history(LeaderClient(holders, "saved"), tmp_path)
            assert (await holders.leader.list_keys(claim)).keys
        if is_continued:
            await holders.release_round(await holders.accept_updates(2, 2), 2)
        await end_job(holders)
        expected_costs = {key: (1 + is_continued) * cost for key, cost in saved_costs.items()}
        assert await get_client_costs(holders) == pytest.approx(expected_costs)


@pytest.mark.parametrize("has_costs", [False, True])
@pytest.mark.parametrize("stop_job", [None, end_job, suspend_job])
async def test_costs_of_an_uncovered_continuation_mark_their_account(tmp_path, stop_job, has_costs):
    origin, request = Origin(MaskedJob().descriptor, 0), api.CostRequest("second")
    async with run_key_holders(POLICY, job_id="second", origin=origin, **SETTINGS) as former:
        if has_costs:
            await spend_budgets(former)
        if stop_job:
            await stop_job(former)
        await former.restart()
        assert (await former.leader.get_costs(request)).covers_origin == (not has_costs)
        save_history(former, tmp_path)
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await spend_budgets(holders)
        await merge_history(LeaderClient(holders, "current"), tmp_path)
        await holders.restart()
        assert (await holders.leader.get_costs(request)).covers_origin == (not has_costs)
        assert (await holders.leader.get_costs(api.CostRequest("job"))).covers_origin
