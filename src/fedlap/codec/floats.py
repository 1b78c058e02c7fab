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
_CHUNK_PARAMETERS = 2**16


@compile_inline
def widen_bfloat16(bits: Any) -> Any:
    return np.uint32(np.uint32(bits) << 16).view(np.float32)


@compile_inline
def narrow_to_bfloat16(word: Any) -> Any:
    magnitude = np.int32(word & 0x7FFFFFFF)
    rounded = np.uint32(magnitude + 0x7FFF + ((magnitude >> 16) & 1)) >> 16
    saturated = min(np.int32(rounded), np.int32(_BFLOAT16_MAX)) | ((word >> 16) & 0x8000)
    return _BFLOAT16_NAN if magnitude > _FLOAT32_INFINITY else saturated


@compile_kernel
def _round_to_bfloat16(words: Any, output: Bits) -> None:
    for index in range(words.size):
        output[index] = narrow_to_bfloat16(words[index])


@compile_kernel
def _add_to_bfloat16(bits: Bits, delta: Floats, scale: Any, output: Bits) -> None:
    for index in range(bits.size):
        value = np.float32(widen_bfloat16(bits[index]) + scale * delta[index])
        output[index] = narrow_to_bfloat16(value.view(np.uint32))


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


def add_scaled_delta(bits: Bits, delta: Floats, scale: float, dtype: BlockDtype, output: Bits) -> None:
    """Set `output` to round_to_bits(float32(bits) + scale * delta), without a large temporary array."""
    if not bits.size == delta.size == output.size:
        raise ValueError(f"bits, delta and output have {bits.size}, {delta.size} and {output.size} values")
    bits, delta = view_read_only(bits, np.uint16), view_read_only(delta, np.float32)
    if dtype == "bfloat16":
        _add_to_bfloat16(bits, delta, np.float32(scale), output)
        return
    for start in range(0, bits.size, _CHUNK_PARAMETERS):
        chunk = slice(start, start + _CHUNK_PARAMETERS)
        values = convert_to_float32(bits[chunk], dtype) + np.float32(scale) * delta[chunk]
        output[chunk] = round_to_bits(values, dtype)
