"""Kernel that entropy-codes one chunk of a patch. Every machine produces the same bytes."""

from typing import Any

import numpy as np

from fedlap.codec.ans_tables import (
    CONTEXT_COUNT_BITS,
    EXPONENT_BITS,
    LANE_COUNT,
    MAX_CONTEXTS,
    REFERENCE_BITS,
    STATE_BITS,
    STATE_COUNT,
    SYMBOL_COUNT,
    count_extra_bits,
    get_bit_length,
    get_context,
    spread_symbols,
)
from fedlap.codec.kernels import Bits, Bytes, Integers, compile_inline, compile_kernel

# A field is up to 23 bits of the stream, stored above its 5-bit length.
_LENGTH_BITS = 5
# An entry is context x _ENTRY_STRIDE + symbol.
_ENTRY_STRIDE = 64
_EXPONENT_SAMPLE_STRIDE = 13
# An exponent at either end gets its own table only if about 200 values pay for that table.
_MIN_TAIL_SAMPLES = 16


@compile_inline
def _pack_field(value: Any, bit_count: Any) -> Any:
    return value << _LENGTH_BITS | bit_count


@compile_kernel
def _choose_contexts(old: Bits, mantissa_bits: int) -> tuple[int, int]:
    """Return the lowest exponent and the number of contexts that cover most of `old`."""
    counts = np.zeros(1 << EXPONENT_BITS, np.int64)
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


@compile_inline
def _get_symbol(residual: Any) -> Any:
    """Return 4 x the number of extra bits + the residual's top three bits."""
    # A float32's exponent and top two mantissa bits are the bit length and the next two bits.
    logarithm = (np.float32(np.int32(residual)).view(np.int32) >> 21) - 4 * 128
    return np.int32(residual) if residual < 8 else np.int32(logarithm)


