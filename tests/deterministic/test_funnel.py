"""Shipped clients with one cause each get their reason code in a job's funnel."""

import asyncio
import contextlib
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from fedlap.cli.fleet import format_funnel
from fedlap.client.client import Client
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import ModelLoadError
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.errors import UnauthenticatedError
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.deterministic import faults
from tests.deterministic.clients import ClientProgram, CodeTrainer, VirtualTimeLearner
from tests.deterministic.cluster import JOB_ID, Settings, run_simulation

SETTINGS = Settings(
    key_holder_count=3, rounds=1000, clients_per_round=2, aggregator_count=2, train_seconds=4.0
)


class TrainerCrashError(Exception):
    pass


class ProcessCrash(BaseException):
    """It ends the client without a last check-in."""


class FaultyLearner(VirtualTimeLearner):
    """The client's name selects its fault."""

    async def load_model(self, job, block_digests):
        if self._settings.name == "client-load_error":
            raise ModelLoadError("unknown architecture")
        return await super().load_model(job, block_digests) * (self._settings.name != "client-no_examples")

    async def train_round(self, plan):
        if self._settings.name == "client-dropped_out":
            raise ProcessCrash
        if self._settings.name == "client-trainer_error":
            raise TrainerCrashError("text of a chat")
        if self._settings.name.startswith(("client-no_update", "client-withdrawn")):
            await asyncio.Event().wait()
        return await super().train_round(plan)


class SwitchedAvailability:
    def __init__(self):
        self.ended = asyncio.Event()

    async def wait_until(self, is_available):
        if not is_available:
            await self.ended.wait()
        elif self.ended.is_set():
            await asyncio.Event().wait()


def create_profile(cluster, name, **options):
    return create_access_profile(cluster.directory, "device", f"client-{name}", **options)


def start_client(cluster, name, profile=None, **options):
    """The client reports `name` as its attribute "name"."""
    client_id, profile = f"client-{name}", profile or create_profile(cluster, name)
    program = ClientProgram(client_id, 0, profile, None, 0.4, None, is_load_hung=name == "load_stalled")

    async def run_client():
        with (
            contextlib.suppress(TrainerCrashError, ProcessCrash, UnauthenticatedError),
            DiskStore(cluster.directory / client_id) as store,
            FaultyLearner(CodeTrainer(0, program), store, program) as learner,
        ):
            async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
                options.update(privacy=profile.privacy, attributes={"name": name})
                await Client(client_id, profile.coordinator_urls, http, store, learner, **options).run()
        await asyncio.Event().wait()

    cluster._add_host(client_id, run_client).start_process()


def get_funnel(cluster, job_id=JOB_ID):
    return cluster.run_as_operator(cluster.operator.get_funnel(job_id, "name"))


def get_losses(funnel):
    return {loss.reason_code: loss for stage in funnel.stages for loss in stage.losses}


async def wait_for_codes(cluster, expected_codes, timeout_seconds=60):
    """Return the first funnel in which each named client has its expected reason code."""
    for _ in range(2 * timeout_seconds):
        funnel = await get_funnel(cluster)
        rows = get_losses(funnel) | {"counted": funnel.stages[-1]}
        assert sum(row.count for row in rows.values()) == funnel.stages[0].count
        codes = {name: code for code, row in rows.items() for name, count in row.by_value.items() if count}
        if expected_codes.items() <= codes.items():
            return funnel
        await asyncio.sleep(0.5)
    pytest.fail(f"got {codes}, expected {expected_codes}")


