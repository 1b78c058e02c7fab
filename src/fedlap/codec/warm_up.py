"""Loads the kernels ahead of the first round, which compilation would otherwise delay."""

import sys
from pathlib import Path

import numpy as np

from fedlap.codec import field64, sketch_kernel
from fedlap.codec.floats import add_scaled_delta, round_to_bits
from fedlap.codec.ggml import KERNEL_TYPES, dequantise_to_bfloat16
from fedlap.codec.grid import Segment
from fedlap.codec.heartbeat import record_pauses
from fedlap.codec.kernels import view_bytes, view_read_only
from fedlap.codec.normals import transform_to_normals
from fedlap.codec.patch import apply_patch, encode_patch
from fedlap.codec.ring import add_rounded_levels, add_words, pack_words
from fedlap.codec.stream_calls import repeat_stream_call


def _compile_proof_kernels() -> None:
    elements, matrix = np.zeros(1, np.uint64), np.zeros((1, 1), np.uint64)
    field64.subtract_elements(elements, field64.compute_lagrange_basis(elements, np.uint64(0)))
    field64.combine_rows(field64.multiply_rows(matrix, matrix), matrix)
    field64.shift_evaluations(matrix, elements, elements)
    field64.write_square_factors(np.zeros(0, np.uint32), 16, False, matrix)
    packed = view_bytes(bytes(2 * sketch_kernel.GROUP_ROW_COUNT * sketch_kernel.ROW_WORD_COUNT))
    for dtype in (np.uint16, np.uint32):
        shifts, signs = np.zeros((0, 0), np.uint32), np.zeros((0, 0), np.uint16)
        sketch_kernel.add_row_group(np.zeros((0, 0), dtype), packed, 16, shifts, signs)


def compile_kernels() -> None:
    """Compile every kernel, or load it from Numba's cache on disk."""
    _compile_proof_kernels()
    repeat_stream_call(0, 0, view_bytes(b""), 0, 0)
    record_pauses(0, 0, 0, 0, 0, np.ones(1, np.int64), np.zeros(1, np.int64), np.zeros((1, 2), np.int64))
    for words in (np.zeros(2, np.uint16), np.zeros(2, np.uint32)):
        packed = pack_words(words, 12)
        add_words(words, packed, 12)
        zero, values = np.float32(0), view_read_only(np.zeros(2), np.float32)
        add_rounded_levels(words, values, np.zeros(2, np.uint16), zero, zero)
    transform_to_normals(np.zeros(3, np.uint64), np.empty(2))
    block = round_to_bits(np.zeros(128, np.float32), "bfloat16")
    add_scaled_delta(block, np.zeros(block.size, np.float32), 1.0, "bfloat16", np.empty_like(block))
    for tensor_type in KERNEL_TYPES:
        dequantise_to_bfloat16(np.empty(0, np.uint8), tensor_type, np.empty(0, np.uint16))
    for grid in ((), (Segment(0, block.size, quantum=1.0),)):
        apply_patch(block, encode_patch(block, block, "bfloat16", grid), block.size, "bfloat16")


if __name__ == "__main__":
    compile_kernels()
    if len(sys.argv) > 1:
        from fedlap.codec.precompiled import store_kernels

        store_kernels(Path(sys.argv[1]), has_library="--library" in sys.argv)
