"""A reader that meets a damaged blob has it replaced from a peer."""

import asyncio
import errno
import os

import pytest

from fedlap.protocol.errors import RepairPendingError, UnavailableError
from fedlap.replication import blobs
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.network import HttpNetwork
from fedlap.runtime.leader_finder import LeaderFinder
from tests.replication.test_service import find_leader, run_services
from tests.support.cluster import wait_until
from tests.support.disk_faults import flip_bit, make_unreadable

DATA = os.urandom(10_000)
DAMAGES = {"flipped_bit": lambda path: flip_bit(path, 5), "read_error": make_unreadable, "missing": os.unlink}


@pytest.fixture
async def leader(tmp_path):
    async with run_services(tmp_path, 3) as services:
        yield await find_leader(services)


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("method", ["read_blob", "ensure_blob", "prepare_download"])
async def test_damaged_blob_is_replaced_before_its_use(leader, method, damage):
    service, leadership = leader
    await leadership.write(b"state", [digest := service.blobs.write_blob(DATA)])
    DAMAGES[damage](service.blobs.get_path(digest))
    assert await getattr(ReplicaBlobs(service), method)(digest) == (DATA if method == "read_blob" else None)
    assert service.blobs.get_path(digest).read_bytes() == DATA


async def test_download_is_unavailable_until_a_slow_repair_has_ended(leader, monkeypatch):
    service, leadership = leader
    await leadership.write(b"state", [digest := service.blobs.write_blob(DATA)])
    download_blob, is_link_free = HttpNetwork.download_blob, asyncio.Event()

    async def download_slowly(network, peer_id, digest):
        await is_link_free.wait()
        await download_blob(network, peer_id, digest)

    monkeypatch.setattr(service._network, "download_blob", download_slowly.__get__(service._network))
    monkeypatch.setattr(blobs, "_DOWNLOAD_WAIT_SECONDS", 0.01)
    flip_bit(service.blobs.get_path(digest), 5)
    await service._replica.verify_blob(digest)
    reader = ReplicaBlobs(service)
    with pytest.raises(UnavailableError, match="is repairing") as error:
        await reader.prepare_download(digest)
    assert error.value.code == "repair_pending"

    is_link_free.set()
    monkeypatch.setattr(blobs, "_DOWNLOAD_WAIT_SECONDS", 60.0)
    await reader.prepare_download(digest)
    assert service.blobs.read_blob(digest) == DATA


async def test_caller_retries_a_pending_repair_beyond_its_retry_seconds():
    urls = []

    async def download_blob(url):
        urls.append(url)
        if len(urls) < 4:
            raise RepairPendingError("the leader is repairing a blob")

    await LeaderFinder(["leader", "follower"], "leader").run_on_leader(download_blob, retry_seconds=0.0)
    assert urls == 4 * ["leader"]


async def test_leader_resigns_after_a_read_error_that_no_repair_removes(leader, monkeypatch):
    def deny_access(digest):
        raise OSError(errno.EACCES, os.strerror(errno.EACCES))

    service, leadership = leader
    await leadership.write(b"state", [digest := service.blobs.write_blob(DATA)])
    monkeypatch.setattr(service.blobs, "read_blob", deny_access)
    with pytest.raises(UnavailableError, match="cannot read from its disk"):
        await ReplicaBlobs(service).read_blob(digest)
    await leadership.wait_until_lost()


async def test_replica_recovers_beside_a_lost_blob_and_an_unreachable_peer(tmp_path, monkeypatch):
    download_blob = HttpNetwork.download_blob
    async with run_services(tmp_path, 5) as services:
        leader, leadership = await find_leader(services)
        await leadership.write(b"state", [digest := leader.blobs.write_blob(DATA)])
        await wait_until(lambda: all(service.get_payload() == b"state" for service in services))
        restarted, unreachable, *_ = (service for service in services if service is not leader)

        async def download_or_fail(network, peer_id, digest):
            if peer_id == unreachable.get_status().node_id:
                raise UnavailableError(f"{peer_id} is unreachable")
            await download_blob(network, peer_id, digest)

        monkeypatch.setattr(HttpNetwork, "download_blob", download_or_fail)
        for service in services:
            service.blobs.delete_blob(digest)
        await wait_until(lambda: all(service.get_status().missing_blob_count for service in services))
        committed, store_promise = asyncio.Event(), restarted._replica.store_promise

        # The first recovery fails after the next commit, so the second one must copy a later record.
        async def fail_after_commit(epoch):
            await committed.wait()
            monkeypatch.setattr(restarted._replica, "store_promise", store_promise)
            raise UnavailableError("the recovery is repeated")

        monkeypatch.setattr(restarted._replica, "store_promise", fail_after_commit)
        await restarted._replica.restart_recovery("a restart")
        await leadership.write(b"next", [digest])
        committed.set()

        await wait_until(lambda: restarted.get_status().role == "follower", 60)
        assert restarted.get_payload() == b"next"
