"""One model of the clients' times: log training time = block cost + client offset. No I/O."""

import math
from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import replace
from statistics import median, median_low

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.sizing.upload_margin import compute_planned_size
from fedlap.coordinator.scheduling.client_table import ClientTable, Floats, Rows
from fedlap.coordinator.scheduling.planner import (
    UNMEASURED_DELIVERY_SHARE,
    UNMEASURED_SECONDS,
    FleetEstimate,
    PeriodPlan,
    compute_median,
)
from fedlap.protocol.device_messages import LinkRates
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import RoundSummary

_OFFSET_GAIN = 0.1
_MAX_SAMPLE_COUNT = 512
# An estimate is the median of at least this share of the present members, so under half of it cannot set one.
_QUORUM_SHARE = 1 / 3
# No single client controls the median of this many values.
_ROBUST_SAMPLE_COUNT = 3
# The catch-up rates of this share of the members may raise the fleet's download rate by up to this factor.
_RATIO_SHARE = 0.05
_MAX_CATCH_UP_FACTOR = 4
# Until links are measured, the preferred upload takes as long as the training, and the smallest this share.
_UNMEASURED_UPLOAD_SHARE = 0.75
# Reports are untrusted. This bound keeps every estimate, and the replicated hints, finite and above 0.
_MAX_LOG_SECONDS = 16.0
# Steps that clients lose beyond the plan reveal delays that none of them measures. They act two rounds later.
_SHORTFALL_TOLERANCE = 0.03
_SHORTFALL_GAIN = 0.5
_WORK_FACTOR_ROUNDS = 8


