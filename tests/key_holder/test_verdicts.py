"""No query makes an honest client's verdict depend on its update."""

import dataclasses
import secrets

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.masking.masked_format import PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.masking.norm_check import UpdateSketcher
from fedlap.protocol.key_holder_messages import UploadHint
from fedlap.protocol.privacy import PrivacyPolicy
from tests.key_holder.service import run_key_holders

PARAMETER_COUNT = 2**14
ZEROS = np.zeros(PARAMETER_COUNT, np.float32)


@pytest.fixture(params=[8, 100, "inf"], ids="epsilon {}".format)
async def holders(request):
    policy = PrivacyPolicy(min_sum_size=2, max_epsilon=request.param)
    async with run_key_holders(policy, parameter_count=PARAMETER_COUNT) as holders:
        yield holders


def create_query(holders, update, seed):
    """Return the true query about `update` for a `seed` that the aggregator has chosen."""
    payload, contribution = update
    sketcher = UpdateSketcher(holders.job.masking, bytes(32))
    sketcher.feed(payload)
    sketcher.hint = UploadHint(bytes(payload[:PREFIX_SIZE_BYTES]), seed)
    return sketcher.create_query(contribution.digest)


async def test_any_update_that_a_model_causes_is_accepted_under_a_chosen_seed(holders):
    seed, indices = secrets.token_bytes(16), np.arange(PARAMETER_COUNT)
    deltas = [ZEROS, ZEROS + 1, ZEROS + (indices == 0), ZEROS + (indices % 4096 < 256)]
    updates = [holders.create_update(index, delta.astype(np.float32)) for index, delta in enumerate(deltas)]
    queries = [create_query(holders, update, seed) for update in updates]
    assert await holders.send_queries(queries) == ["accepted"] * len(deltas)


async def test_verifier_share_with_any_offset_is_refused(holders):
    """An offset that moves the norm to the limit would make the verdict depend on it."""
    queries = []
    for index, element_index in enumerate((0, 131, 392, 393, 394, 395, 396)):
        query = create_query(holders, holders.create_update(index), secrets.token_bytes(16))
        elements = np.frombuffer(query.verifier_share, "<u8").copy()
        elements[element_index] ^= 1
        queries.append(replace(query, verifier_share=elements.tobytes()))
    assert await holders.send_queries(queries) == ["values"] * len(queries)


async def test_verifier_share_of_another_seed_or_update_or_outside_the_field_is_refused(holders):
    seed, other_seed = secrets.token_bytes(16), secrets.token_bytes(16)
    first, second, third = (create_query(holders, holders.create_update(index), seed) for index in range(3))
    queries = [
        replace(first, seed=other_seed),
        replace(second, verifier_share=first.verifier_share),
        replace(third, verifier_share=b"\xff" * len(first.verifier_share)),
    ]
    assert await holders.send_queries(queries) == ["values"] * len(queries)


async def test_envelope_does_not_open_with_a_header_without_its_commitment(holders):
    query = create_query(holders, holders.create_update(0), bytes(16))
    header = dataclasses.replace(MaskedHeader.parse(query.prefix), commitment="").encode()
    query = replace(query, prefix=header + query.prefix[len(header) :])
    assert await holders.send_queries([query]) == ["envelope"]


async def test_credential_has_one_try_at_the_norm_check(holders):
    """An honest client is never refused, and each further try would let a harmful one send more."""
    queries = [
        create_query(holders, holders.create_update(index, subject="same"), bytes(16)) for index in range(4)
    ]
    queries[2] = replace(queries[2], check_digest="0" * 64)
    assert await holders.send_queries(queries[:3]) == ["accepted", "accepted", "values"]
    await holders.restart()
    assert await holders.send_queries([queries[3], queries[0]]) == ["repeated", "accepted"]
