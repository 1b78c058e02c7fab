"""Size and single-core speed of patch coders on synthetic and real revisions.

Usage: pip install constriction; python compare_patch_coders.py REAL.npz (from record_real_updates.py)
"""

import heapq
import sys
import time
from functools import partial

import constriction
import numba
import numpy as np
import zstandard

from fedlap.codec.floats import round_to_bits
from fedlap.codec.patch import PATCH_CHUNK_PARAMETERS, apply_patch, encode_patch

DTYPE = "bfloat16"


@numba.njit
def compute_residuals(old, new):
    residuals = np.empty(old.size, np.uint16)
    for index in range(old.size):
        target = np.int16(new[index] ^ (old[index] & 0x8000))
        difference = np.int16((target ^ ((target >> 15) & 0x7FFF)) - (old[index] & 0x7FFF))
        residuals[index] = difference << 1 ^ difference >> 15
    return residuals


@numba.njit
def apply_residuals(old, residuals):
    new = np.empty(old.size, np.uint16)
    for index in range(old.size):
        residual = np.int64(residuals[index])
        ordered = np.int16((old[index] & 0x7FFF) + ((residual >> 1) ^ -(residual & 1)))
        new[index] = ordered ^ ((ordered >> 15) & 0x7FFF) ^ (old[index] & 0x8000)
    return new


@numba.njit
def sort_by_exponent(old):
    """Return the stable order of `old` by exponent, and the 257 boundaries of the exponents in it."""
    counts = np.zeros(257, np.int64)
    for value in old:
        counts[((value >> 7) & 0xFF) + 1] += 1
    boundaries = np.cumsum(counts)
    cursors, order = boundaries.copy(), np.empty(old.size, np.uint32)
    for index in range(old.size):
        exponent = (old[index] >> 7) & 0xFF
        order[cursors[exponent]] = index
        cursors[exponent] += 1
    return order, boundaries


@numba.njit
def undo_sort(order, values):
    output = np.empty(order.size, np.uint16)
    for index in range(order.size):
        output[order[index]] = values[index]
    return output


def compress_planes(values):
    return [zstandard.compress(plane.tobytes(), 1) for plane in values.view(np.uint8).reshape(-1, 2).T]


def decompress_planes(parts):
    low, high = (np.frombuffer(zstandard.decompress(part), np.uint8) for part in parts)
    return np.left_shift(high, 8, dtype=np.uint16) | low


def split_by_exponent(old, new):
    order, boundaries = sort_by_exponent(old)
    return [group for group in np.split(compute_residuals(old, new)[order], boundaries) if group.size]


def encode_grouped(old, new):
    return [part for group in split_by_exponent(old, new) for part in compress_planes(group)]


def decode_grouped(old, parts):
    groups = [decompress_planes(parts[index : index + 2]) for index in range(0, len(parts), 2)]
    return apply_residuals(old, undo_sort(sort_by_exponent(old)[0], np.concatenate(groups)))


def create_model(counts):
    return constriction.stream.model.Categorical(np.append(counts, 0) + 1e-9, perfect=False)


def encode_constriction(old, new):
    """Code residuals below 255 by exponent, and the rest raw after an escape. Tables are 1 byte a symbol."""
    parts = []
    for group in split_by_exponent(old, new):
        symbols = np.minimum(group, 255).astype(np.int32)
        counts = np.bincount(symbols)
        logarithms = np.where(counts, 1 + np.round(8 * np.log2(np.maximum(counts, 1))), 0).astype(np.uint8)
        coder = constriction.stream.stack.AnsCoder()
        coder.encode_reverse(symbols, create_model(np.exp2(logarithms / 8) * (logarithms > 0)))
        parts += [zstandard.compress(logarithms.tobytes()), coder.get_compressed(), group[group >= 255]]
    return parts


def decode_constriction(old, parts):
    order, boundaries = sort_by_exponent(old)
    sizes, groups = np.diff(boundaries), []
    for index, size in enumerate(sizes[sizes > 0]):
        table, words, escapes = parts[3 * index : 3 * index + 3]
        logarithms = np.frombuffer(zstandard.decompress(table), np.uint8)
        model = create_model(np.exp2(logarithms / 8) * (logarithms > 0))
        group = constriction.stream.stack.AnsCoder(words).decode(model, int(size))
        group[group == 255] = escapes
        groups.append(group)
    return apply_residuals(old, undo_sort(order, np.concatenate(groups)))


