"""The arithmetic of masters and revisions in the codec's README, in NumPy and without fedlap.codec."""

import numpy as np
from numpy.typing import NDArray

CHUNK_PARAMETERS = 65_536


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
