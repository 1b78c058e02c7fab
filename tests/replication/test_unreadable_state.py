"""A replica that cannot read its state files is not empty, and continues once it can read them."""

import asyncio
import errno
import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedlap.replication import state_files
from fedlap.replication.lineage import create_restored_lineage
from fedlap.replication.messages import Term
from tests.replication.test_replaced_directory import start_services
from tests.replication.test_service import find_leader, run_services
from tests.support.cluster import wait_until


@pytest.fixture
async def directories(tmp_path):
    """The data directories of three stopped replicas that have committed the payload `state`."""
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        await leadership.write(b"state", [leader.blobs.write_blob(b"version")])
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
    return [service.blobs.directory.parent for service in services]


@pytest.fixture
def failing_directories(monkeypatch):
    """Reads of the existing files in these directories fail with EIO."""

    def read_or_fail(path):
        if path.parent in directories and path.exists():
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_bytes(path)

    directories, read_bytes = set(), Path.read_bytes
    monkeypatch.setattr(Path, "read_bytes", read_or_fail)
    return directories


async def wait_for_conflict_reasons(services):
    """A replica that recovers has the reason None."""

    def is_decided():
        statuses = [service.get_status() for service in services]
        return all(status.conflict_reason or status.role != "recovering" for status in statuses)

    await wait_until(is_decided)
    return {service.get_status().conflict_reason for service in services}


@pytest.mark.parametrize(("failing_count", "expected_reason"), [(3, "lost_record"), (2, "minority")])
async def test_recovery_halts_until_the_state_files_are_readable(
    tmp_path, directories, failing_directories, failing_count, expected_reason
):
    failing_directories.update(directories[:failing_count])
    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services) == {expected_reason}

        failing_directories.clear()
        leader, leadership = await find_leader(services)
        assert leadership.payload == b"state"
        assert [leader.blobs.read_blob(digest) for digest in leader._replica.live_blobs] == [b"version"]


@pytest.mark.parametrize("is_restored", [False, True])
async def test_new_lineage_does_not_overwrite_the_only_disk_while_it_is_unreadable(
    tmp_path, directories, failing_directories, is_restored
):
    record = state_files.read_record(directories[0])
    for directory in directories[1:]:
        shutil.rmtree(directory)
    if is_restored:
        backup = replace(record, index=record.index - 1, payload=b"backup", blobs=())
        state_files.write_record(directories[1], replace(backup, lineage=create_restored_lineage(backup)))
    failing_directories.add(directories[0])

    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services) == {"lost_record"}

    failing_directories.clear()
    assert state_files.read_record(directories[0]) == record


async def test_corrupt_state_files_halt_recovery_until_their_directories_are_moved(tmp_path, directories):
    for directory in directories:
        for path in directory.glob("*.json"):
            path.write_bytes(b"corrupt")
    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services) == {"lost_record"}

    for directory in directories:
        directory.rename(directory.with_name("corrupt"))
    async with run_services(tmp_path, 3) as services:
        assert (await find_leader(services))[1].payload is None


async def test_majority_repairs_a_replica_whose_state_files_are_all_corrupt(tmp_path, directories):
    for path in directories[0].glob("*.json"):
        path.write_bytes(b"corrupt")
    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services) == {None}
        assert state_files.read_record(directories[0]).payload == b"state"


@pytest.mark.parametrize("is_record_deleted", [False, True])
async def test_other_lineage_does_not_overwrite_a_disk_while_it_is_unreadable(
    tmp_path, directories, failing_directories, is_record_deleted
):
    commit = state_files.read_record(directories[0])
    state_files.write_record(directories[0], commit, state_files.COMMITTED_FILE_NAME)
    volume = directories[0].rename(tmp_path / "volume")
    for directory in directories[1:]:
        shutil.rmtree(directory)
    async with run_services(tmp_path, 3) as services:
        await (await find_leader(services))[1].write(b"other", [])
        await wait_until(lambda: all(service.get_payload() == b"other" for service in services))
    shutil.rmtree(directories[0])
    volume.rename(directories[0])
    if is_record_deleted:
        (directories[0] / state_files.RECORD_FILE_NAME).unlink()
    failing_directories.add(directories[0])

    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services[:1]) == {"unreadable_record"}
        await (await find_leader(services[1:]))[1].write(b"later", [])
        failing_directories.clear()
        await wait_until(lambda: services[0].get_status().conflict_reason == "other_lineage")

    assert state_files.read_record(directories[0], state_files.COMMITTED_FILE_NAME) == commit


