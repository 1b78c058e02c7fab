"""Idle phones against a server that invites nobody."""

import asyncio
import itertools
import math
import time
import tracemalloc
from collections import defaultdict

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from fedlap.client.state.operations import SendCheckIn
from fedlap.protocol.device_messages import CheckIn, CheckInReply, RecordPosition
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.simulation.fleet.phone import Phone
from fedlap.simulation.fleet.spec import Behaviour, PhoneSpec, WorkerSpec
from fedlap.simulation.fleet.worker import create_population
from fedlap.simulation.history_files import HistoryWriter
from tests.client.virtual_threads import use_virtual_clock
from tests.coordinator.fleet import run_tasks
from tests.support.cluster import wait_until


@pytest.fixture(autouse=True)
def disable_check_in_timeouts(monkeypatch):
    """After a pause of 3 s, a client would repeat its check-in at once, and possibly at another server."""
    monkeypatch.setattr(
        "fedlap.client.state.check_ins.SendCheckIn", lambda url, request, _: SendCheckIn(url, request, 3600.0)
    )


def create_idle_population(directory, url, behaviour, phones, aggregator_urls=()):
    spec = WorkerSpec(
        seed=1,
        coordinator_urls=(url,),
        aggregator_urls=aggregator_urls,
        ca_certificate="",
        behaviour=behaviour,
        history_directory=str(directory),
        initial_blob_directory=str(directory),
        scratch_directory=str(directory),
    )
    return create_population(spec, phones, HistoryWriter(directory, "worker"))


async def record_check_ins(directory, behaviour, retry_seconds):
    """Return each token's check-ins, once every phone has sent three and none is an object."""
    check_ins = defaultdict(list)

    async def answer_check_in(request):
        check_in = decode_message(await request.read(), CheckIn)
        check_ins[request.headers["Authorization"]].append((time.monotonic(), request.transport, check_in))
        reply = CheckInReply(False, RecordPosition(1, 1), retry_after_seconds=retry_seconds)
        return web.Response(body=encode_message(reply))

    phones = [
        PhoneSpec(client_id=name, token=name, privacy=None, attributes={"name": name}) for name in "abc"
    ]
    async with RawTestServer(answer_check_in) as server:
        population = create_idle_population(directory, str(server.make_url("")), behaviour, phones)
        async with run_tasks([population.run_phones()]):
            await wait_until(lambda: sum(len(items) >= 3 for items in check_ins.values()) == 3)
            await wait_until(lambda: not population.phones)
    return check_ins


def list_intervals(check_ins):
    return [second[0] - first[0] for first, second in itertools.pairwise(check_ins)]


async def test_idle_phone_returns_at_its_time_with_its_own_connection_and_token(tmp_path):
    check_ins = await record_check_ins(tmp_path, Behaviour(train_seconds=1), 0.4)
    for name in "abc":
        items = check_ins[f"Bearer {name}"]
        assert min(list_intervals(items)) >= 0.4
        assert len({transport for _, transport, _ in items}) == len(items)
        assert {(item.attributes["name"], item.task_end_seconds) for *_, item in items} == {(name, None)}


async def test_each_task_starts_a_client_that_knows_its_limit(tmp_path):
    behaviour = Behaviour(train_seconds=0.1, task_limit_rounds=4, task_gap_rounds=2)
    for items in (await record_check_ins(tmp_path, behaviour, 100)).values():
        assert all(0 <= item.task_end_seconds <= 0.4 for *_, item in items)


async def test_few_phones_are_new_and_ask_a_coordinator_first(tmp_path):
    hosts = []

    async def answer_check_in(request):
        hosts.append(request.url.host)
        return web.Response(body=encode_message(CheckInReply(False, retry_after_seconds=1000)))

    phones = [PhoneSpec(client_id="a", token="a", privacy=None)] * 100
    async with RawTestServer(answer_check_in) as server:
        coordinator_url, aggregator_url = (
            f"http://{host}:{server.port}" for host in ("localhost", "127.0.0.1")
        )
        population = create_idle_population(
            tmp_path, coordinator_url, Behaviour(train_seconds=1), phones, (aggregator_url,)
        )
        async with run_tasks([population.run_phones()]):
            await wait_until(lambda: len(hosts) == len(phones))
    assert 0 < hosts.count("localhost") < 15


async def test_offline_phone_takes_under_100_bytes(tmp_path):
    phones = [PhoneSpec(client_id="a", token="a", privacy=None)] * 20_000
    behaviour = Behaviour(train_seconds=1, online_rounds=1, offline_rounds=4)
    create_idle_population(tmp_path, "", behaviour, phones[:1])  # This fills the caches.
    tracemalloc.start()
    try:
        create_idle_population(tmp_path, "", behaviour, phones)
        assert tracemalloc.get_traced_memory()[1] < 100 * len(phones)
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(("is_in_job", "expected_count"), [(False, 1000), (True, 1500)])
@use_virtual_clock
async def test_worker_whose_check_ins_do_not_end_does_not_load_every_phone(
    tmp_path, monkeypatch, is_in_job, expected_count
):
    answered, started_phones = asyncio.Event(), []

    async def run_client(phone, task):
        started_phones.append(phone)
        await answered.wait()
        return math.inf

    monkeypatch.setattr(Phone, "run_client", run_client)
    monkeypatch.setattr(Phone, "is_in_job", is_in_job)
    phones = [PhoneSpec(client_id="a", token="a", privacy=None)] * 1500
    population = create_idle_population(tmp_path, "http://127.0.0.1:1", Behaviour(train_seconds=1), phones)
    async with run_tasks([population.run_phones()]):
        await asyncio.sleep(20)
        assert len(population.phones) == expected_count
        answered.set()
        await asyncio.sleep(20)
        assert len(started_phones) == len(phones)
