"""The first record that a leader writes to a new or restored cluster, or to one of an earlier release."""

import contextlib
import secrets

from msgspec.structs import replace

from fedlap.aggregation.privacy.bounds import compute_cost_limits
from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import (
    JobRecord,
    ServiceState,
    interrupt_job,
    list_source_versions,
)
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.job import FORMAT_VERSION

_CONTROLLER = (
    "the upgrade, because a job of format {format_version} no longer runs; "
    "continue it with `fedlap job submit JOB_FILE --from {job_id}`"
)


async def complete_job_records(state: ServiceState, blobs: LocalBlobs) -> ServiceState:
    """Derive source_versions, is_interrupted and the jobs' evidence, which releases until 0.5.0 lacked.

    Also replace their privacy statements, which can have bounds that nothing enforced.
    The result follows from durable data alone, so it needs no record of its own.
    """
    if state.earlier_history is None and state.has_restore():
        state = replace(state, earlier_history="restored")
    elif state.earlier_history is None:
        state = replace(state, earlier_history="complete" if state.cluster_id or state.jobs else "none")
    old_ids = {job.job_id for job in state.jobs if job.source_versions is None}
    if not old_ids:
        return state
    jobs = [await _load_source_versions(job, blobs) if job.job_id in old_ids else job for job in state.jobs]
    # A restore logged no cancellation, and an upgrade logged it as the service's.
    released_ids = {
        entry.target
        for entry in state.audit_log
        if entry.action == "cancel" and entry.actor.role != "service"
    }
    continued_ids = {job.origin_id for job in jobs if job.has_ended and job.active_unix_seconds is not None}

    def mark_interruption(job: JobRecord) -> JobRecord:
        if job.job_id not in old_ids or (job.phase, job.spec.kind) != ("cancelled", "training"):
            return job
        has_no_subject = job.controller is None or job.controller.startswith("the upgrade, because")
        is_released = job.job_id in released_ids or job.job_id in continued_ids
        return replace(job, is_interrupted=has_no_subject and not is_released)

    completed_jobs = (job for job in jobs if job.job_id in old_ids and job.source_versions is not None)
    evidence = (job.create_evidence() for job in completed_jobs if job.has_ended)
    return replace(
        state,
        jobs=tuple(map(mark_interruption, jobs)),
        ended_job_evidence=state.ended_job_evidence.append(*evidence),
    )


async def _load_source_versions(job: JobRecord, blobs: LocalBlobs) -> JobRecord:
    """An unreadable descriptor must not stop the leader. The next leader tries again."""
    with contextlib.suppress(FedlapError):
        descriptor = await blobs.load_descriptor(job)
        return replace(
            job,
            source_versions=list_source_versions(descriptor),
            privacy=describe_privacy(descriptor),
            cost_limits=compute_cost_limits(descriptor.guarantee) if descriptor.guarantee else None,
        )
    return job


async def upgrade_state(store: StateStore, blobs: LocalBlobs) -> None:
    """Give the cluster its id, cancel the jobs of earlier formats, and correct their privacy statements."""
    await store.update_state(lambda state: state)  # This logs the audit entry of a restore.
    if store.state.job_format_version == FORMAT_VERSION:
        return
    entries = await blobs.load_descriptors(store.state.jobs)

    def apply_upgrade(state: ServiceState) -> ServiceState:
        for descriptor in (item for _, item in entries if item.is_retired):
            job = replace(state.get_job(descriptor.job_id), privacy=describe_privacy(descriptor))
            controller = _CONTROLLER.format(format_version=descriptor.format_version, job_id=job.job_id)
            state = state.replace_job(job if job.has_ended else interrupt_job(job, controller))
        cluster_id = state.cluster_id or secrets.token_hex(8)
        return replace(state, cluster_id=cluster_id, job_format_version=FORMAT_VERSION)

    await store.update_state(apply_upgrade)
