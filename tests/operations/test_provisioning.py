"""The commands that change a cluster directory, checked through the files that nodes load."""

import errno
import fcntl
import re
import shutil
import sqlite3
import ssl
import stat
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jwt
import pytest
from aiohttp import web
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.coordinator.server import run_coordinator
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.cluster import changes
from fedlap.operations.cluster.provisioning import (
    ProfileIssuer,
    create_access_profile,
    get_node_directory,
    load_authority,
    load_topology,
)
from fedlap.operations.custody.key_holders import PolicyOptions, change_policy
from fedlap.operations.enrolment.client_lists import read_client_ids
from fedlap.operations.enrolment.enrolment_registry import (
    count_enrolments,
    record_enrolments,
    record_revocation,
)
from fedlap.operations.enrolment.issuers import create_issuer
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import ConflictError, FedlapError, InvalidInputError, UnauthenticatedError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.runtime import config as runtime_config
from fedlap.runtime.config import load_node_config, update_node_settings
from fedlap.runtime.node import open_node
from fedlap.runtime.server import serve_routes
from fedlap.security.certificates import create_certificate_authority, issue_certificate, load_certificates
from fedlap.security.files import load_node_credentials
from fedlap.security.signing_keys import create_signing_key
from fedlap.security.tokens import bind_token, read_unverified_claims
from fedlap.transport.config import load_access_profile
from fedlap.transport.server import create_response
from tests.coordinator.fleet import run_tasks
from tests.support.certificates import install_own_certificate
from tests.support.cluster import provision_cluster
from tests.support.syncs import record_synced_inodes


def load_config(directory, node_id):
    return load_node_config(get_node_directory(directory, node_id))


async def reply_empty(request):
    return create_response()


async def check_compatibility(sender_directory, receiver_directory):
    """Raise unless the sender trusts the receiver's certificate and the receiver its token."""
    async with (
        open_node(sender_directory) as sender,
        open_node(receiver_directory) as receiver,
        serve_routes(receiver, [web.get("/node/check", reply_empty)], lambda: True),
    ):
        await sender.http.request_json("GET", receiver.config.url + "/node/check", timeout_seconds=60)


def test_local_cluster_listens_on_loopback_and_keeps_secrets_private(tmp_path, run_command):
    run_command("cluster", "init", "--coordinators", 3)
    assert [peer.ports for peer in load_topology(tmp_path).peers] == [
        [7400, 7415], [7403, 7416], [7406, 7417], [7430], [7431]
    ]  # fmt: skip
    assert load_config(tmp_path, "aggregator-2").listen_host == "127.0.0.1"
    for path in tmp_path.rglob("*.*"):
        assert (
            path.name in ("authorities.pem", "ca.pem", "certificate.pem")
            or stat.S_IMODE(path.stat().st_mode) == 0o600
        )
        assert "PRIVATE KEY" not in path.read_text() or path.name in (
            "authority.toml",
            "credentials.toml",
            "key.pem",
        )
    with pytest.raises(ConflictError, match="already holds"):
        run_command("cluster", "init")


def test_key_holders_that_are_added_to_a_local_cluster_follow_its_base_port(tmp_path, run_command):
    run_command("cluster", "init", "--coordinators", 3, "--key-holders", 0, "--base-port", 9400)
    run_command("cluster", "add-key-holders")
    assert [peer.port for peer in load_topology(tmp_path / "key-holders").peers] == [9420, 9421, 9422]


def test_multi_host_cluster_takes_names_and_addresses(tmp_path, run_command):
    run_command(
        "cluster", "init", "--coordinators", "a.test,192.0.2.1:443,[2001:db8::1]", "--aggregators", "a.test"
    )
    expected_urls = ("https://a.test:7400", "https://192.0.2.1:443", "https://[2001:db8::1]:7400")
    assert load_access_profile(tmp_path / "operator.toml").coordinator_urls == expected_urls
    assert load_config(tmp_path, "aggregator-1").listen_host == "::"


