"""The problem of a job that does not commit. It needs no known cause, so it covers every one."""

from collections.abc import Sequence

from fedlap.coordinator.problems.problem import Problem, halts_job
from fedlap.coordinator.progress import format_duration
from fedlap.protocol.operator_messages import JobStatus
from fedlap.protocol.statistics import UNVERIFIED_WORK

_OUTAGE_CODES = ("no_aggregator", "no_key_holder", "aggregators_full")
_DELIVERY_CODES = ("below_min_updates", "training", "small_cohort", "uploading")
_DEFAULT_FIX = "Check the logs of the leader and the aggregators; see docs/runbook.md#a-round-stays-open."
_REFUSAL_FIX = (
    "Clients are in contact, but do not deliver. Check their logs, and those of the aggregators and of any "
    "load balancer for refused uploads; see docs/runbook.md#uploads-are-refused."
)
_FIXES = {
    "waiting_for_clients": "Clients are in contact, but do not get ready. Check their logs and downloads.",
    "below_min_updates": _REFUSAL_FIX,
    "no_key_holder": "Check the key holders and the links to them. Cancel a job that their policy forbids.",
}


def find_job_problem(job: JobStatus, queued_count: int, node_problems: Sequence[Problem]) -> Problem | None:
    """Return what the operator must do about a job. A deliberate pause alone is no problem."""
    name = f"Job {job.job_id}"
    if job.phase == "paused" and (queued_count or job.reason_code != "paused"):
        queue = f", and blocks {queued_count} queued job{'s' * (queued_count > 1)}" if queued_count else ""
        cause = "" if job.reason_code == "paused" else f" ({job.reason_code.replace('_', ' ')})"
        condition = ", if the key holders' data has returned," if job.reason_code == "key_lost" else ""
        resumption = f" or{condition} `fedlap job resume {job.job_id}`"
        fix = f"See `fedlap job status {job.job_id}`. Run `fedlap job cancel {job.job_id}`{resumption}."
        return Problem("job_paused", None, f"{name} is paused{cause}{queue}.", fix, job.job_id)
    if job.progress is None or any(halts_job(item, job.job_id) for item in node_problems):
        return None
    if not job.progress.is_overdue and job.reason_code not in _OUTAGE_CODES:
        return None
    fix = _FIXES.get(job.reason_code, _DEFAULT_FIX)
    if job.progress.lacks_clients:
        fix = "Start more clients, and check that they reach the aggregators. See `fedlap job status`."
        if job.spec.eligibility or job.client_refusals:
            fix = (
                f"Run `fedlap fleet funnel {job.job_id}`, which shows why clients are excluded or cannot "
                "take part. More clients help only if they are eligible and have none of those causes."
            )
    if node_problems:
        fix = f"Resolve the other problems first. If the job still waits: {fix}"
    if job.reason_code in _OUTAGE_CODES:
        return Problem("job_blocked", None, f"{name} cannot commit: {job.reason}.", fix, job.job_id)
    duration = format_duration(job.progress.wait_seconds)
    return Problem(
        "job_overdue",
        None,
        f"{name} is overdue, with no commit for {duration}: {job.reason}.",
        fix,
        job.job_id,
    )


def find_client_problem(job: JobStatus) -> Problem | None:
    """The job may still commit, with the other clients."""
    if not job.client_faults:
        return None
    message = f"Job {job.job_id} loses many clients: {'; '.join(job.client_faults)}."
    fix = f"Run `fedlap fleet funnel {job.job_id}`, and see docs/runbook.md#a-job-loses-clients."
    return Problem("clients_failing", None, message, fix, job.job_id)


def find_quality_problem(job: JobStatus) -> Problem | None:
    if job.quality.warning is None:
        if UNVERIFIED_WORK not in (job.quality.limitation or ""):
            return None
        fix = "Check the clients' logs. More rounds, clients or privacy_epsilon would show their work."
        return Problem("work_unverified", None, f"Job {job.job_id}: {UNVERIFIED_WORK}.", fix, job.job_id)
    fix = (
        "Check the clients' logs, trainers and chats. If the trainers fail, "
        f"`fedlap job pause {job.job_id}` saves a private job's budget."
    )
    return Problem("updates_failing", None, f"Job {job.job_id}: {job.quality.warning}.", fix, job.job_id)


def is_caused_by_nodes(job: JobStatus) -> bool:
    """Return False if the job awaits its owner or some of its clients, which need not stop a restart."""
    if job.progress is None:
        return job.reason_code == "failed"
    has_deliveries = bool(job.open_rounds and job.open_rounds[0].delivered_count)
    return not (job.progress.lacks_clients or (has_deliveries and job.reason_code in _DELIVERY_CODES))
