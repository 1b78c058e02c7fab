"""The figures of report.json. glossary.py and ../README.md define the keys."""

import statistics
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Literal

import msgspec
import numpy as np

from fedlap.protocol.operator_messages import RoundSummary
from fedlap.simulation.audit.checks import AuditResult
from fedlap.simulation.audit.ledger import MISSING_EVIDENCE, Violation, find_announcements
from fedlap.simulation.history import (
    BlockResynced,
    DownloadFinished,
    ManifestAccepted,
    UpdateCreated,
    UploadAnswered,
)
from fedlap.simulation.history_files import History
from fedlap.simulation.report.faults import FiredFault, RoundPeriod, list_fired_faults
from fedlap.simulation.report.jobs import (
    JobFigures,
    list_job_errors,
    list_round_summaries,
    measure_job,
    measure_other_job,
)
from fedlap.simulation.report.time_use.nodes import NodeCounters
from fedlap.simulation.report.time_use.rounds import JobTimes, measure_job_times
from fedlap.simulation.report.work import Percentiles, WorkFigures, compute_percentiles, compute_ratio
from fedlap.simulation.results import (
    ClientStartsSampled,
    HostFinished,
    HostReady,
    JobSubmitted,
    LeaderObserved,
    SiteTrafficSampled,
    UsageSampled,
)
from fedlap.simulation.scenario import JOB_ID
from fedlap.simulation.scenario.plan import RunPlan

_SLOWEST_ROUND_COUNT = 5


class RoleUsage(msgspec.Struct, frozen=True, kw_only=True):
    """Sums over the nodes of a role. A peak is that of the largest node."""

    node_count: int
    cpu_seconds: float
    peak_rss_bytes: int
    peak_disk_bytes: int
    disk_written_bytes: int
    received_bytes: int
    sent_bytes: int


class Report(WorkFigures, frozen=True, kw_only=True):
    """A figure is None if the run did not produce its inputs."""

    format_version: Literal[1] = 1
    effective_ratio: float | None
    time_ratio: float | None
    max_other_job_ratio: float | None = None
    tokens_per_client_second: float | None = None
    client_seconds_per_update: float | None = None
    wall_seconds: float | None
    train_seconds: float
    solo_train_seconds: float | None
    rounds_committed: int
    round_seconds: Percentiles
    commit_seconds: Percentiles
    commit_step_seconds: dict[str, Percentiles]
    privacy_epsilon: float | None
    aggregation_error: float | None
    rescaled_aggregation_error: float | None
    mean_upload_bits: float | None
    mean_patch_bits: float | None
    upload_bytes_per_update: float | None
    download_bytes_per_update: float | None
    cross_site_bytes_per_round: float | None
    server_cpu_seconds_per_update: float | None
    peak_rss_bytes: dict[str, int]
    stale_refusals: int
    full_resyncs: int
    duplicate_uploads: int
    eval_loss_initial: float | None
    eval_loss_final: float | None
    shaping: Literal["tc", "none"]
    client_starts: int = 0
    start_delay_seconds: Percentiles = Percentiles()
    faults_injected: int
    max_fault_delay_periods: float | None
    leader_changes: int
    violations: list[Violation]
    missing_evidence: list[str]
    """What the audit could not check."""
    lost_hosts: list[str]
    errors: list[str]
    """Every reason why the run failed, a violation included. Empty if it passed."""
    faults: list[FiredFault]
    slowest_rounds: list[RoundPeriod]
    usage: dict[str, RoleUsage]
    jobs: dict[str, JobFigures] = msgspec.field(default_factory=dict)
    """The entries of other_jobs, by job id."""
    time_use: dict[str, JobTimes] = msgspec.field(default_factory=dict)
    """Where the time went, by job id, from the main job on."""


