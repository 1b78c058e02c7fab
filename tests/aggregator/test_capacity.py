"""The spool and the cache share a small disk, and the oldest round can always close."""

import asyncio
import contextlib
import errno
import os
import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from fedlap.aggregator import disk
from fedlap.protocol.device_messages import BLOB_PATH
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.layout import BlockLayout, ModelLayout
from fedlap.protocol.node_messages import MergeRequest
from fedlap.storage.blobs import BlobWriter
from tests.support.aggregators import compute_update_size, list_spool_files, run_aggregators
from tests.support.cluster import wait_until

SPOOL_LIMIT_BYTES = compute_update_size() * 25 // 6
"""Four updates."""


@pytest.fixture
async def leader(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "_INTERVAL_SECONDS", 0.02)
    async with run_aggregators(tmp_path, spool_limit_bytes=SPOOL_LIMIT_BYTES) as leader:
        await leader.start_job()
        yield leader


async def is_received(leader, client_id, round_number, payload):
    try:
        return (await leader.send_upload(client_id, round_number, payload)).status == "received"
    except UnavailableError as error:
        assert error.retry_after_seconds > 0
        return False


async def send_until_received(leader, client_id, round_number, payload):
    async def try_upload():
        return await is_received(leader, client_id, round_number, payload)

    await wait_until(try_upload)


async def wait_for_status(leader, condition):
    async def get_matching_status():
        status = await leader.get_status(leader.urls[0])
        return condition(status) and status

    return await wait_until(get_matching_status)


async def test_later_round_leaves_room_for_the_cohort_of_the_oldest(leader):
    leader.cohort_ids = [f"client-{index}" for index in range(3)]
    payload = leader.create_payload(2, 0)
    assert [await is_received(leader, name, 2, payload) for name in leader.cohort_ids] == [True, False, False]
    first_payload = leader.create_payload(1, 1)
    assert all([await is_received(leader, name, 1, first_payload) for name in leader.cohort_ids])
    await leader.seal_round(1)
    await send_until_received(leader, "client-1", 2, payload)


async def test_oldest_round_takes_the_space_of_a_later_one_whose_clients_send_again(leader):
    payloads = [leader.create_payload(1, seed) for seed in range(4)]
    later_payloads = [leader.create_payload(2, seed) for seed in (4, 5)]
    replies = [await leader.send_upload(f"client-{seed}", 2, later_payloads[seed]) for seed in range(2)]
    for seed in range(3):
        await send_until_received(leader, f"client-{seed}", 1, payloads[seed])
    status = await leader.get_status(leader.urls[0])
    assert status.get_incarnation("job-1") != replies[0].incarnation and status.rounds[1].new_client_ids == ()
    assert not await is_received(leader, "client-0", 2, later_payloads[0])
    _, sums = await leader.seal_round(1)
    np.testing.assert_array_equal(sums, leader.compute_expected_sums(payloads[:3]))
    await send_until_received(leader, "client-1", 2, later_payloads[1])
    _, sums = await leader.seal_round(2)
    np.testing.assert_array_equal(sums, leader.compute_expected_sums(later_payloads[1:2]))


async def test_late_upload_does_not_abort_a_seal_for_space(leader):
    for round_number in (2, 1):
        payload = leader.create_payload(round_number, round_number)
        for client_id in ("a", "b"):
            assert await is_received(leader, client_id, round_number, payload)
    seal = await leader.freeze_round(1)
    assert not await is_received(leader, "late", 1, payload)
    await leader.select_updates(seal)
    np.testing.assert_array_equal(await leader.reduce_sums(seal), leader.compute_expected_sums([payload] * 2))


async def test_late_upload_does_not_abort_a_slow_seal_that_advances(leader, monkeypatch):
    for round_number in (2, 1):
        payload = leader.create_payload(round_number, round_number)
        for client_id in ("a", "b"):
            assert await is_received(leader, client_id, round_number, payload)
    with monkeypatch.context() as patch:
        patch.setattr("fedlap.aggregator.seal.service.time", SimpleNamespace(monotonic=lambda: -3600.0))
        seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    await leader.reduce_sums(seal)
    assert not await is_received(leader, "late", 1, payload)
    np.testing.assert_array_equal(await leader.reduce_sums(seal), leader.compute_expected_sums([payload] * 2))


@pytest.mark.parametrize("round_number", [1, 2])
async def test_abandoned_freeze_does_not_keep_space_from_the_oldest_round(leader, monkeypatch, round_number):
    monkeypatch.setattr("fedlap.aggregator.upload.rounds._SEAL_PROTECTION_SECONDS", 0.0)

    async def start_upload(client_id, number=1):
        payload = leader.create_payload(number, 0)
        with contextlib.suppress(UnavailableError):
            return (await leader.send_upload(client_id, number, payload, body=payload[:100])).offset == 100

    assert await start_upload("a", round_number)
    assert all([await start_upload(client_id) for client_id in "bcd"])
    await leader.freeze_round(1)
    await wait_until(lambda: start_upload("e"))


async def test_full_spool_is_reported_until_the_leader_has_a_duplicate_dropped(leader):
    payload = leader.create_payload(1, 0)
    assert [await is_received(leader, name, 1, payload) for name in "abcde"] == [True] * 4 + [False]
    status = await wait_for_status(leader, lambda status: status.storage_problem)
    assert "4 updates of round 1" in status.storage_problem and "spool_limit_bytes" in status.storage_problem
    reply = await leader.exchange_messages(
        leader.urls[0], merges={"job-1": MergeRequest(1, set("bcd"), {"a", "unknown"})}
    )
    assert (
        reply.status.get_incarnation("job-1") != status.get_incarnation("job-1")
        and reply.status.storage_problem is None
    )
    with pytest.raises(UnavailableError, match="another aggregator holds"):
        await leader.send_upload("a", 1, payload, method="GET")
    await send_until_received(leader, "e", 1, payload)


