"""The first record that a leader writes to a new or restored cluster, or to one of an earlier release."""

import secrets

from msgspec.structs import replace

from fedlap.aggregation.planning import describe_privacy, may_omit_key_custody
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import ServiceState, control_job
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.encoding import compute_digest, encode_message

_CONTROLLER = (
    "the upgrade, because a job of format {format_version} no longer runs; "
    "continue it with `fedlap job submit --from {job_id}`"
)


async def upgrade_state(store: StateStore, blobs: LocalBlobs) -> None:
    """Give the cluster its id, cancel the jobs of earlier formats, and correct their privacy statements."""
    await store.update_state(lambda state: state)  # This logs the audit entry of a restore.
    cluster_id = store.state.cluster_id
    entries = await blobs.load_descriptors(
        job
        for job in store.state.jobs
        if not job.has_ended
        or (job.spec.secure_aggregation and (not cluster_id or may_omit_key_custody(job.privacy)))
    )

    def apply_upgrade(state: ServiceState) -> ServiceState:
        for descriptor in (item for _, item in entries if item.is_retired):
            job = state.get_job(descriptor.job_id)
            if descriptor.has_unaccounted_masking:
                job = replace(job, privacy=describe_privacy(descriptor))
            controller = _CONTROLLER.format(format_version=descriptor.format_version, job_id=job.job_id)
            state = state.replace_job(
                job if job.has_ended else control_job(job, "cancel", controller=controller)
            )
        return replace(state, cluster_id=cluster_id or _create_cluster_id(state))

    await store.update_state(apply_upgrade)


def _create_cluster_id(state: ServiceState) -> str:
    """Derive it from the first submission, so that a backup from before release 0.3.0 gets the same one.

    A restored cluster finds the keys of its dropped jobs by that id. Release 0.1.0 has no audit log.
    """
    submissions = [(item.unix_seconds, item.detail) for item in state.audit_log if item.action == "submit"]
    submissions += [(job.submitted_unix_seconds, job.descriptor_digest) for job in state.jobs]
    return compute_digest(encode_message(submissions[0]))[:16] if submissions else secrets.token_hex(8)
