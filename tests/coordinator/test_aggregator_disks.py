"""Jobs whose aggregators have damaged or full disks."""

import asyncio
import contextlib
import re
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedlap import failpoints
from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_format import PREFIX_SIZE_BYTES
from fedlap.coordinator.aggregators.pool import AggregatorPool, IncompleteRound
from fedlap.coordinator.aggregators.registry import AggregatorRegistry
from fedlap.coordinator.diagnosis import diagnose_cluster
from fedlap.coordinator.scheduling.planner import count_storable_stripes
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.job import JobSpec
from fedlap.protocol.node_messages import AggregatorStatus, JobProgress, MergeRequest, RoundProgress
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase, wait_for_status
from tests.coordinator.test_budget_shortage import load_descriptor
from tests.support.aggregators import compute_update_size
from tests.support.disk_faults import flip_bit
from tests.support.masking import MaskedJob
from tests.support.trainer import TinyTrainer, submit_tiny_job

SPEC = JobSpec(rounds=1, clients_per_round=3, min_updates=3, local_steps=4)


def create_trainers():
    return [TinyTrainer(step_seconds=0.01) for _ in range(3)]


async def test_clients_send_their_updates_again_after_the_spools_were_damaged(tmp_path, monkeypatch, caplog):
    damaged_paths = []

    async def damage_spools(step, round_number):
        for path in Path("/proc/self/fd").iterdir() if step == "seal.frozen" and not damaged_paths else ():
            with contextlib.suppress(OSError):
                if re.fullmatch(
                    rf"{tmp_path}/nodes/aggregator-./data/[^/]* \(deleted\)", str(path.readlink())
                ):
                    flip_bit(path, PREFIX_SIZE_BYTES)
                    damaged_paths.append(path)

    monkeypatch.setattr(failpoints, "_handler", damage_spools)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, create_trainers()):
        await submit_tiny_job(operator, tmp_path / "model", SPEC)
        status = await wait_for_phase(operator, "tiny", "finished")
    assert status.history[0].counted_count == 3
    assert damaged_paths and "do not match their checksum" in caplog.text


async def test_job_status_names_the_spools_that_hold_no_update(tmp_path):
    async with (
        run_servers(tmp_path, spool_limit_bytes=100) as operator,
        run_clients(tmp_path, create_trainers()),
    ):
        await submit_tiny_job(operator, tmp_path / "model", SPEC)
        status = await wait_for_status(
            operator, "tiny", lambda status: status.reason_code == "aggregators_full"
        )
        problems = diagnose_cluster(await operator.get_node_statuses()).problems
    assert [item.node_id for item in problems if item.code == "aggregators_full"] == [
        "aggregator-1",
        "aggregator-2",
    ]
    assert "aggregator-1: its spool holds 0 updates" in status.reason
    assert "the 100 bytes that spool_limit_bytes allows" in status.reason


async def test_a_round_commits_when_the_last_spool_holds_it_only_with_fewer_stripes(tmp_path, monkeypatch):
    spec = JobSpec(rounds=1, clients_per_round=4, min_updates=4, local_steps=4)
    async with run_servers(tmp_path / "probe") as operator:
        await submit_tiny_job(operator, tmp_path / "model", spec, parameter_count=2**16)
        job = await load_descriptor(operator, tmp_path, "tiny")
    spool_limit_bytes = 3 * MaskedScheme(job, "0" * 64).compute_update_size(
        job.count_parameters(1), job.masking.max_stripes
    )
    stripe_count = count_storable_stripes(job, 1, 4, [spool_limit_bytes])
    if not (stripe_count and stripe_count > job.masking.min_stripes):
        pytest.fail("one spool must hold 4 updates with fewer stripes")
    node_tasks = {}

    async def stop_aggregator(step, round_number):
        if step == "seal.frozen" and (task := node_tasks.pop("aggregator-2", None)):
            task.cancel()
            await asyncio.wait([task])

    def record_task(node_id):
        node_tasks[node_id] = asyncio.current_task()

    monkeypatch.setattr(failpoints, "_handler", stop_aggregator)
    async with (
        run_servers(tmp_path, record_task, spool_limit_bytes=spool_limit_bytes) as operator,
        run_clients(tmp_path, [TinyTrainer(step_seconds=0.01) for _ in range(4)]),
    ):
        await submit_tiny_job(operator, tmp_path / "model", spec, parameter_count=2**16)
        status = await wait_for_status(
            operator, "tiny", lambda status: status.reason_code in ("aggregators_full", "finished")
        )
    assert status.reason_code == "finished"


