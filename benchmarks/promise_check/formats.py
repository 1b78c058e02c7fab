"""Updates, the fold and patches of a bfloat16 model, written from docs/formats.md alone."""

import hashlib
import math
import struct
from typing import NamedTuple

import numpy as np

_HEADER = struct.Struct("<4sBBxxIIq32s8x")
_GROUP_SIZE = 128
_UPDATE_CHUNK_SIZE = 65_536
_PATCH_CHUNK_SIZE = 262_144


class Update(NamedTuple):
    """Value i is levels[i] * scales[i]."""

    bits: int
    step_count: int
    weight: int
    base_digest: str
    levels: np.ndarray
    scales: np.ndarray


def hash_bytes(data) -> str:
    return hashlib.sha256(data).hexdigest()


def widen_to_float32(bits: np.ndarray) -> np.ndarray:
    return (bits.astype(np.uint32) << 16).view(np.float32)


def round_to_bfloat16(values: np.ndarray) -> np.ndarray:
    words = np.asarray(values, np.float32).view(np.uint32)
    return ((words + 0x7FFF + ((words >> 16) & 1)) >> 16).astype(np.uint16)


def create_update(generator, count: int, bits: int, base_digest: str, weight: int, magnitude: float) -> bytes:
    """Return a random update of `count` values whose absolute values are about `magnitude` at most."""
    parts = [_HEADER.pack(b"FLUP", 1, bits, count, 1, weight, bytes.fromhex(base_digest))]
    if bits == 16:
        return parts[0] + round_to_bfloat16(generator.uniform(-1, 1, count) * magnitude).tobytes()
    for start in range(0, count, _UPDATE_CHUNK_SIZE):
        group_count = math.ceil(min(count - start, _UPDATE_CHUNK_SIZE) / _GROUP_SIZE)
        scales = generator.uniform(0, 1, group_count) * magnitude / (2**bits - 1)
        parts += [round_to_bfloat16(scales).tobytes(), generator.bytes(group_count * 16 * bits)]
    return b"".join(parts)


def parse_update(payload: bytes) -> Update:
    _, _, bits, count, step_count, weight, base = _HEADER.unpack_from(payload)
    offset = _HEADER.size
    if bits == 16:
        values = widen_to_float32(np.frombuffer(payload, np.uint16, count, offset))
        return Update(bits, step_count, weight, base.hex(), np.ones(count, np.int64), values)
    levels, scales, highest_code = [], [], 2**bits - 1
    for start in range(0, count, _UPDATE_CHUNK_SIZE):
        group_count = math.ceil(min(count - start, _UPDATE_CHUNK_SIZE) / _GROUP_SIZE)
        scales.append(widen_to_float32(np.frombuffer(payload, np.uint16, group_count, offset)))
        packed = np.frombuffer(payload, np.uint8, group_count * 16 * bits, offset + 2 * group_count)
        packed = packed.reshape(group_count, -1)
        codes = np.hstack([(packed >> shift) & highest_code for shift in range(0, 8, bits)])
        levels.append(2 * codes.ravel().astype(np.int64) - highest_code)
        offset += 2 * group_count + packed.size
    value_scales = np.repeat(np.concatenate(scales), _GROUP_SIZE)[:count]
    return Update(bits, step_count, weight, base.hex(), np.concatenate(levels)[:count], value_scales)


def is_within_limits(update: Update, descriptor: dict) -> bool:
    values = update.levels * update.scales.astype(np.float64)
    return bool(
        1 <= update.weight <= descriptor["max_update_weight"]
        and np.abs(values).max() <= descriptor["max_update_magnitude"]
        and math.sqrt(np.mean(values**2)) <= descriptor["max_update_rms"]
    )


def fold_updates(master: np.ndarray, updates: list[Update], descriptor: dict) -> np.ndarray:
    """Return the next float32 master copy."""
    exponent = math.frexp(descriptor["max_update_magnitude"])[1]
    unit = 2.0 ** min(46 - descriptor["max_update_weight"].bit_length() - exponent, 100)
    sums = sum(
        update.weight * update.levels * np.rint(update.scales.astype(np.float64) * unit).astype(np.int64)
        for update in updates
    )
    mean = (sums.astype(np.float64) / sum(update.weight for update in updates) / unit).astype(np.float32)
    return master + np.float32(descriptor["spec"]["server_learning_rate"]) * mean


def apply_patch(old: np.ndarray, patch: bytes) -> np.ndarray:
    chunks, offset = [], 12
    for start in range(0, old.size, _PATCH_CHUNK_SIZE):
        source = old[start : start + _PATCH_CHUNK_SIZE]
        (size,) = struct.unpack_from("<I", patch, offset)
        body = patch[offset + 4 : offset + 4 + size]
        chunks.append(np.frombuffer(body, np.uint16) if size == 2 * source.size else _decode(source, body))
        offset += 4 + size
    return np.concatenate(chunks)


def _decode(source: np.ndarray, body: bytes) -> np.ndarray:
    position = 0

    def read_bits(count: int) -> int:
        nonlocal position
        word = int.from_bytes(body[position >> 3 : (position >> 3) + 3], "little") >> (position & 7)
        position += count
        return word & ((1 << count) - 1)

    lowest_exponent = read_bits(8)
    tables = [_read_table(read_bits) for _ in range(read_bits(4) + 1)]
    states = [read_bits(10) for _ in range(4)]
    values = []
    for index, old in enumerate(source.tolist()):
        context = min(max(((old & 0x7FFF) >> 7) - lowest_exponent, 0), len(tables) - 1)
        symbol, bit_count, base = tables[context][states[index & 3]]
        states[index & 3] = base + read_bits(bit_count)
        extra_bits = max((symbol >> 2) - 1, 0)
        residual = ((symbol - 4 * extra_bits) << extra_bits) + read_bits(extra_bits)
        ordered = ((old & 0x7FFF) + ((residual >> 1) ^ -(residual & 1))) & 0xFFFF
        values.append((ordered ^ 0x7FFF if ordered >= 0x8000 else ordered) ^ (old & 0x8000))
    return np.array(values, np.uint16)


def _read_table(read_bits) -> list[tuple[int, int, int]]:
    frequencies: list[int] = []
    while sum(frequencies) < 1024:
        zero_count = next(count for count in range(11) if read_bits(1))
        frequencies.append((1 << zero_count) + read_bits(zero_count) - 1)
    symbols = [symbol for symbol, frequency in enumerate(frequencies) for _ in range(frequency)]
    symbols_by_slot = {643 * index & 1023: symbol for index, symbol in enumerate(symbols)}
    table = []
    for slot in range(1024):
        symbol = symbols_by_slot[slot]
        rank = frequencies[symbol]
        frequencies[symbol] += 1
        bit_count = 11 - rank.bit_length()
        table.append((symbol, bit_count, (rank << bit_count) - 1024))
    return table