@pytest.mark.parametrize(
    ("coordinators", "aggregators", "expected_message"),
    [
        ("2", "1", "1, 3 or 5"),
        ("1", "0", "at least one aggregator"),
        ("https://a.test", "1", "is not HOST"),
        ("a.test:65535", "1", "out of range"),
        ("a.test:7400", "a.test:7415", "share port 7415"),
    ],
)
def test_invalid_topology_is_refused_before_any_file_is_written(
    tmp_path, coordinators, aggregators, expected_message
):
    with pytest.raises(InvalidInputError, match=expected_message):
        changes.create_cluster(tmp_path, coordinators, aggregators, 7400)
    assert list(tmp_path.iterdir()) == []


def test_misspelt_setting_is_named(tmp_path):
    provision_cluster(tmp_path)
    path = get_node_directory(tmp_path, "aggregator-1") / "node.toml"
    path.write_text(path.read_text().replace("spool_limit_bytes", "spool_limit"))
    with pytest.raises(InvalidInputError, match=r"node\.toml.*spool_limit"):
        load_node_config(path.parent)


def test_replacement_address_reaches_all_nodes_and_keeps_their_settings(tmp_path, run_command):
    provision_cluster(tmp_path, coordinator_count=3, policy=PrivacyPolicy())
    update_node_settings(get_node_directory(tmp_path, "coordinator-2"), retained_job_count=3)
    result = run_command("cluster", "replace", "coordinator-2", "--address", "new.test:8000")
    assert load_authority(tmp_path).get_replacement_entry("coordinator-2") in result.stdout
    config = load_config(tmp_path, "coordinator-2")
    assert (config.url, config.listen_host, config.retained_job_count) == (
        "https://new.test:8000",
        "::",
        3,
    )
    assert load_config(tmp_path, "aggregator-1").coordinators[1].url == config.url


def test_aggregators_get_a_new_coordinator_address_before_the_replacement_starts(tmp_path, run_command):
    provision_cluster(tmp_path, coordinator_count=3, policy=PrivacyPolicy())
    output = run_command("cluster", "replace", "coordinator-2", "--address", "new.test").stdout
    assert output.index("aggregators'") < output.index("to new.test") < output.index("other coordinators'")


async def test_issued_and_external_tokens_are_accepted_until_distrusted(tmp_path, run_command):
    provision_cluster(tmp_path)
    key = create_signing_key()
    (tmp_path / "issuer.pem").write_text(key.public)
    external_token = jwt.encode(
        {"sub": "b", "aud": "phones", "exp": time.time() + 3600}, jwt.Key.load(key.private, "EdDSA")
    )
    run_command("token", "issue", "a", "--role", "operator", "--output", tmp_path / "a.toml")
    run_command("token", "trust", "accounts", tmp_path / "issuer.pem", "--audience", "phones")
    async with open_node(get_node_directory(tmp_path, "aggregator-1")) as node:
        assert node.verifier.verify_token(load_access_profile(tmp_path / "a.toml").token)[:2] == (
            "operator",
            "a",
        )
        assert node.verifier.verify_token(external_token)[:2] == ("device", "b")
    run_command("token", "distrust", "accounts")
    async with open_node(get_node_directory(tmp_path, "aggregator-1")) as node:
        with pytest.raises(UnauthenticatedError):
            node.verifier.verify_token(external_token)


@pytest.mark.parametrize("kind", ["certificate", "token"])
async def test_nodes_one_rotation_step_apart_accept_each_other(tmp_path, run_command, kind):
    provision_cluster(tmp_path)
    with pytest.raises(ConflictError, match="is add, not retire"):
        run_command("cluster", "rotate", kind, "retire")
    current_directory = get_node_directory(tmp_path, "coordinator-1")
    for step in ("add", "activate", "retire"):
        previous_directory = shutil.copytree(current_directory, tmp_path / f"before-{step}")
        run_command("cluster", "rotate", kind, step)
        await check_compatibility(previous_directory, current_directory)
        await check_compatibility(current_directory, previous_directory)
    with pytest.raises(FedlapError):
        await check_compatibility(tmp_path / "before-add", current_directory)


