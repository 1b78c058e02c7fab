"""Kernels that write and measure one chunk of an update: scales, then codes. See README.md."""

from typing import Any

import numpy as np

from fedlap.codec.floats import widen_bfloat16
from fedlap.codec.groups import GROUP_PARAMETERS
from fedlap.codec.kernels import (
    Bytes,
    Floats,
    compile_inline,
    compile_kernel,
    get_address,
    load_uint8,
    load_uint16,
    sum_level_squares,
)

SCALE_SIZE_BYTES = 2

_MIN_SCALE = 0x0D80  # 2**-100 as bfloat16: the reciprocal of a smaller scale can overflow float32.
_NAN_SCALE = 0x7FC0


@compile_inline
def count_groups(parameter_count: int) -> int:
    return (parameter_count + GROUP_PARAMETERS - 1) // GROUP_PARAMETERS


@compile_inline
def _draw_uniform(counter: Any) -> Any:
    """Hash a 32-bit counter to a float32 in (0, 1). Unlike a sequential generator, this vectorises."""
    word = np.uint32(counter)
    word = np.uint32((word ^ (word >> 16)) * 0x21F0AAAD)
    word = np.uint32((word ^ (word >> 15)) * 0x735A2D97)
    return (np.float32(np.int32(word >> 16)) + np.float32(0.5)) * np.float32(2.0**-16)


@compile_inline
def _choose_scale(values: Floats, first: int, max_code: int) -> Any:
    """Return the smallest bfloat16 scale whose levels cover the group, or NaN for a non-finite group."""
    largest = np.int32(0)
    for lane in range(GROUP_PARAMETERS):
        largest = max(
            largest, np.int32(np.float32(values[np.uint64(first + lane)]).view(np.int32) & 0x7FFFFFFF)
        )
    if largest == 0:
        return 0
    if largest >= 0x7F800000:
        return _NAN_SCALE
    scale = np.float32(np.int32(largest).view(np.float32) / np.float32(max_code))
    return max((np.float32(scale).view(np.int32) + 0xFFFF) >> 16, _MIN_SCALE)


@compile_inline
def _quantise_groups(values: Floats, bits: int, key: int, output: Bytes) -> None:
    max_code = (1 << bits) - 1
    group_size_bytes = GROUP_PARAMETERS * bits // 8
    group_count = values.size // GROUP_PARAMETERS
    for group in range(group_count):
        first = group * GROUP_PARAMETERS
        scale = _choose_scale(values, first, max_code)
        output[SCALE_SIZE_BYTES * group] = scale & 0xFF
        output[SCALE_SIZE_BYTES * group + 1] = scale >> 8
        offset = SCALE_SIZE_BYTES * group_count + group * group_size_bytes
        if scale in (0, _NAN_SCALE):
            output[offset : offset + group_size_bytes] = 0
            continue
        factor = np.float32(0.5) / widen_bfloat16(scale)
        for lane in range(group_size_bytes):
            packed: Any = 0
            for plane in range(8 // bits):
                index = first + plane * group_size_bytes + lane
                level = values[np.uint64(index)] * factor + np.float32(max_code / 2)
                code = min(np.int32(level + _draw_uniform(key + index)), np.int32(max_code))
                packed |= code << (plane * bits)
            output[np.uint64(offset + lane)] = packed


@compile_kernel
def quantise_chunk(values: Floats, bits: int, key: int, output: Bytes) -> None:
    """Write the scales and the stochastically rounded codes of `values`, a whole number of groups."""
    if bits == 2:
        _quantise_groups(values, 2, key, output)
    elif bits == 4:
        _quantise_groups(values, 4, key, output)
    else:
        _quantise_groups(values, 8, key, output)


@compile_inline
def read_level(codes_address: int, bits: int, index: int) -> Any:
    """Return the odd integer that multiplies the scale, for value `index` of the group at `codes_address`."""
    group_size_bytes = GROUP_PARAMETERS * bits // 8
    max_code = (1 << bits) - 1
    packed = load_uint8(codes_address, index % group_size_bytes)
    return 2 * ((packed >> (index // group_size_bytes * bits)) & max_code) - max_code


@compile_inline
def _measure_groups(address: int, bits: int, parameter_count: int) -> tuple[float, float]:
    max_code = (1 << bits) - 1
    group_size_bytes = GROUP_PARAMETERS * bits // 8
    group_count = count_groups(parameter_count)
    largest_scale = 0
    square_sum = 0.0
    for group in range(group_count):
        scale = load_uint16(address, SCALE_SIZE_BYTES * group)
        largest_scale = max(largest_scale, scale)
        codes_address = address + SCALE_SIZE_BYTES * group_count + group * group_size_bytes
        value_count = parameter_count - group * GROUP_PARAMETERS
        if value_count >= GROUP_PARAMETERS:
            level_square_sum = sum_level_squares(codes_address, bits)
        else:
            level_square_sum = 0
            for index in range(value_count):
                level_square_sum += read_level(codes_address, bits, index) ** 2
        square_sum += np.float64(widen_bfloat16(scale)) ** 2 * level_square_sum
    # As integers, infinity, NaN and every scale with the sign bit are above all finite scales.
    magnitude = np.float64(widen_bfloat16(largest_scale)) * max_code if largest_scale < 0x8000 else np.nan
    return magnitude, square_sum


@compile_inline
def _measure_plain(address: int, parameter_count: int) -> tuple[float, float]:
    largest = np.int16(0)
    for index in range(parameter_count):
        largest = max(largest, np.int16(load_uint16(address, 2 * index) & 0x7FFF))
    # Partial sums vectorise without reordering any addition, so every machine gets the same total.
    partial_sums = np.zeros(GROUP_PARAMETERS)
    for first in range(0, parameter_count, GROUP_PARAMETERS):
        for lane in range(min(GROUP_PARAMETERS, parameter_count - first)):
            partial_sums[lane] += np.float64(widen_bfloat16(load_uint16(address, 2 * (first + lane)))) ** 2
    return np.float64(widen_bfloat16(largest)), partial_sums.sum()


@compile_kernel
def measure_chunk(chunk: Bytes, bits: int, parameter_count: int) -> tuple[float, float]:
    """Return a bound on the absolute values of `chunk`, NaN if it is malformed, and their sum of squares."""
    address = get_address(chunk)
    if bits == 2:
        return _measure_groups(address, 2, parameter_count)
    if bits == 4:
        return _measure_groups(address, 4, parameter_count)
    if bits == 8:
        return _measure_groups(address, 8, parameter_count)
    return _measure_plain(address, parameter_count)
