"""The synthetic replacement of the trainer: timed steps and a generated update, with no thread per phone."""

import asyncio
import functools
import math
import random
import time
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from fedlap.aggregation.masking.metadata import UpdateMetadata
from fedlap.client.compute.schedule import RoundClock, Schedule, sleep_until
from fedlap.client.interfaces import LossPair, PendingRound, RoundPlan, UpdatePayload, WorkShares
from fedlap.client.trainer import StepTimes
from fedlap.codec.floats import add_scaled_delta
from fedlap.codec.kernels import Floats
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.statistics import ClientStatistics
from fedlap.simulation.audit.sampling import MAX_SMALL_BLOCK_PARAMETERS
from fedlap.simulation.fleet.memory_store import MemoryStore
from fedlap.simulation.fleet.shared_blobs import start_computation
from fedlap.simulation.fleet.spec import PhoneSpec, WorkerSpec
from fedlap.simulation.fleet.updates import SyntheticPayload, UpdateRecipe

_REFERENCE_LOSS, _GAIN_PER_PASS = 3.0, 0.05
_GENERATION_WINDOW = 0.6
"""Phones generate their updates at a random step in this leading share of a round, not all at its end."""


@dataclass(frozen=True)
class _GeneratedUpdate:
    payload: SyntheticPayload
    encode_seconds: float
    """CPU time of the encoding: what it would take on a processor of the phone's own."""