def read_tls_files(config):
    return [path.read_text() for path in (config.ca_path, config.certificate_path, config.key_path)]


@pytest.mark.parametrize("keeps_cluster_authority", [False, True])
def test_operators_own_certificates_survive_every_change(tmp_path, run_command, keeps_cluster_authority):
    provision_cluster(tmp_path)
    config, company = load_config(tmp_path, "aggregator-1"), create_certificate_authority()
    certificate = issue_certificate(company, "company host", ["127.0.0.1"])
    first_authority = config.ca_path.read_text()
    config.ca_path.write_text("# Company\n" + company.public + first_authority * keeps_cluster_authority)
    config.certificate_path.write_text(certificate.public)
    config.key_path.write_text(certificate.private)
    expected_files = read_tls_files(config)
    run_command("cluster", "add-aggregator")
    run_command("cluster", "renew")
    assert read_tls_files(config) == expected_files
    for step in ("add", "activate", "retire"):
        run_command("cluster", "rotate", "certificate", step)
    assert read_tls_files(config)[1:] == expected_files[1:]
    for trusted in (
        config.ca_path.read_text(),
        load_config(tmp_path, "aggregator-2").ca_path.read_text(),
        load_access_profile(tmp_path / "operator.toml").ca_certificate,
    ):
        assert company.public in trusted and first_authority not in trusted


@pytest.mark.parametrize("is_used_by_other_node", [False, True])
def test_external_authority_leaves_all_files_with_its_last_certificate(
    tmp_path, run_command, is_used_by_other_node
):
    provision_cluster(tmp_path, aggregator_count=2)
    first, second = (load_config(tmp_path, f"aggregator-{number}") for number in (1, 2))
    company, cluster_authority = create_certificate_authority(), first.ca_path.read_text()
    certificate = issue_certificate(company, "company host", ["127.0.0.1"])
    first.ca_path.write_text(cluster_authority + company.public)
    first.certificate_path.write_text(certificate.public)
    first.key_path.write_text(certificate.private)
    run_command("cluster", "renew")
    coordinator = load_config(tmp_path, "coordinator-1")
    assert len(ssl.create_default_context(cadata=coordinator.ca_path.read_text()).get_ca_certs()) == 2
    if is_used_by_other_node:
        second.certificate_path.write_text(certificate.public)
        second.key_path.write_text(certificate.private)
    first.ca_path.write_text(cluster_authority)
    first.certificate_path.unlink()
    run_command("cluster", "renew")
    bundles = [config.ca_path.read_text() for config in (first, second, coordinator)]
    bundles.append(load_access_profile(tmp_path / "operator.toml").ca_certificate)
    assert {company.public in bundle for bundle in bundles} == {is_used_by_other_node}


@pytest.mark.parametrize("is_in_every_node", [False, True])
def test_new_profiles_trust_an_unused_authority_while_every_node_does(
    tmp_path, run_command, is_in_every_node
):
    provision_cluster(tmp_path)
    company, node_ids = (
        create_certificate_authority(),
        ["coordinator-1", "aggregator-1"][: 1 + is_in_every_node],
    )
    cluster_authority = load_config(tmp_path, "coordinator-1").ca_path.read_text()
    for node_id in node_ids:
        load_config(tmp_path, node_id).ca_path.write_text(cluster_authority + company.public)

    def is_trusted():
        return company.public in create_access_profile(tmp_path, "viewer", "user").ca_certificate

    assert is_trusted() == is_in_every_node
    run_command("cluster", "add-aggregator")
    assert is_trusted() == is_in_every_node
    for node_id in node_ids:
        load_config(tmp_path, node_id).ca_path.write_text(cluster_authority)
    run_command("cluster", "renew")
    assert not is_trusted() and load_config(tmp_path, "aggregator-2").ca_path.read_text() == cluster_authority


