"""The store on disk: bad downloads, damaged files and the lock."""

from pathlib import Path

import numpy as np
import pytest

from fedlap.client.compute.payload import MemoryPayload
from fedlap.client.interfaces import Download, PendingUpdate
from fedlap.client.store.disk_store import DiskStore
from fedlap.codec.patch import encode_patch
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import ConflictError, IntegrityError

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
        for round_number, data in enumerate((b"intact", b"damaged")):
            await store.save_update(
                PendingUpdate("job", round_number, 0, "t", MemoryPayload(data, compute_digest(data)))
            )
    (tmp_path / "updates" / compute_digest(b"damaged")).write_bytes(b"dam")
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
