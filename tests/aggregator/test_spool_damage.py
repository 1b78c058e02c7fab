"""The disk returns other bytes than were written to a spool file, or an error."""

import errno
import os
import random
from pathlib import Path

import numpy as np
import pytest

from fedlap.aggregation.masking.masked_format import PREFIX_SIZE_BYTES, PROOF_SIZE_BYTES
from fedlap.aggregation.masking.update_hash import UpdateHasher
from fedlap.aggregator.upload.accumulator import Segment
from fedlap.aggregator.upload.checksums import read_verified_leaves, select_covering_leaves
from fedlap.protocol.errors import FencedError, InvalidInputError, UnavailableError
from tests.support.aggregators import find_spool_file, run_aggregators
from tests.support.cluster import wait_until
from tests.support.disk_faults import flip_bit


@pytest.fixture
async def leader(tmp_path):
    async with run_aggregators(tmp_path) as leader:
        await leader.start_job(600_001)
        yield leader


@pytest.fixture
def folded_ids(monkeypatch):
    """The clients whose upload the background fold has added to the first segment."""
    client_ids, set_uploads = set(), Segment.set_uploads

    def record_fold(segment, uploads):
        set_uploads(segment, uploads)
        client_ids.update(upload.client_id for upload in segment.uploads if segment.start == 0)

    monkeypatch.setattr(Segment, "set_uploads", record_fold)
    return client_ids


async def get_incarnation(leader):
    return (await leader.get_status(leader.urls[0])).get_incarnation("job-1")


async def send_again(leader, client_id, payload):
    with pytest.raises(UnavailableError, match="disk damaged the upload"):
        await leader.send_upload(client_id, 1, payload, method="GET")
    reply = await leader.send_upload(client_id, 1, payload, method="GET")
    assert (reply.status, reply.offset) == ("partial", 0)
    assert (await leader.send_upload(client_id, 1, payload)).status == "received"


async def assert_round_counts(leader, payloads):
    _, sums = await leader.seal_round(1)
    np.testing.assert_array_equal(sums, leader.compute_expected_sums(payloads))


def fail_reads(path, monkeypatch):
    inode, pread = path.stat().st_ino, os.pread

    def read_unless_damaged(descriptor, *arguments):
        if os.fstat(descriptor).st_ino == inode:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, *arguments)

    monkeypatch.setattr(os, "pread", read_unless_damaged)


DAMAGES = {
    "first_word": lambda path, _: flip_bit(path, PREFIX_SIZE_BYTES),
    "value": lambda path, _: flip_bit(path, 150_000),
    "last_word": lambda path, _: flip_bit(path, path.stat().st_size - PROOF_SIZE_BYTES - 1),
    "lost_write": lambda path, _: Path(path).write_bytes(bytes(path.stat().st_size)),
    "read_error": fail_reads,
}


@pytest.mark.parametrize("damage", DAMAGES)
async def test_seal_drops_a_damaged_update_and_counts_it_once_it_is_sent_again(leader, monkeypatch, damage):
    payloads = [leader.create_payload(1, seed) for seed in range(3)]
    replies = [await leader.send_upload(f"client-{seed}", 1, payloads[seed]) for seed in range(3)]
    with monkeypatch.context() as patch:
        DAMAGES[damage](find_spool_file(leader.directory, payloads[0]), patch)
        seal = await leader.freeze_round(1)
        await leader.select_updates(seal)
        with pytest.raises(UnavailableError, match="1 selected updates are damaged"):
            await leader.reduce_sums(seal)
    status = await leader.get_status(leader.urls[0])
    assert status.get_incarnation("job-1") != replies[0].incarnation
    assert status.rounds[0].new_client_ids == ("client-1", "client-2")
    reply = await leader.send_upload("client-1", 1, payloads[1], method="GET")
    assert (reply.status, reply.incarnation) == ("received", status.get_incarnation("job-1"))
    await send_again(leader, "client-0", payloads[0])
    with pytest.raises(FencedError):
        await leader.reduce_sums(seal)
    await assert_round_counts(leader, payloads)


async def test_background_fold_drops_all_damaged_updates_and_adds_the_others(leader):
    payloads = [leader.create_payload(1, seed) for seed in range(4)]
    incarnation = await get_incarnation(leader)
    for seed in range(4):
        await leader.send_upload(f"client-{seed}", 1, payloads[seed])
        if seed < 2:
            flip_bit(find_spool_file(leader.directory, payloads[seed]), 5000)

    async def has_new_incarnation():
        return await get_incarnation(leader) != incarnation

    await wait_until(has_new_incarnation)
    await assert_round_counts(leader, payloads[2:])