def test_each_unable_client_has_its_reason_code_also_after_a_failover():
    async def run_schedule(cluster):
        await cluster.start_servers()
        names = ["load_error", "no_examples", "policy", "no_credential", "revoked", "token_expired"]
        await cluster.start_job(clients_per_round=10, min_updates=2, eligibility={"name": ("a", "b", *names)})
        profiles = {name: create_profile(cluster, name) for name in ("policy", "no_credential", "not_seen")}
        profiles["policy"] = replace(
            profiles["policy"], privacy=replace(profiles["policy"].privacy, min_sum_size=50)
        )
        profiles["no_credential"] = replace(profiles["no_credential"], privacy=None)
        for name in ("a", "b", "ineligible", *names):
            start_client(cluster, name, profiles.get(name))
        await asyncio.sleep(3)
        await cluster.kill_host(cluster.network.hosts["client-token_expired"])
        expired_profile = create_profile(cluster, "token_expired", lifetime_seconds=1 - time.time())
        start_client(cluster, "token_expired", expired_profile)
        await cluster.run_as_operator(cluster.operator.add_revocation("subject:client-revoked"))
        expected_codes = {"a": "counted", "b": "counted"} | {name: name for name in ("ineligible", *names)}

        funnel = await wait_for_codes(cluster, expected_codes)
        assert [stage.count for stage in funnel.stages] == [10, 7, 3, 2, 2, 2]
        assert not funnel.stages[0].is_estimate and get_losses(funnel)["not_seen"].count == 1
        assert get_losses(funnel)["load_error"].details == {"unknown architecture": 1}
        assert {item.reason for item in (await cluster.get_status()).client_refusals} == set(names)
        async with faults.kill(cluster, cluster.find_leader()):
            await wait_for_codes(cluster, expected_codes, timeout_seconds=1)
            await cluster.kill_host(cluster.network.hosts["client-token_expired"])
            start_client(cluster, "token_expired")
            await wait_for_codes(cluster, {"token_expired": "counted"})

    run_simulation(run_schedule, settings=SETTINGS)


@pytest.mark.parametrize("code", ["dropped_out", "no_update", "load_stalled", "credential_refused"])
@pytest.mark.parametrize("healthy_names", ["a", "ab"], ids=["blocked job", "committing job"])
def test_a_failing_trainer_or_credential_is_a_notice_of_the_cluster(code, healthy_names):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(clients_per_round=3, min_updates=2)
        profile = create_profile(cluster, code)
        if code == "credential_refused":
            unsigned_credential = profile.privacy.credential.rpartition(".")[0] + "." + "A" * 86
            profile = replace(profile, privacy=replace(profile.privacy, credential=unsigned_credential))
        start_client(cluster, code, profile)
        for name in healthy_names:
            start_client(cluster, name)
        await wait_for_codes(cluster, {code: "loading" if code == "load_stalled" else "training"})
        funnel = await wait_for_codes(cluster, {code: code})
        (notice,) = (item for item in (await cluster.diagnose()).notices if item.code == "clients_failing")
        assert get_losses(funnel)[code].description in notice.message
        await asyncio.sleep(45)
        has_left = code == "dropped_out" and healthy_names == "ab"
        await wait_for_codes(cluster, {code: "offline" if has_left else code}, timeout_seconds=1)

    run_simulation(run_schedule, settings=SETTINGS)


@pytest.mark.parametrize("healthy_names", ["a", "ab"], ids=["blocked job", "committing job"])
def test_a_trainer_that_raises_is_named_until_its_client_returns(healthy_names):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(clients_per_round=3, min_updates=2)
        for name in ("trainer_error", *healthy_names):
            start_client(cluster, name)
        await wait_for_codes(cluster, {"trainer_error": "trainer_error"})
        await asyncio.sleep(200)
        funnel = await wait_for_codes(cluster, {"trainer_error": "trainer_error"}, timeout_seconds=1)
        assert get_losses(funnel)["trainer_error"].details == {}
        notices = {item.code: item for item in (await cluster.diagnose()).notices}
        assert "1 client has exited after an error of the trainer" in notices["clients_failing"].message
        assert not any(item.fix.startswith("Start more clients") for item in notices.values())

        await cluster.kill_host(cluster.network.hosts["client-trainer_error"])
        with mock.patch.object(FaultyLearner, "train_round", VirtualTimeLearner.train_round):
            start_client(cluster, "trainer_error")
            await wait_for_codes(cluster, {"trainer_error": "counted"})

    run_simulation(run_schedule, settings=SETTINGS)


def test_a_private_job_gets_no_report_of_a_trainer_that_raises():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(clients_per_round=3, min_updates=2, privacy_epsilon=8)
        for name in ("trainer_error", "a", "b"):
            start_client(cluster, name)
        await wait_for_codes(cluster, {"trainer_error": "dropped_out"})

    run_simulation(run_schedule, settings=SETTINGS)


