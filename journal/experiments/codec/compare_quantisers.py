"""Error of upload quantisers and group sizes, and the size of the patch that their mean produces.

Usage: python compare_quantisers.py REAL.npz (from record_real_updates.py)
"""

import sys
from functools import partial

import ml_dtypes
import numpy as np

from fedlap.codec.floats import round_to_bits
from fedlap.codec.fold import compute_mean, fold_updates
from fedlap.codec.patch import encode_patch
from fedlap.codec.update import UpdateHeader, encode_update

generator = np.random.default_rng(0)
HADAMARD = np.float32([[(-1) ** (row & column).bit_count() for column in range(128)] for row in range(128)])


def quantise_uniformly(delta, level_count, group_size, is_stochastic=True):
    """An even `level_count` has no level at zero; an odd one has."""
    groups = delta.reshape(-1, group_size)
    scales = np.maximum(np.abs(groups).max(axis=1, keepdims=True), 1e-30) / (level_count - 1)
    scales = ((scales.view(np.uint32) + 0xFFFF) >> 16).astype(np.uint16).view(ml_dtypes.bfloat16)
    scales = scales.astype(np.float32)
    offsets = generator.random(groups.shape, np.float32) if is_stochastic else 0.5
    codes = np.floor(groups / (2 * scales) + (level_count - 1) / 2 + offsets)
    return ((2 * codes - (level_count - 1)) * scales).ravel()


def quantise_rotated(delta, level_count):
    rotation = HADAMARD * generator.choice(np.float32([-1, 1]), (128, 1)) / np.float32(np.sqrt(128))
    rotated = quantise_uniformly((delta.reshape(-1, 128) @ rotation).ravel(), level_count, 128)
    return (rotated.reshape(-1, 128) @ rotation.T).ravel()


def quantise_as_shipped(delta, bits):
    header, sums = UpdateHeader(bits, delta.size, "0" * 64, 1, 1), np.zeros(delta.size, np.int64)
    fold_updates(sums, 0, [encode_update(delta, header, int(generator.integers(2**62)))], 48)
    return compute_mean(sums, 1, 48)


quantisers = {f"shipped, {bits} bits": partial(quantise_as_shipped, bits=bits) for bits in (16, 8, 4, 2)}
for bits in (4, 2):
    quantise = partial(quantise_uniformly, level_count=2**bits, group_size=128)
    quantisers |= {
        f"{bits} bits, groups of {size}": partial(quantise, group_size=size) for size in (32, 64, 256, 1024)
    }
    quantisers[f"{bits} bits, level at zero"] = partial(quantise, level_count=2**bits - 1)
    quantisers[f"{bits} bits, Hadamard"] = partial(quantise_rotated, level_count=2**bits)
    quantisers[f"{bits} bits, nearest"] = partial(quantise, is_stochastic=False)

real = np.load(sys.argv[1])
count = real["block_15"].size // 1024 * 1024
block, deltas = real["block_15"][:count], real["deltas_15"][:, :count]
synthetic = 2.7e-4 * generator.standard_normal(1 << 18, np.float32)
print(f"real updates: RMS {deltas.std():.2e}, largest value {np.abs(deltas).max():.2e}")
print(
    "relative squared error: synthetic, real, real mean of 8, real repeated 64 times; RMS ratio; patch bits"
)
for name, quantise in quantisers.items():
    decoded = np.stack([quantise(delta) for delta in deltas])
    sample = deltas[0, : 1 << 16]
    pairs = (
        (quantise(synthetic), synthetic),
        (decoded, deltas),
        (decoded.mean(axis=0), deltas.mean(axis=0)),
        (np.mean([quantise(sample) for _ in range(64)], axis=0), sample),
    )
    errors = " ".join(f"{np.mean((value - exact) ** 2) / np.mean(exact**2):9.2g}" for value, exact in pairs)
    old, new = (round_to_bits(values, "bfloat16") for values in (block, block + decoded.mean(axis=0)))
    patch_bits = 8 * len(encode_patch(old, new, "bfloat16")) / count
    print(f"{name:26}{errors} {decoded.std() / deltas.std():6.3f} {patch_bits:6.3f}")
