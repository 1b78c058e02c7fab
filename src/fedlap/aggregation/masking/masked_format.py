"""The bytes of a masked update: header, envelope, packed words and proof. See docs/formats.md.

Word i is masked with word i of the mask's keystream, and joins sum i. The first words are zeros, which prove
that aggregators and key holders have summed the same updates. The salts and statistics of evaluation_sets.py
follow, and then the trained values in upload order. So the words of fewer stripes are a prefix.
"""

import struct
from dataclasses import dataclass
from typing import Literal, Self

import numpy as np

from fedlap.aggregation.masking.envelope import ENVELOPE_SIZE_BYTES
from fedlap.aggregation.proof.limits import NormLimits, compute_norm_limits
from fedlap.aggregation.proof.norm_proof import PROOF_SIZE_BYTES
from fedlap.codec.kernels import Buffer
from fedlap.codec.ring import Words
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import FORMAT_VERSION, JobDescriptor
from fedlap.protocol.privacy import FULL_NORM_FACTOR, STRIPE_COUNT, MaskingParameters

_MAGIC = b"FLUP"
_HEADER = struct.Struct("<4sBBHIIII32s32s")
HEADER_SIZE_BYTES = _HEADER.size
PREFIX_SIZE_BYTES = HEADER_SIZE_BYTES + ENVELOPE_SIZE_BYTES
CHECK_WORD_COUNT = 14
FIRST_STATISTICS_SUM = 38
FIRST_VALUE_SUM = 128
FULL_TIME_SHARE = 16
UPDATE_CHUNK_PARAMETERS = 65_536
"""The values that are encoded at a time."""

InvalidUpdateReason = Literal[
    "base", "size", "digest", "weight", "values", "format", "envelope", "repeated", "budget"
]


class InvalidUpdateError(InvalidInputError):
    """An update breaks the format or a limit of its job. The message holds no parameter value."""

    def __init__(self, reason: InvalidUpdateReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


def count_summed_words(parameter_count: int, stripe_count: int) -> int:
    return FIRST_VALUE_SUM + get_trained_values(parameter_count, STRIPE_COUNT).count_words(stripe_count)


def get_sum_offset(sum_index: int, ring_bits: int) -> int:
    """Return the offset in an update of the word that joins the sum with the even `sum_index`."""
    return PREFIX_SIZE_BYTES + sum_index * ring_bits // 8


def compute_words_digest(words: Words, ring_bits: int) -> str:
    return compute_digest((words.astype("<u4") & np.uint32(2**ring_bits - 1)).tobytes())


def compute_check_digest(summed_words: Words, ring_bits: int) -> str:
    """Return the digest of the check words, with which `summed_words` begin."""
    return compute_words_digest(summed_words[:CHECK_WORD_COUNT], ring_bits)


@dataclass(frozen=True, slots=True)
class MaskedHeader:
    ring_bits: int
    stripe_count: int
    parameter_count: int
    time_share: int
    """The sixteenths of local_steps that the deadline allowed. The client's examples do not affect it."""
    round: int
    base_digest: str
    commitment: str = ""
    """UpdateHash.commitment. Empty, and encoded as zeros, until the words are final."""
    norm_factor: int = FULL_NORM_FACTOR
    """The limit on the levels' L2 norm, in units of 1 / FULL_NORM_FACTOR of the job's norm."""

    @property
    def sum_count(self) -> int:
        """The leading sums to which the update adds."""
        return count_summed_words(self.parameter_count, self.stripe_count)

    @property
    def value_word_count(self) -> int:
        return self.sum_count - FIRST_VALUE_SUM

    @property
    def proof_offset(self) -> int:
        """The end of the packed words."""
        return get_sum_offset(self.sum_count, self.ring_bits)

    @property
    def size_bytes(self) -> int:
        """The size of the whole update."""
        return self.proof_offset + PROOF_SIZE_BYTES

    def compute_norm_limits(self, masking: MaskingParameters) -> NormLimits:
        return compute_norm_limits(masking, self.parameter_count, self.stripe_count, self.norm_factor)

    def count_allowed_steps(self, job: JobDescriptor) -> int:
        return max(round(job.spec.local_steps * self.time_share / FULL_TIME_SHARE), 1)

    def encode(self) -> bytes:
        return _HEADER.pack(
            *(
                _MAGIC,
                FORMAT_VERSION,
                self.ring_bits,
                self.stripe_count,
                self.parameter_count,
                self.time_share,
            ),
            *(self.round, self.norm_factor, bytes.fromhex(self.base_digest), bytes.fromhex(self.commitment)),
        )

    @classmethod
    def parse(cls, payload: Buffer) -> Self:
        header = bytes(payload[:HEADER_SIZE_BYTES])
        if len(header) < HEADER_SIZE_BYTES:
            raise InvalidUpdateError("size", f"update has {len(header)} bytes, fewer than its header")
        magic, version, *fields, norm_factor, base, commitment = _HEADER.unpack(header)
        if magic != _MAGIC or version != FORMAT_VERSION:
            raise InvalidUpdateError("format", f"header is not that of an update of format {FORMAT_VERSION}")
        fields += [base.hex(), commitment.hex(), norm_factor]
        return cls(*fields)

    def check_limits(self, job: JobDescriptor, round_number: int) -> None:
        """Raise InvalidUpdateError unless the header fits round `round_number` of `job`."""
        masking = job.get_masking()
        if self.round != round_number:
            raise InvalidUpdateError("base", f"round is {self.round}, expected {round_number}")
        if self.ring_bits != masking.ring_bits:
            raise InvalidUpdateError("format", f"ring_bits is {self.ring_bits}, expected {masking.ring_bits}")
        if not masking.min_stripes <= self.stripe_count <= masking.max_stripes:
            limits = f"{masking.min_stripes} to {masking.max_stripes}"
            raise InvalidUpdateError("size", f"stripe_count is {self.stripe_count}, expected {limits}")
        if self.parameter_count != (expected_count := job.count_parameters(round_number)):
            raise InvalidUpdateError("size", f"{self.parameter_count} values, expected {expected_count}")
        if not 1 <= self.time_share <= FULL_TIME_SHARE:
            message = f"time_share is {self.time_share}, expected 1 to {FULL_TIME_SHARE}"
            raise InvalidUpdateError("weight", message)
        min_factor = 0 if masking.guarantee else FULL_NORM_FACTOR
        if not min_factor <= self.norm_factor <= FULL_NORM_FACTOR:
            message = f"norm_factor is {self.norm_factor}, expected {min_factor} to {FULL_NORM_FACTOR}"
            raise InvalidUpdateError("weight", message)
