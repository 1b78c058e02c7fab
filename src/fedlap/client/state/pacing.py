"""Measured speeds, and the decisions that plan a round backwards from its deadline. No I/O."""

import math
import statistics
from typing import NamedTuple

from fedlap.aggregation.scheme import AggregationScheme
from fedlap.aggregation.upload_margin import compute_planned_size
from fedlap.protocol.device_messages import LinkRates, PaceReport
from fedlap.protocol.job import JobDescriptor

# Time kept before the deadline for jitter that does not grow with the upload, as a share of a round.
_JITTER_SHARE = 0.03
_ASSUMED_UPLINK_FACTOR = 0.5
_MIN_SAMPLE_BYTES = 24 * 1024
_MIN_SAMPLE_SECONDS = 1.0
_WARM_UP_FACTOR = 1.5
"""A first step that takes this many times as long as the others includes a warm-up."""


class RateEstimator:
    """The lower median of the last four transfer rates: one disturbed transfer changes nothing, two do."""

    def __init__(self) -> None:
        self._rates: tuple[float, ...] = ()
        self._short = (0, 0.0)
        self._running_rate: float | None = None
        self.bytes_per_second: float | None = None

    @property
    def expected_rate(self) -> float | None:
        """Before the first sample, the rate so far: a first upload can outlast the next round's training."""
        return self.bytes_per_second or self._running_rate

    def record_progress(self, size_bytes: int, duration_seconds: float) -> None:
        if duration_seconds >= _MIN_SAMPLE_SECONDS:
            self._running_rate = size_bytes / duration_seconds

    def add_sample(self, size_bytes: int, duration_seconds: float, is_whole_body: bool) -> None:
        """Record one request. A short one mostly measures bursts, so short ones are added up."""
        if size_bytes <= 0 or duration_seconds <= 0:
            return
        if size_bytes < _MIN_SAMPLE_BYTES and not is_whole_body:
            size_bytes, duration_seconds = size_bytes + self._short[0], duration_seconds + self._short[1]
        self._short = (size_bytes, duration_seconds)
        if is_whole_body or size_bytes >= _MIN_SAMPLE_BYTES or duration_seconds >= _MIN_SAMPLE_SECONDS:
            self._short = (0, 0.0)
            self._rates = (*self._rates[-3:], min(max(size_bytes / duration_seconds, 1.0), 1e12))
            self.bytes_per_second = statistics.median_low(self._rates)


class StepProgress(NamedTuple):
    """The times of a round's steps so far, and the decision on the next step."""

    step_count: int = 0
    started_at: float = 0.0
    first_step_seconds: float = 0.0
    last_step_at: float = 0.0
    should_continue: bool = False
    is_scheduled: bool = False
    """The times come from a fixed schedule, in which the round ends with its last step."""
    min_step_count: int = 1
    """These run even after the stop time. In a fixed schedule they last as long as one real step may."""
    lead_seconds: float = 0.0
    """In a fixed schedule, the scheduled time of the corrections and the probe before the steps."""
    min_round_seconds: float = 0.0
    """In a fixed schedule, the time that the next round needs before its stop time."""

    @property
    def is_skipped(self) -> bool:
        """The round had time for no step, whatever the data: it had closed, or its schedule was too short."""
        was_stopped = self.started_at > 0 and not self.should_continue
        return self.step_count == 0 and (self.is_scheduled or was_stopped)

    @property
    def step_seconds(self) -> float:
        """The mean time of a step, without a warm-up."""
        elapsed_seconds = self.last_step_at - self.started_at
        if self.step_count > 1:
            later_seconds = (elapsed_seconds - self.first_step_seconds) / (self.step_count - 1)
            if self.first_step_seconds > _WARM_UP_FACTOR * later_seconds:
                return later_seconds
        return elapsed_seconds / max(self.step_count, 1)

    def add_step(self, step_count: int, now: float, local_steps: int, stop_at: float) -> "StepProgress":
        """Record that `step_count` steps are finished at `now`. The last step must end by `stop_at`."""
        if step_count == 0:
            return self._replace(
                step_count=0, started_at=now, last_step_at=now, should_continue=stop_at > -math.inf
            )
        first_step_seconds = now - self.started_at if step_count == 1 else self.first_step_seconds
        progress = self._replace(
            step_count=step_count, first_step_seconds=first_step_seconds, last_step_at=now
        )
        fits = now + add_jitter(progress.step_seconds, local_steps) <= stop_at
        fits |= step_count < self.min_step_count and stop_at > -math.inf
        return progress._replace(should_continue=fits and step_count < local_steps)


def add_jitter(step_seconds: float, local_steps: int) -> float:
    return step_seconds * (1 + _JITTER_SHARE * local_steps)