@pytest.mark.parametrize("renewed_name", ["cluster", "elsewhere"])
async def test_operator_holds_the_keys_of_a_linked_key_holder_directory(tmp_path, renewed_name):
    directory = tmp_path / "cluster"
    provision_cluster(directory)
    (directory / "key-holders").rename(tmp_path / "elsewhere")
    (directory / "key-holders").symlink_to(tmp_path / "elsewhere")
    changes.renew_credentials(tmp_path / renewed_name)
    nodes = [
        run_coordinator(get_node_directory(directory, "coordinator-1")),
        run_key_holder(get_node_directory(directory, "key-holder-1")),
    ]
    profile = load_access_profile(directory / "operator.toml")
    async with run_tasks(nodes), OperatorClient(profile, retry_seconds=120) as operator:
        assert (await operator.get_policy()).operator_holds_keys


def test_new_certificates_are_valid_for_a_clock_that_is_a_month_slow(tmp_path):
    provision_cluster(tmp_path)
    authority, certificate, _ = read_tls_files(load_config(tmp_path, "aggregator-1"))
    for each in load_certificates(authority + certificate):
        assert each.not_valid_before_utc.timestamp() < time.time() - 31 * 86_400


def test_list_of_devices_gets_one_private_profile_each(tmp_path, run_command):
    provision_cluster(tmp_path)
    (tmp_path / "devices.txt").write_bytes(b"\xef\xbb\xbf# Pilot\r\nphone-1\r\n\r\n phone-2 ")
    result = run_command(
        "token", "issue", "--devices", tmp_path / "devices.txt", "--output", tmp_path / "out"
    )
    rows = [line.split(",") for line in result.stdout.splitlines()[1:]]
    assert [client_id for client_id, _ in rows] == ["phone-1", "phone-2"]
    for client_id, token_id in rows:
        path = tmp_path / "out" / f"{client_id}.toml"
        claims = read_unverified_claims(load_access_profile(path).token)
        assert (claims.role, claims.sub, claims.jti) == ("device", client_id, token_id)
        assert stat.S_IMODE(path.stat().st_mode) == 0o600


