"""Long lists, wrong clocks, the stored copies, and replacements that nobody has revoked."""

import asyncio
import contextlib
import re
import shutil
import time

import pytest
from typer.testing import CliRunner

from fedlap.aggregator.server import run_aggregator
from fedlap.cli.main import app
from fedlap.coordinator.server import run_coordinator
from fedlap.coordinator.state.migration import create_record, read_state
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.key_holder.server import run_key_holder
from fedlap.operations import create_backup, open_operator_client, replace_node, restore_backup
from fedlap.operations.cluster.credential_upgrade import upgrade_credentials
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import ConflictError, FedlapError, UnauthenticatedError, UnavailableError
from fedlap.protocol.log import Log
from fedlap.replication.state_files import BLOB_DIRECTORY_NAME, read_record, write_record
from fedlap.runtime.config import load_node_config
from fedlap.runtime.node import open_node
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.security.tokens import read_unverified_claims
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_tasks
from tests.security.test_machines import is_admitted
from tests.support.cluster import create_http_client, provision_cluster, wait_until
from tests.upgrade.archives import extract_archive

DAY_SECONDS = 86_400
SERVERS = {"coordinator-1": run_coordinator, "aggregator-1": run_aggregator, "key-holder-1": run_key_holder}


def run_nodes(directory, *node_ids):
    return run_tasks([SERVERS[node_id](get_node_directory(directory, node_id)) for node_id in node_ids])


def read_entries(directory):
    data_directory = get_node_directory(directory, "coordinator-1") / "data"
    return read_state(
        read_record(data_directory), BlobStore(data_directory / BLOB_DIRECTORY_NAME)
    ).revocations


def has_stored_entry(directory, entry):
    try:
        return any(f'"{entry}' in path.read_text() for path in directory.glob("*.json"))
    except FileNotFoundError:
        return False


async def request_status(directory, node_id, subject):
    config = load_node_config(get_node_directory(directory, node_id))
    async with create_http_client(config.directory.parents[1], "viewer", subject) as http:
        try:
            await http.request_json("GET", config.url + "/metrics", timeout_seconds=60)
        except FedlapError as error:
            return error.http_status
        return 200


async def test_one_command_revokes_a_list_of_devices_with_few_audit_entries(tmp_path):
    provision_cluster(tmp_path)
    (path := tmp_path / "devices.txt").write_text("\n".join(f"phone-{index}" for index in range(30_000)))
    commands = {
        "aggregator-1": ["token", "revoke", "--profile", tmp_path / "operator.toml"],
        "key-holder-1": ["key-holder", "revoke", "--directory", tmp_path / "key-holders"],
    }
    async with run_nodes(tmp_path, *SERVERS), open_operator_client(tmp_path / "operator.toml") as operator:

        async def is_serving(node_id):
            return await request_status(tmp_path, node_id, "phone-30000") == 200

        for node_id, command in commands.items():
            await wait_until(lambda node_id=node_id: is_serving(node_id))
            arguments = list(map(str, (*command, "--devices", path)))
            result = await asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)
            assert result.output == "Revoked 30000 subjects.\n"
            statuses = [await request_status(tmp_path, node_id, f"phone-{n}") for n in (0, 29_999, 30_000)]
            assert statuses == [401, 401, 200]
        assert [entry.target for entry in await operator.read_audit_log()] == [
            "20000 entries",
            "10000 entries",
        ]


async def test_first_leader_packs_the_list_of_an_earlier_release(tmp_path):
    provision_cluster(tmp_path, key_holder_count=0)
    entries = [f"subject:phone-{index}" for index in range(8200)]
    blobs = BlobStore(tmp_path / "backup" / BLOB_DIRECTORY_NAME)
    record = create_record((1, 1), ServiceState(revocations=Log(entries)), blobs, lambda digest: False)
    write_record(tmp_path / "backup", record)
    restore_backup(tmp_path / "backup", get_node_directory(tmp_path, "coordinator-1"))
    async with (
        run_nodes(tmp_path, "coordinator-1", "aggregator-1"),
        open_operator_client(tmp_path / "operator.toml") as operator,
    ):
        assert [entry.action for entry in await operator.read_audit_log()] == ["restore"]
    log = read_entries(tmp_path)
    assert list(log) == entries and log.head.previous is None


