"""Read errors of a running replica's disk."""

import asyncio
import errno
import os
from pathlib import Path

import pytest

from fedlap.protocol.errors import UnavailableError
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.storage.scrub import Scrubber
from tests.replication.test_service import find_leader, run_services
from tests.support.cluster import wait_until


async def test_idle_leader_reports_read_errors_and_resigns(tmp_path, monkeypatch):
    def read_at_offset(descriptor, size_bytes, offset):
        if Path(f"/proc/self/fd/{descriptor}").readlink().is_relative_to(leader.blobs.directory.parent):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original_pread(descriptor, size_bytes, offset)

    original_pread = os.pread
    async with run_services(tmp_path, 3) as services:
        leader, _ = await find_leader(services)
        with monkeypatch.context() as patch:
            patch.setattr(os, "pread", read_at_offset)
            assert await wait_until(lambda: leader.get_status().disk_error, 30) == os.strerror(errno.EIO)
            followers = [service for service in services if service is not leader]
            await find_leader(followers)
        await wait_until(lambda: leader.get_status().disk_error is None)


async def test_leader_resigns_if_a_repaired_blob_is_unreadable(tmp_path, monkeypatch):
    def read_bytes(path):
        if path == leader.blobs.get_path(digest):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original_read_bytes(path)

    original_read_bytes = Path.read_bytes
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(b"version")
        await leadership.write(b"state", [digest])
        monkeypatch.setattr(Path, "read_bytes", read_bytes)
        with pytest.raises(UnavailableError, match="cannot read from its disk"):
            await ReplicaBlobs(leader).read_blob(digest)
        assert leadership.resignation.code == "disk_failed"


@pytest.mark.parametrize("method_name", ["stat", "unlink"])
async def test_one_damaged_inode_does_not_stop_the_deletion_of_other_blobs(
    tmp_path, monkeypatch, method_name
):
    def call_or_fail(path, **options):
        if path.name in digests:
            failing_digests[:] = failing_digests or [path.name]
            if path.name in failing_digests:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original_method(path, **options)

    original_method, failing_digests = getattr(Path, method_name), []
    async with run_services(tmp_path, 1) as services:
        leader, leadership = await find_leader(services)
        digests = [leader.blobs.write_blob(bytes([index])) for index in range(20)]
        await leadership.write(b"first", digests)
        await leadership.write(b"second", [])
        monkeypatch.setattr(Path, method_name, call_or_fail)

        await leader._garbage.collect_garbage()

        assert leader.blobs.list_digests() == set(failing_digests)


@pytest.mark.parametrize("is_index", [False, True])
@pytest.mark.parametrize("is_replaceable", [False, True])
async def test_replica_starts_with_a_damaged_inode_of_a_referenced_blob(
    tmp_path, monkeypatch, is_replaceable, is_index
):
    """On ext4, the lookup of the name fails, and so does a rename over it."""

    def inject_error(owner, name):
        def call_or_fail(*arguments, **options):
            if blob_path in arguments and os.path.samestat(os.stat(blob_path), os.fstat(file.fileno())):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return original_function(*arguments, **options)

        original_function = getattr(owner, name)
        monkeypatch.setattr(owner, name, call_or_fail)

    # The injected error does not follow a rename, so a scrub could read the relocated file before a download.
    monkeypatch.setattr("fedlap.replication.storage.scrub.INTERVAL_SECONDS", 3600.0)
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        blob_path = leader.blobs.get_path(digest := leader.blobs.write_blob(b"{}"))
        await leadership.write(b"state", *(([], [digest]) if is_index else ([digest], [])))
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
    with blob_path.open() as file:
        for owner, name in [(Path, "stat"), (Path, "open"), *([] if is_replaceable else [(os, "replace")])]:
            inject_error(owner, name)
        for expected_count in (1, 0):
            async with run_services(tmp_path, 3) as services:
                await find_leader(services)
                await wait_until(lambda: all(service.blobs.has_blob(digest) for service in services))
                await wait_until(lambda: not any(item.get_status().missing_blob_count for item in services))
                assert all(service.blobs.read_blob(digest) == b"{}" for service in services)
                assert sum(service._replica.fetcher.fetched_count for service in services) == expected_count


@pytest.mark.parametrize("repeat_count", [1, 10_000], ids=["one_record", "transfer"])
async def test_read_error_during_a_download_starts_a_repair(tmp_path, monkeypatch, repeat_count):
    def read_vector(descriptor, buffers, offset):
        if Path(f"/proc/self/fd/{descriptor}").readlink() == path:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original_preadv(descriptor, buffers, offset)

    original_preadv = os.preadv
    monkeypatch.setattr(Scrubber, "run", lambda _: asyncio.Event().wait())
    async with run_services(tmp_path, 3) as services:
        leader, leadership = await find_leader(services)
        path = leader.blobs.get_path(digest := leader.blobs.write_blob(b"version" * repeat_count))
        await leadership.write(b"state", [digest])
        path.write_bytes(b"damaged" * repeat_count)
        monkeypatch.setattr(os, "preadv", read_vector)
        follower = next(service for service in services if service is not leader)

        with pytest.raises(UnavailableError):
            await follower._network.download_blob(leader._replica.membership.own_id, digest)

        await wait_until(lambda: leader.blobs.verify_blob(digest))
