"""The masked scheme from a client's update to the mean, with this test in the key holders' role."""

import zlib

import numpy as np
import pytest
from fedlap.aggregation.stripes import list_stripes
from msgspec.structs import replace

from fedlap.aggregation import create_scheme
from fedlap.aggregation.keystream import generate_noise, generate_words, sample_words
from fedlap.aggregation.masked import compute_max_norm
from fedlap.aggregation.masked_format import BLINDING_WORD_COUNT, PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.range_check import RangeSampler, create_range_query, is_in_range
from fedlap.codec.ring import add_stripes, centre_words, gather_words, pack_words
from fedlap.codec.update import UPDATE_CHUNK_PARAMETERS, InvalidUpdateError
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.privacy import ROW_PARAMETERS, STRIPE_COUNT, STRIPE_WIDTH
from tests.support.masking import UPDATE_RMS, MaskedJob


def create_deltas(count, size, rms=UPDATE_RMS):
    return (np.random.default_rng(1).standard_normal((count, size)) * rms).astype(np.float32)


def unmask_sums(job, payloads, masked_payloads=None):
    """Fold `payloads` chunk by chunk, and subtract the masks of `masked_payloads`."""
    sums = np.zeros(job.scheme.count_sums(job.parameter_count), job.scheme.sum_dtype)
    for start in range(0, sums.size, UPDATE_CHUNK_PARAMETERS):
        job.scheme.fold_updates(sums[start : start + UPDATE_CHUNK_PARAMETERS], start, payloads)
    for payload in masked_payloads or payloads:
        header, seed = MaskedHeader.parse(payload), bytes.fromhex(job.open_envelope(payload).mask_seed)
        mask = generate_words(seed, BLINDING_WORD_COUNT, sums.size, sums.dtype)
        add_stripes(
            sums, mask.view(np.uint8), header.first_stripe, header.stripe_count, 8 * sums.itemsize, -1
        )
    return sums


def create_job_with_ring(ring_bits, parameter_count):
    job = MaskedJob(parameter_count, clients_per_round=16)
    job.masking = replace(job.masking, ring_bits=ring_bits)
    job.descriptor = replace(job.descriptor, masking=job.masking)
    job.scheme = create_scheme(job.descriptor, job.digest)
    return job


@pytest.mark.parametrize("ring_bits", [12, 16, 20, 24, 32])
@pytest.mark.parametrize("parameter_count", [100, 65_536, 70_001])
def test_mean_of_each_stripe_is_that_of_its_senders(ring_bits, parameter_count):
    job = create_job_with_ring(ring_bits, parameter_count)
    deltas = create_deltas(16, parameter_count)
    widths = job.scheme.widths
    updates = [job.encode_update(delta, i, width=widths[i % len(widths)]) for i, delta in enumerate(deltas)]
    payloads, contributions = zip(*updates, strict=True)
    sums, divisors = unmask_sums(job, payloads), job.scheme.compute_divisors(contributions)
    job.scheme.verify_check_row(sums[-ROW_PARAMETERS:], divisors)
    stripes = np.arange(parameter_count) // STRIPE_WIDTH % STRIPE_COUNT
    is_sent = np.array(
        [np.isin(stripes, list_stripes(c.first_stripe, c.stripe_count)) for c in contributions]
    )
    error = job.scheme.finalise_mean(sums, divisors)[:parameter_count] - np.mean(deltas, 0, where=is_sent)
    assert np.sqrt(np.mean(error**2)) < 0.5 * job.masking.scale / np.sqrt(min(divisors))


def test_check_row_detects_the_mask_of_another_envelope_of_the_same_client():
    job = MaskedJob(clients_per_round=2)
    deltas = create_deltas(2, job.parameter_count)
    payloads, contributions = zip(
        *(job.encode_update(delta, i) for i, delta in enumerate(deltas)), strict=True
    )
    sums = unmask_sums(job, payloads, [payloads[0], job.encode_update(deltas[1], 1)[0]])
    with pytest.raises(IntegrityError):
        job.scheme.verify_check_row(sums[-ROW_PARAMETERS:], job.scheme.compute_divisors(contributions))


@pytest.mark.parametrize("rms_factor", [1.24, 1.25, 100, 1e30])
def test_norm_is_bounded_after_rounding_and_the_direction_is_kept(rms_factor):
    job = MaskedJob(2048, clients_per_round=2)
    delta = create_deltas(1, job.parameter_count, rms_factor * UPDATE_RMS)[0]
    for _ in range(20):
        sums = unmask_sums(job, [job.encode_update(delta)[0]])
        levels = centre_words(sums, job.masking.ring_bits)[: delta.size].astype(float)
        assert np.linalg.norm(levels) <= compute_max_norm(job.masking, delta.size, STRIPE_COUNT)
        assert np.corrcoef(levels, delta)[0, 1] > 0.98


