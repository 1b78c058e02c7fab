"""The operator writes the descriptor, so no value in it may weaken what the policy promises."""

import asyncio
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM
from fedlap.aggregation.privacy.noise import compute_max_norm
from fedlap.codec.ring import centre_words
from fedlap.key_holder.mask_sums import Mask, add_masks
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.privacy import PrivacyPolicy
from tests.key_holder.service import run_key_holders
from tests.support.masking import UPDATE_RMS, MaskedJob

POLICY = PrivacyPolicy(min_sum_size=2, min_noise=0.1, max_epsilon=8)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        # This deviation overflows int64, and float64 has no low bits at that size.
        ({"clip_level": 1e12, "noise_multiplier": 1e4}, "too large"),
        ({"noise_multiplier": 1e4}, "too large"),
        ({"max_level": 2**23}, "max_level"),
    ],
)
async def test_key_holders_refuse_noise_that_they_cannot_draw(changes, cause):
    async with run_key_holders(POLICY, privacy_epsilon=8) as holders:
        key = await holders.leader.create_key(api.KeyRequest("second"))
        job = MaskedJob(2**20, POLICY, key, "second", privacy_epsilon=8).descriptor
        job = replace(job, masking=replace(job.masking, **changes))
        with pytest.raises(InvalidInputError, match=cause):
            await holders.leader.register_job(api.JobRegistration(encode_message(job)))


async def test_envelope_of_a_descriptor_that_was_not_registered_does_not_open():
    async with run_key_holders() as holders:
        job = holders.job
        registered_scheme = job.scheme
        job.scheme = MaskedScheme(job.descriptor, "ab" * 32)
        other_update = holders.create_update(0)
        job.scheme = registered_scheme
        assert await holders.check_updates([other_update, holders.create_update(1)]) == [
            "envelope",
            "accepted",
        ]


def test_norm_is_clipped_at_a_scale_whose_inverse_overflows_float32():
    job = MaskedJob(2**16)
    job.set_descriptor(replace(job.descriptor, masking=replace(job.masking, scale=1e-60)))
    delta = np.full(2**16, 1e-40 * UPDATE_RMS, np.float32)
    delta[:2] = 0
    payload, contribution = job.encode_update(delta)
    sums = np.zeros(job.scheme.count_sums(2**16), job.scheme.sum_dtype)
    job.scheme.fold_updates(sums, 0, [payload])
    add_masks(sums, 0, [Mask(bytes.fromhex(job.open_envelope(payload).mask_seed), sums.size, "")], -1)
    levels = centre_words(sums, job.masking.ring_bits)[FIRST_VALUE_SUM:].astype(np.float64)
    assert np.linalg.norm(levels) <= compute_max_norm(job.masking, 2**16, contribution.stripe_count)


async def test_sums_of_a_block_that_exceeds_the_memory_are_computed_on_demand(monkeypatch):
    memory_bytes = 16 * 2**20
    async with run_key_holders(POLICY, parameter_count=2**22, privacy_epsilon=8, upload_bits=16) as holders:
        await holders.release_round(await holders.accept_updates(2))
        expected_words = await holders.read_mask_sum()
        assert 2 * expected_words.nbytes >= memory_bytes
        updates = [holders.create_update(index, round_number=2) for index in range(2)]
        monkeypatch.setattr("fedlap.key_holder.workers.pool.read_memory_limit", lambda: memory_bytes)
        await holders.restart()
        tracemalloc.start()
        try:
            await holders.check_updates(updates, 2)
            await holders.wait_for_workers()
            for _ in range(2):
                assert np.array_equal(await holders.read_mask_sum(), expected_words)
            await asyncio.sleep(0)
            assert tracemalloc.get_traced_memory()[0] < memory_bytes
        finally:
            tracemalloc.stop()
