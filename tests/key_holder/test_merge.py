"""What key holders charged in another history counts again after `key-holder merge`."""

import itertools

import pytest

from fedlap.key_holder.charge_runs import create_charges
from fedlap.operations.custody import key_holder_merge
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError
from fedlap.protocol.ledger_messages import (
    ChargeChunk,
    CoverageRequest,
    LedgerEntry,
    MergeRequest,
    compute_selection_digest,
)
from fedlap.replication.messages import Lineage, Record
from fedlap.replication.state_files import write_record
from fedlap.storage.blobs import BlobStore
from tests.key_holder.service import run_key_holders
from tests.key_holder.test_budgets import POLICY, SETTINGS, check_clients, spend_budgets


class LeaderClient:
    """Stands for the network between an OperatorClient and the leader."""

    def __init__(self, holders):
        self._holders = holders

    async def stage_charges(self, rows):
        return (await self._holders.leader.stage_charges(ChargeChunk(rows))).digest

    async def merge_entries(self, request):
        await self._holders.leader.merge_entries(request)

    async def has_ledger_entry(self, entry):
        return (await self._holders.leader.check_coverage(CoverageRequest("", (entry.digest,)))).is_covered

    async def merge_audit_page(self, page):
        await self._holders.leader.merge_audit_page(page)

    async def send_revocations(self, entries):
        for entry in entries:
            await self._holders.add_revocation(entry)


def save_history(holders, directory, lineage_id="saved"):
    store = BlobStore(directory / "blobs", is_durable=False)
    for data in holders.record.blobs.values():
        store.write_blob(data)
    write_record(directory, Record(1, 1, (), holders.record.payload, lineage=Lineage(lineage_id)))


async def merge_history(holders, directory, **options):
    return await key_holder_merge.merge_history(LeaderClient(holders), directory, **options)


async def run_round(holders, number, client_count=2):
    return await holders.release_round(await holders.accept_updates(client_count, number), number)


def scale_costs(costs, factor):
    assert costs
    return pytest.approx({subject: factor * cost for subject, cost in costs.items()})


@pytest.mark.parametrize("max_entry_count", [2, 1000])
@pytest.mark.parametrize("is_ended", [False, True])
async def test_merge_adds_the_costs_and_revocations_of_another_history_once(
    tmp_path, monkeypatch, is_ended, max_entry_count
):
    monkeypatch.setattr(key_holder_merge, "MAX_MERGE_ENTRY_COUNT", max_entry_count)
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        await former.add_revocation("subject:client-3")
        expected_costs = await former.leader.get_costs(api.CostRequest("job"))
        if is_ended:
            await former.end_job()
        save_history(former, tmp_path)
    origin = former.job.descriptor
    async with run_key_holders(POLICY, job_id="second", origin=origin, **SETTINGS) as holders:
        await merge_history(holders, tmp_path)
        await holders.restart()
        state = holders.leader.store.state
        assert await merge_history(holders, tmp_path) == (1, 1) and holders.leader.store.state == state
        quantiles = (await holders.leader.get_costs(api.CostRequest("job"))).quantiles
        assert dict(quantiles) == pytest.approx(dict(expected_costs.quantiles))
        assert await check_clients(holders, 1, (0, 2, 3)) == ["budget", "accepted", "envelope"]


