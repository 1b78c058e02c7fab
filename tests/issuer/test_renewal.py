"""A device's stored profile and its renewals, through changed files, lost disks and rotations."""

import asyncio
import contextlib
import functools
import shutil

import pytest

from fedlap.client import events, load_bootstrap, load_device_key, serve_client
from fedlap.client.bootstrap import PROFILE_FILE_NAME, ProfileRenewer
from fedlap.client.store.foreign_files import require_no_foreign_records
from fedlap.operations.cluster import changes
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import ForbiddenError, InvalidInputError, UnauthenticatedError
from fedlap.protocol.job import JobSpec
from fedlap.runtime.tasks import run_all
from fedlap.security.signing_keys import encode_private_key
from tests.issuer.fleet import FACTORY, Fleet
from tests.revocations.test_list import SERVERS, run_nodes
from tests.support.attestation import CertifiedKey
from tests.support.cluster import LocalCluster, provision_cluster
from tests.support.trainer import TinyTrainer, submit_tiny_job


def write_device_file(path, day_count):
    device = CertifiedKey("a", FACTORY, is_authority=False, day_count=day_count)
    path.write_text(device.chain + encode_private_key(device.key))


async def test_each_renewal_reads_the_device_files_again(fleet, tmp_path):
    path = tmp_path / "device.pem"
    bootstrap = load_bootstrap(fleet.bootstrap_path, functools.partial(load_device_key, path, path))
    renewer = ProfileRenewer(bootstrap, tmp_path / "a")
    async with fleet.run_issuer():
        write_device_file(path, 1)
        await renewer.load_profile()
        write_device_file(path, -1)
        with pytest.raises(UnauthenticatedError, match="certificate expired"):
            await renewer.renew_profile()
        path.write_text("")
        with pytest.raises(InvalidInputError, match="is empty"):
            await renewer.renew_profile()
        write_device_file(path, 2)
        profile = await renewer.renew_profile()
    assert await asyncio.wait_for(ProfileRenewer(bootstrap, tmp_path / "a").load_profile(), 60) == profile


@pytest.mark.parametrize("has_checksum", [True, False])
@pytest.mark.parametrize("text", [b"\\nMI", b"https://127", b'"min_sum_size":5'])
async def test_flipped_bit_of_a_stored_profile_changes_no_server_or_limit(
    fleet, tmp_path, text, has_checksum
):
    bootstrap_text = fleet.bootstrap_path.read_text()
    fleet.bootstrap_path.write_text(bootstrap_text.replace("min_sum_size = 2", "min_sum_size = 5"))
    bootstrap, path = fleet.load_bootstrap("a"), tmp_path / "a" / PROFILE_FILE_NAME
    async with fleet.run_issuer():
        expected = await ProfileRenewer(bootstrap, path.parent).load_profile()
        content = path.read_bytes()
        content = bytearray(content if has_checksum else content.split(b',"checksum"')[0].rstrip(b"}") + b"}")
        content[content.index(text) + len(text) - 1] ^= 1
        path.write_bytes(content)
        profile = await ProfileRenewer(bootstrap, path.parent).load_profile()
    assert (profile.coordinator_urls, profile.ca_certificate, profile.privacy.min_sum_size) == (
        expected.coordinator_urls,
        expected.ca_certificate,
        5,
    )
    # A file of release 0.5.0 needs no issuer at the start.
    assert (profile.token == expected.token) != has_checksum


def test_training_record_with_a_corrupt_key_is_no_foreign_file(tmp_path):
    (tmp_path / "lock").touch()
    (tmp_path / "training.json").write_text(
        '{"job_digest":"0","counts":{},"format_version":1,"chacksum":"0"}'
    )
    require_no_foreign_records(tmp_path)
    assert (tmp_path / "training.json").exists()


@pytest.mark.parametrize("kind", ["token", "certificate"])
async def test_enrolled_device_is_not_new_after_a_rotation_and_a_lost_disk(tmp_path, kind):
    provision_cluster(tmp_path)
    fleet, device = Fleet(tmp_path, max_devices=1), FACTORY.certify_device("a")
    async with run_nodes(tmp_path, *SERVERS), fleet.run_issuer():
        profile = await ProfileRenewer(fleet.load_bootstrap(device), tmp_path / "a").load_profile()
        await fleet.wait_for_enrolled_count(1)
    for step in ("add", "activate", "retire"):
        changes.rotate_key(tmp_path / "key-holders" if kind == "token" else tmp_path, kind, step)
    changes.renew_credentials(tmp_path)
    issuers.write_bootstrap_file(tmp_path, fleet.bootstrap_path)
    shutil.rmtree(fleet.issuer_directory / "data")
    async with run_nodes(tmp_path, *SERVERS), fleet.run_issuer():
        with pytest.raises(ForbiddenError, match="max_devices"):
            await fleet.enrol_device("b", profile.privacy.credential)
        renewer = ProfileRenewer(fleet.load_bootstrap(device), tmp_path / "a")
        await renewer.load_profile()
        await renewer.renew_profile()
        status = await fleet.get_status()
    assert (status.device_count, status.lost_count) == (1, 0)


async def test_devices_renew_for_a_job_of_a_new_identity_key(tmp_path):
    provision_cluster(directory := tmp_path / "cluster")
    fleet, received = Fleet(directory), []
    bootstraps = {name: fleet.load_bootstrap(name) for name in "ab"}
    async with run_nodes(directory, *SERVERS), fleet.run_issuer():
        for name, bootstrap in bootstraps.items():
            await ProfileRenewer(bootstrap, tmp_path / name).load_profile()
    for step in ("add", "activate", "retire"):
        changes.rotate_key(directory / "key-holders", "identity", step)

    def run_device(name):
        return serve_client(
            bootstraps[name], tmp_path / name, TinyTrainer(), observer=received.append, stop_after_job=True
        )

    cluster, spec = LocalCluster(directory), JobSpec(rounds=1, clients_per_round=2, local_steps=2)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(cluster.operator.http.close_connections)
        for node_id in SERVERS:
            cluster.start_node(node_id)
            stack.callback(cluster.kill_node, node_id)
        await cluster.wait_until_ready()
        await stack.enter_async_context(fleet.run_issuer())
        await submit_tiny_job(cluster.operator, tmp_path / "blobs", spec)
        await run_all(*map(run_device, bootstraps))
    assert [event.version for event in received if isinstance(event, events.JobCompleted)] == [1, 1]
