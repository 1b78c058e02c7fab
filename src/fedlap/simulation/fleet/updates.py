"""Synthetic updates. Any chunk of one can be generated again from its recipe, on any host."""

import functools
import hashlib
from dataclasses import dataclass

import numpy as np

from fedlap.codec.kernels import Floats
from fedlap.codec.update import (
    HEADER_SIZE_BYTES,
    UPDATE_CHUNK_PARAMETERS,
    UpdateHeader,
    compute_chunk_size,
    compute_update_size,
    encode_header,
    encode_update_chunk,
)
from fedlap.simulation.history import UpdateCreated

MAX_SMALL_BLOCK_PARAMETERS = 10_000_000
"""Above this size phones share the decoding of patches, skip the provisional block and regenerate their
uploads, and the audit recomputes sampled chunks."""

_COMMON_DEVIATION = 1e-4
_OWN_DEVIATION = 2.5e-4
_NOISE_OFFSET_COUNT = 2**21
_SAMPLED_CHUNK_COUNT = 8


@dataclass(frozen=True)
class UpdateRecipe:
    """Determines every byte of a synthetic payload."""

    seed: int
    client_id: str
    round: int
    local_steps: int
    header: UpdateHeader

    @property
    def chunk_count(self) -> int:
        return count_chunks(self.header.parameter_count)

    def generate_delta(self, chunk: int) -> Floats:
        """Return the round's common component plus the phone's own, in proportion to the steps done."""
        size = min(UPDATE_CHUNK_PARAMETERS, self.header.parameter_count - chunk * UPDATE_CHUNK_PARAMETERS)
        common_noise, own_noise = create_noise_tables(self.seed)
        common_offset = _hash_fields(self.seed, self.round, chunk) % _NOISE_OFFSET_COUNT
        own_offset = self._derive_chunk_seed(chunk) % _NOISE_OFFSET_COUNT
        delta = common_noise[common_offset:][:size] + own_noise[own_offset:][:size]
        if self.header.step_count != self.local_steps:
            delta *= np.float32(self.header.step_count / self.local_steps)
        return delta

    def encode_chunk(self, chunk: int) -> bytes:
        return encode_update_chunk(
            self.generate_delta(chunk), self.header.bits, self._derive_chunk_seed(chunk)
        )

    def encode_payload(self) -> bytes:
        return b"".join([encode_header(self.header), *map(self.encode_chunk, range(self.chunk_count))])

    def _derive_chunk_seed(self, chunk: int) -> int:
        return _hash_fields(self.seed, self.round, chunk, self.client_id)


class SyntheticPayload:
    """An UpdatePayload. That of a large block holds no bytes. The constructor blocks."""

    def __init__(self, recipe: UpdateRecipe) -> None:
        self.recipe = recipe
        header = recipe.header
        self.size_bytes = compute_update_size(header.parameter_count, header.bits)
        is_small = header.parameter_count <= MAX_SMALL_BLOCK_PARAMETERS
        self._leading_bytes = recipe.encode_payload() if is_small else encode_header(header)
        checksum = hashlib.sha256(self._leading_bytes)
        for chunk in () if is_small else range(recipe.chunk_count):
            checksum.update(recipe.encode_chunk(chunk))
        self.digest = checksum.hexdigest()

    async def read(self, offset: int, length: int) -> memoryview:
        if offset < len(self._leading_bytes):
            return memoryview(self._leading_bytes)[offset : offset + length]
        chunk_size_bytes = compute_chunk_size(UPDATE_CHUNK_PARAMETERS, self.recipe.header.bits)
        first_chunk, skipped_bytes = divmod(offset - HEADER_SIZE_BYTES, chunk_size_bytes)
        stop_chunk = min(first_chunk + max(length // chunk_size_bytes, 1), self.recipe.chunk_count)
        data = b"".join(map(self.recipe.encode_chunk, range(first_chunk, stop_chunk)))
        return memoryview(data)[skipped_bytes : skipped_bytes + length]


def restore_recipe(update: UpdateCreated, parameter_count: int, local_steps: int) -> UpdateRecipe:
    assert update.seed is not None, "the record of a real update has no recipe"
    header = UpdateHeader(update.bits, parameter_count, update.base_digest, update.weight, update.step_count)
    return UpdateRecipe(update.seed, update.client_id, update.round, local_steps, header)


def count_chunks(parameter_count: int) -> int:
    return -(-parameter_count // UPDATE_CHUNK_PARAMETERS)


def list_sampled_chunks(parameter_count: int) -> list[int]:
    """Return the chunks of a large block that the audit recomputes: evenly spaced, with both ends."""
    last_chunk = count_chunks(parameter_count) - 1
    return sorted({last_chunk * index // (_SAMPLED_CHUNK_COUNT - 1) for index in range(_SAMPLED_CHUNK_COUNT)})


@functools.cache
def create_noise_tables(seed: int) -> tuple[Floats, Floats]:
    """Return Gaussian noise for the common and the own component.

    A chunk is a window of a table at a random offset, which is 40 times cheaper than new samples.
    """
    shape = (2, _NOISE_OFFSET_COUNT + UPDATE_CHUNK_PARAMETERS)
    common_noise, own_noise = np.random.default_rng(_hash_fields(seed)).standard_normal(shape, np.float32)
    return common_noise * np.float32(_COMMON_DEVIATION), own_noise * np.float32(_OWN_DEVIATION)


def _hash_fields(*fields: int | str) -> int:
    return int.from_bytes(hashlib.blake2b(repr(fields).encode(), digest_size=7).digest())
