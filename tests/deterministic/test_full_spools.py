"""Rounds whose clients reach only an aggregator with too little spool space for `min_updates`."""

import pytest

from fedlap.codec.update import compute_update_size
from fedlap.operations.provisioning import get_node_directory
from fedlap.runtime.config import update_node_settings
from tests.deterministic import faults
from tests.deterministic.cluster import Settings, run_simulation


@pytest.mark.parametrize("is_masked", [False, True])
def test_job_finishes_although_no_client_reaches_the_aggregator_with_free_spool_space(is_masked):
    async def run_schedule(cluster):
        await cluster.start_servers()
        aggregators = cluster.list_hosts("aggregator")
        for host in aggregators:
            async with faults.kill(cluster, host):
                directory = get_node_directory(cluster.directory, host.name)
                update_node_settings(directory, spool_limit_bytes=compute_update_size(8192, 8) * 3 // 2)
        await cluster.start_job()
        await cluster.start_clients()
        cluster.cut_links(cluster.list_hosts("client"), aggregators[1:])
        await cluster.wait_for_version(3)

    settings = Settings(
        is_masked=is_masked, rounds=3, client_count=8, clients_per_round=8, aggregator_count=2, upload_bits=8
    )
    cluster = run_simulation(run_schedule, settings=settings)
    assert not cluster.checker.violations
    assert any("are merged" in line for line in cluster.log_lines)