async def test_entry_outlasts_a_fast_clock_that_the_leader_and_the_caller_share(tmp_path, monkeypatch):
    provision_cluster(tmp_path, key_holder_count=0)
    token = create_access_profile(tmp_path, "viewer", "a", DAY_SECONDS).token
    entries, get_true_time = [f"token:{read_unverified_claims(token).jti}", "subject:b"], time.time
    for entry in entries:
        async with (
            run_nodes(tmp_path, "coordinator-1"),
            open_operator_client(tmp_path / "operator.toml") as operator,
        ):
            await operator.add_revocation(entry)
        monkeypatch.setattr(time, "time", lambda: get_true_time() + 30 * DAY_SECONDS)
    assert list(read_entries(tmp_path)) == entries


async def test_replacement_that_has_joined_excludes_its_predecessor_through_a_restore(tmp_path, caplog):
    provision_cluster(deployed := tmp_path / "deployed", key_holder_count=0)
    coordinator, old_machine = (
        get_node_directory(deployed, name) for name in ("coordinator-1", "aggregator-1")
    )
    replace_node(shutil.copytree(deployed, tmp_path / "copy"), "aggregator-1")
    new_machine = get_node_directory(tmp_path / "copy", "aggregator-1")
    async with open_operator_client(deployed / "operator.toml") as operator:
        async with run_nodes(deployed, "coordinator-1"):
            await operator.list_jobs()
            await asyncio.to_thread(create_backup, coordinator, tmp_path / "backup")
            async with run_tasks([run_aggregator(new_machine)]):
                await wait_until(lambda: has_stored_entry(new_machine / "data/revocations", "before:"))
        shutil.rmtree(coordinator / "data")
        restore_backup(tmp_path / "backup", coordinator)
        async with run_nodes(deployed, "coordinator-1"), run_tasks([run_aggregator(new_machine)]):
            await operator.list_jobs()
    assert [entry.split(".")[0] for entry in read_entries(deployed)] == ["before:aggregator-1"]
    async with open_node(coordinator) as node:
        await RevocationReceiver(node).store.load_files()
        assert not is_admitted(node, old_machine) and is_admitted(node, new_machine)
    async with run_nodes(deployed, "coordinator-1", "aggregator-1"):
        await wait_until(lambda: "refuses this machine: the token of aggregator-1 is revoked" in caplog.text)