@compile_kernel
def _normalise_counts(counts: Integers) -> Integers:
    """Return frequencies that sum to STATE_COUNT and are positive wherever `counts` is."""
    frequencies = np.zeros(SYMBOL_COUNT, np.int64)
    total = counts.sum()
    if total == 0:
        frequencies[0] = STATE_COUNT
        return frequencies
    for symbol in range(SYMBOL_COUNT):
        if counts[symbol]:
            frequencies[symbol] = max((counts[symbol] * STATE_COUNT + total // 2) // total, 1)
    excess = frequencies.sum() - STATE_COUNT
    while excess:
        # Changing a frequency f by one changes the size in proportion to count / (f +- 1/2).
        step = -1 if excess > 0 else 1
        best, best_gain = 0, -(1 << 62)
        for symbol in range(SYMBOL_COUNT):
            if counts[symbol] and frequencies[symbol] + step:
                gain = step * ((counts[symbol] << 20) // (2 * frequencies[symbol] + step))
                if gain > best_gain:
                    best, best_gain = symbol, gain
        frequencies[best] += step
        excess += step
    return frequencies


@compile_kernel
def _build_tables(frequencies: Integers, first_slot: int, rules: Integers, successors: Bits) -> None:
    """Invert the decoder's table: `successors` lists each symbol's states, from `first_slot` on.

    A rule packs the bias that gives a state's bit count, the extra bit count, and the symbol's slot offset.
    """
    slots = np.empty(SYMBOL_COUNT, np.int64)
    slot = first_slot
    for symbol in range(SYMBOL_COUNT):
        frequency = frequencies[symbol]
        slots[symbol] = slot
        if frequency:
            max_bits = STATE_BITS + 1 - get_bit_length(frequency)
            bias = ((max_bits + 1) << 16) - (frequency << max_bits)
            rules[symbol] = (slot - frequency) << 32 | bias << 8 | count_extra_bits(symbol)
        slot += frequency
    symbols = spread_symbols(frequencies)
    for state in range(STATE_COUNT):
        successors[slots[symbols[state]]] = STATE_COUNT + state
        slots[symbols[state]] += 1


@compile_kernel
def _encode_residuals(residuals: Bits, entries: Bits, rules: Integers, successors: Bits, fields: Any) -> None:
    """Write the initial states and one field per residual. ANS encodes from the last value to the first."""
    state_0 = state_1 = state_2 = state_3 = STATE_COUNT
    for index in range(residuals.size - 1, -1, -1):
        rule = rules[entries[np.uint64(index)]]
        extra_bits = rule & 63
        state_bits = (((state_3 + ((rule >> 8) & 0xFFFFFF)) >> 16) - 1) & 63
        value = (state_3 & ((1 << state_bits) - 1)) | (
            residuals[np.uint64(index)] & ((1 << extra_bits) - 1)
        ) << state_bits
        fields[np.uint64(LANE_COUNT + index)] = _pack_field(value, state_bits + extra_bits)
        successor: Any = np.int64(successors[np.uint64((rule >> 32) + (state_3 >> state_bits))])
        state_0, state_1, state_2, state_3 = successor, state_0, state_1, state_2
    for lane, state in enumerate((state_0, state_1, state_2, state_3)):
        fields[lane] = _pack_field(state - STATE_COUNT, STATE_BITS)


@compile_kernel
def _join_fields(fields: Any) -> Bytes:
    words = np.empty(fields.size + 1, np.uint32)
    word_count = pending = pending_bits = 0
    for field in fields:
        pending |= field >> _LENGTH_BITS << pending_bits
        pending_bits += field & ((1 << _LENGTH_BITS) - 1)
        words[np.uint64(word_count)] = pending
        word_count += pending_bits >> 5
        pending >>= pending_bits & 32
        pending_bits &= 31
    words[word_count] = pending
    return words.view(np.uint8)[: 4 * word_count + (pending_bits + 7) // 8]


@compile_kernel
def encode_chunk(old: Bits, new: Bits, mantissa_bits: int) -> Bytes:
    """Return the coded body that turns `old` into `new`; `old` is empty without a source."""
    residuals = np.empty(new.size, np.uint16)
    entries = np.empty(new.size, np.uint16)
    fields = np.empty(1 + MAX_CONTEXTS * SYMBOL_COUNT + LANE_COUNT + new.size, np.uint32)
    if old.size:
        lowest_exponent, context_count = _choose_contexts(old, mantissa_bits)
        context_range = lowest_exponent | (context_count - 1) << EXPONENT_BITS
        fields[0] = _pack_field(context_range, EXPONENT_BITS + CONTEXT_COUNT_BITS)
        for index in range(new.size):
            source = np.int64(old[index])
            target = np.int16(new[index] ^ (source & 0x8000))
            difference = np.int16((target ^ ((target >> 15) & 0x7FFF)) - (source & 0x7FFF))
            residual = np.uint16(difference << 1 ^ difference >> 15)
            context = get_context(source, mantissa_bits, lowest_exponent, context_count)
            residuals[index] = residual
            entries[index] = context * _ENTRY_STRIDE + _get_symbol(residual)
    else:
        context_count = 1
        reference = np.int16(0)
        for index in range(new.size):
            reference = max(reference, np.int16(new[index] & 0x7FFF))
        fields[0] = _pack_field(reference, REFERENCE_BITS)
        for index in range(new.size):
            residual = np.uint16((reference - (new[index] & 0x7FFF)) << 1 | new[index] >> 15)
            residuals[index] = residual
            entries[index] = _get_symbol(residual)
    counts = np.zeros(context_count * _ENTRY_STRIDE, np.int64)
    for index in range(new.size):
        counts[entries[index]] += 1
    rules = np.empty(context_count * _ENTRY_STRIDE, np.int64)
    successors = np.empty(context_count * STATE_COUNT, np.uint16)
    field_count = 1
    for context in range(context_count):
        first_entry = context * _ENTRY_STRIDE
        frequencies = _normalise_counts(counts[first_entry : first_entry + SYMBOL_COUNT])
        _build_tables(frequencies, context * STATE_COUNT, rules[first_entry:], successors)
        total = symbol = 0
        while total < STATE_COUNT:
            zero_count = get_bit_length(frequencies[symbol] + 1) - 1
            low_bits = frequencies[symbol] + 1 - (1 << zero_count)
            fields[field_count] = _pack_field((2 * low_bits + 1) << zero_count, 2 * zero_count + 1)
            field_count += 1
            total += frequencies[symbol]
            symbol += 1
    _encode_residuals(residuals, entries, rules, successors, fields[field_count:])
    return _join_fields(fields[: field_count + LANE_COUNT + new.size])