class Pacer:
    """Estimates for one job."""

    def __init__(self, job: JobDescriptor, scheme: AggregationScheme) -> None:
        self._job = job
        self._scheme = scheme
        self.upload_rate = RateEstimator()
        self.download_rate = RateEstimator()
        self.pace: PaceReport | None = None
        self.finished_pace: PaceReport | None = None
        self._expected_steps = job.spec.local_steps
        """Fewer than local_steps if the last round of a plain job exhausted the client's examples."""
        self.step_seconds = 0.0
        self._min_round_seconds = 0.0
        self._finish_seconds = 0.0
        self._encode_seconds = (0.0, 0.0)
        self._started_at = 0.0
        self._patch_size_bytes = 0
        self._fleet_rates: LinkRates | None = None

    def record_round_start(self, now: float) -> None:
        self._started_at = now

    def record_steps(self, round_number: int, progress: StepProgress) -> None:
        """Project the round's time. One step may be a warm-up, so it only replaces the lack of a pace."""
        if progress.step_count > (0 if self.pace is None else 1):
            self._project_pace(round_number, progress)

    def record_round_end(self, round_number: int, progress: StepProgress, now: float) -> None:
        if progress.step_count > 0:
            # The delay of a schedule's last timer can depend on the data, and the operator sees the pace.
            self._finish_seconds = 0.0 if progress.is_scheduled else now - progress.last_step_at
            is_exhausted = progress.should_continue and self._job.masking is None
            self._expected_steps = progress.step_count if is_exhausted else self._job.spec.local_steps
            self._project_pace(round_number, progress)
            self.finished_pace = self.pace

    def record_encoding(self, duration_seconds: float) -> None:
        """Record the time from the end of training until the update was encoded and checked."""
        self._encode_seconds = (self._encode_seconds[1], duration_seconds)

    def reset_estimates(self) -> None:
        """Forget the estimates that only a trained round can correct."""
        self.upload_rate = RateEstimator()
        self.step_seconds = self._finish_seconds = self._min_round_seconds = 0.0
        self.record_encoding(0.0)

    def compute_stop_time(self, block: int, deadline: float, transfer_seconds: float | None) -> float:
        """Return the latest end of training after which the upload is in time.

        A slow processor trains for one period per round, whatever it uploads. So it reserves the time for
        the largest width that fits into `transfer_seconds`, and only otherwise for the smallest. Jitter only
        lowers a larger width, so that gets back the steps' allowance for it. See journal/idle-clients.md.
        """
        download_seconds = self._patch_size_bytes / (self.download_rate.bytes_per_second or math.inf)
        width = self._find_width(block, (transfer_seconds or 0.0) - download_seconds)
        jitter_seconds = add_jitter(self.step_seconds, self._job.spec.local_steps) - self.step_seconds
        reserved_seconds = max(
            self._estimate_delivery_seconds(block, width) - jitter_seconds,
            self._estimate_delivery_seconds(block, self._scheme.widths[-1]),
        )
        return deadline - self._finish_seconds - reserved_seconds

    def can_fit_step(self, block: int, remaining_seconds: float) -> bool:
        seconds = self._min_round_seconds or add_jitter(self.step_seconds, self._job.spec.local_steps)
        return seconds <= self.compute_stop_time(block, remaining_seconds, None)

    def choose_width(
        self,
        block: int,
        remaining_seconds: float,
        transfer_seconds: float | None,
        max_stripes: int | None = None,
    ) -> int:
        """Return the largest width that is in time, and that ends before the next round's upload starts."""
        train_seconds = self.pace.train_seconds if self.pace else 0.0
        min_seconds = self._estimate_delivery_seconds(block, self._scheme.widths[-1])
        if self._job.masking is not None and remaining_seconds < min_seconds:
            # A late update counts mostly if the round needs it, and then its width is that of the release.
            remaining_seconds = min_seconds + _JITTER_SHARE * train_seconds
        elif transfer_seconds is not None and self._job.spec.overlap:
            remaining_seconds = min(remaining_seconds, max(transfer_seconds, train_seconds))
        width = self._find_width(block, remaining_seconds)
        if max_stripes is None or self._job.masking is None:
            return width
        return max(min(width, max_stripes), self._scheme.widths[-1])

    def record_announcement(self, patch_size_bytes: int, fleet_rates: LinkRates | None) -> None:
        self._patch_size_bytes = patch_size_bytes
        self._fleet_rates = fleet_rates or self._fleet_rates

    def _find_width(self, block: int, seconds: float) -> int:
        for width in self._scheme.widths[:-1]:
            if self._estimate_delivery_seconds(block, width) <= seconds:
                return width
        return self._scheme.widths[-1]

    def _project_pace(self, round_number: int, progress: StepProgress) -> None:
        self.step_seconds, self._min_round_seconds = progress.step_seconds, progress.min_round_seconds
        remaining_seconds = self.step_seconds * max(self._expected_steps - progress.step_count, 0)
        # Under a schedule the trainer's thread, and so the data, can delay the real start of the steps.
        lead_seconds = (
            progress.lead_seconds if progress.is_scheduled else progress.started_at - self._started_at
        )
        elapsed_seconds = lead_seconds + (progress.last_step_at - progress.started_at)
        train_seconds = elapsed_seconds + remaining_seconds + self._finish_seconds
        self.pace = PaceReport(round_number, min(max(train_seconds, 1e-6), 1e7))

    def _estimate_delivery_seconds(self, block: int, width: int) -> float:
        rate, download_rate = self.upload_rate.expected_rate, self.download_rate.bytes_per_second
        if rate is None and (fleet := self._fleet_rates) is not None:
            rate = fleet.upload * (download_rate / fleet.download if download_rate else 1.0)
        elif rate is None and download_rate is not None:
            rate = _ASSUMED_UPLINK_FACTOR * download_rate
        size_bytes = compute_planned_size(self._scheme, self._job.layout.blocks[block].parameter_count, width)
        return min(self._encode_seconds) + (size_bytes / rate if rate else 0.0)
