"""The losses in a masked sum, from the clients' values to their means."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.self_pause import plan_job
from fedlap.aggregation.loss_decoding import decode_losses, estimate_loss_error
from fedlap.aggregation.masked import MaskedScheme
from fedlap.aggregation.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.aggregation.range_check import compute_max_statistics_norm
from fedlap.aggregation.statistics import compute_statistics_deviation, dither_losses, encode_losses
from fedlap.codec.ring import centre_words
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.losses import MeasuredLoss
from tests.aggregation.test_masked import PRODUCTION, release_round
from tests.support.masking import MaskedJob

PRIVATE_JOB = MaskedJob(10**8, **PRODUCTION)


def release_losses(job, losses, round_number=1):
    zeros = np.zeros(job.parameter_count, np.float32)
    updates = [
        job.encode_update(zeros, index, round_number=round_number, train_loss=loss, held_out_loss=loss)
        for index, loss in enumerate(losses)
    ]
    return release_round(job, updates, round_number)[1:]


def sum_words(masking, client_losses):
    generator = np.random.default_rng(0)
    return sum(
        encode_losses(masking, dither_losses(masking, losses, generator.random(len(losses))))
        for losses in client_losses
    )


def decode_with_noise(masking, levels, update_count, loss_count, sample_count=300):
    """Return the training loss under `sample_count` draws of the noise."""
    deviation = compute_statistics_deviation(masking)
    noises = np.rint(np.random.default_rng(1).normal(0, deviation, (sample_count, levels.size))).astype(int)
    return [decode_losses(masking, levels + noise, update_count, loss_count)[0] for noise in noises]


@pytest.mark.parametrize("clients_per_round", [2, 300, 50_000])
@pytest.mark.parametrize(
    "losses",
    [
        (1, 4),
        (0.5, 6),
        (3, 12),
        (0.1, 1.9),
        (1, 30),
        (5000, 400_000),
        (1e-4, 3e-4),
        (-3, 1),
        (0, 0),
        (1, 1, 9e5),
    ],
)
def test_loss_without_noise_is_the_mean(clients_per_round, losses):
    job = MaskedJob(100, clients_per_round=clients_per_round)
    train_loss, held_out_loss = release_losses(job, losses)
    assert train_loss.value == held_out_loss.value == pytest.approx(np.mean(losses), abs=1e-7)
    assert release_losses(job, losses, round_number=2)[0].value == train_loss.value


def test_mean_omits_missing_and_diverged_losses_and_needs_two_clients():
    job = MaskedJob(100, clients_per_round=5)
    loss = release_losses(job, [1.0, None, math.nan, 2.0, math.inf])[0]
    assert (loss.value, loss.detail.diverged_count, loss.detail.has_diverged) == (1.5, 2, False)
    assert release_losses(job, [1.0, None, None])[0] == MeasuredLoss()
    assert release_losses(job, [1.0, math.nan, math.nan])[0].detail.has_diverged


def test_only_an_evaluation_round_has_a_held_out_loss():
    job = MaskedJob(100, clients_per_round=2, rounds=12, local_steps=20)
    losses = {number: release_losses(job, [2.0, 2.0], number)[1].value for number in range(1, 13)}
    assert [number for number, loss in losses.items() if loss is not None] == [1, 6, 11]


def test_one_outlier_is_in_the_mean_and_not_in_the_inlier_mean():
    loss = release_losses(MaskedJob(100), [2.0] * 39 + [1e6])[0]
    assert (loss.value, loss.detail.inlier_mean) == (pytest.approx(25001.95), 2.0)


@pytest.mark.parametrize("cohort_size", [2, 100, 2000, 20_000])
def test_words_stay_within_the_sensitivity_and_the_value_limit(cohort_size):
    masking = MaskedJob(10**6, clients_per_round=cohort_size, privacy_epsilon=8).masking
    values = [None, math.nan, -math.inf, -1e308, 1e308, 0, 0.1, 2.5, 6, 6.1, 13, 1e3]
    for losses in [*((value,) for value in values), *((a, b) for a in values for b in values)]:
        words = sum_words(masking, [losses])
        assert np.abs(words).max() <= masking.max_level
        assert words @ words <= 32 * masking.max_level**2


@pytest.mark.parametrize("loss_count", [1, 2])
@pytest.mark.parametrize(
    "losses", [(0.3,), (2.3,), (5.0,), (7.0,), (40.0,), (5000.0,), (1.0, 4.0), (1.0, 30.0), (4.0, None, None)]
)
def test_loss_under_the_default_noise_is_the_mean_and_has_its_stated_error(losses, loss_count):
    masking, mean = PRIVATE_JOB.masking, np.mean([loss for loss in losses if loss is not None])
    levels = sum_words(masking, [(losses[index % len(losses)],) * loss_count for index in range(2000)])
    results = decode_with_noise(masking, levels, 2000, loss_count)
    error = np.median([result.detail.error for result in results])
    assert np.mean([result.value for result in results]) == pytest.approx(mean, abs=error / 2)
    scores = [(result.value - mean) / result.detail.error for result in results]
    assert np.std(scores) == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize("loss_count", [1, 2])
@pytest.mark.parametrize(("loss", "max_relative_error"), [(1.0, 0.16), (2.3, 0.06), (5.0, 0.06)])
def test_default_noise_leaves_a_small_relative_error(loss, max_relative_error, loss_count):
    levels = sum_words(PRIVATE_JOB.masking, [(loss,) * loss_count] * 2000)
    values = [result.value for result in decode_with_noise(PRIVATE_JOB.masking, levels, 2000, loss_count)]
    assert np.mean(values) == pytest.approx(loss, rel=0.02)
    assert np.std(values) < max_relative_error * loss


@pytest.mark.parametrize(("local_steps", "expected_share"), [(100, 0.5), (50, 2 / 3), (20, 0.8), (1, 0.8)])
def test_a_small_private_cohort_favours_the_rarer_held_out_loss(local_steps, expected_share):
    settings = PRODUCTION | {"clients_per_round": 300, "fleet_size": 3000, "local_steps": local_steps}
    masking = MaskedJob(10**6, **settings).masking
    train_loss, held_out_loss = decode_losses(masking, sum_words(masking, [(2.0, 4.0)] * 300), 300, 2)
    assert (train_loss.value, held_out_loss.value) == pytest.approx((2.0, 4.0), abs=0.05)
    precisions = [loss.detail.bin_error**-2 for loss in (train_loss, held_out_loss)]
    assert precisions[1] / sum(precisions) == pytest.approx(expected_share, abs=0.03)


def test_a_guarantee_without_held_out_share_keeps_its_encoding():
    assert b"held_out_share" not in encode_message(PRIVATE_JOB.descriptor)


def test_error_of_the_job_is_that_of_a_typical_training_loss():
    masking = PRIVATE_JOB.masking
    results = decode_with_noise(masking, sum_words(masking, [(2.5,)] * 2000), 2000, 1)
    error = estimate_loss_error(PRIVATE_JOB.descriptor)
    assert np.std([result.value for result in results]) == pytest.approx(error, rel=0.15)
    assert error < 0.09


def test_noise_shows_a_diverged_majority_and_rarely_a_loss_that_nobody_sent():
    masking = PRIVATE_JOB.masking
    levels = sum_words(masking, [(math.nan,)] * 1200 + [(2.5,)] * 800)
    results = decode_with_noise(masking, levels, 2000, 1)
    assert all(1000 < result.detail.diverged_count < 1400 for result in results)
    assert np.mean([result.value for result in results]) == pytest.approx(2.5, abs=0.1)
    results = decode_with_noise(masking, 0 * levels, 2000, 1)
    estimates = [(value, replace(detail, bins=(), bin_error=0.0)) for value, detail in results]
    assert sum(estimate != MeasuredLoss() for estimate in estimates) <= 3


def test_words_that_cancel_in_the_range_check_leave_the_loss_of_the_others():
    levels = sum_words(PRIVATE_JOB.masking, [(2.3,)] * 2000)
    levels[[0, 1]] -= 2 ** (PRIVATE_JOB.masking.ring_bits - 1)
    assert decode_losses(PRIVATE_JOB.masking, levels, 2000, 1)[0].value == pytest.approx(2.3, abs=0.2)


@pytest.mark.parametrize(
    ("cohort_size", "loss_count"), [(100, 1), (100, 2), (2000, 1), (2000, 2), (20_000, 1)]
)
def test_any_words_of_half_the_ring_change_no_noisy_loss(cohort_size, loss_count):
    masking, generator = plan_job(cohort_size, True).masking, np.random.default_rng(0)
    levels = cohort_size * encode_losses(masking, (2.3, 4.0)[:loss_count])
    expected = decode_losses(masking, levels, cohort_size, loss_count)
    for loss, expected_loss in zip(expected[:loss_count], (2.3, 4.0), strict=False):
        assert loss.detail.bins[:2] == pytest.approx(
            cohort_size * np.array([1 - expected_loss / 6, expected_loss / 6]), abs=cohort_size * 0.5 / 6
        )
        # At 100 clients, held_out_share leaves an evaluation round's training loss too noisy for a value.
        if (cohort_size, loss_count, expected_loss) != (100, 2, 2.3):
            assert loss.value == pytest.approx(expected_loss, abs=0.5)
    levels += 2 ** (masking.ring_bits - 1) * generator.integers(2, size=levels.size)
    levels = centre_words(levels.astype(np.uint32), masking.ring_bits).astype(np.int64)
    assert decode_losses(masking, levels, cohort_size, loss_count) == expected


@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize("loss_count", [1, 2])
@pytest.mark.parametrize("indices", [[0, 1], [2, 7], [0, 32], [4, 10, 33, 62]])
def test_a_few_words_of_any_size_leave_both_losses(has_noise, loss_count, indices):
    masking, losses = plan_job(2000, has_noise).masking, (2.3, 4.0)[:loss_count]
    levels = sum_words(masking, [losses] * 2000)
    levels[indices] -= 2**masking.ring_bits // 5
    results = decode_losses(masking, levels, 2000, loss_count)[:loss_count]
    assert [result.value for result in results] == pytest.approx(losses, abs=0.2)


@pytest.mark.parametrize(("cohort_size", "has_noise"), [(120, False), (2000, False), (1400, True)])
@pytest.mark.parametrize("seed", range(4))
def test_random_words_at_the_range_limit_leave_the_loss_of_the_others(cohort_size, has_noise, seed):
    masking, words = plan_job(cohort_size, has_noise).masking, np.random.default_rng(seed).normal(size=64)
    words *= compute_max_statistics_norm(masking) / np.linalg.norm(words)
    levels = sum_words(masking, [(2.3,)] * (cohort_size - 1)) + np.rint(words).astype(int)
    results = decode_with_noise(masking, levels, cohort_size, 1, 20)
    assert None not in [result.value for result in results]
    assert np.median([result.value for result in results]) == pytest.approx(2.3, abs=0.3)


@pytest.mark.parametrize(("format_version", "expected_loss"), [(3, None), (4, pytest.approx(2.3, abs=0.05))])
def test_only_a_job_that_gets_no_words_of_release_0_3_0_recovers_a_loss(format_version, expected_loss):
    job = MaskedJob(100, clients_per_round=120)
    job.descriptor = replace(job.descriptor, format_version=format_version)
    scheme, masking = MaskedScheme(job.descriptor, "0" * 64), job.masking
    sums = np.zeros(scheme.count_sums(job.parameter_count), scheme.sum_dtype)
    sums[FIRST_STATISTICS_SUM:FIRST_VALUE_SUM] = sum_words(masking, [(2.3,)] * 120).astype(sums.dtype)
    sums[FIRST_STATISTICS_SUM + 2] += 1
    contribution = job.encode_update(np.zeros(job.parameter_count, np.float32))[1]
    assert scheme.unmask_round(2, [contribution] * 120, sums, 0 * sums).train_loss.value == expected_loss


def test_forged_digits_in_a_large_cohort_leave_the_mean_of_the_bins_with_an_error():
    masking = plan_job(2000, False).masking
    levels = sum_words(masking, [(2.3,)] * 2000)
    levels[21] += 1
    loss = decode_losses(masking, levels, 2000, 1)[0]
    assert loss.value == pytest.approx(2.3, abs=0.05)
    assert 0 < loss.detail.error < 0.1


def test_forged_digits_give_no_loss():
    masking = MaskedJob().masking
    levels = sum_words(masking, [(2.3,)] * 40)
    levels[21] += 1
    assert decode_losses(masking, levels, 40, 1)[0] == MeasuredLoss()
