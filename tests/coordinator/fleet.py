"""Real clients with the tiny trainer, and servers in this process."""

import asyncio
import contextlib

from fedlap.aggregator.server import run_aggregator
from fedlap.client.runner import serve_client
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.operator_client import OperatorClient
from tests.support.cluster import provision_cluster, wait_until


@contextlib.asynccontextmanager
async def run_tasks(coroutines):
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        yield tasks
    finally:
        for task in tasks:
            task.cancel()
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(result, Exception):
                raise result


def run_clients(directory, trainers, first_index=0):
    return run_tasks(
        serve_client(
            create_access_profile(directory, "device", f"client-{index}"),
            directory / f"client-{index}",
            trainer,
        )
        for index, trainer in enumerate(trainers, first_index)
    )


@contextlib.asynccontextmanager
async def run_servers(directory, on_start=lambda node_id: None, **options):
    """Run one coordinator, two aggregators and a key holder on this event loop, and yield an operator.

    `on_start` is called in each node's task, and `options` go to provision_cluster.
    """

    async def run_node(run, node_id):
        on_start(node_id)
        await run(get_node_directory(directory, node_id))

    provision_cluster(directory, 1, 2, **options)
    servers = [
        run_node(run_coordinator, "coordinator-1"),
        *(run_node(run_aggregator, f"aggregator-{number}") for number in (1, 2)),
        *([run_node(run_key_holder, "key-holder-1")] if options.get("key_holder_count", 1) else []),
    ]
    profile = create_access_profile(directory, "operator", "operator")
    async with run_tasks(servers), OperatorClient(profile, retry_seconds=120) as operator:
        yield operator


async def wait_for_status(operator, job_id, is_expected):
    async def get_expected_status():
        status = await operator.get_job(job_id)
        return status if is_expected(status) else None

    return await wait_until(get_expected_status, 240)


async def wait_for_phase(operator, job_id, phase):
    return await wait_for_status(operator, job_id, lambda status: status.phase == phase)
