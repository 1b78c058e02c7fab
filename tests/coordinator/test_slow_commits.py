"""A transition keeps its blobs for as long as it takes."""

import asyncio

import pytest

from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.job import JobSpec
from fedlap.replication.storage import garbage
from fedlap.replication.storage.garbage import GarbageCollector
from fedlap.runtime.tasks import run_until_first_exit
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer, submit_tiny_job


@pytest.mark.parametrize("method", ["prefetch_round_blobs", "update_state"])
async def test_transition_outlasts_the_pins_of_its_blobs(tmp_path, monkeypatch, method):
    original_method, deleted_digests = getattr(StateStore, method), []

    async def run_after_every_timeout(store, *arguments):
        collector: GarbageCollector = store._blobs._replication._garbage
        # Another transition's index blobs are pinned, and its write is not the delayed step.
        while store._writer is not None:
            await asyncio.wait([store._writer])
        pinned_digests = list(collector._pin_expiry_times)
        for digest in pinned_digests:
            del collector._pin_expiry_times[digest]
            collector._blobs.write_times[digest] = -2 * garbage.GRACE_SECONDS
        await collector.collect_garbage()
        deleted_digests.extend(item for item in pinned_digests if not collector._blobs.has_blob(item))
        await original_method(store, *arguments)

    monkeypatch.setattr(StateStore, method, run_after_every_timeout)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, [TinyTrainer(), TinyTrainer()]):
        spec = JobSpec(rounds=2, clients_per_round=2, local_steps=2)

        async def run_job():
            await submit_tiny_job(operator, tmp_path / "model", spec, "job")
            await wait_for_phase(operator, "job", "finished")

        await run_until_first_exit(run_job(), wait_until(lambda: deleted_digests, 120))
    assert not deleted_digests
