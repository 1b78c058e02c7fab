"""No revoked device returns, whatever the order of lost disks, restores, merges, moves and rotations."""

import asyncio
import functools
import random
import shutil

import pytest

from fedlap.issuer import reporter
from fedlap.operations import create_backup, open_operator_client, replace_node, restore_backup
from fedlap.operations.cluster.changes import renew_credentials, rotate_key
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.custody.key_holder_merge import merge_history
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import ForbiddenError
from tests.issuer.fleet import Fleet, list_accepting_nodes, wait_until_refused, write_release_0_5_0_registry
from tests.revocations.test_list import SERVERS, request_status, run_nodes
from tests.support.cluster import provision_cluster, wait_until

UPGRADED_NAMES = ["retired", "recent"]


class Deployment:
    """Its methods start and end with all processes stopped."""

    def __init__(self, root):
        self.root, self.revoked_names = root, []
        self.create_cluster("first")

    def create_cluster(self, name):
        self.directory = self.root / name
        provision_cluster(self.directory)
        self.fleet = Fleet(self.directory)

    def delete_data(self, node_id):
        shutil.rmtree(get_node_directory(self.directory, node_id) / "data")

    async def upgrade_from_release_0_5_0(self):
        """The lists have dropped the first device's entry, and nobody has kept revoked.txt."""
        write_release_0_5_0_registry(self.fleet.issuer_directory, UPGRADED_NAMES)
        retired_id, recent_id = map(self.fleet.get_generation_id, (1, 2))
        async with run_nodes(self.directory, *SERVERS):
            await self.create_backup()
            await self.fleet.add_revocations(f"before:{retired_id}", f"device:recent@{recent_id}")

    async def create_backup(self):
        async with open_operator_client(self.directory / "operator.toml") as operator:
            await operator.list_jobs()
        coordinator = get_node_directory(self.directory, "coordinator-1")
        await asyncio.to_thread(create_backup, coordinator, self.directory / "backup")

    async def lose_issuer_disk(self):
        self.fleet.delete_issuer_state()

    async def lose_aggregator_disk(self):
        self.delete_data("aggregator-1")

    async def lose_key_holder_disk(self):
        self.delete_data("key-holder-1")
        replace_node(self.directory / "key-holders", "key-holder-1")

    async def restore_coordinator(self):
        self.delete_data("coordinator-1")
        restore_backup(self.directory / "backup", get_node_directory(self.directory, "coordinator-1"))

    async def merge_key_holder(self, data_directory=None):
        own_directory = get_node_directory(self.directory, "key-holder-1") / "data"
        data_directory = data_directory or own_directory.rename(self.root / "former-data")
        holders = self.directory / "key-holders"
        async with (
            run_nodes(self.directory, "key-holder-1"),
            open_operator_client(holders / "operator.toml") as operator,
        ):
            await merge_history(operator, data_directory, holders)

    async def move_to_new_cluster(self):
        async with run_nodes(former := self.directory, *SERVERS):
            await self.create_backup()
        self.create_cluster("second")
        await self.merge_key_holder(get_node_directory(former, "key-holder-1") / "data")
        restore_backup(former / "backup", get_node_directory(self.directory, "coordinator-1"))
        async with run_nodes(self.directory, *SERVERS):
            await self.create_backup()

    async def rotate_key(self, kind):
        for step in ("add", "activate", "retire"):
            for directory in (self.directory / "key-holders", self.directory)[
                : 1 if kind == "identity" else 2
            ]:
                rotate_key(directory, kind, step)
        renew_credentials(self.directory)
        issuers.write_bootstrap_file(self.directory, self.fleet.bootstrap_path)

    async def check_and_revoke(self, name, should_back_up):
        """Assert that only the revoked devices are refused, and then revoke the device `name`."""
        directory, fleet = self.directory, self.fleet

        async def are_serving():
            return {await request_status(directory, node_id, "viewer") for node_id in SERVERS} == {200}

        async with run_nodes(directory, *SERVERS):
            await wait_until(are_serving)
            for revoked_name in self.revoked_names:
                profile = create_access_profile(directory, "device", revoked_name)
                assert await list_accepting_nodes(directory, profile) == [], revoked_name
            async with fleet.run_issuer():
                for revoked_name in (*UPGRADED_NAMES, *self.revoked_names):
                    with pytest.raises(ForbiddenError, match="is revoked"):
                        await fleet.enrol_device(revoked_name)
                    await wait_until_refused(
                        directory, create_access_profile(directory, "device", revoked_name)
                    )
                profile = await fleet.enrol_device(name)
                assert len(await list_accepting_nodes(directory, profile)) == 2
                if should_back_up:
                    await self.create_backup()
                await issuers.revoke_devices(directory, [name])
                self.revoked_names.append(name)
                assert await list_accepting_nodes(directory, profile) == []


@pytest.mark.timeout(900)
@pytest.mark.parametrize("seed", range(4))
async def test_no_sequence_of_faults_and_procedures_readmits_a_device(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(reporter, "INTERVAL_SECONDS", 0.1)
    generator, deployment = random.Random(seed), Deployment(tmp_path)
    losses = [
        deployment.lose_issuer_disk,
        deployment.lose_aggregator_disk,
        deployment.lose_key_holder_disk,
        deployment.restore_coordinator,
    ]
    steps = [
        *losses,
        *generator.choices(losses, k=2),
        deployment.merge_key_holder,
        deployment.move_to_new_cluster,
        *(functools.partial(deployment.rotate_key, kind) for kind in ("token", "certificate", "identity")),
    ]
    generator.shuffle(steps)
    for index, run_step in enumerate([deployment.upgrade_from_release_0_5_0, *steps]):
        await run_step()
        await deployment.check_and_revoke(f"phone-{index}", should_back_up=generator.random() < 0.3)


async def test_accepted_loss_of_revocations_outlasts_a_move_to_a_new_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(reporter, "INTERVAL_SECONDS", 0.1)
    deployment = Deployment(tmp_path)
    async with run_nodes(deployment.directory, *SERVERS):
        await deployment.fleet.add_revocations(f"before:{deployment.fleet.get_generation_id(2)}", "device:a")
        # The same setting must not accept a second loss after a restart.
        for accepted_count, expected_count in ((1, 1), (1, 1), (5, 0)):
            async with deployment.fleet.run_issuer(lost_revocation_count=accepted_count):
                problems = (await deployment.fleet.get_status()).problems
                assert len(problems) == expected_count
                assert all("lost 1 revocation" in item and "_count = 2 " in item for item in problems)
    await deployment.move_to_new_cluster()
    async with run_nodes(deployment.directory, *SERVERS), deployment.fleet.run_issuer():
        status = await deployment.fleet.get_status()
        assert (status.problems, status.revoked_count) == ((), 1)
        await deployment.fleet.enrol_device("b")
        with pytest.raises(ForbiddenError, match="is revoked"):
            await deployment.fleet.enrol_device("a")
