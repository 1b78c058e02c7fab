"""A client's half of the masked scheme: clip, round, add a one-time mask, and prove the norm."""

import dataclasses
import math

import numpy as np

from fedlap.aggregation.evaluation.evaluation_sets import (
    SALT_SUMS,
    STATISTICS_SUMS,
    compute_set_index,
    list_set_digests,
)
from fedlap.aggregation.evaluation.statistics import FIELD_COUNT, SET_WORD_COUNT, encode_statistics
from fedlap.aggregation.masking import masked_format as layout
from fedlap.aggregation.masking.envelope import EnvelopeContent, seal_envelope
from fedlap.aggregation.masking.keystream import KeystreamReader, derive_seed, generate_words
from fedlap.aggregation.masking.masked_format import UPDATE_CHUNK_PARAMETERS
from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.aggregation.masking.norm_check import Prover
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.proof.norm_proof import NormLimitError
from fedlap.codec.kernels import Floats, Integers, view_read_only
from fedlap.codec.ring import Words, add_rounded_levels, get_word_dtype, pack_words
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import FULL_NORM_FACTOR

# Unbiased rounding adds at most this to the mean square of the levels.
_ROUNDING_VARIANCE = 0.25
_RETRY_SHRINKAGE = 0.98
# An infinite factor would turn zeros into NaN, whose squares as integers wrap the norm.
_MAX_LEVELS_PER_UNIT = float(np.finfo(np.float32).max)


def _get_word_index(chunk_index: int) -> int:
    return layout.FIRST_VALUE_SUM + chunk_index * UPDATE_CHUNK_PARAMETERS


