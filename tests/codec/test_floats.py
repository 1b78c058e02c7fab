import ml_dtypes
import numpy as np
import pytest

from fedlap.codec.floats import convert_to_float32, round_to_bits
from tests.support.codec_inputs import DTYPES

NUMPY_TYPES = {"bfloat16": ml_dtypes.bfloat16, "float16": np.float16}


@pytest.mark.parametrize("dtype", DTYPES)
def test_every_finite_bit_pattern_survives_float32(dtype):
    bits = np.arange(1 << 16, dtype=np.uint16)
    values = convert_to_float32(bits, dtype)
    is_finite = np.isfinite(values)
    assert np.array_equal(values[is_finite], bits[is_finite].view(NUMPY_TYPES[dtype]).astype(np.float32))
    assert np.array_equal(round_to_bits(values, dtype)[is_finite], bits[is_finite])


@pytest.mark.parametrize("dtype", DTYPES)
def test_rounding_is_to_nearest_even(dtype):
    high_halves = np.arange(1 << 16, dtype=np.uint32) << 16
    low_halves = np.array([0, 1, 0x0FFF, 0x1000, 0x1001, 0x3000, 0x7FFF, 0x8000, 0x8001, 0xFFFF], np.uint32)
    values = (high_halves[:, None] | low_halves).view(np.float32).ravel()
    values = values[np.isfinite(values)]
    values = values[np.abs(values) <= float(ml_dtypes.finfo(NUMPY_TYPES[dtype]).max)]
    assert np.array_equal(round_to_bits(values, dtype), values.astype(NUMPY_TYPES[dtype]).view(np.uint16))


@pytest.mark.parametrize(
    ("dtype", "largest", "nan"), [("bfloat16", 0x7F7F, 0x7FC0), ("float16", 0x7BFF, 0x7E00)]
)
def test_rounding_saturates_and_keeps_nan(dtype, largest, nan):
    values = np.array([3.4e38, np.inf, -3.4e38, -np.inf, np.nan, -np.nan], np.float32)
    assert round_to_bits(values, dtype).tolist() == [largest] * 2 + [largest | 0x8000] * 2 + [nan] * 2
