"""Operator tasks on a cluster of real processes, while real clients train."""

import asyncio
import contextlib
import functools
import json
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from fedlap.client import events
from fedlap.model.history import list_history_blobs
from fedlap.operations.cluster.diagnosis import diagnose_cluster
from fedlap.operations.cluster.provisioning import load_topology
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ConflictError, NotFoundError, UnauthenticatedError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.manifest import Manifest, ManifestChain
from fedlap.protocol.node_messages import NODE_BLOB_PATH
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.runtime.node import open_node
from fedlap.storage.blobs import BlobStore
from tests.issuer.fleet import Fleet
from tests.operations.client_group import run_clients
from tests.support.clients import list_resyncs
from tests.support.cluster import (
    LocalCluster,
    create_http_client,
    provision_cluster,
    reserve_port,
    run_cluster,
    wait_until,
)
from tests.support.trainer import submit_tiny_job

REPOSITORY = Path(__file__).parents[2]
# A cohort of 3 has no spare clients, so a job starts without waiting for more to arrive.
CLIENT_COUNT = 3
# Every round waits for every client, so no update is stale.
ENDLESS_JOB = JobSpec(rounds=10_000, clients_per_round=CLIENT_COUNT, min_updates=CLIENT_COUNT, local_steps=10)
SHORT_JOB = JobSpec(rounds=2, clients_per_round=CLIENT_COUNT, local_steps=2)


@pytest.fixture
def run_in_thread(run_command):
    return lambda *arguments: asyncio.to_thread(run_command, *arguments)


@contextlib.asynccontextmanager
async def run_endless_job(directory, coordinator_count, aggregator_count):
    async with run_cluster(directory, coordinator_count, aggregator_count) as cluster:
        await submit_tiny_job(cluster.operator, directory / "model", ENDLESS_JOB)
        async with run_clients(cluster, CLIENT_COUNT) as clients:
            await clients.wait_for_progress("tiny")
            yield cluster, clients


async def is_job_loaded(cluster, job_id):
    status = await cluster.operator.get_job(job_id)
    return status.phase != "queued" and status.reason_code != "running"


async def scrape_metrics(directory, client):
    """Return the metric names that the nodes export to `client`."""
    names = set()
    for peer in load_topology(directory).peers:
        with contextlib.suppress(UnauthenticatedError):
            async with client.request("GET", peer.url + "/metrics") as response:
                names.update(re.findall(r"^\w+", await response.text(), re.MULTILINE))
    return names


async def verify_job(cluster, clients, job_id):
    """Download and verify the job's whole history, and compare it with every version that clients saw."""
    seen_digests = {
        event.digest
        for event in clients.list_events(events.ManifestVerified)
        if event.manifest.job_id == job_id
    }
    status = await cluster.operator.get_job(job_id)
    assert seen_digests and seen_digests <= set(status.manifest_digests)
    await download_history(cluster, status)
    assert [event for device in clients.devices for event in list_resyncs(device.events)] == []


async def download_history(cluster, status):
    store = BlobStore(cluster.directory / "download", is_durable=False)

    async def download_blob(digest):
        await cluster.operator.download_blob(digest, store)
        return store.read_blob(digest)

    chain = ManifestChain(await download_blob(status.descriptor_digest))
    for digest in status.manifest_digests:
        chain.append_manifest(await download_blob(digest))
    for digest in list_history_blobs(chain, chain.latest_version):
        await download_blob(digest)
    return chain


