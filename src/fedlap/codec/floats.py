"""Conversions between float32 values and the bit patterns of a block's 16-bit type."""

from typing import Any

import numpy as np

from fedlap.codec.kernels import Bits, Floats, compile_inline, compile_kernel, view_read_only
from fedlap.protocol.layout import BlockDtype

_FLOAT32_INFINITY = 0x7F800000
_BFLOAT16_MAX = 0x7F7F
_BFLOAT16_NAN = 0x7FC0
_FLOAT16_MAX_VALUE = 65504.0
_FLOAT16_NAN = 0x7E00


@compile_inline
def widen_bfloat16(bits: Any) -> Any:
    return np.uint32(np.uint32(bits) << 16).view(np.float32)


@compile_kernel
def _round_to_bfloat16(words: Any, output: Bits) -> None:
    for index in range(words.size):
        word = words[index]
        magnitude = np.int32(word & 0x7FFFFFFF)
        rounded = np.uint32(magnitude + 0x7FFF + ((magnitude >> 16) & 1)) >> 16
        saturated = min(np.int32(rounded), np.int32(_BFLOAT16_MAX)) | ((word >> 16) & 0x8000)
        output[index] = _BFLOAT16_NAN if magnitude > _FLOAT32_INFINITY else saturated


def convert_to_float32(bits: Bits, dtype: BlockDtype) -> Floats:
    """Return the exact values of `bits` in a new array."""
    if dtype == "float16":
        return bits.view(np.float16).astype(np.float32)
    return np.left_shift(bits, 16, dtype=np.uint32).view(np.float32)


def round_to_bits(values: Floats, dtype: BlockDtype) -> Bits:
    """Round to nearest even. Values beyond the largest finite one saturate; a NaN becomes the quiet NaN."""
    values = view_read_only(values, np.float32)
    output = np.empty(values.size, np.uint16)
    if dtype == "float16":
        with np.errstate(invalid="ignore"):
            np.clip(values, -_FLOAT16_MAX_VALUE, _FLOAT16_MAX_VALUE, out=output.view(np.float16))
        output[np.isnan(values)] = _FLOAT16_NAN
    else:
        _round_to_bfloat16(values.view(np.uint32), output)
    return output
