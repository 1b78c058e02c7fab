import numpy as np
import pytest
from hypothesis import given, strategies
from hypothesis.extra.numpy import arrays

from fedlap.codec.update import (
    SUPPORTED_BITS,
    UPDATE_CHUNK_PARAMETERS,
    UpdateHeader,
    compute_update_size,
    encode_header,
    encode_update,
    encode_update_chunk,
    parse_header,
)
from tests.support.codec_inputs import BASE_DIGEST, PROPERTY_SETTINGS, create_payload, draw_normal
from tests.support.codec_reference import decode_update, read_update_factors

QUANTISED_BITS = (2, 4, 8)


@PROPERTY_SETTINGS
@given(
    arrays(np.float32, strategies.integers(1, 300), elements={"allow_nan": False, "allow_infinity": False}),
    strategies.sampled_from(QUANTISED_BITS),
    strategies.integers(),
)
def test_any_finite_value_rounds_to_an_adjacent_level(delta, bits, seed):
    payload = create_payload(delta, bits, seed=seed)
    assert len(payload) == compute_update_size(delta.size, bits)
    levels, scales = np.array(read_update_factors(payload)).T
    assert np.all(np.abs(levels * scales - delta) <= 2.0001 * scales)
    assert scales.max() <= max(1.008 * float(np.abs(delta).max()) / (2**bits - 1), 2.0**-100)


@pytest.mark.parametrize("bits", QUANTISED_BITS)
def test_quantiser_is_unbiased_across_seeds(bits):
    delta, seed_count = draw_normal(200), 2000
    factors = np.array(
        [read_update_factors(create_payload(delta, bits, seed=seed)) for seed in range(seed_count)]
    )
    # Rounding between levels 2 x scale apart has a standard deviation of at most one scale.
    errors = (factors[..., 0] - delta / factors[..., 1]).mean(axis=0) * np.sqrt(seed_count)
    assert np.abs(errors).max() < 4.5
    assert abs(errors.mean()) < 4.5 / np.sqrt(delta.size)


def test_rounding_errors_are_uncorrelated_between_values_chunks_and_seeds():
    count = UPDATE_CHUNK_PARAMETERS
    delta = np.zeros(2 * count, np.float32)
    delta[::128] = 1
    first, second = (np.array(decode_update(create_payload(delta, 2, seed=seed))) - delta for seed in (1, 2))
    pairs = [(first, second), (first[:count], first[count:])]
    pairs += [(first[lag:], first[:-lag]) for lag in (1, 2, 32, 64, 128, 4096)]
    for left, right in pairs:
        assert abs(np.corrcoef(left, right)[0, 1]) < 4.5 / np.sqrt(left.size)


@pytest.mark.parametrize("bits", SUPPORTED_BITS)
def test_zero_delta_decodes_to_zero(bits):
    assert not any(decode_update(create_payload(np.zeros(300, np.float32), bits)))


@pytest.mark.parametrize("bits", SUPPORTED_BITS)
def test_payload_is_header_and_independent_chunks(bits):
    delta = draw_normal(2 * UPDATE_CHUNK_PARAMETERS + 77)
    header = UpdateHeader(bits, delta.size, BASE_DIGEST, weight=7, step_count=3)
    chunks = np.split(delta, [UPDATE_CHUNK_PARAMETERS, 2 * UPDATE_CHUNK_PARAMETERS])
    parts = [encode_update_chunk(chunk, bits, 5 + index) for index, chunk in enumerate(chunks)]
    payload = encode_update(delta, header, seed=5)
    assert payload == encode_header(header) + b"".join(parts)
    assert parse_header(payload) == header


def test_four_bit_payload_has_4_125_bits_per_parameter():
    assert compute_update_size(100_000_000, 4) == 96 + 100_000_000 * 4.125 / 8


def test_encoding_accepts_strided_input_and_leaves_it_writable():
    delta = draw_normal(600)
    assert create_payload(delta[::2], 4) == create_payload(delta[::2].copy(), 4)
    create_payload(delta, 4)
    assert delta.flags.writeable