def test_rounding_is_unbiased_for_values_far_below_one_level():
    job = MaskedJob(2**18, clients_per_round=2)
    sums = unmask_sums(job, [job.encode_update(np.full(2**18, -0.05 * job.masking.scale, np.float32))[0]])
    assert centre_words(sums, job.masking.ring_bits)[: 2**18].mean() == pytest.approx(-0.05, abs=0.003)


def test_update_of_zeros_is_incompressible_and_never_repeats():
    job = MaskedJob()
    first, second = (job.encode_update(np.zeros(job.parameter_count, np.float32))[0] for _ in range(2))
    assert len(zlib.compress((first + second)[64:])) > 2 * len(first) - 128


def test_envelope_opens_only_with_its_header_and_job():
    job = MaskedJob()
    payload, _ = job.encode_update(np.zeros(job.parameter_count, np.float32), credential="c", train_loss=2.0)
    assert (job.open_envelope(payload).credential, job.open_envelope(payload).train_loss) == ("c", 2.0)
    with pytest.raises(InvalidInputError):
        MaskedJob(seed=2).open_envelope(payload)
    for offset in range(64):
        with pytest.raises(InvalidInputError):
            job.open_envelope(payload[:offset] + bytes([payload[offset] ^ 1]) + payload[offset + 1 :])


def test_losses_are_withheld_under_a_formal_guarantee():
    job = MaskedJob(privacy_epsilon=8)
    payload, _ = job.encode_update(np.zeros(job.parameter_count, np.float32), train_loss=2.0)
    assert job.open_envelope(payload).train_loss is None


@pytest.mark.parametrize(
    ("offset", "value", "reason"),
    [
        *[
            (0, 0, "format"),
            (5, 12, "format"),
            (6, 3, "format"),
            (7, 3, "size"),
            (7, 17, "size"),
            (8, 0, "size"),
        ],
        *[(12, 0, "weight"), (12, 21, "weight"), (16, 2, "base"), (20, 1, "format"), (30, 0, "base")],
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
    seed = bytes.fromhex(job.open_envelope(payload).mask_seed)
    query = create_range_query(payload, "0" * 64)
    return is_in_range(query, MaskedHeader.parse(payload), seed, job.masking.clip_level)


def add_levels(job, payload, levels):
    """Return `payload` with `levels` added to its first values, as a client that skips the clipping can."""
    bits, packed = job.masking.ring_bits, bytes(payload[PREFIX_SIZE_BYTES:])
    words = gather_words(packed, np.arange(8 * len(packed) // bits), bits).astype(job.scheme.sum_dtype)
    words[BLINDING_WORD_COUNT:][: levels.size] += levels.astype(words.dtype)
    return payload[:PREFIX_SIZE_BYTES] + pack_words(words, bits)


@pytest.mark.parametrize(
    "settings", [{"clients_per_round": 4}, {}, {"clients_per_round": 2000}, {"privacy_epsilon": 8}], ids=str
)
def test_range_check_accepts_clipped_updates_and_refuses_harmful_ones(settings):
    job = MaskedJob(2**16, **settings)
    generator, masking = np.random.default_rng(2), job.masking
    for delta in create_deltas(20, 2**16, 10 * UPDATE_RMS):
        assert check_range(job, job.encode_update(delta)[0])
    payload, _ = job.encode_update(np.zeros(2**16, np.float32))
    value_count, half_ring = 2**16 * masking.max_stripes // STRIPE_COUNT, 2 ** (masking.ring_bits - 1)
    random_levels = generator.integers(0, 2 * half_ring, value_count)
    for levels in (
        random_levels,
        random_levels * (generator.random(value_count) < 0.02),
        np.full(value_count, half_ring),
        np.full(value_count, int(8 * masking.clip_level)),
        np.arange(value_count + 1) == value_count,  # The first word of the check row.
    ):
        assert not check_range(job, add_levels(job, payload, levels))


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
    indices = np.arange(2**18 * job.masking.max_stripes // STRIPE_COUNT)
    levels = np.random.default_rng(1).integers(0, 2**job.masking.ring_bits, indices.size)
    for is_harmful in (indices < indices.size // 64, indices // 3 % 32 == 0):
        assert not check_range(job, add_levels(job, payload, levels * is_harmful))


def test_one_unsampled_value_cannot_move_the_mean_beyond_the_value_limit():
    job = MaskedJob()
    sums = np.full(ROW_PARAMETERS, 2**15 - 1, np.uint16)
    limit = job.masking.max_level * job.masking.scale
    assert job.scheme.finalise_mean(sums, [10] * STRIPE_COUNT).max() == pytest.approx(limit)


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
    noise = generate_noise(bytes(16), 0, 10**6, 1000.0)
    assert np.array_equal(generate_noise(bytes(16), 500, 100, 1000.0), noise[500:600])
    assert noise.std() == pytest.approx(1000, rel=0.005)
    assert np.mean(np.abs(noise) > 3000) == pytest.approx(0.0027, rel=0.1)
    assert abs(np.corrcoef(noise[::2], noise[1::2])[0, 1]) < 0.005
