import asyncio
import contextlib
import shutil
from unittest.mock import create_autospec

import numpy as np
import pytest

from fedlap.aggregator.download import service as downloads
from fedlap.aggregator.download.revision_streams import RevisionStreams
from fedlap.codec.patch import apply_patch
from fedlap.protocol.device_messages import BLOB_PATH, REVISION_PATH
from fedlap.protocol.errors import FedlapError, NotFoundError, UnavailableError
from tests.support.aggregators import DTYPE, run_aggregators
from tests.support.cluster import wait_until
from tests.support.disk_faults import flip_bit, make_unreadable


async def commit_rounds(leader, round_count):
    """Return (digest, bits) of each revision of block 0."""
    history = {leader.chain.manifests[-1].blocks[0]: leader.blocks[0]}
    for _ in range(round_count):
        await leader.commit_version(await leader.freeze_round(leader.chain.latest_version + 1))
        history[leader.chain.manifests[-1].blocks[0]] = leader.blocks[0]
    return list(history.items())


async def test_blob_is_fetched_once_for_many_clients(leader):
    digest = leader.chain.manifests[0].blocks[0]
    path = BLOB_PATH.format(digest=digest)
    bodies = await asyncio.gather(*(leader.download_path(path, f"client-{index}") for index in range(20)))
    assert set(bodies) == {leader.blobs[digest]}
    assert await leader.download_path(path, headers={"Range": "bytes=1000-"}) == leader.blobs[digest][1000:]
    assert leader.fetch_counts[digest] == 1


async def test_raw_full_and_jump_revisions_are_exact_and_built_once(leader, monkeypatch):
    history = await commit_rounds(leader, 8)
    digest, bits = history[-1]
    builders = [
        create_autospec(item, side_effect=item)
        for item in (RevisionStreams.encode_patch, RevisionStreams.encode_stripes)
    ]
    for builder in builders:
        monkeypatch.setattr(RevisionStreams, builder.__name__, builder)
    for source, old_bits in [("full", None), *history]:
        path = REVISION_PATH.format(digest=digest, source=source)
        for patch in await asyncio.gather(*(leader.download_path(path) for _ in range(3))):
            np.testing.assert_array_equal(apply_patch(old_bits, patch, len(bits), DTYPE), bits)
    # The patch from the previous revision is the round's own.
    assert sum(builder.call_count for builder in builders) == len(history)
    for digest, bits in history:
        assert await leader.download_path(REVISION_PATH.format(digest=digest, source="raw")) == bits.tobytes()


async def test_masters_contributor_lists_and_unknown_names_are_not_served(leader, monkeypatch):
    monkeypatch.setattr(downloads, "VIEW_WAIT_SECONDS", 0.01)
    await commit_rounds(leader, 1)
    manifest = leader.chain.manifests[1]
    for name in (manifest.change.master, manifest.change.contributors, "0" * 64, "..%2Flock"):
        for path in (
            BLOB_PATH.format(digest=name),
            REVISION_PATH.format(digest=name, source="raw"),
            REVISION_PATH.format(digest=manifest.blocks[0], source=name),
        ):
            with pytest.raises(NotFoundError):
                await leader.download_path(path)


async def test_download_waits_for_the_view_that_names_it(leader, monkeypatch):
    monkeypatch.setattr(downloads, "VIEW_WAIT_SECONDS", 100)
    await leader.send_upload("client", 1, leader.create_payload(1, 0))
    seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    await leader.commit_version(seal, leader.urls[1:])
    digest = leader.chain.manifests[1].change.patch
    request = asyncio.create_task(leader.download_path(BLOB_PATH.format(digest=digest)))
    assert not (await asyncio.wait([request], timeout=0.1))[0]
    await leader.push_view()
    assert await request == leader.blobs[digest]


async def test_fetch_skips_a_paused_coordinator(tmp_path):
    async with run_aggregators(tmp_path, coordinator_count=3) as leader:
        await leader.start_job()
        leader.paused_node_ids.add("coordinator-1")
        digest = leader.chain.manifests[0].blocks[0]
        assert await leader.download_path(BLOB_PATH.format(digest=digest)) == leader.blobs[digest]


