"""The labels of sites, from the commands that set them to the status that shows them."""

import pytest

from fedlap.protocol.errors import InvalidInputError
from fedlap.runtime.config import load_node_config


def read_sites(directory, role):
    return [load_node_config(path).site for path in sorted(directory.glob(f"**/nodes/{role}-*"))]


def test_the_nodes_of_each_role_take_the_sites_in_turn(tmp_path, run_command):
    output = run_command("cluster", "init", "--aggregators", 4, "--sites", "Oslo, lima,pune").output
    assert "Warning" not in output and "lima" in output
    assert read_sites(tmp_path, "aggregator") == ["oslo", "lima", "pune", "oslo"]
    for role in ("coordinator", "key-holder"):
        assert read_sites(tmp_path, role) == ["oslo", "lima", "pune"]


def test_a_node_gets_the_site_of_its_address_or_host_and_keeps_it_when_replaced(tmp_path, run_command):
    hosts = "a=192.0.2.1,a=192.0.2.2,b=[2001:db8::1]:7500,b=192.0.2.4,c=192.0.2.5"
    run_command("cluster", "init", "--coordinators", hosts, "--aggregators", 1, "--operator-holds-keys")
    assert read_sites(tmp_path, "key-holder") == ["a", "b", "c"]
    with pytest.raises(InvalidInputError, match="--site; the cluster has a, b, c"):
        run_command("cluster", "add-aggregator", "192.0.2.6")
    for arguments in (["192.0.2.5"], ["b=192.0.2.6"], ["192.0.2.7", "--site", "C"]):
        run_command("cluster", "add-aggregator", *arguments)
    run_command("cluster", "replace", "aggregator-3", "--address", "192.0.2.8")
    run_command("cluster", "replace", "aggregator-1", "--address", "c=192.0.2.9")
    assert read_sites(tmp_path, "aggregator") == ["c", "c", "b", "c"]


def test_init_warns_of_a_site_with_a_majority(run_command):
    output = run_command("cluster", "init", "--sites", "a,b").output
    assert all(
        f"a holds a majority of the {name}, 2 of 3" in output for name in ("coordinators", "key holders")
    )


def test_existing_nodes_can_be_labelled(tmp_path, run_command):
    run_command("cluster", "init")
    run_command("cluster", "set-site", "oslo", "coordinator-2", "key-holder-1")
    assert read_sites(tmp_path, "key-holder") == ["oslo", "", ""]
    peers = load_node_config(tmp_path / "nodes" / "aggregator-1").coordinators
    assert [peer.site for peer in peers] == ["", "oslo", ""]
    with pytest.raises(InvalidInputError, match="not the name of a site"):
        run_command("cluster", "set-site", "new york", "coordinator-1")
