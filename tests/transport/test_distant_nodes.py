"""A timeout that fits a request also works with slow new connections, and beside smaller requests."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

from aiohttp import web
from msgspec.structs import replace

from fedlap.coordinator.aggregators.latency import ExchangeLatencies
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.errors import UnavailableError
from fedlap.runtime import key_holders
from fedlap.runtime.config import load_node_config
from fedlap.runtime.node import create_node_client
from fedlap.security.files import load_node_credentials
from fedlap.transport.access import PUBLIC
from fedlap.transport.config import load_access_profile
from tests.support.cluster import wait_until


async def test_connection_to_another_site_outlives_the_request_that_timed_out(servers):
    async def copy_bytes(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(2**16):
                writer.write(data)

    async def relay_late(reader, writer):
        await asyncio.sleep(1.5)
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", node.config.port)
        await asyncio.gather(copy_bytes(reader, server_writer), copy_bytes(server_reader, writer))

    async def send_request():
        await asyncio.sleep(1)
        with contextlib.suppress(UnavailableError):
            await http.request_json("GET", f"https://127.0.0.1:{port}/node/ping", timeout_seconds=1)
            return True

    node = await servers.start_node(
        [web.get("/node/ping", lambda _: asyncio.sleep(0, web.Response()), roles=PUBLIC)]
    )
    relay = await asyncio.start_server(relay_late, "127.0.0.1", 0)
    servers.stack.callback(relay.close)
    port = relay.sockets[0].getsockname()[1]
    config = replace(load_node_config(get_node_directory(servers.directory, "coordinator-2")), site="a")
    async with create_node_client(config, load_node_credentials(config.credentials_path)) as http:
        await wait_until(send_request, 20)


def test_round_trip_of_the_farthest_permitted_site_counts_as_distance():
    latencies = ExchangeLatencies()
    latencies.record_round_trip("b", 0.51)
    assert latencies.distance_timeout_seconds > 10


async def test_fast_reply_of_a_small_job_does_not_shorten_a_large_jobs_timeout(servers, monkeypatch):
    @contextlib.asynccontextmanager
    async def send_request(http, method, url, data, **options):
        is_large = b"8000000" in data
        attempts.append(is_large)
        await asyncio.sleep(0.5 * is_large)
        yield Mock(read=AsyncMock(return_value=b""))

    async def fetch_sum(word_count):
        await client.fetch_mask_sum(api.MaskSumRequest(api.RoundReference("0" * 64, 1), 0, word_count), 0.1)

    attempts = []
    monkeypatch.setattr(key_holders.HttpClient, "request", send_request)
    monkeypatch.setattr(key_holders.KeyHolderClient, "get_reports", AsyncMock(return_value=()))
    monkeypatch.setattr(key_holders, "_RETRY_TIMEOUTS", 600)
    client = key_holders.KeyHolderClient(load_access_profile(servers.directory / "operator.toml"))
    await fetch_sum(8_000_000)
    assert len(attempts) > 1
    attempts.clear()

    await fetch_sum(1000)
    await fetch_sum(8_000_000)

    assert attempts[attempts.index(True) :] == [True]
