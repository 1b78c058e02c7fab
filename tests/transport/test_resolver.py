"""An unanswered DNS query delays no other name, and a known address survives a DNS outage."""

import asyncio
import collections
import socket
import threading
import time
import uuid

import pytest
from aiohttp import web

from fedlap.protocol.errors import UnavailableError
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.support.cluster import wait_until


class NameServer:
    """Replaces `socket.getaddrinfo`. A name without an entry in `answers` blocks until `release` is set."""

    def __init__(self, monkeypatch):
        self.answers, self.query_counts, self.release = {}, collections.Counter(), threading.Event()
        self.elapsed_seconds = 0.0
        self._get_address_info, get_time = socket.getaddrinfo, time.monotonic
        monkeypatch.setattr(socket, "getaddrinfo", self._answer_query)
        monkeypatch.setattr(time, "monotonic", lambda: get_time() + self.elapsed_seconds)

    def _answer_query(self, host, port, *options, **keyword_options):
        if not host.endswith(".test"):
            return self._get_address_info(host, port, *options, **keyword_options)
        self.query_counts[host] += 1
        if host not in self.answers:
            self.release.wait()
        if isinstance(answer := self.answers.get(host, socket.EAI_AGAIN), int):
            raise socket.gaierror(answer, "no address")
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (answer, port))]


@pytest.fixture
async def name_server(monkeypatch):
    server = NameServer(monkeypatch)
    yield server
    server.release.set()


@pytest.fixture
async def request_address():
    """Return a function that opens a new connection to a name, and returns the address that it reached."""

    async def send_address(request):
        return web.json_response(request.transport.get_extra_info("sockname")[0])

    async def request_address(name):
        async with HttpClient(create_client_context(""), "token") as http:
            return await http.request_json("GET", f"http://{name}:{port}", None, str, timeout_seconds=30)

    runner = web.ServerRunner(web.Server(send_address))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    port = runner.addresses[0][1]
    await web.TCPSite(runner, "127.0.0.2", port).start()
    yield request_address
    await runner.cleanup()


def create_name():
    return f"{uuid.uuid4().hex}.test"


async def test_unanswered_queries_delay_no_other_name(name_server, request_address):
    silent_name, name = create_name(), create_name()
    name_server.answers[name] = "127.0.0.1"
    # More than any event loop has threads.
    requests = [asyncio.create_task(request_address(silent_name)) for _ in range(40)]
    await wait_until(lambda: name_server.query_counts[silent_name])
    assert await request_address(name) == "127.0.0.1"
    assert name_server.query_counts[silent_name] == 1
    name_server.release.set()
    errors = await asyncio.gather(*requests, return_exceptions=True)
    assert all(isinstance(error, UnavailableError) and "no address" in str(error) for error in errors)


@pytest.mark.parametrize("answers", [[], [socket.EAI_AGAIN]], ids=["silent", "failing"])
async def test_known_address_is_used_until_the_name_server_answers_again(
    name_server, request_address, answers
):
    name_server.answers[name := create_name()] = "127.0.0.1"
    assert await request_address(name) == "127.0.0.1"
    name_server.answers = dict(zip([name], answers, strict=False))
    for _ in range(3):
        name_server.elapsed_seconds += 11
        assert await request_address(name) == "127.0.0.1"
    name_server.answers[name] = "127.0.0.2"
    name_server.release.set()

    async def has_new_address():
        name_server.elapsed_seconds += 1
        return await request_address(name) == "127.0.0.2"

    await wait_until(has_new_address, 600)


async def test_removed_name_loses_its_address(name_server, request_address):
    name_server.answers[name := create_name()] = "127.0.0.1"
    assert await request_address(name) == "127.0.0.1"
    name_server.answers[name] = socket.EAI_NONAME
    name_server.elapsed_seconds += 11
    with pytest.raises(UnavailableError, match="no address"):
        async with asyncio.timeout(60):
            while True:
                await request_address(name)
