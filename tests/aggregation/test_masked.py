"""The masked scheme from a client's update to the mean, with this test in the key holders' role."""

import zlib

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.parties import encode_unchecked_words
from fedlap.aggregation.evaluation.statistics import SET_WORD_COUNT
from fedlap.aggregation.masking.keystream import generate_normals, generate_words, sample_words
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_SUM,
    HEADER_SIZE_BYTES,
    PREFIX_SIZE_BYTES,
    MaskedHeader,
)
from fedlap.aggregation.masking.range_check import RangeSampler, sample_mask
from fedlap.aggregation.privacy.noise import compute_max_norm, generate_noise
from fedlap.aggregation.schemes.update_hash import hash_update
from fedlap.codec.ring import centre_words, gather_words
from fedlap.codec.update import UPDATE_CHUNK_PARAMETERS, InvalidUpdateError
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.support.masking import UPDATE_RMS, MaskedJob, create_range_query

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
        sums[:count] += generate_words(seed, BLINDING_WORD_COUNT, count, sums.dtype)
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
        *[(0, 0, "format"), (5, 32, "format"), (6, 3, "size"), (7, 1, "size"), (8, 0, "size")],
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


def check_range(job, payload):
    content, query = job.open_envelope(payload), create_range_query(payload, "0" * 64)
    return sample_mask(MaskedHeader.parse(payload), query.seed, content, 0).is_in_range(query, job.masking)


def add_levels(job, payload, levels, first_sum=FIRST_VALUE_SUM):
    """Return `payload` with `levels` added to its first values, as a client that skips the clipping can."""
    header, content, dtype = MaskedHeader.parse(payload), job.open_envelope(payload), job.scheme.sum_dtype
    indices = np.arange(BLINDING_WORD_COUNT + header.sum_count)
    words = gather_words(bytes(payload[PREFIX_SIZE_BYTES:]), indices, header.ring_bits).astype(dtype)
    words -= generate_words(bytes.fromhex(content.mask_seed), 0, indices.size, dtype)
    words[BLINDING_WORD_COUNT + first_sum :][: levels.size] += levels.astype(dtype)
    return encode_unchecked_words(header, content, words, job.masking.envelope_key.public_key, job.digest)


@pytest.mark.parametrize(
    "settings", [{"clients_per_round": 4}, {}, {"clients_per_round": 2000}, PRODUCTION], ids=str
)
def test_range_check_accepts_clipped_updates_and_refuses_harmful_ones(settings):
    job = MaskedJob(2**16, **settings)
    generator, masking = np.random.default_rng(2), job.masking
    statistics = ClientStatistics(train_loss=1.0, loss_difference=9.0)
    for delta in create_deltas(20, 2**16, 10 * UPDATE_RMS):
        assert check_range(job, job.encode_update(delta, round_number=4, statistics=statistics)[0])
    payload, _ = job.encode_update(np.zeros(2**16, np.float32))
    value_count, half_ring = job.trained.count, 2 ** (masking.ring_bits - 1)
    assert check_range(job, add_levels(job, payload, np.ones(value_count)))
    random_levels = generator.integers(0, 2 * half_ring, value_count)
    for levels in (
        random_levels,
        random_levels * (generator.random(value_count) < 0.02),
        np.full(value_count, half_ring),
        np.full(value_count, int(8 * max(1, 2 * masking.noise_multiplier) * masking.clip_level)),
    ):
        assert not check_range(job, add_levels(job, payload, levels))
    assert not check_range(job, add_levels(job, payload, np.ones(1), first_sum=0))
    statistics = generator.integers(0, 2 * half_ring, SET_WORD_COUNT)
    # In a ring of 12 bits, up to 0.5% of the checks accept these few words.
    payloads = (job.encode_update(np.zeros(2**16, np.float32))[0] for _ in range(200))
    forged_payloads = (add_levels(job, item, statistics, FIRST_STATISTICS_SUM) for item in payloads)
    assert sum(check_range(job, item) for item in forged_payloads) < 10


@pytest.mark.parametrize(
    "epsilon",
    [
        "inf",
        pytest.param(
            8,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a harmful client spends the blinding's allowance"
            ),
        ),
    ],
)
@pytest.mark.parametrize("level_count", [6, 13])
def test_range_check_refuses_an_update_of_which_five_in_99_ruin_a_job(epsilon, level_count):
    """benchmarks/privacy/harmful_updates.py ends at over twice the honest loss with five such clients."""
    job = MaskedJob(2**12, clients_per_round=99, rounds=40, fleet_size=990, privacy_epsilon=epsilon)
    payload, _ = job.encode_update(np.zeros(2**12, np.float32))
    header, key = MaskedHeader.parse(payload), job.masking.envelope_key.public_key
    words = np.zeros(BLINDING_WORD_COUNT + header.sum_count, np.int64)
    mean_level = job.masking.clip_level * (job.masking.guarantee.mean_norm if epsilon == 8 else 1)
    words[BLINDING_WORD_COUNT + FIRST_VALUE_SUM :] = level_count * mean_level
    harmful = encode_unchecked_words(header, job.open_envelope(payload), words, key, job.digest)
    assert sum(check_range(job, harmful) for _ in range(40)) < 4


