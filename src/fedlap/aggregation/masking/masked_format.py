"""The bytes of a masked update: header, envelope, then packed words. See docs/formats.md.

The words are the blinding values and then the summed words: zeros, which prove that aggregators and key
holders have summed the same updates, the salts and statistics of evaluation_sets.py, and the trained values
in upload order. So an update with fewer stripes is a prefix.
Word i is masked with word i of the mask's keystream. Under a guarantee the
header has a commitment to the words, and the tags of range_candidates.py follow them.
"""

import math
import struct
from dataclasses import dataclass
from typing import Self

import numpy as np

from fedlap.aggregation.masking.envelope import ENVELOPE_SIZE_BYTES
from fedlap.codec.kernels import Buffer
from fedlap.codec.ring import Words
from fedlap.codec.stripes import get_trained_values
from fedlap.codec.update import InvalidUpdateError
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.job import FORMAT_VERSION, FULL_CHECK_FORMAT_VERSION, JobDescriptor
from fedlap.protocol.privacy import FULL_NORM_FACTOR, STRIPE_COUNT

_MAGIC = b"FLUP"
_HEADER = struct.Struct("<4sBBHIIII32s32s")
HEADER_SIZE_BYTES = _HEADER.size
PREFIX_SIZE_BYTES = HEADER_SIZE_BYTES + ENVELOPE_SIZE_BYTES
BLINDING_WORD_COUNT = 32
CHECK_WORD_COUNT = 14
FIRST_STATISTICS_SUM = 38
FIRST_VALUE_SUM = 128
FIRST_STATISTICS_WORD = BLINDING_WORD_COUNT + FIRST_STATISTICS_SUM
FIRST_VALUE_WORD = BLINDING_WORD_COUNT + FIRST_VALUE_SUM
FULL_TIME_SHARE = 16
# Each sample joins a random sum. With a fixed, even number in each, an update with every word at half the
# ring would pass, and with a fixed position, a client could confine its harm to one sum.
MEAN_SAMPLES_PER_SUM = 1024 * 2 / 3
SAMPLE_COUNT = int(BLINDING_WORD_COUNT * MEAN_SAMPLES_PER_SUM)
CANDIDATE_COUNT = 32
TAG_SIZE_BYTES = 4
TAG_TABLE_SIZE_BYTES = CANDIDATE_COUNT * BLINDING_WORD_COUNT * TAG_SIZE_BYTES


def count_summed_words(parameter_count: int, stripe_count: int) -> int:
    return FIRST_VALUE_SUM + get_trained_values(parameter_count, STRIPE_COUNT).count_words(stripe_count)


def compute_bucket_factor(value_word_count: int) -> float:
    """Return the deviation of a range check's sum over all words, divided by that of a sampled sum."""
    return math.sqrt(max(value_word_count / SAMPLE_COUNT, 1.0))


def get_sum_offset(sum_index: int, ring_bits: int) -> int:
    """Return the offset in an update of the word that joins the sum with the even `sum_index`."""
    return PREFIX_SIZE_BYTES + (BLINDING_WORD_COUNT + sum_index) * ring_bits // 8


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
    """UpdateHash.commitment. Empty, and encoded as zeros, in a job without a guarantee."""
    norm_factor: int = FULL_NORM_FACTOR
    """The limit on the levels' L2 norm, in units of 1 / FULL_NORM_FACTOR of the job's norm."""
    format_version: int = FORMAT_VERSION
    """That of the job."""

    @property
    def sum_count(self) -> int:
        """The leading sums to which the update adds."""
        return count_summed_words(self.parameter_count, self.stripe_count)

    @property
    def value_word_count(self) -> int:
        return self.sum_count - FIRST_VALUE_SUM

    @property
    def has_buckets(self) -> bool:
        """Whether the range check sums the buckets of range_buckets.py, instead of sampled words."""
        is_full_check = self.format_version == FULL_CHECK_FORMAT_VERSION and bool(self.commitment)
        return is_full_check and self.value_word_count > SAMPLE_COUNT

    @property
    def sum_factor(self) -> float:
        """The factor on the range check's blinding and limits."""
        return compute_bucket_factor(self.value_word_count) if self.has_buckets else 1.0

    @property
    def tag_table_offset(self) -> int:
        """The end of the packed words."""
        return get_sum_offset(self.sum_count, self.ring_bits)

    @property
    def size_bytes(self) -> int:
        """The size of the whole update."""
        return self.tag_table_offset + (TAG_TABLE_SIZE_BYTES if self.commitment else 0)

    def count_allowed_steps(self, job: JobDescriptor) -> int:
        return max(round(job.spec.local_steps * self.time_share / FULL_TIME_SHARE), 1)

    def encode(self) -> bytes:
        return _HEADER.pack(
            *(
                _MAGIC,
                self.format_version,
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
        if magic != _MAGIC or version not in (FORMAT_VERSION, FULL_CHECK_FORMAT_VERSION):
            versions = f"{FORMAT_VERSION} or {FULL_CHECK_FORMAT_VERSION}"
            raise InvalidUpdateError("format", f"header is not that of a masked update of format {versions}")
        fields += [base.hex(), commitment.hex() if any(commitment) else "", norm_factor, version]
        return cls(*fields)

    def check_limits(self, job: JobDescriptor, round_number: int) -> None:
        """Raise InvalidUpdateError unless the header fits round `round_number` of `job`."""
        masking = job.get_masking()
        if self.round != round_number:
            raise InvalidUpdateError("base", f"round is {self.round}, expected {round_number}")
        if self.format_version != job.format_version:
            message = f"format_version is {self.format_version}, expected {job.format_version}"
            raise InvalidUpdateError("format", message)
        if self.ring_bits != masking.ring_bits:
            raise InvalidUpdateError("format", f"ring_bits is {self.ring_bits}, expected {masking.ring_bits}")
        if bool(self.commitment) != (masking.guarantee is not None):
            raise InvalidUpdateError(
                "format", "an update must have a commitment if and only if its job has noise"
            )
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
