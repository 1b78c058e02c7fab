"""`fedlap upgrade`. The tests of each release start the nodes that it has converted."""

import shutil

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.protocol.errors import ConflictError, NotFoundError
from fedlap.runtime.config import load_node_config
from fedlap.runtime.node import lock_data_directory
from tests.upgrade.archives import extract_archive, run_nodes


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_0_4_0.tar.xz", tmp_path, monkeypatch)


def run_upgrade(*arguments):
    return CliRunner().invoke(app, ["upgrade", *map(str, arguments)], catch_exceptions=False)


def read_files(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


@pytest.mark.parametrize("release", ["0_1_0", "0_2_0", "0_3_0", "0_4_0"])
def test_only_the_first_upgrade_writes(release, tmp_path, monkeypatch):
    directory = extract_archive(f"release_{release}.tar.xz", tmp_path, monkeypatch) / "cluster"
    data_directory = directory / "nodes" / "coordinator-1" / "data"
    (data_directory / "etcd" / "member").mkdir(parents=True)  # It may belong to the operator's own etcd.
    data_files = read_files(data_directory)
    files, check = read_files(directory), run_upgrade(directory, "--check")
    assert check.exit_code == 1 and "cancels job running" in check.output and "finished" not in check.output
    assert read_files(directory) == files

    upgrade = run_upgrade(directory)
    assert upgrade.exit_code == 0 and ("add-key-holders" in upgrade.output) == (release == "0_1_0")
    assert read_files(data_directory) == data_files
    files = read_files(directory)
    assert [run_upgrade(directory, *options).exit_code for options in (["--check"], [])] == [0, 0]
    assert read_files(directory) == files


async def test_nodes_that_start_together_beside_their_authority_convert_it_once(root):
    async with run_nodes(root, is_upgraded_first=False) as operator:
        assert (await operator.get_job("finished")).latest_version == 18 and await operator.get_policy()
    logs = "".join(path.read_text() for path in (root / "cluster" / "logs").iterdir())
    assert logs.count("Upgraded the credentials") == 1


def test_a_running_node_prevents_the_upgrade_but_not_the_check(root):
    files = read_files(root)
    with lock_data_directory(load_node_config(root / "cluster/key-holders/nodes/key-holder-3")):
        assert "needs an upgrade" in run_upgrade(root / "cluster", "--check").output
        with pytest.raises(ConflictError, match="key-holder-3 is running"):
            run_upgrade(root / "cluster")
    assert read_files(root) == files


def test_a_deployed_node_is_current_once_it_has_the_files_of_the_cluster_directory(root):
    source, deployed = root / "cluster/nodes/coordinator-1", root / "host/node"
    shutil.copytree(source, deployed)
    result = run_upgrade(deployed)
    assert result.exit_code == 1 and "copy its nodes/coordinator-1" in result.output
    assert run_upgrade(source).exit_code == 0
    shutil.copytree(source, deployed, ignore=shutil.ignore_patterns("data"), dirs_exist_ok=True)
    assert run_upgrade(deployed, "--check").exit_code == 0


@pytest.mark.parametrize("name", ["key-holders", "cluster"])
def test_separate_parties_are_told_to_exchange_a_new_grant(root, name):
    assert "`fedlap key-holder grant`" in run_upgrade(root / "separate" / name).output


def test_another_directory_is_refused_with_the_reason(root):
    with pytest.raises(NotFoundError, match="need no conversion"):
        run_upgrade(root / "backup")


def test_a_directory_without_the_data_of_its_nodes_announces_the_cancellations(root):
    for path in root.glob("cluster/nodes/*/data"):
        shutil.rmtree(path)
    outputs = [run_upgrade(root / "cluster", *options).output for options in (["--check"], [], ["--check"])]
    assert ["cancels every job" in output for output in outputs] == [True, True, False]
