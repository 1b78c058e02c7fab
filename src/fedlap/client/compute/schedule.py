"""Makes the duration of each call of a trainer independent of its data. See docs/privacy.md."""

import asyncio
import logging
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from typing import TypeVar

from fedlap.client.compute.measurement import MARGIN_SECONDS, RealStepTimer, SpeedProbe, add_margin
from fedlap.client.interfaces import RoundPlan
from fedlap.client.state.pacing import add_jitter
from fedlap.client.trainer import CallCancelledError, StepTimes
from fedlap.protocol.errors import IntegrityError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

# Within these factors on a round's duration a probe changes nothing, so that its noise stays invisible,
# unless the longest step no longer fits.
_MAX_SLOWDOWN_FACTOR = 2.0
_MAX_SPEEDUP_FACTOR = 1.5


async def sleep_until(monotonic_time: float) -> None:
    await asyncio.sleep(max(monotonic_time - time.monotonic(), 0.0))


def call_hiding_errors(function: Callable[[], ResultT]) -> ResultT | None:
    """Log an error that the data may have caused, and return None. Raise IntegrityError and OSError."""
    try:
        return function()
    except (IntegrityError, OSError):
        raise
    except CallCancelledError:
        pass
    except BaseException as error:  # A Rust panic is not an Exception.
        logger.error("the trainer raised %s", type(error).__name__, exc_info=error)
    return None


