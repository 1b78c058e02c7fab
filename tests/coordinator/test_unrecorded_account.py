"""A continuation claims a joint epsilon only if the key holders have the earlier jobs' costs."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from fedlap.aggregation.budget import create_origin
from fedlap.aggregation.planning import BLANK_KEY, add_masking
from fedlap.aggregator.server import run_aggregator
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.backup import create_backup, restore_backup
from fedlap.operations.key_holder_merge import merge_history
from fedlap.operations.operator_client import OperatorClient, open_operator_client
from fedlap.operations.provisioning import create_access_profile, get_node_directory
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.protocol.privacy import PrivacyPolicy
from tests.coordinator.fleet import run_tasks, wait_for_phase
from tests.coordinator.jobs import create_job
from tests.coordinator.test_budget_planning import SPEC, run_client_pair
from tests.support.cluster import provision_cluster
from tests.support.trainer import submit_tiny_job

JOINT_STATEMENT = "together with the jobs that it continues"
SHORT_SPEC = replace(SPEC, rounds=2, fleet_size=2)


@pytest.mark.parametrize(
    "key_holder_data",
    [
        *("kept", "kept_and_revoked", "kept_before_a_restore", "lost", "merged", "lost_before_a_restore"),
        pytest.param(
            "lost_under_0_3_0_before_a_restore",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a record of 0.3.0 has no uncovered_accounts"
            ),
        ),
    ],
)
async def test_continuation_covers_its_origin_only_with_the_recorded_costs(
    tmp_path, monkeypatch, key_holder_data
):
    if "0_3_0" in key_holder_data:
        # That release archived the costs of "second" without marking its account.
        monkeypatch.setattr("fedlap.key_holder.store.is_uncovered_continuation", lambda job: False)
    provision_cluster(tmp_path, 1, 1)
    directory = get_node_directory(tmp_path, "key-holder-1")
    operator = OperatorClient(create_access_profile(tmp_path, "operator", "test"), 120)

    def run_nodes():
        return run_tasks(
            [
                run_key_holder(directory),
                run_coordinator(get_node_directory(tmp_path, "coordinator-1")),
                run_aggregator(get_node_directory(tmp_path, "aggregator-1")),
            ]
        )

    async def submit_continuation(job_id, epsilon):
        spec = replace(SHORT_SPEC, privacy_epsilon=epsilon)
        await operator.submit_job(JobSubmission(job_id, spec, origin=VersionReference("first", 2)))
        return (await operator.get_job(job_id)).privacy

    async with operator:
        async with run_nodes(), run_client_pair(tmp_path):
            await submit_tiny_job(operator, tmp_path / "model", SHORT_SPEC, "first")
            await wait_for_phase(operator, "first", "finished")
        coordinator_directory = get_node_directory(tmp_path, "coordinator-1")
        if key_holder_data.endswith("before_a_restore"):
            await asyncio.to_thread(create_backup, coordinator_directory, tmp_path / "backup")
        if not key_holder_data.startswith("kept"):
            shutil.move(directory / "data", tmp_path / "former")
        async with run_nodes(), open_operator_client(tmp_path / "key-holders" / "operator.toml") as client:
            if key_holder_data == "merged":
                # Before any assignment, this job charges nobody.
                assert JOINT_STATEMENT not in await submit_continuation("early", 16.0)
                await operator.control_job("early", "cancel")
                await merge_history(client, tmp_path / "former")
            for index in range(2) if key_holder_data == "kept_and_revoked" else ():
                await client.add_revocation(f"subject:client-{index}")
            statements = [await submit_continuation("second", 16.0)]
            async with run_client_pair(tmp_path, first_index=2):
                await wait_for_phase(operator, "second", "finished")
        if key_holder_data.endswith("before_a_restore"):
            shutil.rmtree(coordinator_directory / "data")
            await asyncio.to_thread(restore_backup, tmp_path / "backup", coordinator_directory)
        async with run_nodes():
            # The account has costs again, but those of "first" may still be missing.
            statements.append(await submit_continuation("third", 32.0))
    is_covered = not key_holder_data.startswith("lost")
    assert [JOINT_STATEMENT in item for item in statements] == [is_covered] * 2
    assert ["No formal guarantee" in item for item in statements] == [not is_covered] * 2


@pytest.mark.parametrize("is_account_recorded", [False, True])
def test_expired_job_of_the_account_needs_recorded_costs(is_account_recorded):
    first = add_masking(create_job("first", clients_per_round=100)[0], PrivacyPolicy(), BLANK_KEY)
    second = replace(first, job_id="second", origin="first@2")
    origin = create_origin("second", [(second, "cancelled", 0)])
    assert origin.has_unrecorded_costs(is_account_recorded) == (not is_account_recorded)
