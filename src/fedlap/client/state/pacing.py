"""Measured speeds, and the decisions that plan a round backwards from its deadline. No I/O."""

import functools
import math
import statistics
from typing import NamedTuple

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.sizing.upload_margin import compute_planned_size
from fedlap.protocol.device_messages import LinkRates, PaceReport
from fedlap.protocol.job import JobDescriptor

# Time kept before the deadline for jitter that does not grow with the upload, as a share of a round.
_JITTER_SHARE = 0.03
_ASSUMED_UPLINK_FACTOR = 0.5
# A client that has measured no transfer plans with this share of the fleet's median upload rate.
_UNMEASURED_RATE_SHARE = 0.5
# Without that either, it reserves this share of the round's transfer_seconds for the upload.
_UNMEASURED_UPLOAD_SHARE = 0.25
# In bytes per second: 1 Mbit/s.
_MIN_EXPECTED_CACHE_RATE = 125_000.0
_MIN_SAMPLE_BYTES = 24 * 1024
_MIN_SAMPLE_SECONDS = 1.0
_OUTLIER_FACTOR = 3.0
"""A step that takes this many times as long as the others includes a warm-up, or a suspension."""
_MAX_WARM_UP_SECONDS = 5.0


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


class RoundTimes(NamedTuple):
    """The public times of one round. See client/compute/schedule.py."""

    correction_seconds: float
    """Precedes the round."""
    lead_seconds: float
    """For the round's work besides its steps."""
    step_seconds: float
    overrun_seconds: float
    check_seconds: float
    """These two follow the last scheduled step, while the next round runs."""
    min_step_count: int
    """These run even after the stop time, and last as long as one real step may."""
    step_count: int
    max_step_count: int
    """Steps beyond step_count run only before a known stop time."""
    encoding_seconds: float = 0.0
    """Follows the grace."""

    @property
    def grace_seconds(self) -> float:
        return self.overrun_seconds + self.check_seconds


class StepProgress(NamedTuple):
    """The times of a round's steps so far, and the decision on the next step."""

    step_count: int = 0
    started_at: float = 0.0
    longest_step_seconds: float = 0.0
    last_step_at: float = 0.0
    should_continue: bool = False
    times: RoundTimes | None = None
    """Present if the steps are scheduled ones, and not the trainer's."""

    @property
    def step_seconds(self) -> float:
        """The mean time of a step, without one outlier."""
        elapsed_seconds = self.last_step_at - self.started_at
        if self.step_count > 1:
            other_seconds = (elapsed_seconds - self.longest_step_seconds) / (self.step_count - 1)
            if self.longest_step_seconds > _OUTLIER_FACTOR * other_seconds:
                return other_seconds
        return elapsed_seconds / max(self.step_count, 1)

    def add_step(self, step_count: int, now: float, step_budget: int, stop_at: float) -> "StepProgress":
        """Record that `step_count` steps are finished at `now`. The last step must end by `stop_at`."""
        if step_count == 0:
            return self._replace(
                step_count=0, started_at=now, last_step_at=now, should_continue=stop_at > -math.inf
            )
        seconds = (now - self.last_step_at) / max(step_count - self.step_count, 1)
        progress = self._replace(
            step_count=step_count,
            longest_step_seconds=max(self.longest_step_seconds, seconds),
            last_step_at=now,
        )
        fits = now + add_jitter(progress.step_seconds, step_budget) <= stop_at
        if self.times is not None and math.isfinite(stop_at):
            fits, step_budget = fits or step_count < self.times.min_step_count, self.times.max_step_count
        return progress._replace(should_continue=fits and step_count < step_budget)


def add_jitter(step_seconds: float, step_budget: int) -> float:
    return step_seconds * (1 + _JITTER_SHARE * step_budget)


def _limit_seconds(seconds: float) -> float:
    return min(max(seconds, 1e-6), 1e7)


