"""The formats and arithmetic of the codec's and aggregation's READMEs, in NumPy and without fedlap.codec."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

HEADER_SIZE_BYTES = 96
CHUNK_PARAMETERS = 65_536
_GROUP_PARAMETERS = 128


@dataclass(frozen=True)
class Header:
    bits: int
    parameter_count: int
    step_count: int
    weight: int
    base_digest: str


def read_header(payload: bytes) -> Header:
    parameter_count, step_count = np.frombuffer(payload, "<u4", 2, offset=8).tolist()
    weight = int.from_bytes(payload[16:24], "little", signed=True)
    return Header(payload[5], parameter_count, step_count, weight, payload[24:56].hex())


def slice_chunk(payload: bytes, bits: int, chunk: int) -> bytes:
    group_size_bytes = 2 * _GROUP_PARAMETERS if bits == 16 else 2 + 16 * bits
    chunk_size_bytes = CHUNK_PARAMETERS // _GROUP_PARAMETERS * group_size_bytes
    start = HEADER_SIZE_BYTES + chunk * chunk_size_bytes
    return payload[start : start + chunk_size_bytes]


def compute_fraction_bits(max_update_weight: int, max_update_magnitude: float) -> int:
    return min(46 - max_update_weight.bit_length() - math.frexp(max_update_magnitude)[1], 100)


def add_chunk(sums: NDArray[np.int64], data: bytes, bits: int, weight: int, fraction_bits: int) -> None:
    """Add the terms of one chunk of a payload to `sums`, which has one element per value of the chunk."""

    def read_fixed_point(count: int) -> NDArray[np.int64]:
        values = widen_bits(np.frombuffer(data, "<u2", count), "bfloat16").astype(np.float64)
        fixed_values: NDArray[np.int64] = np.rint(np.ldexp(values, fraction_bits)).astype(np.int64)
        return weight * fixed_values

    if bits == 16:
        sums += read_fixed_point(sums.size)
        return
    group_count, max_code = -(-sums.size // _GROUP_PARAMETERS), 2**bits - 1
    packed = np.frombuffer(data, np.uint8, offset=2 * group_count).reshape(group_count, 16 * bits)
    codes = np.concatenate([(packed >> shift) & max_code for shift in range(0, 8, bits)], axis=1)
    levels = 2 * codes.astype(np.int16) - max_code
    sums += (levels * read_fixed_point(group_count)[:, None]).reshape(-1)[: sums.size]


def compute_mean(sums: NDArray[np.int64], total_weight: int, fraction_bits: int) -> NDArray[np.float32]:
    mean: NDArray[np.float64] = np.ldexp(sums.astype(np.float64) / max(total_weight, 1), -fraction_bits)
    return mean.astype(np.float32)


def widen_bits(bits: NDArray[np.uint16], dtype: str) -> NDArray[np.float32]:
    if dtype == "float16":
        return bits.view(np.float16).astype(np.float32)
    return (bits.astype(np.uint32) << 16).view(np.float32)


def compute_dither(
    indices: NDArray[np.int64], block_digest: str, widths: NDArray[np.float64]
) -> NDArray[np.float32]:
    """Return what the first master adds to the values of version 0 at `indices`."""
    words = (indices + int(block_digest[:8], 16)) % 2**32
    for shift, factor in ((16, 0x21F0AAAD), (15, 0x735A2D97)):
        words = (words ^ (words >> shift)) * factor % 2**32
    return np.asarray((words // 2**24 - 127.5) * widths / 256, np.float32)


def snap_to_grid(master: NDArray[np.float32], quanta: NDArray[np.float64]) -> NDArray[np.float32]:
    """Round each value to a multiple of its entry of `quanta`, ties to even, unless that entry is 0."""
    has_grid = quanta > 0
    multiples = np.rint(master / np.where(has_grid, quanta, 1)) * quanta
    return np.where(has_grid, np.where(multiples == 0, 0, multiples), master).astype(np.float32)


def round_master(master: NDArray[np.float32], dtype: str) -> NDArray[np.uint16]:
    """Round finite values to the nearest 16-bit value, ties to even, saturating."""
    if dtype == "float16":
        return np.clip(master, -65504, 65504).astype(np.float16).view(np.uint16)
    words = master.view(np.uint32)
    truncated, remainder = words >> 16, words & 0xFFFF
    is_rounded_up = (remainder > 0x8000) | ((remainder == 0x8000) & (truncated & 1 == 1))
    rounded: NDArray[np.uint32] = truncated + (is_rounded_up & (truncated & 0x7FFF < 0x7F7F))
    return rounded.astype(np.uint16)
