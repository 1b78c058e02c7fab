"""A revoked token is admitted nowhere: not by a node that is late, cut off, starting or restored."""

import asyncio
import json
import os
import shutil
import signal
import ssl
import subprocess
from http.client import HTTPSConnection

import pytest

from fedlap.operations.backups.backup import create_backup, restore_backup
from fedlap.operations.cluster.changes import renew_credentials, rotate_key
from fedlap.operations.cluster.diagnosis import diagnose_cluster
from fedlap.operations.cluster.provisioning import (
    KEY_HOLDER_DIRECTORY_NAME,
    create_access_profile,
    get_node_directory,
)
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.device_messages import CHECK_IN_PATH
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.node_messages import REGISTER_PATH
from fedlap.protocol.operator_messages import NODE_STATUS_PATH
from fedlap.protocol.revocation_messages import REVOCATIONS_PATH
from fedlap.replication.state_files import read_record
from fedlap.runtime.config import load_node_config
from fedlap.security.certificates import create_certificate_authority, issue_certificate
from fedlap.security.files import load_node_credentials
from fedlap.security.tokens import read_unverified_claims
from fedlap.transport.config import load_access_profile
from tests.revocations.test_list import has_stored_entry
from tests.support.aggregators import create_node_client
from tests.support.cluster import create_http_client, run_cluster, wait_until
from tests.support.disk_faults import make_unreadable

DOWNLOAD_PATH = f"/v1/revisions/{'0' * 64}/raw"
HEALTH_QUERY = "?fallback=health"


def get_url(cluster, node_id):
    return load_node_config(cluster.get_node_directory(node_id)).url


async def request_status(cluster, node_id, path, role, subject, method="GET", directory=None):
    """Return the HTTP status. That of a failed connection is 503."""
    async with create_http_client(directory or cluster.directory, role, subject) as http:
        try:
            async with http.request(method, get_url(cluster, node_id) + path) as response:
                return response.status
        except FedlapError as error:
            return error.http_status


async def request_download(cluster, subject):
    return await request_status(cluster, "aggregator-1", DOWNLOAD_PATH, "device", subject)


async def is_serving(cluster, node_id, directory=None):
    return await request_status(cluster, node_id, "/healthz", "viewer", "any", directory=directory) == 200


async def wait_for_admission(cluster):
    async def is_admitted():
        return await request_status(cluster, "aggregator-1", CHECK_IN_PATH, "device", "other", "POST") == 400

    await wait_until(is_admitted)
    await wait_until(lambda: list_live_ids(cluster))


async def list_live_ids(cluster):
    statuses = [
        item for item in (await cluster.operator.get_node_statuses()).values() if hasattr(item, "replica")
    ]
    return [health.node_id for status in statuses for health in status.aggregators if health.is_live]


async def revoke_aggregator(cluster, node_id):
    token = load_node_credentials(
        load_node_config(cluster.get_node_directory(node_id)).credentials_path
    ).token
    await cluster.operator.add_revocation(f"token:{read_unverified_claims(token).jti}")


async def test_the_request_after_a_revocation_is_refused_by_every_node(tmp_path):
    async with run_cluster(tmp_path, 3, key_holder_count=0) as cluster:
        await wait_for_admission(cluster)
        for index in range(10):
            await cluster.operator.add_revocation(f"subject:user-{index}")
            statuses = await asyncio.gather(
                request_download(cluster, f"user-{index}"),
                *(
                    request_status(cluster, node_id, "/metrics", "viewer", f"user-{index}")
                    for node_id in cluster.processes
                ),
            )
            assert set(statuses) == {401}


