"""The cost ledger's storage: exact lookups through compactions and corruption, at a bounded cost."""

import asyncio
import math
from collections import Counter

import numpy as np
import pytest

from fedlap.key_holder.budgets import Budgets
from fedlap.key_holder.charge_runs import CHUNK_ROW_COUNT, select_runs_to_merge
from fedlap.key_holder.cost_ledger import CostLedger, create_batch
from fedlap.key_holder.ledger_entries import RoundKey, sum_costs
from fedlap.key_holder.state import KeyHolderState
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.key_holder_messages import CostRequest
from fedlap.protocol.ledger_messages import hash_client_id
from tests.key_holder.service import MemoryRecord, run_key_holders
from tests.key_holder.test_budgets import POLICY, SETTINGS, check_clients, spend_budgets
from tests.support.cluster import wait_until


async def commit_root(ledger, record, root):
    await record.write(b"", (), [root])
    await ledger.load_root(root)
    return root


async def add_round(ledger, record, number, costs, account="account", periods=()):
    entry = RoundKey(account, "job", number, periods).create_entry("release", f"{account}-{number}")
    return await commit_root(ledger, record, await ledger.write_union(create_batch([(entry, costs)])))


async def compact_runs(ledger, record):
    if runs := select_runs_to_merge(ledger.runs):
        root = await ledger.write_replacement(runs, await ledger.write_merged_run(runs))
        await commit_root(ledger, record, root)


async def read_costs(ledger, subjects):
    spendings = ledger.entry_set.sum_charges(await ledger.read_subjects(map(hash_client_id, subjects)))
    return {subject: sum_costs(spendings[hash_client_id(subject)], None) for subject in subjects}


async def test_release_writes_in_proportion_to_its_cohort_and_a_successor_reads_every_cost():
    record, expected, sizes = MemoryRecord(), Counter(), []
    ledger, generator = CostLedger(record), np.random.default_rng(0)
    for number in range(1, 401):
        costs = {
            f"client-{index % 5000}": generator.random() for index in range(50 * number, 50 * number + 500)
        }
        expected.update(costs)
        record.written_bytes = 0
        root = await add_round(ledger, record, number, costs)
        sizes.append(record.written_bytes)
        if number % 37 == 0:
            await (ledger := CostLedger(record)).load_root(root)
            assert await read_costs(ledger, [*expected, "other"]) == pytest.approx(dict(expected, other=0))
        await compact_runs(ledger, record)
        assert len(ledger.runs) <= 1 + math.log(number, 4)
    assert max(sizes[300:]) < 1.1 * max(sizes[:100]) < 4 * sizes[0]
    assert sum(map(len, record.blobs.values())) < 21 * 400 * 500


async def test_a_small_period_in_a_large_ledger_is_exact_and_a_large_one_is_marked_as_sampled():
    record = MemoryRecord()
    ledger, pilot_costs = CostLedger(record), {f"client-{index}": 2.0 for index in range(8)}
    costs = {f"client-{index}": 1.0 for index in range(4 * CHUNK_ROW_COUNT)}
    await add_round(ledger, record, 1, pilot_costs, "pilot", ("2027-02",))
    await add_round(ledger, record, 1, costs, periods=("2027-01",))
    january, february = [
        await Budgets(record, ledger).summarise_costs(KeyHolderState(), CostRequest(periods=(name,)), ())
        for name in ("2027-01", "2027-02")
    ]
    assert january.is_sampled and not february.is_sampled and february.quantiles[-1] == (8, 2.0)


async def test_costs_can_omit_accounts_and_be_listed_by_client():
    record = MemoryRecord()
    ledger = CostLedger(record)
    await add_round(ledger, record, 1, {"a": 1.0, "b": 2.0}, "first")
    await add_round(ledger, record, 1, {"a": 4.0}, "second")
    request = CostRequest(None, frozenset("ac"), (), frozenset(["second"]), lists_clients=True)
    costs = await Budgets(record, ledger).summarise_costs(KeyHolderState(), request, ())
    assert costs.client_costs == {"a": 1.0, "c": 0.0} and costs.quantiles == ((1, 1.0),)


