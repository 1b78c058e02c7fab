"""Under a guarantee, no query makes an honest client's verdict depend on its update."""

import dataclasses
import secrets

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.masking.masked_format import FIRST_VALUE_WORD, PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.masking.range_check import (
    SAMPLE_COUNT,
    RangeSampler,
    compute_blinding_deviation,
    draw_samples,
)
from fedlap.protocol.key_holder_messages import UploadHint
from fedlap.protocol.privacy import PrivacyPolicy
from tests.key_holder.service import run_key_holders

PARAMETER_COUNT = 2**14
ZEROS = np.zeros(PARAMETER_COUNT, np.float32)


@pytest.fixture(params=[8, 100], ids="epsilon {}".format)
async def holders(request):
    policy = PrivacyPolicy(min_sum_size=2, max_epsilon=request.param)
    async with run_key_holders(policy, parameter_count=PARAMETER_COUNT) as holders:
        yield holders


def create_query(update, seed):
    """Return the true sums of `update` for a `seed` that the aggregator has chosen."""
    payload, contribution = update
    sampler = RangeSampler(bytes(32))
    sampler.feed(payload[:PREFIX_SIZE_BYTES])
    sampler.hint = UploadHint(sampler.hint.prefix, seed)
    sampler.feed(payload[PREFIX_SIZE_BYTES:])
    return sampler.create_query(contribution.digest)


def create_aligned_delta(holders, seed):
    """Return the update with the largest sums for `seed`, from the header of an earlier update."""
    header = MaskedHeader.parse(holders.create_update(0, ZEROS)[0])
    draws, indices = draw_samples(header, seed, 0, SAMPLE_COUNT)
    words = np.bincount(indices - FIRST_VALUE_WORD, np.where(draws & 128, 1, -1), header.value_word_count)
    positions = holders.job.trained.arrange_for_upload(np.arange(PARAMETER_COUNT), header.stripe_count)
    delta = ZEROS.copy()
    delta[positions] = words
    return delta


async def test_update_that_a_model_aligns_with_a_chosen_seed_is_accepted(holders):
    seed = secrets.token_bytes(16)
    deltas = 4 * [ZEROS, create_aligned_delta(holders, seed)]
    queries = [create_query(holders.create_update(index, delta), seed) for index, delta in enumerate(deltas)]
    assert await holders.send_queries(queries) == ["accepted"] * len(deltas)


async def test_sums_with_any_offset_are_refused(holders):
    """An offset that moves the sums to the limit would make the verdict depend on them."""
    masking, queries = holders.job.masking, []
    offsets = [1, -1, 2**masking.ring_bits % 2**32 or 2, int(compute_blinding_deviation(masking))]
    for index in range(32):
        query = create_query(holders.create_update(index), secrets.token_bytes(16))
        sums = np.frombuffer(query.sums, "<u4").astype(np.int64)
        sums[index] += offsets[index % len(offsets)]
        queries.append(replace(query, sums=sums.astype("<u4").tobytes()))
    assert await holders.send_queries(queries) == ["values"] * len(queries)


async def test_sums_of_another_seed_or_without_their_tags_are_refused(holders):
    seed, other_seed = secrets.token_bytes(16), secrets.token_bytes(16)
    first, second, third = (create_query(holders.create_update(index), seed) for index in range(3))
    queries = [replace(first, seed=other_seed), replace(second, tags=b""), replace(third, tags=first.tags)]
    assert await holders.send_queries(queries) == ["values"] * len(queries)


async def test_envelope_does_not_open_with_a_header_without_its_commitment(holders):
    query = create_query(holders.create_update(0), bytes(16))
    header = dataclasses.replace(MaskedHeader.parse(query.prefix), commitment="").encode()
    query = replace(query, prefix=header + query.prefix[len(header) :])
    assert await holders.send_queries([query]) == ["envelope"]


async def test_credential_has_one_try_at_the_range_check(holders):
    """An honest client is never refused, and each further try would let a harmful one send more."""
    queries = [create_query(holders.create_update(index, subject="same"), bytes(16)) for index in range(4)]
    queries[2] = replace(queries[2], tags=b"")
    assert await holders.send_queries(queries[:3]) == ["accepted", "accepted", "values"]
    await holders.restart()
    assert await holders.send_queries([queries[3], queries[0]]) == ["repeated", "accepted"]
