"""The public times of a round: they follow from the job, the deadline and measurements without private data.

    start        end                 collection
    | lead | steps | grace           | encoding | upload
                   | lead | steps of the next round ...

The last real step may overrun into the grace, while the next round is already queued behind it. So the
trainer is never idle, and no reserve costs training time. See docs/privacy.md and journal/fixed-work.md.
"""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass

from fedlap.client.interfaces import RoundPlan
from fedlap.client.state.pacing import RoundTimes, StepProgress, add_jitter
from fedlap.client.trainer import StepTimes
from fedlap.protocol.job import JobDescriptor, JobSpec

MARGIN_FACTOR = 1.5
MARGIN_SECONDS = 0.05
"""For the operating system's scheduling, which dominates the calls of a small model."""
# The encoding may share one core with the next round.
_ENCODING_MARGIN_FACTOR = 2.5
# Covers the error of a measurement, which would otherwise make a device idle until the fleet's next round.
_MAX_EXTENSION_FACTOR = 1.25
# An evaluation job has one round, so slack costs little, while a late result wastes the job's whole epsilon.
_MIN_EVALUATION_JOB_SECONDS = 3.0
_MIN_SUSPENSION_SECONDS = 1.0
_TIMER_RESOLUTION_SECONDS = 0.001


def has_schedule(job: JobDescriptor) -> bool:
    return job.guarantee is not None or job.spec.round_seconds is not None


def add_margin(duration_seconds: float) -> float:
    return MARGIN_FACTOR * duration_seconds + MARGIN_SECONDS


async def sleep_until(monotonic_time: float) -> None:
    while (remaining_seconds := monotonic_time - time.monotonic()) > 0:
        await asyncio.sleep(max(remaining_seconds, _TIMER_RESOLUTION_SECONDS))


async def _measure_suspension_until(monotonic_time: float) -> float:
    """Sleep, and return how long the process was suspended.

    A trainer that holds the interpreter lock has the same effect, so the result must change no charge.
    """
    due_time = max(monotonic_time, time.monotonic())
    await sleep_until(monotonic_time)
    delay_seconds = time.monotonic() - due_time
    return delay_seconds if delay_seconds > _MIN_SUSPENSION_SECONDS else 0.0


@dataclass(frozen=True)
class Schedule:
    spec: JobSpec
    steps: StepTimes
    write_seconds: float = 0.0
    """Of one block, with its checksum."""
    check_seconds: float = 0.0
    """Of the check of all blocks after a round."""
    encoding_seconds: float = 0.0
    is_extensible: bool = False
    """The trainer sizes its steps, so it can use a round of any length."""

    @property
    def longest_call_seconds(self) -> float:
        """Suffices for a round of one step, with its correction and its provisional block."""
        return add_margin(self.steps.longest_step_seconds + 2 * self.write_seconds)

    @property
    def max_encoding_seconds(self) -> float:
        return _ENCODING_MARGIN_FACTOR * self.encoding_seconds + MARGIN_SECONDS

    def compute_round_times(self, plan: RoundPlan, probe_seconds: float = 0.0) -> RoundTimes:
        """`probe_seconds` is the time of a measurement that precedes the steps."""
        real_step_seconds = step_seconds = self.steps.get_step_seconds(plan.block)
        lead_seconds, call_seconds = probe_seconds + self.write_seconds, self.longest_call_seconds
        if plan.reference_blocks is not None:
            lead_seconds += self.steps.step_seconds + (len(plan.reference_blocks) + 2) * self.write_seconds
        max_step_count = plan.step_count
        if self.spec.round_seconds is not None:
            step_seconds = (self.spec.round_seconds - lead_seconds - self.write_seconds) / plan.step_count
        elif self.spec.kind == "evaluation":
            step_seconds = max(step_seconds, _MIN_EVALUATION_JOB_SECONDS / plan.step_count)
        elif self.is_extensible and plan.round > 1:  # The first deadline is loose, and version 1 is awaited.
            max_step_count = round(_MAX_EXTENSION_FACTOR * plan.step_count)
        step_seconds = max(step_seconds, call_seconds / plan.step_count)
        # A shorter round could spend privacy budget on zeros, so the device misses its deadline instead.
        min_step_count = (
            1 if self.is_extensible else math.ceil(self.steps.longest_step_seconds / step_seconds)
        )
        return RoundTimes(
            correction_seconds=self.write_seconds,
            lead_seconds=lead_seconds,
            step_seconds=step_seconds,
            overrun_seconds=call_seconds - real_step_seconds / 2,
            check_seconds=_ENCODING_MARGIN_FACTOR * self.check_seconds,
            min_step_count=min(min_step_count, plan.step_count),
            step_count=plan.step_count,
            max_step_count=max_step_count,
            encoding_seconds=self.max_encoding_seconds,
        )