async def test_large_ledger_is_read_only_in_part_and_a_small_account_in_it_is_exact():
    record, subject_count = MemoryRecord(), 4 * CHUNK_ROW_COUNT
    ledger = CostLedger(record)
    costs = {f"client-{index}": 1.0 + (index % 4 == 0) for index in range(subject_count)}
    await add_round(ledger, record, 1, {"client-0": 0.5, "client-1": 0.25}, "small")
    await add_round(ledger, record, 1, costs)
    await compact_runs(ledger, record)
    ledger_bytes, record.read_bytes = sum(map(len, record.blobs.values())), 0
    assert await read_costs(ledger, ["client-0", "client-7"]) == {"client-0": 2.5, "client-7": 1.0}
    assert record.read_bytes < ledger_bytes / 100

    budgets = Budgets(record, ledger)
    quantiles = (await budgets.summarise_costs(KeyHolderState(), CostRequest("account"), ())).quantiles
    assert record.read_bytes < ledger_bytes / 6
    assert quantiles[-1].last_rank == pytest.approx(subject_count, rel=0.02)
    assert max(rank for rank, cost in quantiles if cost == 2) == pytest.approx(subject_count / 4, rel=0.05)
    small_costs = await budgets.summarise_costs(KeyHolderState(), CostRequest("small"), ())
    assert small_costs.quantiles == ((1, 0.5), (2, 0.25)) and not small_costs.is_sampled


@pytest.mark.parametrize("has_peer", [False, True])
@pytest.mark.parametrize("damage", ["subject", "cost", "index", "truncated", "deleted"])
async def test_damaged_run_is_repaired_or_refused_and_never_lowers_a_cost(damage, has_peer):
    record = MemoryRecord()
    root = await add_round(CostLedger(record), record, 1, {"client-0": 1.0})
    await (ledger := CostLedger(record)).load_root(root)
    record.peer_blobs = dict(record.blobs) if has_peer else {}
    data = bytearray(record.blobs.pop(digest := ledger.runs[0].digest))
    if damage != "deleted":
        data[{"subject": 0, "cost": 19, "index": 28, "truncated": -1}[damage]] ^= 1
        record.blobs[digest] = bytes(data[:10] if damage == "truncated" else data)
    if has_peer:
        assert await read_costs(ledger, ["client-0"]) == {"client-0": 1.0}
    else:
        with pytest.raises(NotFoundError):
            await read_costs(ledger, ["client-0"])


async def test_rounds_are_released_while_a_compaction_waits_for_the_followers(monkeypatch):
    is_waiting, is_copied = asyncio.Event(), asyncio.Event()

    async def copy_slowly(record, digests):
        is_waiting.set()
        await is_copied.wait()

    monkeypatch.setattr(MemoryRecord, "prefetch_blobs", copy_slowly)
    async with run_key_holders(POLICY, compaction_interval_seconds=0.01, rounds=12, fleet_size=8) as holders:
        for number in range(1, 7):
            await holders.release_round(await holders.accept_updates(2, number), number)
            if number == 2:
                await is_waiting.wait()
        expected, ledger = await holders.get_client_costs(), holders.leader.store.cost_ledger
        assert len(ledger.runs) == 6
        is_copied.set()
        await wait_until(lambda: len(ledger.runs) == 1)
        await holders.restart()
        assert await holders.get_client_costs() == expected


async def test_lost_run_refuses_charges_and_leaves_the_leader_running():
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        last_round = await spend_budgets(holders)
        digest = holders.leader.store.cost_ledger.runs[0].digest
        data = holders.record.blobs.pop(digest)
        with pytest.raises(NotFoundError):
            await check_clients(holders, last_round + 1)
        holders.record.peer_blobs[digest] = data
        assert await check_clients(holders, last_round + 1) == ["budget", "accepted"]


@pytest.mark.parametrize("lost_blob", ["descriptor", "envelopes"])
async def test_lost_blob_of_one_job_blocks_no_other_and_keeps_its_released_costs(lost_blob):
    async with run_key_holders(POLICY, **SETTINGS) as holders:
        await holders.release_round(await holders.accept_updates(2))
        released_costs = await holders.get_client_costs()
        await holders.accept_updates(2, 2)
        first, job = holders.job, holders.leader.store.state.jobs["job"]
        del holders.record.blobs[first.digest if lost_blob == "descriptor" else job.rounds[2].batches[0]]
        await holders.restart()
        with pytest.raises(NotFoundError):
            await holders.leader.get_recorded_release(holders.get_reference(2))
        await holders.start_job("second", **SETTINGS)
        updates = await holders.accept_updates(2)
        await holders.wait_for_workers()
        await holders.release_round(updates)
        await holders.end_job(first)
        costs = await holders.get_client_costs()
        assert list(holders.leader.store.state.jobs) == ["second"]
        assert all(costs[subject] > cost for subject, cost in released_costs.items())
