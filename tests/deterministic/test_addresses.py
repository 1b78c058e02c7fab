"""An aggregator whose settings and whose leader's notice name different addresses."""

import asyncio

from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.node_messages import ADDRESS_NOTICE_PATH, AddressNotice
from fedlap.runtime.node import open_node
from tests.deterministic.cluster import Settings, run_simulation
from tests.deterministic.test_deposed_leader import (
    create_backup,
    restore_backup,
    skip_blocking_calls,  # noqa: F401
)


def test_aggregator_returns_to_its_settings_after_the_notices_of_former_machines():
    async def send_notice(directory):
        async with open_node(directory) as node:
            url, notice = f"https://aggregator-1:7400{ADDRESS_NOTICE_PATH}", f"https://{directory.name}:1"
            await node.http.request_json("POST", url, AddressNotice(notice), timeout_seconds=5)

    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job()
        await asyncio.sleep(5)
        create_backup(cluster, cluster.find_leader())
        hosts = cluster.list_hosts("coordinator")
        for host in hosts:
            await cluster.kill_host(host)
            await cluster.run_as_operator(send_notice(get_node_directory(cluster.directory, host.name)))
        # The restored leader knows no aggregator, so it cannot send a notice of its own.
        await restore_backup(cluster, hosts)
        await asyncio.sleep(30)
        assert not (await cluster.diagnose()).problems

    assert not run_simulation(run_schedule, 0, Settings(aggregator_count=1)).checker.violations
