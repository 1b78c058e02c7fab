"""The masked scheme from a client's update to the mean, with this test in the key holders' role."""

import zlib

import numpy as np
import pytest
from hypothesis import assume, given, strategies
from msgspec.structs import replace

from fedlap.aggregation.masking.keystream import generate_normals, generate_words
from fedlap.aggregation.masking.masked_format import (
    FIRST_VALUE_SUM,
    HEADER_SIZE_BYTES,
    PREFIX_SIZE_BYTES,
    UPDATE_CHUNK_PARAMETERS,
    InvalidUpdateError,
    MaskedHeader,
)
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.privacy.noise import compute_max_norm, generate_noise
from fedlap.codec.ring import centre_words
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.support.codec_inputs import FUZZ_SETTINGS, mutate_bytes
from tests.support.masking import UPDATE_RMS, MaskedJob

PRODUCTION = {
    "policy": PrivacyPolicy(),
    "clients_per_round": 2000,
    "rounds": 300,
    "block_count": 30,
    "fleet_size": 20_000,
}


def create_deltas(count, size, rms=UPDATE_RMS):
    return (np.random.default_rng(1).standard_normal((count, size)) * rms).astype(np.float32)


def fold_payloads(job, payloads):
    sums = np.zeros(job.scheme.count_sums(job.parameter_count), job.scheme.sum_dtype)
    for start in range(0, sums.size, UPDATE_CHUNK_PARAMETERS):
        job.scheme.fold_updates(sums[start : start + UPDATE_CHUNK_PARAMETERS], start, payloads)
    return sums


def sum_masks(job, payloads):
    sums = fold_payloads(job, [])
    for payload in payloads:
        count, seed = (
            MaskedHeader.parse(payload).sum_count,
            bytes.fromhex(job.open_envelope(payload).mask_seed),
        )
        sums[:count] += generate_words(seed, 0, count, sums.dtype)
    return sums


def read_levels(job, payload):
    levels = centre_words(fold_payloads(job, [payload]) - sum_masks(job, [payload]), job.masking.ring_bits)
    return levels[FIRST_VALUE_SUM:].astype(float)


def release_round(job, updates, round_number=1):
    payloads, contributions = zip(*updates, strict=True)
    masks = sum_masks(job, payloads)
    masks[job.scheme.count_released_sums(round_number, contributions) :] = 0
    masks -= generate_noise(job.descriptor, b"secret", round_number, 0, masks.size).astype(masks.dtype)
    return job.scheme.unmask_round(round_number, contributions, fold_payloads(job, payloads), masks)


_FIXED_DIVISOR = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="clipping and the fixed divisor shorten the step"
)


