"""No command takes the weak defaults of loopback to clients on other machines."""

import re

import pytest

from fedlap.operations.cluster.provisioning import create_access_profile, load_topology
from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.runtime.config import load_node_config

LEAVE_LOOPBACK = ("cluster", "set-public-url", "https://fedlap.test")


def remove_demo_terms(path):
    """Make the file one of release 0.3.0."""
    path.write_text(re.sub(r"demo_terms = \[[^]]*\]\n", "", path.read_text()))


def follow_remedy(run_command, error, directory):
    run_command(*re.search(r"`fedlap ([^`]+)`", str(error.value))[1].split(), "--directory", directory)


@pytest.mark.parametrize("is_old_directory", [False, True])
@pytest.mark.parametrize("options", ["", "--min-noise 0.01", "--min-sum-size 100", "--max-epsilon 8"])
def test_unstated_default_keeps_a_cluster_on_loopback(tmp_path, run_command, options, is_old_directory):
    run_command("cluster", "init", "--coordinators", 1, *options.split())
    if is_old_directory:
        remove_demo_terms(tmp_path / "key-holders" / "cluster.toml")
    with pytest.raises(ConflictError, match="loopback only") as error:
        run_command(*LEAVE_LOOPBACK)
    follow_remedy(run_command, error, tmp_path / "key-holders")
    run_command(*LEAVE_LOOPBACK)
    policy = create_access_profile(tmp_path, "device", "phone").privacy
    assert (policy.min_sum_size, policy.job_epsilon) == (100, 8)


@pytest.mark.parametrize("option", [("--max-total-epsilon", 30), ("--budget-period", "month")])
@pytest.mark.parametrize("is_set_later", [False, True])
def test_total_limit_does_not_state_max_epsilon(tmp_path, run_command, option, is_set_later):
    run_command(
        "cluster", "init", "--coordinators", 1, "--min-sum-size", 100, *(() if is_set_later else option)
    )
    if is_set_later:
        run_command("key-holder", "set-policy", *option, "--directory", tmp_path / "key-holders")
    with pytest.raises(ConflictError, match=r"\(max_epsilon\) is for loopback only") as error:
        run_command(*LEAVE_LOOPBACK)
    follow_remedy(run_command, error, tmp_path / "key-holders")
    run_command(*LEAVE_LOOPBACK)
    assert create_access_profile(tmp_path, "device", "phone").privacy.max_epsilon == 8


def test_stated_weak_term_may_leave_loopback(tmp_path, run_command):
    run_command("cluster", "init", "--coordinators", 1, "--min-sum-size", 100, "--max-epsilon", "inf")
    run_command(*LEAVE_LOOPBACK)
    remove_demo_terms(tmp_path / "key-holders" / "cluster.toml")
    run_command("cluster", "renew")
    assert not load_topology(tmp_path).is_loopback


@pytest.mark.parametrize("node_id", ["coordinator-1", "key-holder-1"])
def test_refused_replacement_keeps_the_address_of_the_node(tmp_path, run_command, node_id):
    run_command("cluster", "init", "--coordinators", 1)
    directory = tmp_path / "key-holders" if node_id == "key-holder-1" else tmp_path
    with pytest.raises(ConflictError, match="loopback only"):
        run_command("cluster", "replace", node_id, "--address", "host.test", "--cluster", directory)
    assert "127.0.0.1" in load_node_config(directory / "nodes" / node_id).url


def test_local_key_holders_do_not_join_the_directory_of_a_cluster_off_loopback(tmp_path, run_command):
    run_command("cluster", "init", "--coordinators", "host.test", "--aggregators", "host.test")
    with pytest.raises(InvalidInputError, match="--operator-holds-keys"):
        run_command("key-holder", "init", 1, "--directory", tmp_path / "key-holders")
    assert not (tmp_path / "key-holders").exists()


@pytest.mark.parametrize("is_connected_first", [False, True])
def test_grant_of_demo_key_holders_serves_only_loopback(tmp_path_factory, run_command, is_connected_first):
    holders = tmp_path_factory.mktemp("holders")
    write_grant = ("key-holder", "grant", holders / "grant.toml", "--directory", holders)
    connect = ("cluster", "add-key-holders", "--grant", holders / "grant.toml")
    run_command("cluster", "init", "--coordinators", 1, "--key-holders", 0)
    run_command("key-holder", "init", 1, "--directory", holders)
    run_command(*write_grant)
    run_command(*(connect if is_connected_first else LEAVE_LOOPBACK))
    with pytest.raises(ConflictError, match="loopback only") as error:
        run_command(*(LEAVE_LOOPBACK if is_connected_first else connect))
    run_command("cluster", "renew")
    follow_remedy(run_command, error, holders)
    for command in (write_grant, connect, LEAVE_LOOPBACK):
        assert run_command(*command).exit_code == 0
