"""A continuation states an epsilon only if the key holders' ledger covers every round behind it."""

import asyncio
import contextlib
import shutil

import pytest
from msgspec.structs import replace

from fedlap.aggregator.server import run_aggregator
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.backups.backup import create_backup, restore_backup
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.custody.key_holder_merge import merge_history
from fedlap.operations.job_control.jobs import validate_continuation
from fedlap.operations.operator_client import OperatorClient, open_operator_client
from fedlap.protocol.job import JobSpec
from fedlap.protocol.ledger_messages import Coverage
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.runtime.config import update_node_settings
from fedlap.runtime.key_holders import KeyHolderClient
from tests.coordinator.fleet import run_clients, run_tasks, wait_for_phase
from tests.support.cluster import provision_cluster
from tests.support.threads import join_thread_calls
from tests.support.trainer import TinyTrainer, submit_tiny_job

SPEC = JobSpec(rounds=2, clients_per_round=2, local_steps=2, privacy_epsilon=8.0, fleet_size=2)


class Service:
    def __init__(self, directory):
        provision_cluster(directory, 1, 1)
        self.directory, self.coordinator = directory, get_node_directory(directory, "coordinator-1")
        self.key_holder_data = get_node_directory(directory, "key-holder-1") / "data"
        self.operator = OperatorClient(create_access_profile(directory, "operator", "test"), 120)

    @contextlib.asynccontextmanager
    async def run_nodes(self):
        """Yield a client of the key holder."""
        nodes = [
            run_key_holder(self.key_holder_data.parent),
            run_coordinator(self.coordinator),
            run_aggregator(get_node_directory(self.directory, "aggregator-1")),
        ]
        profile_path = self.directory / "key-holders" / "operator.toml"
        async with join_thread_calls(), run_tasks(nodes), open_operator_client(profile_path) as client:
            yield client

    async def finish_job(self, job_id, first_index=0):
        async with run_clients(self.directory, [TinyTrainer(), TinyTrainer()], first_index):
            await wait_for_phase(self.operator, job_id, "finished")

    async def submit_continuation(self, job_id, origin_id, epsilon):
        """Return whether the job states an epsilon."""
        origin = VersionReference(origin_id, (await self.operator.get_job(origin_id)).latest_version)
        submission = JobSubmission(job_id, replace(SPEC, privacy_epsilon=epsilon), origin=origin)
        statement = (await self.operator.submit_job(submission)).privacy
        is_stated = "together with the jobs that it continues" in statement
        assert ("epsilon" in statement, "No formal guarantee" in statement) == (is_stated, not is_stated)
        return is_stated

    async def validate_continuation(self, origin_id):
        path = self.directory / "job.toml"
        path.write_text("rounds = 2\nclients_per_round = 2\nprivacy_epsilon = 64\n")
        return (await validate_continuation(self.operator, path, origin_id)).guarantee.covers_origin


@pytest.fixture
async def service(tmp_path):
    """Its nodes are stopped, and job "first" has finished. `before-first` is the data before its rounds."""
    service = Service(tmp_path)
    async with service.operator:
        async with service.run_nodes():
            await submit_tiny_job(service.operator, tmp_path / "model", SPEC, "first")
            shutil.copytree(
                service.key_holder_data, tmp_path / "before-first", ignore=shutil.ignore_patterns(".*")
            )
            await service.finish_job("first")
        yield service


@pytest.mark.parametrize(
    "data", ["kept", "kept_and_revoked", "kept_before_a_restore", "merged", "lost", "lost_before_a_restore"]
)
async def test_continuation_covers_its_origin_only_with_the_recorded_costs(service, tmp_path, data):
    if data.endswith("before_a_restore"):
        await asyncio.to_thread(create_backup, service.coordinator, tmp_path / "backup")
    if not data.startswith("kept"):
        service.key_holder_data.rename(tmp_path / "former")
    is_covered = not data.startswith("lost")
    async with service.run_nodes() as key_holder:
        if data == "merged":
            # Before any assignment, this job charges nobody.
            assert not await service.submit_continuation("early", "first", 16.0)
            await service.operator.control_job("early", "cancel")
            await merge_history(key_holder, tmp_path / "former")
        for index in range(2) if data == "kept_and_revoked" else ():
            await key_holder.add_revocation(f"subject:client-{index}")
        assert await service.submit_continuation("second", "first", 16.0) == is_covered
        await service.finish_job("second", first_index=2)
        assert await service.validate_continuation("second") == is_covered
    if data.endswith("before_a_restore"):
        shutil.rmtree(service.coordinator / "data")
        await asyncio.to_thread(restore_backup, tmp_path / "backup", service.coordinator)
    async with service.run_nodes():
        # The account has costs again, but those of "first" may still be missing.
        assert await service.validate_continuation("first") == is_covered
        assert await service.submit_continuation("third", "first", 32.0) == is_covered


async def test_costs_of_only_the_first_of_two_jobs_cover_only_that_one(service, tmp_path):
    shutil.copytree(service.key_holder_data, tmp_path / "after-first", ignore=shutil.ignore_patterns(".*"))
    async with service.run_nodes():
        assert await service.submit_continuation("second", "first", 16.0)
        await service.finish_job("second")
    service.key_holder_data.rename(tmp_path / "after-second")
    (tmp_path / "before-first").rename(service.key_holder_data)
    async with service.run_nodes() as key_holder:
        assert not await service.validate_continuation("first")
        await merge_history(key_holder, tmp_path / "after-first")
        assert await service.validate_continuation("first")
        assert not await service.validate_continuation("second")
        await merge_history(key_holder, tmp_path / "after-second")
        assert await service.validate_continuation("second")


async def test_expired_job_needs_recorded_costs_too(service, tmp_path):
    update_node_settings(service.coordinator, retained_job_count=1)
    async with service.run_nodes():
        for job_id, origin_id in (("second", "first"), ("third", "second")):
            assert await service.submit_continuation(job_id, origin_id, 16.0)
            await wait_for_phase(service.operator, job_id, "running")
            await service.operator.control_job(job_id, "cancel")
        assert "first" not in [job.job_id for job in (await service.operator.list_jobs()).jobs]
        assert await service.validate_continuation("third")
    service.key_holder_data.rename(tmp_path / "former")
    async with service.run_nodes():
        assert not await service.validate_continuation("third")


async def test_costs_that_are_lost_between_the_plan_and_the_registration_state_no_epsilon(
    service, tmp_path, monkeypatch
):
    check_coverage, create_key = KeyHolderClient.check_coverage, KeyHolderClient.create_key

    async def answer_as_before_the_loss(client, request):
        return Coverage(is_covered=True)

    async def lose_costs_and_create_key(client, *arguments):
        monkeypatch.setattr(KeyHolderClient, "check_coverage", check_coverage)
        return await create_key(client, *arguments)

    monkeypatch.setattr(KeyHolderClient, "check_coverage", answer_as_before_the_loss)
    monkeypatch.setattr(KeyHolderClient, "create_key", lose_costs_and_create_key)
    service.key_holder_data.rename(tmp_path / "former")
    async with service.run_nodes():
        assert not await service.submit_continuation("second", "first", 16.0)