async def test_damage_after_the_addition_does_not_reach_the_sum_through_a_subtraction(leader, folded_ids):
    payloads = [leader.create_payload(1, seed) for seed in range(4)]
    await leader.send_upload("abandoned", 1, payloads[0], body=payloads[0][:-100])
    for seed in range(1, 4):
        await leader.send_upload(f"client-{seed}", 1, payloads[seed])
    await wait_until(lambda: "abandoned" in folded_ids)
    flip_bit(find_spool_file(leader.directory, payloads[0]), 5000)
    await assert_round_counts(leader, payloads[1:])


async def test_damaged_range_beyond_the_prefix_is_not_blamed_on_the_client(leader):
    payload = leader.create_payload(1, 0)
    await leader.send_upload("client", 1, payload, body=payload[:5000])
    await leader.send_upload("client", 1, payload, offset=10_000)
    flip_bit(find_spool_file(leader.directory, payload), 20_000)
    with pytest.raises(UnavailableError, match="do not match their checksum"):
        await leader.send_upload("client", 1, payload, offset=5000, body=payload[5000:10_000])
    assert (await leader.send_upload("client", 1, payload)).status == "received"
    await assert_round_counts(leader, [payload])


@pytest.mark.parametrize("later_writes", ["overlapping", "many"])
async def test_later_writes_do_not_hide_the_damage_of_a_held_range(leader, later_writes):
    payload = leader.create_payload(1, 0)
    ranges = [(29_000, len(payload))]
    if later_writes == "many":
        ranges = [*((start, start + 10) for start in range(30_000, 41_000, 10)), (41_000, len(payload))]
    for start, stop in [(0, 5000), (10_000, 30_000), *ranges]:
        await leader.send_upload("client", 1, payload, offset=start, body=payload[start:stop])
    flip_bit(find_spool_file(leader.directory, payload), 28_990)
    with pytest.raises(UnavailableError, match="do not match their checksum"):
        await leader.send_upload("client", 1, payload, offset=5000, body=payload[5000:10_000])
    assert (await leader.send_upload("client", 1, payload)).status == "received"
    await assert_round_counts(leader, [payload])


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_range_beyond_the_limit_of_checksums_is_refused_and_the_update_counts(leader, is_damaged):
    payload = leader.create_payload(1, 0)
    await leader.send_upload("client", 1, payload, body=payload[:5000])
    with pytest.raises(InvalidInputError, match="out-of-order ranges"):
        for start in range(41_000, 40_000, -10):
            body = payload[start : start + 10]
            reply = await leader.send_upload("client", 1, payload, offset=start, body=body)
    if is_damaged:
        flip_bit(find_spool_file(leader.directory, payload), reply.held_ranges[0][0])
        with pytest.raises(UnavailableError, match="do not match their checksum"):
            await leader.send_upload("client", 1, payload, offset=5000)
    assert (await leader.send_upload("client", 1, payload)).status == "received"
    await assert_round_counts(leader, [payload])


async def test_client_that_sends_conflicting_ranges_is_not_taken_for_a_damaged_disk(leader):
    payload = leader.create_payload(1, 0)
    await leader.send_upload("client", 1, payload, offset=10_000, body=bytes(1000))
    await leader.send_upload("client", 1, payload, offset=10_500)
    assert (await leader.send_upload("client", 1, payload, body=payload[:10_200])).status == "invalid"


def test_every_range_of_a_growing_prefix_has_a_checksum(tmp_path):
    generator, hasher, data = random.Random(1), UpdateHasher(2**20), b""
    with (tmp_path / "spool").open("w+b", buffering=0) as file:
        for size_bytes in (1, 2**17 - 1, 2**17, 5, 2**19, 0, 2**17 - 5, 77):
            hasher.feed(piece := generator.randbytes(size_bytes))
            file.write(piece)
            data += piece
            for stop in (len(data), generator.randint(1, len(data))):
                leaves = select_covering_leaves(hasher.leaves, start := generator.randrange(stop), stop)
                assert start - 2**17 < leaves[0].start <= start and stop <= leaves[-1].stop < stop + 2**17
                assert read_verified_leaves(file.fileno(), leaves) == data[leaves[0].start : leaves[-1].stop]
    with pytest.raises(ValueError, match="not within the prefix"):
        select_covering_leaves(hasher.leaves, 0, len(data) + 1)
