"""The choice of quanta, rounding to the grid, and patch format 2."""

import struct

import numpy as np
import pytest
from hypothesis import given, strategies
from hypothesis.extra.numpy import arrays

from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.codec.grid import Segment, add_grid, get_block_grid, infer_grid, round_to_revision, slice_grid
from fedlap.codec.patch import (
    PATCH_CHUNK_PARAMETERS,
    PatchEncoder,
    apply_patch,
    compute_max_patch_size,
    encode_patch,
)
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout, TensorLayout
from tests.support.codec_inputs import DTYPES, FUZZ_SETTINGS, PROPERTY_SETTINGS, draw_normal, mutate_bytes
from tests.support.codec_reference import decode_patch

QUANTUM = 2.0**-10
ALL_PATTERNS = np.arange(1 << 16, dtype=np.uint16)
GRID_EXPONENT_OFFSET = 24
"""Of the first segment in a patch."""


def create_grid_job(tensors, dtype="bfloat16", **settings):
    layouts = tuple(TensorLayout(str(index), tensor.shape) for index, tensor in enumerate(tensors))
    bits = round_to_bits(np.concatenate([tensor.reshape(-1) for tensor in tensors]), dtype)
    layout = ModelLayout("test", dtype, 0.02, (BlockLayout("block", bits.size, layouts),) * 2)
    job = create_descriptor("job", JobSpec(rounds=1, clients_per_round=2, **settings), layout)
    return add_grid(job, lambda _: bits)


def create_revisions(count, grid, dtype="bfloat16", step_deviations=(1e-4, 1e-4)):
    """Return version 0, which is not on the grid, and one revision per step."""
    revisions = [round_to_bits(draw_normal(count, 0.02), dtype)]
    master = convert_to_float32(revisions[0], dtype)
    for seed, deviation in enumerate(step_deviations, start=1):
        master += draw_normal(count, deviation, seed)
        revisions.append(round_to_revision(master, dtype, grid))
    return revisions


def assert_round_trip(old, new, dtype, grid):
    patch = encode_patch(old, new, dtype, grid)
    assert len(patch) <= compute_max_patch_size(new.size)
    assert np.array_equal(apply_patch(old, patch, new.size, dtype), new)
    return patch


def test_each_matrix_gets_its_own_quantum_and_vectors_and_zero_matrices_get_none():
    matrix = draw_normal(1 << 20, 0.02).reshape(1024, -1)
    job = create_grid_job([matrix, matrix, matrix / 8, matrix[0], matrix[:2] * 0])
    assert job.quanta == ((QUANTUM, QUANTUM, QUANTUM / 8, 0, 0),) * 2
    assert get_block_grid(job, 1) == (
        (0, 2 << 20, QUANTUM),
        (2 << 20, 3 << 20, QUANTUM / 8),
        (3 << 20, (3 << 20) + 3072, 0),
    )


def test_small_steps_get_a_finer_grid_and_full_precision_gets_none():
    matrix = draw_normal(10_000, 0.02).reshape(100, -1)
    assert create_grid_job([matrix], learning_rate=1e-6).quanta[0][0] <= QUANTUM / 32
    for job in (
        create_grid_job([matrix], revision_precision="full"),
        create_grid_job([matrix[0]]),
        create_grid_job([matrix / 2**16], "float16"),
    ):
        assert (job.quanta, get_block_grid(job, 0)) == ((), ())


def test_rounding_is_to_the_nearest_even_multiple_without_negative_zero():
    master = np.float32([0.5, 1.5, -0.5, -2.5, 0.51, 1000.4, 0.3]) * np.float32(QUANTUM)
    bits = round_to_revision(master, "bfloat16", (Segment(0, 6, QUANTUM), Segment(6, 7, 0)))
    assert (
        bits.tolist() == round_to_bits(np.float32([0, 2, 0, -2, 1, 1000, 0.3]) * QUANTUM, "bfloat16").tolist()
    )


@pytest.mark.parametrize(
    ("dtype", "exponent"),
    [
        ("bfloat16", -100),
        ("bfloat16", -10),
        ("bfloat16", 100),
        *(("float16", power) for power in (-24, -23, -15, -14, -13, 5)),
    ],
)
def test_every_source_pattern_reaches_every_grid_value_through_the_grid_coder(dtype, exponent):
    grid = (Segment(0, 3 << 16, 2.0**exponent),)
    with np.errstate(all="ignore"):
        on_grid = round_to_revision(
            np.nan_to_num(convert_to_float32(ALL_PATTERNS, dtype)), dtype, slice_grid(grid, 0, 1 << 16)
        )
    old, new = np.tile(ALL_PATTERNS, 3), np.concatenate((on_grid, on_grid, on_grid[::-1]))
    patch = assert_round_trip(old, new, dtype, grid)
    assert len(patch) < new.nbytes and patch[GRID_EXPONENT_OFFSET] > 0


