"""A reader that meets a damaged blob has it replaced from a peer."""

import errno
import os

import pytest

from fedlap.protocol.errors import UnavailableError
from fedlap.replication.blobs import ReplicaBlobs
from tests.replication.test_service import find_leader, run_services
from tests.support.disk_faults import flip_bit, make_unreadable

DATA = os.urandom(10_000)
DAMAGES = {"flipped_bit": lambda path: flip_bit(path, 5), "read_error": make_unreadable, "missing": os.unlink}


@pytest.fixture
async def leader(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", "")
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


async def test_leader_resigns_after_a_read_error_that_no_repair_removes(leader, monkeypatch):
    def deny_access(digest):
        raise OSError(errno.EACCES, os.strerror(errno.EACCES))

    service, leadership = leader
    monkeypatch.setattr(service.blobs, "read_blob", deny_access)
    with pytest.raises(UnavailableError, match="cannot read from its disk"):
        await ReplicaBlobs(service).read_blob("0" * 64)
    await leadership.wait_until_lost()
