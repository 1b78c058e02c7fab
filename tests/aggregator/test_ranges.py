"""One update in ranges, over several connections."""

import asyncio
import random

import numpy as np
import pytest

from fedlap.aggregation.masking.metadata import UpdateTerms
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregator.upload.spool import MAX_HELD_RANGES, Spool, SpooledUpload
from fedlap.protocol.errors import InvalidInputError
from tests.support.aggregators import start_stalled_upload


def send_range(leader, payload, start, stop):
    return leader.send_upload("client", 1, payload, offset=start, body=payload[start:stop])


async def test_ranges_are_reported_and_the_last_one_completes_the_update(leader):
    payload = leader.create_payload(1, 0)
    for start, stop in ((20_000, 25_000), (9_000, 10_000), (0, 500), (24_000, len(payload))):
        reply = await send_range(leader, payload, start, stop)
    held_ranges = ((9_000, 10_000), (20_000, len(payload)))
    assert (reply.status, reply.offset, reply.held_ranges) == ("partial", 500, held_ranges)
    assert await leader.send_upload("client", 1, payload, method="GET") == reply
    assert (await send_range(leader, payload, 400, 20_000)).status == "received"
    np.testing.assert_array_equal((await leader.seal_round(1))[1], leader.compute_expected_sums([payload]))


async def test_a_range_supersedes_only_the_requests_that_it_overlaps(leader):
    payload = leader.create_payload(1, 0)
    await send_range(leader, payload, 30_000, len(payload))
    request, resume = await start_stalled_upload(leader, "client", 1, payload, 5_000, size_bytes=20_000)
    await send_range(leader, payload, 20_000, 30_000)
    resume.set()
    assert (await request).status == "received"


async def test_a_wrong_byte_in_an_early_range_is_refused_at_the_end(leader):
    payload = leader.create_payload(1, 0)
    await leader.send_upload("client", 1, payload, offset=len(payload) - 1, body=bytes([payload[-1] ^ 1]))
    reply = await send_range(leader, payload, 0, len(payload) - 1)
    assert (reply.status, reply.reason) == ("invalid", "digest")


async def test_concurrent_overlapping_writes_store_the_payload_and_their_number_is_limited(leader, tmp_path):
    generator, payload = random.Random(1), leader.create_payload(1, 0)

    def create_upload():
        terms = UpdateTerms(round=1, base_digest=leader.get_base_digest(1))
        validator = leader.scheme.create_validator(terms, len(payload))
        return SpooledUpload(
            Spool(tmp_path, 0), "client", hash_update(payload).digest, len(payload), validator
        )

    for _ in range(20):
        upload, starts = (
            create_upload(),
            generator.sample(range(0, len(payload), 1000), len(payload) // 1000 + 1),
        )
        pieces = {
            start: memoryview(payload)[start : start + generator.randrange(1000, 3000)] for start in starts
        }
        await asyncio.gather(*(asyncio.to_thread(upload.write, *piece) for piece in pieces.items()))
        assert (upload[:], upload.held_ranges, upload.contribution.digest) == (payload, (), upload.digest)
        upload.close()
    upload = create_upload()
    for index in range(MAX_HELD_RANGES):
        upload.write(2 * index + 1, memoryview(b"x"))
    with pytest.raises(InvalidInputError, match="disjoint ranges"):
        upload.write(1000, memoryview(b"x"))
    upload.close()
