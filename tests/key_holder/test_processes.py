"""Three key-holder processes, and the commands of the organisation that runs them."""

import asyncio
import contextlib
import math
import shutil
import signal

import numpy as np
import pytest
from typer.testing import CliRunner

from fedlap.aggregation.masking.masked_format import compute_check_digest
from fedlap.aggregation.privacy.policy import find_policy_violation
from fedlap.cli.main import app
from fedlap.operations.cluster.processes import NodeProcesses
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory, load_topology
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from fedlap.protocol.node_messages import NODE_BLOB_PATH
from fedlap.protocol.privacy import OPERATOR_KEYS_WARNING, PrivacyPolicy
from fedlap.replication.messages import REPLICA_PATH
from fedlap.runtime.config import load_node_config
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.transport.config import load_access_profile
from tests.support.cluster import provision_cluster, wait_until
from tests.support.masking import MaskedJob

POLICY = PrivacyPolicy(min_sum_size=2, min_noise=0.1)


def run_command(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False).output


def is_readable_by_others(path):
    with contextlib.suppress(FileNotFoundError):
        return path.is_file() and path.stat().st_size and path.stat().st_mode & 0o077


async def test_one_release_survives_a_pause_and_old_and_empty_disks(tmp_path):
    provision_cluster(tmp_path, key_holder_count=3, policy=POLICY)
    nodes, node_ids = (
        NodeProcesses(tmp_path / "key-holders"),
        [f"key-holder-{number}" for number in (1, 2, 3)],
    )
    profiles = [
        load_access_profile(get_node_directory(tmp_path, f"{role}-1") / "key_holders.toml")
        for role in ("coordinator", "aggregator")
    ]
    coordinator, aggregator = map(KeyHolderClient, profiles)
    operator, intruder = (
        OperatorClient(load_access_profile(nodes.directory / "operator.toml")),
        OperatorClient(profiles[0]),
    )

    async def list_leader_ids():
        statuses = (await operator.get_node_statuses()).values()
        replicas = [status.replica for status in statuses if not isinstance(status, UnavailableError)]
        return [replica.node_id for replica in replicas if replica.role == "leader"]

    async def restart_nodes(node_ids, source=None):
        for node_id in node_ids:
            nodes.kill_node(node_id)
            shutil.rmtree(get_node_directory(tmp_path, node_id) / "data")
            if source:
                shutil.copytree(source, get_node_directory(tmp_path, node_id) / "data")
        for node_id in node_ids:
            nodes.start_node(node_id)
        await nodes.wait_until_ready()

    async def release_round(contributions):
        release = await coordinator.request_release(reference, contributions, check_digest, 2.0)
        return release, await coordinator.fetch_mask_sum(api.MaskSumRequest(reference, 0, 3000), 2.0)

    create_access_profile(tmp_path, "device", "client-0")
    try:
        for node_id in node_ids:
            nodes.start_node(node_id)
        await nodes.wait_until_ready()
        reply = await coordinator.get_policy()
        assert (reply.policy, reply.enrolled_count, reply.operator_holds_keys) == (POLICY, 1, True)
        job = MaskedJob(3000, POLICY, await coordinator.create_key("job"), clients_per_round=4)
        await coordinator.register_job(encode_message(job.descriptor))
        enrolments = [create_access_profile(tmp_path, "device", f"client-{i}").privacy for i in range(4)]
        assert find_policy_violation(job.descriptor, enrolments[0], enrolments[0].identity_keys) is None
        assert (await coordinator.get_policy()).enrolled_count == 4
        await operator.send_enrolled_count(9)
        assert (await coordinator.get_policy()).enrolled_count == 9
        updates = [
            job.encode_update(np.zeros(3000, np.float32), index, credential=enrolment.credential)
            for index, enrolment in enumerate(enrolments)
        ]
        reference, contributions = api.RoundReference(job.digest, 1), [item for _, item in updates]
        sums = np.zeros(64, job.scheme.sum_dtype)
        job.scheme.fold_updates(sums, 0, [payload for payload, _ in updates])
        check_digest = compute_check_digest(sums, job.masking.ring_bits)
        queries = tuple(job.create_query(payload, item.digest) for payload, item in updates)
        reply = await aggregator.check_updates(api.CheckRequest(reference, queries), 10.0)
        assert {result.verdict for result in reply.results} == {"accepted"}

        (leader_id,) = await wait_until(list_leader_ids)
        data_paths = (get_node_directory(tmp_path, leader_id) / "data").rglob("*")
        assert not [path for path in data_paths if is_readable_by_others(path)]
        leader_url = load_topology(nodes.directory).get_peer(leader_id).url
        with pytest.raises(ForbiddenError):
            await aggregator.request_release(reference, contributions, check_digest, 2.0)
        for method, path in (("GET", NODE_BLOB_PATH.format(digest=job.digest)), ("POST", REPLICA_PATH)):
            with pytest.raises(ForbiddenError):
                await intruder.http.request_json(method, leader_url + path, timeout_seconds=60)

        nodes.processes[leader_id].send_signal(signal.SIGSTOP)
        shutil.copytree(get_node_directory(tmp_path, leader_id) / "data", tmp_path / "old")
        first_release = await release_round(contributions)
        nodes.processes[leader_id].send_signal(signal.SIGCONT)
        assert await release_round(contributions[:3]) == first_release
        await restart_nodes([leader_id], tmp_path / "old")
        await restart_nodes([next(node_id for node_id in node_ids if node_id != leader_id)])
        assert await release_round(contributions[1:]) == first_release
        assert "No problems" in await asyncio.to_thread(
            run_command, "key-holder", "status", "--directory", nodes.directory
        )
        await restart_nodes(node_ids)
        with pytest.raises(NotFoundError):
            await release_round(contributions[:3])
    finally:
        for node_id in list(nodes.processes):
            nodes.kill_node(node_id)
        await asyncio.gather(coordinator.aclose(), aggregator.aclose())
        await asyncio.gather(operator.http.close_connections(), intruder.http.close_connections())


