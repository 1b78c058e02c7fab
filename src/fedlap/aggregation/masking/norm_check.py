"""The three parties' steps of the norm check, on the bytes of a masked update. See docs/formats.md.

The header commits to the masked words, and the prefix determines the sketch. The client proves that the
sketch of its update is short, the aggregator queries that proof, and the key holders give the verdict.
"""

import hashlib
import hmac
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedlap.aggregation.evaluation.evaluation_sets import compute_query_digest, list_set_digests
from fedlap.aggregation.masking.envelope import EnvelopeContent
from fedlap.aggregation.masking.keystream import SEED_SIZE_BYTES, KeystreamReader
from fedlap.aggregation.masking.masked_format import (
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_SUM,
    PREFIX_SIZE_BYTES,
    InvalidUpdateError,
    MaskedHeader,
)
from fedlap.aggregation.proof import norm_proof
from fedlap.aggregation.proof.sketch import GROUP_WORD_COUNT, Sketch
from fedlap.codec.kernels import BytesLike
from fedlap.codec.ring import Words, get_word_dtype, unpack_words
from fedlap.protocol.key_holder_messages import NormQuery, UploadHint
from fedlap.protocol.privacy import MaskingParameters


class _WordReader:
    """Reads an update's words, or its mask, packed with `bits` bits each and in pieces of any size."""

    def __init__(self, prefix: bytes, bits: int) -> None:
        self._sketch = Sketch(hashlib.sha256(b"fedlap sketch 1" + prefix).digest()[:SEED_SIZE_BYTES], bits)
        self._bits = bits
        self._leading_bytes = b""

    def feed(self, data: BytesLike) -> None:
        view, missing_bytes = memoryview(data), FIRST_VALUE_SUM * self._bits // 8 - len(self._leading_bytes)
        self._leading_bytes += view[:missing_bytes]
        self._sketch.feed(view[missing_bytes:])

    def get_leading_words(self) -> Words:
        return unpack_words(self._leading_bytes, FIRST_VALUE_SUM, self._bits)

    def finish_sums(self) -> norm_proof.CheckedSums:
        return norm_proof.CheckedSums(
            self._sketch.finish_sums(), self.get_leading_words()[FIRST_STATISTICS_SUM:]
        )


class _MaskReader(_WordReader):
    def __init__(self, header: MaskedHeader, prefix: bytes, mask_seed: bytes) -> None:
        self._dtype = get_word_dtype(header.ring_bits)
        super().__init__(prefix, 8 * self._dtype.itemsize)
        self._keystream = KeystreamReader(mask_seed)
        self._start, self._stop = 0, header.sum_count

    def expand_mask(self) -> Iterator[tuple[int, Words]]:
        buffer = np.empty(min(GROUP_WORD_COUNT, self._stop - self._start), self._dtype)
        while (start := self._start) < self._stop:
            words = self._keystream.fill_array(buffer[: self._stop - start if start else FIRST_VALUE_SUM])
            self.feed(words.view(np.uint8).data)
            self._start += words.size
            yield start, words

    def finish_sums(self) -> norm_proof.CheckedSums:
        for _ in self.expand_mask():
            pass
        return super().finish_sums()


class Prover:
    """The client's step. It reads the packed masked words, once `prefix` commits to them."""

    def __init__(self, masking: MaskingParameters, prefix: bytes, mask_seed: bytes) -> None:
        header = MaskedHeader.parse(prefix)
        self._limits, self._prefix, self._mask_seed = header.compute_norm_limits(masking), prefix, mask_seed
        self._words, self._mask = (
            _WordReader(prefix, header.ring_bits),
            _MaskReader(header, prefix, mask_seed),
        )

    def feed(self, packed_words: BytesLike) -> None:
        self._words.feed(packed_words)

    def create_proof(self, proof_seed: bytes) -> bytes:
        """Return the update's suffix, or raise NormLimitError. `proof_seed` is random and new."""
        sums = self._words.finish_sums(), self._mask.finish_sums()
        return norm_proof.create_proof(self._limits, self._prefix, *sums, self._mask_seed, proof_seed)