async def test_rolling_restart_and_replacement_during_a_job(tmp_path, run_in_thread):
    async with run_endless_job(tmp_path, 3, 1) as (cluster, clients):
        await run_in_thread("cluster", "renew")
        for node_id in list(cluster.processes):
            await cluster.restart_node(node_id)
            await clients.wait_for_progress("tiny")

        # One lost machine plus one restart halts three coordinators.
        old_url = load_topology(tmp_path).get_peer("coordinator-2").url
        cluster.kill_node("coordinator-2")
        shutil.rmtree(cluster.get_node_directory("coordinator-2"))
        cluster.kill_node("coordinator-1")
        cluster.start_node("coordinator-1")

        async def get_fix():
            result = await run_in_thread("cluster", "status", "--json")
            assert result.exit_code == 1
            fixes = {problem["code"]: problem["fix"] for problem in json.loads(result.stdout)["problems"]}
            return fixes.get("recovery_waiting")

        expected_fix = "Start coordinator-2. Replace one only if its machine or disk is lost."
        assert await wait_until(get_fix) == expected_fix
        steps = await run_in_thread(
            "cluster", "replace", "coordinator-2", "--address", f"127.0.0.1:{reserve_port(3)}"
        )
        assert load_topology(tmp_path).get_peer("coordinator-2").url != old_url
        cluster.start_node("coordinator-2")
        for node_id in ("coordinator-1", "aggregator-1", "coordinator-3"):
            await asyncio.to_thread(cluster.stop_nodes, [node_id])
            cluster.start_node(node_id)
        await cluster.wait_until_ready()
        await cluster.reconnect_operator()
        await run_in_thread("token", "revoke", re.search(r"before:coordinator-2[^`]+", steps.stdout)[0])
        cluster.kill_node("coordinator-1")  # Every commit now needs the replacement.
        await clients.wait_for_progress("tiny")
        await verify_job(cluster, clients, "tiny")


async def test_aggregator_joins_and_another_drains_during_a_job(tmp_path, run_in_thread):
    async with run_endless_job(tmp_path, 1, 1) as (cluster, clients):
        with pytest.raises(ConflictError, match="only aggregator"):
            await run_in_thread("cluster", "drain", "aggregator-1")
        await run_in_thread("cluster", "add-aggregator", f"127.0.0.1:{reserve_port()}")
        cluster.start_node("aggregator-2")
        await cluster.wait_until_ready()
        await run_in_thread("cluster", "drain", "aggregator-1")
        await asyncio.to_thread(cluster.stop_nodes, ["aggregator-1"])
        await clients.wait_for_progress("tiny")
        await verify_job(cluster, clients, "tiny")
        result = await run_in_thread("cluster", "status")
        assert result.exit_code == 0 and re.search(r"aggregator-1 +drained", result.stdout)


async def test_all_keys_rotate_during_a_job(tmp_path, run_in_thread):
    async with run_endless_job(tmp_path, 1, 1) as (cluster, clients):
        old_token = cluster.create_profile("operator", "old").token
        for step in ("add", "activate", "retire"):
            for kind in ("certificate", "token", "ticket"):
                await run_in_thread("cluster", "rotate", kind, step)
            for node_id in list(cluster.processes):
                await cluster.restart_node(node_id)
            await clients.wait_for_progress("tiny")
            await cluster.reconnect_operator()
            await clients.restart_clients()
        await verify_job(cluster, clients, "tiny")
        profile = cluster.create_profile("operator", "new")
        async with OperatorClient(replace(profile, token=old_token)) as client:
            with pytest.raises(UnauthenticatedError, match="not signed by a trusted key"):
                await client.list_jobs()


async def test_backup_of_a_running_job_restores_and_continues(tmp_path, run_in_thread):
    async with run_endless_job(tmp_path, 3, 1) as (cluster, clients):
        leader_directory = cluster.get_node_directory(await cluster.find_leader_id())
        for _ in range(2):
            saved_status = await clients.wait_for_progress("tiny")
            await run_in_thread("cluster", "backup", leader_directory, tmp_path / "backup")
        with pytest.raises(ConflictError, match="is running"):
            await run_in_thread("cluster", "restore", tmp_path / "backup", leader_directory)
        # The clients and the aggregator keep running, with versions that the backup lacks.
        lost_status = await clients.wait_for_progress("tiny")
        coordinator_ids = [peer.node_id for peer in load_topology(tmp_path).coordinators]
        for node_id in coordinator_ids:
            cluster.kill_node(node_id)
            shutil.rmtree(cluster.get_node_directory(node_id) / "data")
        await run_in_thread(
            "cluster", "restore", tmp_path / "backup", cluster.get_node_directory("coordinator-3")
        )
        for node_id in coordinator_ids:
            cluster.start_node(node_id)
        await cluster.wait_until_ready()

        status = await cluster.operator.get_job("tiny")
        assert status.phase == "cancelled" and status.latest_version >= saved_status.latest_version
        assert status.manifest_digests == lost_status.manifest_digests[: status.latest_version + 1]
        restored_chain = await download_history(cluster, status)
        origin = VersionReference("tiny", status.latest_version)
        await cluster.operator.submit_job(JobSubmission("continued", SHORT_JOB, origin=origin))
        await clients.restart_clients()
        chain = await download_history(cluster, await clients.wait_for_version("continued", SHORT_JOB.rounds))
        assert chain.manifests[0].blocks == restored_chain.manifests[-1].blocks
        await wait_until(lambda: clients.devices[0].get_trainer_checksums() == chain.manifests[-1].blocks)


