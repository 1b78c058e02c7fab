"""The store on disk: bad downloads, damaged files and the lock."""

import errno
from pathlib import Path

import numpy as np
import pytest

from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.client.compute.payload import MemoryPayload
from fedlap.client.interfaces import (
    UNKNOWN_COST,
    ClientRecord,
    Download,
    JobCharges,
    PendingUpdate,
    PrivacyLedger,
    StoredJob,
)
from fedlap.client.store.disk_store import DiskStore
from fedlap.codec.patch import encode_patch
from fedlap.protocol.device_messages import RecordPosition
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import ConflictError, IntegrityError
from tests.client.machine import create_chain

BITS = np.arange(3000, dtype=np.uint16)
DOWNLOAD = Download(
    kind="full", digest=compute_digest(BITS.tobytes()), max_size_bytes=10**6, parameter_count=BITS.size
)


@pytest.mark.parametrize("wrong_bits", [BITS + 1, np.tile(BITS, 50), None])
async def test_wrong_patch_adds_no_blob_and_the_download_starts_again(tmp_path: Path, wrong_bits) -> None:
    with DiskStore(tmp_path) as store:
        sink = await store.open_download(DOWNLOAD)
        await sink.write(b"no patch" if wrong_bits is None else encode_patch(None, wrong_bits, "bfloat16"))
        with pytest.raises(IntegrityError):
            await sink.finish()
        assert list(store.blobs.directory.iterdir()) == []
        sink = await store.open_download(DOWNLOAD)
        assert sink.size_bytes == 0
        await sink.write(encode_patch(None, BITS, "bfloat16"))
        await sink.finish()
        assert store.get_blob_digests() == {DOWNLOAD.digest}


async def test_restart_keeps_intact_updates_and_drops_damaged_ones(tmp_path: Path) -> None:
    with DiskStore(tmp_path) as store:
        for round_number, data in enumerate((b"intact", b"damaged", b"interrupted")):
            await store.save_update(
                PendingUpdate("job", round_number, 0, "t", MemoryPayload(data, hash_update(data).digest))
            )
    (tmp_path / "updates" / hash_update(b"damaged").digest).write_bytes(b"dam")
    (tmp_path / "updates" / f"{hash_update(b'interrupted').digest}.json").unlink()
    with DiskStore(tmp_path) as store:
        (update,) = await store.load_updates()
        assert (update.round, await update.payload.read(2, 100)) == (0, b"tact")
        await store.delete_update(update)
    assert list((tmp_path / "updates").iterdir()) == []


async def test_damaged_job_record_keeps_the_blobs(tmp_path: Path) -> None:
    with DiskStore(tmp_path) as store:
        digest = store.add_blob([BITS])
    (tmp_path / "job.json").write_text('{"descriptor')
    with DiskStore(tmp_path) as store:
        assert await store.load_job() is None
        assert store.get_blob_digests() == {digest}


def test_second_client_cannot_use_the_directory(tmp_path: Path) -> None:
    with DiskStore(tmp_path), pytest.raises(ConflictError, match="another client"):
        DiskStore(tmp_path).__enter__()


def iterate_bit_flips(path: Path):
    data = path.read_bytes()
    for index in range(8 * len(data)):
        damaged = bytearray(data)
        damaged[index // 8] ^= 1 << index % 8
        path.write_bytes(damaged)
        yield


async def test_every_flipped_bit_of_the_record_spends_the_budget_and_drops_the_position(tmp_path, caplog):
    caplog.set_level("CRITICAL")
    ledger = PrivacyLedger(0.75, {"b" * 64: JobCharges("job", 0.25, {1: 0.125, 2: 0.125})})
    with DiskStore(tmp_path) as store:
        await store.save_record(ClientRecord(RecordPosition(1799, 4, "id"), ledger))
        for _ in iterate_bit_flips(tmp_path / "record.json"):
            assert await store.load_record() == ClientRecord(ledger=PrivacyLedger(UNKNOWN_COST))


async def test_no_flipped_bit_changes_the_unfinished_download(tmp_path: Path) -> None:
    with DiskStore(tmp_path) as store:
        await (await store.open_download(DOWNLOAD)).write(b"start")
    for _ in iterate_bit_flips(tmp_path / "download/download.json"):
        with DiskStore(tmp_path) as store:
            await store.load_job()
            assert store.get_unfinished_download() in (DOWNLOAD, None)


async def test_unreadable_files_count_as_damaged(tmp_path: Path, monkeypatch) -> None:
    chain, payload = create_chain(0), MemoryPayload(b"update", hash_update(b"update").digest)
    with DiskStore(tmp_path) as store:
        digest, _ = store.add_blob([BITS]), store.add_blob([chain.descriptor_bytes])
        await store.save_job(StoredJob(chain, 0))
        await store.save_record(ClientRecord())
        await store.save_update(PendingUpdate("job", 1, 0, "t", payload))
        await store.open_download(DOWNLOAD)

    def fail_to_read(*arguments, **options):
        raise OSError(errno.EIO, "Input/output error")

    with DiskStore(tmp_path) as store, monkeypatch.context() as patch:
        patch.setattr(Path, "open", fail_to_read)
        assert await store.load_job() is None and await store.load_updates() == []
        assert (await store.load_record()).ledger.spent_cost == UNKNOWN_COST
        with pytest.raises(IntegrityError, match="unreadable"):
            store.open_revision(digest, BITS.size)


async def test_raw_download_is_verified_and_needs_no_space_for_a_copy(tmp_path: Path, monkeypatch) -> None:
    def fail_to_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("fedlap.storage.blobs.BlobWriter.write", fail_to_write)
    with DiskStore(tmp_path) as store:
        sink = await store.open_download(Download(kind="raw", digest=DOWNLOAD.digest, max_size_bytes=10**6))
        await sink.write((BITS + 1).tobytes())
        with pytest.raises(IntegrityError):
            await sink.finish()
        await sink.write(BITS.tobytes())
        await sink.finish()
        assert store.get_blob_digests() == {DOWNLOAD.digest} and await store.verify_blob(DOWNLOAD.digest)
