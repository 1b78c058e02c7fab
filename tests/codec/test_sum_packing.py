import numpy as np
import pytest

from fedlap.codec.sum_packing import add_packed_sums, compute_max_packed_size, pack_sums
from fedlap.protocol.errors import InvalidInputError


def create_sums(generator, value_count, width, shift):
    return generator.integers(-(2 ** (width - 1)), 2 ** (width - 1), value_count, np.int64) << shift


@pytest.mark.parametrize("value_count", [1, 63, 64, 128, 129, 513, 1000])
def test_every_width_and_shift_is_lossless(value_count):
    generator = np.random.default_rng(value_count)
    for width in range(1, 65):
        for shift in range(65 - width):
            sums = create_sums(generator, value_count, width, shift)
            packed = pack_sums(sums)
            assert len(packed) <= compute_max_packed_size(value_count)
            initial = create_sums(generator, value_count, 64, 0)
            total = initial.copy()
            add_packed_sums(total, packed)
            np.testing.assert_array_equal(total, initial + sums)


def test_each_group_takes_only_its_own_width():
    generator = np.random.default_rng(1)
    layouts = [(20, 0), (20, 40), (64, 0), (3, 7)]
    sums = np.concatenate([create_sums(generator, 128, width, shift) for width, shift in layouts])
    packed = pack_sums(sums)
    assert len(packed) == 8 + 16 * sum(width for width, _ in layouts) + 8
    total = np.zeros_like(sums)
    add_packed_sums(total, memoryview(b"x" + packed)[1:])
    np.testing.assert_array_equal(total, sums)


def test_malformed_packing_is_refused():
    packed = bytes(pack_sums(create_sums(np.random.default_rng(1), 300, 20, 5)))
    descriptors = [(5, 0), (5, 19), (5, 21), (45, 20), (0, 255)]
    variants = [bytes(descriptor) + packed[2:] for descriptor in descriptors]
    for variant in [*variants, packed + bytes(8), *(packed[:size] for size in range(len(packed)))]:
        with pytest.raises(InvalidInputError):
            add_packed_sums(np.zeros(300, np.int64), variant)
