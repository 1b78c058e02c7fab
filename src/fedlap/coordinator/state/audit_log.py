"""Derives audit entries from a transition, so that no change of state can omit its entry. No I/O."""

from collections.abc import Iterator

from msgspec.structs import replace

from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol.accountability import Actor, AuditAction, AuditEntry
from fedlap.runtime.audit_log import Change, iterate_revocation_changes


def record_changes(old: ServiceState, new: ServiceState, actor: Actor, unix_seconds: float) -> ServiceState:
    """Return `new` with one entry per audited difference from `old`."""
    entries = [AuditEntry(unix_seconds, actor, *change) for change in _iterate_changes(old, new)]
    return replace(new, audit_log=new.audit_log.append(*entries)) if entries else new


def _iterate_changes(old: ServiceState, new: ServiceState) -> Iterator[Change]:
    old_jobs = {job.job_id: job for job in old.jobs}
    for job in new.jobs:
        if job.job_id not in old_jobs:
            yield "submit", job.job_id, f"descriptor {job.descriptor_digest}"
        elif action := _find_job_action(old_jobs[job.job_id], job):
            cause = job.divergence_reason or job.failure
            reason = f": {cause}" if cause else ""
            yield action, job.job_id, f"at version {job.latest_version}{reason}"
    new_ids = {job.job_id for job in new.jobs}
    for job in old.jobs:
        if job.job_id not in new_ids:
            yield "expire", job.job_id, f"at version {job.latest_version}, because of retained_job_count"
    yield from iterate_revocation_changes("revoke", new.revocations, len(old.revocations))
    for node_id in sorted(set(old.draining_node_ids) ^ set(new.draining_node_ids)):
        yield "drain" if node_id in new.draining_node_ids else "undrain", node_id, ""
    if new.cdn and new.cdn != old.cdn:
        key_status = "same key" if old.cdn and old.cdn.key == new.cdn.key else "new key"
        yield "cdn", new.cdn.url, f"{key_status}, lifetime {new.cdn.lifetime_seconds} s"
    elif old.cdn and not new.cdn:
        yield "cdn", old.cdn.url, "disabled"


def _find_job_action(old: JobRecord, new: JobRecord) -> AuditAction | None:
    if old.phase == new.phase:
        return None
    if new.phase == "cancelled":
        return "cancel"
    if new.phase == "paused":
        return "pause"
    return "resume" if old.phase == "paused" else None