@pytest.mark.parametrize(
    "text",
    [
        "client_id\na\nb",
        '"Device ID"\n"a"\n"b"',
        "owner;device_id\nAnn;a\n;\nBo;b",
        "id\na\nid\nb",
        "client_id,,\na,,\nb,,",
        "owner,client_id\nAnn,a\nTotal,b",
        "owner,client_id,status\r\nAnn,a,active\r\nBo,b,spare; unused\r\n",
        'owner,client_id,address,city\nAnn,a,"Quay 4\nFloor 2",Bergen\nBo,b,Mill Lane,Oslo',
        "# Pilot\nasset_tag,client_id\n1001,a\n# A comment\n#1002,b",
        "#\tClient_ID\tnote\n1\ta\tx, y\n2\tb\tz\u2028c",
    ],
)
def test_the_header_of_a_list_of_devices_is_no_device(tmp_path, text):
    (tmp_path / "devices.csv").write_text(text)
    assert read_client_ids(tmp_path / "devices.csv") == ["a", "b"]


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("a\n../b", "line 2: '../b' is not a client id"),
        ("a\nb\na", "line 3: a repeats line 1"),
        ("\n", "no client"),
        ("client_id\n", "no client"),
        ("Serial\na-1\na-2", "line 1: 'Serial' could be a title or a header"),
        ("Pilot\nclient_id\na-1", "line 1: 'Pilot' could be a title"),
        ("client_id,owner\na,Ann\n,Bo", "line 3: '' is not a client id"),
        ("owner\nAnn\nBo", "line 1: 'owner' could be a title or a header"),
        ("owner,phone\nAnn,5550101", "must name a column client_id"),
        ("id,serial\n1,a-1", "must name a column client_id"),
        ("owner,client_id\nAnn,a\nLee, Bo,b", "line 3: the row has 3 cells"),
        ("client_id,chats\na,1\nb,2\nTotal,3", "line 4: 'Total' could be a row of totals"),
        ("owner,client_id\nAnn,a\nBo,b\nGrand Total,2", "line 4: 'Grand Total' could be a row of totals"),
        ("client_id\na\nb\ntotal", "line 4: 'total' could be a row of totals"),
        ("client_id,chats\na,1\nSum,1", "line 3: 'Sum' could be a row of totals"),
        ("client_id,owner\na,Ann\n1,Total", "line 3: 'Total' could be a row of totals"),
        ("region,client_id\nEast,a\nEast Total,1", "line 3: 'East Total' could be a row of totals"),
        ("city,client_id\nOslo,a\nNew York Total,1", "line 3: 'New York Total' could be a row of totals"),
        ("city,client_id\nOslo,a\nGrand Count,1", "line 3: 'Grand Count' could be a row of totals"),
        ("client_id,chats\na,3\nSub-total,3", "line 3: 'Sub-total' could be a row of totals"),
        ("owner,client_id\nAnn,1001\nBo,1002\nTotal,2003", "line 4: 'Total' could be a row of totals"),
        ("owner,client_id\nAnn,1001\nGrand Total:,1001", "line 3: 'Grand Total:' could be a row of totals"),
        ("a-1\nb-2\nTOTAL", "line 3: 'TOTAL' could be a row of totals"),
        ('client_id,note\na,"open\nb,x', "line 2: invalid CSV"),
        ("a-1\r\na-2".encode("utf-16").decode("latin-1"), "UTF-16"),
    ],
)
def test_invalid_list_of_devices_writes_no_profile(tmp_path, run_command, text, expected_message):
    provision_cluster(tmp_path)
    (tmp_path / "devices.txt").write_text(text, "latin-1")
    with pytest.raises(InvalidInputError, match=expected_message):
        run_command("token", "issue", "--devices", tmp_path / "devices.txt", "--output", tmp_path / "out")
    assert not (tmp_path / "out").exists()


def test_a_numeric_id_that_is_no_count_of_rows_is_no_total(tmp_path):
    (path := tmp_path / "devices.csv").write_text("owner,client_id\nAlice Sum,490154203237518\nBo,count-2")
    assert read_client_ids(path) == ["490154203237518", "count-2"]


def test_a_csv_file_needs_a_header_unless_it_starts_with_a_numbered_id(tmp_path):
    (path := tmp_path / "devices.csv").write_text("a-1,,\nb-2,,")
    assert read_client_ids(path) == ["a-1", "b-2"]
    path.write_text("holder\nAnn\nBo")
    with pytest.raises(InvalidInputError, match="'holder' could be a title or a header"):
        read_client_ids(path)


def test_public_url_changes_only_what_devices_use(tmp_path, run_command):
    run_command("cluster", "init", "--coordinators", 1, "--public-url", "https://lb.test/")
    device_profile = create_access_profile(tmp_path, "device", "phone")
    assert device_profile.coordinator_urls == ("https://lb.test/coordinator-1",)
    assert device_profile.ca_certificate == ""
    assert load_access_profile(tmp_path / "operator.toml").coordinator_urls == ("https://127.0.0.1:7400",)
    for text, expected_url in [("https://{node}.lb.test", "https://aggregator-2.lb.test"), ("", "private")]:
        run_command("cluster", "set-public-url", text)
        assert load_config(tmp_path, "aggregator-1").get_public_url("aggregator-2", "private") == expected_url
    with pytest.raises(InvalidInputError, match="is not https"):
        run_command("cluster", "set-public-url", "http://lb.test")