CODERS = {
    "XOR, zstd planes": (
        lambda old, new: compress_planes(old ^ new),
        lambda old, parts: decompress_planes(parts) ^ old,
    ),
    "difference, zstd planes": (
        lambda old, new: compress_planes(compute_residuals(old, new)),
        lambda old, parts: apply_residuals(old, decompress_planes(parts)),
    ),
    "by exponent, zstd planes": (encode_grouped, decode_grouped),
    "by exponent, constriction": (encode_constriction, decode_constriction),
    "by exponent, tabled ANS": (
        lambda old, new: [encode_patch(old, new, DTYPE)],
        lambda old, parts: apply_patch(old, parts[0], old.size, DTYPE),
    ),
}


def count_rice_bits(group):
    """Best Rice code, with an escape to 16 raw bits after a quotient of 12."""
    return min(np.where(group >> k < 12, (group >> k) + 1 + k, 28).sum() for k in range(16))


def count_huffman_bits(group):
    """Huffman code on the shipped coder's symbols, tables excluded."""
    extra_bits = np.maximum(np.frexp(group.astype(np.float32))[1] - 3, 0)
    heap = sorted(count for count in np.bincount(4 * extra_bits + (group >> extra_bits)) if count)
    total = extra_bits.sum()
    while len(heap) > 1:
        merged = heapq.heappop(heap) + heapq.heappop(heap)
        heapq.heappush(heap, merged)
        total += merged
    return total


def count_entropy_bits(group):
    counts = np.unique(group, return_counts=True)[1]
    return -(counts * np.log2(counts / group.size)).sum()


def time_calls(function, arguments):
    start = time.thread_time()
    return [function(*item) for item in arguments], time.thread_time() - start


def compare_coders(name, master, change):
    old, new = round_to_bits(master, DTYPE), round_to_bits(master + change, DTYPE)
    split_chunks = partial(np.split, indices_or_sections=range(0, old.size, PATCH_CHUNK_PARAMETERS)[1:])
    sources, targets = split_chunks(old), split_chunks(new)
    print(f"{name}: bits per parameter; encode and decode in M parameters/s (worst to best of 3)")
    results = {coder: [] for coder in CODERS}
    for _ in range(4):  # The first pass compiles.
        for coder, (encode, decode) in CODERS.items():
            patches, encode_seconds = time_calls(encode, zip(sources, targets, strict=True))
            decoded, decode_seconds = time_calls(decode, zip(sources, patches, strict=True))
            assert np.array_equal(np.concatenate(decoded), new)
            size_bits = sum(8 * memoryview(part).nbytes for parts in patches for part in parts)
            results[coder].append(
                (size_bits / old.size, old.size / encode_seconds, old.size / decode_seconds)
            )
    for coder, rows in results.items():
        low, high = np.min(rows[1:], axis=0) / 1e6, np.max(rows[1:], axis=0) / 1e6
        print(
            f"  {coder:28}{rows[0][0]:6.3f} {low[1]:5.0f} to {high[1]:4.0f} {low[2]:5.0f} to {high[2]:4.0f}"
        )
    for count_bits in (count_rice_bits, count_huffman_bits, count_entropy_bits):
        print(
            f"  {count_bits.__name__:28}{sum(map(count_bits, split_by_exponent(old, new))) / old.size:6.3f}"
        )


generator = np.random.default_rng(0)
weights, noise = generator.standard_normal((2, 1 << 22), np.float32)
compare_coders("synthetic, 20 clients", 0.02 * weights, 1.15e-4 * noise)
real = np.load(sys.argv[1])
blocks = np.concatenate([real[key] for key in real if key.startswith("block")])
means = np.concatenate([real[key].mean(axis=0) for key in real if key.startswith("deltas")])
compare_coders("real, learning rate 1e-3", blocks, means)
compare_coders("real, the change scaled to 2e-4", blocks, 0.2 * means)
