import math

import numpy as np
import pytest
from hypothesis import given, strategies
from msgspec.structs import replace

from fedlap.codec.fold import compute_mean, fold_updates, get_fraction_bits
from fedlap.codec.update import SUPPORTED_BITS, UPDATE_CHUNK_PARAMETERS, InvalidUpdateError, UpdateValidator
from tests.support.codec_inputs import (
    BASE_DIGEST,
    FUZZ_SETTINGS,
    create_job,
    create_payload,
    draw_normal,
    mutate_bytes,
    validate_payload,
)
from tests.support.codec_reference import decode_update, sum_updates

JOB = create_job()
COUNT = UPDATE_CHUNK_PARAMETERS + 200
each_width = pytest.mark.parametrize("bits", SUPPORTED_BITS)


def get_refusal(payload, count=COUNT, job=JOB, piece_size=5000):
    try:
        validate_payload(job, count, payload, piece_size)
    except InvalidUpdateError as error:
        return error.reason
    return None


@each_width
@pytest.mark.parametrize("count", [1, 127, 128, 129, COUNT])
@pytest.mark.parametrize("piece_size", [7, 64, 16_384, 1 << 30])
def test_rms_limit_is_exact_for_any_split(bits, count, piece_size):
    payload = create_payload(draw_normal(count), bits)
    rms = math.sqrt(np.mean(np.square(decode_update(payload))))
    assert get_refusal(payload, count, replace(JOB, max_update_rms=rms * (1 + 1e-9)), piece_size) is None
    assert get_refusal(payload, count, replace(JOB, max_update_rms=rms * (1 - 1e-9)), piece_size) == "values"


@each_width
@pytest.mark.parametrize("index", [0, UPDATE_CHUNK_PARAMETERS - 1, COUNT - 1])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 3.4e38, -1.01 * JOB.max_update_magnitude])
def test_failure_case_14_non_finite_or_huge_value_is_refused(bits, index, value):
    delta = draw_normal(COUNT)
    delta[index] = value
    assert get_refusal(create_payload(delta, bits)) == "values"


@pytest.mark.parametrize("weight", [0, -1, -(2**63), JOB.max_update_weight + 1, 2**32 + 1, 2**63 - 1])
def test_failure_case_15_weight_outside_the_cap_is_refused(weight):
    assert get_refusal(create_payload(draw_normal(COUNT), 4, weight=weight)) == "weight"


@pytest.mark.parametrize("step_count", [0, JOB.spec.local_steps + 1])
def test_step_count_outside_the_job_is_refused(step_count):
    assert get_refusal(create_payload(draw_normal(COUNT), 4, step_count=step_count)) == "weight"


@pytest.mark.parametrize(
    ("offset", "value", "reason"),
    [
        (0, 0, "format"),
        (4, 2, "format"),
        (5, 3, "format"),
        (6, 1, "format"),
        (5, 2, "size"),
        (8, 0, "size"),
        (24, 0, "base"),
        (97, 0x80, "values"),
    ],
)
def test_refusal_names_its_reason(offset, value, reason):
    payload = bytearray(create_payload(draw_normal(COUNT), 4))
    payload[offset] = value
    assert get_refusal(payload) == reason


def test_wrong_length_is_refused_and_the_refusal_persists():
    payload = create_payload(draw_normal(COUNT), 4)
    assert get_refusal(payload[:-1]) == get_refusal(payload + b"\0") == get_refusal(b"") == "size"
    validator = UpdateValidator(JOB, COUNT, BASE_DIGEST, len(payload))
    validator.feed(payload[:-1])
    with pytest.raises(InvalidUpdateError, match="ends before"):
        validator.finish()
    with pytest.raises(InvalidUpdateError, match="exceeds"):
        validator.feed(payload[-1:] + b"\0")
    with pytest.raises(InvalidUpdateError, match="exceeds"):
        validator.finish()


def run_adam(gradients, learning_rate):
    delta = mean = square_mean = 0
    for step, gradient in enumerate(gradients, start=1):
        mean = 0.9 * mean + 0.1 * gradient
        square_mean = 0.999 * square_mean + 0.001 * gradient**2
        delta -= learning_rate * mean / (1 - 0.9**step) / (np.sqrt(square_mean / (1 - 0.999**step)) + 1e-8)
    return delta.astype(np.float32)


@pytest.mark.parametrize("step_count", [1, 3, 20, 100])
@pytest.mark.parametrize("growth", [1.0, 0.999 / 0.9], ids=["constant", "largest_adam_step"])
@pytest.mark.parametrize("density", [1.0, 0.01])
def test_default_limits_accept_the_largest_adam_updates(step_count, growth, density):
    job = create_job(local_steps=step_count)
    direction = draw_normal(2000, 1.0) * (np.random.default_rng(1).random(2000) < density)
    delta = run_adam((direction * growth**step for step in range(step_count)), job.learning_rate)
    for bits in SUPPORTED_BITS:
        payload = create_payload(delta, bits, weight=job.max_update_weight, step_count=step_count)
        assert get_refusal(payload, delta.size, job) is None


@FUZZ_SETTINGS
@given(strategies.data(), strategies.sampled_from(SUPPORTED_BITS), strategies.integers(1, 400))
def test_fuzzed_update_is_refused_or_within_every_limit(data, bits, piece_size):
    count = 150
    payload = data.draw(mutate_bytes(create_payload(draw_normal(count), bits)))
    reason = get_refusal(payload, count, piece_size=piece_size)
    assert reason == get_refusal(payload, count)
    if reason is None:
        fraction_bits, sums = get_fraction_bits(JOB), np.zeros(count, np.int64)
        fold_updates(sums, 0, [payload], fraction_bits)
        assert sums.tolist() == sum_updates([payload], fraction_bits)
        mean = compute_mean(sums, validate_payload(JOB, count, payload).weight, fraction_bits)
        assert np.abs(mean).max() <= JOB.max_update_magnitude
        assert np.sqrt(np.mean(mean**2)) <= JOB.max_update_rms
