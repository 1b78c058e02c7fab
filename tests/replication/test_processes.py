"""Real processes, sockets and disks."""

import asyncio
import resource
import shutil
import signal
import socket

import psutil
import pytest

from benchmarks.replication.process_cluster import run_replicas
from benchmarks.replication.replica_process import Append
from fedlap.replication import state_files
from fedlap.replication.presence import EXCLUSION_HEARTBEATS, HEARTBEAT_SECONDS
from fedlap.storage.blobs import BlobStore
from tests.support.cluster import reserve_base_port


@pytest.fixture
async def cluster(tmp_path):
    async with run_replicas(tmp_path / "cluster", 3, reserve_base_port()) as cluster:
        await cluster.append_entry("first")
        await cluster.wait_for_states(lambda state: state.entries == ["first"])
        yield cluster
    shutil.rmtree(tmp_path / "cluster")


def set_file_size_limit(cluster, node_id, limit_bytes):
    """With a limit of 0 every write fails, as on a full disk."""
    process = psutil.Process(cluster.processes[node_id].pid)
    for target in [process, *process.children()]:
        target.rlimit(resource.RLIMIT_FSIZE, (limit_bytes, resource.RLIM_INFINITY))


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


async def test_wait_ends_if_a_replica_cannot_bind_its_port(tmp_path):
    async with run_replicas(tmp_path / "cluster", 1, base_port := reserve_base_port()) as cluster:
        cluster.kill_node("coordinator-1")
        with socket.create_server(("127.0.0.1", base_port)), pytest.raises(ChildProcessError):
            cluster.start_node("coordinator-1")
            await cluster.find_leader_id()


async def test_failover_after_pause_kill_and_shutdown_keeps_every_commit(cluster):
    leader_id = await cluster.find_leader_id()
    cluster.signal_node(leader_id, signal.SIGSTOP)
    await cluster.append_entry("paused", cluster.list_other_ids(leader_id))
    cluster.signal_node(leader_id, signal.SIGCONT)
    await cluster.wait_for_states(lambda state: state.entries == ["first", "paused"])

    for entry, signal_number in [("killed", signal.SIGKILL), ("stopped", signal.SIGTERM)]:
        leader_id = await cluster.find_leader_id()
        cluster.processes[leader_id].send_signal(signal_number)
        result = await cluster.append_entry(entry, cluster.list_other_ids(leader_id))
        exit_status = cluster.processes.pop(leader_id).wait()
        assert exit_status == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)
        cluster.start_node(leader_id)
        await cluster.wait_for_states(lambda state: state.status.role != "recovering")

    assert result.entries == ["first", "paused", "killed", "stopped"]


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_replica_with_empty_or_old_disk_waits_for_the_only_other_holder(cluster, tmp_path, disk):
    holder_id = await cluster.find_leader_id()
    damaged_id, outdated_id = cluster.list_other_ids(holder_id)
    data_directory = cluster.configs[damaged_id].data_directory
    shutil.copytree(data_directory, tmp_path / "old", ignore=shutil.ignore_patterns(".*"))
    (tmp_path / "empty").mkdir()
    cluster.kill_node(outdated_id)
    latest = await cluster.append_entry("latest")
    cluster.kill_node(holder_id)
    cluster.kill_node(damaged_id)
    shutil.rmtree(data_directory)
    (tmp_path / disk).rename(data_directory)

    cluster.start_node(damaged_id)
    cluster.start_node(outdated_id)
    await cluster.wait_for_states(lambda state: state.status.awaited_peer_ids == (holder_id,))
    await asyncio.sleep(2.0)
    for state in await cluster.wait_for_states(lambda state: state.status.awaited_peer_ids == (holder_id,)):
        assert (state.status.role, state.status.leader_id) == ("recovering", None)
        assert await cluster.try_append(state.status.node_id, Append("early")) is None

    cluster.start_node(holder_id)
    await cluster.wait_for_states(lambda state: state.entries == ["first", "latest"])
    assert BlobStore(data_directory / "blobs").verify_blob(latest.blobs[0])
    assert (await cluster.append_entry("next")).entries == ["first", "latest", "next"]


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_survivors_restart_beside_a_dead_replica_which_then_returns(cluster, tmp_path, disk):
    dead_id = await cluster.find_leader_id()
    first_id, second_id = cluster.list_other_ids(dead_id)
    cluster.kill_node(dead_id)
    cluster.signal_node(first_id, signal.SIGTERM)
    assert cluster.processes.pop(first_id).wait() == 0
    cluster.start_node(first_id)
    await cluster.append_entry("stopped")

    for entry, node_ids in [("wiped", [second_id]), ("killed", [first_id, second_id])]:
        for node_id in node_ids:
            cluster.kill_node(node_id)
        if entry == "wiped":
            shutil.rmtree(cluster.configs[second_id].data_directory)
        for node_id in node_ids:
            cluster.start_node(node_id)
        await cluster.append_entry(entry)

    if disk == "empty":
        shutil.rmtree(cluster.configs[dead_id].data_directory)
    cluster.start_node(dead_id)
    await cluster.wait_for_states(lambda state: state.status.role == "follower", [dead_id])
    cluster.kill_node(await cluster.find_leader_id())
    assert (await cluster.append_entry("last")).entries == ["first", "stopped", "wiped", "killed", "last"]


async def test_replica_whose_port_is_closed_is_excluded_long_before_a_silent_one(cluster):
    cluster.kill_node("coordinator-3")
    async with asyncio.timeout(EXCLUSION_HEARTBEATS * HEARTBEAT_SECONDS - 5.0):
        states = await cluster.wait_for_states(lambda state: state.status.is_exclusion_complete)
    assert {state.status.excluded_ids for state in states} == {("coordinator-3",)}


async def test_corrupt_blob_record_and_promise_are_repaired(cluster):
    (digest,) = (await cluster.append_entry("second")).blobs
    await cluster.wait_for_states(lambda state: state.entries == ["first", "second"])
    node_id = cluster.list_other_ids(await cluster.find_leader_id())[0]
    data_directory = cluster.configs[node_id].data_directory
    cluster.kill_node(node_id)
    for name in ("record.json", "promise.json", f"blobs/{digest}"):
        (data_directory / name).write_bytes(b"corrupt")

    cluster.start_node(node_id)

    await cluster.wait_for_states(lambda state: state.status.role != "recovering", [node_id])
    assert BlobStore(data_directory / "blobs").verify_blob(digest)
    assert state_files.read_record(data_directory).payload == b"first second"
    assert state_files.read_promise(data_directory) > 0


async def test_leader_with_full_disk_resigns_and_catches_up_later(cluster):
    leader_id = await cluster.find_leader_id()
    set_file_size_limit(cluster, leader_id, 0)

    assert await cluster.try_append(leader_id, Append("refused", ())) is None
    result = await cluster.append_entry("second", cluster.list_other_ids(leader_id))
    assert result.entries == ["first", "second"]
    await cluster.wait_for_states(lambda state: state.entries == ["first"], [leader_id])

    set_file_size_limit(cluster, leader_id, resource.RLIM_INFINITY)
    await cluster.wait_for_states(lambda state: state.entries == ["first", "second"])
