"""No mask or noise is missing, repeated, or derivable by the party that it hides from."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedlap.aggregation.masking.envelope import EnvelopeContent
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.client.compute.round_output import RoundOutput
from fedlap.key_holder.mask_sums import NOISE_SEGMENT_SIZE, PartialSum, list_noise_segments
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.key_holder.service import run_key_holders
from tests.support.masking import MaskedJob

NOISY_POLICY = PrivacyPolicy(min_sum_size=2)
ZEROS = np.zeros(3000, np.float32)


async def test_learner_masks_the_same_update_with_a_new_seed():
    job = MaskedJob(3000)
    plan = SimpleNamespace(scheme=job.scheme, metadata=job.create_metadata())
    trained_round = RoundOutput(plan, delta=np.zeros(3000, np.float32))
    payloads = [await trained_round.encode_update(plan.metadata) for _ in range(2)]
    assert len({job.open_envelope(payload.data).mask_seed for payload in payloads}) == 2


def test_each_segment_has_its_own_noise():
    job = MaskedJob(4 * NOISE_SEGMENT_SIZE, NOISY_POLICY, upload_bits=16)
    segments = set(list_noise_segments(size := 2 * NOISE_SEGMENT_SIZE))
    noise = PartialSum(job.descriptor, 1, bytes(16), 0).compute_sums(segments, 0, size)
    first_noise, second_noise = np.split(noise, 2)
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


@pytest.mark.parametrize("is_round_open", [False, True])
async def test_round_that_an_old_copy_of_the_record_releases_again_has_independent_noise(is_round_open):
    async with run_key_holders(NOISY_POLICY) as holders:
        if is_round_open:
            await holders.accept_updates(2)
        payload, blobs, noises = holders.record.payload, dict(holders.record.blobs), []
        for _ in range(2):
            holders.record.payload, holders.record.blobs = payload, dict(blobs)
            await holders.restart()
            noises.append(await release_noise(holders, 1))
    assert abs(np.corrcoef(noises)[0, 1]) < 0.1


async def test_two_jobs_of_one_term_have_independent_noise():
    async with run_key_holders(NOISY_POLICY) as holders:
        first_noise = await release_noise(holders, 1)
        await holders.leader.end_jobs(api.EndRequest((holders.job.masking.envelope_key,)))
        await holders.start_job()
        assert abs(np.corrcoef(first_noise, await release_noise(holders, 1))[0, 1]) < 0.1


@pytest.mark.parametrize("block_count", [1, 2])
@pytest.mark.parametrize("restart_interval", [1, 3])
async def test_released_round_keeps_its_noise_in_later_terms_and_the_next_pass_cancels_its_draws(
    block_count, restart_interval
):
    settings = {"rounds": 20, "fleet_size": 80, "block_count": block_count, "overlap": block_count > 1}
    secrets = {}
    async with run_key_holders(NOISY_POLICY, **settings) as holders:
        for number in range(1, 8):
            updates = [
                holders.create_update(index, ZEROS, f"client-{number}-{index}", round_number=number)
                for index in range(2)
            ]
            await holders.check_updates(updates, number)
            await holders.release_round(updates, number)
            # The sums of the next round are built ahead of its release.
            await holders.check_updates(
                [holders.create_update(9 + number, round_number=number + 1)], number + 1
            )
            await holders.wait_for_workers()
            words = await holders.read_mask_sum(round_number=number)
            if number % restart_interval == 0:
                await holders.restart()
            assert np.array_equal(words, await holders.read_mask_sum(round_number=number))
            recorded = holders.leader.store.state.jobs["job"].draw_secrets
            assert len(recorded) <= block_count + 1
            secrets = recorded | secrets
            assert_noise_follows_secret(holders, updates, words, secrets, number)
    assert len(set(secrets.values())) == len(secrets)


def assert_noise_follows_secret(holders, updates, words, secret, round_number):
    """`updates` are zero, so their unmasked sum is the noise."""
    noise = generate_noise(holders.job.descriptor, secret, round_number, 0, words.size)
    levels = (holders.fold_updates(updates).astype(np.int64) - words - noise)[FIRST_VALUE_SUM:]
    assert noise[FIRST_VALUE_SUM:].any() and not (levels % 2**holders.job.masking.ring_bits).any()


async def test_record_and_envelopes_hold_no_loss():
    async with run_key_holders(NOISY_POLICY) as holders:
        updates = await holders.accept_updates(2, statistics=ClientStatistics(train_loss=2.34375))
        await holders.release_round(updates)
        stored = holders.record.payload + b"".join(holders.record.blobs.values())
    assert b"mask_seed" in stored and b"loss" not in stored and b"34375" not in stored
    assert EnvelopeContent.__struct_fields__ == ("mask_seed", "credential", "set_digest")
