"""Capabilities and the sample key, in a whole cluster."""

import asyncio
import re

import pytest
from msgspec.structs import replace

from fedlap.aggregation.masking.norm_check import UpdateSketcher
from fedlap.operations.cluster.credential_upgrade import upgrade_credentials
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.operations.cluster.upgrade import upgrade_directory
from fedlap.protocol import attributes
from fedlap.protocol.errors import InvalidInputError
from fedlap.security.files import load_node_credentials, write_node_credentials
from tests.deterministic import clients
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation

CAPABILITY = "fedlap_example"


def list_contributor_ids(cluster, job_id):
    versions = (cluster.checker.get_contributors(version, job_id) for version in range(1, 9))
    return {item["client_id"] for contributors in versions for item in contributors["contributions"]}


async def restart_node(cluster, node_id):
    await cluster.kill_host(host := cluster.network.hosts[node_id])
    await asyncio.sleep(1)
    host.start_process()


def test_a_capability_excludes_older_clients_from_one_job_and_not_from_the_service(monkeypatch):
    create_client = clients.Client

    def create_older_or_newer_client(*arguments, **options):
        with monkeypatch.context() as patch:
            if options["attributes"]["index"] >= 2:
                patch.setattr(attributes, "CAPABILITIES", frozenset())
            return create_client(*arguments, **options)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        await cluster.start_concurrent_job("newer", eligibility={CAPABILITY: True})
        await cluster.finish_job("newer")
        await cluster.finish_job()
        assert list_contributor_ids(cluster, "newer") == {"client-0", "client-1"}
        assert list_contributor_ids(cluster, JOB_ID) >= {"client-2", "client-3"}
        with pytest.raises(InvalidInputError, match="fedlap_later"):
            await cluster.start_job("later", eligibility={"fedlap_later": True}, fleet_size=4)

    monkeypatch.setattr(attributes, "CAPABILITIES", frozenset([CAPABILITY]))
    monkeypatch.setattr(clients, "Client", create_older_or_newer_client)
    settings = Settings(client_count=4, clients_per_round=2, aggregator_count=1)
    assert not run_simulation(run_schedule, settings=settings).checker.violations


@pytest.mark.parametrize("sample_key", ["ab" * 32, None], ids=["another key", "no key"])
def test_an_aggregator_with_another_sample_key_reads_no_update_and_the_job_continues(sample_key, monkeypatch):
    used_keys, create_sketcher = set(), UpdateSketcher.__init__

    def record_key(sketcher, masking, key):
        used_keys.add(key)
        create_sketcher(sketcher, masking, key)

    async def run_schedule(cluster):
        await cluster.start()
        await cluster.wait_for_version(1)
        path = get_node_directory(cluster.directory, "aggregator-1") / "credentials.toml"
        credentials = load_node_credentials(path)
        write_node_credentials(path, replace(credentials, sample_key=sample_key))
        await restart_node(cluster, "aggregator-1")
        await cluster.wait_for_version(4)
        assert "aggregator-1" in {problem.node_id for problem in (await cluster.diagnose()).problems}
        await cluster.finish_job()
        assert used_keys == {bytes.fromhex(credentials.sample_key)}
        assert any("sample_key has the fingerprint" in line for line in cluster.log_lines)

    monkeypatch.setattr(UpdateSketcher, "__init__", record_key)
    assert not run_simulation(run_schedule, settings=Settings(aggregator_count=2)).checker.violations


def test_a_coordinator_of_an_earlier_release_accepts_jobs_after_the_upgrade_of_its_credentials():
    async def run_schedule(cluster):
        await cluster.start_servers()
        host = cluster.network.hosts["coordinator-1"]
        path = get_node_directory(cluster.directory, host.name) / "credentials.toml"
        path.write_text(re.sub(r"sample_key_fingerprint = .*", "", path.read_text()))
        await restart_node(cluster, host.name)
        with pytest.raises(InvalidInputError, match="run `fedlap upgrade`"):
            await cluster.start_job("refused")
        for directory in (cluster.directory, get_node_directory(cluster.directory, host.name)):
            assert not upgrade_directory(directory, is_check=True).is_current
        upgrade_credentials(cluster.directory)
        assert upgrade_directory(cluster.directory, is_check=True).is_current
        await restart_node(cluster, host.name)
        await cluster.start_job()
        await cluster.start_clients()
        await cluster.wait_for_version(1)

    settings = Settings(coordinator_count=1, aggregator_count=1)
    assert not run_simulation(run_schedule, settings=settings).checker.violations