async def test_an_aggregator_that_missed_a_revocation_admits_no_client(tmp_path):
    async with run_cluster(tmp_path, key_holder_count=0) as cluster:
        await wait_for_admission(cluster)
        cluster.processes["aggregator-1"].send_signal(signal.SIGSTOP)
        # A request of the leader now waits in the socket, and must not count as contact later.
        await asyncio.sleep(1)
        await cluster.operator.add_revocation("subject:stolen")
        cluster.kill_node("coordinator-1")
        cluster.processes["aggregator-1"].send_signal(signal.SIGCONT)
        assert await request_status(cluster, "aggregator-1", CHECK_IN_PATH, "device", "stolen", "POST") in (
            401,
            503,
        )
        cluster.start_node("coordinator-1")
        await wait_for_admission(cluster)
        assert await request_download(cluster, "stolen") == 401


async def test_a_restarted_aggregator_reports_its_health_if_nothing_was_ever_revoked(tmp_path):
    async with run_cluster(tmp_path, key_holder_count=0) as cluster:
        await wait_for_admission(cluster)

        async def is_list_saved():
            return (cluster.get_node_directory("aggregator-1") / "data/revocations").exists()

        await wait_until(is_list_saved)
        await asyncio.to_thread(cluster.stop_nodes, ["coordinator-1", "aggregator-1"])
        cluster.start_node("aggregator-1")
        await wait_until(lambda: is_serving(cluster, "aggregator-1"))
        assert (
            await request_status(cluster, "aggregator-1", "/metrics" + HEALTH_QUERY, "viewer", "any") == 200
        )


async def test_a_revoked_aggregator_is_dropped_at_once(tmp_path):
    async with run_cluster(tmp_path, 1, 2, key_holder_count=0) as cluster:

        async def has_live_ids(*expected_ids):
            return await list_live_ids(cluster) == list(expected_ids)

        await wait_until(lambda: has_live_ids("aggregator-1", "aggregator-2"))
        await revoke_aggregator(cluster, "aggregator-2")
        await wait_until(lambda: has_live_ids("aggregator-1"), 30)


@pytest.mark.parametrize("disk", ["intact", "outdated", "empty"])
async def test_a_starting_coordinator_admits_no_revoked_token(tmp_path, disk):
    async with run_cluster(tmp_path, 3, 2, key_holder_count=0) as cluster:
        await wait_for_admission(cluster)
        if disk == "outdated":
            cluster.kill_node("coordinator-1")
        await revoke_aggregator(cluster, "aggregator-2")
        await cluster.operator.add_revocation("subject:former")
        for node_id in {"coordinator-1", "coordinator-3"} & set(cluster.processes):
            cluster.kill_node(node_id)
        if disk == "empty":
            shutil.rmtree(cluster.get_node_directory("coordinator-1") / "data")
        cluster.start_node("coordinator-1")

        async def is_refused():
            status = await request_status(cluster, "coordinator-1", NODE_STATUS_PATH, "viewer", "former")
            assert status in (401, 503)
            return status == 401

        await wait_until(is_refused)
        path = NODE_STATUS_PATH + HEALTH_QUERY
        assert await request_status(cluster, "coordinator-1", path, "viewer", "former") == 401
        assert await request_status(cluster, "coordinator-1", path, "viewer", "current") == 200
        async with create_node_client(tmp_path, "aggregator-2") as http:
            with pytest.raises(FedlapError, match="revoked"):
                await http.request_json(
                    "POST", get_url(cluster, "coordinator-1") + REGISTER_PATH, timeout_seconds=60
                )


async def test_an_empty_coordinator_without_peers_admits_no_token(tmp_path):
    async with run_cluster(tmp_path, 3, key_holder_count=0) as cluster:
        await cluster.operator.add_revocation("subject:former")
        for number in (1, 2, 3):
            cluster.kill_node(f"coordinator-{number}")
        shutil.rmtree(cluster.get_node_directory("coordinator-1") / "data")
        cluster.start_node("coordinator-1")
        await wait_until(lambda: is_serving(cluster, "coordinator-1"))
        for path in ("/metrics", "/metrics" + HEALTH_QUERY):
            assert await request_status(cluster, "coordinator-1", path, "viewer", "former") == 503