@pytest.fixture
def sent_counts(monkeypatch):
    """Replaces the request to key holders off loopback, whose hosts do not exist."""
    counts = []

    async def send_enrolled_count(client, count, summary):
        counts.append(count)
        raise UnavailableError("no key holder answered")

    monkeypatch.setattr(OperatorClient, "send_enrolled_count", send_enrolled_count)
    return counts


@pytest.mark.parametrize(
    ("options", "key_holder_count", "min_sum_size", "epsilons"),
    [
        ("--coordinators 1", 1, 2, (math.inf, math.inf)),
        ("--coordinators 3 --min-sum-size 7 --max-epsilon 4 --max-total-epsilon 9", 3, 7, (4, 9)),
        ("--coordinators 1 --public-url https://example.com --operator-holds-keys", 1, 100, (8, math.inf)),
        ("--coordinators a,b,c --aggregators a --operator-holds-keys --max-epsilon 4", 3, 100, (4, 4)),
        ("--coordinators 1 --key-holders k1,k2,k3 --operator-holds-keys", 3, 100, (8, math.inf)),
    ],
)
def test_init_and_issue_need_no_extra_step(
    tmp_path, sent_counts, options, key_holder_count, min_sum_size, epsilons
):
    output = run_command("cluster", "init", "--cluster", tmp_path, *options.split())
    assert output.count("key-holders/nodes/") == key_holder_count
    assert OPERATOR_KEYS_WARNING in output and ("no noise" in output) == (epsilons[0] == math.inf)
    run_command("token", "issue", "phone", "--cluster", tmp_path, "--output", tmp_path / "phone.toml")
    privacy = load_access_profile(tmp_path / "phone.toml").privacy
    assert privacy.min_sum_size == min_sum_size
    assert (privacy.job_epsilon, privacy.total_epsilon) == epsilons
    assert sent_counts == [1] * (key_holder_count == 3 and min_sum_size == 100)
    assert privacy.credential and privacy.identity_keys


