"""A leader corrects the privacy statements that earlier releases stored."""

import json
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from fedlap.aggregation.sizing.planning import (
    BLANK_KEY,
    UNRECORDED_KEYS_WARNING,
    add_masking,
    describe_guarantee,
    describe_privacy,
)
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.coordinator.upgrade import complete_job_records, upgrade_state
from fedlap.operations.exports.export_statements import verify_statement
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.log import BlobLog
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.privacy import PrivacyPolicy
from tests.coordinator.jobs import create_unplanned_job
from tests.replication.test_service import find_leader, run_services


@pytest.mark.parametrize(
    ("format_version", "origin", "has_epsilon"),
    [(2, None, False), (3, None, True), (3, "first@1", False), (4, None, True), (4, "first@1", False)],
)
async def test_upgrade_keeps_an_epsilon_only_for_a_job_that_had_no_origin(
    tmp_path, format_version, origin, has_epsilon
):
    descriptor, job = create_unplanned_job(clients_per_round=100)
    descriptor = add_masking(descriptor, PrivacyPolicy(), BLANK_KEY)
    descriptor = replace(descriptor, format_version=format_version, origin=origin)
    statement, scope = (
        describe_privacy(descriptor),
        ", together with the jobs that it continues" * bool(origin),
    )
    assert ("epsilon" in statement) == has_epsilon
    noise = f"Noise multiplier {descriptor.masking.noise_multiplier:.3g}."
    stored_statement = statement.replace(f" {UNRECORDED_KEYS_WARNING}", "").replace(
        describe_guarantee(descriptor),
        f"Differential privacy per client: epsilon 8, delta 1e-06{scope}. {noise}",
    )
    content = json.loads(encode_message(descriptor))
    content["masking"]["guarantee"]["max_client_rounds"] = 2  # Only format 2 reads it.
    verify_statement(ManifestChain(encode_message(content)), stored_statement, is_signed=True)
    async with run_services(tmp_path, 1) as services:
        leader, leadership = await find_leader(services)
        digest = leader.blobs.write_blob(encode_message(descriptor))
        job = replace(
            job,
            phase="cancelled",
            privacy=stored_statement,
            descriptor_digest=digest,
            manifest_digests=BlobLog([digest]),
            permanent_blobs=BlobLog([digest]),
        )
        assert "epsilon" in job.privacy
        blobs = LocalBlobs(leader)
        store = StateStore(leadership, blobs, ServiceState())
        await store.update_state(lambda state: replace(state, jobs=(job,), cluster_id="cluster"))

        await upgrade_state(store, blobs)
        assert (store.state.cluster_id, store.state.jobs) == ("cluster", (replace(job, privacy=statement),))


@pytest.mark.parametrize("origin", [None, "first@1"])
def test_export_of_0_5_0_verifies_and_loses_the_bounds_that_nothing_enforced(origin):
    descriptor, _ = create_unplanned_job(clients_per_round=100, periods=("2027-01",))
    descriptor = add_masking(descriptor, PrivacyPolicy(budget_period="month"), BLANK_KEY)
    guarantee = replace(descriptor.guarantee, cumulative_epsilon=12.2, total_epsilon=msgspec.UNSET)
    descriptor = replace(descriptor, origin=origin, masking=replace(descriptor.masking, guarantee=guarantee))
    statement, scope = (
        describe_privacy(descriptor),
        ", together with the jobs that it continues" * bool(origin),
    )
    stored_statement = statement.replace("Under the policy at its submission, a", "A").replace(
        describe_guarantee(descriptor),
        "Differential privacy per client and month, for its chats of 2027-01: epsilon 8, delta 1e-06"
        f"{scope}. Over all periods, in all jobs up to this one, a client's epsilon is at most 12.2. "
        f"Noise multiplier {descriptor.masking.noise_multiplier:.3g}.",
    )
    chain = ManifestChain(encode_message(descriptor))

    verify_statement(chain, stored_statement, is_signed=True)
    with pytest.raises(IntegrityError):
        verify_statement(chain, stored_statement.replace("12.2", "12.1"), is_signed=True)
    assert "12.2" not in statement and ("epsilon 8, delta" in statement) == (origin is None)


async def test_leader_corrects_the_statement_of_a_job_of_0_5_0():
    descriptor, job = create_unplanned_job(clients_per_round=100, periods=("2027-01",))
    descriptor = add_masking(descriptor, PrivacyPolicy(budget_period="month"), BLANK_KEY)
    guarantee = replace(descriptor.guarantee, cumulative_epsilon=12.2, total_epsilon=msgspec.UNSET)
    descriptor = replace(descriptor, masking=replace(descriptor.masking, guarantee=guarantee))
    job = replace(job, privacy="a client's epsilon is at most 12.2", source_versions=None)
    blobs = SimpleNamespace(load_descriptor=mock.AsyncMock(return_value=descriptor))

    (job,) = (await complete_job_records(ServiceState(jobs=(job,)), blobs)).jobs
    assert "epsilon 8, delta 1e-06. No bound over all periods is known." in job.privacy