class RoundClock:
    """Reports steps of constant duration to a RoundPlan, whatever a trainer does meanwhile."""

    def __init__(self, plan: RoundPlan, times: RoundTimes) -> None:
        self._plan, self.times = plan, times
        self.start_time = time.monotonic()
        self._progress = StepProgress(should_continue=True, times=times)
        self._suspended_seconds, self._resume_time = 0.0, -math.inf

    @property
    def is_mostly_suspended(self) -> bool:
        """Whether the process was not running for over four fifths of the time of the steps."""
        return self._suspended_seconds > 0.8 * self.step_count * self.times.step_seconds

    @property
    def step_count(self) -> int:
        return self._progress.step_count

    def is_suspended_since(self, monotonic_time: float) -> bool:
        """Any thread may call it. One that resumes before the event loop finds the next step overdue."""
        progress = self._progress
        delay_seconds = time.monotonic() - self._compute_step_end_time(progress.step_count + 1)
        is_overdue = progress.should_continue and delay_seconds > _MIN_SUSPENSION_SECONDS
        return is_overdue or self._resume_time > monotonic_time

    async def run_steps(self) -> None:
        plan, step_count = self._plan, 0
        while self._progress.should_continue:
            # A busy trainer delays timers, so the pace is computed from the scheduled times.
            end_time = self._compute_step_end_time(step_count)
            if step_count:
                remaining_seconds = self.predict_end_time() - self._compute_step_end_time(step_count - 1)
                if seconds := await _measure_suspension_until(end_time):
                    self._suspended_seconds += min(seconds, remaining_seconds)
                    self._resume_time = time.monotonic()
            self._progress = self._progress.add_step(
                step_count, end_time, plan.step_count, plan.get_stop_time()
            )
            plan.report_progress(self._progress)
            step_count += 1

    async def wait_for_collection(self, get_resume_time: Callable[[], float] = lambda: 0.0) -> float:
        """Return when the result is due. After a suspension, the last step gets its grace again.

        `get_resume_time` is that of a SuspensionMonitor, which also detects one that delays no timer.
        """
        collection_time = grace_start_time = self.predict_end_time()
        for _ in range(2):
            if time.monotonic() > collection_time + _MIN_SUSPENSION_SECONDS:
                grace_start_time = time.monotonic()
            grace_start_time = max(grace_start_time, get_resume_time())
            await sleep_until(collection_time := grace_start_time + self.times.grace_seconds)
        return collection_time

    def predict_end_time(self) -> float:
        """Return the end of the last step if the deadline stays as it is. Any thread may call it."""
        progress, times, stop_time = self._progress, self.times, self._plan.get_stop_time()
        if not progress.should_continue:
            return self._compute_step_end_time(progress.step_count)
        step_count = self._plan.step_count
        if stop_time < math.inf:
            last_start_time = stop_time - add_jitter(times.step_seconds, step_count)
            seconds = max(last_start_time - self._compute_step_end_time(0), 0.0)
            step_count = min(math.floor(seconds / times.step_seconds) + 1, times.max_step_count)
        return self._compute_step_end_time(max(step_count, times.min_step_count, progress.step_count + 1))

    def _compute_step_end_time(self, step_count: int) -> float:
        return self.start_time + self.times.lead_seconds + step_count * self.times.step_seconds