class UpdateSketcher:
    """The aggregator's step. It reads an update with a valid header as it arrives.

    All aggregators have the same `sample_key`, which no client knows. So they send the same query about an
    update. Two different ones would show the key holders a linear function of it.
    """

    def __init__(self, masking: MaskingParameters, sample_key: bytes) -> None:
        if len(sample_key) < SEED_SIZE_BYTES:
            raise ValueError(f"sample_key has {len(sample_key)} bytes, expected at least {SEED_SIZE_BYTES}")
        self.hint: UploadHint | None = None
        """Set once the prefix has arrived. The client must never learn its seed."""
        self._masking, self._sample_key = masking, sample_key
        self._prefix = self._proof = b""

    def feed(self, data: BytesLike) -> None:
        view = memoryview(data)
        if self.hint is None:
            missing_bytes = PREFIX_SIZE_BYTES - len(self._prefix)
            self._prefix, view = self._prefix + view[:missing_bytes], view[missing_bytes:]
            if len(self._prefix) < PREFIX_SIZE_BYTES:
                return
            self._header = header = MaskedHeader.parse(self._prefix)
            self._words = _WordReader(self._prefix, header.ring_bits)
            self._missing_word_bytes = header.proof_offset - PREFIX_SIZE_BYTES
            seed = hmac.digest(self._sample_key, self._prefix, "sha256")[:SEED_SIZE_BYTES]
            self.hint = UploadHint(self._prefix, seed)
        packed_words = view[: self._missing_word_bytes]
        self._words.feed(packed_words)
        self._missing_word_bytes -= len(packed_words)
        self._proof += view[len(packed_words) :]

    def create_query(self, update_digest: str) -> NormQuery:
        """Raise InvalidUpdateError for a malformed proof.

        The caller has verified the digest and the commitment: a query about other bytes than the client's
        would differ from that of another aggregator.
        """
        assert self.hint is not None
        limits, seed = self._header.compute_norm_limits(self._masking), self.hint.seed
        share = norm_proof.compute_aggregator_share(limits, self._words.finish_sums(), self._proof, seed)
        if share is None:
            raise InvalidUpdateError("format", "the proof has a word that is not an element of its field")
        words, ring_bits = self._words.get_leading_words(), self._header.ring_bits
        check_digest = compute_query_digest(words, ring_bits, list_set_digests(words, ring_bits))
        return NormQuery(update_digest, self._prefix, seed, share, check_digest)


class NormVerifier(NamedTuple):
    """What the key holders keep of one hint. It is secret, and gives one verdict that an aggregator sees."""

    share: bytes
    check_digest: str

    def is_valid(self, query: NormQuery) -> bool:
        """The proof does not cover the check words, nor that the statistics are in the client's own set."""
        has_valid_digest = hmac.compare_digest(query.check_digest, self.check_digest)
        return norm_proof.is_proof_valid(query.verifier_share, self.share) & has_valid_digest


class MaskSketcher:
    """The key holders' step, which needs only the upload's hint. `set_index` is that of its credential."""

    def __init__(
        self, masking: MaskingParameters, hint: UploadHint, content: EnvelopeContent, set_index: int
    ) -> None:
        header = MaskedHeader.parse(hint.prefix)
        self._limits, self._hint = header.compute_norm_limits(masking), hint
        self._mask_seed = bytes.fromhex(content.mask_seed)
        self._set_index, self._set_digest = set_index, content.set_digest
        self._mask = _MaskReader(header, hint.prefix, self._mask_seed)

    def expand_mask(self) -> Iterator[tuple[int, Words]]:
        """Sketch the mask, and yield each chunk with the index of its first sum. The next overwrites it."""
        return self._mask.expand_mask()

    def create_verifier(self) -> NormVerifier:
        """This first expands what remains of the mask."""
        hint, limits, sums = self._hint, self._limits, self._mask.finish_sums()
        share = norm_proof.compute_key_holder_share(limits, hint.prefix, sums, self._mask_seed, hint.seed)
        words = self._mask.get_leading_words()
        set_digests = list_set_digests(words, limits.ring_bits)
        set_digests[self._set_index] = self._set_digest
        return NormVerifier(share, compute_query_digest(words, limits.ring_bits, set_digests))
