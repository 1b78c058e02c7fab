"""The masked scheme: clipped integer updates under one-time masks, of which only sums are ever unmasked."""

import math
from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.evaluation.evaluation_sets import STATISTICS_SUMS
from fedlap.aggregation.evaluation.statistics import decode_statistics
from fedlap.aggregation.masking import masked_format as layout
from fedlap.aggregation.masking.masked_encoder import MaskedEncoder
from fedlap.aggregation.masking.masked_format import (
    PREFIX_SIZE_BYTES,
    InvalidUpdateError,
    MaskedHeader,
    get_sum_offset,
)
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.masking.update_hash import UpdateHash
from fedlap.aggregation.privacy.noise import compute_max_deviation
from fedlap.aggregation.proof.norm_proof import PROOF_SIZE_BYTES
from fedlap.codec.kernels import Buffer, Floats, Sliceable
from fedlap.codec.ring import add_words, centre_words, get_word_dtype
from fedlap.codec.stripes import RUN_PARAMETERS, get_block_values
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import STRIPE_COUNT, MaskingParameters
from fedlap.protocol.statistics import RoundStatistics

Sums = NDArray[Any]

# Clients and the planner try each width in turn.
_MAX_WIDTH_COUNT = 7
# The clamp then removes 0.04% of the noise's variance, which no later pass cancels.
_CLAMPED_NOISE_DEVIATIONS = 3


class UnmaskedRound(NamedTuple):
    compute_mean: Callable[[int, int], Floats]
    """Of the trained values [start, stop) in block order. `start` begins a run. Calls may overlap."""
    value_count: int
    statistics: RoundStatistics

    @property
    def mean(self) -> Floats:
        return self.compute_mean(0, self.value_count)


def count_released_stripes(contributions: Collection[Contribution], min_sum_size: int) -> int:
    """Return the number of leading stripes that at least `min_sum_size` of `contributions` hold."""
    stripe_counts = sorted((contribution.stripe_count for contribution in contributions), reverse=True)
    return stripe_counts[min_sum_size - 1] if len(stripe_counts) >= min_sum_size else 0


def compute_sum_limit(masking: MaskingParameters, parameter_count: int, update_count: float) -> float:
    """Return the levels to which a value's sum is clamped. See journal/harmful-clients.md.

    The norm proof lets one value have the whole norm of an update, so this bounds the harm to that value.
    """
    noise_limit = math.ceil(_CLAMPED_NOISE_DEVIATIONS * compute_max_deviation(masking, parameter_count))
    return math.sqrt((update_count * masking.max_level) ** 2 + noise_limit**2)


class PayloadValidator:
    """Checks the header, the size and the commitment. The values are the subject of the norm check."""

    def __init__(self, job: JobDescriptor, terms: UpdateTerms, size_bytes: int, sum_count: int) -> None:
        self._job = job
        self._terms = terms
        self._size_bytes = size_bytes
        self._sum_count = sum_count
        self._received_bytes = 0
        self._prefix = bytearray()
        self._header: MaskedHeader | None = None

    @property
    def validated_sum_count(self) -> int:
        """The sums before this index can be folded from the bytes that were fed."""
        if (header := self._header) is None:
            return 0
        if self._received_bytes == self._size_bytes:
            return self._sum_count  # It adds nothing to the stripes that it lacks.
        stop = min(self._received_bytes, header.proof_offset)
        return max(stop - get_sum_offset(0, header.ring_bits), 0) * 8 // header.ring_bits

    def feed(self, data: Buffer) -> None:
        if self._header is None:
            self._prefix += bytes(data[: PREFIX_SIZE_BYTES - len(self._prefix)])
            if len(self._prefix) == PREFIX_SIZE_BYTES:
                self._header = self._check_header(MaskedHeader.parse(self._prefix))
        if self._received_bytes + len(data) > self._size_bytes:
            raise InvalidUpdateError("size", f"update exceeds its declared {self._size_bytes} bytes")
        self._received_bytes += len(data)

    def create_contribution(self, client_id: str, update_hash: UpdateHash) -> Contribution:
        if (header := self._header) is None or self._received_bytes < self._size_bytes:
            raise InvalidUpdateError("size", f"update ends before its declared {self._size_bytes} bytes")
        if header.commitment != update_hash.commitment:
            raise InvalidUpdateError("values", "the words do not match the header's commitment")
        return Contribution(
            client_id=client_id,
            digest=update_hash.digest,
            weight=1,
            step_count=header.count_allowed_steps(self._job),
            bits=header.ring_bits,
            envelope_digest=compute_digest(self._prefix),
            stripe_count=header.stripe_count,
            norm_factor=header.norm_factor,
        )

    def _check_header(self, header: MaskedHeader) -> MaskedHeader:
        terms = self._terms
        if header.base_digest != terms.base_digest:
            raise InvalidUpdateError("base", f"base is {header.base_digest}, expected {terms.base_digest}")
        header.check_limits(self._job, terms.round)
        if header.size_bytes != self._size_bytes:
            raise InvalidUpdateError("size", f"update has {self._size_bytes} bytes, not {header.size_bytes}")
        return header


