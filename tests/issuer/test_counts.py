"""The hourly cap, and the count of a fleet that has both profiles and an issuer."""

import asyncio
import contextlib
import random
import shutil
import sqlite3
import time

import pytest

from fedlap.issuer.attestation import AttestedDevice
from fedlap.issuer.config import IssuerSettings
from fedlap.issuer.profiles import read_profile_list, write_profile_list
from fedlap.issuer.registry import DeviceRegistry
from fedlap.issuer.server import run_issuer
from fedlap.operations.cluster.provisioning import ProfileIssuer, create_access_profile, send_enrolled_count
from fedlap.operations.enrolment import enrolment_report, issuers
from fedlap.operations.enrolment.enrolment_registry import count_enrolments, list_unsent_expiries
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.issuer_messages import IssuerCounts
from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.security.generations import create_hash_entry
from tests.coordinator.fleet import run_tasks
from tests.issuer.fleet import Fleet, run_command
from tests.revocations.test_list import SERVERS, run_nodes
from tests.support.cluster import provision_cluster, wait_until

CAP = 20


def open_registry(directory):
    settings = IssuerSettings(listen_host="127.0.0.1", port=1, url="https://a", max_devices_per_hour=CAP)
    return contextlib.closing(DeviceRegistry(directory / "devices.sqlite", settings))


def test_no_hour_has_more_new_devices_than_the_cap(tmp_path):
    generator, uptime_seconds, times = random.Random(0), 0, []
    while uptime_seconds < 5 * 3600:
        with open_registry(tmp_path) as registry:
            try:
                for _ in range(generator.randrange(9)):
                    registry.admit_device(AttestedDevice(f"phone-{len(times)}"), False, None)
                    times.append(uptime_seconds)
            except UnavailableError as error:
                assert 0 <= uptime_seconds + error.retry_after_seconds - times[-CAP] - 3600 <= 60
            registry.add_uptime(seconds := generator.randrange(1, 300))
            uptime_seconds += seconds
    assert len(times) > 4 * CAP
    assert min(later - earlier for earlier, later in zip(times, times[CAP:], strict=False)) >= 3600


def test_rate_debt_of_release_0_5_0_counts_towards_the_hourly_cap(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "devices.sqlite")) as database, database:
        database.execute("CREATE TABLE counters_v1 (id INTEGER PRIMARY KEY, content BLOB)")
        database.execute("INSERT INTO counters_v1 VALUES (1, ?)", (b'{"rate_debt":18.5}',))
    with open_registry(tmp_path) as registry:
        registry.admit_device(AttestedDevice("a"), False, None)
    with open_registry(tmp_path) as registry:
        with pytest.raises(UnavailableError, match="max_devices_per_hour"):
            registry.admit_device(AttestedDevice("b"), False, None)
        registry.add_uptime(3660)
        registry.admit_device(AttestedDevice("b"), False, None)


async def test_device_with_a_profile_counts_once(tmp_path, monkeypatch):
    provision_cluster(tmp_path)
    for name in "abcd":
        create_access_profile(tmp_path, "device", name)
    earlier_time = time.time() - 7200
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: earlier_time)
        create_access_profile(tmp_path, "device", "expired", 3600)
    fleet = Fleet(tmp_path)

    async with run_nodes(tmp_path, *SERVERS):
        async with fleet.run_issuer():
            profiles = {name: await fleet.enrol_device(name) for name in ("a", "b", "c", "expired")}
            await fleet.wait_for_enrolled_count(5)
            await issuers.revoke_devices(tmp_path, ["c"])
            await fleet.wait_for_enrolled_count(4)
            profiles["e"] = await fleet.enrol_device("e")
            await fleet.wait_for_enrolled_count(5)
        shutil.rmtree(fleet.issuer_directory / "data")
        async with fleet.run_issuer():
            await fleet.wait_for_enrolled_count(5)
            for name in ("a", "b", "expired", "e"):
                await fleet.enrol_device(name, profiles[name].privacy.credential)
            await fleet.enrol_device("f")
            await fleet.wait_for_enrolled_count(6)


async def test_profile_that_is_issued_after_the_deployment_counts_once(fleet, caplog):
    def issue_profiles(names):
        profile_issuer = ProfileIssuer(fleet.directory)
        for name in names:
            profile_issuer.create_profile("device", name)
        profile_issuer.record_enrolments(names)

    async with fleet.run_issuer():
        for name in "ac":
            await fleet.enrol_device(name)
        await fleet.wait_for_enrolled_count(2)
        await asyncio.to_thread(issue_profiles, "ab")
        await fleet.wait_for_enrolled_count(3)
    await asyncio.to_thread(issue_profiles, "acd")
    assert "fedlap key-holder status" in caplog.text
    write_profile_list(fleet.issuer_directory, ())
    async with run_tasks([run_issuer(fleet.issuer_directory)]):
        await wait_until(lambda: is_sent(fleet.directory / "key-holders"))
        await fleet.wait_for_enrolled_count(4)


