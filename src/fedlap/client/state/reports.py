"""What a client says about its job in a check-in. These queries change nothing."""

import math

from fedlap.client.interfaces import InactiveJob
from fedlap.client.state import operations as ops
from fedlap.client.state.job import JobState
from fedlap.protocol.device_messages import CheckIn, CheckInReply, JobRefusal


def _find_refusal(job: JobState, is_participating: bool, now: float) -> JobRefusal | None:
    reason = job.privacy.violation if job.is_announced else None
    if reason is None and (exhaustion := job.privacy.find_exhaustion()):
        # A refusal ends the invitation, so it waits for the last update's commit: its aggregator may fail.
        # A later round may never commit without this client, so the refusal does not wait for that.
        # Without another round, the client may see the job's end.
        unaffordable_rounds = [item for item in job.assignments.by_round if not job.privacy.can_afford(item)]
        has_work = job.has_uncommitted_updates(min(unaffordable_rounds, default=0))
        is_due = not is_participating or (unaffordable_rounds and not (has_work or job.find_assignment(now)))
        reason = exhaustion if is_due else None
    if not reason:
        return job.compute.load_error
    return JobRefusal("no_credential" if job.privacy.lacks_credential else "policy", reason)


def create_check_in(job: JobState, is_invited: bool, snapshot: ops.Snapshot) -> CheckIn:
    chain, pacer, refusal = job.chain, job.pacer, _find_refusal(job, is_invited, snapshot.now)
    missing_bytes = job.count_pending_bytes(snapshot) if chain.manifests else None
    pending_bytes = missing_bytes if job.compute.example_count else None
    return CheckIn(
        job_id=chain.descriptor.job_id,
        manifest_version=chain.latest_version,
        pending_bytes=pending_bytes,
        loading_bytes=None if job.compute.example_count else missing_bytes,
        is_available=refusal is None and job.compute.example_count != 0,
        has_examples=job.compute.example_count != 0,
        refusal=refusal,
        is_credential_refused=job.credential_retry_at > -math.inf,
        is_invited=is_invited,
        contributed_rounds=job.contributed_rounds,
        budget=job.privacy.create_report(),
        pace=pacer.pace,
        finished_pace=pacer.finished_pace,
        upload_bytes_per_second=pacer.upload_rate.bytes_per_second,
        download_bytes_per_second=pacer.download_rate.bytes_per_second,
    )


def describe_inactive_job(job: JobState, snapshot: ops.Snapshot, enrolment_digest: str) -> InactiveJob:
    is_declined = job.privacy.violation or create_check_in(job, False, snapshot).is_job_declined
    return InactiveJob(
        job.chain.descriptor.job_id,
        job.chain.descriptor_digest,
        job.sync.list_retained_blobs(snapshot.blob_digests),
        job.sync.stale_blocks,
        job.contributed_rounds,
        snapshot.unix_time if is_declined else None,
        job.list_unanswered_rounds(),
        enrolment_digest,
    )


def describe_uninstalled_job(job: JobState | None) -> InactiveJob | None:
    if job is None or job.sync.installed_version >= 0 or job.privacy.violation:
        return None
    return InactiveJob(job.chain.descriptor.job_id, job.chain.descriptor_digest, job.sync.list_base_blobs())


def has_urgent_report(job: JobState, request: CheckIn, reply: CheckInReply, snapshot: ops.Snapshot) -> bool:
    """Return whether the leader may be waiting for something that the held `request` lacks."""
    example_count, pacer = job.compute.example_count, job.pacer
    change = job.chain.manifests[-1].change if job.chain.manifests else None
    was_catching_up = (request.pending_bytes or 0) > (change.patch_size_bytes if change else 0)
    is_idle = job.sync.is_idle and not job.assignments.by_round
    # Cancelling a request costs a TLS handshake. A leader that has the fleet's rates waits for no newcomer's.
    is_unplanned, has_upload_rate = reply.fleet_rates is None, pacer.upload_rate.bytes_per_second is not None
    return (
        (request.is_available and (example_count == 0 or bool(_find_refusal(job, True, snapshot.now))))
        or (request.pending_bytes is None and bool(example_count))
        or (is_unplanned and request.pace is None and pacer.pace is not None)
        or (is_unplanned and request.upload_bytes_per_second is None and has_upload_rate)
        or (was_catching_up and is_idle and job.count_pending_bytes(snapshot) == 0)
    )