@pytest.mark.parametrize("is_directory_moved", [False, True])
async def test_unreadable_replica_rejoins_once_it_is_readable_or_empty(
    tmp_path, directories, failing_directories, is_directory_moved
):
    failing_directories.add(directories[0])
    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services[:1]) == {"unreadable_record"}
        if not is_directory_moved:
            failing_directories.clear()
            await wait_until(lambda: services[0].get_status().role != "recovering")
    if is_directory_moved:
        directories[0].rename(tmp_path / "unreadable")
        failing_directories.clear()
    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services) == {None}
        assert state_files.read_record(directories[0]).payload == b"state"


async def commit_payload(directory, payload):
    async with run_services(directory, 3) as services:
        leader, leadership = await find_leader(services)
        if payload:
            await leadership.write(payload, [])
        await wait_until(
            lambda: all(item._replica.known_commit == leader._replica.record for item in services)
        )
        for service in services:
            await service._replica.save_commit()


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("is_absent", [False, True])
@pytest.mark.parametrize("is_other_branch", [False, True])
async def test_damaged_commit_file_halts_a_replica_only_beside_another_branch(
    tmp_path, directories, is_other_branch, is_absent, has_takeover
):
    for index, directory in enumerate(directories):
        shutil.copytree(directory, tmp_path / f"copy-{index}")
    await commit_payload(tmp_path, b"announced")
    if has_takeover:
        await commit_payload(tmp_path, None)
    shutil.copytree(directories[0], tmp_path / "current")
    for index, directory in enumerate(directories if is_other_branch else ()):
        shutil.rmtree(directory)
        (tmp_path / f"copy-{index}").rename(directory)
    for _ in range(4):  # After these terms, the epoch exceeds that of the returning disk.
        await commit_payload(tmp_path, b"later")
    shutil.rmtree(directories[0])
    commit_path = (tmp_path / "current").rename(directories[0]) / state_files.COMMITTED_FILE_NAME
    commit_path.unlink() if is_absent else commit_path.write_bytes(b"corrupt")

    async with run_services(tmp_path, 3) as services:
        reasons = await wait_for_conflict_reasons(services[:1])
        assert reasons == {"other_branch" if is_other_branch else None}

    assert state_files.read_record(directories[0]).payload == (b"announced" if is_other_branch else b"later")


@pytest.mark.parametrize("is_absent", [False, True])
async def test_former_leader_with_an_uncommitted_record_needs_no_commit_file(
    tmp_path, directories, is_absent
):
    async with start_services(tmp_path, 3) as (services, tasks):
        leader, leadership = await find_leader(services)
        await leadership.write(b"announced", [])
        await wait_until(lambda: all(service.get_payload() == b"announced" for service in services))
        followers = [service for service in services if service is not leader]
        await wait_until(lambda: all(service._replica.has_followed_leader for service in followers))
        (task := tasks[index := services.index(leader)]).cancel()
        await asyncio.wait([task])
        await (await find_leader(followers))[1].write(b"later", [])
    record = state_files.read_record(directories[index])
    state_files.write_record(directories[index], replace(record, index=record.index + 1, payload=b"lost"))
    commit_path = directories[index] / state_files.COMMITTED_FILE_NAME
    commit_path.unlink(missing_ok=True) if is_absent else commit_path.write_bytes(b"corrupt")

    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services) == {None}
    assert state_files.read_record(directories[index]).payload == b"later"


async def test_disk_of_another_branch_halts_if_the_majority_reuses_its_epoch(tmp_path, directories):
    record = state_files.read_record(directories[0])
    terms = (Term(record.terms[-1].first_index, "other", True),)
    record = replace(record, index=record.index + 10, payload=b"announced", terms=terms)
    for name in (state_files.RECORD_FILE_NAME, state_files.COMMITTED_FILE_NAME):
        state_files.write_record(directories[0], record, name)

    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services[:1]) == {"other_branch"}
    assert state_files.read_record(directories[0]) == record


async def test_last_record_is_kept_until_a_damaged_commit_file_is_readable(tmp_path, directories):
    record = state_files.read_record(directories[0])
    record = replace(record, index=record.index + 1, payload=b"announced")
    await commit_payload(tmp_path, b"later")
    state_files.write_record(directories[0], record)
    (directories[0] / state_files.COMMITTED_FILE_NAME).write_bytes(b"corrupt")

    async with run_services(tmp_path, 3) as services:
        assert await wait_for_conflict_reasons(services[:1]) == {"unreadable_record"}
        state_files.write_record(directories[0], record, state_files.COMMITTED_FILE_NAME)
        await wait_until(lambda: services[0].get_status().conflict_reason == "other_branch")
    assert state_files.read_record(directories[0]) == record
