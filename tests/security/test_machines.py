"""Machine ids from any copy of a cluster directory, and from directories of every release."""

import re
import shutil
import time
import tomllib

import pytest

from fedlap.operations.cluster.changes import replace_node
from fedlap.operations.cluster.credential_upgrade import list_credential_changes, upgrade_credentials
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.errors import UnauthenticatedError
from fedlap.runtime.node import open_node
from fedlap.security.tokens import bind_token
from tests.support.cluster import provision_cluster
from tests.upgrade.archives import extract_archive


def is_admitted(node, machine_directory):
    credentials = tomllib.loads((machine_directory / "credentials.toml").read_text())
    token, key = credentials["token"], credentials.get("proof_private_key")
    try:
        return bool(node.verifier.verify_token(bind_token(token, key, node.config.url) if key else token))
    except UnauthenticatedError:
        return False


def replace_aggregator(directory, machine_directory, **options):
    """Deploy the replacement to `machine_directory`, and return the printed entries."""
    steps = replace_node(directory, "aggregator-1", **options)
    shutil.copytree(get_node_directory(directory, "aggregator-1"), machine_directory)
    return re.findall(r"token revoke ([^`]+)`", " ".join(steps))


@pytest.mark.parametrize("earlier_count", [1, 2])
@pytest.mark.parametrize("are_steps_run", [False, True])
async def test_replacement_from_an_old_copy_of_the_directory_supersedes_all_machines(
    tmp_path, earlier_count, are_steps_run
):
    provision_cluster(tmp_path / "deployed")
    current, archive = (shutil.copytree(tmp_path / "deployed", tmp_path / name) for name in "ab")
    machines, entries = [get_node_directory(tmp_path / "deployed", "aggregator-1")], []
    for directory in [current] * earlier_count + [archive]:
        machines.append(tmp_path / f"machine-{len(machines)}")
        entries += replace_aggregator(directory, machines[-1])
    async with open_node(get_node_directory(tmp_path / "deployed", "coordinator-1")) as node:
        if are_steps_run:
            node.verifier.machines.record_entries(reversed(entries))
        else:
            assert all(is_admitted(node, machine) for machine in machines)
        assert [machine for machine in machines if is_admitted(node, machine)] == machines[-1:]


async def test_replacement_supersedes_its_predecessor_although_the_clock_went_back(tmp_path, monkeypatch):
    provision_cluster(directory := tmp_path / "cluster")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda now=time.time(): now + 86_400)  # noqa: B008
        replace_aggregator(directory, tmp_path / "first")
    replace_aggregator(directory, tmp_path / "second")
    async with open_node(get_node_directory(directory, "coordinator-1")) as node:
        assert [is_admitted(node, tmp_path / name) for name in ("first", "second")] == [False, True]


@pytest.mark.parametrize("release", ["0_1_0", "0_2_0", "0_3_0", "0_4_0"])
async def test_upgrade_admits_only_new_credentials_and_an_old_copy_still_replaces(
    tmp_path, monkeypatch, release
):
    directory = extract_archive(f"release_{release}.tar.xz", tmp_path, monkeypatch) / "cluster"
    archive = shutil.copytree(directory, tmp_path / "archive")
    assert list_credential_changes(directory)
    assert upgrade_credentials(directory) == list_credential_changes(directory) == []
    async with open_node(get_node_directory(directory, "coordinator-1")) as node:
        for machine in (*archive.glob("nodes/*"), *tmp_path.glob("replaced/*")):
            assert not is_admitted(node, machine)
        assert all(is_admitted(node, machine) for machine in directory.glob("nodes/*"))
        node.verifier.machines.record_entries(replace_aggregator(archive, tmp_path / "replacement"))
        assert not is_admitted(node, get_node_directory(directory, "aggregator-1"))
        assert is_admitted(node, tmp_path / "replacement")


def test_upgrade_asks_both_parties_for_a_new_grant(tmp_path, monkeypatch):
    root = extract_archive("release_0_4_0.tar.xz", tmp_path, monkeypatch) / "separate"
    directories = [path.parent for path in root.rglob("authority.toml")]
    assert ["fedlap key-holder grant" in upgrade_credentials(item)[0] for item in directories] == [True, True]
