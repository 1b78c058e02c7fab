"""Restored revocations leave the operator of a new cluster a valid token."""

import shutil

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.coordinator.state.migration import create_record, read_state
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.operations.cluster.provisioning import get_node_directory, read_operator_subject
from fedlap.protocol.log import Log
from fedlap.replication.state_files import BLOB_DIRECTORY_NAME, read_record, write_record
from fedlap.runtime.config import load_node_config
from fedlap.security.certificates import load_certificates
from fedlap.security.files import load_node_credentials
from fedlap.security.manifest_signatures import get_fingerprint
from fedlap.storage.blobs import BlobStore
from tests.support.cluster import provision_cluster


@pytest.fixture
def node_directory(tmp_path):
    provision_cluster(tmp_path / "cluster")
    return get_node_directory(tmp_path / "cluster", "coordinator-1")


def restore_revocation(backup_directory, node_directory, entry, fingerprints=()):
    store = BlobStore(backup_directory / BLOB_DIRECTORY_NAME)
    state = ServiceState(revocations=Log([entry]), authority_fingerprints=fingerprints)
    write_record(backup_directory, create_record((1, 1), state, store, store.has_blob))
    arguments = ["cluster", "restore", str(backup_directory), str(node_directory)]
    output = CliRunner().invoke(app, arguments, catch_exceptions=False).output
    restored_blobs = BlobStore(node_directory / "data" / BLOB_DIRECTORY_NAME)
    assert list(read_state(read_record(node_directory / "data"), restored_blobs).revocations) == [entry]
    return output


@pytest.mark.parametrize(("entry", "is_replaced"), [("subject:operator", True), ("subject:other", False)])
def test_restore_replaces_only_a_revoked_operator_token(tmp_path, node_directory, entry, is_replaced):
    restore_revocation(tmp_path / "backup", node_directory, entry)
    assert (read_operator_subject(tmp_path / "cluster" / "operator.toml") != "operator") == is_replaced


@pytest.mark.parametrize("is_deployed", [True, False])
def test_restore_without_a_readable_authority_prints_the_remedy(tmp_path, node_directory, is_deployed):
    if is_deployed:
        node_directory = shutil.copytree(node_directory, tmp_path / "host" / "coordinator-1")
    else:
        (tmp_path / "cluster" / "authority.toml").write_text("[")
    output = restore_revocation(tmp_path / "backup", node_directory, "subject:operator")
    assert "token issue NEW_NAME" in output


def test_move_avoids_the_subject_that_the_former_cluster_may_have_revoked_later(tmp_path, node_directory):
    deployed_directory = shutil.copytree(node_directory, tmp_path / "host" / "coordinator-1")
    for index, directory in enumerate((deployed_directory, node_directory)):
        output = restore_revocation(tmp_path / f"backup-{index}", directory, "subject:other", ("0" * 64,))
        assert ("token issue NEW_NAME" in output) == (directory == deployed_directory)
    assert read_operator_subject(tmp_path / "cluster" / "operator.toml") != "operator"


def test_restore_into_the_same_cluster_keeps_the_operator_token(tmp_path, node_directory):
    credentials = load_node_credentials(load_node_config(node_directory).credentials_path)
    fingerprints = ("0" * 64, *map(get_fingerprint, load_certificates(credentials.authority_certificates)))
    restore_revocation(tmp_path / "backup", node_directory, "subject:other", fingerprints)
    assert read_operator_subject(tmp_path / "cluster" / "operator.toml") == "operator"
