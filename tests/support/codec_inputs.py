"""Revisions and mutations for the codec's tests."""

import numpy as np
from hypothesis import settings, strategies

from fedlap.codec.floats import round_to_bits

DTYPES = ("bfloat16", "float16")
PROPERTY_SETTINGS = settings(deadline=None, derandomize=True, database=None, max_examples=100)
FUZZ_SETTINGS = settings(PROPERTY_SETTINGS, max_examples=500)


def draw_normal(count: int, deviation: float = 2.7e-4, seed: int = 0) -> np.ndarray:
    return np.random.default_rng(seed).standard_normal(count, np.float32) * np.float32(deviation)


def create_revisions(count: int, dtype: str = "bfloat16", deviation: float = 1.15e-4):
    master = draw_normal(count, 0.02, seed=1)
    return round_to_bits(master, dtype), round_to_bits(master + draw_normal(count, deviation, seed=2), dtype)


@strategies.composite
def mutate_bytes(draw, original: bytes) -> bytes:
    """Overwrite, delete or insert a few bytes of `original`, often in its first 96."""
    data = bytearray(original)
    for _ in range(draw(strategies.integers(1, 3))):
        offset = draw(strategies.integers(0, 96) | strategies.integers(0, len(original)))
        replacement = draw(strategies.binary(max_size=4))
        replaced_size = draw(strategies.sampled_from([len(replacement)] * 6 + [0, 1, len(original)]))
        data[offset : offset + replaced_size] = replacement
    return bytes(data)