@pytest.mark.parametrize("command", [("token", "issue"), ("key-holder", "enrol")])
def test_files_for_a_list_of_devices_are_synced(tmp_path, run_command, command):
    run_command("cluster", "init", "--coordinators", 1)
    (tmp_path / "devices.txt").write_text("phone-1\nphone-2\n")
    options = ("--directory", tmp_path / "key-holders") if command[0] == "key-holder" else ()
    with record_synced_inodes() as inodes:
        run_command(*command, "--devices", tmp_path / "devices.txt", "--output", tmp_path / "out", *options)

    paths = [tmp_path, tmp_path / "out", tmp_path / "out" / "phone-1.toml", tmp_path / "out" / "phone-2.toml"]
    assert [path for path in paths if path.stat().st_ino not in inodes] == []


def test_enrolment_registry_passes_only_its_path_to_sqlite_by_position(tmp_path, monkeypatch):
    """Python 3.15 accepts no other positional argument."""
    connect = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", lambda database, **options: connect(database, **options))
    record_enrolments(tmp_path, ["phone"])
    assert count_enrolments(tmp_path) == 1


def read_all_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("file_name", ["node.toml", "ca.pem"])
@pytest.mark.parametrize(
    "command", ["rotate token add", "add-aggregator", "replace aggregator-1 --address 127.0.0.1:1"]
)
def test_command_that_meets_an_invalid_file_changes_nothing(tmp_path, run_command, command, file_name):
    provision_cluster(tmp_path, aggregator_count=2)
    path = get_node_directory(tmp_path, "aggregator-2") / file_name
    path.write_text(path.read_text().replace("spool_limit_bytes", "spool_limit").replace("MII", "!"))
    files = read_all_files(tmp_path)
    with pytest.raises(InvalidInputError, match=file_name):
        run_command("cluster", *command.split())
    assert read_all_files(tmp_path) == files


async def test_repetition_completes_a_command_that_a_full_disk_interrupted(
    tmp_path, run_command, monkeypatch
):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "the disk is full")

    provision_cluster(tmp_path)
    old_token = load_access_profile(tmp_path / "operator.toml").token
    for step in ("add", "activate", "retire"):
        with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
            patch.setattr("fedlap.operations.cluster.provisioning.write_access_profile", fail_write)
            changes.rotate_key(tmp_path, "token", step)
        changes.rotate_key(tmp_path, "token", step)
    async with open_node(get_node_directory(tmp_path, "aggregator-1")) as node:
        assert node.verifier.verify_token(load_access_profile(tmp_path / "operator.toml").token)
        with pytest.raises(UnauthenticatedError):
            node.verifier.verify_token(old_token)


@pytest.mark.parametrize("is_enrolment", [False, True])
def test_concurrent_command_waits_and_undoes_no_change(tmp_path, monkeypatch, is_enrolment):
    provision_cluster(tmp_path)
    holders, flock = tmp_path / "key-holders", fcntl.flock
    has_read, may_write, main_thread = threading.Event(), threading.Event(), threading.current_thread()
    module, name = (runtime_config, "write_toml_file") if is_enrolment else (changes, "write_cluster")
    write = getattr(module, name)

    def delay_write(*arguments, **options):
        if threading.current_thread() is not main_thread:
            has_read.set()
            assert may_write.wait(120)
        write(*arguments, **options)

    def release_other_command(*arguments):
        if threading.current_thread() is main_thread:
            may_write.set()
        flock(*arguments)

    monkeypatch.setattr(module, name, delay_write)
    monkeypatch.setattr(fcntl, "flock", release_other_command)
    command = (
        (record_enrolments, holders, ["phone"]) if is_enrolment else (changes.renew_credentials, holders)
    )
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(*command)
        assert has_read.wait(120)
        change_policy(holders, PolicyOptions(min_sum_size=100))
        may_write.set()
        future.result()
    assert load_config(tmp_path, "key-holder-1").key_holder_policy.min_sum_size == 100


