"""The collected sum of a sealed round: its mean update by range, and its statistics. It needs no version."""

import asyncio
from collections.abc import AsyncIterator, Sequence

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme, Sums, UnmaskedRound
from fedlap.codec.kernels import Floats
from fedlap.coordinator.commit.attempt import SealAttempt
from fedlap.failpoints import reach_step
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.key_holder_messages import MaskSumRequest, RoundReference
from fedlap.protocol.manifest import Contribution
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.protocol.seal_messages import RANGE_SUM_COUNT
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.tasks import run_all

# One range is reduced while the previous one of that aggregator is in transit, or encoded and written.
_RANGES_IN_FLIGHT_PER_AGGREGATOR = 2
_LOCAL_RANGES_IN_FLIGHT = 6
_MASK_RANGES_IN_FLIGHT = 12
_MIN_RANGE_PARAMETERS = 2**20
_MAX_RANGE_FACTOR = 4


async def collect_masked_sums(attempt: SealAttempt, sums: Sums, blobs: ReplicaBlobs) -> str:
    """Fill `sums` from the whole selection, so that the release depends on no aggregator.

    Return the digest of their local blob, which is written while later ranges arrive.
    """
    filled = {start: asyncio.Event() for start in range(0, sums.size, RANGE_SUM_COUNT)}
    starts = iter(filled)

    async def reduce_ranges() -> None:
        for start in starts:
            await attempt.reduce_range(start, sums[start : start + RANGE_SUM_COUNT])
            await reach_step("seal.range_reduced")
            filled[start].set()

    async def iterate_chunks() -> AsyncIterator[memoryview]:
        for start, event in filled.items():
            await event.wait()
            yield sums[start : start + RANGE_SUM_COUNT].data.cast("B")

    async def reduce_all_ranges() -> None:
        task_count = _RANGES_IN_FLIGHT_PER_AGGREGATOR * attempt.source_count
        await run_all(attempt.send_selection(), *(reduce_ranges() for _ in range(task_count)))
        await reach_step("release.sums_collected")

    digest: str = (await run_all(blobs.write_stream(iterate_chunks()), reduce_all_ranges()))[0]
    return digest


class RoundMean:
    window_size = _LOCAL_RANGES_IN_FLIGHT
    """The number of ranges that are worth computing at once."""

    def __init__(
        self, contributions: Sequence[Contribution], unmasked: UnmaskedRound, stripe_count: int
    ) -> None:
        self.contributions, self.statistics = tuple(contributions), unmasked.statistics
        # Every step of a range waits for the event loop and the interpreter lock, so ranges are large.
        self.range_size = _MIN_RANGE_PARAMETERS * min(STRIPE_COUNT // stripe_count, _MAX_RANGE_FACTOR)
        """In parameters of the block."""
        self._unmasked = unmasked

    async def compute_range(self, start: int, stop: int) -> Floats:
        """Return the trained values of one range of `range_size` parameters, by their positions."""
        return await asyncio.to_thread(self._unmasked.compute_mean, start, stop)


async def unmask_sums(
    scheme: MaskedScheme,
    sums: Sums,
    contributions: Sequence[Contribution],
    key_holders: KeyHolderClient,
    reference: RoundReference,
    timeout_seconds: float,
) -> RoundMean:
    """Subtract the key holders' sum of masks from the collected `sums` of the released `contributions`."""
    mask_sums, starts = np.empty_like(sums), iter(range(0, sums.size, RANGE_SUM_COUNT))

    async def fetch_ranges() -> None:
        for start in starts:
            part = mask_sums[start : start + RANGE_SUM_COUNT]
            request = MaskSumRequest(reference, start, start + part.size)
            words = await key_holders.fetch_mask_sum(request, timeout_seconds)
            if len(words) != part.nbytes:
                raise IntegrityError(f"the key holders returned {len(words)} bytes for {part.size} sums")
            await asyncio.to_thread(np.copyto, part, np.frombuffer(words, part.dtype))
            await reach_step("release.range_unmasked")

    await run_all(*(fetch_ranges() for _ in range(_MASK_RANGES_IN_FLIGHT)))
    unmasked = await asyncio.to_thread(scheme.unmask_round, reference.round, contributions, sums, mask_sums)
    return RoundMean(contributions, unmasked, scheme.widths[0])