def create_report(
    plan: RunPlan,
    history: History,
    audit: AuditResult,
    eval_losses: tuple[float | None, float | None],
) -> Report:
    job, phones = plan.create_job_descriptor(), plan.create_phone_table()
    run_history, history = history, history.select_records("job_id", JOB_ID)
    summaries = list_round_summaries(history)
    announcements = find_announcements(history)
    rounds_committed = max(announcements, default=0)
    # A summary is part of the replicated record, so its commit_seconds ends before the replication.
    commit_seconds = [
        summary.commit_seconds + max(announcements[summary.round].time - summary.committed_unix_seconds, 0.0)
        for summary in summaries
        if summary.round in announcements
    ]
    measurement = measure_job(plan, JOB_ID, history, audit.ledger, phones, plan.scenario.rounds)
    work, start_time, end_time = measurement.work, measurement.start_time, measurement.end_time
    jobs, time_use, counters = {}, {}, NodeCounters(history.get_records(UsageSampled))
    for name, ledger in {JOB_ID: audit.ledger, **audit.other_ledgers}.items():
        job_history = history if name == JOB_ID else run_history.select_records("job_id", name)
        if name != JOB_ID:
            jobs[name] = measure_other_job(plan, name, job_history, ledger, phones, end_time)
        if job_times := measure_job_times(plan, name, job_history, ledger, phones, counters):
            time_use[name] = job_times
    other_ratios = [figures.effective_ratio for figures in jobs.values() if figures.effective_ratio]
    update_count = work.counted_updates + sum(figures.counted_updates for figures in jobs.values())
    wall_seconds = end_time - start_time or None
    train_seconds = [plan.block_train_seconds[block] for block in job.schedule]
    periods = list_round_periods(history)
    usage = _sum_usage(history.get_records(UsageSampled), start_time, end_time)
    server_usage = {role: figures for role, figures in usage.items() if role != "fleet"}
    uploads = history.get_records(UploadAnswered)
    updates = [update for update in history.get_records(UpdateCreated) if update.defect is None]
    fired_faults = list_fired_faults(plan.scenario.faults, history, periods, statistics.fmean(train_seconds))
    delays = [fault.max_delay_periods for fault in fired_faults if fault.max_delay_periods is not None]
    violations = [finding for finding in audit.findings if finding.promise != MISSING_EVIDENCE]
    missing_evidence = [finding.detail for finding in audit.findings if finding.promise == MISSING_EVIDENCE]

    def count_parameters(round_number: int) -> int:
        return job.layout.blocks[job.get_block(round_number)].parameter_count

    patch_bits = [8 * summary.patch_size_bytes / count_parameters(summary.round) for summary in summaries]
    upload_bits = [8 * update.size_bytes / count_parameters(update.round) for update in updates]
    # Without namespaces there are no link counters, and only the bodies are known.
    links = usage.get("fleet")
    sent_bytes = (links and links.sent_bytes) or sum(
        upload.sent_bytes for upload in run_history.get_records(UploadAnswered)
    )
    received_bytes = (links and links.received_bytes) or sum(
        download.size_bytes for download in run_history.get_records(DownloadFinished)
    )
    server_cpu_seconds = sum(figures.cpu_seconds for figures in server_usage.values())
    starts = history.get_records(ClientStartsSampled)
    return Report(
        **msgspec.structs.asdict(work),
        effective_ratio=measurement.effective_ratio,
        time_ratio=measurement.time_ratio,
        max_other_job_ratio=max(other_ratios, default=None),
        jobs=jobs,
        time_use=time_use,
        tokens_per_client_second=compute_ratio(
            work.counted_tokens, (wall_seconds or 0) * job.spec.clients_per_round
        ),
        client_seconds_per_update=measurement.client_seconds_per_update,
        wall_seconds=wall_seconds,
        train_seconds=statistics.fmean(train_seconds),
        solo_train_seconds=plan.solo_time_share and plan.solo_time_share * statistics.fmean(train_seconds),
        rounds_committed=rounds_committed,
        round_seconds=compute_percentiles([period.seconds for period in periods]),
        commit_seconds=compute_percentiles(commit_seconds),
        commit_step_seconds=_measure_commit_steps(summaries, announcements),
        privacy_epsilon=guarantee.epsilon
        if (guarantee := audit.ledger and audit.ledger.job.guarantee)
        else None,
        aggregation_error=audit.aggregation_error,
        rescaled_aggregation_error=audit.rescaled_aggregation_error,
        mean_upload_bits=compute_ratio(sum(upload_bits), len(upload_bits)),
        mean_patch_bits=16.0
        if job.spec.download == "raw"
        else compute_ratio(sum(patch_bits), len(patch_bits)),
        upload_bytes_per_update=compute_ratio(sent_bytes, update_count),
        download_bytes_per_update=compute_ratio(received_bytes, update_count),
        cross_site_bytes_per_round=compute_ratio(
            None if plan.host_addresses else _measure_site_traffic(history, start_time, end_time),
            rounds_committed,
        ),
        server_cpu_seconds_per_update=compute_ratio(server_cpu_seconds, update_count),
        peak_rss_bytes={role: figures.peak_rss_bytes for role, figures in server_usage.items()},
        stale_refusals=sum(upload.status == "stale" for upload in uploads),
        full_resyncs=len(history.get_records(BlockResynced)),
        duplicate_uploads=sum(upload.is_duplicate for upload in uploads),
        eval_loss_initial=eval_losses[0],
        eval_loss_final=eval_losses[1],
        shaping=plan.shaping,
        client_starts=sum(sample.start_count for sample in starts),
        start_delay_seconds=compute_percentiles([sample.max_delay_seconds for sample in starts]),
        faults_injected=len(fired_faults),
        max_fault_delay_periods=max(delays, default=None),
        leader_changes=_count_leader_changes(history),
        violations=violations,
        missing_evidence=missing_evidence,
        lost_hosts=[plan.host_addresses[index] for index in list_lost_hosts(plan, history)],
        errors=[
            *_list_run_errors(plan, history, rounds_committed, fired_faults),
            *list_job_errors(jobs),
            *_list_audit_errors(violations, missing_evidence),
        ],
        faults=fired_faults,
        slowest_rounds=sorted(periods, key=lambda period: -period.seconds)[:_SLOWEST_ROUND_COUNT],
        usage=usage,
    )


