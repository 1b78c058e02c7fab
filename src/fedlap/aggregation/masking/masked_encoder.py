"""A client's half of the masked scheme: clip, round, and add a one-time mask."""

import dataclasses
import math

import numpy as np

from fedlap.aggregation.evaluation.evaluation_sets import (
    SALT_SUMS,
    STATISTICS_SUMS,
    compute_set_index,
    list_set_digests,
)
from fedlap.aggregation.evaluation.statistics import FIELD_COUNT, encode_statistics
from fedlap.aggregation.masking import masked_format as layout
from fedlap.aggregation.masking.envelope import EnvelopeContent, seal_envelope
from fedlap.aggregation.masking.keystream import derive_seed, generate_normals, generate_words
from fedlap.aggregation.masking.range_candidates import compute_candidate_sums, compute_tag_table
from fedlap.aggregation.masking.range_check import (
    compute_blinding_deviation,
    correlate_blinding,
    passes_every_selection,
)
from fedlap.aggregation.privacy.noise import compute_max_norm
from fedlap.aggregation.schemes.scheme import UpdateEncoder, UpdateMetadata
from fedlap.aggregation.schemes.update_hash import hash_update
from fedlap.codec.kernels import Floats, view_read_only
from fedlap.codec.ring import Words, add_rounded_levels, get_word_dtype, pack_words
from fedlap.codec.stripes import get_trained_values
from fedlap.codec.update import UPDATE_CHUNK_PARAMETERS
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import FULL_NORM_FACTOR

# Unbiased rounding adds at most this to the mean square of the levels.
_ROUNDING_VARIANCE = 0.25
_RETRY_SHRINKAGE = 0.98
_PENDING_COMMITMENT = "0" * 64
# In a job that the policy permits, an attempt fails less than once in 100, whatever the update.
_MAX_BLINDING_ATTEMPTS = 32
# An infinite factor would turn zeros into NaN, whose squares as integers wrap the norm.
_MAX_LEVELS_PER_UNIT = float(np.finfo(np.float32).max)


def _get_word_index(chunk_index: int) -> int:
    return layout.FIRST_VALUE_WORD + chunk_index * UPDATE_CHUNK_PARAMETERS


