"""Jobs, updates, revisions and mutations for the codec's tests."""

import numpy as np
from hypothesis import settings, strategies

from fedlap.codec.floats import round_to_bits
from fedlap.codec.update import UpdateHeader, UpdateValidator, encode_update
from fedlap.protocol.job import JobDescriptor, JobSpec, create_descriptor
from fedlap.protocol.layout import BlockLayout, ModelLayout

BASE_DIGEST = "ab" * 32
DTYPES = ("bfloat16", "float16")
PROPERTY_SETTINGS = settings(deadline=None, derandomize=True, database=None, max_examples=100)
FUZZ_SETTINGS = settings(PROPERTY_SETTINGS, max_examples=500)


def create_job(**spec_fields) -> JobDescriptor:
    layout = ModelLayout("synthetic", "bfloat16", 0.02, (BlockLayout("block", 1000, ()),) * 2)
    return create_descriptor("job", JobSpec(rounds=3, clients_per_round=4, **spec_fields), layout)


def draw_normal(count: int, deviation: float = 2.7e-4, seed: int = 0) -> np.ndarray:
    return np.random.default_rng(seed).standard_normal(count, np.float32) * np.float32(deviation)


def create_payload(delta: np.ndarray, bits: int, *, weight=1, step_count=1, seed=0) -> bytes:
    return bytes(encode_update(delta, UpdateHeader(bits, delta.size, BASE_DIGEST, weight, step_count), seed))


def validate_payload(
    job: JobDescriptor, count: int, payload: bytes, piece_size: int = 1 << 30
) -> UpdateHeader:
    validator = UpdateValidator(job, count, BASE_DIGEST, len(payload))
    for offset in range(0, len(payload), piece_size):
        validator.feed(payload[offset : offset + piece_size])
    return validator.finish()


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