def test_retiring_an_authority_names_those_who_still_trust_it(tmp_path):
    provision_cluster(tmp_path)
    messages = [changes.rotate_key(tmp_path, "certificate", step) for step in ("add", "activate", "retire")]

    assert load_access_profile(tmp_path / "operator.toml").ca_certificate.count("BEGIN CERTIFICATE") == 1
    assert "ca.pem" in messages[-1]
    assert "trust the old key until then" in messages[-1]


@pytest.mark.parametrize("replaced_id", ["coordinator-1", "key-holder-1"])
async def test_node_without_revocations_refuses_the_token_of_a_replaced_machine(tmp_path, replaced_id):
    provision_cluster(tmp_path)
    config = load_config(tmp_path, replaced_id)
    tokens = []
    for _ in range(3):
        if tokens:
            changes.replace_node(config.directory.parent.parent, replaced_id)
        credentials = load_node_credentials(config.credentials_path)
        tokens.append(bind_token(credentials.token, credentials.proof_private_key, config.url))
    async with open_node(config.directory) as node:
        assert node.verifier.verify_token(tokens.pop()).subject == replaced_id
        for token in tokens:
            with pytest.raises(UnauthenticatedError, match="revoked"):
                node.verifier.verify_token(token)


def test_replacement_names_the_steps_for_a_stolen_key_of_the_operator_s_own(tmp_path):
    provision_cluster(tmp_path)
    install_own_certificate(get_node_directory(tmp_path, "aggregator-1"))
    assert "key.pem" in changes.replace_node(tmp_path, "aggregator-1")[-1]
    assert "key.pem" not in "".join(changes.replace_node(tmp_path, "coordinator-1"))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_retired_authority_stays_in_authorities_pem_until_it_is_deleted(tmp_path, is_deleted):
    provision_cluster(tmp_path)
    path = tmp_path / "authorities.pem"
    first_authority = path.read_text()
    for step in ("add", "activate", "retire"):
        changes.rotate_key(tmp_path, "certificate", step)
    if is_deleted:
        path.write_text(path.read_text().replace(first_authority, ""))
    changes.renew_credentials(tmp_path)
    assert (first_authority in path.read_text()) != is_deleted
    assert load_config(tmp_path, "coordinator-1").ca_path.read_text() in path.read_text()


def test_rotation_with_a_public_url_names_the_load_balancer_and_spares_the_clients(tmp_path):
    provision_cluster(tmp_path, key_holder_count=0)
    changes.set_public_url(tmp_path, "https://fedlap.example")
    messages = [changes.rotate_key(tmp_path, "certificate", step) for step in ("add", "activate", "retire")]
    assert all("load balancer" in text and "not the clients'" in text for text in messages[::2])


def test_rotation_of_key_holders_inside_a_cluster_names_cluster_renew(tmp_path):
    provision_cluster(tmp_path)
    arguments = ["key-holder", "rotate", "certificate", "add", "--directory", str(tmp_path / "key-holders")]
    assert "`fedlap cluster renew`" in CliRunner().invoke(app, arguments).stdout


async def test_replacement_of_a_single_key_holder_keeps_the_recorded_revocations(tmp_path):
    provision_cluster(tmp_path)
    directory = tmp_path / "key-holders"
    credential = create_access_profile(tmp_path, "device", "stolen").privacy.credential
    grant = ProfileIssuer(directory).create_grant()
    for entry in ("subject:stolen", f"before:grant.{load_authority(directory).authority_id}.1"):
        record_revocation(directory, entry)
    changes.replace_node(directory, "key-holder-1")
    async with open_node(get_node_directory(tmp_path, "key-holder-1")) as node:
        for token in (credential, grant.coordinator_token):
            with pytest.raises(UnauthenticatedError, match="revoked"):
                node.verifier.verify_token(token)


