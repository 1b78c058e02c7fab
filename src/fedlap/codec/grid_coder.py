"""Kernels that code a change to values on a grid: masks of the changed values, then their steps.

Most values keep their grid index, so one symbol covers four.
See README.md and journal/grid-coder.md.
"""

from typing import Any

import numpy as np

from fedlap.codec.ans_decoder import decode_stream, is_last_position, read_bits
from fedlap.codec.ans_encoder import (
    ENTRY_STRIDE,
    MAX_STREAM_HEADER_FIELDS,
    append_stream,
    get_symbol,
    join_fields,
    pack_field,
)
from fedlap.codec.ans_tables import MASK_SYMBOL_COUNT, MAX_CONTEXTS, STATE_BITS, SYMBOL_COUNT
from fedlap.codec.kernels import (
    Bits,
    Bytes,
    compile_inline,
    compile_kernel,
    count_trailing_zeros,
    get_address,
)

_MASK_BITS = 4
_MASKS_PER_WORD = 16
_FRACTION_BITS = 8
_HALF_STEP = 1 << (_FRACTION_BITS - 1)
_THRESHOLD_BITS = 8
# Below this size, 16 tables cost more than their contexts save.
_MIN_CONTEXT_VALUES = 16_384
_POWERS_OF_TWO = 2 ** np.arange(17, dtype=np.int32)


# Numba widens integers to 64 bits, and LLVM does not narrow a variable shift again. So the next two functions
# multiply by entries of _POWERS_OF_TWO instead of shifting, and keep 32-bit vector lanes.


@compile_inline
def _locate_value(bits: Any, mantissa_bits: int, grid_exponent: int) -> tuple[Any, Any]:
    """Return the grid index nearest to a value's magnitude, and the offset from it in 1/256 steps."""
    unit, grid_field = np.int16(1 << mantissa_bits), np.int16(grid_exponent << mantissa_bits)
    magnitude = np.int16(bits & 0x7FFF)
    lowest_field = np.int16(max(grid_exponent - 31, 1) << mantissa_bits)
    field = min(max(np.int16(magnitude & -unit), lowest_field), grid_field)
    significand = np.int16(magnitude - field + unit)
    factor_bits = np.int32(
        (127 + _FRACTION_BITS << 23) - np.int16(grid_field - field) * _POWERS_OF_TWO[23 - mantissa_bits]
    )
    position = np.int32(np.int32(np.float32(significand) * factor_bits.view(np.float32)) + _HALF_STEP)
    return np.int16(position >> _FRACTION_BITS), np.int16((position & 0xFF) - _HALF_STEP)


@compile_inline
def _compute_magnitude(grid_index: Any, mantissa_bits: int, grid_exponent: int) -> Any:
    """Return the bits of the non-negative value with `grid_index`."""
    unit, subnormal_shift = np.int16(1 << mantissa_bits), min(grid_exponent - 1, mantissa_bits)
    float_bits = np.float32(grid_index).view(np.int32)
    narrowed = np.int32((float_bits >> 13) * _POWERS_OF_TWO[mantissa_bits - 7]) >> 3
    normal = np.int16(narrowed + (grid_exponent - mantissa_bits - 127 << mantissa_bits))
    large = np.int16(grid_index + (grid_exponent - 1 << mantissa_bits))
    subnormal = np.int16(grid_index * _POWERS_OF_TWO[subnormal_shift])
    small = subnormal if grid_index < np.int16(unit >> subnormal_shift) else normal
    return np.int16((small if grid_index < unit else large) & 0x7FFF)


@compile_inline
def _count_masks(value_count: int) -> int:
    return (value_count + _MASK_BITS - 1) // _MASK_BITS


@compile_kernel
def _pack_flags(flags: Bytes) -> Bits:
    """Return one mask for every four `flags`, each 0 or 1. Their number is a multiple of four."""
    words = flags.view(np.uint32)
    masks = np.empty(words.size, np.uint16)
    for index in range(words.size):
        masks[index] = np.uint32(words[index] * 0x10204080) >> 28
    return masks


@compile_kernel
def _compute_contexts(old: Bits, mantissa_bits: int, grid_exponent: int, threshold: int) -> Bits:
    """Return masks of the values whose offset is at least `threshold`, which a small change moves."""
    flags = np.zeros(_MASK_BITS * _count_masks(old.size), np.uint8)
    for index in range(old.size if threshold else 0):
        offset = _locate_value(old[index], mantissa_bits, grid_exponent)[1]
        flags[index] = max(offset, np.int16(-offset)) >= np.int16(threshold)
    return _pack_flags(flags)


@compile_kernel
def _list_changed_values(masks: Bits) -> Any:
    """Return the indices of the set bits of `masks`."""
    indices = np.empty(_MASK_BITS * masks.size, np.uint32)
    change_count = 0
    for first in range(0, masks.size, _MASKS_PER_WORD):
        word: Any = 0
        for lane in range(min(_MASKS_PER_WORD, masks.size - first)):
            word |= np.int64(masks[np.uint64(first + lane)]) << (_MASK_BITS * lane)
        while word:
            indices[np.uint64(change_count)] = _MASK_BITS * first + count_trailing_zeros(word)
            change_count += 1
            word &= word - 1
    return indices[:change_count]


