"""How long a job's rounds take, and when its next commit is overdue. No I/O."""

from collections.abc import Sequence
from statistics import fmean, median_low

from fedlap.coordinator.clock import get_time
from fedlap.coordinator.scheduling.planner import UNMEASURED_SECONDS
from fedlap.coordinator.scheduling.scheduler import Scheduler
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.operator_messages import JobProgress, RoundSummary

WINDOW_ROUNDS = 20
# A commit is overdue after this many periods, plus the time of a failover.
_OVERDUE_PERIODS = 3
_OVERDUE_MARGIN_SECONDS = 5.0
# Before the first commit, clients that are at work also get time to download and load the model.
_LOAD_SECONDS = 120.0
_DOWNLOAD_BYTES_PER_SECOND = 1e6
_NORMAL_CODES = ("starting", "measuring", "training", "small_cohort", "uploading", "sealing")
_CLIENT_CODES = ("waiting_for_clients", "below_min_updates", "measuring", "training", "small_cohort")

TimedRound = tuple[float, float | None]
"""A round's period and its training time, in seconds."""


def list_periods(history: Sequence[RoundSummary]) -> list[float | None]:
    """Return each round's time since the previous commit. The first round and a paused one have none."""
    return [
        summary.committed_unix_seconds - history[index - 1].committed_unix_seconds
        if index and not summary.was_paused
        else None
        for index, summary in enumerate(history)
    ]


def list_usual_rounds(history: Sequence[RoundSummary]) -> list[TimedRound]:
    """Return the latest rounds without the longest outage, and without the short round that follows it."""
    history = history[-WINDOW_ROUNDS - 1 :]
    rounds = [
        (period, summary.train_seconds)
        for period, summary in zip(list_periods(history), history, strict=True)
        if period is not None
    ]
    if not rounds:
        return []
    longest_index = max(range(len(rounds)), key=lambda index: rounds[index][0])
    longest_seconds, train_seconds = rounds[longest_index]
    other_periods = [period for period, _ in rounds[:longest_index] + rounds[longest_index + 1 :]]
    usual_seconds = max(median_low(other_periods or [0.0]), train_seconds or 0.0)
    if longest_seconds > _compute_max_wait(usual_seconds):
        del rounds[longest_index : longest_index + 2]
    return rounds


def compute_trimmed_mean(values: Sequence[float]) -> float:
    """Omit the highest and lowest tenth, and at least one each: a delay makes a long and a short period."""
    trimmed_count = max((len(values) + 5) // 10, len(values) >= 3)
    return fmean(sorted(values)[trimmed_count : len(values) - trimmed_count])


def format_duration(seconds: float) -> str:
    minutes, remaining_seconds = divmod(round(max(seconds, 0)), 60)
    hours, minutes = divmod(minutes, 60)
    if hours:
        return f"{hours // 24} d {hours % 24} h" if hours >= 48 else f"{hours} h {minutes} min"
    return f"{minutes} min {remaining_seconds} s" if minutes else f"{remaining_seconds} s"


def _compute_max_wait(period_seconds: float) -> float:
    return _OVERDUE_PERIODS * period_seconds + _OVERDUE_MARGIN_SECONDS


def _find_wait_start(state: ServiceState, job: JobRecord, now: float) -> float:
    """Return when `job` last started, committed or resumed, by the former leaders' clocks."""
    start_time = job.active_unix_seconds or now
    for index in reversed(range(len(state.audit_log))):
        if (entry := state.audit_log[index]).unix_seconds < start_time:
            break
        if (entry.action, entry.target) == ("resume", job.job_id):
            return min(entry.unix_seconds, now)
    return min(start_time, now)


class ProgressWatch:
    """Measures the wait for each running job's next commit. A failover does not restart it."""

    def __init__(self, store: StateStore) -> None:
        self._store = store
        self._start_times = {
            (job.job_id, job.latest_version): _find_wait_start(store.state, job, get_time())
            for job in store.state.jobs
            if job.phase == "running"
        }

    async def run(self) -> None:
        while True:
            self._follow_state()
            await self._store.changed.wait_for_change()

    def measure_progress(self, job: JobRecord, scheduler: Scheduler | None) -> JobProgress:
        """`job` is running. It has no `scheduler` while the leader loads it."""
        self._follow_state()
        periods = [period for period, _ in list_usual_rounds(job.history[-WINDOW_ROUNDS - 1 :])]
        estimates = [compute_trimmed_mean(periods)] if periods else []
        if scheduler is not None and scheduler.plan is not None:
            estimates.append(scheduler.plan.period_seconds)
        elif job.history and (train_seconds := job.history[-1].train_seconds):
            estimates.append(train_seconds)
        wait_seconds = get_time() - self._start_times[job.job_id, job.latest_version]
        max_seconds = _compute_max_wait(max(estimates, default=UNMEASURED_SECONDS))
        if scheduler is None:
            return JobProgress(wait_seconds, max_seconds)
        code, invitations = scheduler.reason.code, scheduler.invitations
        present_count = invitations.ready_count + invitations.catching_up_count + invitations.stalled_count
        lacks_clients = code in _CLIENT_CODES and present_count < scheduler.descriptor.min_updates
        if not job.history and (
            invitations.catching_up_count or (code in _NORMAL_CODES and not lacks_clients)
        ):
            model_bytes = sum(block.size_bytes for block in scheduler.descriptor.layout.blocks)
            max_seconds += _LOAD_SECONDS + model_bytes / _DOWNLOAD_BYTES_PER_SECOND
        return JobProgress(wait_seconds, max_seconds, lacks_clients)

    def _follow_state(self) -> None:
        keys = [(job.job_id, job.latest_version) for job in self._store.state.jobs if job.phase == "running"]
        self._start_times = {key: self._start_times.get(key, get_time()) for key in keys}
