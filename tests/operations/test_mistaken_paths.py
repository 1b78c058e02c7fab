"""Commands that get the path of another file or directory than they expect, or a part of an id."""

import re

import pytest

from fedlap.cli import token
from fedlap.key_holder.state import KeyHolderState
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError
from fedlap.replication.messages import Record
from fedlap.replication.state_files import write_record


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


def test_key_holder_data_is_not_taken_for_a_backup(cluster, run_command):
    (cluster / "data").mkdir()
    write_record(cluster / "data", Record(1, 1, (), encode_message(KeyHolderState())))
    with pytest.raises(InvalidInputError, match="data holds no coordinator's state"):
        run_command("cluster", "restore", "data", "nodes/coordinator-1")


def test_revocation_of_a_truncated_token_id_is_not_confirmed(cluster, run_command, monkeypatch):
    monkeypatch.setattr(token, "run_operator_call", lambda profile, call: None)
    output = run_command("token", "issue", "phone", "--output", "phone.toml").output
    token_id = re.search(r"\b[0-9a-f]{16}\b", output)[0]
    assert run_command("token", "revoke", f"token:{token_id}").output == f"Revoked token:{token_id}.\n"
    output = run_command("token", "revoke", f"token:{token_id[:-1]}").output
    assert "Revoked" not in output and "issues no id of that form" in output
