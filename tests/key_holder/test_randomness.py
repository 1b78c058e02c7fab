"""No mask, blinding value or noise is missing, repeated, or derivable by the party that it hides from."""

from concurrent.futures import Future
from types import SimpleNamespace

import numpy as np
import pytest

from fedlap.aggregation.envelope import EnvelopeContent
from fedlap.aggregation.keystream import generate_normals
from fedlap.aggregation.masked_format import BLINDING_WORD_COUNT, MaskedHeader
from fedlap.aggregation.range_check import sample_mask
from fedlap.client.compute.learner import _TrainedRound
from fedlap.key_holder.mask_sums import SEGMENT_SIZE, create_segments
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.privacy import PrivacyPolicy
from tests.key_holder.service import run_key_holders
from tests.support.masking import MaskedJob, create_range_query

NOISY_POLICY = PrivacyPolicy(min_sum_size=2)


async def test_learner_masks_the_same_update_with_a_new_seed():
    job = MaskedJob(3000)
    plan = SimpleNamespace(scheme=job.scheme, metadata=job.create_metadata())
    trained_round = _TrainedRound(1, 1, None, True, np.zeros(3000, np.float32), plan, Future())
    payloads = [await trained_round.encode_update(plan.metadata) for _ in range(2)]
    assert len({job.open_envelope(payload.data).mask_seed for payload in payloads}) == 2


@pytest.mark.parametrize("epsilon", ["inf", 8])
def test_range_sums_have_blinding_that_follows_the_noise_and_that_the_mask_seed_does_not_give(epsilon):
    job = MaskedJob(3000, privacy_epsilon=epsilon)
    factor = 1.5 if epsilon == "inf" else 3 * job.masking.noise_multiplier
    deviation, blinding, derived_blinding = factor * np.sqrt(2048 / 3) * job.masking.clip_level, [], []
    for _ in range(100):
        payload, contribution = job.encode_update(np.zeros(3000, np.float32))
        seed = bytes.fromhex(job.open_envelope(payload).mask_seed)
        query = create_range_query(payload, contribution.digest)
        blinding.extend(sample_mask(MaskedHeader.parse(payload), query.seed, seed).unmask_query(query)[0])
        derived_blinding.extend(generate_normals(seed, 0, BLINDING_WORD_COUNT))
    assert np.std(blinding) == pytest.approx(deviation, rel=0.1)
    assert abs(np.corrcoef(blinding, derived_blinding)[0, 1]) < 0.15


def test_each_segment_has_its_own_noise():
    job = MaskedJob(4 * SEGMENT_SIZE, NOISY_POLICY, upload_bits=16)
    first, second, *_ = create_segments(job.descriptor, 1, bytes(16))
    first_noise, second_noise = (item.read_sums(frozenset(), 0) for item in (first, second))
    assert np.mean(first_noise == second_noise) < 0.01


async def release_noise(holders, round_number):
    updates = await holders.accept_updates(2, round_number, delta=np.zeros(3000, np.float32))
    return await holders.compute_mean(updates, round_number)


async def test_noise_is_independent_between_blocks_and_cancels_over_a_block_s_passes_and_restarts():
    async with run_key_holders(NOISY_POLICY, rounds=20, fleet_size=80) as holders:
        noises = []
        for round_number in (1, 2, 3):
            noises.append(await release_noise(holders, round_number))
            await holders.restart()
        correlation = holders.job.descriptor.guarantee.noise_correlation
    expected = -correlation / (1 + correlation**2) ** 0.5
    assert expected < -0.3
    assert np.corrcoef(noises)[0, 1:] == pytest.approx([0, expected], abs=0.1)


async def test_old_copy_of_the_record_repeats_a_round_s_noise_and_gives_it_to_no_other_descriptor():
    async with run_key_holders(NOISY_POLICY) as holders:
        await holders.leader.create_key(api.KeyRequest("second"))
        old_record, noises = (holders.record.payload, dict(holders.record.blobs)), []
        for name in ("a", "a", "b"):
            holders.record.payload, holders.record.blobs = old_record[0], dict(old_record[1])
            await holders.restart()
            await holders.start_job("second", name=name)
            noises.append(await release_noise(holders, 1))
    assert np.array_equal(noises[0], noises[1])
    assert abs(np.corrcoef(noises)[0, 2]) < 0.1


async def test_record_and_envelopes_hold_no_loss():
    async with run_key_holders(NOISY_POLICY) as holders:
        updates = await holders.accept_updates(2, train_loss=2.34375, held_out_loss=3.15625)
        await holders.release_round(updates)
        stored = holders.record.payload + b"".join(holders.record.blobs.values())
    assert b"mask_seed" in stored and b"loss" not in stored and b"34375" not in stored
    assert EnvelopeContent.__struct_fields__ == ("mask_seed", "credential")
