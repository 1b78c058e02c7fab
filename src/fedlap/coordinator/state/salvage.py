"""What remains of a record's state without the index blobs that have no intact copy.

A segment names only its predecessor, so a log keeps the entries after its last lost segment.
Only a backup or a restore may use the result. A leader must not commit it: the replicas would delete the
blobs that it omits, although a lost index blob can return from an unreadable disk or from a backup.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from fedlap.coordinator.state.encoding import StateCodec, decode_other_jobs_digest
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import FedlapError, IntegrityError, NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.log import BlobLog, IndexBlob, Log
from fedlap.protocol.manifest import Manifest
from fedlap.runtime.audit_log import clear_revocation_ranges

LOST_OTHER_JOBS = "the ended and queued jobs are left out"
_EMPTY_INDEX = encode_message(IndexBlob(content=()))
_SERVICE_LOG_NAMES = {
    "ended_job_ids": "the list of ended jobs",
    "ended_job_evidence": "the list of the ended jobs' privacy settings",
    "revocations": "the list of revocations",
    "audit_log": "the audit log",
    "commands": "the list of idempotency keys",
}

BlobReader = Callable[[str], Awaitable[bytes]]


@dataclass
class Salvage:
    state: ServiceState = field(default_factory=ServiceState)
    """It references no lost index blob, but may have segments that no store has."""
    errors: dict[str, FedlapError] = field(default_factory=dict)
    """By the digest of each lost index blob."""
    job_losses: list[str] = field(default_factory=list)
    """What an update of a backup may lack, if it drops nothing that is saved: mostly jobs' statistics."""
    service_losses: list[str] = field(default_factory=list)
    """Whole jobs, and entries of the service's own logs."""

    @property
    def losses(self) -> list[str]:
        return self.service_losses + self.job_losses


async def salvage_state(payload: bytes | None, read_blob: BlobReader) -> Salvage:
    salvage = Salvage()

    async def read_index(digest: str) -> bytes:
        try:
            return await read_blob(digest)
        except (IntegrityError, NotFoundError) as error:
            salvage.errors[digest] = error
            return _EMPTY_INDEX

    salvage.state = await StateCodec(read_index).decode_state(payload)
    if payload and salvage.errors:
        if decode_other_jobs_digest(payload) in salvage.errors:
            salvage.service_losses.append(LOST_OTHER_JOBS)
        _truncate_service_logs(salvage)
        for job in salvage.state.jobs:
            try:
                salvage.state = salvage.state.replace_job(await _repair_job(salvage, job, read_blob))
            except (IntegrityError, NotFoundError):
                salvage.service_losses.append(f"{job.job_id} is left out")
                jobs = tuple(item for item in salvage.state.jobs if item is not job)
                salvage.state = replace(salvage.state, jobs=jobs)
        if salvage.service_losses:  # No cumulative epsilon may rest on the remaining jobs.
            salvage.state = replace(salvage.state, earlier_history="restored")
    return salvage


def _has_lost_segment(salvage: Salvage, log: Log[Any]) -> bool:
    segment = log.head
    while segment is not None and segment.digest not in salvage.errors:
        segment = segment.previous
    return segment is not None


def _truncate_service_logs(salvage: Salvage) -> None:
    has_lost_revocations = _has_lost_segment(salvage, salvage.state.revocations)
    for name, description in _SERVICE_LOG_NAMES.items():
        if _has_lost_segment(salvage, log := getattr(salvage.state, name)):
            salvage.service_losses.append(f"{description} lacks all but its last {len(log)} entries")
            salvage.state = replace(salvage.state, **{name: Log(log)})
    if has_lost_revocations and any(entry.revocation_range for entry in salvage.state.audit_log):
        salvage.service_losses.append("the audit log lacks the targets of bulk revocations")
        audit_log = Log(clear_revocation_ranges(salvage.state.audit_log))
        salvage.state = replace(salvage.state, audit_log=audit_log)
    state, listed_ids = salvage.state, set(salvage.state.ended_job_ids)
    if unlisted_ids := [job.job_id for job in state.jobs if job.has_ended and job.job_id not in listed_ids]:
        salvage.state = replace(state, ended_job_ids=Log([*unlisted_ids, *state.ended_job_ids]))


async def _repair_job(salvage: Salvage, job: JobRecord, read_blob: BlobReader) -> JobRecord:
    """Both logs of digests follow from the manifests, each of which names its parent."""
    if _has_lost_segment(salvage, job.manifest_digests) or _has_lost_segment(salvage, job.permanent_blobs):
        manifests, digest = dict[str, Manifest](), job.manifest_digests[-1]
        while digest != job.descriptor_digest:
            manifests[digest] = decode_message(await read_blob(digest), Manifest)
            digest = manifests[digest].parent
        descriptor = decode_message(await read_blob(digest), JobDescriptor)
        blobs = [digest, *_list_content_blobs(descriptor, list(reversed(manifests.values())))]
        job = replace(job, manifest_digests=BlobLog(reversed(manifests)), permanent_blobs=BlobLog(blobs))
    if _has_lost_segment(salvage, job.history):
        loss = f"lacks the statistics of rounds 1 to {job.history[0].round - 1}"
        salvage.job_losses.append(f"{job.job_id} {loss}")
        job = replace(job, history=Log(job.history), losses=(*job.losses, loss))
    return job


def _list_content_blobs(descriptor: JobDescriptor, manifests: list[Manifest]) -> list[str]:
    assets = (asset.digest for asset in descriptor.layout.stored_assets)
    digests = list(dict.fromkeys([*manifests[0].blocks, *assets]))
    digests += descriptor.comparison.baseline_blocks if descriptor.comparison else ()
    for manifest in manifests:
        change = manifest.change
        digests += change.list_permanent_blobs() if change else filter(None, [manifest.contributors_digest])
    return digests
