"""Runs a trainer's calls on its thread, and returns at the times of a Schedule whatever they do."""

import asyncio
import logging
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from typing import TypeVar

from fedlap.client.compute.measurement import SpeedProbe, exceeds_margin
from fedlap.client.compute.round_output import RoundOutput
from fedlap.client.compute.schedule import (
    MARGIN_FACTOR,
    MARGIN_SECONDS,
    RoundClock,
    Schedule,
    add_margin,
    sleep_until,
)
from fedlap.client.compute.suspension_monitor import SuspensionMonitor
from fedlap.client.compute.trainer_handle import TrainerHandle
from fedlap.client.compute.worker_thread import WorkerThread, submit_to_new_thread
from fedlap.client.interfaces import PendingRound, RoundPlan
from fedlap.client.trainer import CallCancelledError, StepTimes
from fedlap.protocol.errors import IntegrityError, NotFoundError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MAX_PROBE_TIME_SHARE = 0.05
_MAX_SUSPENDED_SHARE = 0.5


def _get_ready_result(future: Future[RoundOutput | None]) -> RoundOutput | None:
    return future.result() if future.done() and not future.cancelled() else None


class ScheduledCalls:
    """A call that is late has no result. It keeps the thread, so the calls after it may be late too."""

    def __init__(
        self,
        trainer: TrainerHandle,
        thread: WorkerThread,
        schedule: Schedule,
        measure_steps: Callable[[], StepTimes] | None,
        probe_seconds: float,
        suspensions: SuspensionMonitor,
        *,
        is_private: bool,
    ) -> None:
        """A repeated `measure_steps` takes `probe_seconds`. If `is_private`, errors are only logged."""
        self.schedule, self._suspensions = schedule, suspensions
        self._trainer, self._thread, self._is_private = trainer, thread, is_private
        self._measure_steps, self._probe_seconds = measure_steps, probe_seconds
        self._probe: SpeedProbe | None = None
        """The one whose result is yet to be applied. Always None if `is_private`."""
        self._probe_call: Future[None] = Future()
        self._count_call: Future[object] = Future()
        self._next_probe_time = time.monotonic() + probe_seconds / _MAX_PROBE_TIME_SHARE
        self._real_step_seconds = deque([0.0], maxlen=2)
        """The longest step of the last two rounds. It depends on the data, so it changes no public time."""
        self._latest_clock: RoundClock
        self._call_count = 0
        self._errors: deque[tuple[int, BaseException]] = deque()
        """Those that are yet to be raised, each with the number of its call."""
        self._uncollected_rounds: set[Future[RoundOutput | None]] = set()

    def cancel_queued_rounds(self) -> None:
        for future in self._uncollected_rounds:
            future.cancel()

    async def write_block(self, write: Callable[[], None]) -> None:
        """`write` also runs if the thread becomes free only after its time.

        Behind an uncollected round its start depends on the data, so the next round raises its error.
        """
        end_time, is_queued = time.monotonic() + self.schedule.write_seconds, bool(self._uncollected_rounds)
        self._submit_call(write)
        await sleep_until(end_time)
        if not is_queued:
            self._raise_error(self._call_count)

    async def refresh_count(self, count: Callable[[], object]) -> None:
        """`count` stores its own result, so a late one serves the next check-in."""
        end_time = time.monotonic() + MARGIN_SECONDS
        self._count_call.cancel()  # Counts must not accumulate behind a call that hangs.
        self._count_call = self._submit_call(count)
        await sleep_until(end_time)

    def compute_unload_end_time(self, unload_seconds: float) -> float:
        """The time also covers a running call and a probe."""
        seconds = self.schedule.longest_call_seconds + self._probe_seconds
        return time.monotonic() + seconds + add_margin(self.schedule.check_seconds + unload_seconds)

    async def unload_model(
        self, interrupt: Callable[[], None] | None, unload: Callable[[], None], unload_seconds: float
    ) -> bool:
        """Call `interrupt` on another thread, and then `unload`. Return whether both have ended."""
        end_time = self.compute_unload_end_time(unload_seconds)
        if interrupt is not None:
            interruption = asyncio.wrap_future(submit_to_new_thread("fedlap-interrupt", interrupt))
            await asyncio.wait([interruption], timeout=end_time - time.monotonic())
            if not interruption.done():
                return False
        future = self._submit_call(unload)
        await sleep_until(end_time)
        return future.done()

    async def train_round(
        self, train: Callable[[RoundPlan, threading.Event], RoundOutput], plan: RoundPlan
    ) -> PendingRound:
        """Return at the round's scheduled end. `train` runs as many real steps as fit."""
        clock = RoundClock(plan, self.schedule.compute_round_times(plan, self._submit_probe()))
        self._latest_clock = clock
        cancel_event, longest_seconds = threading.Event(), self.schedule.steps.longest_step_seconds
        started_count, last_step_time = 0, 0.0

        def should_continue(step_count: int) -> bool:
            nonlocal started_count, last_step_time
            now, durations = time.monotonic(), self._real_step_seconds
            if step_count == 0:
                durations.append(0.0)
            # The last step may end during the next round, whose clock then observes the suspension.
            elif not any(item.is_suspended_since(last_step_time) for item in (clock, self._latest_clock)):
                durations[-1] = max(durations[-1], now - last_step_time)
            remaining_seconds, last_step_time = clock.predict_end_time() - now, now
            timeout_seconds = (
                remaining_seconds + clock.times.overrun_seconds - MARGIN_SECONDS
            ) / MARGIN_FACTOR - 2 * self.schedule.write_seconds
            if hasattr(self._trainer, "set_step_timeout"):
                self._trainer.set_step_timeout(timeout_seconds)
                fits = remaining_seconds > 0
            else:
                fits = max(longest_seconds, *durations) <= timeout_seconds
            is_in_budget = step_count < plan.step_count or self.schedule.is_extensible
            started_count += (is_permitted := step_count == 0 or (fits and is_in_budget))
            return is_permitted

        def cancel_round() -> None:
            self._uncollected_rounds.discard(future)
            future.cancel()
            cancel_event.set()

        async def collect_result() -> RoundOutput | None:
            try:
                collection_time = await clock.wait_for_collection(self._suspensions.get_resume_time)
                result = _get_ready_result(future)
                self._apply_probe(collection_time)
                self._raise_error(call_number)
                if self._should_skip_round(clock, collection_time, longest_seconds):
                    return None
                return self._choose_output(plan, clock, collection_time, result)
            finally:
                cancel_round()

        run_round = partial(train, replace(plan, should_continue=should_continue), cancel_event)
        self._uncollected_rounds.add(future := self._submit_call(run_round))
        call_number = self._call_count
        try:
            await clock.run_steps()
        except asyncio.CancelledError:
            cancel_round()
            raise
        result = _get_ready_result(future)
        return PendingRound(result.step_count if result else started_count, collect_result)

    def _should_skip_round(self, clock: RoundClock, collection_time: float, longest_seconds: float) -> bool:
        """Return whether the round left too little time for its schedule's step of `longest_seconds`.

        A skipped round costs no budget. A trainer's call can delay the clock's timers, so a private job
        uses only its schedule and the SuspensionMonitor.
        """
        scheduled_seconds = clock.predict_end_time() + clock.times.grace_seconds - clock.start_time
        if clock.step_count == 0 or longest_seconds > scheduled_seconds:
            return True
        if self._is_private:
            start_time, end_time = clock.start_time, clock.predict_end_time()
            suspended_seconds = self._suspensions.measure_suspended_seconds(start_time, end_time)
            return suspended_seconds > _MAX_SUSPENDED_SHARE * (end_time - start_time)
        probe_start_time = self._probe.latest_start_time if self._probe else math.inf
        return (
            clock.is_mostly_suspended
            or self.schedule.steps.longest_step_seconds > collection_time - clock.start_time
            or probe_start_time + add_margin(self._probe_seconds) < collection_time
        )

    def _choose_output(
        self, plan: RoundPlan, clock: RoundClock, collection_time: float, result: RoundOutput | None
    ) -> RoundOutput:
        if result is None or (result.corrupt_blocks is not None and not result.corrupt_blocks.done()):
            logger.warning(
                "round %d has no result after its %.1f s. If the trainer needs longer, return larger times "
                "from its measure_steps, or set the job's round_seconds. A restart measures the device again",
                *(plan.round, collection_time - clock.start_time),
            )
            result = RoundOutput(plan)
        elif self._is_private and result.corrupt_blocks and (error := result.corrupt_blocks.exception()):
            logger.error("the check of round %d raised %s", plan.round, type(error).__name__, exc_info=error)
            result = RoundOutput(plan)
        return replace(result, encoding_end_time=collection_time + self.schedule.max_encoding_seconds)

    def _submit_probe(self) -> float:
        """Queue a measurement if one is due, and return its time. No call that hangs can prevent it.

        The load of a call on the data can slow down any measurement. So in a private job the result serves
        only the trainer, which sizes its steps by it, and the schedule stays that of load_model.
        """
        now, delay_seconds = time.monotonic(), self.schedule.longest_call_seconds
        if self._measure_steps is None or self._probe is not None or now < self._next_probe_time:
            return 0.0
        self._next_probe_time = now + self._probe_seconds / _MAX_PROBE_TIME_SHARE
        probe = SpeedProbe(self._measure_steps, self.schedule.steps, now + delay_seconds)
        self._probe_call.cancel()  # Probes must not accumulate behind a call that hangs.
        self._probe_call = self._submit_call(probe.run_once)
        if not self._is_private:
            self._probe, loop = probe, asyncio.get_running_loop()
            run_probe = partial(self._call_hiding_errors, probe.run_unless_started, self._call_count)
            loop.call_later(delay_seconds, submit_to_new_thread, "fedlap-probe", run_probe)
        return self._probe_seconds

    def _apply_probe(self, public_time: float) -> None:
        """Follow a change of the device's speed that exceeds the margin."""
        if self._probe is None or self._probe.latest_end_time > public_time:
            return
        steps, schedule, self._probe = self._probe.steps, self.schedule, None
        if steps is None or not any(
            exceeds_margin(*pair, schedule.spec.local_steps)
            for pair in ((steps, schedule.steps), (schedule.steps, steps))
        ):
            return
        logger.info("the device's speed has changed, so a step now takes %.3g s", steps.step_seconds)
        factor = add_margin(steps.step_seconds) / add_margin(schedule.steps.step_seconds)
        self._probe_seconds *= factor
        self._real_step_seconds = deque([0.0], maxlen=2)
        self.schedule = replace(
            schedule,
            steps=steps,
            write_seconds=factor * schedule.write_seconds,
            check_seconds=factor * schedule.check_seconds,
            encoding_seconds=factor * schedule.encoding_seconds,
        )

    def _submit_call(self, function: Callable[[], ResultT]) -> Future[ResultT | None]:
        self._call_count += 1
        return self._thread.submit(self._call_hiding_errors, function, self._call_count)

    def _call_hiding_errors(self, function: Callable[[], ResultT], call_number: int) -> ResultT | None:
        """Keep an error that needs a resync. Only log one that the data may have caused."""
        try:
            return function()
        except CallCancelledError:
            pass
        except BaseException as error:  # A Rust panic is not an Exception.
            if self._is_private and not isinstance(error, IntegrityError | NotFoundError):
                logger.error("the trainer raised %s", type(error).__name__, exc_info=error)
            else:
                self._errors.append((call_number, error))
        return None

    def _raise_error(self, last_call_number: int) -> None:
        """Raise the first error of the calls up to `last_call_number`, and discard their others."""
        errors = []
        while self._errors and self._errors[0][0] <= last_call_number:
            errors.append(self._errors.popleft()[1])
        if errors:
            raise errors[0]
