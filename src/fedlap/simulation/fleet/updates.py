"""Synthetic updates. Any chunk of one can be generated again from its recipe, on any host."""

import functools
import hashlib
import math
import secrets
from dataclasses import dataclass

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.masked_format import UPDATE_CHUNK_PARAMETERS
from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.codec.kernels import Floats, Integers
from fedlap.codec.stripes import RUN_PARAMETERS, TrainedValues, get_trained_values
from fedlap.simulation.fleet.evidence import Encoding
from fedlap.simulation.history import UpdateCreated
from fedlap.simulation.scenario import (
    SYNTHETIC_COMMON_DEVIATION,
    SYNTHETIC_OWN_DEVIATION,
    SYNTHETIC_UPDATE_RMS,
)

_NOISE_OFFSET_COUNT = 2**21
# The RMS of a large update is within this factor of SYNTHETIC_UPDATE_RMS.
_RMS_MARGIN = 1.005


@dataclass(frozen=True)
class UpdateRecipe:
    """Determines every value of a synthetic update. Its chunks are in upload order."""

    seed: int
    client_id: str
    round: int
    word_count: int
    """The values of an update with all of the job's stripes, padding included."""
    step_share: float
    """The update's steps over the job's local_steps."""

    def generate_chunk(self, chunk: int, output: Floats | None = None) -> Floats:
        """Return the round's common component plus the phone's own, in proportion to the steps done."""
        size = min(UPDATE_CHUNK_PARAMETERS, self.word_count - chunk * UPDATE_CHUNK_PARAMETERS)
        common_noise, own_noise = create_noise_tables(self.seed)
        common_offset = _hash_fields(self.seed, self.round, chunk) % _NOISE_OFFSET_COUNT
        own_offset = _hash_fields(self.seed, self.round, chunk, self.client_id) % _NOISE_OFFSET_COUNT
        values: Floats = np.add(
            common_noise[common_offset:][:size], own_noise[own_offset:][:size], out=output
        )
        if self.step_share != 1:
            values *= np.float32(self.step_share)
        return values

    def generate_delta(self, trained: TrainedValues) -> Floats:
        """Return the `trained` values in block order."""
        words = np.empty(self.word_count, np.float32)
        for chunk, start in enumerate(range(0, self.word_count, UPDATE_CHUNK_PARAMETERS)):
            self.generate_chunk(chunk, words[start:][:UPDATE_CHUNK_PARAMETERS])
        runs = words.reshape(-1, RUN_PARAMETERS).take(_list_upload_positions(trained), axis=0)
        return runs.reshape(-1)[: trained.count]


@functools.lru_cache(4)
def _list_upload_positions(trained: TrainedValues) -> Integers:
    """Return, for each trained run in block order, its position in upload order."""
    positions = trained.arrange_for_upload(np.arange(trained.count), trained.stripe_count)
    return np.argsort(positions[::RUN_PARAMETERS])


@functools.lru_cache(32)
def _list_padding_words(parameter_count: int, stripe_count: int) -> Integers:
    trained = get_trained_values(parameter_count, stripe_count)
    return np.flatnonzero(~trained.arrange_for_upload(np.ones(trained.count, bool), stripe_count))


class SyntheticPayload:
    """An UpdatePayload from the shipped encoder. The constructor blocks.

    With `delta`, which must be the recipe's, it holds its bytes until they have been read once. Other reads
    encode their chunks again.
    """

    def __init__(
        self, scheme: MaskedScheme, metadata: UpdateMetadata, recipe: UpdateRecipe, delta: Floats | None
    ) -> None:
        secret = secrets.token_bytes(32)
        self._recipe, self._encoder = recipe, scheme.create_encoder(metadata, secret)
        header = self._encoder.header
        self.size_bytes, self._word_count = self._encoder.size_bytes, header.value_word_count
        self._padding_words: Integers = np.zeros(0, np.int64)
        """The words that encode_update has set to zero."""
        if delta is not None:
            self._padding_words = _list_padding_words(header.parameter_count, header.stripe_count)
        # encode_update measures the norm. That of a large synthetic update is known.
        rms = _RMS_MARGIN * SYNTHETIC_UPDATE_RMS * recipe.step_share
        self._encoder.set_norm(rms * math.sqrt(self._word_count))
        self._chunk_count = -(-self._word_count // UPDATE_CHUNK_PARAMETERS)
        if delta is not None:
            payload = self._encoder.encode_update(delta)
        else:
            payload = bytearray(self.size_bytes)
            payload[: len(self._encoder.prefix)] = self._encoder.prefix
            for chunk in range(self._chunk_count):
                offset, data = self._encoder.get_chunk_offset(chunk), self._encode_chunk(chunk)
                payload[offset : offset + len(data)] = data
            self._encoder.commit_payload(payload)
        self._held_bytes: bytes | bytearray = payload if delta is not None else self._encoder.prefix
        self._unread_size_bytes = self.size_bytes
        self.digest = hash_update(payload).digest
        self.encoding = Encoding(self._encoder, secret, payload, recipe.seed)

    async def read(self, offset: int, length: int) -> memoryview:
        if data := memoryview(self._held_bytes)[offset : offset + length]:
            self._unread_size_bytes -= len(data)
            if self._unread_size_bytes <= 0:
                self._held_bytes = self._encoder.prefix
            return data
        first_offset, chunk_count = self._encoder.get_chunk_offset(0), self._chunk_count
        chunk_size_bytes = self._encoder.get_chunk_offset(1) - first_offset
        first_chunk = min((offset - first_offset) // chunk_size_bytes, chunk_count - 1)
        stop_chunk = min(first_chunk + max(length // chunk_size_bytes, 1), chunk_count)
        suffix = self._encoder.suffix if stop_chunk == chunk_count else b""
        data = memoryview(b"".join([*map(self._encode_chunk, range(first_chunk, stop_chunk)), suffix]))
        return data[offset - self._encoder.get_chunk_offset(first_chunk) :][:length]

    def _encode_chunk(self, chunk: int) -> bytes:
        values = self._recipe.generate_chunk(chunk)[: self._word_count - chunk * UPDATE_CHUNK_PARAMETERS]
        chunks, offsets = np.divmod(self._padding_words, UPDATE_CHUNK_PARAMETERS)
        values[offsets[chunks == chunk]] = 0
        return self._encoder.encode_chunk(chunk, values)


def restore_recipe(update: UpdateCreated, word_count: int, local_steps: int) -> UpdateRecipe:
    assert update.seed is not None, "the record of a real update has no recipe"
    step_share = update.step_count / local_steps
    return UpdateRecipe(update.seed, update.client_id, update.round, word_count, step_share)


@functools.cache
def create_noise_tables(seed: int) -> tuple[Floats, Floats]:
    """Return Gaussian noise for the common and the own component.

    A chunk is a window of a table at a random offset, which is 40 times cheaper than new samples.
    """
    shape = (2, _NOISE_OFFSET_COUNT + UPDATE_CHUNK_PARAMETERS)
    common_noise, own_noise = np.random.default_rng(_hash_fields(seed)).standard_normal(shape, np.float32)
    return common_noise * np.float32(SYNTHETIC_COMMON_DEVIATION), own_noise * np.float32(
        SYNTHETIC_OWN_DEVIATION
    )


def _hash_fields(*fields: int | str) -> int:
    return int.from_bytes(hashlib.blake2b(repr(fields).encode(), digest_size=7).digest())