async def test_alerts_use_exported_metrics_and_a_revocation_reaches_every_node(tmp_path, run_in_thread):
    async with run_endless_job(tmp_path, 3, 1), create_http_client(tmp_path, "viewer", "monitor") as client:
        rules = (REPOSITORY / "deploy" / "alerts.yml").read_text()
        async with create_http_client(tmp_path / "key-holders", "viewer", "monitor") as key_holder_client:
            names = await scrape_metrics(tmp_path / "key-holders", key_holder_client)
        names |= await scrape_metrics(tmp_path, client)
        async with (fleet := Fleet(tmp_path)).run_issuer():
            async with client.request(
                "GET", fleet.load_bootstrap("a").operator.issuer.url + "/metrics"
            ) as reply:
                names |= set(re.findall(r"^\w+", await reply.text(), re.MULTILINE))
            assert not (await fleet.get_status()).problems
        shutil.rmtree(fleet.issuer_directory)
        assert set(re.findall(r"\b(?:fedlap|process)_\w+", rules)) <= names

        async def is_refused_everywhere():
            return not await scrape_metrics(tmp_path, client)

        await run_in_thread("token", "revoke", "subject:monitor")
        await wait_until(is_refused_everywhere)


async def test_disk_use_stays_bounded_over_many_jobs(tmp_path):
    job_count, block_count, parameter_count = 14, 12, 50_000
    model_size_bytes = block_count * parameter_count * 2

    def is_bounded():
        directories = [*tmp_path.glob("nodes/*/data"), *tmp_path.glob("clients/*")]
        with contextlib.suppress(FileNotFoundError):
            sizes = [sum(path.stat().st_size for path in directory.rglob("*")) for directory in directories]
            # An aggregator caches 8 models. A coordinator keeps 2, and each job's last master copy of
            # one block until the garbage collector's grace ends.
            return max(sizes) < 9 * model_size_bytes

    async with (
        run_cluster(tmp_path, 1, 1, retained_job_count=1) as cluster,
        run_clients(cluster, CLIENT_COUNT, step_seconds=0) as clients,
    ):
        for index in range(job_count):
            # A different size gives each job its own blobs.
            job_id = f"job-{index}"
            await submit_tiny_job(
                cluster.operator, tmp_path / "model", SHORT_JOB, job_id, block_count, parameter_count + index
            )
            await wait_until(functools.partial(is_job_loaded, cluster, job_id))
            await clients.restart_clients()
            await clients.wait_for_version(job_id, SHORT_JOB.rounds)
        await wait_until(is_bounded, timeout_seconds=60)
        assert [job.job_id for job in (await cluster.operator.list_jobs()).jobs] == ["job-12", "job-13"]
        await download_history(cluster, await cluster.operator.get_job("job-12"))


