"""The update of a backup from a coordinator that has lost its index blob of the ended and queued jobs."""

from dataclasses import replace as replace_fields

from msgspec.structs import replace

from fedlap.coordinator.state.salvage import LOST_OTHER_JOBS, Salvage
from fedlap.coordinator.state.service_state import JobRecord, ServiceState


def add_saved_jobs(source: Salvage, saved: ServiceState) -> Salvage:
    """Return `source` with the jobs of the backup's state `saved` that only the lost index blob held.

    `source` is returned unchanged if it has any other service loss, or if `saved` has no job.
    """
    if source.service_losses != [LOST_OTHER_JOBS] or not saved.jobs:
        return source
    state, ended_ids = source.state, set(source.state.ended_job_ids)
    last_versions = {item.job_id: item.latest_version for item in state.ended_job_evidence}
    jobs, losses = dict[str, JobRecord](), list[str]()
    for old in saved.jobs:
        if (job := state.find_job(old.job_id)) is not None:
            jobs[job.job_id] = job
        elif old.job_id in ended_ids:
            if last_versions.get(old.job_id, 0) > old.latest_version:
                loss = f"ends at version {old.latest_version}"
                old = replace(old, losses=tuple(dict.fromkeys([*old.losses, loss])))
            jobs[old.job_id] = old
            losses += (f"{old.job_id} {loss}" for loss in old.losses)
        elif old.is_restored and not old.create_evidence().may_have_run:
            # The job is still queued in the source, and has ended only in the backup.
            jobs[old.job_id] = old
            state = replace(
                state,
                ended_job_ids=state.ended_job_ids.append(old.job_id),
                ended_job_evidence=state.ended_job_evidence.append(old.create_evidence()),
            )
    jobs |= {job.job_id: job for job in state.jobs}
    # A backup with LOST_OTHER_JOBS does not show which of its absent jobs had expired.
    known_ids = () if LOST_OTHER_JOBS in saved.backup_losses else saved.ended_job_ids
    expired_ids = {key for key in known_ids if _describe_omission(key) not in saved.backup_losses}
    losses += map(_describe_omission, sorted(ended_ids - jobs.keys() - expired_ids))
    return replace_fields(
        source,
        state=replace(state, jobs=tuple(jobs.values())),
        service_losses=[],
        job_losses=[
            "only the ended and queued jobs that were saved before are kept",
            *losses,
            *source.job_losses,
        ],
    )


def _describe_omission(job_id: str) -> str:
    return f"{job_id} is left out"
