"""A key holder that runs, and a coordinator that a test starts and stops."""

import asyncio
import contextlib

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.leader import KeyHolderLeader
from fedlap.key_holder.server import run_key_holder
from fedlap.key_holder.store import KeyHolderStore
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_tasks
from tests.support.cluster import provision_cluster
from tests.support.threads import join_thread_calls
from tests.support.trainer import submit_tiny_job

SPEC = JobSpec(rounds=2, clients_per_round=2)


class Deployment:
    def __init__(self, directory):
        provision_cluster(directory)
        self.directory, self.coordinator = directory, get_node_directory(directory, "coordinator-1")
        self.operator = OperatorClient(create_access_profile(directory, "operator", "test"), 120)
        self.key_holder = None
        self.job_ids = set()
        """Those in the key holder's latest record."""

    @contextlib.asynccontextmanager
    async def run_coordinator(self):
        async with join_thread_calls(), run_tasks([run_coordinator(self.coordinator)]) as tasks:
            yield tasks

    async def submit_job(self, job_id):
        await submit_tiny_job(self.operator, self.directory / "model", SPEC, job_id)

    async def run_command(self, *arguments):
        arguments = ["key-holder", *arguments, "--directory", str(self.directory / "key-holders")]
        return (await asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)).output


@pytest.fixture
async def deployment(tmp_path, monkeypatch):
    deployment, write_state = Deployment(tmp_path / "cluster"), KeyHolderStore.write_state

    async def record_job_ids(store, state):
        await write_state(store, state)
        deployment.job_ids = set(state.jobs)

    async def record_leader(leader, run=KeyHolderLeader.run):
        deployment.key_holder = leader
        await run(leader)

    monkeypatch.setattr(KeyHolderLeader, "run", record_leader)
    monkeypatch.setattr(KeyHolderStore, "write_state", record_job_ids)
    key_holder = run_key_holder(get_node_directory(deployment.directory, "key-holder-1"))
    async with run_tasks([key_holder]), deployment.operator:
        yield deployment
