"""Native clients train jobs on a real cluster. sdk/tests has the tests of their parts."""

import contextlib
import json
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from fedlap.protocol.encoding import encode_message
from fedlap.transport.config import write_access_profile
from tests.engine import test_cluster as engine_cluster
from tests.issuer.fleet import SERVICE, Fleet
from tests.support.checkpoints import ENGINE_SIZES, create_checkpoint, write_chats
from tests.support.cluster import run_cluster, wait_until
from tests.support.gguf_files import write_gguf
from tests.training.test_job_commands import run_command

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
ATTESTATION_SCRIPT = """
import json, pathlib, sys, time, jwt
claims = {"sub": pathlib.Path(__file__).stem, "aud": "fedlap-enrolment", "exp": int(time.time()) + 600}
key = jwt.Key.load(pathlib.Path("service.pem").read_text(), "EdDSA")
print(json.dumps({"attestation_token": jwt.encode(claims | {"is_genuine": True, "nonce": sys.argv[2]}, key)}))
"""
cluster = engine_cluster.cluster
pytestmark = pytest.mark.timeout(900)  # It includes a build, unless `make test` has made one.


@pytest.fixture(scope="session")
def library_path():
    command = "cmake -S sdk --preset gcc && cmake --build build/sdk/gcc --target fedlap_client"
    subprocess.run(["flock", "sdk", "sh", "-c", command], cwd=REPOSITORY_DIRECTORY, check=True)
    return REPOSITORY_DIRECTORY / "build/sdk/gcc/libfedlap_client.so"


class NativeClients(contextlib.ExitStack):
    def __init__(self, library_path):
        super().__init__()
        self.library_path, self.processes = library_path, {}

    def start_client(self, name, configuration, *options):
        Path(f"{name}.json").write_bytes(encode_message(configuration))
        command = [
            sys.executable,
            Path(__file__).with_name("host.py"),
            self.library_path,
            name,
            f"{name}.json",
        ]
        with open(f"{name}.log", "a") as log_file:
            process = subprocess.Popen([*command, "chats.jsonl", *options], stdout=log_file)
        self.processes[name] = self.enter_context(process)
        self.callback(process.kill)

    async def wait_for_exits(self):
        await wait_until(lambda: all(process.poll() is not None for process in self.processes.values()), 200)
        assert [process.returncode for process in self.processes.values()] == [0] * len(self.processes)


def list_events(name, event_type):
    events = map(json.loads, Path(f"{name}.log").read_text().splitlines())
    return [event for event in events if event["type"] == event_type]


async def submit_job(**settings):
    if not Path("base.gguf").exists():
        write_gguf(create_checkpoint(Path("source"), settings=ENGINE_SIZES), Path("base.gguf"))
        write_chats(Path("chats.jsonl"), chats_per_client=60)
    settings = {"model": "base.gguf", "local_steps": 3} | settings
    Path("job.toml").write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return (await run_command("job", "submit", "job.toml")).strip()


async def test_private_job_with_a_python_client_a_hanging_chat_source_and_kills(cluster, library_path):
    job_id = await submit_job(rounds=8, clients_per_round=4, min_updates=4, privacy_epsilon=8)
    profiles = {
        name: cluster.create_profile("device", name) for name in ("killed", "seeded", "hanging", "small")
    }
    write_access_profile(Path("small.toml"), profiles["small"])

    async def has_committed_round():
        return (await cluster.operator.get_job(job_id)).history

    with NativeClients(library_path) as clients:
        clients.processes["small"] = engine_cluster.start_client(clients, "small")
        clients.start_client("killed", {"profile": profiles["killed"]})
        clients.start_client("seeded", {"profile": profiles["seeded"], "base_model_path": "base.gguf"})
        clients.start_client("hanging", {"profile": profiles["hanging"]}, "--hang-chats")
        await wait_until(has_committed_round, 120)
        clients.processes["killed"].kill()
        clients.processes["killed"].wait()
        clients.start_client("killed", {"profile": profiles["killed"]})
        cluster.kill_node(leader_id := await cluster.find_leader_id())
        cluster.start_node(leader_id)
        await clients.wait_for_exits()

    assert [summary.counted_count for summary in (await cluster.operator.get_job(job_id)).history] == [4] * 8
    for name in ("killed", "seeded", "hanging"):
        assert list_events(name, "job_ended") == [
            {"type": "job_ended", "job_id": job_id, "version": 8, "is_installed": True}
        ]
        assert any(event["token_count"] for event in list_events(name, "round_trained")) == (
            name != "hanging"
        )
        sizes = {path.stat().st_size for path in Path(name).iterdir()}
        assert (Path("base.gguf").stat().st_size in sizes) == (name != "seeded")