async def test_job_finishes_although_each_spool_holds_one_update(tmp_path):
    spec = JobSpec(rounds=2, clients_per_round=4, min_updates=4, local_steps=4)
    spool_limit_bytes = compute_update_size(2**12) * 3 // 2
    async with (
        run_servers(tmp_path, spool_limit_bytes=spool_limit_bytes) as operator,
        run_clients(tmp_path, [TinyTrainer(step_seconds=0.01) for _ in range(4)]),
    ):
        await submit_tiny_job(
            operator, tmp_path / "model", replace(spec, upload_bits=4), parameter_count=2**12
        )
        status = await wait_for_status(
            operator, "tiny", lambda status: status.reason_code in ("aggregators_full", "finished")
        )
    assert [item.counted_count for item in status.history] == [4, 4]


ROUND = IncompleteRound("job", 1)


def create_pool():
    store = SimpleNamespace(state=SimpleNamespace(aggregator_urls={}, draining_node_ids=(), jobs=()))
    return AggregatorPool(AggregatorRegistry(lambda identity: False), store, None)


def record_status(pool, node_id, client_ids, problem="full", merged_ids="", can_merge=False, **fields):
    progress = RoundProgress(1, tuple(client_ids), 0, merged_ids=frozenset(merged_ids))
    status = AggregatorStatus("1", {"job": JobProgress((progress,), problem, can_merge)}, **fields)
    pool.record_status(AggregatorAddress(node_id, "", "1"), status)


def create_merges(client_ids, duplicate_ids=""):
    return {"job": MergeRequest(1, frozenset(client_ids), frozenset(duplicate_ids))}


def test_merged_copy_of_a_duplicate_is_kept():
    pool = create_pool()
    for node_id, merged_ids in (("first", ""), ("second", "a")):
        record_status(pool, node_id, "ab", merged_ids=merged_ids, can_merge=True)
    assert pool.assign_merges("first", [ROUND]) == create_merges("b", "a")
    assert pool.find_storage_outage(ROUND) is None


def test_no_update_is_merged_at_two_aggregators():
    pool = create_pool()
    record_status(pool, "first", "a")
    record_status(pool, "second", "b")
    assert pool.assign_merges("second", [ROUND]) == create_merges("b")
    record_status(pool, "first", "b")  # The reply of "second" has not arrived.
    assert pool.assign_merges("first", [ROUND]) == create_merges("a", "b")
    pool.drop_aggregator("second", "it has a new incarnation")
    assert pool.assign_merges("first", [ROUND]) == {}
    record_status(pool, "second", "b", merged_ids="b")
    assert pool.assign_merges("first", [ROUND]) == create_merges("a", "b")


def test_duplicates_are_dropped_only_while_no_aggregator_has_room_for_a_round_that_needs_it():
    pool = create_pool()

    def get_decisions():
        merges = (pool.assign_merges(node_id, [ROUND]) for node_id in ("first", "second"))
        return pool.find_storage_outage(ROUND) is not None, *merges

    record_status(pool, "first", "ab")
    record_status(pool, "second", "bc")
    assert pool.assign_merges("first", []) == {}
    assert get_decisions() == (True, create_merges("ab"), create_merges("c", "b"))
    record_status(pool, "first", "", None)
    assert get_decisions() == (False, {}, {})


@pytest.mark.parametrize("cause", ["draining", "evicted", "lost"])
def test_stripes_stay_limited_while_no_aggregator_accepts_uploads(cause):
    job, pool = MaskedJob(2**20), create_pool()
    size_bytes = job.scheme.compute_update_size(2**20, job.scheme.widths[3])
    record_status(pool, "first", "", spool_limit_bytes=size_bytes, is_stopping=cause == "draining")
    if cause == "evicted":
        pool.evict_aggregator(pool.connected["first"].address, "it is slow")
    if cause == "lost":
        pool.drop_aggregator("first", "it does not answer")
    expected_count = job.scheme.widths[-1 if cause == "lost" else 3]
    assert count_storable_stripes(job.descriptor, 1, 1, pool.list_spool_limits("job")) == expected_count
