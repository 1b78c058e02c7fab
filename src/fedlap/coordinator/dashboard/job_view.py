"""What the dashboard says about a job: its answers and its chart series. No I/O."""

import math
import re
from collections.abc import Callable, Sequence
from statistics import fmean
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedlap.coordinator.dashboard.quality import (
    DIVERGENCE_CODES,
    UNKNOWN_HEADLINE,
    describe_quality,
)
from fedlap.coordinator.diagnosis import ClusterReport
from fedlap.coordinator.feedback.quality import estimate_work_share
from fedlap.coordinator.feedback.windows import list_statistics
from fedlap.coordinator.problems.problem import halts_job
from fedlap.coordinator.progress import (
    TimedRound,
    compute_trimmed_mean,
    format_duration,
    list_periods,
    list_usual_rounds,
)
from fedlap.protocol.operator_messages import JobPhase, JobStatus, RoundSummary
from fedlap.protocol.privacy import OPERATOR_KEYS_WARNING, PLAIN_PRIVACY, UNRECORDED_KEYS_WARNING
from fedlap.protocol.timeline import PhaseTimes, list_round_rows

MAX_CHART_POINTS = 250
_TIMELINE_ROUND_COUNT = 6
_MIN_WINDOW_ROUNDS = 3
_HIDDEN_TRANSFER_RATIO = 1.2

Series = dict[str, list[tuple[int, float | None]]]
"""By label, (round, value) pairs. None is a gap."""


class Answer(msgspec.Struct, frozen=True):
    headline: str
    detail: str
    level: Literal["good", "neutral", "warning"] = "neutral"
    unix_seconds: float | None = None
    """The page replaces `{time}` in `detail` with this time, in the viewer's time zone."""


class TimelineView(msgspec.Struct, frozen=True):
    spans: dict[str, list[list[tuple[float, float]]]]
    """By round, the spans of the training, the upload, the commit and the install."""
    rows: list[list[str]]


class JobView(msgspec.Struct, frozen=True, kw_only=True):
    job_id: str
    name: str
    phase: JobPhase
    submitter: str | None
    reason: str
    settings: str
    """The eligibility and the priority, unless they have their defaults."""
    needs_attention: bool
    is_halted: bool = False
    """The job's phase is running, but a problem of the cluster prevents commits."""
    latest_version: int
    round_count: int
    answers: dict[str, Answer]
    refusals: list[str]
    plan_reasons: tuple[str, ...]
    charts: dict[str, Series]
    rounds_per_point: int
    loss_note: str
    timeline: TimelineView


def create_job_view(job: JobStatus, now_unix_seconds: float) -> JobView:
    periods, timed_rounds = list_periods(job.history), list_usual_rounds(job.history)
    end = _estimate_end(job, [period for period, _ in timed_rounds], now_unix_seconds)
    quality, transfers = Answer(*describe_quality(job)), _assess_transfers(timed_rounds, job)
    if job.phase in ("finished", "cancelled"):
        quality, transfers = (
            replace(answer, headline="Not measured") if answer.headline == UNKNOWN_HEADLINE else answer
            for answer in (quality, transfers)
        )
    rounds_per_point = max(math.ceil(len(job.history) / MAX_CHART_POINTS), 1)
    return JobView(
        job_id=job.job_id,
        name=job.spec.name,
        phase=job.phase,
        submitter=job.submitter,
        reason=job.reason,
        settings=" ".join(f"{line}." for line in job.describe_targeting()),
        needs_attention=end.level == "warning"
        or job.reason_code in DIVERGENCE_CODES
        or bool(job.quality.warning),
        latest_version=job.latest_version,
        round_count=job.spec.rounds,
        answers={
            "progress": _describe_progress(job, now_unix_seconds),
            "end": end,
            "quality": quality,
            "transfers": transfers,
            "privacy": _describe_privacy(job),
        },
        refusals=[refusal.describe_refusal() for refusal in job.client_refusals],
        plan_reasons=job.plan_reasons,
        charts=_create_charts(job.history, periods, rounds_per_point) if job.spec.kind == "training" else {},
        rounds_per_point=rounds_per_point,
        loss_note=_describe_loss_noise(job.history),
        timeline=_create_timeline_view(job.history[-_TIMELINE_ROUND_COUNT:]),
    )