def list_lost_hosts(plan: RunPlan, history: History) -> list[int]:
    finished_indices = {record.host_index for record in history.get_records(HostFinished)}
    return [index for index in range(len(plan.host_addresses)) if index not in finished_indices]


def _measure_commit_steps(
    summaries: Sequence[RoundSummary], announcements: Mapping[int, ManifestAccepted]
) -> dict[str, Percentiles]:
    durations: defaultdict[str, list[float]] = defaultdict(list)
    for summary in summaries:
        steps = dict(summary.step_seconds)
        # The last two steps follow committed_unix_seconds. A leader that fails does not record them.
        if "replicate" in steps and summary.round in announcements:
            durable_time = summary.committed_unix_seconds + steps.get("store", 0.0) + steps["replicate"]
            steps["announce"] = max(announcements[summary.round].time - durable_time, 0.0)
        for name, seconds in steps.items():
            durations[name].append(seconds)
    return {name: compute_percentiles(values) for name, values in durations.items()}


def list_round_periods(history: History) -> list[RoundPeriod]:
    announcements = find_announcements(history)
    return [
        RoundPeriod(version, record.time - announcements[version - 1].time, record.time)
        for version, record in sorted(announcements.items())
        if version > 1 and version - 1 in announcements
    ]


def _count_leader_changes(history: History) -> int:
    """Return the number of terms after the one in which the job was submitted."""
    submit_time = min((record.time for record in history.get_records(JobSubmitted)), default=0.0)
    terms = history.get_records(LeaderObserved)
    first_epochs = {record.epoch for record in terms if record.time <= submit_time}
    return max(len({record.epoch for record in terms}) - max(len(first_epochs), 1), 0)


def _measure_site_traffic(history: History, start_time: float, end_time: float) -> float:
    samples = [(sample.time, sample.size_bytes) for sample in history.get_records(SiteTrafficSampled)]
    start, end = np.interp([start_time, end_time], *np.transpose(samples)) if samples else (0, 0)
    return float(end - start)


def _sum_usage(samples: Sequence[UsageSampled], start_time: float, end_time: float) -> dict[str, RoleUsage]:
    cpu_samples: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
    for sample in samples:
        cpu_samples[sample.name].append((sample.time, sample.cpu_seconds))
    nodes = {sample.name: sample for sample in samples}.values()

    def compute_cpu_seconds(node: UsageSampled) -> float:
        start, end = np.interp([start_time, end_time], *np.transpose(cpu_samples[node.name]))
        return float(end - start)

    usage = {}
    for role in sorted({node.role for node in nodes}):
        members = [node for node in nodes if node.role == role]
        usage[role] = RoleUsage(
            node_count=len(members),
            cpu_seconds=sum(map(compute_cpu_seconds, members)),
            peak_rss_bytes=max(node.peak_rss_bytes for node in members),
            peak_disk_bytes=max(node.peak_disk_bytes for node in members),
            disk_written_bytes=sum(node.disk_written_bytes for node in members),
            received_bytes=sum(node.received_bytes for node in members),
            sent_bytes=sum(node.sent_bytes for node in members),
        )
    return usage


def _list_run_errors(
    plan: RunPlan, history: History, rounds_committed: int, fired_faults: Sequence[FiredFault]
) -> Iterator[str]:
    ends = history.get_records(HostFinished)
    yield from dict.fromkeys(error for end in ends for error in end.errors)
    known_indices = {record.host_index for record in history.get_records(HostReady)}
    for index, address in enumerate(plan.host_addresses):
        if index not in known_indices and all(end.host_index != index for end in ends):
            yield f"the results of host {address} are missing"
    if rounds_committed < plan.scenario.rounds:
        yield f"phones saw {rounds_committed} of {plan.scenario.rounds} rounds commit"
    fired_indices = {fault.index for fault in fired_faults}
    for index, fault in enumerate(plan.scenario.faults):
        if index not in fired_indices:
            yield f"faults[{index}] ({fault.describe_action()}, round {fault.round}) did not fire"


def _list_audit_errors(violations: Sequence[Violation], missing_evidence: Sequence[str]) -> Iterator[str]:
    if violations:
        first = violations[0]
        yield f"the audit found {len(violations)} violations, first {first.promise}: {first.detail}"
    if missing_evidence:
        yield f"the audit lacks evidence for {len(missing_evidence)} checks, first: {missing_evidence[0]}"
