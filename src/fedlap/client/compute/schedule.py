"""Makes the duration of each call of a trainer independent of its data. See docs/privacy.md."""

import asyncio
import logging
import secrets
import threading
import time
import timeit
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

import numpy as np

from fedlap.aggregation import create_scheme
from fedlap.aggregation.scheme import UpdateMetadata, UpdateTerms
from fedlap.client.interfaces import RoundPlan
from fedlap.client.state.pacing import add_jitter
from fedlap.client.trainer import StepTimes
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.job import JobDescriptor

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MARGIN_FACTOR = 1.5
_MARGIN_SECONDS = 0.1
"""For the operating system's scheduling, which dominates the calls of a small model."""


def add_margin(duration_seconds: float) -> float:
    return _MARGIN_FACTOR * duration_seconds + _MARGIN_SECONDS


def measure_seconds(function: Callable[[], object]) -> float:
    """Return the shorter of two runs: one may include a warm-up, or a suspension of the process."""
    return min(timeit.repeat(function, number=1, repeat=2))


def measure_encoding_seconds(job: JobDescriptor) -> float:
    """Encode a random update of the largest block at the largest width, and discard it."""
    number = max(range(1, min(job.spec.rounds, len(job.layout.blocks)) + 1), key=job.count_parameters)
    scheme, terms = create_scheme(job, "0" * 64), UpdateTerms(round=number, base_digest="0" * 64)
    metadata = UpdateMetadata(terms=terms, width=scheme.widths[0], step_count=1, weight=1)
    value_count = get_block_values(job, job.get_block(number)).count
    delta = np.random.default_rng(0).standard_normal(value_count, np.float32)
    return measure_seconds(
        lambda: scheme.create_encoder(metadata, secrets.token_bytes(32)).encode_update(delta)
    )


async def sleep_until(monotonic_time: float) -> None:
    await asyncio.sleep(max(monotonic_time - time.monotonic(), 0.0))


class _RealStepTimer:
    """Times the real steps on the trainer's thread, since a device can become slower than it was measured.

    These times depend on the data. They may decide the number of real steps, but never a scheduled time.
    """

    def __init__(self) -> None:
        self._longest_step_seconds = deque([0.0], maxlen=2)
        """Of the previous round and of this one."""
        self._finish_seconds = self._last_step_time = 0.0

    @property
    def reserve_seconds(self) -> float:
        """Suffices for one more step and the end of the round."""
        return add_margin(max(self._longest_step_seconds) + self._finish_seconds)

    def record_step(self, step_count: int) -> None:
        previous_time, self._last_step_time = self._last_step_time, time.monotonic()
        if step_count == 0:
            self._longest_step_seconds.append(0.0)
        else:
            step_seconds = self._last_step_time - previous_time
            self._longest_step_seconds[-1] = max(self._longest_step_seconds[-1], step_seconds)

    def record_round_end(self) -> None:
        self._finish_seconds = time.monotonic() - self._last_step_time


@dataclass
class FixedSchedule:
    """Runs calls on the trainer's thread, and returns at times that were measured without private data.

    A call that is late has no result. It keeps the thread, so the calls after it may be late too.
    """

    thread: ThreadPoolExecutor
    steps: StepTimes
    write_seconds: float
    """Of one block, with its checksum."""
    encoding_seconds: float
    """Of one update, with the check of all blocks."""
    _error: BaseException | None = None
    _timer: _RealStepTimer = field(default_factory=_RealStepTimer)

    @property
    def longest_call_seconds(self) -> float:
        """Suffices for a round of one step, or for an evaluation, with the blocks that it writes."""
        return add_margin(self.steps.longest_step_seconds + 2 * self.write_seconds)

    async def write_block(self, write: Callable[[], None]) -> None:
        """Unlike other calls, `write` also runs if the thread becomes free only after its time."""
        end_time = time.monotonic() + self.write_seconds
        self._submit_call(write)
        await sleep_until(end_time)
        self._raise_error()

    async def evaluate_model(self, evaluate: Callable[[], float | None]) -> float | None:
        end_time = time.monotonic() + self.longest_call_seconds
        future = self._submit_call(evaluate)
        try:
            await sleep_until(end_time)
        finally:
            future.cancel()
        return self._get_result(future)

    async def train_round(
        self, train: Callable[[RoundPlan], ResultT], plan: RoundPlan, local_steps: int
    ) -> ResultT | None:
        """Report steps of constant duration to `plan`, while `train` runs as many real ones as fit."""
        step_seconds = self.steps.step_seconds + (self.longest_call_seconds + _MARGIN_SECONDS) / local_steps
        jitter_seconds = add_jitter(step_seconds, local_steps) - step_seconds
        start_time = time.monotonic()

        def should_continue(step_count: int) -> bool:
            """Keep time for the longest step, but at most half of a round that the deadline shortens."""
            self._timer.record_step(step_count)
            if interruption.is_set():
                return False
            duration_seconds = local_steps * step_seconds
            if start_time + duration_seconds > (limit := plan.get_stop_time() - jitter_seconds):
                duration_seconds = limit - step_seconds - start_time
            usable_seconds = max(duration_seconds - self.longest_call_seconds, duration_seconds / 2)
            usable_seconds = min(usable_seconds, duration_seconds - self._timer.reserve_seconds)
            is_in_time = time.monotonic() <= start_time + usable_seconds
            return step_count == 0 or (step_count < local_steps and is_in_time)

        def run_round() -> ResultT:
            result = train(replace(plan, should_continue=should_continue))
            self._timer.record_round_end()
            return result

        interruption, step_count = threading.Event(), 0
        future = self._submit_call(run_round)
        try:
            # A busy trainer delays timers, so the pace is computed from the scheduled times.
            while plan.should_continue(step_count, start_time + step_count * step_seconds):
                step_count += 1
                await sleep_until(start_time + step_count * step_seconds)
        finally:
            future.cancel()
            interruption.set()
        if (result := self._get_result(future)) is None:
            logger.warning(
                "round %d has no result at its scheduled end, so its update is zero. If this repeats because "
                "the device has become slower, restart the client, which measures its speed again",
                plan.round,
            )
        return result

    def _submit_call(self, function: Callable[..., ResultT], *arguments: Any) -> Future[ResultT | None]:
        def call_function() -> ResultT | None:
            try:
                return function(*arguments)
            except (IntegrityError, OSError) as error:
                self._error = error
            except BaseException as error:  # The data may cause it. A Rust panic is not an Exception.
                logger.error("the trainer raised %s", type(error).__name__)
            return None

        return self.thread.submit(call_function)

    def _get_result(self, future: Future[ResultT | None]) -> ResultT | None:
        result = future.result() if future.done() and not future.cancelled() else None
        self._raise_error()
        return result

    def _raise_error(self) -> None:
        """Raise a fault of the disk or the memory, also that of an earlier call which was late."""
        if (error := self._error) is not None:
            self._error = None
            raise error