def apply_cluster_problems(view: JobView, report: ClusterReport) -> JobView:
    """Return `view`, marked as halted if a problem of the whole cluster stops its job."""
    if view.phase != "running" or view.job_id not in report.halted_job_ids:
        return view
    cause = next(item for item in report.problems if halts_job(item, view.job_id))
    end = Answer("Unknown", cause.message, "warning")
    return replace(view, is_halted=True, needs_attention=True, answers=view.answers | {"end": end})


def _describe_progress(job: JobStatus, now_unix_seconds: float) -> Answer:
    headline, start = f"{job.latest_version:,} / {job.spec.rounds:,} rounds", job.started_unix_seconds
    if start is None:
        return Answer(headline, "Submitted {time}.", unix_seconds=job.submitted_unix_seconds)
    if job.phase in ("finished", "cancelled"):
        if not job.history:
            return Answer(headline, "Started {time}, and committed no round.", unix_seconds=start)
        now_unix_seconds = job.history[-1].committed_unix_seconds
    update_count = sum(summary.counted_count for summary in job.history)
    elapsed = format_duration(now_unix_seconds - start)
    if job.phase == "cancelled":
        elapsed += ", up to its last commit"
    detail = f"Started {{time}}, and counted {update_count:,} updates in {elapsed}."
    return Answer(headline, detail, unix_seconds=start)


def _estimate_end(job: JobStatus, periods: Sequence[float], now_unix_seconds: float) -> Answer:
    last_commit = job.history[-1].committed_unix_seconds if job.history else None
    last_commit_text = "No round is committed." if last_commit is None else "Last commit {time}."
    if job.phase != "running":
        level: Literal["neutral", "warning"] = "warning" if job.phase == "paused" else "neutral"
        return Answer(job.phase.capitalize(), last_commit_text, level, last_commit)
    if job.progress is not None and job.progress.is_overdue:
        return Answer("Unknown", f"No commit for {format_duration(job.progress.wait_seconds)}.", "warning")
    if not periods:
        return Answer(UNKNOWN_HEADLINE, "An estimate needs two consecutive rounds without an outage.")
    period_seconds = compute_trimmed_mean(periods)
    waited_seconds = job.progress.wait_seconds if job.progress else 0.0
    remaining_rounds = job.spec.rounds - job.latest_version
    remaining_seconds = remaining_rounds * period_seconds - min(waited_seconds, period_seconds)
    return Answer(
        f"In {format_duration(remaining_seconds)}",
        f"About {{time}}, at {period_seconds:.1f} s a round.",
        unix_seconds=now_unix_seconds + remaining_seconds,
    )


def _assess_transfers(timed_rounds: Sequence[TimedRound], job: JobStatus) -> Answer:
    pairs = [(period, train_seconds) for period, train_seconds in timed_rounds if train_seconds]
    if len(pairs) < _MIN_WINDOW_ROUNDS:
        return Answer(UNKNOWN_HEADLINE, f"This needs the periods of {_MIN_WINDOW_ROUNDS} rounds.")
    period_seconds, train_seconds = map(compute_trimmed_mean, zip(*pairs, strict=True))
    detail, suffix = f"A round takes {period_seconds:.1f} s, and its training {train_seconds:.1f} s.", ""
    causes = "transfers, commits or a wait for clients"
    is_hidden = period_seconds / train_seconds <= _HIDDEN_TRANSFER_RATIO
    if (rounds := list_statistics(job.history)) and rounds[-1].noise_deviation:
        detail = f"A round takes {period_seconds:.1f} s, and its scheduled training {train_seconds:.1f} s."
        if (share := estimate_work_share(rounds, "token_share")) is None:
            detail, suffix = f"{detail} The privacy noise hides how much of that is idle.", " of the schedule"
        elif share.value <= 2 * share.error:
            return Answer(
                "No measurable training",
                f"{detail} Real examples fill none of that, within the privacy noise.",
                "warning",
            )
        else:
            budgets = [item.step_budget or job.spec.local_steps for item in job.history[-len(rounds) :]]
            factor = job.spec.local_steps * len(budgets) / sum(budgets)
            train_seconds *= (filled_share := min(factor * share.value, 1))
            detail += f" Real examples fill {filled_share:.0%} ±{2 * factor * share.error:.0%} of that."
            causes = "idle time" if is_hidden else f"idle time, {causes}"
    ratio = period_seconds / train_seconds
    ratio_text = f"{ratio:.2f}\N{MULTIPLICATION SIGN}{suffix}"
    if not job.spec.overlap:
        return Answer(f"No, {ratio_text}", f"{detail} The job sets overlap = false.")
    if ratio <= _HIDDEN_TRANSFER_RATIO:
        return Answer(f"Yes, {ratio_text}", detail, "neutral" if suffix else "good")
    headline = f"Yes, but {ratio_text}" if is_hidden else f"No, {ratio_text}"
    return Answer(headline, f"{detail} The rest is {causes}.", "warning")


