"""A job's duration beside its limit, the phases of its rounds, and its single requests."""

from collections import Counter

import msgspec
import numpy as np

from fedlap.protocol.operator_messages import RoundSummary
from fedlap.protocol.timeline import PhaseTimes
from fedlap.simulation import history as records
from fedlap.simulation.audit.ledger import Ledger
from fedlap.simulation.history_files import History
from fedlap.simulation.report.jobs import find_wall_interval, list_round_summaries
from fedlap.simulation.report.time_use.clients import measure_activities, measure_invited_seconds
from fedlap.simulation.report.time_use.events import Floats, JobEvents, get_column
from fedlap.simulation.report.time_use.nodes import NodeCounters, NodeUse
from fedlap.simulation.report.time_use.phases import summarize_phase
from fedlap.simulation.report.work import Percentiles, compute_percentiles, list_budget_seconds
from fedlap.simulation.scenario.plan import PhoneRows, RunPlan, get_phone_index

_TCP_PAYLOAD_SHARE = 1448 / 1514


class RoundTimes(msgspec.Struct, frozen=True, kw_only=True):
    """Times are seconds since the job's first assignment."""

    round: int
    period_seconds: float
    """Since the previous announcement, or else the first assignment."""
    training: PhaseTimes | None
    upload: PhaseTimes | None
    """Both are of the counted clients."""
    close_seconds: float
    step_seconds: dict[str, float]
    announcement_seconds: float
    install: PhaseTimes | None
    uncounted_causes: dict[str, int]
    busiest_server: tuple[str, NodeUse] | None
    """During the period."""


class JobTimes(msgspec.Struct, frozen=True, kw_only=True):
    wall_seconds: float
    limit_seconds: dict[str, float]
    """The parts of the least possible wall_seconds: all training, and then the median link's transfers."""
    rounds: list[RoundTimes]
    requests: dict[str, Percentiles]
    activity_shares: dict[str, float]
    nodes: dict[str, NodeUse]
    """Both are until 90% of the last round's installs."""
    invited_seconds_per_update: dict[str, float]


def measure_job_times(
    plan: RunPlan,
    job_id: str,
    history: History,
    ledger: Ledger | None,
    phones: PhoneRows,
    counters: NodeCounters,
) -> JobTimes | None:
    """`history` has the records of that job only. Return None unless a client saw a round's version."""
    if not (assignments := history.get_records(records.AssignmentReceived)):
        return None
    events = JobEvents(history, ledger, origin := assignments[0].time)
    summaries = [item for item in list_round_summaries(history) if item.round in events.announcement_seconds]
    if not (rounds := [_measure_round(events, summary, counters) for summary in summaries]):
        return None
    last = next((item for item in reversed(rounds) if item.install), rounds[-1])
    end_time = find_wall_interval(history, last.round)[1] or origin + last.announcement_seconds
    p90_seconds = last.install.p90_seconds if last.install else last.announcement_seconds
    budget_seconds = list_budget_seconds(plan, plan.create_job_descriptor(job_id), summaries)
    limit_seconds = {"training": sum(budget_seconds[: last.round])}
    downlink_rates = _TCP_PAYLOAD_SHARE * phones["downlink_bytes_per_second"]
    uplink_rates = downlink_rates * plan.scenario.fleet.uplink_factor
    uploads = [
        x for x in history.get_records(records.UploadAnswered) if x.status == "received" and x.sent_bytes
    ]
    downloads = history.get_records(records.DownloadFinished)
    requests = {
        name: get_column(items, "time") - get_column(items, "start_time")
        for name, items in (("upload_seconds", uploads), ("download_seconds", downloads))
    }
    requests["upload_bytes"] = get_column(uploads, "sent_bytes")
    requests["download_bytes"] = get_column(downloads, "size_bytes")
    if plan.shaping == "tc":
        rates = uplink_rates[[get_phone_index(item.client_id) for item in uploads]]
        requests["upload_time_over_link_time"] = requests["upload_seconds"] * rates / requests["upload_bytes"]
        sizes = [x.size_bytes for x in history.get_records(records.UpdateCreated) if x.round == last.round]
        limit_seconds["last_upload"] = float(np.median(sizes or 0) / np.median(uplink_rates))
        patch_size_bytes = summaries[rounds.index(last)].patch_size_bytes
        limit_seconds["last_patch"] = patch_size_bytes / float(np.median(downlink_rates))
    return JobTimes(
        wall_seconds=end_time - origin,
        limit_seconds=limit_seconds,
        rounds=rounds,
        requests={name: compute_percentiles(values) for name, values in requests.items()},
        activity_shares=measure_activities(events, p90_seconds),
        nodes=counters.measure_nodes(origin, origin + p90_seconds),
        invited_seconds_per_update=measure_invited_seconds(events),
    )


def _measure_round(events: JobEvents, summary: RoundSummary, counters: NodeCounters) -> RoundTimes:
    rows = np.flatnonzero(events.rounds == summary.round)
    counted, uncounted = rows[events.is_counted[rows]], rows[~events.is_counted[rows]]

    def measure_phase(rows: np.ndarray, steps: dict[str, Floats], **faults: Floats) -> PhaseTimes | None:
        end_times = list(steps.values())[-1][rows]
        return summarize_phase(
            {cause: times[rows] for cause, times in steps.items()},
            {
                cause: times[rows] < end_times
                for cause, times in (faults | {"offline": events.departed}).items()
            },
        )

    close_seconds = summary.committed_unix_seconds - summary.commit_seconds - events.origin
    # The receipt of a counted update can be lost or late, but the update arrived before the seal.
    upload_times = np.fmin(events.uploaded, close_seconds + summary.step_seconds.get("grace", 0.0))
    training = {"late_start": events.started, "slow_training": events.trained}
    upload = training | {"slow_encoding": events.encoded, "slow_upload": upload_times}
    install = {
        "late_download": events.download_started,
        "slow_download": events.downloaded,
        "slow_install": events.installed,
    }
    losses = {
        "offline": events.departed[uncounted] < close_seconds,
        "failed_upload": np.isfinite(events.upload_failed[uncounted]),
        "late": np.isfinite(events.trained[uncounted]),
    }
    causes = Counter(np.select(list(losses.values()), list(losses), "never_trained").tolist())
    causes["assignment_unseen"] = summary.assigned_count - len(rows)
    end_seconds = events.announcement_seconds[summary.round]
    start_seconds = max(events.announcement_seconds.get(summary.round - 1, 0.0), 0.0)
    return RoundTimes(
        round=summary.round,
        period_seconds=round(end_seconds - start_seconds, 2),
        training=measure_phase(counted, training),
        upload=measure_phase(counted, upload, failed_upload=events.upload_failed),
        close_seconds=round(close_seconds, 2),
        step_seconds=summary.step_seconds,
        announcement_seconds=round(end_seconds, 2),
        install=measure_phase(rows, install),
        uncounted_causes=dict((+causes).most_common()),
        busiest_server=counters.find_busiest_server(
            events.origin + start_seconds, events.origin + end_seconds
        ),
    )