class MaskedEncoder:
    """Encodes one update: its prefix, its chunks in upload order, and its suffix. All methods block.

    Only encode_update keeps the norm's limit. Calls must not overlap.

    `header`, `prefix` and `suffix` are final only after commit_payload.
    """

    def __init__(
        self, job: JobDescriptor, descriptor_digest: str, metadata: UpdateMetadata, secret: bytes
    ) -> None:
        masking, terms, local_steps = job.get_masking(), metadata.terms, job.spec.local_steps
        self._masking = masking
        step_share = min((metadata.allowed_step_count or local_steps) / local_steps, 1.0)
        self.header = header = layout.MaskedHeader(
            ring_bits=masking.ring_bits,
            stripe_count=metadata.width,
            parameter_count=job.count_parameters(terms.round),
            time_share=max(round(layout.FULL_TIME_SHARE * step_share), 1),
            round=terms.round,
            base_digest=terms.base_digest,
            norm_factor=metadata.norm_factor,
        )
        header.check_limits(job, terms.round)
        self.size_bytes, self.prefix, self.suffix = header.size_bytes, b"", b""
        self._max_rms = masking.clip_level * header.norm_factor / FULL_NORM_FACTOR
        self._max_norm = header.compute_norm_limits(masking).max_norm
        self.levels_per_unit = 0.0
        self._square_sum = 0
        self._descriptor_digest, self._credential = descriptor_digest, metadata.credential
        self.set_index = compute_set_index(masking, descriptor_digest, metadata.credential)
        self._rounding_stream = KeystreamReader(derive_seed(secret, b"rounding"))
        # The values' draws start at FIRST_VALUE_SUM.
        uniforms = self._rounding_stream.read_words(0, layout.FIRST_VALUE_SUM, "<u2")[:FIELD_COUNT] / 2**16
        self._start_mask(secret, encode_statistics(job, terms.round, metadata.statistics, uniforms.tolist()))

    def set_norm(self, norm: float) -> None:
        """Choose levels_per_unit for sent values of the L2 norm `norm`.

        Noise does not shrink with an update, so under a guarantee a small one is also scaled up.
        """
        masking, mean_square = self._masking, max(self._max_rms**2, _ROUNDING_VARIANCE)
        target_norm = self._max_norm * math.sqrt(1 - _ROUNDING_VARIANCE / mean_square)
        limit = _MAX_LEVELS_PER_UNIT if masking.guarantee else min(1 / masking.scale, _MAX_LEVELS_PER_UNIT)
        self.levels_per_unit = min(limit, target_norm / norm) if norm else 0.0

    def get_chunk_offset(self, index: int) -> int:
        sum_index = layout.FIRST_VALUE_SUM + index * UPDATE_CHUNK_PARAMETERS
        return layout.get_sum_offset(sum_index, self.header.ring_bits)

    def encode_chunk(self, index: int, values: Floats) -> bytes:
        """Encode the sent values from index * UPDATE_CHUNK_PARAMETERS. The same ones give the same bytes."""
        word_index, limit = _get_word_index(index), np.float32(self._masking.max_level)
        words = self._generate_masks(word_index, values.size)
        draws = self._rounding_stream.read_words(word_index, values.size, "<u2")
        self._square_sum += add_rounded_levels(
            words, view_read_only(values, np.float32), draws, np.float32(self.levels_per_unit), limit
        )
        return pack_words(words, self.header.ring_bits)

    def encode_update(self, delta: Floats) -> bytearray:
        """Scale `delta`, the job's trained values in block order, until its levels fit the norm's limit."""
        trained = get_trained_values(self.header.parameter_count, self._masking.max_stripes)
        if delta.size != trained.count:
            raise InvalidInputError(
                f"delta has {delta.size} values, expected the {trained.count} trained ones"
            )
        values = trained.arrange_for_upload(delta, self.header.stripe_count)
        if not math.isfinite(norm := math.sqrt(np.einsum("i,i", values, values, dtype=np.float64))):
            raise InvalidInputError("delta must have finite values")
        self.set_norm(norm)
        payload = self._encode_values(values)
        try:
            self.commit_payload(payload)
        except NormLimitError:
            # Whether this happens depends on the values, so the servers must still get a valid update.
            self._start_mask(derive_seed(self._secret, b"retry"), np.zeros(SET_WORD_COUNT, np.int64))
            self.levels_per_unit = 0.0
            self.commit_payload(payload := self._encode_values(values))
        return payload

    def commit_payload(self, payload: bytearray) -> None:
        """Write the final prefix and the proof around the chunks of `payload`, or raise NormLimitError."""
        self.header = dataclasses.replace(self.header, commitment=hash_update(payload).commitment)
        header, public_key = self.header.encode(), self._masking.envelope_key.public_key
        prefix = header + seal_envelope(self._content, public_key, self._descriptor_digest, header)
        prover = Prover(self._masking, prefix, self._mask_seed)
        prover.feed(memoryview(payload)[len(prefix) : self.header.proof_offset])
        self.suffix = prover.create_proof(derive_seed(self._secret, b"proof" + prefix))
        self.prefix = prefix + self.prefix[len(prefix) :]
        payload[: len(prefix)], payload[self.header.proof_offset :] = prefix, self.suffix

    def _start_mask(self, secret: bytes, statistics: Integers) -> None:
        """Mask the leading words. The key holders get only the mask's seed, which gives no other secret."""
        self._secret, self._mask_seed = secret, derive_seed(secret, b"mask")
        self._mask_stream = KeystreamReader(self._mask_seed)
        levels, set_index = np.zeros(layout.FIRST_VALUE_SUM, np.int64), self.set_index
        salt = generate_words(derive_seed(secret, b"salt"), 0, SALT_SUMS.shape[1], "<u4")
        levels[SALT_SUMS[set_index]], levels[STATISTICS_SUMS[set_index]] = salt, statistics
        words = self._generate_masks(0, levels.size)
        words += levels.astype(words.dtype)
        set_digest = list_set_digests(words, self.header.ring_bits)[set_index]
        self._content = EnvelopeContent(self._mask_seed.hex(), self._credential, set_digest)
        self.prefix = bytes(layout.PREFIX_SIZE_BYTES) + pack_words(words, self.header.ring_bits)

    def _encode_values(self, values: Floats) -> bytearray:
        payload = bytearray(self.size_bytes)
        view = memoryview(payload)
        view[: len(self.prefix)] = self.prefix
        while True:
            self._square_sum = 0
            for index, start in enumerate(range(0, values.size, UPDATE_CHUNK_PARAMETERS)):
                chunk = self.encode_chunk(index, values[start : start + UPDATE_CHUNK_PARAMETERS])
                view[self.get_chunk_offset(index) :][: len(chunk)] = chunk
            if self._square_sum <= self._max_norm**2:
                return payload
            self.levels_per_unit *= _RETRY_SHRINKAGE

    def _generate_masks(self, word_index: int, count: int) -> Words:
        return self._mask_stream.read_words(word_index, count, get_word_dtype(self.header.ring_bits))
