"""The range check behind the interface of a check that reads the whole mask."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedlap.aggregation.masking.envelope import EnvelopeContent
from fedlap.aggregation.masking.keystream import KeystreamReader
from fedlap.aggregation.masking.masked_format import BLINDING_WORD_COUNT, MaskedHeader
from fedlap.aggregation.masking.range_check import MaskSample, sample_mask
from fedlap.codec.ring import Words, get_word_dtype
from fedlap.protocol.key_holder_messages import RangeQuery, UploadHint
from fedlap.protocol.privacy import MaskingParameters

_CHUNK_SIZE = 2**16


class NormVerifier(NamedTuple):
    sample: MaskSample
    masking: MaskingParameters

    def is_valid(self, query: RangeQuery) -> bool:
        return self.sample.is_in_range(query, self.masking)


class MaskSketcher:
    def __init__(
        self, masking: MaskingParameters, hint: UploadHint, content: EnvelopeContent, set_index: int
    ) -> None:
        self._masking, self._hint, self._content, self._set_index = masking, hint, content, set_index
        self._header = MaskedHeader.parse(hint.prefix)

    def expand_mask(self) -> Iterator[tuple[int, Words]]:
        reader = KeystreamReader(bytes.fromhex(self._content.mask_seed))
        buffer = np.empty(_CHUNK_SIZE, get_word_dtype(self._header.ring_bits))
        for start in range(0, self._header.sum_count, _CHUNK_SIZE):
            words = buffer[: self._header.sum_count - start]
            reader.read_bytes((BLINDING_WORD_COUNT + start) * words.itemsize, words.view(np.uint8))
            yield start, words

    def create_verifier(self) -> NormVerifier:
        sample = sample_mask(self._header, self._hint.seed, self._content, self._set_index)
        return NormVerifier(sample, self._masking)
