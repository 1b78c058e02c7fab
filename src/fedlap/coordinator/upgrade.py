"""The first record that a leader writes to a new or restored cluster, or to one of an earlier release."""

import secrets

from msgspec.structs import replace

from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import ServiceState, control_job
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.job import FORMAT_VERSION

_CONTROLLER = (
    "the upgrade, because a job of format {format_version} no longer runs; "
    "continue it with `fedlap job submit --from {job_id}`"
)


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
            state = state.replace_job(
                job if job.has_ended else control_job(job, "cancel", controller=controller)
            )
        cluster_id = state.cluster_id or secrets.token_hex(8)
        return replace(state, cluster_id=cluster_id, job_format_version=FORMAT_VERSION)

    await store.update_state(apply_upgrade)
