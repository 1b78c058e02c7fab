"""The documented formats and arithmetic in plain Python: the kernels' oracle. It imports no fedlap code."""

import math
import struct
from collections.abc import Sequence


def widen_bfloat16(bits: int) -> float:
    return struct.unpack("<f", struct.pack("<I", bits << 16))[0]


class _BitReader:
    def __init__(self, body: bytes) -> None:
        self.body = body
        self.position = 0

    def read_bits(self, bit_count: int) -> int:
        first, shift = divmod(self.position, 8)
        self.position += bit_count
        _require(self.position <= 8 * len(self.body))
        return (int.from_bytes(self.body[first : first + 3], "little") >> shift) & ((1 << bit_count) - 1)


def _require(condition: bool) -> None:
    if not condition:
        raise ValueError("malformed patch")


def _read_table(reader: _BitReader, symbol_count: int) -> list[tuple[int, int, int]]:
    frequencies: list[int] = []
    while sum(frequencies) < 1024:
        zero_count = 0
        while reader.read_bits(1) == 0:
            zero_count += 1
            _require(zero_count <= 10)
        frequencies.append((1 << zero_count) + reader.read_bits(zero_count) - 1)
        _require(len(frequencies) <= symbol_count and sum(frequencies) <= 1024)
    symbols, slot = [0] * 1024, 0
    for symbol, frequency in enumerate(frequencies):
        for _ in range(frequency):
            symbols[slot] = symbol
            slot = (slot + 643) & 1023
    table = []
    for symbol in symbols:
        rank = frequencies[symbol]
        frequencies[symbol] += 1
        bit_count = 11 - rank.bit_length()
        table.append((symbol, bit_count, (rank << bit_count) - 1024))
    return table


def _read_stream(
    reader: _BitReader, context_count: int, contexts: Sequence[int], symbol_count: int = 60
) -> list[int]:
    tables = [_read_table(reader, symbol_count) for _ in range(context_count)]
    states = [reader.read_bits(10) for _ in range(4)]
    values = []
    for index, context in enumerate(contexts):
        symbol, bit_count, base = tables[context][states[index & 3]]
        states[index & 3] = base + reader.read_bits(bit_count)
        extra_bits = 0 if symbol_count == 16 else max((symbol >> 2) - 1, 0)
        values.append(((symbol - 4 * extra_bits) << extra_bits) + reader.read_bits(extra_bits))
    _require(not any(states))
    return values


def _decode_floats(
    reader: _BitReader, old: Sequence[int] | None, count: int, mantissa_bits: int
) -> list[int]:
    if old is None:
        reference = reader.read_bits(15)
        residuals = _read_stream(reader, 1, [0] * count)
        return [((reference - (residual >> 1)) & 0x7FFF) | ((residual & 1) << 15) for residual in residuals]
    lowest_exponent, context_count = reader.read_bits(8), reader.read_bits(4) + 1
    exponents = ((value & 0x7FFF) >> mantissa_bits for value in old)
    contexts = [min(max(exponent - lowest_exponent, 0), context_count - 1) for exponent in exponents]
    new = []
    for value, residual in zip(old, _read_stream(reader, context_count, contexts), strict=True):
        ordered = ((value & 0x7FFF) + ((residual >> 1) ^ -(residual & 1))) & 0xFFFF
        new.append((ordered ^ 0x7FFF if ordered >= 0x8000 else ordered) ^ (value & 0x8000))
    return new


def _locate_value(value: int, mantissa_bits: int, grid_exponent: int) -> tuple[int, int]:
    magnitude = value & 0x7FFF
    exponent = min(max(magnitude >> mantissa_bits, 1), grid_exponent)
    significand = magnitude - ((exponent - 1) << mantissa_bits)
    position = ((significand << 8) >> min(grid_exponent - exponent, 31)) + 128
    return position >> 8, (position & 255) - 128


