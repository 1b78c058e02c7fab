"""deploy/nginx.conf in front of a real cluster."""

import collections
import contextlib
from pathlib import Path

import pytest
from aiohttp import web

from fedlap.client import events
from fedlap.operations.cluster.provisioning import get_node_directory
from fedlap.protocol.device_messages import BLOB_PATH
from fedlap.protocol.errors import (
    FedlapError,
    ForbiddenError,
    NotFoundError,
    UnauthenticatedError,
    UnavailableError,
)
from fedlap.runtime.node import open_node
from fedlap.runtime.server import serve_routes
from fedlap.transport.http_client import HttpClient, create_client_context
from fedlap.transport.server import get_identity
from tests.client.job import TinyJob
from tests.support.clients import run_devices
from tests.support.cluster import (
    create_http_client,
    provision_cluster,
    reserve_port,
    run_cluster,
    wait_until,
)
from tests.support.nginx import requires_nginx, run_nginx

DEVICE_COUNT = 8

pytestmark = requires_nginx


async def test_cache_serves_devices_from_one_origin_copy_and_refuses_everybody_else(tmp_path: Path) -> None:
    port = reserve_port()
    cache_url = f"https://127.0.0.1:{port}"
    async with run_cluster(tmp_path / "cluster", 1, 2, download_urls=(cache_url,)) as cluster:
        job = TinyJob(cluster, tmp_path, "cached")
        devices = job.create_devices(DEVICE_COUNT)
        profile = devices[0].profile

        async def fetch_from_cache(path: str, token: str, **headers: str) -> bytes:
            async with (
                HttpClient(create_client_context(profile.ca_certificate), token) as http,
                http.request("GET", cache_url + path, headers=headers) as response,
            ):
                return await response.read()

        async def is_refused(path: str, token: str, error_type: type[FedlapError]) -> bool:
            try:
                await fetch_from_cache(path, token)
            except FedlapError as error:
                return isinstance(error, error_type) or f"status {error_type.http_status}" in str(error)
            return False

        async with run_nginx("nginx.conf", tmp_path / "nginx", cluster.directory, port):
            await wait_until(lambda: is_refused("/metrics", profile.token, NotFoundError))
            await job.submit_job(4, 200_000, clients_per_round=DEVICE_COUNT, min_updates=DEVICE_COUNT)
            async with job.operator, run_devices(*devices):
                await job.verify_completion(*devices)
                log_lines = (tmp_path / "nginx" / "access.log").read_text().splitlines()

                change = (await job.get_manifests())[-1].change
                patch, path = await job.read_blob(change.patch), f"/v1/blobs/{change.patch}"
                assert await fetch_from_cache(path, profile.token) == patch
                assert await fetch_from_cache(path, profile.token, Range="bytes=100-") == patch[100:]
                assert await is_refused(path, "not-a-token", UnauthenticatedError)
                assert await is_refused(path, cluster.create_profile("operator", "x").token, ForbiddenError)
                with pytest.raises(UnavailableError):
                    await fetch_from_cache(f"/v1/blobs/{change.master}", profile.token)
                await devices[0].stop_client()
                await job.operator.add_revocation(f"subject:{devices[0].client_id}")
                await wait_until(lambda: is_refused(path, profile.token, UnauthenticatedError))

    downloads = [event for device in devices for event in device.list_events(events.DownloadEnded)]
    device_bytes = sum(event.size_bytes for event in downloads if event.server_url == cache_url)
    records = [line.split() for line in log_lines]
    origin_bytes = sum(int(record[3]) for record in records if record[3].isdecimal())
    miss_counts = collections.Counter(record[-1] for record in records if record[:2] == ["200", "MISS"])
    print(f"devices received {device_bytes} bytes; the origin sent {origin_bytes} bytes")
    assert set(miss_counts.values()) == {1}
    assert origin_bytes < device_bytes / 2


async def test_one_clients_refusals_do_not_take_an_aggregator_out_of_the_cache(tmp_path: Path) -> None:
    provision_cluster(tmp_path, aggregator_count=2)
    port = reserve_port()

    async def send_blob(request: web.Request) -> web.Response:
        if get_identity(request).subject == "greedy":
            raise UnavailableError("this client has too many open requests")
        return web.Response(body=b"blob")

    async with contextlib.AsyncExitStack() as stack:
        for node_id in ("aggregator-1", "aggregator-2"):
            node = await stack.enter_async_context(open_node(get_node_directory(tmp_path, node_id)))
            await stack.enter_async_context(serve_routes(node, [web.get(BLOB_PATH, send_blob)], lambda: True))
        await stack.enter_async_context(run_nginx("nginx.conf", tmp_path / "nginx", tmp_path, port))
        for subject, expected_status in [("greedy", 500), ("other", 200)]:
            http = await stack.enter_async_context(create_http_client(tmp_path, "device", subject))
            for index in range(8):
                async with http.session.get(f"https://127.0.0.1:{port}/v1/blobs/{index:064x}") as response:
                    assert response.status == expected_status


@pytest.mark.parametrize("subject", [None, "sender"])
async def test_a_request_body_does_not_disturb_other_clients(tmp_path: Path, subject: str | None) -> None:
    provision_cluster(tmp_path, aggregator_count=2)
    port = reserve_port()
    url = f"https://127.0.0.1:{port}/v1/blobs/"

    async def send_blob(request: web.Request) -> web.Response:
        assert not request.body_exists
        return web.Response(body=b"blob")

    async with contextlib.AsyncExitStack() as stack:
        for node_id in ("aggregator-1", "aggregator-2"):
            node = await stack.enter_async_context(open_node(get_node_directory(tmp_path, node_id)))
            await stack.enter_async_context(serve_routes(node, [web.get(BLOB_PATH, send_blob)], lambda: True))
        await stack.enter_async_context(run_nginx("nginx.conf", tmp_path / "nginx", tmp_path, port))
        sender = await stack.enter_async_context(create_http_client(tmp_path, "device", "sender"))
        other = await stack.enter_async_context(create_http_client(tmp_path, "device", "other"))
        headers = {} if subject else {"Authorization": ""}
        for index, size_bytes in enumerate([2, 1000] * 4):
            async with sender.session.get(
                f"{url}{index:064x}", data=bytes(size_bytes), headers=headers
            ) as response:
                assert response.status == (200 if subject else 401)
            async with other.session.get(f"{url}{index:064x}") as response:
                assert (response.status, await response.read()) == (200, b"blob")