class FleetEstimator:
    def __init__(self, job: JobDescriptor, block_seconds: Mapping[int, float], clients: ClientTable) -> None:
        self._job, self._clients = job, clients
        self._scheme = MaskedScheme(job, "0" * 64)
        self._min_report_count = self._smallest_quorum = min(_ROBUST_SAMPLE_COUNT, job.min_updates)
        self.block_seconds = dict(block_seconds)
        """Per block, the training time of a client whose offset is 0."""
        self._needs_hints = bool(block_seconds)
        """Until a quorum is measured, a former leader's block times stand in for the members."""
        block_size_bytes = max(block.size_bytes for block in job.layout.blocks)
        self.patch_size_bytes = float(block_size_bytes if job.spec.download == "raw" else 0)
        self.commit_seconds = self._unmeasured_seconds = self._delay_seconds = self._median_offset = 0.0
        self._default_offset = 0.0
        """That of a member without one. Unlike _median_offset, no single client controls it."""
        self._rates: LinkRates | None = None
        self.delivery_share = UNMEASURED_DELIVERY_SHARE
        self._work_factors = deque([1.0], _WORK_FACTOR_ROUNDS)

    @property
    def median_block_seconds(self) -> dict[int, float]:
        """The hints for the next leader, which knows no offset and so assumes the median member's."""
        return {
            block: math.exp(_limit_logarithm(math.log(seconds) + self._default_offset))
            for block, seconds in self.block_seconds.items()
        }

    def fit_reports(self, round_numbers: range, now: float) -> None:
        """Fit the blocks' costs and the clients' offsets to the members' paces in `round_numbers`."""
        clients = self._clients
        rows = clients.list_rows()
        rows = rows[clients.was_assigned[rows]]
        present_count = int(np.count_nonzero(now <= clients.present_until[rows]))
        # Up to three members need only min_updates reports, so that one without a pace prevents no plan.
        self._smallest_quorum = min(_ROBUST_SAMPLE_COUNT, max(self._job.min_updates, present_count - 1))
        self._min_report_count = max(self._smallest_quorum, math.ceil(_QUORUM_SHARE * present_count))
        # After a failover the fast members are already in the newer round, whose block may be unmeasured.
        finished_rounds = np.where(np.isnan(clients.offset[rows]), clients.finished_round[rows], -1)
        for number in round_numbers:
            has_pace = clients.pace_round[rows] == number
            if (is_reported := has_pace | (finished_rounds == number)).any():
                seconds = np.where(has_pace, clients.pace_seconds[rows], clients.finished_seconds[rows])
                self._fit_block(self._job.get_block(number), rows[is_reported], np.log(seconds[is_reported]))
                offsets = clients.offset[rows]
                if len(offsets := offsets[~np.isnan(offsets)]) >= _ROBUST_SAMPLE_COUNT:
                    self._default_offset = float(np.median(offsets))

    def _fit_block(self, block: int, rows: Rows, log_seconds: Floats) -> None:
        old_offsets = self._clients.offset[rows]
        is_new = np.isnan(old_offsets)
        samples = (log_seconds - old_offsets)[~is_new]
        if len(samples) < self._min_report_count and block not in self.block_seconds:
            samples = np.append(samples, log_seconds[is_new] - self._default_offset)
        if len(samples) >= self._min_report_count:
            if len(samples) < _ROBUST_SAMPLE_COUNT:
                samples = np.append(samples, math.log(self._get_block_seconds(block)))
            self.block_seconds[block] = math.exp(_limit_logarithm(float(np.median(samples))))
        if block in self.block_seconds:
            offsets = log_seconds - math.log(self.block_seconds[block])
            offsets = offsets.clip(-_MAX_LOG_SECONDS, _MAX_LOG_SECONDS)
            self._clients.offset[rows] = np.where(
                is_new, offsets, old_offsets + _OFFSET_GAIN * (offsets - old_offsets)
            )

    def record_history(self, summaries: Sequence[RoundSummary]) -> None:
        """Take the commit time, the delivery share and the patch size from the latest rounds."""
        if summaries:
            # One long commit may be due to a fault, so it does not predict the next.
            seconds = list(map(_compute_commit_seconds, (None, *summaries), summaries))
            if len(seconds) == 1:
                seconds.append(summaries[0].train_seconds or math.inf)
            self.commit_seconds = max(median_low(seconds), 0.0)
            shares = (
                item.counted_count / max(item.assigned_count, item.counted_count, 1) for item in summaries
            )
            self.delivery_share = median(shares)
            if self._job.spec.download != "raw":
                self.patch_size_bytes = max(item.patch_size_bytes for item in summaries)

    def record_steps(self, plan: PeriodPlan, step_counts: Sequence[int], step_budget: int) -> None:
        shortfall = plan.median_step_share - median(step_counts) / step_budget
        self._unmeasured_seconds += _SHORTFALL_GAIN * (shortfall - _SHORTFALL_TOLERANCE) * plan.train_seconds
        self._unmeasured_seconds = min(max(self._unmeasured_seconds, 0.0), plan.train_seconds)
        required_count = self._job.spec.clients_per_round
        work = min(sum(sorted(step_counts)[-required_count:]) / (required_count * step_budget), 1.0)
        if plan.modelled_work > 0:
            self._work_factors.append(work / plan.modelled_work)

    def estimate_fleet(self, rows: Rows, block: int, budget_share: float = 1.0) -> FleetEstimate | None:
        """Return the times of the clients in `rows` for `block`, or None while too few are measured."""
        clients = self._clients
        sample = rows[~np.isnan(clients.offset[rows])]
        if len(sample) >= self._min_report_count:
            # A stratified sample has the quantiles of all offsets.
            sample = sample[np.argsort(clients.offset[sample], kind="stable")]
            stride = math.ceil(len(sample) / _MAX_SAMPLE_COUNT)
            sample, self._needs_hints = sample[stride // 2 :: stride], False
        elif self._needs_hints and clients.was_assigned[rows].any():
            sample = sample[:0]
        else:
            return None
        self._median_offset = compute_median(clients.offset[sample]) if sample.size else 0.0
        uploads, first_downloads = clients.upload_rate[sample], clients.first_download_rate[sample]
        upload, download = map(self._find_median_rate, (uploads, clients.download_rate[sample]))
        # A client without an upload rate scales the fleet's by the download rate of its catch-up.
        has_ratio = (uploads > 0) & (first_downloads > 0)
        ratios = first_downloads[has_ratio] / uploads[has_ratio]
        if upload and download and len(ratios) >= max(_ROBUST_SAMPLE_COUNT, _RATIO_SHARE * len(sample)):
            download = min(max(upload * float(np.median(ratios)), download), _MAX_CATCH_UP_FACTOR * download)
        self._rates = LinkRates(round(upload), round(download or upload)) if upload else None
        # One client cannot move the lower median.
        delays = clients.delay_seconds[sample[clients.pace_round[sample] >= 0]]
        self._delay_seconds = median_low(delays.tolist() or [0.0])
        seconds = budget_share * self._get_block_seconds(block) * math.exp(self._median_offset)
        fleet = self.estimate_clients(sample, block, seconds)
        if upload:
            return fleet
        min_seconds = _UNMEASURED_UPLOAD_SHARE * fleet.train_seconds
        return replace(fleet, min_upload_seconds=min_seconds, preferred_upload_seconds=fleet.train_seconds)

    def estimate_clients(self, rows: Rows, block: int, median_train_seconds: float = 1.0) -> FleetEstimate:
        """Whatever a client has not measured is the median of the latest `estimate_fleet`."""
        offsets = self._clients.offset[rows] - self._median_offset if rows.size else np.zeros(1)
        uploads = downloads = np.full(1, math.inf)
        if rates := self._rates:
            uploads, downloads = self._clients.upload_rate[rows], self._clients.download_rate[rows]
            downloads = np.where(downloads, downloads, rates.download)
            uploads = np.where(uploads, uploads, downloads * rates.upload / rates.download)
        parameter_count, widths = self._job.layout.blocks[block].parameter_count, self._scheme.widths
        preferred_seconds, min_seconds = (
            np.divide(compute_planned_size(self._scheme, parameter_count, width), uploads)
            for width in (widths[0], widths[-1])
        )
        return FleetEstimate(
            train_seconds=median_train_seconds * np.exp(np.where(np.isnan(offsets), 0.0, offsets)),
            download_seconds=np.divide(self.patch_size_bytes, downloads) + self._unmeasured_seconds,
            min_upload_seconds=min_seconds,
            preferred_upload_seconds=preferred_seconds,
            rates=rates,
            commit_seconds=self.commit_seconds,
            delay_seconds=self._delay_seconds,
            delivery_share=self.delivery_share,
            work_factor=median(self._work_factors),
        )

    def _get_block_seconds(self, block: int) -> float:
        """The backward pass ends at the trained block, so an unmeasured one lies between its neighbours."""
        blocks, seconds = zip(*sorted(self.block_seconds.items()) or [(0, UNMEASURED_SECONDS)], strict=True)
        return float(np.interp(block, blocks, seconds))

    def _find_median_rate(self, rates: Floats) -> float | None:
        """Return None while few links are measured."""
        known_rates = rates[rates > 0]
        has_quorum = len(known_rates) >= max(self._smallest_quorum, _QUORUM_SHARE * len(rates))
        return float(np.median(known_rates)) if has_quorum else None


def _compute_commit_seconds(previous: RoundSummary | None, summary: RoundSummary) -> float:
    """Omit repeated attempts, and the wait for `previous`, with which one outage would count twice."""
    seconds = summary.commit_seconds + sum(
        summary.step_seconds.get(key, 0.0) for key in ("store", "replicate")
    )
    if previous is not None and previous.committed_unix_seconds < summary.committed_unix_seconds:
        seconds = min(seconds, summary.committed_unix_seconds - previous.committed_unix_seconds)
    return seconds - summary.step_seconds.get("retries", 0.0)


def _limit_logarithm(value: float) -> float:
    return min(max(value, -_MAX_LOG_SECONDS), _MAX_LOG_SECONDS)
