"""Running servers name a shortage of privacy budget, and keep the fleet's sample through restarts."""

import shutil

import pytest
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_job_cost
from fedlap.aggregator.check_in.sample_file import SampleFile
from fedlap.aggregator.server import run_aggregator
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.job_control.jobs import validate_continuation
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.eligibility import AttributeRange
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_clients, run_servers, run_tasks, wait_for_phase, wait_for_status
from tests.support.cluster import wait_until
from tests.support.threads import join_thread_calls
from tests.support.trainer import TinyTrainer, submit_tiny_job

SPEC = JobSpec(rounds=6, clients_per_round=2, local_steps=2, privacy_epsilon=8.0)


def run_client_pair(directory, first_index=0):
    return run_clients(directory, [TinyTrainer(), TinyTrainer()], first_index)


async def load_descriptor(operator, directory, job_id):
    blobs = BlobStore(directory / "descriptors", is_durable=False)
    digest = (await operator.get_job(job_id)).descriptor_digest
    await operator.download_blob(digest, blobs)
    return decode_message(blobs.read_blob(digest), JobDescriptor)


async def test_a_job_without_budget_says_so_after_a_wipe_and_its_remedy_finishes_the_training(tmp_path):
    spec = replace(SPEC, rounds=12, privacy_epsilon=4.0, fleet_size=40)
    (path := tmp_path / "job.toml").write_text(
        "rounds = 6\nclients_per_round = 2\nprivacy_epsilon = 8\nfleet_size = 2\n"
    )

    async def wait_for_remedy():
        return await wait_for_status(operator, "first", lambda status: "real fleet_size" in status.reason)

    async with run_servers(tmp_path) as operator:
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", spec, "first")
            assert (await wait_for_remedy()).reason_code == "below_min_updates"
        for index in range(2):
            shutil.rmtree(tmp_path / f"client-{index}")
        async with run_client_pair(tmp_path):
            await wait_for_status(operator, "first", lambda status: "key holders' count" in str(status))
            await wait_for_remedy()
            await operator.control_job("first", "cancel")
            validated = await validate_continuation(operator, path, "first")
            await operator.submit_job(
                JobSubmission("second", replace(SPEC, fleet_size=2), origin=VersionReference("first", 1))
            )
            await wait_for_phase(operator, "second", "finished")
        assert validated.guarantee == (await load_descriptor(operator, tmp_path, "second")).guarantee


async def test_round_1_waits_although_wiped_clients_report_a_full_budget(tmp_path, monkeypatch):
    get_policy = KeyHolderClient.get_policy

    async def count_absent_clients(self):
        return replace(await get_policy(self), enrolled_count=10)

    def has_opened_or_waits(status):
        return status.open_rounds or "none is spent yet" in status.reason

    async with run_servers(tmp_path, policy=PrivacyPolicy(min_sum_size=2, max_epsilon=8.0)) as operator:
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", SPEC, "first")
            await wait_for_phase(operator, "first", "finished")
        for index in range(2):
            shutil.rmtree(tmp_path / f"client-{index}")
        monkeypatch.setattr(KeyHolderClient, "get_policy", count_absent_clients)
        await submit_tiny_job(operator, tmp_path / "model", SPEC, "second")
        async with run_clients(tmp_path, [TinyTrainer() for _ in range(3)]):
            assert not (await wait_for_status(operator, "second", has_opened_or_waits)).open_rounds


async def test_a_job_with_eligibility_is_not_planned_before_an_aggregator_has_sent_its_sample(tmp_path):
    spec = replace(SPEC, eligibility={"release": AttributeRange("0")})
    async with join_thread_calls(), run_servers(tmp_path) as operator, run_client_pair(tmp_path):
        await submit_tiny_job(operator, tmp_path / "model", spec, "first")
        await wait_for_status(operator, "first", lambda status: status.latest_version)
    servers = [
        run_coordinator(get_node_directory(tmp_path, "coordinator-1")),
        run_key_holder(get_node_directory(tmp_path, "key-holder-1")),
    ]
    profile = create_access_profile(tmp_path, "operator", "operator")
    async with run_tasks(servers), OperatorClient(profile, retry_seconds=120) as operator:
        await submit_tiny_job(operator, tmp_path / "model", replace(spec, fleet_size=2), "second")
        async with OperatorClient(profile, retry_seconds=0) as client:
            with pytest.raises(UnavailableError, match="no aggregator has told the leader"):
                await submit_tiny_job(client, tmp_path / "model", spec, "third")
        async with run_tasks([run_aggregator(get_node_directory(tmp_path, "aggregator-1"))]):
            await submit_tiny_job(operator, tmp_path / "model", spec, "third")


async def test_offline_clients_and_their_budgets_outlast_a_restart_of_every_server(tmp_path):
    """The key holder loses its data, so only the clients' reports show what they have paid."""

    async def get_costs_of_all_clients():
        costs = (await operator.get_policy("first")).costs
        is_paid = [
            item.cost >= 0.999 * compute_job_cost(job, ((1, 3),), 3) for item in costs.account_costs.quantiles
        ]
        return costs if is_paid == [True, True] else None

    async with join_thread_calls(), run_servers(tmp_path) as operator:
        async with run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", replace(SPEC, rounds=60), "first")
            await wait_for_status(operator, "first", lambda status: status.latest_version >= 5)
        await operator.control_job("first", "cancel")
        job = await load_descriptor(operator, tmp_path, "first")
    samples = [SampleFile(path).sample for path in tmp_path.glob("nodes/aggregator-*/data")]
    assert sum(sample.count_able_clients({"release": AttributeRange("0")}) for sample in samples) >= 2
    assert all(item.attributes for sample in samples for item in sample.present.values.values())
    shutil.rmtree(get_node_directory(tmp_path, "key-holder-1") / "data")
    servers = [
        run_node(get_node_directory(tmp_path, node_id))
        for run_node, node_id in (
            (run_coordinator, "coordinator-1"),
            (run_aggregator, "aggregator-1"),
            (run_aggregator, "aggregator-2"),
            (run_key_holder, "key-holder-1"),
        )
    ]
    profile = create_access_profile(tmp_path, "operator", "operator")
    async with run_tasks(servers), OperatorClient(profile, retry_seconds=120) as operator:
        assert (await wait_until(get_costs_of_all_clients, 60)).present_count == 2