def test_range_check_refuses_a_private_update_with_a_few_huge_values():
    """journal/harmful-clients.md has what 0.1% of a cohort do with such updates."""
    job = MaskedJob(2**18, privacy_epsilon=8, upload_bits=16, fleet_size=400)
    payload, _ = job.encode_update(np.zeros(2**18, np.float32))
    header, key = MaskedHeader.parse(payload), job.masking.envelope_key.public_key
    words = np.zeros(BLINDING_WORD_COUNT + header.sum_count, np.int64)
    words[BLINDING_WORD_COUNT + FIRST_VALUE_SUM :: 2**16] = 2 ** (header.ring_bits - 2)
    # About 0.6% pass. The checks of one commitment are not independent, so each update has its own mask.
    contents = (replace(job.open_envelope(payload), mask_seed=f"{index:032x}") for index in range(200))
    harmful_payloads = (encode_unchecked_words(header, item, words, key, job.digest) for item in contents)
    assert sum(check_range(job, item) for item in harmful_payloads) < 10


@pytest.mark.parametrize("settings", [{"clients_per_round": 4}, {"privacy_epsilon": 8}, {}], ids=str)
def test_range_query_is_the_same_however_the_payload_is_split(settings, monkeypatch):
    monkeypatch.setattr("secrets.token_bytes", bytes)
    for parameter_count in (100, 300_000):
        job, sampler = MaskedJob(parameter_count, **settings), RangeSampler(bytes(32))
        payload, contribution = job.encode_update(create_deltas(1, parameter_count, UPDATE_RMS)[0])
        offsets = np.sort(np.random.default_rng(1).integers(0, len(payload), 500))
        for piece in np.split(np.frombuffer(payload, np.uint8), offsets):
            sampler.feed(piece)
        assert sampler.create_query(contribution.digest) == create_range_query(payload, contribution.digest)


def test_harm_in_one_part_of_an_update_reaches_every_sum():
    job = MaskedJob(2**18)
    payload, _ = job.encode_update(np.zeros(2**18, np.float32))
    indices = np.arange(job.trained.count)
    levels = np.random.default_rng(1).integers(0, 2**job.masking.ring_bits, indices.size)
    for is_harmful in (indices < indices.size // 64, indices // 3 % 32 == 0):
        assert not check_range(job, add_levels(job, payload, levels * is_harmful))


def test_one_unsampled_value_cannot_move_the_mean_beyond_the_value_limit():
    job = MaskedJob()
    payloads, contributions = zip(
        *(job.encode_update(np.zeros(70_000, np.float32), i) for i in range(2)), strict=True
    )
    sums = fold_payloads(job, payloads)
    sums[FIRST_VALUE_SUM] += 2 ** (job.masking.ring_bits - 1) - 1
    mean = job.scheme.unmask_round(1, contributions, sums, sum_masks(job, payloads)).mean
    assert mean.max() == pytest.approx(job.masking.max_level * job.masking.scale)


def test_unsampled_value_of_a_private_job_stays_within_the_tails_of_the_noise():
    """At seven deviations, one client's unsampled words undo half of a job's gain."""
    job = MaskedJob(2**20, privacy_epsilon=8, **PRODUCTION)
    payload, contribution = job.encode_update(np.zeros(2**20, np.float32))
    sums, masks = fold_payloads(job, 100 * [payload]), sum_masks(job, 100 * [payload])
    noise = generate_noise(job.descriptor, b"secret", 31, 0, masks.size)
    sums[FIRST_VALUE_SUM] += 2 ** (job.masking.ring_bits - 2)
    mean = job.scheme.unmask_round(31, 100 * [contribution], sums, masks - noise.astype(masks.dtype)).mean
    levels = job.trained.arrange_for_upload(mean, job.masking.max_stripes) * job.descriptor.sum_divisor
    levels, noise = levels / job.masking.scale, noise[FIRST_VALUE_SUM:]
    assert 2.9 < levels[0] / noise.std() < 3.1
    # The next pass cannot cancel what the clamp removes from the noise.
    assert np.var(levels[1:] - noise[1:]) < 1e-3 * noise.var()


def test_keystream_is_the_same_however_it_is_read():
    seed, indices = bytes(range(16)), np.array([0, 7, 8, 999])
    for dtype in ("<u2", "<u4"):
        stream = generate_words(seed, 0, 1000, dtype)
        assert np.array_equal(generate_words(seed, 13, 100, dtype), stream[13:113])
        assert np.array_equal(sample_words(seed, indices, dtype), stream[indices])
        assert np.array_equal(sample_words(seed, indices[:3], dtype), stream[indices[:3]])
    # AES-128 of the zero block under the zero key.
    assert generate_words(bytes(16), 0, 16, "u1").tobytes().hex() == "66e94bd4ef8a2c3b884cfa59ca342b2e"


def test_noise_is_gaussian_and_independent_of_the_range():
    noise = 1000 * generate_normals(bytes(16), 0, 10**6)
    assert np.array_equal(1000 * generate_normals(bytes(16), 500, 100), noise[500:600])
    assert noise.std() == pytest.approx(1000, rel=0.005)
    assert np.mean(np.abs(noise) > 3000) == pytest.approx(0.0027, rel=0.1)
    assert abs(np.corrcoef(noise[::2], noise[1::2])[0, 1]) < 0.005
