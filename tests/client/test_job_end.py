"""A client's job ends while it is away, and every aggregator restarts during the next job."""

import asyncio

import pytest

from fedlap.client import events, serve_client
from fedlap.protocol.job import JobSpec
from tests.client.job import TinyJob
from tests.support.clients import run_devices
from tests.support.cluster import run_cluster
from tests.support.trainer import TinyTrainer, submit_tiny_job


async def check_final_version_after_absence(tmp_path, cancelled_job_ids=(), aggregator_count=1):
    node_ids = [f"aggregator-{index + 1}" for index in range(aggregator_count)]
    async with run_cluster(tmp_path / "cluster", 1, aggregator_count) as cluster:
        first, second = (TinyJob(cluster, tmp_path, job_id) for job_id in ("first", "second"))
        async with first.operator, second.operator, asyncio.TaskGroup() as group:
            await first.submit_job(rounds=10_000)
            device, peer = first.create_devices()
            options = {"observer": device.events.append, "stop_after_job": True}
            task = group.create_task(serve_client(device.profile, device.directory, TinyTrainer(), **options))
            async with run_devices(peer):
                await device.wait_for_event(events.VersionInstalled, lambda event: event.version >= 2)
            await asyncio.to_thread(cluster.stop_nodes, node_ids)
            await first.operator.control_job("first", "cancel")
            spec = JobSpec(rounds=2, clients_per_round=2)
            for job_id in cancelled_job_ids:
                await submit_tiny_job(second.operator, second.blobs.directory, spec, job_id)
                await second.operator.control_job(job_id, "cancel")
            await submit_tiny_job(second.operator, second.blobs.directory, spec)
            for node_id in node_ids:
                cluster.start_node(node_id)
            await asyncio.wait_for(task, 120)
            final_version = (await first.operator.get_job("first")).latest_version

    assert device.list_events(events.JobCompleted) == [events.JobCompleted("first", final_version)]


async def test_stop_after_job_installs_the_final_version_from_a_restarted_aggregator(tmp_path):
    await check_final_version_after_absence(tmp_path)


@pytest.mark.parametrize("aggregator_count", [1, 3])
async def test_stop_after_job_installs_the_final_version_two_jobs_later(tmp_path, aggregator_count):
    await check_final_version_after_absence(tmp_path, ["between"], aggregator_count)
