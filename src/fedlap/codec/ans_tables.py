"""Symbols and state tables of the patch's entropy coder, tabled ANS. See README.md."""

from typing import Any

import numpy as np

from fedlap.codec.kernels import Bytes, Integers, compile_inline, compile_kernel

STATE_BITS = 10
STATE_COUNT = 1 << STATE_BITS
LANE_COUNT = 4
"""Interleaved states. Their table look-ups overlap in the processor."""
SYMBOL_COUNT = 60
"""The alphabet of residuals: a symbol stands for a range of 16-bit values."""
MASK_SYMBOL_COUNT = 16
"""The alphabet of masks: a symbol is the value."""
MAX_CONTEXTS = 16

_SPREAD_STEP = 643


@compile_inline
def get_bit_length(value: Any) -> Any:
    """Return int.bit_length of a `value` in [1, 2**24)."""
    return (np.float32(np.int32(value)).view(np.int32) >> 23) - 126


@compile_inline
def count_extra_bits(symbol: Any, symbol_count: int) -> Any:
    """Return the number of a residual's low bits that follow `symbol` uncoded."""
    return 0 if symbol_count == MASK_SYMBOL_COUNT else max((symbol >> 2) - 1, 0)


@compile_kernel
def spread_symbols(frequencies: Integers) -> Bytes:
    """Return the symbol of each state. `frequencies` sums to STATE_COUNT."""
    symbols = np.empty(STATE_COUNT, np.uint8)
    state = 0
    for symbol in range(SYMBOL_COUNT):
        for _ in range(frequencies[symbol]):
            symbols[state] = symbol
            state = (state + _SPREAD_STEP) % STATE_COUNT
    return symbols
