"""The unended jobs that a client has left for another. See journal/job-sessions.md."""

from collections.abc import Container, Iterable

from msgspec.structs import replace

from fedlap.client.interfaces import InactiveJob
from fedlap.protocol.device_messages import MAX_OTHER_JOB_COUNT, CheckIn

# Older jobs keep only their descriptor, their manifests and their uncommitted updates.
_MAX_STORED_MODEL_COUNT = 2


def _drop_model(job: InactiveJob) -> InactiveJob:
    return replace(job, blob_digests=frozenset())


class InactiveJobs:
    def __init__(self, jobs: Iterable[InactiveJob] = ()) -> None:
        self.jobs = tuple(jobs)
        """The most recent first."""

    def __contains__(self, job_id: object) -> bool:
        return any(job.job_id == job_id for job in self.jobs)

    def add_job(self, job: InactiveJob) -> None:
        self.pop_job(job.job_id)
        jobs = (job, *self.jobs)[:MAX_OTHER_JOB_COUNT]
        self.jobs = (*jobs[:_MAX_STORED_MODEL_COUNT], *map(_drop_model, jobs[_MAX_STORED_MODEL_COUNT:]))

    def pop_job(self, job_id: str) -> InactiveJob | None:
        match = next((job for job in self.jobs if job.job_id == job_id), None)
        self.jobs = tuple(job for job in self.jobs if job is not match)
        return match

    def mark_block_stale(self, job_id: str, block: int) -> None:
        self.jobs = tuple(
            replace(job, stale_blocks=job.stale_blocks | {block}) if job.job_id == job_id else job
            for job in self.jobs
        )

    def retain_jobs(self, job_ids: Container[str]) -> None:
        self.jobs = tuple(job for job in self.jobs if job.job_id in job_ids)

    def drop_models(self) -> None:
        self.jobs = tuple(map(_drop_model, self.jobs))

    def list_blob_digests(self) -> set[str]:
        return {digest for job in self.jobs for digest in (job.descriptor_digest, *job.blob_digests)}

    def complete_check_in(self, check_in: CheckIn, unix_time: float, enrolment_digest: str) -> CheckIn:
        jobs = [job for job in self.jobs if job.job_id != check_in.job_id]
        return replace(
            check_in,
            declined_job_ids=tuple(
                job.job_id for job in jobs if job.is_declined(unix_time, enrolment_digest)
            ),
            other_job_rounds={job.job_id: job.contributed_rounds for job in jobs},
        )
