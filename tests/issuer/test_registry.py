"""Caps and revocations through restarts, lost disks and wrong clocks."""

import shutil
import time

import pytest

from fedlap.issuer.registry import DeviceRegistry
from fedlap.operations import open_operator_client
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import FedlapError, ForbiddenError
from fedlap.protocol.revocation_messages import REVOCATIONS_PATH, Revocation
from fedlap.runtime.config import load_node_config
from tests.issuer.fleet import list_accepting_nodes
from tests.revocations.test_list import DAY_SECONDS, has_stored_entry, read_entries
from tests.support.cluster import create_http_client, wait_until


@pytest.mark.parametrize("is_disk_lost", [False, True])
@pytest.mark.parametrize("cap", ["max_devices", "max_devices_per_hour"])
async def test_cap_outlasts_a_restart_or_a_lost_disk_and_stops_no_renewal(fleet, cap, is_disk_lost):
    async with fleet.run_issuer(**{cap: 2}):
        credential, _ = [(await fleet.enrol_device(name)).privacy.credential for name in "ab"]
        await fleet.wait_for_enrolled_count(2)
    if is_disk_lost:
        shutil.rmtree(fleet.issuer_directory / "data")
    async with fleet.run_issuer():
        with pytest.raises(FedlapError, match=f"has reached {cap} = 2"):
            await fleet.enrol_device("c", credential)
        await fleet.enrol_device("a", credential)
        status = await fleet.get_status()
    assert (status.device_count, status.active_count, status.lost_count) == (2, 2, is_disk_lost)


async def test_lost_disk_readmits_no_revoked_device(fleet):
    async with fleet.run_issuer():
        profile, *_ = [await fleet.enrol_device(name) for name in "ab"]
        await fleet.wait_for_enrolled_count(2)
        assert len(await list_accepting_nodes(fleet.directory, profile)) == 2
        await issuers.revoke_devices(fleet.directory, ["a"])
        await fleet.wait_for_enrolled_count(1)
        assert await list_accepting_nodes(fleet.directory, profile) == []
    shutil.rmtree(fleet.issuer_directory / "data")
    async with fleet.run_issuer():
        with pytest.raises(ForbiddenError, match="device a is revoked"):
            await fleet.enrol_device("a", profile.privacy.credential)
    shutil.rmtree(fleet.issuer_directory / "data")
    (fleet.issuer_directory / "revoked.txt").unlink()
    async with fleet.run_issuer():
        with pytest.raises(ForbiddenError, match="device a is revoked"):
            await fleet.enrol_device("a")
        await fleet.enrol_device("b")


async def test_device_entries_outlast_the_lifetime_of_tokens_and_a_fast_clock(fleet, monkeypatch):
    directory, get_true_time, uptimes = fleet.directory, time.time, []
    add_uptime = DeviceRegistry.add_uptime

    def add_day(registry, seconds):
        add_uptime(registry, DAY_SECONDS)
        uptimes.append(seconds)

    async with fleet.run_issuer(), open_operator_client(directory / "operator.toml") as operator:
        stolen = await fleet.enrol_device("a")
        await issuers.revoke_devices(directory, ["a"])
        assert await list_accepting_nodes(directory, stolen) == []
        await operator.add_revocation("subject:permanent")
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: get_true_time() + 30 * DAY_SECONDS)
            patch.setattr(DeviceRegistry, "add_uptime", add_day)
            await wait_until(lambda: len(uptimes) > 6)
        assert await list_accepting_nodes(directory, stolen) == []
        assert len(await list_accepting_nodes(directory, await fleet.enrol_device("b"))) == 2
    assert sorted(read_entries(directory)) == ["device:a", "subject:permanent"]
    for node_id in ("aggregator-1", "key-holder-1"):
        assert has_stored_entry(get_node_directory(directory, node_id) / "data/revocations", "device:a")


async def test_issuer_cannot_revoke_users(fleet):
    url = load_node_config(get_node_directory(fleet.directory, "coordinator-1")).url + REVOCATIONS_PATH
    async with open_operator_client(fleet.directory / "operator.toml") as operator:
        await operator.list_jobs()
    async with create_http_client(fleet.directory, "issuer", "issuer") as http:
        with pytest.raises(ForbiddenError, match="only devices"):
            await http.request_json("POST", url, Revocation("subject:operator"), timeout_seconds=60)