class MaskedEncoder(UpdateEncoder):
    """Chunks are in upload order. Only encode_update guarantees the limit on the norm.

    Under a guarantee, `header`, `prefix` and `suffix` are final only after commit_payload.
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
            commitment=_PENDING_COMMITMENT if masking.guarantee else "",
            norm_factor=metadata.norm_factor,
            format_version=job.format_version,
        )
        header.check_limits(job, terms.round)
        norm_share = header.norm_factor / FULL_NORM_FACTOR
        self._max_rms = norm_share * masking.clip_level
        self._max_norm = norm_share * compute_max_norm(masking, header.parameter_count, header.stripe_count)
        self.levels_per_unit = 0.0
        self._square_sum = 0
        # The key holders get the mask's seed alone, so they cannot remove the blinding.
        self._mask_seed, self._rounding_seed, self._blinding_seed = (
            derive_seed(secret, purpose) for purpose in (b"mask", b"rounding", b"blinding")
        )
        self._descriptor_digest = descriptor_digest
        self.set_index = set_index = compute_set_index(masking, descriptor_digest, metadata.credential)
        # The values' draws start at FIRST_VALUE_WORD.
        uniforms = generate_words(self._rounding_seed, 0, FIELD_COUNT, "<u2") / 2**16
        levels = np.zeros(layout.FIRST_VALUE_SUM, np.int64)
        levels[SALT_SUMS[set_index]] = generate_words(
            derive_seed(secret, b"salt"), 0, SALT_SUMS.shape[1], "<u4"
        )
        levels[STATISTICS_SUMS[set_index]] = encode_statistics(
            job, terms.round, metadata.statistics, uniforms.tolist()
        )
        masks = self._generate_masks(layout.BLINDING_WORD_COUNT, layout.FIRST_VALUE_SUM)
        self._leading_summed_words = masks + levels.astype(masks.dtype)
        set_digest = list_set_digests(self._leading_summed_words, masking.ring_bits)[set_index]
        self._content = EnvelopeContent(self._mask_seed.hex(), metadata.credential, set_digest)
        self.prefix = self._seal_header() + self._encode_leading_words(0)
        self.size_bytes = header.size_bytes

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
        word_index, limit = _get_word_index(index), np.float32(self._masking.max_level)
        words = self._generate_masks(word_index, values.size)
        draws = generate_words(self._rounding_seed, word_index, values.size, "<u2")
        self._square_sum += add_rounded_levels(
            words, view_read_only(values, np.float32), draws, np.float32(self.levels_per_unit), limit
        )
        return pack_words(words, self.header.ring_bits)

    def encode_update(self, delta: Floats) -> bytearray:
        """Scale `delta` down until the norm of its rounded levels is within the limit."""
        trained = get_trained_values(self.header.parameter_count, self._masking.max_stripes)
        if delta.size != trained.count:
            raise InvalidInputError(
                f"delta has {delta.size} values, expected the {trained.count} trained ones"
            )
        values = trained.arrange_for_upload(delta, self.header.stripe_count)
        if not math.isfinite(norm := math.sqrt(np.einsum("i,i", values, values, dtype=np.float64))):
            raise InvalidInputError("delta must have finite values")
        self.set_norm(norm)
        while True:
            self._square_sum = 0
            payload = super().encode_update(values)
            if self._square_sum <= self._max_norm**2:
                self.commit_payload(payload)
                return payload
            self.levels_per_unit *= _RETRY_SHRINKAGE

    def commit_payload(self, payload: bytearray) -> None:
        """Under a guarantee, write the final prefix and the tags around the chunks of `payload`.

        The blinding is drawn again until no selection of the aggregator fails the range check.
        """
        if not self.header.commitment:
            return
        packed_words = memoryview(payload)[layout.PREFIX_SIZE_BYTES : self.header.tag_table_offset]
        masks = self._generate_masks(0, layout.BLINDING_WORD_COUNT + self.header.sum_count)
        for attempt in range(_MAX_BLINDING_ATTEMPTS):
            leading_words = self._encode_leading_words(attempt)
            packed_words[: len(leading_words)] = leading_words
            self.header = dataclasses.replace(self.header, commitment=hash_update(payload).commitment)
            masked_sums, sums = compute_candidate_sums(self.header, packed_words, masks)
            if passes_every_selection(sums, self._masking, self.header.sum_factor):
                self.prefix = self._seal_header() + leading_words
                self.suffix = compute_tag_table(self._mask_seed, masked_sums)
                payload[: len(self.prefix)] = self.prefix
                payload[self.header.tag_table_offset :] = self.suffix
                return
        raise InvalidInputError(f"the update fails the range check with {_MAX_BLINDING_ATTEMPTS} blindings")

    def _seal_header(self) -> bytes:
        header, public_key = self.header.encode(), self._masking.envelope_key.public_key
        return header + seal_envelope(self._content, public_key, self._descriptor_digest, header)

    def _encode_leading_words(self, attempt: int) -> bytes:
        count = layout.BLINDING_WORD_COUNT
        blinding = correlate_blinding(
            self._masking, generate_normals(self._blinding_seed, attempt * count, count)
        )
        words = self._generate_masks(0, count)
        deviation = compute_blinding_deviation(self._masking) * self.header.sum_factor
        words += np.rint(deviation * blinding).astype(np.int64).astype(words.dtype)
        return pack_words(np.concatenate((words, self._leading_summed_words)), self.header.ring_bits)

    def _generate_masks(self, word_index: int, count: int) -> Words:
        return generate_words(self._mask_seed, word_index, count, get_word_dtype(self.header.ring_bits))
