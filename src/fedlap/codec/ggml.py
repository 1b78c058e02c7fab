"""Dequantisation of GGUF tensors. A trainer repeats it in every pass, so the common types have kernels.

The kernels give the bits of the `gguf` library, which handles the other types.
"""

from typing import Any

import gguf
import numpy as np

from fedlap.codec.floats import narrow_to_bfloat16, round_to_bits
from fedlap.codec.kernels import (
    Bits,
    Bytes,
    Floats,
    compile_inline,
    compile_kernel,
    get_address,
    load_uint8,
    load_uint16,
    view_read_only,
)
from fedlap.protocol.layout import GgufType

# Numba has no float16.
_HALF_VALUES = view_read_only(np.arange(2**16, dtype=np.uint16).view(np.float16), np.float32)


def get_group_sizes(tensor_type: GgufType) -> tuple[int, int]:
    """Return the values and the bytes of a quantisation group, which ggml calls a block."""
    return gguf.GGML_QUANT_SIZES[gguf.GGMLQuantizationType[tensor_type]]


def count_bytes(tensor_type: GgufType, value_count: int) -> int:
    group_values, group_bytes = get_group_sizes(tensor_type)
    return value_count // group_values * group_bytes


def dequantise_to_floats(data: Bytes, tensor_type: GgufType) -> Floats:
    """`data` holds whole groups."""
    with np.errstate(invalid="ignore", over="ignore"):
        values: Floats = gguf.dequantize(data.reshape(-1), gguf.GGMLQuantizationType[tensor_type])
    return values


@compile_inline
def _round_value(value: Any) -> Any:
    return narrow_to_bfloat16(np.float32(value).view(np.uint32))


# LLVM unrolls a loop of a short constant length instead of vectorising it, so `lane_count` is an argument.
@compile_kernel
def _dequantise_q4_0(data: Bytes, half_values: Floats, lane_count: int, output: Bits) -> None:
    for group in range(output.size // 32):
        address = get_address(data) + 18 * group
        scale = half_values[load_uint16(address, 0)]
        for plane in range(2):
            for lane in range(lane_count):
                code = np.int32(load_uint8(address, 2 + lane) >> 4 * plane & 15) - np.int32(8)
                output[np.uint64(32 * group + 16 * plane + lane)] = _round_value(
                    scale * np.float32(np.int32(code))
                )


@compile_kernel
def _dequantise_q8_0(data: Bytes, half_values: Floats, lane_count: int, output: Bits) -> None:
    for group in range(output.size // 32):
        address = get_address(data) + 34 * group
        scale = half_values[load_uint16(address, 0)]
        for lane in range(lane_count):
            code = np.int8(load_uint8(address, 2 + lane))
            output[np.uint64(32 * group + lane)] = _round_value(scale * np.float32(code))


@compile_kernel
def _dequantise_q4_k(data: Bytes, half_values: Floats, lane_count: int, output: Bits) -> None:
    for run in range(output.size // 32):
        address, index = get_address(data) + 144 * (run >> 3), run & 7
        first, second = load_uint8(address, 4 + (index & 3)), load_uint8(address, 8 + (index & 3))
        third = load_uint8(address, 12 + (index & 3))
        scale_code = first & 63 if index < 4 else third & 15 | first >> 6 << 4
        minimum_code = second & 63 if index < 4 else third >> 4 | second >> 6 << 4
        scale = half_values[load_uint16(address, 0)] * np.float32(scale_code)
        minimum = half_values[load_uint16(address, 2)] * np.float32(minimum_code)
        for lane in range(lane_count):
            code = np.int32(load_uint8(address, 16 + 32 * (index >> 1) + lane) >> 4 * (index & 1) & 15)
            output[np.uint64(32 * run + lane)] = _round_value(scale * np.float32(code) - minimum)


@compile_kernel
def _dequantise_q6_k(data: Bytes, half_values: Floats, lane_count: int, output: Bits) -> None:
    for run in range(output.size // 16):
        address, index = get_address(data) + 210 * (run >> 4), run & 15
        scale = half_values[load_uint16(address, 208)] * np.float32(np.int8(load_uint8(address, 192 + index)))
        low_offset, high_offset = (
            64 * (index >> 3) + 16 * (index & 3),
            128 + 32 * (index >> 3) + 16 * (index & 1),
        )
        for lane in range(lane_count):
            low = load_uint8(address, low_offset + lane) >> (index & 4) & 15
            high = load_uint8(address, high_offset + lane) >> (index & 6) & 3
            output[np.uint64(16 * run + lane)] = _round_value(
                scale * np.float32(np.int32((low | high << 4) - 32))
            )


KERNEL_TYPES: dict[GgufType, tuple[Any, int]] = {
    "Q4_0": (_dequantise_q4_0, 16),
    "Q8_0": (_dequantise_q8_0, 32),
    "Q4_K": (_dequantise_q4_k, 32),
    "Q6_K": (_dequantise_q6_k, 16),
}
"""Each kernel, and the number of consecutive values that it reads from consecutive bytes."""


def dequantise_to_bfloat16(data: Bytes, tensor_type: GgufType, output: Bits) -> None:
    """Fill the contiguous `output` with the rounded values of `data`, which holds whole groups."""
    if output.size % get_group_sizes(tensor_type)[0] or data.size != count_bytes(tensor_type, output.size):
        raise ValueError(f"{data.size} bytes of {tensor_type} do not hold {output.size} values")
    if tensor_type in KERNEL_TYPES:
        kernel, lane_count = KERNEL_TYPES[tensor_type]
        kernel(view_read_only(data, np.uint8), _HALF_VALUES, lane_count, output)
    else:
        output[:] = round_to_bits(dequantise_to_floats(data, tensor_type), "bfloat16")