async def merge_updates(leader, payloads, duplicate_ids=()):
    for client_id, payload in payloads.items():
        await send_until_received(leader, client_id, 1, payload)
    await leader.exchange_messages(
        leader.urls[0],
        merges={"job-1": MergeRequest(1, set("abcdefgh").difference(duplicate_ids), duplicate_ids)},
    )
    return await wait_for_status(leader, lambda status: status.spool_bytes == 0)


async def test_merged_updates_free_their_files_and_count_exactly_once(leader, tmp_path):
    payloads = {name: leader.create_payload(1, seed) for seed, name in enumerate("abcdefgh")}
    first_status = await merge_updates(leader, {name: payloads[name] for name in "ab"})
    status = await merge_updates(leader, {name: payloads[name] for name in "abc"}, ("a",))
    assert (status.get_incarnation("job-1"), len(status.rounds[0].merged_ids)) == (
        first_status.get_incarnation("job-1"),
        3,
    )
    await wait_until(lambda: not list_spool_files(tmp_path))
    for name in "defg":
        await send_until_received(leader, name, 1, payloads[name])
    seal = await leader.freeze_round(1)
    await leader.select_updates(seal)
    expected_sums = leader.compute_expected_sums([payloads[name] for name in "abcdefg"])
    np.testing.assert_array_equal(await leader.reduce_sums(seal), expected_sums)
    # Building this sum again would read fewer updates than the four subtractions.
    seal = await leader.freeze_round(1)
    seal.holders[leader.urls[0]] = [item for item in seal.contributions if item.client_id in "abc"]
    await leader.select_updates(seal)
    expected_sums = leader.compute_expected_sums([payloads[name] for name in "abc"])
    np.testing.assert_array_equal(await leader.reduce_sums(seal), expected_sums)


async def test_selection_without_a_merged_update_has_the_merged_updates_sent_again(leader):
    payloads = {name: leader.create_payload(1, seed) for seed, name in enumerate("abc")}
    first_status = await merge_updates(leader, payloads)
    seal = await leader.freeze_round(1)
    seal.holders[leader.urls[0]] = [item for item in seal.contributions if item.client_id != "a"]
    await leader.select_updates(seal)
    with pytest.raises(UnavailableError, match="lack of spool space"):
        await leader.reduce_sums(seal)
    status = await leader.get_status(leader.urls[0])
    assert (
        status.get_incarnation("job-1") != first_status.get_incarnation("job-1")
        and status.disk_problem is None
    )
    assert (status.rounds[0].new_client_ids, len(status.rounds[0].merged_ids), status.spool_bytes) == (
        (),
        0,
        0,
    )
    for name in "bc":
        await send_until_received(leader, name, 1, payloads[name])
    _, sums = await leader.seal_round(1)
    np.testing.assert_array_equal(sums, leader.compute_expected_sums([payloads["b"], payloads["c"]]))


async def test_spool_limit_follows_the_free_disk_space(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=10_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    async with run_aggregators(tmp_path) as leader:
        await leader.start_job()
        await wait_for_status(leader, lambda status: status.spool_limit_bytes < 10_000)
        assert not await is_received(leader, "client", 1, leader.create_payload(1, 0))
        usage = usage._replace(free=10**9)
        await send_until_received(leader, "client", 1, leader.create_payload(1, 0))
        usage = usage._replace(free=0)
        await wait_for_status(leader, lambda status: "free disk space" in (status.storage_problem or ""))


@pytest.mark.parametrize("block_count", [1, 8, 16, 22, 30, 1000])
def test_spool_and_cache_together_fit_every_disk(block_count):
    layout = ModelLayout("test", "bfloat16", 0.02, (BlockLayout("block", 2**19, ()),) * 4)
    free_bytes = block_count * 2**20
    for share in (0, 0.5, 1):
        peak_bytes = int(share * disk.compute_disk_limits([layout], free_bytes, 0).spool_bytes)
        cache_bytes = disk.compute_disk_limits([layout], free_bytes, peak_bytes).cache_bytes
        assert peak_bytes + cache_bytes <= 0.93 * free_bytes


async def test_cache_frees_its_files_when_the_disk_is_full_and_reports_a_lasting_error(leader, monkeypatch):
    first_digest, second_digest = leader.chain.manifests[0].blocks
    directory, finish = leader.directory / "nodes/aggregator-1/data/cache", BlobWriter.finish

    def finish_if_disk_has_space(writer, digest):
        if digest == first_digest or any(directory.glob(f"{first_digest}*")):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return finish(writer, digest)

    async def download_blob(digest):
        path = BLOB_PATH.format(digest=digest)
        (result,) = await asyncio.gather(leader.download_path(path), return_exceptions=True)
        return result == leader.blobs[digest]

    assert await download_blob(first_digest)
    monkeypatch.setattr(BlobWriter, "finish", finish_if_disk_has_space)
    assert not await download_blob(second_digest)
    await wait_for_status(leader, lambda status: "No space left" in (status.storage_problem or ""))
    await wait_until(lambda: download_blob(second_digest))
    await wait_for_status(leader, lambda status: status.storage_problem is None)
