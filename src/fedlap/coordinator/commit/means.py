"""The mean update of a sealed round, by range: plain, masked, or zero."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Sequence

import numpy as np

from fedlap.aggregation.masked import MaskedScheme
from fedlap.aggregation.plain import PlainScheme
from fedlap.aggregation.scheme import Sums
from fedlap.codec.kernels import Floats
from fedlap.coordinator.commit.attempt import SealAttempt
from fedlap.failpoints import reach_step
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.key_holder_messages import MaskSumRequest, Release, RoundReference
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import ROW_PARAMETERS
from fedlap.protocol.seal_messages import MAX_RANGE_SUM_COUNT
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.tasks import run_all

# One range is reduced while the previous one of that aggregator is in transit, or encoded and written.
_RANGES_IN_FLIGHT_PER_AGGREGATOR = 2
_LOCAL_RANGES_IN_FLIGHT = 6


class RoundMean(ABC):
    release: Release
    """The counted updates, and in a masked job the medians of their losses."""
    window_size = _LOCAL_RANGES_IN_FLIGHT
    """The number of ranges that are worth computing at once."""

    @abstractmethod
    async def compute_range(self, start: int, stop: int) -> Floats:
        """`start` is a multiple of MAX_RANGE_SUM_COUNT, and the range is no longer than that."""


class ZeroMean(RoundMean):
    release = Release(())

    async def compute_range(self, start: int, stop: int) -> Floats:
        return np.zeros(stop - start, np.float32)


class PlainMean(RoundMean):
    """Reduces each range when it is needed."""

    def __init__(self, scheme: PlainScheme, attempt: SealAttempt, selection: Sequence[Contribution]) -> None:
        self.release = Release(tuple(selection))
        self.window_size = _RANGES_IN_FLIGHT_PER_AGGREGATOR * attempt.source_count
        self._scheme = scheme
        self._attempt = attempt
        self._divisors = scheme.compute_divisors(selection)

    async def compute_range(self, start: int, stop: int) -> Floats:
        sums = np.empty(stop - start, self._scheme.sum_dtype)
        await self._attempt.reduce_range(start, sums)
        await reach_step("seal.range_reduced")
        return await asyncio.to_thread(self._scheme.finalise_mean, sums, self._divisors)


async def collect_masked_sums(attempt: SealAttempt, sums: Sums) -> None:
    """Fill `sums` from the whole selection, so that the release depends on no aggregator."""
    starts = iter(range(0, sums.size, MAX_RANGE_SUM_COUNT))

    async def reduce_ranges() -> None:
        for start in starts:
            await attempt.reduce_range(start, sums[start : start + MAX_RANGE_SUM_COUNT])
            await reach_step("seal.range_reduced")

    await run_all(*(reduce_ranges() for _ in range(_RANGES_IN_FLIGHT_PER_AGGREGATOR * attempt.source_count)))


class MaskedMean(RoundMean):
    """Subtracts the key holders' sum of masks from the collected `sums`, one range at a time."""

    def __init__(
        self,
        scheme: MaskedScheme,
        sums: Sums,
        release: Release,
        key_holders: KeyHolderClient,
        reference: RoundReference,
        timeout_seconds: float,
    ) -> None:
        self.release = release
        self._scheme = scheme
        self._sums = sums
        self._key_holders = key_holders
        self._reference = reference
        self._timeout_seconds = timeout_seconds
        self._divisors = scheme.compute_divisors(release.contributions)

    async def verify_check_row(self) -> None:
        """Raise IntegrityError unless the aggregators and the key holders have summed the same updates."""
        check_row = await self._unmask_range(self._sums.size - ROW_PARAMETERS, self._sums.size)
        self._scheme.verify_check_row(check_row, self._divisors)

    async def compute_range(self, start: int, stop: int) -> Floats:
        sums = await self._unmask_range(start, stop + -stop % ROW_PARAMETERS)
        await reach_step("release.range_unmasked")
        return (await asyncio.to_thread(self._scheme.finalise_mean, sums, self._divisors))[: stop - start]

    async def _unmask_range(self, start: int, stop: int) -> Sums:
        request, sums = MaskSumRequest(self._reference, start, stop), self._sums[start:stop]
        masks = await self._key_holders.fetch_mask_sum(request, self._timeout_seconds)
        if len(masks) != sums.nbytes:
            raise IntegrityError(f"the key holders returned {len(masks)} bytes for [{start}, {stop})")
        unmasked: Sums = sums - np.frombuffer(masks, sums.dtype)
        return unmasked