@pytest.mark.parametrize(
    ("is_aggregator_restarted", "is_certificate_rotated"), [(False, False), (True, False), (True, True)]
)
async def test_a_restore_keeps_the_revocations_that_are_newer_than_the_backup(
    tmp_path, is_aggregator_restarted, is_certificate_rotated
):
    async with run_cluster(tmp_path / "cluster", key_holder_count=0) as cluster:
        await wait_for_admission(cluster)
        directory = cluster.get_node_directory("coordinator-1")
        await asyncio.to_thread(create_backup, directory, tmp_path / "backup")
        # More than one segment of the log.
        for index in range(80):
            await cluster.operator.add_revocation(f"subject:user-{index}")
        await asyncio.to_thread(cluster.stop_nodes, ["coordinator-1"])
        if is_aggregator_restarted:
            await asyncio.to_thread(cluster.stop_nodes, ["aggregator-1"])
            for step in ("add", "activate", "retire") if is_certificate_rotated else ():
                rotate_key(cluster.directory, "certificate", step)
            cluster.start_node("aggregator-1")
            await wait_until(lambda: is_serving(cluster, "aggregator-1"))
        shutil.rmtree(directory / "data")
        await asyncio.to_thread(restore_backup, tmp_path / "backup", directory)
        cluster.start_node("coordinator-1")
        if is_certificate_rotated:
            await cluster.reconnect_operator()
        entries = await cluster.operator.read_audit_log()
        targets = {entry.target for entry in entries if entry.action == "revoke"}
        assert targets == {f"subject:user-{index}" for index in range(80)}
        assert (
            await request_status(cluster, "coordinator-1", "/operator/v1/jobs", "operator", "user-0") == 401
        )
        await wait_for_admission(cluster)
        assert await request_download(cluster, "user-79") == 401


@pytest.mark.parametrize("is_aggregator_restarted", [False, True])
@pytest.mark.parametrize("is_certificate_rotated", [False, True])
async def test_revocations_return_once_the_aggregator_s_file_is_readable(
    tmp_path, is_aggregator_restarted, is_certificate_rotated
):
    async with run_cluster(tmp_path / "cluster", key_holder_count=0) as cluster:
        await wait_for_admission(cluster)
        directory = cluster.get_node_directory("coordinator-1")
        await asyncio.to_thread(create_backup, directory, tmp_path / "backup")
        await cluster.operator.add_revocation("subject:former")
        chunk_directory = cluster.get_node_directory("aggregator-1") / "data/revocations"
        await wait_until(lambda: has_stored_entry(chunk_directory, "subject:former"))
        await asyncio.to_thread(cluster.stop_nodes, ["coordinator-1", "aggregator-1"])
        (list_path,) = chunk_directory.iterdir()
        # Reads through list_path fail with EIO until intact_path replaces target_path.
        intact_path, target_path = list_path.rename(tmp_path / "intact"), tmp_path / "target"
        target_path.touch()
        make_unreadable(target_path)
        list_path.symlink_to(target_path)
        for step in ("add", "activate", "retire") if is_certificate_rotated else ():
            rotate_key(cluster.directory, "certificate", step)
        shutil.rmtree(directory / "data")
        await asyncio.to_thread(restore_backup, tmp_path / "backup", directory)
        for node_id in ("coordinator-1", "aggregator-1"):
            cluster.start_node(node_id)
        if is_certificate_rotated:
            await cluster.reconnect_operator()
        await wait_for_admission(cluster)
        if is_aggregator_restarted:
            await asyncio.to_thread(cluster.stop_nodes, ["aggregator-1"])
        intact_path.replace(target_path)
        if is_aggregator_restarted:
            cluster.start_node("aggregator-1")

        async def is_refused():
            path = "/operator/v1/jobs"
            return await request_status(cluster, "coordinator-1", path, "operator", "former") == 401

        await wait_until(is_refused, 60)
        await wait_until(lambda: list_path.exists() != is_certificate_rotated)
        assert has_stored_entry(chunk_directory, "subject:former")
        # The leader accepts no further list of a retired authority.
        await wait_until(
            lambda: b'"unread_list_aggregator_ids":[]' in read_record(directory / "data").payload
        )


