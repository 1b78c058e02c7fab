"""Prometheus metrics of the leader, computed from its state at each scrape."""

from collections import Counter
from collections.abc import Callable, Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.service_state import JobRecord

_Family = GaugeMetricFamily | CounterMetricFamily


class LeaderCollector(Collector):
    def __init__(self, get_leader: Callable[[], Leader | None]) -> None:
        self._get_leader = get_leader

    def collect(self) -> Iterator[Metric]:
        leader = self._get_leader()
        yield GaugeMetricFamily("fedlap_leader", "1 on the coordinator that leads.", leader is not None)
        if leader is None:
            return
        yield GaugeMetricFamily("fedlap_live_aggregators", "Aggregators that answer.", len(leader.pool.live))
        yield GaugeMetricFamily(
            "fedlap_known_clients",
            "Clients that are invited or due to check in.",
            leader.client_count,
        )
        phases = GaugeMetricFamily(
            "fedlap_jobs", "Jobs by phase and reason.", labels=["phase", "reason_code"]
        )
        statuses = [leader.describe_job(job, has_history=False) for job in leader.store.state.jobs]
        for labels, job_count in Counter((status.phase, status.reason_code) for status in statuses).items():
            phases.add_metric(labels, job_count)
        yield phases
        families: dict[str, _Family] = {}
        for job in leader.store.state.list_monitored_jobs():
            for family_type, name, description, value in _list_job_values(job):
                family = families.setdefault(name, family_type(name, description, labels=["job_id"]))
                family.add_metric([job.job_id], value)
        yield from families.values()


def _list_job_values(job: JobRecord) -> Iterator[tuple[type[_Family], str, str, float]]:
    yield GaugeMetricFamily, "fedlap_job_version", "The job's latest version.", job.latest_version
    yield (
        GaugeMetricFamily,
        "fedlap_job_running",
        "0 while the job is paused or has ended.",
        job.phase == "running",
    )
    if not job.history:
        return
    last = job.history[-1]
    losses = [summary.train_loss for summary in job.history if summary.train_loss is not None]
    previous_commit = job.history[-2].committed_unix_seconds if len(job.history) > 1 else None
    gauges = {
        "commit_timestamp_seconds": ("Time of the last commit.", last.committed_unix_seconds),
        "period_seconds": (
            "Time between the last two commits.",
            None if last.was_paused else previous_commit and last.committed_unix_seconds - previous_commit,
        ),
        "train_seconds": ("The median client's training time.", last.train_seconds),
        "commit_seconds": ("Duration of the last seal and commit.", last.commit_seconds),
        "assigned_clients": ("Clients assigned to the last round.", last.assigned_count),
        "counted_updates": ("Updates counted in the last round.", last.counted_count),
        "prefetching_clients": ("Invited clients that are catching up.", last.prefetching_count),
        "train_loss": ("The latest training loss.", losses[-1] if losses else None),
    }
    for name, (description, value) in gauges.items():
        if value is not None:
            yield GaugeMetricFamily, f"fedlap_round_{name}", description, value
    counted_count = sum(summary.counted_count for summary in job.history)
    yield CounterMetricFamily, "fedlap_job_counted_updates", "Updates counted in the job.", counted_count
