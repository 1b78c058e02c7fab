"""The first record that a leader writes to a new or restored cluster, or to one of an earlier release."""

import secrets

from msgspec.structs import replace

from fedlap.aggregation.planning import describe_privacy
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import ServiceState, control_job
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.job import JobDescriptor

_CONTROLLER = "the upgrade from 0.2.0; continue it with `fedlap job submit --from`"


async def upgrade_state(store: StateStore, blobs: LocalBlobs) -> None:
    """Give the cluster its id, end the masked jobs of 0.2.0, and correct their privacy statements."""
    await store.update_state(lambda state: state)  # This logs the audit entry of a restore.
    if store.state.cluster_id:
        return
    descriptors = [
        decode_message(await blobs.read_blob(job.descriptor_digest), JobDescriptor)
        for job in store.state.jobs
        if job.spec.secure_aggregation
    ]

    def apply_upgrade(state: ServiceState) -> ServiceState:
        for descriptor in (item for item in descriptors if item.is_retired):
            job = replace(state.get_job(descriptor.job_id), privacy=describe_privacy(descriptor))
            state = state.replace_job(job if job.has_ended else control_job(job, "cancel", None, _CONTROLLER))
        return replace(state, cluster_id=secrets.token_hex(8))

    await store.update_state(apply_upgrade)