async def test_revocation_reports_a_machine_that_a_fast_clock_has_dated_later(tmp_path):
    provision_cluster(deployed := tmp_path / "deployed", key_holder_count=0)
    current, archive = (shutil.copytree(deployed, tmp_path / name) for name in "ab")
    async with (
        run_nodes(deployed, "coordinator-1"),
        open_operator_client(deployed / "operator.toml") as operator,
    ):

        async def replace_aggregator(directory, min_serial=0):
            steps = replace_node(directory, "aggregator-1", min_serial=min_serial)
            await operator.add_revocation(re.search(r"revoke (\S+)`", " ".join(steps))[1])

        await replace_aggregator(current, 2 * time.time_ns())
        with pytest.raises(ConflictError, match="still admitted") as error:
            await replace_aggregator(archive)
        await replace_aggregator(archive, int(re.search(r"--min-serial (\d+)", str(error.value))[1]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only their clocks order two unknown machines")
async def test_revocation_covers_an_unknown_machine_that_a_fast_clock_has_dated_later(tmp_path):
    provision_cluster(deployed := tmp_path / "deployed", key_holder_count=0)
    current, archive = (shutil.copytree(deployed, tmp_path / name) for name in "ab")
    replace_node(current, "aggregator-1", min_serial=time.time_ns() + DAY_SECONDS * 10**9)
    steps = replace_node(archive, "aggregator-1")
    async with (
        run_nodes(deployed, "coordinator-1"),
        open_operator_client(deployed / "operator.toml") as operator,
    ):
        await operator.add_revocation(re.search(r"revoke (\S+)`", " ".join(steps))[1])
    async with open_node(get_node_directory(deployed, "coordinator-1")) as node:
        await RevocationReceiver(node).store.load_files()
        assert not is_admitted(node, get_node_directory(current, "aggregator-1"))


async def test_single_key_holder_confirms_no_revocation_that_no_coordinator_has_copied(tmp_path):
    provision_cluster(tmp_path)
    profile = create_access_profile(holders := tmp_path / "key-holders", "operator", "program")

    async def is_serving():
        return await request_status(tmp_path, "key-holder-1", "other") == 200

    async def is_refused():
        return await request_status(tmp_path, "key-holder-1", "stolen") == 401

    async with run_nodes(tmp_path, "key-holder-1"):
        await wait_until(is_serving)
        with pytest.raises(UnavailableError, match="no coordinator has copied"):
            async with OperatorClient(profile, retry_seconds=0) as client:
                await client.add_revocation("subject:stolen")
        assert await is_refused()
        async with run_nodes(tmp_path, "coordinator-1"), OperatorClient(profile) as client:
            await client.add_revocation("subject:stolen")
            assert has_stored_entry(
                tmp_path / "nodes/coordinator-1/data/key_holder_revocations", "subject:stolen"
            )
    shutil.rmtree(get_node_directory(tmp_path, "key-holder-1") / "data")
    replace_node(holders, "key-holder-1")
    async with run_nodes(tmp_path, "coordinator-1", "key-holder-1"):
        await wait_until(is_refused)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replacement awaits no coordinator's copy")
async def test_replacement_of_a_single_key_holder_never_accepts_a_revoked_token(tmp_path):
    provision_cluster(tmp_path)
    profile = create_access_profile(holders := tmp_path / "key-holders", "operator", "program")

    async def is_serving():
        return await request_status(tmp_path, "key-holder-1", "other") == 200

    async with run_nodes(tmp_path, "coordinator-1", "key-holder-1"), OperatorClient(profile) as client:
        await client.add_revocation("subject:stolen")
    shutil.rmtree(get_node_directory(tmp_path, "key-holder-1") / "data")
    replace_node(holders, "key-holder-1")
    async with run_nodes(tmp_path, "key-holder-1"):
        with contextlib.suppress(AssertionError):  # A replacement may refuse everyone without a coordinator.
            await wait_until(is_serving)
        assert await request_status(tmp_path, "key-holder-1", "stolen") != 200


async def test_single_key_holder_regains_a_revocation_that_its_directory_lacks(tmp_path):
    provision_cluster(tmp_path)
    holders, copy_directory = (
        tmp_path / "key-holders",
        tmp_path / "nodes/coordinator-1/data/key_holder_revocations",
    )

    async def is_refused():
        return await request_status(tmp_path, "key-holder-1", "stolen") == 401

    async with run_nodes(tmp_path, "coordinator-1", "key-holder-1"):
        async with OperatorClient(create_access_profile(holders, "operator", "program")) as client:
            await client.add_revocation("subject:stolen")
        await wait_until(lambda: has_stored_entry(copy_directory, "subject:stolen"))
        assert await request_status(tmp_path, "coordinator-1", "stolen") != 401
    shutil.rmtree(get_node_directory(tmp_path, "key-holder-1") / "data")
    replace_node(holders, "key-holder-1")
    async with run_nodes(tmp_path, "coordinator-1", "key-holder-1"):
        await wait_until(is_refused)


async def test_aggregator_applies_and_converts_its_file_of_release_0_4_0(tmp_path, monkeypatch):
    root = extract_archive("release_0_4_0.tar.xz", tmp_path, monkeypatch)
    upgrade_credentials(root / "cluster")
    token = re.search(r'^token = "(.*)"', (root / "revoked.toml").read_text(), re.MULTILINE)[1]
    old_path = get_node_directory(root / "cluster", "aggregator-1") / "data/revocations.json"
    assert old_path.exists()
    for _ in range(2):
        async with open_node(old_path.parents[1]) as node:
            await (store := RevocationReceiver(node).store).load_files()
            with pytest.raises(UnauthenticatedError, match="revoked"):
                node.verifier.verify_token(token)
            async with run_tasks([store.save_continuously()]):
                await store.wait_until_saved(60)
            assert not old_path.exists()