async def test_corrupt_blob_of_a_coordinator_is_never_served(leader):
    digest = leader.chain.manifests[0].blocks[0]
    data, leader.blobs[digest] = leader.blobs[digest], b"corrupt"
    with pytest.raises(UnavailableError):
        await leader.download_path(BLOB_PATH.format(digest=digest))
    leader.blobs[digest] = data
    assert await leader.download_path(BLOB_PATH.format(digest=digest)) == data


async def test_corrupt_cache_entry_is_replaced_when_a_build_detects_it(leader, tmp_path, monkeypatch):
    monkeypatch.setattr("fedlap.aggregator.download.cache.verify_file", lambda path, digest: True)
    (first_digest, first_bits), (digest, bits) = await commit_rounds(leader, 2)
    await leader.download_path(BLOB_PATH.format(digest=first_digest))
    next(tmp_path.glob(f"nodes/aggregator-1/data/cache/{first_digest}*")).write_bytes(
        bytes(first_bits.nbytes)
    )
    path = REVISION_PATH.format(digest=digest, source="raw")
    with pytest.raises(UnavailableError, match="corrupt"):
        await leader.download_path(path)
    assert await leader.download_path(path) == bits.tobytes()


async def test_cache_size_is_bounded_and_evicted_files_are_rebuilt(leader, tmp_path, monkeypatch):
    monkeypatch.setattr("fedlap.aggregator.disk._CACHE_MODEL_COUNT", 1)
    history = await commit_rounds(leader, 24)
    for digest, bits in history * 2:
        assert await leader.download_path(REVISION_PATH.format(digest=digest, source="raw")) == bits.tobytes()

    def is_within_limit():
        with contextlib.suppress(FileNotFoundError):
            paths = tmp_path.glob("nodes/aggregator-1/data/cache/*")
            return sum(path.stat().st_size for path in paths) <= 8 * leader.blocks[0].nbytes

    await wait_until(is_within_limit)


@pytest.mark.parametrize("cache_limit_bytes", [1, 30_000])
async def test_cache_limit_bytes_bounds_the_cache_and_every_file_is_served(tmp_path, cache_limit_bytes):
    async with run_aggregators(tmp_path, cache_limit_bytes=cache_limit_bytes) as leader:
        await leader.start_job()
        history = await commit_rounds(leader, 8)
        assert sum(bits.nbytes for _, bits in history) > 2 * cache_limit_bytes
        for digest, bits in history:
            path = REVISION_PATH.format(digest=digest, source="raw")
            assert await leader.download_path(path) == bits.tobytes()

        def is_within_limit():
            with contextlib.suppress(FileNotFoundError):
                paths = tmp_path.glob("nodes/aggregator-1/data/cache/*")
                return sum(path.stat().st_size for path in paths) <= cache_limit_bytes

        await wait_until(is_within_limit, 30)


@pytest.mark.parametrize("damage", ["flipped_bit", "deleted_file", "deleted_directory", "read_error"])
@pytest.mark.parametrize("version", [0, 2])
async def test_damaged_cache_file_is_replaced(leader, tmp_path, damage, version):
    digest, bits = (await commit_rounds(leader, 2))[version // 2]
    path, directory = (
        REVISION_PATH.format(digest=digest, source="raw"),
        tmp_path / "nodes/aggregator-1/data/cache",
    )
    await leader.download_path(path)
    (file_path,) = directory.glob(f"{digest}.*")
    if damage == "flipped_bit":
        flip_bit(file_path, 1000)
    elif damage == "deleted_file":
        file_path.unlink()
    elif damage == "deleted_directory":
        shutil.rmtree(directory)
    else:
        make_unreadable(file_path)

    async def has_intact_download():
        with contextlib.suppress(FedlapError):
            return await leader.download_path(path) == bits.tobytes()

    await wait_until(has_intact_download)
