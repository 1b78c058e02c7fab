"""A new address never takes a port of the other role's nodes on the same host."""

import pytest

from fedlap.operations.cluster.changes import add_aggregator, create_cluster, replace_node
from fedlap.operations.cluster.provisioning import list_topologies
from fedlap.protocol.errors import InvalidInputError


def test_replacement_takes_no_port_of_a_key_holder(tmp_path):
    create_cluster(tmp_path, "5", base_port=7400)
    replace_node(tmp_path, "coordinator-1", "127.0.0.1:7470")
    ports = [port for item in list_topologies(tmp_path) for peer in item.peers for port in peer.ports]
    assert len(ports) == len(set(ports))


def test_stated_port_of_the_other_role_is_refused(tmp_path):
    create_cluster(tmp_path, "3", base_port=7400)
    with pytest.raises(InvalidInputError, match="share port 7420"):
        add_aggregator(tmp_path, "127.0.0.1:7420")
    with pytest.raises(InvalidInputError, match="share port 7430"):
        replace_node(tmp_path / "key-holders", "key-holder-1", "127.0.0.1:7430")


def test_unrelated_topology_file_in_an_ancestor_directory_is_ignored(tmp_path):
    directory = tmp_path / "cluster"
    create_cluster(directory, "3", base_port=7400)
    (tmp_path / "cluster.toml").write_text('name = "another program"\n')
    assert (add_aggregator(directory, "127.0.0.1:7470") / "node.toml").exists()
    with pytest.raises(InvalidInputError, match="share port 7470"):
        replace_node(directory / "key-holders", "key-holder-1", "127.0.0.1:7470")
