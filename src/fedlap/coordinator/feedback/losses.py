"""Per-round loss from the clients' reports. No I/O."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from statistics import median_low

from msgspec.structs import replace

from fedlap.coordinator.scheduling.round_machine import RoundMachine
from fedlap.protocol.device_messages import LossReport
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.losses import LossDetail, MeasuredLoss
from fedlap.protocol.operator_messages import RoundSummary

# A report may arrive after its round's commit, so it is merged into the summary later.
REPORT_WINDOW_ROUNDS = 4
# A median needs the reports of this share of the counted clients.
_MIN_REPORT_SHARE = 0.1
_REPORTER_DIGEST_LENGTH = 12


def _compute_reporter_digest(client_ids: Collection[str]) -> str:
    return compute_digest(encode_message(sorted(client_ids)))[:_REPORTER_DIGEST_LENGTH]


def count_reports(detail: LossDetail) -> int:
    """Return the number of clients that reported a held-out loss, or 0 if privacy noise hides it."""
    return 0 if detail.bin_error else detail.report_count or round(sum(detail.bins)) + detail.diverged_count


def add_reporter_digest(loss: MeasuredLoss, contributor_ids: Collection[str]) -> MeasuredLoss:
    """A masked sum identifies the clients that reported `loss` only if all of `contributor_ids` did."""
    if loss.value is None or count_reports(loss.detail) != len(contributor_ids):
        return loss
    return MeasuredLoss(
        loss.value, replace(loss.detail, reporter_digest=_compute_reporter_digest(contributor_ids))
    )


class LossReportStore:
    """Takes medians of enough reports, so that one client cannot distort the curve or pause the job."""

    def __init__(self, job: JobDescriptor) -> None:
        self._job = job
        self._train_losses: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self._held_out_losses: defaultdict[int, dict[str, float]] = defaultdict(dict)
        self._diverged_ids: defaultdict[int, set[str]] = defaultdict(set)

    def add_report(self, client_id: str, report: LossReport) -> None:
        """A round's two losses may arrive separately. A repeated report counts once."""
        if report.train_loss is not None:
            self._train_losses[report.round][client_id] = report.train_loss
        if report.held_out_loss is not None:
            self._held_out_losses[report.round][client_id] = report.held_out_loss
        if report.is_held_out_diverged:
            self._held_out_losses[report.round][client_id] = math.inf
        if report.is_diverged:
            self._diverged_ids[report.round].add(client_id)

    def has_most_train_losses(self, round_number: int, counted_count: int) -> bool:
        """Return whether the reports outnumber half of `counted_count`, and suffice for a median."""
        report_count = len(self._train_losses.get(round_number, ()))
        return 2 * report_count > counted_count and report_count >= self._compute_min_count(counted_count)

    def discard_reports(self, latest_version: int) -> None:
        for reports in (self._train_losses, self._held_out_losses, self._diverged_ids):
            for number in [number for number in reports if number < latest_version - REPORT_WINDOW_ROUNDS]:
                del reports[number]

    def merge_into_summaries(
        self, summaries: Sequence[RoundSummary], released_losses: Mapping[int, MeasuredLoss]
    ) -> tuple[RoundSummary, ...]:
        """Add the reported losses, and the held-out losses by version that came inside a masked sum."""
        return tuple(self._merge_into_summary(summary, released_losses) for summary in summaries)

    def find_diverged_round(self, open_rounds: Sequence[RoundMachine], accepted_version: int) -> str | None:
        """Return the reason to pause if most clients of an open round reported that it diverged."""
        for open_round in open_rounds:
            if open_round.number > accepted_version and (ids := self._diverged_ids.get(open_round.number)):
                diverged_ids, min_updates = ids.intersection(open_round.client_ids), self._job.min_updates
                count, present_count = len(diverged_ids), len(diverged_ids | open_round.list_present_ids())
                # Exactly half suffices if the other half cannot reach min_updates, as in a cohort of two.
                is_blocking = 2 * count >= len(open_round.client_ids) > 0 and count < min_updates
                # The bound by min_updates keeps a few clients from pausing the job while all others are away.
                if is_blocking or 2 * count > max(present_count, min_updates):
                    clients = f"{count} of {present_count} clients"
                    return f"{clients} reported a diverging loss in round {open_round.number}"
        return None

    def _compute_min_count(self, counted_count: int) -> float:
        return max(min(3, self._job.min_updates), _MIN_REPORT_SHARE * counted_count)

    def _merge_into_summary(
        self, summary: RoundSummary, released_losses: Mapping[int, MeasuredLoss]
    ) -> RoundSummary:
        min_count = self._compute_min_count(summary.counted_count)

        def find_median(
            losses: Mapping[str, float], default: MeasuredLoss, is_held_out: bool = False
        ) -> MeasuredLoss:
            usable_losses = [loss for loss in losses.values() if abs(loss) < 1e30]
            diverged_count = len(losses) - len(usable_losses)
            if len(losses) >= min_count and diverged_count > len(usable_losses):
                return MeasuredLoss(None, LossDetail(diverged_count=diverged_count, has_diverged=True))
            if len(usable_losses) < min_count:
                return default
            detail = LossDetail()
            if is_held_out:
                detail = LossDetail(
                    report_count=len(losses), reporter_digest=_compute_reporter_digest(losses)
                )
            return MeasuredLoss(median_low(usable_losses), detail)

        def find_held_out_loss(version: int, default: MeasuredLoss) -> MeasuredLoss:
            losses = self._held_out_losses.get(version, {})
            return find_median(losses, released_losses.get(version, default), is_held_out=True)

        train_loss = find_median(self._train_losses.get(summary.round, {}), MeasuredLoss(summary.train_loss))
        held_out_loss = find_held_out_loss(
            summary.round, MeasuredLoss(summary.held_out_loss, summary.held_out_detail)
        )
        initial_loss = MeasuredLoss(summary.initial_held_out_loss, summary.initial_held_out_detail)
        initial_loss = find_held_out_loss(0, initial_loss) if summary.round == 1 else MeasuredLoss()
        diverged_count = max(len(self._diverged_ids.get(summary.round, ())), train_loss.detail.diverged_count)
        return replace(
            summary,
            train_loss=train_loss.value,
            held_out_loss=held_out_loss.value,
            held_out_detail=held_out_loss.detail,
            initial_held_out_loss=initial_loss.value,
            initial_held_out_detail=initial_loss.detail,
            diverged_count=max(diverged_count, summary.diverged_count),
        )
