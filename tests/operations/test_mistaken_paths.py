"""Commands that get the path of another file or directory than they expect."""

import pytest

from fedlap.protocol.errors import ConflictError, NotFoundError


@pytest.fixture
def cluster(tmp_path, run_command, monkeypatch):
    run_command("cluster", "init", "--coordinators", "1", "--aggregators", "1")
    (tmp_path / "devices.txt").write_text("phone\nauthority\n")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FEDLAP_KEY_HOLDERS", "key-holders")
    return tmp_path


def read_toml_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*.toml")}


@pytest.mark.parametrize(
    "command",
    [
        "token issue phone --output authority.toml",
        "token issue --devices devices.txt --output .",
        "key-holder grant key-holders/authority.toml --replace",
        "key-holder enrol --devices devices.txt --output key-holders",
    ],
)
def test_output_never_replaces_the_signing_keys(cluster, run_command, command):
    contents = read_toml_files(cluster)
    with pytest.raises(ConflictError, match=r"authority\.toml exists"):
        run_command(*command.split())
    assert read_toml_files(cluster) == contents


@pytest.mark.parametrize("command", ["token issue phone --output out.toml", "key-holder grant out.toml"])
def test_output_replaces_an_empty_file_and_an_earlier_output(cluster, run_command, command):
    (path := cluster / "out.toml").touch()
    for _ in range(2):
        inode = path.stat().st_ino
        assert run_command(*command.split()).exit_code == 0
        assert path.stat().st_ino != inode


def test_enrolments_do_not_replace_the_profiles_of_the_same_clients(cluster, run_command):
    run_command("token", "issue", "--devices", "devices.txt", "--output", "clients")
    with pytest.raises(ConflictError, match=r"clients/\w+\.toml exists"):
        run_command("key-holder", "enrol", "--devices", "devices.txt", "--output", "clients")


@pytest.mark.parametrize("command", ["cluster backup . backup", "cluster restore backup .", "node ."])
def test_cluster_directory_is_not_taken_for_a_node_directory(cluster, run_command, command):
    with pytest.raises(NotFoundError, match="is not a node's directory"):
        run_command(*command.split())


def test_missing_key_holder_directory_names_the_option(cluster, run_command):
    with pytest.raises(NotFoundError, match="--directory or FEDLAP_KEY_HOLDERS"):
        run_command("key-holder", "renew", "--directory", "absent")
