"""What remains of ended jobs without their damaged blobs.

A replica accepts no record with a blob that it cannot obtain, so the state must not reference one.
"""

from collections.abc import Set

from msgspec.structs import replace

from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.log import BlobLog, Log
from fedlap.protocol.manifest import Manifest
from fedlap.protocol.statistics import JobQuality
from fedlap.storage.blobs import BlobStore


def remove_damaged_blobs(
    state: ServiceState, damaged_blobs: Set[str], store: BlobStore
) -> tuple[ServiceState, list[str]]:
    """Return the remaining state, and a description of each job's loss. `store` has the intact blobs."""
    jobs, losses = [], []
    for job in state.jobs:
        if job.descriptor_digest in damaged_blobs or job.manifest_digests[0] in damaged_blobs:
            losses.append(f"{job.job_id} is left out")
            continue
        job_losses = []
        if versions := [
            index for index, digest in enumerate(job.manifest_digests) if digest in damaged_blobs
        ]:
            job = _truncate_job(job, versions[0] - 1)
            job_losses.append(f"ends at version {job.latest_version}")
        if lost_blobs := {digest for digest in job.permanent_blobs if digest in damaged_blobs}:
            job_losses.append(f"lacks {_describe_blobs(job, lost_blobs, store)}")
            intact_blobs = (digest for digest in job.permanent_blobs if digest not in lost_blobs)
            job = replace(job, permanent_blobs=BlobLog(intact_blobs))
        losses += (f"{job.job_id} {loss}" for loss in job_losses)
        jobs.append(replace(job, losses=tuple(dict.fromkeys([*job.losses, *job_losses]))))
    return replace(state, jobs=tuple(jobs)), losses


def _truncate_job(job: JobRecord, version: int) -> JobRecord:
    return replace(
        job,
        manifest_digests=BlobLog(job.manifest_digests[: version + 1]),
        history=Log(summary for summary in job.history if summary.round <= version),
        quality=JobQuality(),
        phase="cancelled",
        is_restored=True,
    )


def _describe_blobs(job: JobRecord, digests: Set[str], store: BlobStore) -> str:
    names = dict.fromkeys(digests, "a file of its model")
    for manifest in (decode_message(store.read_blob(digest), Manifest) for digest in job.manifest_digests):
        if manifest.change:
            for digest in digests & {manifest.change.patch, manifest.change.snapshot or ""}:
                names[digest] = f"a patch of version {manifest.version}"
        for digest in digests & {manifest.contributors_digest or ""}:
            names[digest] = f"the contributor list of version {manifest.version}"
    return ", ".join(sorted(set(names.values())))
