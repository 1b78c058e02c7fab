"""The 4-bit fold and sum of squares as plain Numba loops, timed alternately with the shipped vector code.

Usage: python compare_fold_loops.py
"""

import time
from functools import partial

import numba
import numpy as np

from fedlap.codec.floats import widen_bfloat16
from fedlap.codec.fold import fold_updates
from fedlap.codec.kernels import get_address, load_uint8, load_uint16, view_bytes
from fedlap.codec.quantiser import measure_chunk
from fedlap.codec.update import UpdateHeader, encode_update

COUNT, UPDATE_COUNT, FRACTION_BITS, CHUNK_SIZE_BYTES = 1 << 22, 32, 46, 33_792


@numba.njit(forceinline=True)
def read_term(address, group):
    return np.int64(np.rint(np.float64(widen_bfloat16(load_uint16(address, 2 * group))) * 2.0**FRACTION_BITS))


def create_fold(pass_updates):
    @numba.njit
    def fold_all(sums, addresses):
        for chunk in range(COUNT >> 16):
            for first in range(0, UPDATE_COUNT, pass_updates):
                a, b, c, d = addresses[first : first + 4] + chunk * CHUNK_SIZE_BYTES
                for group in range(512):
                    offset, start = 1024 + 64 * group, (chunk << 16) + 128 * group
                    codes = (a + offset, b + offset, c + offset, d + offset)
                    terms = (
                        read_term(a, group),
                        read_term(b, group),
                        read_term(c, group),
                        read_term(d, group),
                    )
                    bias = 15 * (terms[0] if pass_updates == 1 else terms[0] + terms[1] + terms[2] + terms[3])
                    for lane in range(64):
                        for plane in range(2):
                            total = (np.int64(load_uint8(codes[0], lane)) >> 4 * plane & 15) * terms[0]
                            if pass_updates == 4:
                                total += (np.int64(load_uint8(codes[1], lane)) >> 4 * plane & 15) * terms[1]
                                total += (np.int64(load_uint8(codes[2], lane)) >> 4 * plane & 15) * terms[2]
                                total += (np.int64(load_uint8(codes[3], lane)) >> 4 * plane & 15) * terms[3]
                            sums[np.uint64(start + 64 * plane + lane)] += 2 * total - bias

    return fold_all


@numba.njit
def measure_plainly(chunk):
    address, total = get_address(chunk), 0.0
    for group in range(512):
        squares = np.int32(0)
        for lane in range(64):
            packed = load_uint8(address, 1024 + 64 * group + lane)
            low, high = np.int16(2 * (packed & 15) - 15), np.int16(2 * (packed >> 4) - 15)
            squares = np.int32(squares + np.int32(low * low) + np.int32(high * high))
        total += np.float64(widen_bfloat16(load_uint16(address, 2 * group))) ** 2 * squares
    return total


delta = 2.7e-4 * np.random.default_rng(0).standard_normal(COUNT, np.float32)
header = UpdateHeader(4, COUNT, "0" * 64, 1, 1)
payloads = [encode_update(delta, header, seed) for seed in range(UPDATE_COUNT)]
addresses = np.array([view_bytes(payload).ctypes.data + 64 for payload in payloads + payloads[:3]])
chunks = list(view_bytes(payloads[0])[64:].reshape(-1, CHUNK_SIZE_BYTES)) * UPDATE_COUNT
sums = np.zeros((3, COUNT), np.int64)
variants = {
    "fold, plain loop, 1 per pass": partial(create_fold(1), sums[0], addresses),
    "fold, plain loop, 4 per pass": partial(create_fold(4), sums[1], addresses),
    "fold, shipped": partial(fold_updates, sums[2], 0, payloads, FRACTION_BITS),
    "squares, plain loop": lambda: [measure_plainly(chunk) for chunk in chunks],
    "squares, shipped": lambda: [measure_chunk(chunk, 4, 1 << 16) for chunk in chunks],
}
rates = {name: [] for name in variants}
for _ in range(8):  # The first pass compiles.
    for name, run_variant in variants.items():
        start = time.thread_time()
        run_variant()
        rates[name].append(COUNT * UPDATE_COUNT / (time.thread_time() - start) / 1e9)
assert (sums == sums[0]).all()
assert measure_plainly(chunks[0]) == measure_chunk(chunks[0], 4, 1 << 16)[1]
for name, (_, *values) in rates.items():
    print(f"{name:42}{np.median(values):5.1f} G parameters/s ({min(values):.1f} to {max(values):.1f})")