class SyntheticLearner:
    """A Learner whose tensors are the shared, verified and read-only revisions."""

    def __init__(self, worker: WorkerSpec, phone: PhoneSpec, store: MemoryStore) -> None:
        self._phone = phone
        self._worker = worker
        self._store = store
        self._block_digests: list[str] = []
        self.last_width: int | None = None
        self._next_step_time = 0.0
        self._resume_time = self.encoding_seconds = 0.0

    async def load_model(self, job: JobDescriptor, block_digests: Sequence[str]) -> int:
        self._job, self.last_width = job, None
        self._block_digests = list(block_digests)
        for block, digest in enumerate(block_digests):
            await self.write_block(block, digest)
        return self._phone.example_count

    async def write_block(self, block: int, digest: str) -> str:
        self._require_intact_blob(digest)
        self._block_digests[block] = digest
        return digest

    def _require_intact_blob(self, digest: str) -> None:
        if digest not in self._store.get_blob_digests():
            raise NotFoundError(f"blob {digest} does not exist")
        if not self._store.is_intact(digest):
            raise IntegrityError(f"blob {digest} does not match its digest")

    def _evaluate_pair(self, reference_blocks: Mapping[int, str]) -> LossPair:
        """Each block that has changed since the reference lowers the loss by the same amount."""
        for digest in reference_blocks.values():
            self._require_intact_blob(digest)
        gain = _GAIN_PER_PASS * len(reference_blocks) / len(self._block_digests)
        return LossPair(_REFERENCE_LOSS - gain, _REFERENCE_LOSS)

    async def train_round(self, plan: RoundPlan) -> "_SyntheticRound | PendingRound":
        spec = self._job.spec
        losses = None if plan.reference_blocks is None else self._evaluate_pair(plan.reference_blocks)
        self._next_step_time = max(time.monotonic(), self._resume_time)
        max_step_count, step_seconds = plan.step_count, self._phone.train_seconds / spec.local_steps
        if self._worker.behaviour.median_example_count:
            max_step_count = min(-(-self._phone.example_count // spec.batch_size), max_step_count)
        result = _SyntheticRound(self, plan, spec, self._phone.example_count, max_step_count, {}, losses)
        if self._job.guarantee:  # The client chooses the update's norm only after the round.
            return await self._follow_schedule(result, step_seconds)
        delay_seconds = random.Random(plan.seed).random() * _GENERATION_WINDOW * max_step_count * step_seconds
        timer = asyncio.get_running_loop().call_later(delay_seconds, self._generate_ahead, result)
        try:
            if spec.round_seconds:
                return await self._follow_schedule(result, step_seconds)
            step_count = 0
            while plan.should_continue(step_count) and step_count < max_step_count:
                # Step k ends k step times after the start, so a late timer does not delay the later steps.
                self._next_step_time += step_seconds
                while time.monotonic() < self._next_step_time:
                    await sleep_until(self._next_step_time)
                step_count += 1
            return replace(result, step_count=step_count)
        finally:
            timer.cancel()

    async def _follow_schedule(self, result: "_SyntheticRound", step_seconds: float) -> PendingRound:
        """Keep the shipped client's public times, as a trainer whose steps all take `step_seconds`."""
        steps = StepTimes(step_seconds, step_seconds)
        schedule = Schedule(self._job.spec, steps, encoding_seconds=self.encoding_seconds)
        clock = RoundClock(result.plan, schedule.compute_round_times(result.plan))
        await clock.run_steps()
        await sleep_until(self._resume_time)
        paused_seconds = max(self._next_step_time - clock.start_time, 0.0)
        step_count = round((clock.step_count * clock.times.step_seconds - paused_seconds) / step_seconds)
        result = replace(result, step_count=min(max(step_count, 1), result.step_count))

        async def collect_result() -> _SyntheticRound | None:
            end_time = await clock.wait_for_collection() + schedule.max_encoding_seconds
            return replace(result, encoding_end_time=end_time) if clock.step_count else None

        return PendingRound(result.step_count, collect_result)

    def _generate_ahead(self, result: "_SyntheticRound") -> None:
        plan, losses = result.plan, result.held_out_losses
        difference = losses.candidate - losses.reference if losses else None
        expected_metadata = replace(
            plan.metadata,
            width=self.last_width or plan.scheme.widths[0],
            step_count=result.step_count,
            allowed_step_count=plan.step_count,
            weight=result.weight,
            statistics=ClientStatistics(loss_difference=difference, **result.work._asdict()),
        )
        result.generations[expected_metadata] = self.start_generation(plan, expected_metadata)

    def pause_training(self, duration_seconds: float) -> None:
        self._next_step_time += duration_seconds
        self._resume_time = time.monotonic() + duration_seconds

    def start_generation(self, plan: RoundPlan, metadata: UpdateMetadata) -> asyncio.Future[_GeneratedUpdate]:
        """Compute the update and the provisional block."""
        value_count = get_block_values(self._job, plan.block).count
        return start_computation(value_count, functools.partial(self._generate_update, plan, metadata))

    def _generate_update(self, plan: RoundPlan, metadata: UpdateMetadata) -> _GeneratedUpdate:
        job, trained = self._job, get_block_values(self._job, plan.block)
        word_count = trained.count_words(trained.stripe_count)
        step_share = metadata.step_count / job.spec.local_steps
        recipe = UpdateRecipe(self._worker.seed, self._phone.client_id, plan.round, word_count, step_share)
        delta = None
        if trained.parameter_count <= MAX_SMALL_BLOCK_PARAMETERS:
            delta = recipe.generate_delta(trained)
            if job.spec.overlap:
                self._compute_provisional_block(plan.block, delta)
        start_seconds = time.thread_time()
        payload = SyntheticPayload(plan.scheme, metadata, recipe, delta)
        return _GeneratedUpdate(payload, time.thread_time() - start_seconds)

    def _compute_provisional_block(self, block: int, delta: Floats) -> None:
        """No synthetic step reads the result, so the phone does not keep it."""
        revision = self._store.blobs.map_blob(self._block_digests[block]).view(np.uint16)
        bits = get_block_values(self._job, block).gather(revision)
        add_scaled_delta(bits, delta, self._job.provisional_rate, self._job.layout.dtype, np.empty_like(bits))


@dataclass(frozen=True)
class _SyntheticRound:
    learner: SyntheticLearner
    plan: RoundPlan
    spec: JobSpec
    example_count: int
    step_count: int
    generations: dict[UpdateMetadata, asyncio.Future[_GeneratedUpdate]]
    """The update that was generated during the round, if any."""
    held_out_losses: LossPair | None
    train_loss: float | None = None
    is_finite: bool = True
    encoding_end_time: float = 0.0

    @property
    def weight(self) -> int:
        return min(self.example_count, self.step_count * self.spec.batch_size)

    @property
    def work(self) -> WorkShares:
        share = self.step_count / self.spec.local_steps
        return WorkShares(share, share, share)

    async def find_corrupt_blocks(self) -> Collection[int]:
        return ()

    async def encode_update(self, metadata: UpdateMetadata) -> UpdatePayload:
        """Take as long as the encoding did, also if it ran ahead of time."""
        start_time = time.monotonic()
        metadata = replace(metadata, allowed_step_count=metadata.allowed_step_count or self.spec.local_steps)
        generation = self.generations.pop(metadata, None) or self.learner.start_generation(
            self.plan, metadata
        )
        self.generations.clear()
        self.learner.last_width = metadata.width
        update = await generation
        self.learner.encoding_seconds = min(self.learner.encoding_seconds or math.inf, update.encode_seconds)
        await sleep_until(max(start_time + update.encode_seconds, self.encoding_end_time))
        return update.payload