def _describe_loss_noise(history: Sequence[RoundSummary]) -> str:
    error = next(filter(None, (summary.train_detail.error for summary in reversed(history))), None)
    return f"Its privacy noise has a standard deviation of about {error:.2f}." if error else ""


def _describe_privacy(job: JobStatus) -> Answer:
    if job.privacy == PLAIN_PRIVACY:
        return Answer("Not masked", job.privacy, "warning")
    if OPERATOR_KEYS_WARNING in job.privacy:
        return Answer("Masked, but the operator holds the keys", job.privacy, "warning")
    # The policy and the job's origin decide the guarantee too, so only the statement has it.
    if (match := re.search(r"epsilon (\S+), delta", job.privacy)) is None:
        return Answer("Masked, but not a private job", job.privacy)
    return Answer(
        f"Masked, ε = {match[1]}",
        job.privacy,
        "warning" if UNRECORDED_KEYS_WARNING in job.privacy else "good",
    )


def _create_timeline_view(history: Sequence[RoundSummary]) -> TimelineView:
    def list_spans(phase: PhaseTimes | None) -> list[tuple[float, float]]:
        return (
            [(phase.p50_seconds, phase.p90_seconds), (phase.p90_seconds, phase.end_seconds)] if phase else []
        )

    rounds = [timeline for summary in history if (timeline := summary.create_timeline())]
    spans = {
        f"round {item.round}": [
            *map(list_spans, (item.training, item.upload)),
            [(item.close_seconds, item.close_seconds + item.commit_seconds)],
            list_spans(item.install),
        ]
        for item in rounds
    }
    return TimelineView(spans, list_round_rows(rounds))


def _create_charts(
    history: Sequence[RoundSummary], periods: Sequence[float | None], rounds_per_point: int
) -> dict[str, Series]:
    def list_points(get_value: Callable[[RoundSummary], float | None]) -> list[tuple[int, float | None]]:
        points = []
        for start in range(0, len(history), rounds_per_point):
            summaries = history[start : start + rounds_per_point]
            values = [value for value in map(get_value, summaries) if value is not None]
            points.append((summaries[-1].round, fmean(values) if values else None))
        return points

    def list_refusal_points(reason: str) -> list[tuple[int, float | None]]:
        return list_points(lambda summary: summary.refusal_counts.get(reason, 0))

    initial_loss = history[0].initial_held_out_loss if history else None
    reasons = sorted({reason for summary in history for reason in summary.refusal_counts})
    gains = {
        item.gain.version: item.gain.value
        for item in history
        if item.gain
        and item.statistics
        and (evaluation := item.statistics.evaluation)
        and evaluation.kind == "total"
    }
    gain_points: list[tuple[int, float | None]] = [(0, 0.0), *gains.items()] if gains else []
    return {
        "gain": {
            "over version 0": gain_points[:: -math.ceil(len(gain_points) / MAX_CHART_POINTS) or -1][::-1]
        },
        "loss": {
            "training": list_points(lambda summary: summary.train_loss),
            "held out": [(0, initial_loss), *list_points(lambda summary: summary.held_out_loss)],
        },
        "period": {
            "period": list_points(lambda summary: periods[summary.round - 1]),
            "training": list_points(lambda summary: None if summary.was_paused else summary.train_seconds),
            "commit": list_points(lambda summary: summary.commit_seconds),
        },
        "updates": {
            "counted": list_points(lambda summary: summary.counted_count),
            **{f"refused: {reason}": list_refusal_points(reason) for reason in reasons},
        },
        "cohort": {
            "assigned": list_points(lambda summary: summary.assigned_count),
            "catching up": list_points(lambda summary: summary.prefetching_count),
        },
    }
