"""Single-core throughput and sizes of patches, and a client's time and peak memory at full block size.

Usage: python benchmarks/codec.py [--parameters N] [--client-parameters N]
"""

import argparse
import hashlib
import math
import tempfile
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import numpy as np

from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.codec.grid import Grid, Segment, round_to_revision
from fedlap.codec.patch import apply_patch, encode_patch, iterate_patch
from fedlap.codec.warm_up import compile_kernels

DTYPE = "bfloat16"
WEIGHT_DEVIATION = 0.02
MEAN_DEVIATION = 1.15e-4
QUANTUM = 2.0**-10
REPEAT_COUNT = 5


def draw_normal(count: int, deviation: float, seed: int) -> np.ndarray:
    values = np.random.default_rng(seed).standard_normal(count, np.float32)
    values *= np.float32(deviation)
    return values


def create_revisions(count: int, grid: Grid, round_counts: Sequence[int]) -> list[np.ndarray]:
    """Return version 0 of a block, and its revision after each further number of rounds."""
    revisions = [round_to_bits(draw_normal(count, WEIGHT_DEVIATION, seed=1), DTYPE)]
    master = convert_to_float32(revisions[0], DTYPE)
    for seed, round_count in enumerate(round_counts, start=2):
        master += draw_normal(count, MEAN_DEVIATION * math.sqrt(round_count), seed)
        revisions.append(round_to_revision(master, DTYPE, grid))
    return revisions


def report_rate(name: str, amount: float, unit: str, operation: Callable[[], object]) -> None:
    rates = []
    for _ in range(REPEAT_COUNT):
        start = time.thread_time()
        operation()
        rates.append(amount / (time.thread_time() - start) / 1e9)
    print(f"{name:44} {np.median(rates):6.2f} G{unit}/s ({min(rates):.2f} to {max(rates):.2f})")


def measure_patches(count: int) -> None:
    for precision, grid in (("grid", (Segment(0, count, QUANTUM),)), ("full precision", ())):
        initial, first, second, tenth = create_revisions(count, grid, (1, 1, 8))
        master = convert_to_float32(second, DTYPE)
        report_rate(
            f"round, {precision}", count, " parameters", partial(round_to_revision, master, DTYPE, grid)
        )
        for name, old, new in (
            ("first patch", initial, first),
            ("later patch", first, second),
            ("jump from version 0 over ten revisions", initial, tenth),
            ("whole block", None, tenth),
        ):
            patch = encode_patch(old, new, DTYPE, grid)
            assert np.array_equal(apply_patch(old, patch, count, DTYPE), new)
            print(f"{name}, {precision}: {8 * len(patch) / count:.3f} bits per parameter")
            report_rate("  encode", count, " parameters", partial(encode_patch, old, new, DTYPE, grid))
            report_rate("  decode", count, " parameters", partial(apply_patch, old, patch, count, DTYPE))


def read_memory_bytes(field: str) -> int:
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(int(line.split()[1]) * 1024 for line in lines if line.startswith(field))


def report_cost(name: str, operation: Callable[[], object]) -> None:
    """Print the time of `operation` and the resident memory that it adds at its peak (Linux only)."""
    Path("/proc/self/clear_refs").write_text("5")  # Resets VmHWM.
    resident_bytes, start = read_memory_bytes("VmRSS"), time.perf_counter()
    operation()
    seconds = time.perf_counter() - start
    print(f"{name:44} {seconds:6.2f} s, peak +{(read_memory_bytes('VmHWM') - resident_bytes) / 1e6:.0f} MB")


def measure_client(count: int) -> None:
    print(f"client at {count} parameters; a block is {2 * count / 1e6:.0f} MB")
    grid = (Segment(0, count, QUANTUM),)
    old, new = create_revisions(count, grid, (1, 1))[1:]
    checksum = hashlib.sha256(new).digest()
    with tempfile.TemporaryFile() as patch_file, tempfile.TemporaryFile() as block_file:
        patch_file.write(encode_patch(old, new, DTYPE, grid))

        def apply_in_chunks() -> None:
            patch_file.seek(0)
            hasher = hashlib.sha256()
            for chunk in iterate_patch(old, patch_file, count, DTYPE):
                hasher.update(chunk)
                block_file.write(chunk)
            assert hasher.digest() == checksum

        def apply_in_memory() -> None:
            patch_file.seek(0)
            assert hashlib.sha256(apply_patch(old, patch_file, count, DTYPE)).digest() == checksum

        report_cost("  apply and verify a patch, file to file", apply_in_chunks)
        report_cost("  apply and verify a patch, into memory", apply_in_memory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=1 << 24)
    parser.add_argument("--client-parameters", type=int, default=100_000_000, help="0 skips this part")
    arguments = parser.parse_args()
    compile_kernels()
    measure_patches(arguments.parameters)
    if arguments.client_parameters:
        measure_client(arguments.client_parameters)


if __name__ == "__main__":
    main()
