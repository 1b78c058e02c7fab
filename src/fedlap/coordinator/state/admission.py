"""Which job awaits which, and which reserve privacy budget. It follows from the record alone. No I/O."""

from collections.abc import Iterable

from fedlap.coordinator.state.service_state import JobRecord, ServiceState


def count_unopened_rounds(job: JobRecord) -> int:
    """The key holders' costs already include the open rounds."""
    return job.spec.rounds - job.latest_version - len(job.cohorts)


def list_predecessor_ids(state: ServiceState, awaited_ids: Iterable[str]) -> set[str]:
    """Return the unended jobs among `awaited_ids`, and all that those await directly or indirectly."""
    job_ids, pending_ids = set[str](), set(awaited_ids)
    while jobs := state.list_unended_jobs(pending_ids - job_ids):
        job_ids.update(job.job_id for job in jobs)
        pending_ids = {job_id for job in jobs for job_id in job.awaited_job_ids}
    return job_ids


def list_successor_ids(state: ServiceState, job_id: str) -> set[str]:
    """Return the jobs that await the unended job `job_id` directly or indirectly."""
    return {job.job_id for job in state.jobs if job_id in list_predecessor_ids(state, job.awaited_job_ids)}


def describe_awaited_jobs(state: ServiceState, job: JobRecord) -> str | None:
    """Return why the queued `job` waits for others. A paused predecessor blocks it until an operator acts."""
    if not (awaited_jobs := state.list_unended_jobs(job.awaited_job_ids)):
        return None
    predecessor_ids = list_predecessor_ids(state, job.awaited_job_ids)
    paused_jobs = (item for item in state.jobs if item.job_id in predecessor_ids and item.phase == "paused")
    other = next(paused_jobs, awaited_jobs[0])
    return f"it starts after job {other.job_id}, which is {other.phase}"


def list_reserving_jobs(
    state: ServiceState, awaited_ids: Iterable[str] = (), job_id: str | None = None
) -> list[JobRecord]:
    """Return the jobs that may spend before the end of a job that awaits `awaited_ids`, in record order.

    Those are its predecessors, and the running and queued jobs that do not await it. `job_id` is None
    for a new job.
    """
    predecessor_ids = list_predecessor_ids(state, awaited_ids)
    return [
        job
        for job in state.jobs
        if job.job_id in predecessor_ids
        or (
            job.phase in ("queued", "running")
            and job_id not in (job.job_id, *list_predecessor_ids(state, job.awaited_job_ids))
        )
    ]


def list_competing_ids(state: ServiceState, paused_id: str) -> list[str]:
    """Return the jobs that were submitted or resumed without the reservation of the paused job.

    The audit log has the record's order. Without an entry for the pause, every other job counts.
    """
    job_ids = {job.job_id: None for job in state.jobs}
    admitted_ids: dict[str, None] = {}
    for entry in reversed(state.audit_log):
        if (entry.action, entry.target) == ("pause", paused_id):
            job_ids = dict.fromkeys(reversed(admitted_ids))
            break
        if entry.action in ("submit", "resume"):
            admitted_ids[entry.target] = None
    successor_ids = list_successor_ids(state, paused_id)
    return [job_id for job_id in job_ids if job_id != paused_id and job_id not in successor_ids]
