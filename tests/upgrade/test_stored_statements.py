"""A leader corrects the privacy statements that release 0.3.0 stored for jobs of 0.2.0."""

from msgspec.structs import replace

from fedlap.aggregation.planning import BLANK_KEY, UNRECORDED_KEYS_WARNING, add_masking, describe_privacy
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.coordinator.upgrade import upgrade_state
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.log import BlobLog
from fedlap.protocol.privacy import PrivacyPolicy
from tests.coordinator.jobs import create_job
from tests.replication.test_service import find_leader, run_services


async def test_statement_is_corrected_in_a_cluster_that_has_an_id(tmp_path):
    descriptor, job = create_job(clients_per_round=100)
    descriptor = replace(add_masking(descriptor, PrivacyPolicy(), BLANK_KEY), format_version=2)
    statement = describe_privacy(descriptor)
    async with run_services(tmp_path, 1) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(encode_message(descriptor))
        job = replace(
            job,
            spec=replace(job.spec, secure_aggregation=True),
            phase="cancelled",
            privacy=statement.replace(f" {UNRECORDED_KEYS_WARNING}", ""),
            descriptor_digest=digest,
            manifest_digests=BlobLog([digest]),
            permanent_blobs=BlobLog([digest]),
        )
        assert job.privacy != statement
        blobs = LocalBlobs(leader)
        store = StateStore(leadership, blobs, ServiceState())
        await store.update_state(lambda state: replace(state, jobs=(job,), cluster_id="cluster"))

        await upgrade_state(store, blobs)
        assert (store.state.cluster_id, store.state.jobs) == ("cluster", (replace(job, privacy=statement),))