@pytest.mark.parametrize("name", ["absent", "ineligible", "no_examples", "load_error"])
def test_only_a_job_without_an_obstacle_advises_more_clients(name):
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(eligibility={"name": ("a",)} if name == "ineligible" else {})
        if name != "absent":
            start_client(cluster, name)
        await asyncio.sleep(200)
        (notice,) = (item for item in (await cluster.diagnose()).notices if item.code == "job_overdue")
        assert notice.fix.startswith("Start more clients" if name == "absent" else "Run `fedlap fleet funnel")

    run_simulation(run_schedule, settings=SETTINGS)


def test_idle_clients_of_a_healthy_job_are_no_fault():
    async def run_schedule(cluster):
        await cluster.start_servers()
        await cluster.start_job(clients_per_round=3, min_updates=2)
        availability = SwitchedAvailability()
        start_client(cluster, "withdrawn", availability=availability)
        await wait_for_codes(cluster, {"withdrawn": "standby"})
        for name in "ab":
            start_client(cluster, name)
        await wait_for_codes(cluster, {"withdrawn": "training"})
        availability.ended.set()
        await wait_for_codes(cluster, {"withdrawn": "withdrawn"})
        await wait_for_codes(cluster, {"a": "counted", "b": "counted"})
        for name in "cdefghijk":
            start_client(cluster, name)
            await asyncio.sleep(0.5)
        await wait_for_codes(cluster, {"k": "not_invited", "withdrawn": "offline"})
        start_client(cluster, "short", get_task_end_time=lambda: time.monotonic() + 1)
        await wait_for_codes(cluster, {"short": "task_too_short"})
        await cluster.start_concurrent_job("other", eligibility={"name": ("j", "k")})
        funnel = await wait_for_codes(cluster, {"j": "other_job", "k": "other_job"})
        assert get_losses(funnel)["other_job"].details == {"other": 2}
        assert not (await cluster.diagnose()).notices
        await cluster.run_as_operator(cluster.operator.control_job(JOB_ID, "pause"))
        await wait_for_codes(cluster, {"short": "job_not_running"})
        await cluster.kill_host(cluster.network.hosts["client-short"])
        await wait_for_codes(cluster, {"short": "offline"})

    run_simulation(run_schedule, settings=SETTINGS)


async def start_counted_clients(cluster, **options):
    await cluster.start_servers()
    await cluster.start_job(**options.pop("spec", {}))
    for name in "ab":
        start_client(cluster, name, **options)
    await wait_for_codes(cluster, dict.fromkeys("ab", "counted"))


def test_unplugged_clients_of_a_stalled_job_are_not_shown_as_counted():
    async def run_schedule(cluster):
        await start_counted_clients(cluster, availability=(availability := SwitchedAvailability()))
        availability.ended.set()
        await wait_for_codes(cluster, dict.fromkeys("ab", "withdrawn"))

    run_simulation(run_schedule, settings=SETTINGS)


@pytest.mark.parametrize("role", ["key-holder", "aggregator"])
def test_outage_of_servers_is_not_blamed_on_the_clients(role):
    async def run_schedule(cluster):
        await start_counted_clients(cluster)
        for host in cluster.list_hosts(role)[:2]:
            await cluster.kill_host(host)
        await asyncio.sleep(60)
        funnel = await wait_for_codes(cluster, dict.fromkeys("ab", "outage"), timeout_seconds=1)
        assert all(role.replace("-", " ") in text for text in get_losses(funnel)["outage"].details)
        assert not (await cluster.get_status()).client_faults

    run_simulation(run_schedule, settings=SETTINGS)


def test_funnel_of_a_finished_job_says_what_a_new_leader_does_not_know():
    async def run_schedule(cluster):
        await start_counted_clients(cluster, spec={"rounds": 3})
        while (await cluster.get_status()).phase != "finished":
            await asyncio.sleep(1)
        async with faults.kill(cluster, cluster.find_leader()):
            assert "version 3 lists 2 updates" in format_funnel(await get_funnel(cluster))

    run_simulation(run_schedule, settings=SETTINGS)
