"""Caps and revocations through restarts, lost disks and wrong clocks."""

import shutil
import time

import pytest

from fedlap.operations import open_operator_client
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import FedlapError, ForbiddenError, UnavailableError
from fedlap.protocol.revocation_messages import REVOCATIONS_PATH, Revocation
from fedlap.runtime.config import load_node_config
from fedlap.security.generations import RetiredGenerations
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
        with pytest.raises(UnavailableError, match="not ready"):
            await fleet.enrol_device("a")
        assert "has lost 1 revocation" in (await fleet.get_status()).problems[0]
        await issuers.revoke_devices(fleet.directory, ["a"])
        await fleet.enrol_device("b")


async def test_device_entries_leave_every_node_by_uptime_and_readmit_no_token(fleet, monkeypatch):
    directory, get_true_time = fleet.directory, time.time
    copies = [
        get_node_directory(directory, name) / "data/revocations" for name in ("aggregator-1", "key-holder-1")
    ]
    async with fleet.run_issuer():
        stolen = await fleet.enrol_device("a")
    # The stolen tokens outlast the entries, as they do after an issuer's fast clock or at a node's slow one.
    async with (
        fleet.run_issuer(lifetime_seconds=4),
        open_operator_client(directory / "operator.toml") as operator,
    ):
        start_time = time.monotonic()
        await issuers.revoke_devices(directory, ["a"])
        assert await list_accepting_nodes(directory, stolen) == []
        await operator.add_revocation("subject:permanent")
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda: get_true_time() + 30 * DAY_SECONDS)
            await wait_until(lambda: not any(has_stored_entry(path, "device:a") for path in copies))
        assert time.monotonic() - start_time >= 4
        assert await list_accepting_nodes(directory, stolen) == []
    assert sorted(entry.split(".")[0] for entry in read_entries(directory)) == [
        "before:issuer",
        "subject:permanent",
    ]
    async with fleet.run_issuer(lifetime_seconds=3600):
        assert len(await list_accepting_nodes(directory, await fleet.enrol_device("b"))) == 2


async def test_issuer_cannot_revoke_users(fleet):
    url = load_node_config(get_node_directory(fleet.directory, "coordinator-1")).url + REVOCATIONS_PATH
    async with fleet.run_issuer(), create_http_client(fleet.directory, "issuer", "issuer") as http:
        with pytest.raises(ForbiddenError, match="only its own generations"):
            await http.request_json("POST", url, Revocation("subject:operator"), timeout_seconds=60)


def test_retirement_removes_only_its_own_earlier_entries_and_moves_few_others():
    retirement, later, foreign = (
        "before:issuer.0000000a.2",
        "device:b@issuer.0000000a.3",
        "device:c@issuer.0000000b.1",
    )
    entries = [
        "device:a@issuer.0000000a.2",
        "subject:d",
        later,
        "before:issuer.0000000a.1",
        foreign,
        retirement,
    ]
    assert RetiredGenerations(entries).remove_redundant(entries) == [foreign, "subject:d", later, retirement]
