"""examples/javascript while its enrolment expires or is replaced."""

import asyncio
import contextlib
import shutil
import subprocess

import jwt
import pytest
from msgspec.structs import replace

from fedlap.coordinator.scheduling.invitations import Invitations
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.job import JobSpec
from fedlap.transport.config import EnrolmentFile, write_access_profile, write_toml_file
from tests.coordinator.fleet import run_servers
from tests.javascript.test_example_client import MAIN_SCRIPT, start_script
from tests.support.cluster import run_cluster, wait_until
from tests.support.trainer import submit_tiny_job

pytestmark = pytest.mark.skipif(shutil.which("node") is None, reason="needs Node.js")


@contextlib.asynccontextmanager
async def start_client(*arguments):
    """Yield a function that returns the next line of output that contains one of its arguments."""
    process = await asyncio.create_subprocess_exec(
        "node", MAIN_SCRIPT, *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )

    async def wait_for_line(*texts):
        async with asyncio.timeout(120):
            async for line in process.stdout:
                if any(text in line.decode() for text in texts):
                    return line.decode()
        raise AssertionError(f"the client exited without printing one of {texts}")

    try:
        yield wait_for_line
    finally:
        if process.returncode is None:
            process.kill()
        await process.communicate()


async def test_restarted_client_is_not_charged_for_a_credential_that_has_expired_and_was_refused(tmp_path):
    profile_path, ledger_path = tmp_path / "first.toml", tmp_path / "first.toml.ledger.json"
    async with (
        run_cluster(tmp_path / "cluster", 1, 1) as cluster,
        start_script(MAIN_SCRIPT, cluster.directory, "second"),
    ):
        profile = cluster.create_profile("device", "first")
        privacy = replace(profile.privacy, credential=jwt.encode({"sub": "first", "exp": 1}, None, "none"))
        write_access_profile(profile_path, replace(profile, privacy=privacy))
        spec = JobSpec(rounds=5, clients_per_round=2, privacy_epsilon=8.0, fleet_size=2)
        await submit_tiny_job(cluster.operator, tmp_path / "model", spec)
        async with start_client(profile_path) as wait_for_line:
            await wait_for_line("refuse the envelope")
        ledger_path.unlink()

        async with start_client(profile_path) as wait_for_line:
            await wait_for_line("the credential has expired", "round 1", "refuse the envelope")
            assert not ledger_path.exists()
            write_access_profile(profile_path, profile)
            await wait_for_line("finished at version 5")


async def test_client_reports_an_expired_credential_until_it_is_renewed(tmp_path):
    profile_path = tmp_path / "first.toml"
    async with (
        run_cluster(tmp_path / "cluster", 1, 1) as cluster,
        start_script(MAIN_SCRIPT, cluster.directory, "second"),
    ):
        profile = cluster.create_profile("device", "first")
        privacy = replace(profile.privacy, credential=jwt.encode({"sub": "first", "exp": 1}, None, "none"))
        write_access_profile(profile_path, replace(profile, privacy=privacy))
        spec = JobSpec(rounds=5, clients_per_round=2, privacy_epsilon=8.0, fleet_size=2)
        await submit_tiny_job(cluster.operator, tmp_path / "model", spec)
        async with start_client(profile_path) as wait_for_line:
            await wait_for_line("refuse the envelope")
            async with asyncio.timeout(60):
                while "credential has expired" not in str(await cluster.operator.get_job("tiny")):
                    await asyncio.sleep(0.1)
            write_access_profile(profile_path, profile)
            await wait_for_line("finished at version 5")


async def test_client_keeps_its_enrolment_while_the_file_is_empty(tmp_path):
    profile_path, enrolment_path = tmp_path / "first.toml", tmp_path / "enrolment.toml"
    async with (
        run_cluster(tmp_path / "cluster", 1, 1) as cluster,
        start_script(MAIN_SCRIPT, cluster.directory, "second"),
    ):
        write_access_profile(profile_path, profile := cluster.create_profile("device", "first"))
        write_toml_file(enrolment_path, EnrolmentFile(profile.privacy))
        await submit_tiny_job(
            cluster.operator, tmp_path / "model", JobSpec(rounds=10_000, clients_per_round=2)
        )
        async with start_client(profile_path, "--enrolment", enrolment_path) as wait_for_line:
            await wait_for_line("installed version")
            enrolment_path.write_text("")
            await wait_for_line("cannot follow the profile")
            assert "received" in await wait_for_line("received", "refused job")


async def test_client_without_its_ledger_exits_when_the_key_holders_refuse_its_budget(tmp_path):
    async def run_client(name):
        write_access_profile(path := tmp_path / f"{name}.toml", cluster.create_profile("device", name))
        async with start_client(path) as wait_for_line:
            await wait_for_line("the privacy budget is spent")
        (tmp_path / f"{name}.toml.ledger.json").unlink()

    async with run_cluster(tmp_path / "cluster", 1, 1) as cluster:
        spec = JobSpec(rounds=100, clients_per_round=2, privacy_epsilon=8.0, fleet_size=100)
        await submit_tiny_job(cluster.operator, tmp_path / "model", spec)
        for _ in range(2):
            await asyncio.gather(run_client("first"), run_client("second"))


async def test_client_reports_a_refused_credential_until_it_is_replaced(tmp_path, monkeypatch):
    flags, record_reports = [], Invitations.record_reports

    def track_reports(invitations, reports, now, **options):
        flags.extend(item.check_in.is_credential_refused for item in reports if item.client_id == "first")
        return record_reports(invitations, reports, now, **options)

    monkeypatch.setattr(Invitations, "record_reports", track_reports)
    profile_path = tmp_path / "first.toml"
    async with run_servers(tmp_path) as operator, start_script(MAIN_SCRIPT, tmp_path, "second"):
        profile = create_access_profile(tmp_path, "device", "first")
        privacy = replace(profile.privacy, credential=jwt.encode({"sub": "first"}, None, "none"))
        write_access_profile(profile_path, replace(profile, privacy=privacy))
        spec = JobSpec(rounds=1000, clients_per_round=2, privacy_epsilon=8.0, fleet_size=2)
        await submit_tiny_job(operator, tmp_path / "model", spec)
        async with start_client(profile_path) as wait_for_line:
            await wait_for_line("refuse the envelope")
            await wait_until(lambda: flags[-1], 60)
            write_access_profile(profile_path, profile)
            await wait_until(lambda: not flags[-1], 60)
    assert not flags[0]