@compile_inline
def _choose_threshold(value_count: int, change_count: int, is_source_on_grid: bool) -> int:
    """Return the offset from which a value is likely to change, or 0 if offsets predict nothing."""
    if is_source_on_grid or value_count < _MIN_CONTEXT_VALUES:
        return 0
    return _HALF_STEP - min(4 * _HALF_STEP * change_count // value_count, _HALF_STEP // 2)


@compile_inline
def _expand_index(signed_index: Any, old_bits: Any, mantissa_bits: int, grid_exponent: int) -> Any:
    """Return the bits of the value with `signed_index`, whose sign is relative to that of `old_bits`."""
    magnitude = _compute_magnitude(np.int16(abs(signed_index) & 0x7FFF), mantissa_bits, grid_exponent)
    return np.uint16(magnitude | (old_bits ^ signed_index) & (0x8000 if magnitude else 0))


@compile_kernel
def encode_steps(old: Bits, new: Bits, mantissa_bits: int, grid_exponent: int) -> Bytes:
    """Return the bit stream that turns `old` into `new`. It is empty if `new` is not on the grid."""
    steps = np.empty(new.size, np.int16)
    flags = np.zeros(_MASK_BITS * _count_masks(new.size), np.uint8)
    mismatches, offsets = np.uint16(0), np.int16(0)
    for index in range(new.size):
        target_index = _locate_value(new[index], mantissa_bits, grid_exponent)[0]
        target_index = np.int16(-target_index if (old[index] ^ new[index]) & 0x8000 else target_index)
        restored = _expand_index(target_index, old[index], mantissa_bits, grid_exponent)
        mismatches = max(mismatches, np.uint16(restored ^ new[index]))
        steps[index] = target_index
    if mismatches:
        return np.empty(0, np.uint8)
    for index in range(new.size):
        source_index, offset = _locate_value(old[index], mantissa_bits, grid_exponent)
        offsets = max(offsets, np.int16(offset & 0xFF))
        step = np.int16(steps[index] - source_index)
        steps[index] = -step if offset < 0 else step
        flags[index] = step != 0
    masks = _pack_flags(flags)
    indices = _list_changed_values(masks)
    threshold = _choose_threshold(new.size, indices.size, offsets == 0)
    entries = _compute_contexts(old, mantissa_bits, grid_exponent, threshold)
    for index in range(masks.size):
        entries[index] = entries[index] * ENTRY_STRIDE + masks[index]
    fields = np.empty(1 + 2 * MAX_STREAM_HEADER_FIELDS + masks.size + indices.size, np.uint32)
    fields[0] = pack_field(threshold, _THRESHOLD_BITS)
    field_count = append_stream(
        masks, entries, MAX_CONTEXTS if threshold else 1, np.int64(MASK_SYMBOL_COUNT), fields, np.int64(1)
    )
    residuals = np.empty(indices.size, np.uint16)
    entries = np.empty(indices.size, np.uint16)
    for change in range(indices.size):
        step = steps[indices[change]]
        residuals[change] = 2 * abs(np.int64(step)) - 1 - (step > 0)
        entries[change] = get_symbol(residuals[change])
    return join_fields(
        fields[: append_stream(residuals, entries, np.int64(1), np.int64(SYMBOL_COUNT), fields, field_count)]
    )


@compile_kernel
def decode_steps(padded: Bytes, old: Bits, mantissa_bits: int, grid_exponent: int, output: Bits) -> bool:
    """Decode into `output`. Return False if `padded` is malformed."""
    threshold, position = read_bits(get_address(padded), 0, _THRESHOLD_BITS)
    masks = _compute_contexts(old, mantissa_bits, grid_exponent, threshold)
    for index in range(masks.size):
        masks[index] <<= STATE_BITS
    position = decode_stream(
        padded, position, MAX_CONTEXTS if threshold else 1, np.int64(MASK_SYMBOL_COUNT), masks
    )
    if position < 0:
        return False
    indices = _list_changed_values(masks)
    if indices.size and indices[-1] >= output.size:
        return False
    residuals = np.zeros(indices.size, np.uint16)
    if not is_last_position(
        padded, decode_stream(padded, position, np.int64(1), np.int64(SYMBOL_COUNT), residuals)
    ):
        return False
    steps = np.zeros(output.size, np.int16)
    for change in range(indices.size):
        residual = np.int64(residuals[change])
        steps[indices[change]] = ((residual >> 1) + 1) * (1 - 2 * (residual & 1))
    for index in range(output.size):
        source_index, offset = _locate_value(old[index], mantissa_bits, grid_exponent)
        target_index = np.int16(source_index + (-steps[index] if offset < 0 else steps[index]))
        output[index] = _expand_index(target_index, old[index], mantissa_bits, grid_exponent)
    return True