async def test_a_restore_keeps_later_revocations_if_no_ca_pem_has_the_cluster_s_authority(tmp_path):
    async with run_cluster(tmp_path / "cluster", key_holder_count=0) as cluster:
        node_ids, company = ["coordinator-1", "aggregator-1"], create_certificate_authority()
        certificate = issue_certificate(company, "company host", ["127.0.0.1"])
        await wait_for_admission(cluster)
        directory = cluster.get_node_directory("coordinator-1")
        await asyncio.to_thread(create_backup, directory, tmp_path / "backup")
        await cluster.operator.add_revocation("subject:former")
        chunk_directory = cluster.get_node_directory("aggregator-1") / "data/revocations"
        await wait_until(lambda: has_stored_entry(chunk_directory, "subject:former"))
        await asyncio.to_thread(cluster.stop_nodes, node_ids)
        for config in (load_node_config(cluster.get_node_directory(node_id)) for node_id in node_ids):
            config.ca_path.write_text(company.public)
            config.certificate_path.write_text(certificate.public)
            config.key_path.write_text(certificate.private)
        renew_credentials(cluster.directory)
        shutil.rmtree(directory / "data")
        await asyncio.to_thread(restore_backup, tmp_path / "backup", directory)
        for node_id in node_ids:
            cluster.start_node(node_id)
        await cluster.reconnect_operator()
        await cluster.operator.list_jobs()
        assert (
            await request_status(cluster, "coordinator-1", "/operator/v1/jobs", "operator", "former") == 401
        )


async def test_the_http_status_of_a_revocation_follows_the_lease_of_a_silent_aggregator(tmp_path):
    def post_revocation():
        profile = load_access_profile(tmp_path / "operator.toml")
        context = ssl.create_default_context(cadata=profile.ca_certificate)
        connection = HTTPSConnection(profile.coordinator_urls[0].removeprefix("https://"), context=context)
        headers = {"Authorization": f"Bearer {profile.token}"}
        connection.request("POST", REVOCATIONS_PATH, json.dumps({"entry": "subject:stolen"}), headers)
        with connection.getresponse() as response:
            connection.close()
            return response.status

    async with run_cluster(tmp_path, key_holder_count=0) as cluster:
        await wait_for_admission(cluster)
        cluster.processes["aggregator-1"].send_signal(signal.SIGSTOP)
        # The leader's request that waits in the socket then lacks the revocation.
        await asyncio.sleep(1)
        assert await asyncio.to_thread(post_revocation) == 200
        cluster.kill_node("coordinator-1")
        cluster.processes["aggregator-1"].send_signal(signal.SIGCONT)
        for path, role in ((DOWNLOAD_PATH, "device"), ("/metrics", "viewer")):
            assert await request_status(cluster, "aggregator-1", path, role, "stolen") in (401, 503)


@pytest.mark.skipif(shutil.which("node") is None, reason="needs Node")
async def test_fetch_of_node_gets_the_status_of_a_revocation_that_waits(tmp_path):
    program = """
        const [url, token] = process.argv.slice(1), body = JSON.stringify({entry: "subject:stolen"});
        const reply = await fetch(url, {method: "POST", body, headers: {Authorization: `Bearer ${token}`}});
        console.log(reply.status);
    """
    async with run_cluster(tmp_path, key_holder_count=0) as cluster:
        await wait_for_admission(cluster)
        cluster.kill_node("aggregator-1")
        url = get_url(cluster, "coordinator-1") + REVOCATIONS_PATH
        token = load_access_profile(tmp_path / "operator.toml").token
        authority_path = cluster.get_node_directory("coordinator-1") / "ca.pem"
        output = await asyncio.to_thread(
            subprocess.check_output,
            ["node", "--input-type=module", "-e", program, url, token],
            env=os.environ | {"NODE_EXTRA_CA_CERTS": str(authority_path)},
        )
        assert output == b"200\n"


