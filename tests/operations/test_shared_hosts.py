"""Set-up on a host that has other programs' files, or two names."""

import shutil

import pytest

from fedlap.coordinator.state.migration import create_record
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.operations.backups.backup import restore_backup
from fedlap.operations.cluster.addresses import create_peers
from fedlap.operations.cluster.changes import create_cluster, renew_credentials
from fedlap.operations.cluster.provisioning import get_node_directory, load_topology
from fedlap.operations.custody.key_holders import PolicyOptions, create_separate_key_holders
from fedlap.protocol.errors import InvalidInputError
from fedlap.replication.state_files import BLOB_DIRECTORY_NAME, write_record
from fedlap.runtime.config import load_node_config
from fedlap.storage.blobs import BlobStore
from tests.support.cluster import provision_cluster

FOREIGN_TOPOLOGY = '[cluster]\nname = "database"\n'


@pytest.mark.parametrize("content", [FOREIGN_TOPOLOGY, "{{ template }}"])
def test_foreign_cluster_file_leaves_key_holders_independent(tmp_path, content):
    (tmp_path / "cluster.toml").write_text(content)
    create_separate_key_holders(directory := tmp_path / "holders", "keys.example", PolicyOptions())
    renew_credentials(directory)
    assert load_node_config(get_node_directory(directory, "key-holder-1")).operator_holds_keys is False


@pytest.mark.parametrize("intact_name", ["cluster.toml", "authority.toml", "operator.toml", "nodes"])
def test_damaged_cluster_directory_still_holds_the_keys(tmp_path, intact_name):
    provision_cluster(source := tmp_path / "source")
    directory = shutil.copytree(source / "key-holders", tmp_path / "damaged" / "key-holders")
    (directory.parent / "cluster.toml").write_text("")
    (source / intact_name).replace(directory.parent / intact_name)
    renew_credentials(directory)
    assert load_node_config(get_node_directory(directory, "key-holder-1")).operator_holds_keys is True


def test_restore_ignores_a_foreign_cluster_file(tmp_path):
    provision_cluster(tmp_path / "cluster")
    source_directory = get_node_directory(tmp_path / "cluster", "coordinator-1")
    node_directory = shutil.copytree(source_directory, tmp_path / "fedlap" / "coordinator-1")
    (tmp_path / "cluster.toml").write_text(FOREIGN_TOPOLOGY)
    store = BlobStore(tmp_path / "backup" / BLOB_DIRECTORY_NAME)
    state = ServiceState(aggregator_urls={"aggregator-1": "https://127.0.0.1:1"})
    write_record(tmp_path / "backup", create_record((1, 1), state, store, store.has_blob))
    assert restore_backup(tmp_path / "backup", node_directory).awaited_aggregator_ids == ("aggregator-1",)


@pytest.mark.parametrize("role", ["coordinator", "aggregator", "key_holder"])
def test_localhost_shares_its_ports_with_the_loopback_address(role):
    peers = create_peers(role, ["127.0.0.1", "localhost", "127.0.0.1"])
    ports = [port for peer in peers for port in peer.ports]
    assert len(ports) == len(set(ports))
    with pytest.raises(InvalidInputError, match="share port 9000"):
        create_peers(role, ["127.0.0.1:9000", "localhost:9000"])


def test_default_aggregator_port_avoids_a_coordinator_on_localhost(tmp_path):
    create_cluster(tmp_path, "localhost:10730", "1", base_port=10700)
    ports = [port for peer in load_topology(tmp_path).peers for port in peer.ports]
    assert len(ports) == len(set(ports))
