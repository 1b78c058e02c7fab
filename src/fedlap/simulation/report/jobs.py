"""The ratio of each job, and whether the jobs beside the main one kept up."""

import math
import statistics
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import msgspec

from fedlap.protocol.operator_messages import RoundSummary
from fedlap.simulation.audit.ledger import Ledger, find_announcements
from fedlap.simulation.history import AssignmentReceived, InvitationEnded, VersionInstalled
from fedlap.simulation.history_files import History
from fedlap.simulation.report.work import WorkFigures, compute_ratio, list_budget_seconds, measure_work
from fedlap.simulation.results import JobSubmitted, RoundSummarised
from fedlap.simulation.scenario.plan import PhoneRows, RunPlan

_MIN_COMMITTED_SHARE = 0.9


class JobMeasurement(NamedTuple):
    work: WorkFigures
    start_time: float
    end_time: float
    time_ratio: float | None
    effective_ratio: float | None
    client_seconds_per_update: float | None


class JobFigures(msgspec.Struct, frozen=True, kw_only=True):
    """An entry of other_jobs, until the end of the main job."""

    kind: str = "training"
    effective_ratio: float | None
    counted_work: float
    rounds_committed: int
    rounds_allowed: int
    """Its rounds, or fewer if the time from its submission to the main job's end holds fewer T."""
    counted_updates: int
    discarded_work: float | None
    max_selection_factor: float
    client_seconds_per_update: float | None
    privacy_epsilon: float | None


def list_round_summaries(history: History) -> list[RoundSummary]:
    summaries = {record.summary.round: record.summary for record in history.get_records(RoundSummarised)}
    return [summary for _, summary in sorted(summaries.items())]


def measure_job(
    plan: RunPlan, job_id: str, history: History, ledger: Ledger | None, phones: PhoneRows, round_count: int
) -> JobMeasurement:
    """Measure the first `round_count` rounds. `history` has the records of that job only."""
    job, summaries = plan.create_job_descriptor(job_id), list_round_summaries(history)
    last_round = min(max(find_announcements(history), default=0), round_count)
    work = measure_work(plan, job, history, ledger, summaries, phones, round_count)
    start_time, end_time = find_wall_interval(history, last_round)
    budget_seconds = sum(list_budget_seconds(plan, job, summaries)[:last_round])
    time_ratio = compute_ratio(end_time - start_time or None, budget_seconds)
    invited_seconds = sum(span.time - span.start_time for span in history.get_records(InvitationEnded))
    return JobMeasurement(
        *(work, start_time, end_time, time_ratio),
        effective_ratio=compute_ratio(time_ratio, work.counted_work),
        client_seconds_per_update=compute_ratio(invited_seconds, work.counted_updates),
    )


def measure_other_job(
    plan: RunPlan, job_id: str, history: History, ledger: Ledger | None, phones: PhoneRows, end_time: float
) -> JobFigures:
    """`end_time` is that of the main job."""
    installs = (item.version for item in history.get_records(VersionInstalled) if item.time <= end_time)
    measurement = measure_job(plan, job_id, history, ledger, phones, max(installs, default=0) or 1)
    versions = (version for version, item in find_announcements(history).items() if item.time <= end_time)
    submit_time = min([end_time, *(item.time for item in history.get_records(JobSubmitted))])
    spec, work = plan.scenario.create_job_spec(job_id), measurement.work
    guarantee = ledger.job.guarantee if ledger else None
    return JobFigures(
        kind=spec.kind,
        effective_ratio=measurement.effective_ratio if spec.kind == "training" else None,
        counted_work=work.counted_work,
        rounds_committed=max(versions, default=0),
        rounds_allowed=min(int((end_time - submit_time) / plan.train_seconds), spec.rounds),
        counted_updates=work.counted_updates,
        discarded_work=work.discarded_work,
        max_selection_factor=work.max_selection_factor,
        client_seconds_per_update=measurement.client_seconds_per_update,
        privacy_epsilon=guarantee.epsilon if guarantee else None,
    )


def list_job_errors(jobs: Mapping[str, JobFigures]) -> Iterator[str]:
    for job_id, job in jobs.items():
        if job.kind == "evaluation" and not job.rounds_committed:
            yield f"evaluation {job_id} did not finish"
        elif job.rounds_committed < math.floor(_MIN_COMMITTED_SHARE * job.rounds_allowed):
            yield f"job {job_id} committed {job.rounds_committed} rounds in the time of {job.rounds_allowed}"


def find_wall_interval(history: History, last_round: int) -> tuple[float, float]:
    """Return the times of the first assignment and of the last version's install by the median phone."""
    assignments = history.get_records(AssignmentReceived)
    install_times = {record.client_id: math.inf for record in assignments if record.round == last_round}
    for record in reversed(history.get_records(VersionInstalled)):
        if record.version == last_round and record.client_id in install_times:
            install_times[record.client_id] = record.time
    finite_times = list(filter(math.isfinite, install_times.values()))
    if not finite_times:
        return 0.0, 0.0
    # If half of the phones have left, the last one that remained ends the run.
    return assignments[0].time, min(statistics.median(install_times.values()), max(finite_times))