async def test_a_key_holder_that_missed_a_revocation_admits_no_revoked_token(tmp_path):
    directory = tmp_path / KEY_HOLDER_DIRECTORY_NAME
    async with run_cluster(tmp_path, key_holder_count=3) as cluster:
        cluster.kill_node("key-holder-1")
        async with OperatorClient(create_access_profile(directory, "operator", "owner"), 120) as owner:
            await owner.add_revocation("subject:former")
        # Without this peer, the restarted key holder cannot recover, and so keeps its old record.
        cluster.kill_node("key-holder-3")
        cluster.start_node("key-holder-1")
        await wait_until(lambda: is_serving(cluster, "key-holder-1", directory))
        assert await request_status(
            cluster, "key-holder-1", "/metrics", "viewer", "former", directory=directory
        ) in (401, 503)


async def test_a_coordinator_without_peers_serves_no_metrics_to_a_token_whose_revocation_it_missed(tmp_path):
    async with run_cluster(tmp_path, 3, key_holder_count=0) as cluster:
        await cluster.operator.add_revocation("subject:earlier")

        async def is_refused():
            return await request_status(cluster, "coordinator-1", "/metrics", "viewer", "earlier") == 401

        await wait_until(is_refused)
        await wait_until((cluster.get_node_directory("coordinator-1") / "data" / "record.json").exists)
        cluster.kill_node("coordinator-1")
        await cluster.operator.add_revocation("subject:former")
        for node_id in ("coordinator-2", "coordinator-3"):
            cluster.kill_node(node_id)
        cluster.start_node("coordinator-1")

        async def has_revocation_list():
            path = "/metrics" + HEALTH_QUERY
            return await request_status(cluster, "coordinator-1", path, "viewer", "current") == 200

        await wait_until(has_revocation_list)
        for path in ("/metrics", NODE_STATUS_PATH, "/dashboard/overview"):
            assert await request_status(cluster, "coordinator-1", path, "viewer", "former") in (401, 503)
        url = get_url(cluster, "coordinator-1") + "/metrics" + HEALTH_QUERY
        async with cluster.operator.http.request("GET", url) as response:
            metrics = await response.text()
        assert "fedlap_ready 0" in metrics and "fedlap_disk_free_bytes" in metrics
        assert "fedlap_http_requests" not in metrics
        report = diagnose_cluster(await cluster.operator.get_node_statuses())
        assert {"no_majority", "recovery_waiting"} <= {problem.code for problem in report.problems}


async def test_a_revoked_replica_that_still_runs_gets_no_later_record(tmp_path):
    async with run_cluster(tmp_path, key_holder_count=3):
        directory = tmp_path / KEY_HOLDER_DIRECTORY_NAME
        async with OperatorClient(create_access_profile(directory, "operator", "owner"), 120) as owner:

            async def list_replicas():
                statuses = (await owner.get_node_statuses()).values()
                return [status.replica for status in statuses if hasattr(status, "replica")]

            async def find_follower():
                return next((item.node_id for item in await list_replicas() if item.role == "follower"), None)

            node_id = await wait_until(find_follower)
            config = load_node_config(get_node_directory(tmp_path, node_id))
            token = load_node_credentials(config.credentials_path).token
            await owner.add_revocation(f"token:{read_unverified_claims(token).jti}")
            await owner.add_revocation("subject:later")

            def has_later_entry():
                return b"subject:later" in (read_record(config.data_directory).payload or b"")

            async def is_excluded():
                return any(node_id in item.silent_peer_ids for item in await list_replicas())

            async def is_decided():
                return has_later_entry() or await is_excluded()

            await wait_until(is_decided)
            assert not has_later_entry()