def _decode_steps(
    reader: _BitReader, old: Sequence[int], mantissa_bits: int, grid_exponent: int
) -> list[int]:
    threshold = reader.read_bits(8)
    locations = [_locate_value(value, mantissa_bits, grid_exponent) for value in old]
    contexts = [0] * math.ceil(len(old) / 4)
    for index, (_, offset) in enumerate(locations):
        contexts[index >> 2] |= (0 < threshold <= abs(offset)) << (index & 3)
    masks = _read_stream(reader, 16 if threshold else 1, contexts, symbol_count=16)
    changed = [index for index in range(4 * len(masks)) if masks[index >> 2] >> (index & 3) & 1]
    _require(all(index < len(old) for index in changed))
    steps = [0] * len(old)
    for index, residual in zip(changed, _read_stream(reader, 1, [0] * len(changed)), strict=True):
        steps[index] = ((residual >> 1) + 1) * (-1 if residual & 1 else 1)
    new = []
    for value, (grid_index, offset), step in zip(old, locations, steps, strict=True):
        target = (grid_index + (-step if offset < 0 else step) + 0x8000) % 0x10000 - 0x8000
        size = abs(target) & 0x7FFF
        shift = min(max(mantissa_bits + 1 - size.bit_length(), 0), grid_exponent - 1)
        magnitude = ((size << shift) + ((grid_exponent - 1 - shift) << mantissa_bits)) & 0x7FFF if size else 0
        new.append(magnitude | (value ^ target) & 0x8000 if magnitude else 0)
    return new


def _decode_bits(
    body: bytes, old: Sequence[int] | None, count: int, mantissa_bits: int, grid_exponent: int
) -> list[int]:
    reader = _BitReader(body)
    if grid_exponent:
        new = _decode_steps(reader, old or [0] * count, mantissa_bits, grid_exponent)
    else:
        new = _decode_floats(reader, old, count, mantissa_bits)
    _require(8 * len(body) - reader.position < 8)
    return new


def _decode_segments(body: bytes, old: Sequence[int] | None, count: int, mantissa_bits: int) -> list[int]:
    new: list[int] = []
    while len(new) < count:
        _require(len(body) >= 9)
        value_count, size, grid_exponent = struct.unpack_from("<IIB", body)
        _require(0 < value_count <= count - len(new) and 9 + size <= len(body))
        _require(grid_exponent < 1 << (15 - mantissa_bits))
        source = old and old[len(new) : len(new) + value_count]
        new += _decode_bits(body[9 : 9 + size], source, value_count, mantissa_bits, grid_exponent)
        body = body[9 + size :]
    _require(not body)
    return new


def compute_stripe(index: int) -> int:
    return (159 * (index // 64) + index // 64 // 256) % 256


def decode_patch(old: Sequence[int] | None, patch: bytes, count: int, dtype: str) -> list[int]:
    """Return the new revision's bit patterns. Raise ValueError if `patch` is malformed."""
    mantissa_bits = {"bfloat16": 7, "float16": 10}[dtype]
    _require(len(patch) >= 12 and patch[4] in (1, 2, 3) and patch[6] <= (old is not None))
    _require(patch[6] and patch[7] if patch[4] == 3 else not patch[7])
    _require(patch[:12] == b"FLPA" + struct.pack("<4BI", patch[4], mantissa_bits, *patch[6:8], count))
    new, offset = list(old) if patch[6] else [0] * count, 12
    for start in range(0, count, 262_144):
        indices = range(start, min(start + 262_144, count))
        if patch[7]:
            indices = [index for index in indices if compute_stripe(index) < patch[7]]
        size = int.from_bytes(patch[offset : offset + 4], "little")
        body = patch[offset + 4 : offset + 4 + size]
        offset += 4 + size
        _require(size <= 2 * len(indices) and offset <= len(patch))
        source = [old[index] for index in indices] if patch[6] else None
        if size == 2 * len(indices):
            values = struct.unpack(f"<{len(indices)}H", body)
        elif patch[4] == 1:
            values = _decode_bits(body, source, len(indices), mantissa_bits, grid_exponent=0)
        else:
            values = _decode_segments(body, source, len(indices), mantissa_bits)
        for index, value in zip(indices, values, strict=True):
            new[index] = value
    _require(offset == len(patch))
    return new