class MaskedScheme:
    """Encodes, validates, sums and unmasks one job's updates. All methods block.

    Sums are integers, so they do not depend on the order or the sharding of the updates.
    """

    def __init__(self, job: JobDescriptor, descriptor_digest: str) -> None:
        self._job = job
        self._descriptor_digest = descriptor_digest
        self._masking = masking = job.get_masking()
        widths = np.linspace(masking.max_stripes, masking.min_stripes, _MAX_WIDTH_COUNT)
        self.widths: tuple[int, ...] = tuple(dict.fromkeys(round(width) for width in widths))
        """The numbers of stripes that a client may send, from the preferred to the smallest."""
        self.sum_dtype = get_word_dtype(masking.ring_bits)

    def get_bits(self, width: int) -> float:
        """Return the bits per parameter of the block."""
        return self._masking.ring_bits * width / STRIPE_COUNT

    def compute_update_size(self, parameter_count: int, width: int) -> int:
        sum_count = layout.count_summed_words(parameter_count, width)
        return get_sum_offset(sum_count, self._masking.ring_bits) + PROOF_SIZE_BYTES

    def count_sums(self, parameter_count: int) -> int:
        return layout.count_summed_words(parameter_count, self._masking.max_stripes)

    def count_released_sums(self, round_number: int, contributions: Collection[Contribution]) -> int:
        """Return the number of leading sums that the key holders unmask."""
        stripe_count = count_released_stripes(contributions, self._masking.min_sum_size)
        return layout.count_summed_words(self._job.count_parameters(round_number), stripe_count)

    def create_encoder(self, metadata: UpdateMetadata, secret: bytes) -> MaskedEncoder:
        """`secret` is 32 random bytes that no server knows and no other update uses."""
        return MaskedEncoder(self._job, self._descriptor_digest, metadata, secret)

    def create_validator(self, terms: UpdateTerms, size_bytes: int) -> PayloadValidator:
        parameter_count = self._job.count_parameters(terms.round)
        smallest, largest = (self.compute_update_size(parameter_count, self.widths[end]) for end in (-1, 0))
        if not smallest <= size_bytes <= largest:
            raise InvalidUpdateError("size", f"no update of {parameter_count} values has {size_bytes} bytes")
        return PayloadValidator(self._job, terms, size_bytes, self.count_sums(parameter_count))

    def fold_updates(self, sums: Sums, start: int, payloads: Sequence[Sliceable], sign: int = 1) -> None:
        """Add `sign` times each payload to `sums`, which begin at the even index `start`.

        Only the header and the bytes of these sums are sliced. If a slice raises, `sums` is unchanged.
        """
        ring_bits, parts = self._masking.ring_bits, []
        for payload in payloads:
            stop = min(MaskedHeader.parse(payload[: layout.HEADER_SIZE_BYTES]).sum_count, start + sums.size)
            if stop > start:
                extent = slice(get_sum_offset(start, ring_bits), get_sum_offset(stop, ring_bits))
                parts.append((sums[: stop - start], payload[extent]))
        for part_sums, packed in parts:
            add_words(part_sums, packed, ring_bits, sign)

    def unmask_round(
        self, round_number: int, contributions: Collection[Contribution], sums: Sums, mask_sums: Sums
    ) -> UnmaskedRound:
        """Subtract the key holders' `mask_sums` from the aggregators' `sums`, and return the means.

        A stripe that is not released still gets its noise, which the noise of other passes cancels.
        """
        job, masking = self._job, self._masking
        trained = get_block_values(job, job.get_block(round_number))
        first = layout.FIRST_VALUE_SUM
        leading_sums = centre_words(sums[:first] - mask_sums[:first], masking.ring_bits)
        if leading_sums[: layout.CHECK_WORD_COUNT].any():
            raise IntegrityError("the aggregators and the key holders have summed different updates")
        word_sums = leading_sums.astype(np.int64)[STATISTICS_SUMS]
        # The key holders serve zeros for a set that they withhold.
        word_sums[~mask_sums[STATISTICS_SUMS].any(axis=1)] = 0
        stripe_counts = np.array([contribution.stripe_count for contribution in contributions])
        update_counts = (stripe_counts > np.arange(trained.stripe_count)[:, None]).sum(axis=1)
        limits = np.array(
            [compute_sum_limit(masking, trained.parameter_count, count) for count in update_counts.tolist()],
            np.float32,
        )
        divisors = np.full(limits.size, job.sum_divisor) if masking.guarantee else update_counts.clip(1)
        factors = (masking.scale / divisors).astype(np.float32)
        released_stripe_count = count_released_stripes(contributions, masking.min_sum_size)
        value_sums, value_masks = (item[first:].reshape(-1, RUN_PARAMETERS) for item in (sums, mask_sums))

        def compute_mean(start: int, stop: int) -> Floats:
            runs, stripes = trained.locate_runs(start, stop)
            words = value_sums.take(runs, axis=0)
            words[stripes >= released_stripe_count] = 0
            words -= value_masks.take(runs, axis=0)
            levels, limit = centre_words(words, masking.ring_bits).astype(np.float32), limits[stripes, None]
            levels.clip(-limit, limit, out=levels)
            levels *= factors[stripes, None]
            return levels.reshape(-1)[: stop - start]

        statistics = decode_statistics(job, round_number, word_sums, len(contributions))
        return UnmaskedRound(compute_mean, trained.count, statistics)
