"""A data directory that is mounted or moved into place under a running replica is not that replica's."""

import asyncio
import contextlib
import os
from pathlib import Path

import pytest

from fedlap.operations.provisioning import get_node_directory
from fedlap.protocol.errors import FedlapError
from fedlap.replication.messages import Lineage, Record
from fedlap.replication.service import LeadershipLostError, ReplicationService
from fedlap.replication.state_files import read_record, write_record
from fedlap.replication.storage import commit_file, garbage, scrub
from fedlap.runtime.node import open_node
from fedlap.runtime.server import serve_routes
from tests.replication.test_service import find_leader, run_services
from tests.support.cluster import wait_until


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def move_content(source, destination):
    destination.mkdir(exist_ok=True)
    for path in sorted(source.iterdir()):
        path.rename(destination / path.name)


@pytest.mark.parametrize("move_data", [Path.rename, move_content])
@pytest.mark.parametrize("is_writing", [False, True])
@pytest.mark.parametrize("replica_count", [1, 3])
async def test_replicas_exit_and_leave_the_new_directories_unchanged(
    tmp_path, monkeypatch, replica_count, is_writing, move_data
):
    monkeypatch.setenv("PATH", "")
    for module in (garbage, scrub):
        monkeypatch.setattr(module, "INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(commit_file, "CHECK_INTERVAL_SECONDS", 0.02)
    async with run_services(tmp_path, replica_count) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(b"version")
        await leadership.write(b"real", [digest])
        await wait_until(lambda: all(service.get_payload() == b"real" for service in services))
    directories = [service.blobs.directory.parent for service in services]
    for service in services:
        os.utime(service.blobs.get_path(digest), (0, 0))
    expected_files = list(map(read_files, directories))
    for directory in directories:
        directory.rename(directory.with_name("real"))

    async with contextlib.AsyncExitStack() as stack:
        services = []
        for index in range(replica_count):
            node = await stack.enter_async_context(
                open_node(get_node_directory(tmp_path, f"coordinator-{index + 1}"))
            )
            services.append(ReplicationService(node))
            await stack.enter_async_context(serve_routes(node, services[-1].routes, lambda: True))
        tasks = [asyncio.create_task(service.run()) for service in services]
        stack.push_async_callback(asyncio.wait, tasks)
        for task in tasks:
            stack.callback(task.cancel)
        _, leadership = await find_leader(services)
        await leadership.write(b"empty", [])
        await wait_until(lambda: all(service.get_payload() == b"empty" for service in services))
        for service in services:
            await service._replica.save_commit()
        async with contextlib.AsyncExitStack() as locks:
            # A write in progress would race with the moves of single files.
            for service in services if move_data is move_content else ():
                await locks.enter_async_context(service._replica._lock)
                await locks.enter_async_context(service._replica.commit_lock)
            for directory in directories:
                move_data(directory, directory.with_name("empty"))
                move_data(directory.with_name("real"), directory)
        if is_writing:
            with contextlib.suppress(LeadershipLostError):
                await leadership.write(b"later", [])
        await asyncio.wait(tasks, timeout=10.0)

        assert list(map(read_files, directories)) == expected_files
        for task in tasks:
            with pytest.raises(FedlapError, match="was replaced"):
                task.result()

    async with run_services(tmp_path, replica_count) as services:
        leader, _ = await find_leader(services)
        assert (leader.get_payload(), leader.blobs.read_blob(digest)) == (b"real", b"version")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the directory and its lock identify the data"
)
async def test_record_that_is_copied_into_a_running_replica_is_not_overwritten(tmp_path):
    former_record = Record(1, 1, (), b"former", lineage=Lineage("former"))
    async with run_services(tmp_path, 1) as services:
        leader, leadership = await find_leader(services)
        directory = leader.blobs.directory.parent
        write_record(directory, former_record)

        with contextlib.suppress(LeadershipLostError):
            await leadership.write(b"later", [])

    assert read_record(directory) == former_record
