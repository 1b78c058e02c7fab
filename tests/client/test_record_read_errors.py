"""A read error of record.json spends the budgets only while it lasts, and never restores a spent budget."""

import errno
import os
from pathlib import Path

import pytest

from fedlap.client.interfaces import UNKNOWN_COST, ClientRecord, PrivacyLedger
from fedlap.client.store.disk_store import DiskStore
from fedlap.protocol.device_messages import RecordPosition
from fedlap.protocol.errors import IntegrityError

POSITION = RecordPosition(3, 4, "id")


@pytest.fixture
def unreadable_inodes(monkeypatch):
    def read_bytes(path):
        if path.stat().st_ino in inodes:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original_read_bytes(path)

    inodes, original_read_bytes = set(), Path.read_bytes
    monkeypatch.setattr(Path, "read_bytes", read_bytes)
    return inodes


async def run_client(directory, added_cost=0.0):
    """Load the record, save it with POSITION and `added_cost`, and return the loaded spent_cost."""
    with DiskStore(directory) as store:
        spent_cost = (await store.load_record()).ledger.spent_cost
        await store.save_record(ClientRecord(POSITION, PrivacyLedger(spent_cost + added_cost)))
    return spent_cost


@pytest.fixture
async def record_path(tmp_path, unreadable_inodes):
    """A record with a spent_cost of 0.5, which a client has replaced after a read error."""
    path = tmp_path / "record.json"
    await run_client(tmp_path, 0.5)
    unreadable_inodes.add(path.stat().st_ino)
    assert await run_client(tmp_path) == UNKNOWN_COST
    return path


async def test_ledger_is_recovered_once_it_is_readable(tmp_path, record_path, unreadable_inodes):
    unreadable_inodes.add(record_path.stat().st_ino)
    assert await run_client(tmp_path) == UNKNOWN_COST
    unreadable_inodes.clear()
    with DiskStore(tmp_path) as store:
        assert await store.load_record() == ClientRecord(POSITION, PrivacyLedger(0.5))


async def test_permanent_read_error_leaves_a_usable_record(tmp_path, record_path):
    with DiskStore(tmp_path) as store:
        assert await store.load_record() == ClientRecord(POSITION, PrivacyLedger(UNKNOWN_COST))


@pytest.mark.parametrize("is_record_deleted", [False, True])
async def test_kept_ledger_is_not_used_after_a_later_charge(
    tmp_path, record_path, unreadable_inodes, is_record_deleted
):
    unreadable_inodes.clear()
    if is_record_deleted:
        record_path.unlink()
    assert await run_client(tmp_path, 2.0) == (0.0 if is_record_deleted else 0.5)
    record_path.write_text("{")
    assert await run_client(tmp_path) == UNKNOWN_COST


async def test_record_that_cannot_be_kept_is_not_replaced(tmp_path, unreadable_inodes, monkeypatch):
    def fail_link(path, target):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    await run_client(tmp_path, 0.5)
    unreadable_inodes.add((tmp_path / "record.json").stat().st_ino)
    monkeypatch.setattr(Path, "hardlink_to", fail_link)
    with pytest.raises(IntegrityError, match="once it is readable"):
        await run_client(tmp_path)
    unreadable_inodes.clear()
    assert await run_client(tmp_path) == 0.5