@dataclass
class FixedSchedule:
    """Runs calls on the trainer's thread, and returns at times that were measured without private data.

    A call that is late has no result. It keeps the thread, so the calls after it may be late too.
    """

    thread: ThreadPoolExecutor
    local_steps: int
    measure_steps: Callable[[], StepTimes]
    set_cancel_event: Callable[[threading.Event], None] | None
    """That of the trainer. With it, no call outlasts its scheduled end by more than the longest step."""
    steps: StepTimes
    probe_seconds: float
    """Precedes the steps of every round."""
    write_seconds: float
    """Of one block, with its checksum."""
    encoding_seconds: float
    """Of one update, with the check of all blocks."""
    collection_seconds: float
    """Of a full garbage collection."""
    _error: BaseException | None = None
    _timer: RealStepTimer = field(default_factory=RealStepTimer)
    _probe: tuple[SpeedProbe, Future[StepTimes | None]] | None = None
    _should_omit_probe: bool = False
    """The last probe took the time of its round's step, so the next round has none."""
    _has_omitted_slot: bool = False
    """The last round had no probe, because its deadline left no time for one."""
    _available_seconds: float = 0.0
    """For the probe and the steps of the last round."""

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

    async def unload_model(self, unload: Callable[[], None]) -> None:
        """The time covers a running call, a probe, the check of all blocks and the release of the memory."""
        seconds = self.longest_call_seconds + self.probe_seconds
        end_time = time.monotonic() + seconds + add_margin(self.encoding_seconds + self.collection_seconds)
        await asyncio.wrap_future(self._submit_call(unload))
        await sleep_until(end_time)

    async def evaluate_model(self, evaluate: Callable[[], float | None]) -> float | None:
        end_time, cancel_event = time.monotonic() + self.longest_call_seconds, threading.Event()
        future = self._submit_call(evaluate, cancel_event)
        try:
            await sleep_until(end_time)
        finally:
            future.cancel()
            cancel_event.set()
        return self._get_result(future)

    async def train_round(self, train: Callable[[RoundPlan], ResultT], plan: RoundPlan) -> ResultT | None:
        """Report steps of constant duration to `plan`, while `train` runs as many real ones as fit.

        If a probe shows that the round was too short, `plan` is reset to 0 steps, so that no update is sent.
        """
        await self._apply_probe(is_round_complete=False)  # That of an earlier round, which closed early.
        local_steps = self.local_steps
        step_seconds, min_step_count, jitter_seconds = self._compute_steps()
        min_round_seconds = self._compute_min_round_seconds()
        self._available_seconds = self.probe_seconds + min_step_count * step_seconds
        # A long probe that does not fit before the deadline alternates with the steps.
        is_probe_late = self._is_probe_long and (
            time.monotonic() + self.probe_seconds + min_round_seconds > plan.get_stop_time()
        )
        self._has_omitted_slot = is_probe_late and not self._has_omitted_slot
        slot_seconds = 0.0 if self._has_omitted_slot else self.probe_seconds
        start_time = time.monotonic() + slot_seconds
        if not self._has_omitted_slot:
            self._submit_probe()
        if is_probe_late and not self._has_omitted_slot:
            await sleep_until(start_time)
            plan.should_continue(0, start_time)
            return None
        lead_seconds = plan.correction_count * self.write_seconds + slot_seconds
        plan.record_schedule(lead_seconds, min_round_seconds)

        def should_continue(step_count: int) -> bool:
            """Keep time for the longest step, but at most half of a round that the deadline shortens."""
            self._timer.record_step(step_count)
            if cancel_event.is_set():
                return False
            duration_seconds = local_steps * step_seconds
            if start_time + duration_seconds > (limit := plan.get_stop_time() - jitter_seconds):
                duration_seconds = max(limit - step_seconds - start_time, min_step_count * step_seconds)
            usable_seconds = max(duration_seconds - self.longest_call_seconds, duration_seconds / 2)
            usable_seconds = min(usable_seconds, duration_seconds - self._timer.reserve_seconds)
            is_in_time = time.monotonic() <= start_time + usable_seconds
            return step_count == 0 or (step_count < local_steps and is_in_time)

        def run_round() -> ResultT:
            result = train(replace(plan, should_continue=should_continue))
            self._timer.record_round_end()
            return result

        cancel_event, step_count = threading.Event(), 0
        future = self._submit_call(run_round, cancel_event)
        try:
            await sleep_until(start_time)
            # A busy trainer delays timers, so the pace is computed from the scheduled times.
            while plan.should_continue(step_count, start_time + step_count * step_seconds, min_step_count):
                step_count += 1
                await sleep_until(start_time + step_count * step_seconds)
        finally:
            future.cancel()
            cancel_event.set()
        result = self._get_result(future)
        self._available_seconds += max(step_count - min_step_count, 0) * step_seconds
        if await self._apply_probe(is_round_complete=step_count >= min_step_count):
            plan.should_continue(0, time.monotonic())
            return None
        # After a slowdown the next round must start, because only its pace can lengthen the deadlines.
        plan.record_schedule(lead_seconds, min(min_round_seconds, self._compute_min_round_seconds()))
        if result is None and step_count:
            logger.warning("round %d has no result at its scheduled end, so its update is zero", plan.round)
        return result

    @property
    def _is_probe_long(self) -> bool:
        return self.probe_seconds > self.steps.step_seconds + MARGIN_SECONDS

    def _compute_steps(self) -> tuple[float, int, float]:
        """Return the seconds of a reported step, the fewest steps of a round, and the seconds for jitter."""
        step_seconds = self._compute_round_seconds(self.steps) / self.local_steps
        # A shorter round could spend budget on zeros, so it misses its deadline instead.
        min_step_count = math.ceil(self.longest_call_seconds / step_seconds)
        return step_seconds, min_step_count, add_jitter(step_seconds, self.local_steps) - step_seconds

    def _compute_min_round_seconds(self) -> float:
        step_seconds, min_step_count, jitter_seconds = self._compute_steps()
        slot_seconds = 0.0 if self._is_probe_long else self.probe_seconds
        return slot_seconds + min_step_count * step_seconds + jitter_seconds

    def _compute_round_seconds(self, steps: StepTimes) -> float:
        reserve_seconds = add_margin(steps.longest_step_seconds + 2 * self.write_seconds) + MARGIN_SECONDS
        return self.local_steps * steps.step_seconds + reserve_seconds

    def _submit_probe(self) -> None:
        if self._should_omit_probe:
            self._should_omit_probe = False
        elif self._probe is None:
            seconds = self.steps.longest_step_seconds + 2 * self.write_seconds + self.probe_seconds
            probe = SpeedProbe(self.measure_steps, _MAX_SLOWDOWN_FACTOR * seconds + MARGIN_SECONDS)
            self._probe = probe, self._submit_call(probe.measure_steps)

    async def _apply_probe(self, is_round_complete: bool) -> bool:
        """Follow a change of the device's speed. Return whether the round was too short for the longest step.

        The probe's start depends on the data, so neither the time of this check nor that of its return does.
        """
        if self._probe is None:
            return False
        probe, future = self._probe
        is_due, is_end_bounded = probe.is_due, self.set_cancel_event is not None
        # Behind a bounded call, a probe outlasts a complete round only if that round was too short.
        if not (
            is_due or (is_end_bounded and (is_round_complete or probe.has_passed_latest_end(self.steps)))
        ):
            return False
        if not (future.done() or probe.is_slow or is_end_bounded):
            return False  # An earlier call may hang, and waiting for it would show that.
        steps = await asyncio.shield(asyncio.wrap_future(future))
        if steps is None:
            self._probe = None
            return False
        factor = self._compute_round_seconds(steps) / self._compute_round_seconds(self.steps)
        spare_seconds = self._available_seconds - steps.longest_step_seconds - 2 * self.write_seconds
        speed_factor = steps.step_seconds / self.steps.step_seconds if self.steps.step_seconds else 1.0
        probe_seconds = min(
            probe.duration_seconds, max(steps.step_seconds, speed_factor * self.probe_seconds)
        )
        is_too_short = probe.duration_seconds > spare_seconds
        is_within_limits = 1 / _MAX_SPEEDUP_FACTOR <= factor <= _MAX_SLOWDOWN_FACTOR
        has_changed = not is_within_limits or probe_seconds > spare_seconds
        if has_changed or is_too_short or (is_due and is_end_bounded):
            await sleep_until(probe.compute_latest_end_time(steps))
        self._probe, self._should_omit_probe = None, is_too_short and not has_changed
        if has_changed:
            logger.info("the device's speed has changed, so a round now takes %.2f times as long", factor)
            self.write_seconds *= speed_factor
            self.encoding_seconds *= speed_factor
            self.steps, self.probe_seconds = steps, probe_seconds
            self._timer = RealStepTimer()
        return is_too_short

    def _submit_call(
        self, function: Callable[[], ResultT], cancel_event: threading.Event | None = None
    ) -> Future[ResultT | None]:
        def call_function() -> ResultT | None:
            if cancel_event is not None and self.set_cancel_event is not None:
                self.set_cancel_event(cancel_event)
            try:
                return call_hiding_errors(function)
            except (IntegrityError, OSError) as error:
                self._error = error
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