async def test_copies_of_the_own_history_add_nothing_during_or_after_the_job(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        updates = await holders.accept_updates(3)
        save_history(holders, tmp_path / "open")
        await holders.release_round(updates)
        save_history(holders, tmp_path / "released")
        state = holders.leader.store.state
        for name in ("open", "released"):
            await merge_history(holders, tmp_path / name)
        assert holders.leader.store.state == state
        for number in (2, 3):
            await run_round(holders, number)
        await holders.end_job()
        save_history(holders, tmp_path / "ended")
        expected_costs = await holders.get_client_costs()
        for name in ("open", "released", "ended"):
            await merge_history(holders, tmp_path / name)
        assert await holders.get_client_costs() == expected_costs


@pytest.mark.parametrize("job_end", ["before_the_loss", "after_the_return", "never"])
async def test_costs_that_return_through_another_history_count_once(tmp_path, job_end):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await spend_budgets(holders)
        if job_end == "before_the_loss":
            await holders.end_job()
        save_history(holders, tmp_path / "survivor")
        async with run_key_holders(POLICY, job_id="second", **SETTINGS) as interim:
            await merge_history(interim, tmp_path / "survivor")
            save_history(interim, tmp_path / "interim")
        if job_end == "after_the_return":
            await holders.end_job()
        state = holders.leader.store.state
        assert await merge_history(holders, tmp_path / "interim") == (1, 0)
        assert holders.leader.store.state == state
    async with run_key_holders(POLICY, job_id="third", **SETTINGS) as old_copy:
        await merge_history(old_copy, tmp_path / "interim")
        assert await old_copy.get_client_costs() == scale_costs(await interim.get_client_costs(), 1)


@pytest.mark.parametrize(
    "names", list(itertools.permutations(["lagging", "stopped", "latest"])), ids="-".join
)
async def test_directories_of_one_history_give_its_latest_costs_in_any_order(tmp_path, names):
    """The leader on "stopped" had stored a batch of round 2 that no other replica received."""
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await run_round(former, 1)
        save_history(former, tmp_path / "lagging")
        snapshot = former.record.copy()
        await former.accept_updates(2, 2)
        save_history(former, tmp_path / "stopped")
        await former.roll_back(snapshot)
        await run_round(former, 2)
        await former.end_job()
        save_history(former, tmp_path / "latest")
    async with run_key_holders(POLICY, job_id="current", **SETTINGS) as holders:
        for name in 2 * names:
            await merge_history(holders, tmp_path / name)
        assert await holders.get_client_costs() == scale_costs(await former.get_client_costs(), 1)


async def run_branches(holders, directory):
    """Save a job of 2 rounds after round 1 as "fork", and two branches. Return the costs in each."""
    await run_round(holders, 1)
    save_history(holders, directory / "fork")
    snapshot = holders.record.copy()
    for name in ("first", "second"):
        await holders.roll_back(snapshot)
        await run_round(holders, 2)
        save_history(holders, directory / name)
        await holders.end_job()
        save_history(holders, directory / f"{name}-ended")
    return await holders.get_client_costs()


@pytest.mark.parametrize(
    "names", list(itertools.permutations(["fork", "first", "second-ended"])), ids="-".join
)
async def test_job_that_ran_in_two_merged_branches_counts_in_both(tmp_path, names):
    async with run_key_holders(POLICY, rounds=2) as former:
        expected_costs = scale_costs(await run_branches(former, tmp_path), 2)
    async with run_key_holders(POLICY, job_id="interim") as interim:
        for name in (*names, "first-ended", "second"):
            await merge_history(interim, tmp_path / name)
        assert await interim.get_client_costs() == expected_costs
        save_history(interim, tmp_path / "relay")
    async with run_key_holders(POLICY, job_id="current") as holders:
        for name in ("relay", *names):
            await merge_history(holders, tmp_path / name)
            assert await holders.get_client_costs() == expected_costs


async def test_branch_with_the_same_costs_as_the_own_one_is_added(tmp_path):
    async with run_key_holders(POLICY, rounds=2) as holders:
        branch_costs = await run_branches(holders, tmp_path)
        await merge_history(holders, tmp_path / "first-ended")
        assert await holders.get_client_costs() == scale_costs(branch_costs, 2)


async def test_copy_that_released_the_same_selection_again_is_added(tmp_path):
    """The two releases have independent noise."""
    async with run_key_holders(POLICY, rounds=1) as holders:
        updates, snapshot = await holders.accept_updates(2), holders.record.copy()
        await holders.release_round(updates)
        copy_costs = await holders.get_client_costs()
        save_history(holders, tmp_path)
        await holders.roll_back(snapshot)
        await holders.release_round(updates)
        await merge_history(holders, tmp_path)
        assert await holders.get_client_costs() == scale_costs(copy_costs, 2)


@pytest.mark.parametrize("is_ended", [False, True])
async def test_later_state_of_a_job_replaces_the_costs_of_an_old_copy_and_deletes_its_key(tmp_path, is_ended):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await run_round(holders, 1)
        snapshot, release = holders.record.copy(), await run_round(holders, 2)
        request = CoverageRequest("job", (compute_selection_digest(release.contributions),))
        save_history(holders, tmp_path)
        await holders.end_job()
        expected_costs = await holders.get_client_costs()
        await holders.roll_back(snapshot)
        if is_ended:
            await holders.end_job()
        assert not (await holders.leader.check_coverage(request)).is_covered
        await merge_history(holders, tmp_path)
        assert (await holders.leader.check_coverage(request)).is_covered
        assert await holders.get_client_costs() == scale_costs(expected_costs, 1)
        assert not holders.leader.store.state.jobs


async def test_another_release_of_a_round_does_not_cover_the_committed_one():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        snapshot, release = holders.record.copy(), await run_round(holders, 1, 3)
        await holders.roll_back(snapshot)
        await run_round(holders, 1)
        digests = (compute_selection_digest(release.contributions),)
        assert not (await holders.leader.check_coverage(CoverageRequest("job", digests))).is_covered


async def test_directory_with_a_corrupt_run_adds_nothing(tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        await former.end_job()
        save_history(former, tmp_path)
    (tmp_path / "blobs" / former.leader.store.cost_ledger.runs[-1].digest).write_bytes(b"corrupt")
    async with run_key_holders(POLICY, job_id="current") as holders:
        with pytest.raises(IntegrityError, match="another key holder's directory"):
            await merge_history(holders, tmp_path)
        assert holders.leader.store.state.cost_ledger is None


@pytest.mark.parametrize(
    ("rows", "previous_id"),
    [
        (b"short", ""),
        (create_charges({"client-0": -1.0}).tobytes(), ""),
        (create_charges({"client-0": float("nan")}).tobytes(), ""),
        (create_charges({"client-0": 1.0}, 1).tobytes(), ""),
        (create_charges({"client-0": 1.0}).tobytes(), "unknown"),
    ],
    ids=["partial_row", "negative_cost", "nan", "unknown_entry", "unknown_predecessor"],
)
async def test_invalid_merge_request_changes_nothing(rows, previous_id):
    entry = LedgerEntry(
        kind="release", digest="a", account="job", descriptor_digest="b", previous_id=previous_id
    )
    async with run_key_holders(POLICY) as holders:
        digest = await LeaderClient(holders).stage_charges(rows)
        with pytest.raises(InvalidInputError):
            await holders.leader.merge_entries(MergeRequest((entry,), (digest,)))
        with pytest.raises(InvalidInputError if previous_id else ConflictError):
            await holders.leader.merge_entries(MergeRequest((entry,), ("0" * 64,)))
        assert holders.leader.store.state.cost_ledger is None


async def test_command_reaches_the_leader_and_refuses_other_directories(deployment, tmp_path):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        save_history(former, tmp_path / "former")
    assert "costs of 1 job," in await deployment.run_command("merge", str(tmp_path / "former"))
    async with deployment.run_coordinator():
        await deployment.submit_job("other")
        assert (await deployment.operator.get_policy("job")).costs.account_costs.quantiles[-1].last_rank == 2
    with pytest.raises(InvalidInputError, match="not the data directory of a key holder"):
        await deployment.run_command("merge", str(deployment.coordinator / "data"))
    with pytest.raises(NotFoundError):
        await deployment.run_command("merge", str(tmp_path / "absent"))


async def test_merge_adds_the_costs_of_a_directory_with_a_damaged_audit_segment(tmp_path, caplog):
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        for index in range(80):
            await former.add_revocation(f"subject:other-{index}")
        await former.end_job()
        expected_costs = await former.leader.get_costs(api.CostRequest("job"))
        audit_log = former.leader.store.state.audit_log
        save_history(former, tmp_path)
    BlobStore(tmp_path / "blobs").get_path(audit_log.head).write_bytes(b"damaged")
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await merge_history(holders, tmp_path)
        costs = await holders.leader.get_costs(api.CostRequest("job"))
        assert costs.quantiles and costs.quantiles == expected_costs.quantiles
        targets = {
            name
            for entry in (await holders.leader.store.read_audit_page(0)).entries
            for name in (entry.target, *entry.targets)
        }
    assert "subject:other-79" in targets and f"only the last {len(audit_log.tail)} entries" in caplog.text


async def test_merge_adds_the_costs_of_a_directory_with_a_damaged_revocation_segment(tmp_path):
    revocations = [f"subject:other-{index}" for index in range(140)]
    async with run_key_holders(POLICY, **SETTINGS) as former:
        await spend_budgets(former)
        for revocation in revocations:
            await former.add_revocation(revocation)
        await former.end_job()
        expected_costs = await former.leader.get_costs(api.CostRequest("job"))
        save_history(former, tmp_path)
    (path,) = (
        path for path in (tmp_path / "blobs").iterdir() if b'["subject:other-0","sub' in path.read_bytes()
    )
    path.write_bytes(b"damaged")
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        with pytest.raises(IntegrityError, match=f"only its last 76 revocations.*{path.name}.*repeat"):
            await merge_history(holders, tmp_path)
        costs = await holders.leader.get_costs(api.CostRequest("job"))
        assert costs.quantiles and costs.quantiles == expected_costs.quantiles
        entries = (await holders.leader.store.read_audit_page(0)).entries
    assert [entry.target for entry in entries if "merged by" not in entry.detail][:76] == revocations[64:]
