"""Rounds in which one aggregator lacks spool space, and the other is unreachable, draining or evicted."""

import pytest

from fedlap.aggregator import disk
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.runtime.config import update_node_settings
from tests.deterministic import faults
from tests.deterministic.cluster import SPOOL_LIMIT_BYTES, Settings, run_simulation
from tests.deterministic.hosts import get_current_host


@pytest.mark.parametrize("is_draining", [False, True])
def test_job_finishes_although_no_client_reaches_the_aggregator_with_free_spool_space(is_draining):
    async def run_schedule(cluster):
        await cluster.start_servers()
        aggregators = cluster.list_hosts("aggregator")
        for host in aggregators:
            async with faults.kill(cluster, host):
                directory = get_node_directory(cluster.directory, host.name)
                update_node_settings(directory, spool_limit_bytes=SPOOL_LIMIT_BYTES)
        await cluster.start_job()
        await cluster.start_clients()
        cluster.cut_links(cluster.list_hosts("client"), aggregators[1:])
        for host in aggregators if is_draining else ():
            await cluster.run_as_operator(cluster.operator.drain_aggregator(host.name))
        await cluster.wait_for_version(3)

    settings = Settings(
        key_holder_count=3, rounds=3, client_count=8, clients_per_round=8, aggregator_count=2, upload_bits=8
    )
    cluster = run_simulation(run_schedule, settings=settings)
    assert not cluster.checker.violations
    assert any("are merged" in line for line in cluster.log_lines)


def test_evicted_aggregator_replaces_its_unreachable_peer_whose_disk_is_full(monkeypatch):
    full_hosts, compute_disk_limits = [], disk.compute_disk_limits

    def compute_host_limits(layout, available_bytes, peak_bytes):
        return compute_disk_limits(
            layout, 0 if get_current_host() in full_hosts else available_bytes, peak_bytes
        )

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        aggregators = cluster.list_hosts("aggregator")
        cluster.partition_hosts(aggregators[:1], aggregators[1:])
        await cluster.wait_for_version(3)
        log = "\n".join(cluster.log_lines)
        full_hosts.extend(host for host in aggregators if f"{host.name} is evicted" not in log)
        assert len(full_hosts) == 1
        await cluster.finish_job()

    monkeypatch.setattr(disk, "compute_disk_limits", compute_host_limits)
    settings = Settings(key_holder_count=3, rounds=7, aggregator_count=2)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
