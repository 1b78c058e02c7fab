"""The TrainedRound of a Trainer."""

import asyncio
from collections.abc import Collection
from concurrent.futures import Future
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.client.compute.payload import MemoryPayload, encode_payload
from fedlap.client.compute.schedule import sleep_until
from fedlap.client.interfaces import LossPair, RoundPlan, WorkShares


@dataclass(frozen=True)
class RoundOutput:
    """The defaults describe a round without a result."""

    plan: RoundPlan
    step_count: int = 0
    weight: int = 0
    work: WorkShares = field(default_factory=WorkShares)
    train_loss: float | None = None
    held_out_losses: LossPair | None = None
    is_finite: bool = True
    delta: NDArray[np.float32] = field(default_factory=lambda: np.empty(0, np.float32))
    corrupt_blocks: Future[set[int]] | None = None
    """The check after the round. Every result has one."""
    encoding_end_time: float = 0.0
    """find_corrupt_blocks, which follows the encoding, does not return before this monotonic time."""

    async def find_corrupt_blocks(self) -> Collection[int]:
        await sleep_until(self.encoding_end_time)
        return await asyncio.wrap_future(self.corrupt_blocks) if self.corrupt_blocks else ()

    async def encode_update(self, metadata: UpdateMetadata) -> MemoryPayload:
        return await encode_payload(self.plan.scheme, metadata, self.delta)