async def test_clients_move_between_two_jobs_and_outlast_an_aggregator(tmp_path, monkeypatch, library_path):
    monkeypatch.chdir(tmp_path)
    async with run_cluster(tmp_path / "cluster", aggregator_count=2) as cluster:
        job_ids = [
            await submit_job(rounds=10, clients_per_round=2, name=name) for name in ("first", "second")
        ]

        async def list_versions():
            return [len((await cluster.operator.get_job(job_id)).history) for job_id in job_ids]

        async def has_versions(count):
            return sum(await list_versions()) >= count

        with NativeClients(library_path) as clients:
            for name in ("a", "b", "c"):
                clients.start_client(
                    name, {"profile": cluster.create_profile("device", name)}, "--job-count", "9"
                )
            await wait_until(lambda: has_versions(2), 120)
            cluster.kill_node("aggregator-1")
            await wait_until(lambda: has_versions(20), 200)
            assert [process.poll() for process in clients.processes.values()] == [None] * 3
    assert any(len(list_events(name, "job_opened")) > 1 for name in clients.processes)


async def test_loss_falls_in_a_job_without_noise_and_an_evaluation_shows_it(cluster, library_path):
    job_id = await submit_job(rounds=12, clients_per_round=2, local_steps=8)
    profiles = {name: cluster.create_profile("device", name) for name in ("first", "second")}
    with NativeClients(library_path) as clients:
        for name, profile in profiles.items():
            clients.start_client(name, {"profile": profile})
        await clients.wait_for_exits()
        rounds = sorted(list_events("first", "round_trained"), key=lambda event: event["round"])
        assert rounds[-1]["loss"] < rounds[0]["loss"] - 0.05
        assert rounds[-1]["loss_difference"] < -0.02
        assert re.search(r"version 10 gains \+[1-4]", await run_command("job", "status", job_id))


async def test_enrolled_devices_renew_and_run_a_job_its_continuation_and_an_evaluation(cluster, library_path):
    fleet = Fleet(cluster.directory, lifetime_seconds=6)
    cluster.start_node("issuer")
    await wait_until(fleet.has_issuer_started)
    bootstrap = tomllib.loads(fleet.bootstrap_path.read_text())
    Path("service.pem").write_text(SERVICE.key.private)
    job_ids = [await submit_job(rounds=4, clients_per_round=2, local_steps=8)]

    def count_ended_jobs():
        return len(list_events("first", "job_ended") + list_events("second", "job_ended"))

    with NativeClients(library_path) as clients:
        for name in ("first", "second"):
            Path(f"{name}.py").write_text(ATTESTATION_SCRIPT)
            options = ("--job-count", "3", "--attest", sys.executable, f"{name}.py")
            clients.start_client(name, {"bootstrap": bootstrap}, *options)
        await wait_until(lambda: count_ended_jobs() == 2, 120)
        job_ids.append((await run_command("job", "submit", "job.toml", "--from", job_ids[0])).strip())
        await wait_until(lambda: count_ended_jobs() == 4, 120)
        output = await run_command("eval", "--federated", f"{job_ids[0]}@0", job_ids[1])
        await clients.wait_for_exits()
    assert "better" in output
    assert (await fleet.get_status()).device_count == 2
    assert len(list_events("first", "enrolled")) > 1
    *training_rounds, evaluation = list_events("first", "round_trained")
    assert training_rounds[4]["loss"] < training_rounds[0]["loss"]
    assert evaluation["loss_difference"] < -0.1
    assert all(event["is_installed"] for event in list_events("first", "job_ended"))
