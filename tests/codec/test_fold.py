import mmap

import numpy as np
import pytest
from hypothesis import given, strategies
from msgspec.structs import replace

from fedlap.codec.fold import RANGE_ALIGNMENT, compute_mean, fold_updates, get_fraction_bits
from fedlap.codec.update import SUPPORTED_BITS, InvalidUpdateError
from fedlap.protocol.job import MAX_CLIENTS_PER_ROUND, MAX_SELECTION_FACTOR, MAX_UPDATE_WEIGHT
from tests.support.codec_inputs import (
    PROPERTY_SETTINGS,
    create_job,
    create_payload,
    draw_normal,
    validate_payload,
)
from tests.support.codec_reference import sum_updates

FRACTION_BITS = get_fraction_bits(create_job())
widths = strategies.sampled_from(SUPPORTED_BITS)


def create_payloads(count, bit_widths):
    return [
        create_payload(draw_normal(count, seed=index), bits, weight=index + 1, seed=index)
        for index, bits in enumerate(bit_widths)
    ]


def fold_range(payloads, start, stop, fraction_bits=FRACTION_BITS):
    """Fold into the middle of a larger array, and check that nothing around the range is written."""
    padded = np.zeros(stop - start + 256, np.int64)
    fold_updates(padded[128:-128], start, payloads, fraction_bits)
    assert not padded[:128].any() and not padded[-128:].any()
    return padded[128:-128]


@PROPERTY_SETTINGS
@given(strategies.integers(1, 520), strategies.lists(widths, min_size=1, max_size=12), strategies.data())
def test_sum_is_exact_for_any_length_order_and_sharding(count, bit_widths, data):
    payloads = create_payloads(count, bit_widths)
    fraction_bits = data.draw(strategies.sampled_from([FRACTION_BITS, 20]))  # At 20, scales are rounded.
    shards = [[], [], []]
    for payload in data.draw(strategies.permutations(payloads)):
        shards[data.draw(strategies.integers(0, 2))].append(payload)
    stop = data.draw(strategies.just(count) | strategies.integers(1, count))
    sums = sum(fold_range(shard, 0, stop, fraction_bits) for shard in shards)
    assert sums.tolist() == sum_updates(payloads, fraction_bits)[:stop]


@pytest.mark.parametrize("count", [2 * RANGE_ALIGNMENT, 2 * RANGE_ALIGNMENT + 131])
def test_ranges_concatenate_to_the_whole_sum(count):
    payloads = create_payloads(count, SUPPORTED_BITS)
    ranges = [fold_range(payloads, 0, RANGE_ALIGNMENT), fold_range(payloads, RANGE_ALIGNMENT, count)]
    assert np.concatenate(ranges).tolist() == sum_updates(payloads, FRACTION_BITS)


def test_subtraction_removes_an_update_exactly():
    payloads = create_payloads(1000, SUPPORTED_BITS * 3)
    sums = fold_range(payloads, 0, 1000)
    fold_updates(sums, 0, payloads[5:], FRACTION_BITS, sign=-1)
    assert np.array_equal(sums, fold_range(payloads[:5], 0, 1000))


@PROPERTY_SETTINGS
@given(
    strategies.floats(1e-20, 6e6) | strategies.sampled_from([2.0**-7, 0.99999]),
    strategies.sampled_from([1, 20, MAX_UPDATE_WEIGHT - 1, MAX_UPDATE_WEIGHT]),
    widths,
)
def test_largest_cohort_of_largest_accepted_updates_does_not_overflow(limit, weight, bits):
    job = replace(create_job(), max_update_rms=limit, max_update_magnitude=limit, max_update_weight=weight)
    delta = np.array([0.99 * limit, -0.99 * limit], np.float32)
    payload = create_payload(delta, bits, weight=weight)
    validate_payload(job, delta.size, payload)
    fraction_bits, cohort_size = get_fraction_bits(job), int(MAX_CLIENTS_PER_ROUND * MAX_SELECTION_FACTOR)
    assert cohort_size * weight * (limit * 2**fraction_bits + 255 / 2) < 2**63
    sums = fold_range([payload], 0, delta.size, fraction_bits) * cohort_size
    mean = compute_mean(sums, cohort_size * weight, fraction_bits)
    assert sums.tolist() == [cohort_size * term for term in sum_updates([payload], fraction_bits)]
    assert np.all(mean / delta > 0.3)


def test_mean_is_weighted():
    payloads = [
        create_payload(np.float32([value]), 16, weight=weight) for value, weight in ((2**-8, 3), (0, 1))
    ]
    assert compute_mean(fold_range(payloads, 0, 1), 4, FRACTION_BITS).tolist() == [0.75 * 2**-8]


def test_mean_rounds_as_documented():
    sums = np.random.default_rng(0).integers(-(2**62), 2**62, 100_000)
    expected = (sums.astype(np.float64) / 12_345.0 * 2.0**-FRACTION_BITS).astype(np.float32)
    assert np.array_equal(compute_mean(sums, 12_345, FRACTION_BITS), expected)


def test_failure_case_15_mean_of_no_examples_is_zero():
    assert compute_mean(fold_range([], 0, 3), 0, FRACTION_BITS).tolist() == [0, 0, 0]


def test_failure_case_14_malformed_payload_leaves_the_sum_unchanged():
    payload, sums = create_payloads(1000, [4])[0], np.zeros(1000, np.int64)
    for malformed in (payload[:-1], b"", create_payloads(999, [2])[0]):
        with pytest.raises(InvalidUpdateError):
            fold_updates(sums, 0, [payload, malformed], FRACTION_BITS)
    assert not sums.any()


def test_unusable_accumulator_or_start_is_refused():
    payloads, sums = create_payloads(1000, [4]), np.zeros(100, np.int64)
    read_only = np.frombuffer(bytes(800), np.int64)
    for accumulator, start in ((sums, 128), (sums[::2], 0), (sums.view(np.int32), 0), (read_only, 0)):
        with pytest.raises(ValueError, match=r"start|accumulator"):
            fold_updates(accumulator, start, payloads, FRACTION_BITS)


def test_read_only_mmap_is_folded_and_released(tmp_path):
    payloads = create_payloads(1000, [4])
    path = tmp_path / "update"
    path.write_bytes(payloads[0])
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
        assert np.array_equal(fold_range([mapping], 0, 1000), fold_range(payloads, 0, 1000))