def test_cluster_up_restarts_a_killed_node_and_stops_all_processes(tmp_path):
    provision_cluster(tmp_path, 1, 1)
    command = [sys.executable, "-m", "fedlap", "cluster", "up", "--cluster", tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("is ready" in line for line in process.stdout)
            nodes = psutil.Process(process.pid).children()
            nodes[0].kill()
            assert process.stdout.readline().startswith("Restarted")
            nodes += psutil.Process(process.pid).children()
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == 0
    assert len(set(nodes)) == 4 and not any(node.is_running() for node in nodes)


async def test_status_names_a_dead_key_holder_and_aggregators_cannot_read_masters(tmp_path, run_in_thread):
    async with run_endless_job(tmp_path, 1, 1) as (cluster, _):
        job = await cluster.operator.control_job("tiny", "pause")
        store = BlobStore(tmp_path / "downloads")
        await cluster.operator.download_blob(job.manifest_digests[-1], store)
        change = decode_message(store.read_blob(job.manifest_digests[-1]), Manifest).change
        url = load_topology(tmp_path).coordinators[0].url + NODE_BLOB_PATH
        for role, digest, expected_status in [
            ("aggregator", change.patch, 200),
            ("aggregator", change.master, 404),
            ("coordinator", change.master, 200),
        ]:
            async with (
                create_http_client(tmp_path, role, "node") as http,
                http.session.get(url.format(digest=digest)) as response,
            ):
                assert response.status == expected_status

        assert re.search(r"key-holder-1 +leader", (await run_in_thread("cluster", "status")).stdout)
        cluster.kill_node("key-holder-1")
        result = await run_in_thread("cluster", "status")
        assert result.exit_code == 1 and "Masked jobs are halted" in result.stdout
        directory_option = ("--directory", tmp_path / "key-holders")
        steps = (await run_in_thread("key-holder", "replace", "key-holder-1", *directory_option)).stdout
        assert "fedlap key-holder revoke before:key-holder-1." in steps
        await run_in_thread("key-holder", "renew", *directory_option)
        cluster.start_node("key-holder-1")
        await cluster.wait_until_ready()

        async def get_status_after_norm_checks():
            """An upload that arrived during the outage stays unchecked until the aggregator's next retry."""
            result = await run_in_thread("cluster", "status")
            is_waiting = "await the key holders' norm check" in result.stdout
            return None if is_waiting and result.stdout.count("Problem:") == 1 else result

        result = await wait_until(get_status_after_norm_checks, 30.0)
        assert result.exit_code == 0, result.stdout


async def test_cluster_starts_and_renews_after_its_operator_subject_is_revoked(tmp_path, run_in_thread):
    async with run_cluster(tmp_path) as cluster:
        await run_in_thread("token", "revoke", "subject:operator")
        await cluster.restart_node("coordinator-1")
        options = ("--role", "operator", "--output", tmp_path / "operator.toml")
        await run_in_thread("token", "issue", "alice", *options)
        await run_in_thread("cluster", "renew")
        assert (await run_in_thread("job", "list")).exit_code == 0


async def test_token_that_a_second_replacement_names_covers_the_old_machine(tmp_path, run_in_thread):
    async with run_cluster(tmp_path, 1, 2) as cluster:
        cluster.kill_node("aggregator-2")
        old_directory = shutil.copytree(cluster.get_node_directory("aggregator-2"), tmp_path / "old")
        url = load_topology(tmp_path).coordinators[0].url + NODE_BLOB_PATH.format(digest="a" * 64)
        for _ in range(2):
            steps = (await run_in_thread("cluster", "replace", "aggregator-2")).stdout
        await run_in_thread("token", "revoke", re.search(r"before:aggregator[^`]+", steps)[0])
        for directory, expected_error in (
            (old_directory, UnauthenticatedError),
            (cluster.get_node_directory("aggregator-2"), NotFoundError),
        ):
            async with open_node(directory) as node:
                with pytest.raises(expected_error):
                    await node.http.request_json("GET", url, timeout_seconds=60)


async def test_status_reports_an_aggregator_that_has_never_started_until_it_is_drained(tmp_path):
    provision_cluster(tmp_path, aggregator_count=2, key_holder_count=0)
    cluster = LocalCluster(tmp_path)

    async def list_problems():
        report = diagnose_cluster(await cluster.operator.get_node_statuses())
        return [(problem.code, problem.node_id) for problem in report.problems]

    try:
        for node_id in ("coordinator-1", "aggregator-1"):
            cluster.start_node(node_id)
        await cluster.wait_until_ready()
        assert await list_problems() == [("aggregator_unreachable", "aggregator-2")]
        await cluster.operator.drain_aggregator("aggregator-2")
        assert await list_problems() == []
    finally:
        cluster.stop_nodes()
        await cluster.operator.http.close_connections()