@pytest.mark.parametrize("pattern", [0x0001, 0x8000, 0x3A81])
def test_one_value_off_the_grid_is_coded_at_full_precision(pattern):
    grid = (Segment(0, 1000, QUANTUM),)
    _, old, new = create_revisions(1000, grid)
    new[500] = pattern
    assert assert_round_trip(old, new, "bfloat16", grid)[GRID_EXPONENT_OFFSET] == 0


@PROPERTY_SETTINGS
@given(strategies.data(), strategies.integers(2, 600), strategies.sampled_from(DTYPES), strategies.booleans())
def test_any_block_round_trips_and_matches_the_documented_format(data, count, dtype, has_source):
    old, change = data.draw(arrays(np.uint16, (2, count)))
    boundary = data.draw(strategies.integers(1, count - 1))
    quanta = strategies.integers(-24, 5).map(lambda exponent: 2.0**exponent) | strategies.just(0)
    grid = (Segment(0, boundary, data.draw(quanta)), Segment(boundary, count, data.draw(quanta)))
    with np.errstate(all="ignore"):
        new = round_to_revision(convert_to_float32(old + change, dtype), dtype, grid)
    patch = assert_round_trip(old if has_source else None, new, dtype, grid)
    assert decode_patch(old.tolist(), patch, count, dtype) == new.tolist()


def test_segments_cross_chunks_and_ranges():
    count, split = 2 * PATCH_CHUNK_PARAMETERS + 3, PATCH_CHUNK_PARAMETERS
    grid = (
        Segment(0, split - 1, QUANTUM),
        Segment(split - 1, split + 575, 0),
        Segment(split + 575, count, QUANTUM / 2),
    )
    old, new, _ = create_revisions(count, grid)
    encoder = PatchEncoder(count, "bfloat16", grid)
    parts = [
        encoder.encode_range(start, stop, old[start:stop], new[start:stop])
        for start, stop in ((0, split), (split, count))
    ]
    assert assert_round_trip(old, new, "bfloat16", grid) == encoder.encode_header(True) + b"".join(parts)


def compute_entropy(values):
    shares = np.unique(values, return_counts=True)[1] / values.size
    return -(shares * np.log2(shares)).sum()


@pytest.mark.parametrize("deviation", [2e-5, 1e-4, 3e-4, 3e-3])
def test_sizes_are_near_the_entropy_of_the_steps_and_below_it_from_version_0(deviation):
    grid = (Segment(0, PATCH_CHUNK_PARAMETERS, QUANTUM),)
    initial, first, second = create_revisions(PATCH_CHUNK_PARAMETERS, grid, step_deviations=[deviation] * 2)
    first_indices, second_indices = (
        convert_to_float32(bits, "bfloat16") / QUANTUM for bits in (first, second)
    )
    step_entropy = compute_entropy(second_indices - first_indices)
    for old, new, limit_bits in (
        (first, second, 1.02 * step_entropy + 0.01),
        (initial, first, (0.88 if deviation < QUANTUM else 1.02) * step_entropy),
        (None, second, 1.01 * compute_entropy(second_indices)),
        (second, second, 0.002),
    ):
        assert 8 * len(assert_round_trip(old, new, "bfloat16", grid)) / new.size < limit_bits


@FUZZ_SETTINGS
@given(strategies.data(), strategies.sampled_from(DTYPES), strategies.booleans())
def test_fuzzed_patch_is_accepted_or_refused_as_the_format_documents(data, dtype, has_source):
    grid = (Segment(0, 301, QUANTUM), Segment(301, 403, 0))
    old, new, _ = create_revisions(403, grid, dtype)
    original = encode_patch(old if has_source else None, new, dtype, grid)
    body = data.draw(mutate_bytes(original[16:]))
    patch = original[:12] + struct.pack("<I", len(body)) + body
    try:
        expected = decode_patch(old.tolist(), patch, new.size, dtype)
    except ValueError:
        with pytest.raises(InvalidInputError):
            apply_patch(old, patch, new.size, dtype)
    else:
        assert apply_patch(old, patch, new.size, dtype).tolist() == expected


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("quantum", [0.0, *(2.0**-exponent for exponent in range(10, 24, 2))])
def test_inferred_grid_compresses_as_well_as_the_grid_of_the_job(dtype, quantum):
    block = BlockLayout("block", 2**16, (TensorLayout("matrix", (256, 256)),))
    grid = (Segment(0, block.parameter_count, quantum),)
    bits = create_revisions(block.parameter_count, grid, dtype)[-1]
    patch = encode_patch(None, bits, dtype, infer_grid(block, 0, bits, dtype))
    assert len(patch) <= 1.01 * len(encode_patch(None, bits, dtype, grid))


@pytest.mark.parametrize("dtype", DTYPES)
@PROPERTY_SETTINGS
@given(bits=arrays(np.uint16, 600), start=strategies.integers(0, 200))
def test_any_bit_patterns_round_trip_with_their_inferred_grid(dtype, bits, start):
    shapes = [(10, 10), (0, 4), (20, 20), (100,), (10, 20)]
    block = BlockLayout("block", 800, tuple(TensorLayout(str(shape), shape) for shape in shapes))
    assert_round_trip(None, bits, dtype, infer_grid(block, start, bits, dtype))
