"""The Kotlin command, in a job on both architectures and against a mock server."""

import contextlib
import json
import socket
import ssl
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from fedlap.protocol.encoding import encode_message
from fedlap.security.certificates import create_certificate_authority, issue_certificate
from fedlap.transport.config import write_access_profile
from tests.engine import test_cluster as engine_cluster
from tests.issuer.fleet import SERVICE, Fleet
from tests.sdk.test_cluster import (
    ATTESTATION_SCRIPT,
    REPOSITORY_DIRECTORY,
    NativeClients,
    list_events,
    submit_job,
)
from tests.support.checkpoints import create_messages
from tests.support.cluster import wait_until
from tests.training.test_job_commands import run_command

PRESETS = ("gcc", "clang-aarch64")
TOKEN = "header.eyJzdWIiOiJhIn0.signature"  # Its claims are {"sub":"a"}.
COMMAND = REPOSITORY_DIRECTORY / "sdk/kotlin/run-command"
cluster = engine_cluster.cluster
pytestmark = pytest.mark.timeout(1500)  # It includes the builds, unless `make test` has made them.


@pytest.fixture(scope="session", autouse=True)
def build_libraries():
    commands = ["make build/sdk/fedlap.jar unpack-sdk-packages"]
    commands += [
        f"cmake -S sdk --preset {name} && cmake --build build/sdk/{name} --target fedlap_jni"
        for name in PRESETS
    ]
    subprocess.run(["flock", "sdk", "sh", "-c", " && ".join(commands)], cwd=REPOSITORY_DIRECTORY, check=True)


def start_client(clients, preset, configuration, *options):
    """The client's name is its preset. A warning of -Xcheck:jni would make its log invalid JSON."""
    Path(f"{preset}.json").write_bytes(encode_message(configuration))
    command = [
        COMMAND,
        preset,
        "run",
        preset,
        f"{preset}.json",
        "chats.jsonl",
        "--stop-after-job",
        "--threads=2",
        *options,
    ]
    with open(f"{preset}.log", "a") as log_file:
        clients.processes[preset] = process = clients.enter_context(
            subprocess.Popen(command, stdout=log_file)
        )
    clients.callback(process.kill)


async def test_private_job_with_a_python_client_and_a_killed_leader_gives_a_delta_that_applies(cluster):
    job_id = await submit_job(rounds=6, clients_per_round=3, min_updates=3, privacy_epsilon=8)
    with open("chats.jsonl", "a") as chat_file:
        print(json.dumps({"messages": create_messages("a", "b"), "title": "c"}), file=chat_file)
    profiles = {name: cluster.create_profile("device", name) for name in (*PRESETS, "small")}
    write_access_profile(Path("small.toml"), profiles["small"])

    async def has_committed_round():
        return (await cluster.operator.get_job(job_id)).history

    with NativeClients(None) as clients:
        clients.processes["small"] = engine_cluster.start_client(clients, "small")
        for preset in PRESETS:
            start_client(clients, preset, {"profile": profiles[preset]})
        await wait_until(has_committed_round, 200)
        cluster.kill_node(leader_id := await cluster.find_leader_id())
        cluster.start_node(leader_id)
        await clients.wait_for_exits()

    assert [summary.counted_count for summary in (await cluster.operator.get_job(job_id)).history] == [3] * 6
    for preset in PRESETS:
        assert list_events(preset, "job_ended") == [
            {"type": "job_ended", "job_id": job_id, "version": 6, "is_installed": True}
        ]
        events = [event for event in list_events(preset, "round_trained") if event["token_count"]]
        assert {event["invalid_chat_count"] for event in events} == {1}

    await run_command("job", "export", job_id, "tuned.gguf", "--type", "F32")
    await run_command("job", "export", job_id, "tuned.delta", "--delta", "--type", "F32")
    Path("authorities.pem").write_text(profiles["gcc"].ca_certificate)
    command = [COMMAND, "gcc", "apply", "base.gguf", "tuned.delta", "new.gguf", "authorities.pem"]
    assert (
        subprocess.check_output(command, text=True)
        == f"DeltaOrigin(jobId={job_id}, version=6, roundCount=6)\n"
    )
    assert Path("new.gguf").read_bytes() == Path("tuned.gguf").read_bytes()
    refusal = subprocess.run(
        [*command[:3], "new.gguf", "tuned.delta", "other.gguf", "authorities.pem"],
        capture_output=True,
        text=True,
    )
    assert (refusal.returncode, "base_path is not the file" in refusal.stderr) == (1, True)


async def test_device_enrols_through_its_attestation_callback(cluster):
    fleet = Fleet(cluster.directory)
    cluster.start_node("issuer")
    await wait_until(fleet.has_issuer_started)
    Path("service.pem").write_text(SERVICE.key.private)
    Path("chats.jsonl").touch()
    Path("phone.py").write_text(f"#!{sys.executable}{ATTESTATION_SCRIPT}")
    Path("phone.py").chmod(0o700)

    with NativeClients(None) as clients:
        start_client(
            clients,
            "gcc",
            {"bootstrap": tomllib.loads(fleet.bootstrap_path.read_text())},
            "--attest=./phone.py",
        )
        await wait_until(lambda: list_events("gcc", "enrolled"), 120)

    assert (await fleet.get_status()).device_count == 1


@pytest.fixture
def accept_connection(tmp_path, monkeypatch):
    """Start a client. Return a function that accepts its next connection, with a certificate for `host`."""
    monkeypatch.chdir(tmp_path)
    Path("chats.jsonl").touch()
    authority = create_certificate_authority()

    def accept_with_certificate(host="127.0.0.1", issuer=authority):
        key, context = issue_certificate(issuer, "node", [host]), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        Path("server.pem").write_text(key.public + key.private)
        context.load_cert_chain("server.pem")
        context.set_alpn_protocols(["fedlap-idle", "http/1.1"])
        (connection := listener.accept()[0]).settimeout(60)
        return context.wrap_socket(connection, server_side=True)

    with socket.create_server(("127.0.0.1", 0)) as listener, NativeClients(None) as clients:
        listener.settimeout(120)
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        profile = {"coordinator_urls": [url], "ca_certificate": authority.public, "token": TOKEN}
        start_client(clients, "gcc", {"profile": profile | {"privacy": {"credential": TOKEN}}})
        yield accept_with_certificate


def read_request(connection):
    """Return the request line, or nothing if the client closes the connection."""
    with connection.makefile("rb") as file:
        return file.readline()


@pytest.mark.parametrize(
    "fault", [{"host": "127.0.0.2"}, {"issuer": create_certificate_authority()}], ids=["host", "issuer"]
)
def test_server_with_a_wrong_certificate_gets_no_request(accept_connection, fault):
    request = b""
    with contextlib.suppress(ssl.SSLError, ConnectionError), accept_connection(**fault) as connection:
        request = read_request(connection)
    assert not request
    with accept_connection() as connection:
        assert read_request(connection).startswith(b"POST /v1/check-in ")


def test_idle_check_in_offers_its_alpn_name_and_follows_no_redirect(accept_connection):
    for _ in range(2):
        with accept_connection() as connection:
            assert connection.selected_alpn_protocol() == "fedlap-idle"
            assert read_request(connection).startswith(b"POST /v1/check-in ")
            connection.sendall(b"HTTP/1.1 302 Found\r\nLocation: /other\r\nContent-Length: 0\r\n\r\n")
            while connection.recv(4096):
                pass