@pytest.mark.parametrize("has_old_disk", [False, True])
@pytest.mark.parametrize(
    "is_count_reported",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only a command can send the later profile again"
            ),
        ),
    ],
)
async def test_later_profile_counts_once_after_the_loss_of_the_issuer_s_disk(
    fleet, monkeypatch, has_old_disk, is_count_reported
):
    monkeypatch.setattr(enrolment_report, "ADVISORY_TIMEOUT_SECONDS", 120)
    directory, data_directory = fleet.directory / "key-holders", fleet.issuer_directory / "data"
    async with fleet.run_issuer():
        create_access_profile(fleet.directory, "device", "earlier")
        await wait_until(lambda: is_sent(directory))
    old_directory = shutil.copytree(data_directory, fleet.directory / "old-data")
    async with fleet.run_issuer():
        create_access_profile(fleet.directory, "device", "a")
        await wait_until(lambda: is_sent(directory))
    shutil.rmtree(data_directory)
    if has_old_disk:
        old_directory.rename(data_directory)
    async with run_tasks([run_issuer(fleet.issuer_directory)]):
        await wait_until(fleet.has_issuer_started)
        await fleet.enrol_device("a")
        if is_count_reported:
            await wait_until(lambda: is_sent(directory))
    settings, profiles = (
        issuers.load_issuer_settings(fleet.directory),
        read_profile_list(fleet.issuer_directory),
    )
    with contextlib.closing(
        DeviceRegistry(data_directory / "devices.sqlite", settings, profiles)
    ) as registry:
        assert registry.count_devices().active_profile_count == 1


async def test_device_whose_subject_the_key_holders_revoke_leaves_the_count(fleet):
    async with fleet.run_issuer():
        for name in "abc":
            await fleet.enrol_device(name)
        await fleet.add_revocations("subject:a", "subject:later")
        await wait_until(lambda: has_active_count(fleet, 2))
    async with fleet.run_issuer():
        for name in ("a", "later", "d"):
            await fleet.enrol_device(name)
        assert await has_active_count(fleet, 3)
        await fleet.wait_for_enrolled_count(3)


async def has_active_count(fleet, count):
    return (await fleet.get_status()).active_count == count


async def is_sent(directory):
    await asyncio.to_thread(send_enrolled_count, directory)
    return not list_unsent_expiries(directory, 1)


def test_changed_profiles_replace_the_deployed_ones_and_outlast_a_restart(tmp_path):
    settings, expiry = IssuerSettings(listen_host="127.0.0.1", port=1, url="https://a"), time.time() + 86_400
    a, b, c, d = map(hash_client_id, "abcd")
    arguments = tmp_path / "devices.sqlite", settings, [(a, 1.0), (b, expiry)]
    expected = IssuerCounts(device_count=5, active_count=5, profile_count=4, active_profile_count=3)
    with contextlib.closing(DeviceRegistry(*arguments)) as registry:
        for name in "abce":
            registry.admit_device(AttestedDevice(name), False, None)
        for _ in range(2):
            registry.record_profiles([(a, expiry), (b, 0.0), (c, expiry), (d, expiry)])
        registry.admit_device(AttestedDevice("d"), False, None)
        assert registry.count_devices() == expected
    with contextlib.closing(DeviceRegistry(*arguments)) as registry:
        assert registry.count_devices() == expected


@pytest.mark.parametrize("entry", ["device:a", create_hash_entry(hash_client_id("a"))])
async def test_revoked_profile_leaves_the_count(fleet, entry):
    for name in "ab":
        create_access_profile(fleet.directory, "device", name)
    await fleet.add_revocations(entry)
    await asyncio.to_thread(send_enrolled_count, fleet.directory / "key-holders")
    assert count_enrolments(fleet.directory / "key-holders") == 1
    create_access_profile(fleet.directory, "device", "a")
    assert count_enrolments(fleet.directory / "key-holders") == 1


@pytest.mark.parametrize("directory_name", [".", "key-holders"])
async def test_issuer_set_records_the_device_revocations_that_release_0_5_0_skipped(
    fleet, monkeypatch, directory_name
):
    monkeypatch.setattr(enrolment_report, "ADVISORY_TIMEOUT_SECONDS", 120)
    directory = fleet.directory / "key-holders"
    for name in "abc":
        create_access_profile(fleet.directory, "device", name)
    await fleet.add_revocations(f"device:a@{fleet.get_generation_id(1)}")
    await enrolment_report.record_missing_revocations(directory, directory / "operator.toml")
    # Release 0.5.0 recorded the chunk without its device entries.
    with contextlib.closing(sqlite3.connect(directory / "enrolled.sqlite")) as database, database:
        assert database.execute("SELECT * FROM recorded_chunks_v2").fetchall()
        assert database.execute("DELETE FROM revocations_v1").rowcount == 1
        database.execute("UPDATE row_counts_v2 SET row_count = 0 WHERE kind = 'other'")
        database.execute("DELETE FROM expiry_counts_v2 WHERE expiry = 0")
        database.execute("PRAGMA user_version = 2")
    assert count_enrolments(directory) == 3

    result = await run_command("issuer", "set", "--directory", fleet.directory / directory_name)
    assert (result.exit_code, count_enrolments(directory)) == (0, 2)
    assert dict(read_profile_list(fleet.issuer_directory))[hash_client_id("a")] == 0
    await fleet.wait_for_enrolled_count(2)
