"""A leader whose disk accepts writes but fails every read resigns."""

import errno
import os
from pathlib import Path

import pytest

from fedlap.protocol.errors import UnavailableError
from fedlap.replication.blobs import ReplicaBlobs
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