@pytest.mark.parametrize("epsilon", ["inf", pytest.param(8, marks=_FIXED_DIVISOR)])
def test_mean_without_its_noise_meets_the_main_jobs_limit_with_slow_clients(epsilon):
    """The limit on aggregation_error in benchmarks/goals.toml. Half of the clients send half the stripes."""
    job = MaskedJob(2**12, clients_per_round=400, privacy_epsilon=epsilon)
    common, *own_parts = create_deltas(401, 2**12)
    deltas = (common + 2.5 * np.array(own_parts)) / np.float32(np.hypot(1, 2.5))
    widths = 200 * [job.masking.max_stripes, job.masking.max_stripes // 2]
    mean, noise = (
        release_round(
            job,
            [
                job.encode_update(factor * delta, width=width)
                for delta, width in zip(deltas, widths, strict=True)
            ],
        ).mean
        for factor in (1, 0)
    )
    error = mean - noise - job.trained.gather(deltas.mean(axis=0))
    assert np.sqrt(np.mean(error**2)) < 0.06 * UPDATE_RMS


@pytest.mark.parametrize("ring_bits", [12, 16, 20, 24, 32])
@pytest.mark.parametrize("parameter_count", [100, 65_536, 270_001])
def test_mean_of_each_stripe_is_that_of_its_senders(ring_bits, parameter_count):
    job = MaskedJob(parameter_count, clients_per_round=16, upload_bits=4)
    job.set_descriptor(replace(job.descriptor, masking=replace(job.masking, ring_bits=ring_bits)))
    deltas, widths = create_deltas(16, parameter_count), np.resize(job.scheme.widths, 16)
    updates = [job.encode_update(delta, i, width=int(widths[i])) for i, delta in enumerate(deltas)]
    runs = job.trained.list_indices(0, parameter_count) // 64
    is_sent = (159 * runs + runs // 256) % 256 < widths[:, None]
    expected = np.mean([job.trained.gather(delta) for delta in deltas], 0, where=is_sent)
    assert np.sqrt(np.mean((release_round(job, updates).mean - expected) ** 2)) < 0.35 * job.masking.scale


def test_stripe_below_the_minimum_sum_size_gets_its_noise_and_no_update():
    job = MaskedJob(2**15, PrivacyPolicy(), clients_per_round=100, upload_bits=4)
    ones, zeros, (widest, *_, narrowest) = (
        np.ones(2**15, np.float32),
        np.zeros(2**15, np.float32),
        job.scheme.widths,
    )
    means = [
        release_round(
            job, [job.encode_update(delta, i, width=widest if i else narrowest) for i in range(100)]
        ).mean
        for delta in (ones, zeros)
    ]
    signal = job.trained.arrange_for_upload(means[0] - means[1], widest)
    released, withheld = np.split(signal, [job.trained.count_words(narrowest)])
    assert released == pytest.approx(job.masking.clip_level * job.masking.scale, rel=0.1)
    assert not withheld.any() and np.count_nonzero(means[1]) > 0.99 * means[1].size


def test_check_words_detect_the_mask_of_another_envelope_of_the_same_client():
    job = MaskedJob(clients_per_round=2)
    deltas = create_deltas(2, job.parameter_count)
    payloads, contributions = zip(
        *(job.encode_update(delta, i) for i, delta in enumerate(deltas)), strict=True
    )
    masks = sum_masks(job, [payloads[0], job.encode_update(deltas[1], 1)[0]])
    with pytest.raises(IntegrityError):
        job.scheme.unmask_round(1, contributions, fold_payloads(job, payloads), masks)


@pytest.mark.parametrize(
    ("rms_factor", "epsilon"), [(1.24, None), (1.25, None), (100, None), (1e30, None), (1e-20, 8), (1e30, 8)]
)
def test_norm_is_bounded_after_rounding_and_the_direction_is_kept(rms_factor, epsilon):
    job = MaskedJob(2048, clients_per_round=2, privacy_epsilon=epsilon)
    delta = create_deltas(1, job.parameter_count, rms_factor * UPDATE_RMS)[0]
    values = job.trained.arrange_for_upload(job.trained.gather(delta), job.masking.max_stripes).astype(float)
    for _ in range(20):
        levels = read_levels(job, job.encode_update(delta)[0])
        assert (
            0.9
            < np.linalg.norm(levels) / compute_max_norm(job.masking, delta.size, job.masking.max_stripes)
            <= 1
        )
        assert np.corrcoef(levels, values)[0, 1] > 0.98


def test_rounding_is_unbiased_for_values_far_below_one_level():
    job = MaskedJob(2**18, clients_per_round=2)
    payload, _ = job.encode_update(np.full(2**18, -0.05 * job.masking.scale, np.float32))
    assert read_levels(job, payload).mean() == pytest.approx(-0.05, abs=0.003)


def test_update_of_zeros_is_incompressible_and_never_repeats():
    job = MaskedJob()
    first, second = (job.encode_update(np.zeros(job.parameter_count, np.float32))[0] for _ in range(2))
    assert len(zlib.compress((first + second)[64:])) > 2 * len(first) - 128


def test_envelope_opens_only_with_its_header_and_job():
    job = MaskedJob()
    payload, _ = job.encode_update(np.zeros(job.parameter_count, np.float32), credential="c")
    assert job.open_envelope(payload).credential == "c"
    with pytest.raises(InvalidInputError):
        MaskedJob(seed=2).open_envelope(payload)
    for offset in range(HEADER_SIZE_BYTES):
        with pytest.raises(InvalidInputError):
            job.open_envelope(payload[:offset] + bytes([payload[offset] ^ 1]) + payload[offset + 1 :])


def test_neither_header_nor_envelope_depends_on_the_examples_or_the_losses():
    job, zeros = MaskedJob(**PRODUCTION), np.zeros(70_000, np.float32)
    first, second = (
        job.encode_update(
            zeros, step_count=count, weight=count, statistics=ClientStatistics(train_loss=loss)
        )[0]
        for count, loss in ((3, None), (17, 2.0))
    )
    # The commitment is a digest of masked words.
    assert first[:56] == second[:56]
    for payload in (first, second):
        header = MaskedHeader.parse(payload)
        assert header.commitment == hash_update(payload).commitment
    assert replace(job.open_envelope(first), mask_seed="", set_digest="") == replace(
        job.open_envelope(second), mask_seed="", set_digest=""
    )


@pytest.mark.parametrize(
    ("offset", "value", "reason"),
    [
        *[
            (0, 0, "format"),
            (4, 6, "format"),
            (5, 32, "format"),
            (6, 3, "size"),
            (7, 1, "size"),
            (8, 0, "size"),
        ],
        *[(12, 0, "weight"), (12, 17, "weight"), (16, 2, "base"), (20, 1, "weight"), (30, 0, "base")],
    ],
)
def test_validator_names_the_reason(offset, value, reason):
    job = MaskedJob()
    payload, _ = job.encode_update(np.zeros(job.parameter_count, np.float32))
    payload[offset] = value
    validator = job.scheme.create_validator(job.create_metadata().terms, len(payload))
    with pytest.raises(InvalidUpdateError) as error:
        for start in range(0, len(payload), 50):
            validator.feed(payload[start : start + 50])
    assert error.value.reason == reason


FUZZED_JOB = MaskedJob(300)
FUZZED_PAYLOAD = bytes(FUZZED_JOB.encode_update(np.zeros(300, np.float32))[0])


@FUZZ_SETTINGS
@given(mutate_bytes(FUZZED_PAYLOAD), strategies.integers(1, 2000))
def test_fuzzed_update_is_refused_for_any_split(payload, piece_size):
    assume(payload != FUZZED_PAYLOAD)
    try:
        validator = FUZZED_JOB.scheme.create_validator(FUZZED_JOB.create_metadata().terms, len(payload))
        for start in range(0, len(payload), piece_size):
            validator.feed(payload[start : start + piece_size])
        validator.create_contribution("client", hash_update(payload))
        assert not FUZZED_JOB.is_accepted(payload)
    except InvalidInputError:
        pass


@pytest.mark.parametrize(
    ("epsilon", "norm_factor"), [(8, 2**16 + 1), (8, 2**32 - 1), ("inf", 0), ("inf", 2**16 - 1)]
)
def test_norm_factor_outside_its_range_is_refused(epsilon, norm_factor):
    job = MaskedJob(3000, privacy_epsilon=epsilon)
    payload, _ = job.encode_update(np.zeros(3000, np.float32))
    payload[20:24] = norm_factor.to_bytes(4, "little")
    with pytest.raises(InvalidUpdateError, match="norm_factor"):
        job.scheme.create_validator(job.create_metadata().terms, len(payload)).feed(payload)


@pytest.mark.parametrize("epsilon", [8, "inf"])
@pytest.mark.parametrize("extent", [slice(56, 88), slice(856, 888), slice(-6944, -6912)], ids=str)
def test_update_whose_words_differ_from_its_commitment_is_refused(epsilon, extent):
    job = MaskedJob(3000, privacy_epsilon=epsilon)
    payload, _ = job.encode_update(np.zeros(3000, np.float32))
    payload[extent] = bytes(32)
    validator = job.scheme.create_validator(job.create_metadata().terms, len(payload))
    validator.feed(payload)
    with pytest.raises(InvalidUpdateError, match="commitment"):
        validator.create_contribution("client", hash_update(payload))


@pytest.mark.parametrize("size", [2, 1000])
def test_fold_refuses_a_truncated_payload_or_an_odd_number_of_sums_and_changes_no_sum(size):
    sums = np.zeros(size, FUZZED_JOB.scheme.sum_dtype)
    with pytest.raises(ValueError, match="do not cover"):
        FUZZED_JOB.scheme.fold_updates(sums, 0, [FUZZED_PAYLOAD[: PREFIX_SIZE_BYTES + 1]])
    with pytest.raises(ValueError, match="in pairs"):
        FUZZED_JOB.scheme.fold_updates(sums[:1], 0, [FUZZED_PAYLOAD])
    assert not sums.any()


def test_update_without_its_proof_is_refused():
    job = MaskedJob(3000)
    payload = job.encode_update(np.zeros(3000, np.float32))[0][:-6912]
    with pytest.raises(InvalidUpdateError) as error:
        job.scheme.create_validator(job.create_metadata().terms, len(payload)).feed(payload)
    assert error.value.reason == "size"


def test_one_huge_value_cannot_move_the_mean_beyond_the_value_limit():
    job = MaskedJob()
    payloads, contributions = zip(
        *(job.encode_update(np.zeros(70_000, np.float32), i) for i in range(2)), strict=True
    )
    sums = fold_payloads(job, payloads)
    sums[FIRST_VALUE_SUM : FIRST_VALUE_SUM + 1] += 2 ** (job.masking.ring_bits - 1) - 1
    mean = job.scheme.unmask_round(1, contributions, sums, sum_masks(job, payloads)).mean
    assert mean.max() == pytest.approx(job.masking.max_level * job.masking.scale)


def test_huge_value_of_a_private_job_stays_within_the_tails_of_the_noise():
    """At seven deviations, a few huge values undo half of a job's gain."""
    job = MaskedJob(2**20, privacy_epsilon=8, **PRODUCTION)
    payload, contribution = job.encode_update(np.zeros(2**20, np.float32))
    sums, masks = fold_payloads(job, 100 * [payload]), sum_masks(job, 100 * [payload])
    noise = generate_noise(job.descriptor, b"secret", 31, 0, masks.size)
    sums[FIRST_VALUE_SUM : FIRST_VALUE_SUM + 1] += 2 ** (job.masking.ring_bits - 2)
    mean = job.scheme.unmask_round(31, 100 * [contribution], sums, masks - noise.astype(masks.dtype)).mean
    levels = job.trained.arrange_for_upload(mean, job.masking.max_stripes) * job.descriptor.sum_divisor
    levels, noise = levels / job.masking.scale, noise[FIRST_VALUE_SUM:]
    assert 2.9 < levels[0] / noise.std() < 3.1
    # The next pass cannot cancel what the clamp removes from the noise.
    assert np.var(levels[1:] - noise[1:]) < 1e-3 * noise.var()


def test_noise_is_gaussian_and_independent_of_the_range():
    noise = 1000 * generate_normals(bytes(16), 0, 10**6)
    assert np.array_equal(1000 * generate_normals(bytes(16), 500, 100), noise[500:600])
    assert noise.std() == pytest.approx(1000, rel=0.005)
    assert np.mean(np.abs(noise) > 3000) == pytest.approx(0.0027, rel=0.1)
    assert abs(np.corrcoef(noise[::2], noise[1::2])[0, 1]) < 0.005