class Pacer:
    """Estimates for one job."""

    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self.upload_rate = RateEstimator()
        self.download_rate = RateEstimator()
        self.aggregator_rate = RateEstimator()
        """Of the downloads without a cache."""
        self.pace: PaceReport | None = None
        self.finished_pace: PaceReport | None = None
        self.step_seconds = 0.0
        self._step_budget = job.spec.local_steps
        self._min_lead_seconds = 0.0
        """Under a schedule, the time of the shortest round without its last step."""
        self._previous_step_seconds, self._previous_overhead_seconds = math.inf, 0.0
        """As measured in the last round, with any suspension."""
        self._finish_seconds = 0.0
        self._encode_seconds: tuple[float, ...] = ()
        self._started_at = 0.0
        self._was_reset = False
        self.fleet_rates: LinkRates | None = None
        self.install_seconds = 0.0
        """From the announcement of the latest installed version until its install."""

    @functools.cached_property
    def _scheme(self) -> MaskedScheme:
        """For sizes only. A job that the client refuses may have no masking parameters."""
        return MaskedScheme(self._job, descriptor_digest="")

    def record_round_start(self, now: float) -> None:
        self._started_at = now

    def record_steps(self, round_number: int, progress: StepProgress) -> None:
        """Project the round's time. One step may be a warm-up, so it only replaces the lack of a pace."""
        if progress.times is not None:
            self._apply_schedule(round_number, progress.times)
        elif progress.step_count > (0 if self.pace is None else 1):
            self._project_pace(round_number, progress)

    def record_round_end(self, round_number: int, progress: StepProgress, now: float) -> None:
        if progress.step_count == 0:
            return
        if progress.times is not None:
            self._apply_schedule(round_number, progress.times)
        else:
            self._finish_seconds = now - progress.last_step_at
            self._project_pace(round_number, progress)
            self._previous_step_seconds = progress.step_seconds
            self._previous_overhead_seconds = self._measure_overhead_seconds(progress)
        self.finished_pace = self.pace

    def record_encoding(self, duration_seconds: float) -> None:
        """Record the time from the end of training until the update was encoded and checked."""
        self._encode_seconds = (*self._encode_seconds[-1:], duration_seconds)

    def reset_estimates(self) -> None:
        """Forget the estimates that only a trained round can correct."""
        self.upload_rate, self._was_reset = RateEstimator(), True
        self.step_seconds = self._finish_seconds = self._min_lead_seconds = 0.0
        self._encode_seconds = ()

    def estimate_cache_rate(self) -> float:
        """Return the download rate to expect of a cache. download_rate may be that of a slow cache."""
        fleet_rate = _UNMEASURED_RATE_SHARE * self.fleet_rates.download if self.fleet_rates else 0.0
        aggregator_rate = self.aggregator_rate.bytes_per_second or max(fleet_rate, _MIN_EXPECTED_CACHE_RATE)
        return max(self.download_rate.bytes_per_second or 0.0, aggregator_rate)

    def compute_stop_time(self, block: int, deadline: float, transfer_seconds: float | None) -> float:
        """Return the latest end of training after which the upload is in time.

        A slow processor trains for one period per round, whatever it uploads. So it reserves the time for
        the largest width that fits into `transfer_seconds`, and only otherwise for the smallest. Jitter only
        lowers a larger width, so that gets back the steps' allowance for it. See journal/idle-clients.md.
        """
        delay_seconds = self.pace.delay_seconds if self.pace else 0.0
        width = self._find_width(block, (transfer_seconds or 0.0) - self.install_seconds - delay_seconds)
        jitter_seconds = add_jitter(self.step_seconds, self._step_budget) - self.step_seconds
        reserved_seconds = max(
            self._estimate_delivery_seconds(block, width) - jitter_seconds,
            self._estimate_delivery_seconds(block, self._scheme.widths[-1]),
        )
        if self._estimate_upload_rate() is None:
            reserved_seconds += _UNMEASURED_UPLOAD_SHARE * max((transfer_seconds or 0.0) - delay_seconds, 0.0)
        elif self._was_reset and self.upload_rate.expected_rate is None:
            # Only an upload corrects a rate that is derived from downloads, so it must not prevent the round.
            reserved_seconds = min(reserved_seconds, transfer_seconds or 0.0)
        return deadline - self._finish_seconds - reserved_seconds

    @property
    def half_round_seconds(self) -> float:
        """The time of half of a round's steps. It is 0 after reset_estimates, so no round waits for ever."""
        return self.step_seconds * (self._step_budget // 2)

    def can_fit_step(self, block: int, remaining_seconds: float) -> bool:
        seconds = self._min_lead_seconds + add_jitter(self.step_seconds, self._step_budget)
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
        if remaining_seconds < min_seconds:
            # A late update counts mostly if the round needs it, and then its width is that of the release.
            remaining_seconds = min_seconds + _JITTER_SHARE * train_seconds
        elif transfer_seconds is not None and self._job.spec.overlap:
            remaining_seconds = min(remaining_seconds, max(transfer_seconds, train_seconds))
        width = self._find_width(block, remaining_seconds)
        if max_stripes is None:
            return width
        return max(min(width, max_stripes), self._scheme.widths[-1])

    def _find_width(self, block: int, seconds: float) -> int:
        for width in self._scheme.widths[:-1]:
            if self._estimate_delivery_seconds(block, width) <= seconds:
                return width
        return self._scheme.widths[-1]

    def _apply_schedule(self, round_number: int, times: RoundTimes) -> None:
        """The operator sees the pace, and the data can delay any measured time. So this reads no clock."""
        self.step_seconds, self._step_budget = times.step_seconds, times.step_count
        self._min_lead_seconds = max(times.min_step_count - 1, 0) * times.step_seconds
        self._finish_seconds = times.grace_seconds
        self._encode_seconds = self._encode_seconds or (times.encoding_seconds,)
        seconds = times.correction_seconds + times.lead_seconds + times.step_count * times.step_seconds
        seconds *= self._job.spec.local_steps / times.step_count
        self.pace = PaceReport(round_number, *map(_limit_seconds, (seconds, times.grace_seconds)))

    def _project_pace(self, round_number: int, progress: StepProgress) -> None:
        """A long delay may be a suspension of the process, so it counts only if the last round had it too."""
        self.step_seconds = progress.step_seconds
        if progress.step_count == 1:
            self.step_seconds = min(self.step_seconds, _OUTLIER_FACTOR * self._previous_step_seconds)
        seconds = self.step_seconds * max(self._job.spec.local_steps, progress.step_count)
        max_overhead_seconds = max(seconds, _MAX_WARM_UP_SECONDS, self._previous_overhead_seconds)
        seconds += min(self._measure_overhead_seconds(progress), max_overhead_seconds)
        self.pace = PaceReport(round_number, _limit_seconds(seconds))

    def _measure_overhead_seconds(self, progress: StepProgress) -> float:
        """Return the round's time besides its steps: corrections, set-up, an outlier and the finish."""
        elapsed_seconds = progress.last_step_at - self._started_at + self._finish_seconds
        return elapsed_seconds - progress.step_count * progress.step_seconds

    def _estimate_upload_rate(self) -> float | None:
        rate, download_rate = self.upload_rate.expected_rate, self.download_rate.bytes_per_second
        if rate is None and (fleet := self.fleet_rates) is not None:
            rate = fleet.upload * (
                download_rate / fleet.download if download_rate else _UNMEASURED_RATE_SHARE
            )
        elif rate is None and download_rate is not None:
            rate = _ASSUMED_UPLINK_FACTOR * download_rate
        return rate

    def _estimate_delivery_seconds(self, block: int, width: int) -> float:
        rate = self._estimate_upload_rate()
        size_bytes = compute_planned_size(self._scheme, self._job.layout.blocks[block].parameter_count, width)
        return min(self._encode_seconds, default=0.0) + (size_bytes / rate if rate else 0.0)
