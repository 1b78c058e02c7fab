"""A need for disk space ends the blob leases. Real replicas and garbage collectors, and a simulated `df`."""

import asyncio
import contextlib
import errno
import os
import shutil
from types import SimpleNamespace

import pytest

from fedlap.coordinator.api import disk_space
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.protocol.errors import ConflictError, UnavailableError
from fedlap.replication.messages import Query
from fedlap.replication.storage import blob_leases
from tests.coordinator.jobs import create_job
from tests.replication.test_service import find_leader, run_services

FREE_BYTES = 4 * blob_leases.MIN_FREE_BYTES
LEASED_BYTES = 8 * blob_leases.MIN_FREE_BYTES


@contextlib.asynccontextmanager
async def run_leased_replica(directory, monkeypatch):
    """Yield a replica, its DiskSpace, and the digest of a released blob of LEASED_BYTES under a lease."""
    monkeypatch.setattr(blob_leases, "LEASE_SECONDS", 3600.0)
    monkeypatch.setattr(disk_space, "DELETION_TIMEOUT_SECONDS", 3600.0)
    async with run_services(directory, 1) as services:
        service, leadership = await find_leader(services)
        digest, usage = service.blobs.write_blob(b"leased"), shutil.disk_usage(directory)

        def get_disk_usage(path):
            return usage._replace(free=FREE_BYTES + LEASED_BYTES * (not service.blobs.has_blob(digest)))

        monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
        await leadership.write(b"first", [digest])
        await service._replica.probe_disk()
        await service._replica.handle_request(Query(includes_record=True, starts_lease=True))
        await leadership.write(b"second", [])
        assert await is_blob_kept(service, digest)
        space = disk_space.DiskSpace(service._node, LocalBlobs(service), service.leases)
        yield service, space, digest


async def is_blob_kept(service, digest):
    await service._replica.probe_disk()
    await service._garbage.collect_garbage()
    return service.blobs.has_blob(digest)


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("needs_space", [False, True])
async def test_submission_ends_a_lease_only_if_it_needs_the_space(
    tmp_path, monkeypatch, is_local, needs_space
):
    size_bytes = LEASED_BYTES if needs_space else FREE_BYTES // 2
    async with run_leased_replica(tmp_path, monkeypatch) as (service, space, digest):
        if is_local:
            await space.require_local_space(ServiceState(), size_bytes)
        else:
            await space.require_cluster_space(ServiceState(), create_job()[0], {"0" * 64: size_bytes})
        assert service.blobs.has_blob(digest) != needs_space
        assert await is_blob_kept(service, digest) != needs_space


async def test_submission_that_exceeds_the_leased_space_is_refused(tmp_path, monkeypatch):
    async with run_leased_replica(tmp_path, monkeypatch) as (_, space, _):
        monkeypatch.setattr(disk_space, "DELETION_TIMEOUT_SECONDS", 0.5)
        with pytest.raises(ConflictError, match="does not fit"):
            await space.require_local_space(ServiceState(), FREE_BYTES + LEASED_BYTES)


@pytest.mark.parametrize("needs_space", [False, True])
async def test_lease_ends_before_a_commit_that_exceeds_the_free_space(tmp_path, monkeypatch, needs_space):
    descriptor, job = create_job(phase="running")
    working_bytes = 2 * FREE_BYTES if needs_space else FREE_BYTES // 2
    monkeypatch.setattr(disk_space, "estimate_working_bytes", lambda *arguments: working_bytes)
    async with run_leased_replica(tmp_path, monkeypatch) as (service, space, digest):
        blobs, is_observed = space._blobs, asyncio.Event()

        async def decode_state(payload):
            return ServiceState(jobs=(job,))

        async def load_descriptor(job):
            return descriptor

        async def observe_state(state):
            await space.update_lease_reserve(state)
            is_observed.set()
            await asyncio.Event().wait()

        blobs.codec, blobs.load_descriptor = SimpleNamespace(decode_state=decode_state), load_descriptor
        task = asyncio.create_task(blobs.follow_records(observe_state))
        await is_observed.wait()
        task.cancel()
        assert await is_blob_kept(service, digest) != needs_space


def raise_no_space(*arguments):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


async def test_failed_blob_write_of_a_leader_ends_a_lease(tmp_path, monkeypatch):
    async with run_leased_replica(tmp_path, monkeypatch) as (service, _, digest):
        monkeypatch.setattr(service.blobs, "write_blob", raise_no_space)
        with pytest.raises(UnavailableError, match="cannot write to"):
            await LocalBlobs(service).write_blob(b"master")
        assert not await is_blob_kept(service, digest)
