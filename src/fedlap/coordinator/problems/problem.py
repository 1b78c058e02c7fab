"""One finding of `cluster status` and of the dashboard."""

import msgspec


class Problem(msgspec.Struct, frozen=True):
    code: str
    node_id: str | None
    """None if it concerns the whole cluster or a job."""
    message: str
    fix: str
    job_id: str | None = None


def halts_job(problem: Problem, job_id: str) -> bool:
    """Return whether `problem` rules out any commit. An overdue job may still commit by itself."""
    return problem.node_id is None and problem.job_id in (None, job_id) and problem.code != "job_overdue"