@pytest.mark.parametrize(
    "options",
    [
        "--key-holders 2",
        "--key-holders 5",
        "--min-sum-size 1",
        "--min-noise nan",
        "--max-epsilon nan",
        "--max-total-epsilon 0",
        "--key-holders k1,k2,k3",
        "--aggregators a --key-holders 1",
        "--aggregators a --max-epsilon 4",
    ],
)
def test_invalid_options_create_nothing(tmp_path, options):
    with pytest.raises(InvalidInputError):
        run_command("cluster", "init", "--cluster", tmp_path, *options.split())
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("option", ["--aggregators=a", "--public-url=https://example.com"])
def test_operator_off_loopback_gets_no_key_of_the_key_holders_unasked(tmp_path, option):
    assert "No key holders yet" in run_command("cluster", "init", "--cluster", tmp_path, option)
    for command in (
        ("cluster", "add-key-holders", "--cluster", tmp_path),
        ("key-holder", "init", "k1,k2,k3", "--directory", tmp_path / "key-holders"),
    ):
        with pytest.raises(InvalidInputError, match="--operator-holds-keys"):
            run_command(*command)
    assert not list(tmp_path.rglob("key-holder*"))


@pytest.mark.parametrize("command", [("set-public-url", "https://example.com"), ("add-aggregator", "a")])
def test_demo_policy_does_not_leave_loopback(tmp_path, command):
    run_command("cluster", "init", "--cluster", tmp_path)
    with pytest.raises(ConflictError, match="loopback only"):
        run_command("cluster", *command, "--cluster", tmp_path)
    options = ("--min-sum-size", 100, "--max-epsilon", 8, "--directory", tmp_path / "key-holders")
    run_command("key-holder", "set-policy", *options)
    run_command("cluster", *command, "--cluster", tmp_path)
    assert not load_topology(tmp_path).is_loopback


def test_another_organisation_keeps_its_keys_and_enrols_the_devices(tmp_path, sent_counts):
    cluster, holders, profile_path = tmp_path / "cluster", tmp_path / "holders", tmp_path / "phone.toml"
    run_command("cluster", "init", "--cluster", cluster, "--key-holders", "0")
    run_command("key-holder", "init", "k1,k2,k3", "--directory", holders, "--min-noise", "0.1")
    run_command("key-holder", "grant", tmp_path / "grant.toml", "--directory", holders)
    run_command("cluster", "add-key-holders", "--cluster", cluster, "--grant", tmp_path / "grant.toml")
    run_command("cluster", "add-aggregator", "--cluster", cluster)
    node_profile = load_access_profile(get_node_directory(cluster, "aggregator-3") / "key_holders.toml")
    assert node_profile.coordinator_urls == ("https://k1:7420", "https://k2:7420", "https://k3:7420")
    assert "PRIVATE" not in (tmp_path / "grant.toml").read_text()
    run_command("token", "issue", "phone", "--cluster", cluster, "--output", profile_path)
    assert load_access_profile(profile_path).privacy is None
    run_command("key-holder", "set-policy", "--directory", holders, "--max-epsilon", "8")
    run_command("key-holder", "rotate", "identity", "add", "--directory", holders)
    with pytest.raises(InvalidInputError, match="must not handle profiles"):
        run_command("key-holder", "enrol", profile_path, "--directory", holders)
    (tmp_path / "devices.txt").write_text("client_id\nphone-1")
    options = ("--devices", tmp_path / "devices.txt", "--output", tmp_path / "enrolments")
    for _ in range(2):
        assert "did not answer" in run_command("key-holder", "enrol", *options, "--directory", holders)
    shutil.rmtree(get_node_directory(holders, "key-holder-3"))
    run_command("key-holder", "replace", "key-holder-3", "--directory", holders)
    config = load_node_config(get_node_directory(holders, "key-holder-3"))
    assert (sent_counts, config.enrolled_count, config.operator_holds_keys) == ([1, 1], 1, False)
    enrolment_path = tmp_path / "enrolments" / "phone-1.toml"
    privacy = load_access_profile(profile_path, enrolment_path).privacy
    enrolment_path.write_text('coordinator_urls = ["https://k1"]\n' + enrolment_path.read_text())
    with pytest.raises(InvalidInputError, match="coordinator_urls"):
        load_access_profile(profile_path, enrolment_path)
    assert (privacy.min_sum_size, privacy.min_noise, privacy.max_epsilon) == (100, 0.1, 8)
    assert len(privacy.identity_keys) == 2
