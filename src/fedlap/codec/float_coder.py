"""Kernels that code a change of 16-bit floats at full precision. See README.md."""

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
from fedlap.codec.ans_tables import MAX_CONTEXTS, STATE_BITS, SYMBOL_COUNT
from fedlap.codec.kernels import Bits, Bytes, compile_inline, compile_kernel, get_address

_CONTEXT_COUNT_BITS = 4
_EXPONENT_BITS = 8
_REFERENCE_BITS = 15
_EXPONENT_SAMPLE_STRIDE = 13
# An exponent at either end gets its own table only if about 200 values pay for that table.
_MIN_TAIL_SAMPLES = 16


@compile_inline
def _get_context(old: Any, mantissa_bits: int, lowest_exponent: int, context_count: int) -> Any:
    exponent = np.int16((old & 0x7FFF) >> mantissa_bits)
    return min(max(np.int16(exponent - lowest_exponent), np.int16(0)), np.int16(context_count - 1))


@compile_kernel
def _choose_contexts(old: Bits, mantissa_bits: int) -> tuple[int, int]:
    """Return the lowest exponent and the number of contexts that cover most of `old`."""
    counts = np.zeros(1 << _EXPONENT_BITS, np.int64)
    for index in range(0, old.size, _EXPONENT_SAMPLE_STRIDE):
        counts[(old[index] & 0x7FFF) >> mantissa_bits] += 1
    highest = counts.size - 1
    while highest > 0 and counts[highest] < _MIN_TAIL_SAMPLES:
        counts[highest - 1] += counts[highest]
        highest -= 1
    lowest = 0
    while lowest < highest and (counts[lowest] < _MIN_TAIL_SAMPLES or highest - lowest >= MAX_CONTEXTS):
        counts[lowest + 1] += counts[lowest]
        lowest += 1
    return lowest, highest - lowest + 1


@compile_kernel
def encode_floats(old: Bits, new: Bits, mantissa_bits: int) -> Bytes:
    """Return the bit stream that turns `old` into `new`; `old` is empty without a source."""
    residuals = np.empty(new.size, np.uint16)
    entries = np.empty(new.size, np.uint16)
    fields = np.empty(1 + MAX_STREAM_HEADER_FIELDS + new.size, np.uint32)
    if old.size:
        lowest_exponent, context_count = _choose_contexts(old, mantissa_bits)
        context_range = lowest_exponent | (context_count - 1) << _EXPONENT_BITS
        fields[0] = pack_field(context_range, _EXPONENT_BITS + _CONTEXT_COUNT_BITS)
        for index in range(new.size):
            source = np.int64(old[index])
            target = np.int16(new[index] ^ (source & 0x8000))
            difference = np.int16((target ^ ((target >> 15) & 0x7FFF)) - (source & 0x7FFF))
            residual = np.uint16(difference << 1 ^ difference >> 15)
            context = _get_context(source, mantissa_bits, lowest_exponent, context_count)
            residuals[index] = residual
            entries[index] = context * ENTRY_STRIDE + get_symbol(residual)
    else:
        context_count = 1
        reference = np.int16(0)
        for index in range(new.size):
            reference = max(reference, np.int16(new[index] & 0x7FFF))
        fields[0] = pack_field(reference, _REFERENCE_BITS)
        for index in range(new.size):
            residual = np.uint16((reference - (new[index] & 0x7FFF)) << 1 | new[index] >> 15)
            residuals[index] = residual
            entries[index] = get_symbol(residual)
    field_count = append_stream(
        residuals, entries, context_count, np.int64(SYMBOL_COUNT), fields, np.int64(1)
    )
    return join_fields(fields[:field_count])


@compile_kernel
def decode_floats(padded: Bytes, old: Bits, mantissa_bits: int, output: Bits) -> bool:
    """Decode into `output`; `old` is empty without a source. Return False if `padded` is malformed."""
    address = get_address(padded)
    reference = 0
    if old.size:
        lowest_exponent, position = read_bits(address, 0, _EXPONENT_BITS)
        last_context, position = read_bits(address, position, _CONTEXT_COUNT_BITS)
        context_count = last_context + 1
        for index in range(output.size):
            output[index] = (
                _get_context(old[index], mantissa_bits, lowest_exponent, context_count) << STATE_BITS
            )
    else:
        reference, position = read_bits(address, 0, _REFERENCE_BITS)
        context_count = 1
        output[:] = 0
    if not is_last_position(
        padded, decode_stream(padded, position, context_count, np.int64(SYMBOL_COUNT), output)
    ):
        return False
    if old.size:
        for index in range(output.size):
            residual, source = np.int64(output[index]), np.int64(old[index])
            ordered = np.int16((source & 0x7FFF) + ((residual >> 1) ^ -(residual & 1)))
            output[index] = ordered ^ ((ordered >> 15) & 0x7FFF) ^ (source & 0x8000)
    else:
        for index in range(output.size):
            residual = np.int64(output[index])
            output[index] = ((reference - (residual >> 1)) & 0x7FFF) | residual << 15
    return True