@pytest.mark.parametrize("key_holder_count", [1, 3])
def test_replacement_of_a_single_key_holder_names_the_lost_costs(tmp_path, key_holder_count):
    provision_cluster(tmp_path, key_holder_count=key_holder_count)
    steps = changes.replace_node(tmp_path / "key-holders", "key-holder-1")
    assert ("key-holder merge" in " ".join(steps)) == (key_holder_count == 1)


@pytest.mark.parametrize("host", ["127.0.0.1", "a.example"])
def test_addresses_without_a_port_follow_the_base_port_of_init(tmp_path, run_command, host):
    run_command("cluster", "init", "--coordinators", host, "--aggregators", host, "--base-port", 9000)
    run_command("cluster", "add-aggregator", host)
    run_command("cluster", "replace", "aggregator-1", "--address", host)
    assert [peer.port for peer in load_topology(tmp_path).aggregators] == [9030, 9031]


def test_rotation_of_the_key_holders_names_their_command(tmp_path):
    provision_cluster(tmp_path)
    message = changes.rotate_key(tmp_path / "key-holders", "identity", "add")
    assert "enrol every client again" in message and "`fedlap key-holder rotate identity activate`" in message


@pytest.mark.parametrize("offset", [0, 4096])
def test_corrupt_registry_is_reported_with_a_remedy_that_works(tmp_path, run_command, offset):
    provision_cluster(tmp_path)
    holders = tmp_path / "key-holders"
    run_command("token", "issue", "phone", "--output", tmp_path / "phone.toml")
    with (holders / "enrolled.sqlite").open("r+b") as file:
        file.seek(offset)
        file.write(b"\xff" * 3 * 4096)
    for arguments in (("cluster", "renew"), ("token", "issue", "other")):
        with pytest.raises(FedlapError, match=r"enrolled\.sqlite is corrupt.*move it away"):
            run_command(*arguments)
    (holders / "enrolled.sqlite").rename(tmp_path / "corrupt.sqlite")
    run_command("key-holder", "enrol", tmp_path / "phone.toml", "--directory", holders)
    run_command("cluster", "renew")
    assert count_enrolments(holders) == 1


@pytest.mark.parametrize("has_earlier_archive", [False, True])
def test_documented_archive_of_the_cluster_directory_is_private(tmp_path, has_earlier_archive):
    provision_cluster(tmp_path / "cluster")
    archive_path = tmp_path / "cluster.tar.gz"
    if has_earlier_archive:
        archive_path.touch(0o644)
    text = (Path(__file__).parents[2] / "docs/operations.md").read_text()
    (script,) = [block for block in re.findall(r"```sh\n(.*?)```", text, re.DOTALL) if "tar -" in block]
    subprocess.run(["sh", "-ec", script.replace("/backup/", "")], cwd=tmp_path, umask=0o022, check=True)
    assert archive_path.stat().st_size and stat.S_IMODE(archive_path.stat().st_mode) == 0o600


def test_rotation_of_the_certificate_names_the_download_cache_before_the_old_key_is_retired(tmp_path):
    provision_cluster(tmp_path)
    messages = [changes.rotate_key(tmp_path, "certificate", step) for step in ("add", "activate")]
    assert "download cache's certificate" in messages[-1]


@pytest.mark.parametrize("party", [".", "key-holders"])
def test_certificate_rotation_asks_for_a_new_bootstrap_file_only_with_an_issuer(tmp_path, party):
    def list_bootstrap_steps():
        return [
            step
            for step in ("add", "activate", "retire")
            if "issuer bootstrap" in changes.rotate_key(tmp_path / party, "certificate", step)
        ]

    changes.create_cluster(tmp_path, "1", "1")
    assert list_bootstrap_steps() == []
    create_issuer(tmp_path)
    assert list_bootstrap_steps() == ["add", "retire"]
