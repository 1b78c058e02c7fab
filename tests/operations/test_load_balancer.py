"""deploy/load-balancer.conf, with a certificate from an authority that only the devices' system trusts."""

import asyncio
import contextlib
import socket
import struct

import pytest
import yarl
from aiohttp import web

from fedlap.client.events import UpdateEncoded
from fedlap.operations.cluster import changes
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.protocol.device_messages import BLOB_PATH
from fedlap.protocol.errors import FedlapError
from fedlap.runtime.node import open_node
from fedlap.runtime.server import serve_routes
from fedlap.security.certificates import create_certificate_authority
from fedlap.transport.http_client import HttpClient, create_client_context
from fedlap.transport.request_body import receive_body
from tests.client.job import TinyJob
from tests.support.clients import run_devices
from tests.support.cluster import STATED_POLICY, provision_cluster, reserve_port, run_cluster, wait_until
from tests.support.nginx import requires_nginx, run_nginx

pytestmark = requires_nginx


@pytest.fixture
def public_authority(tmp_path, monkeypatch):
    authority = create_certificate_authority()
    (tmp_path / "system.pem").write_text(authority.public)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "system.pem"))
    create_client_context.cache_clear()
    yield authority
    create_client_context.cache_clear()


async def test_job_survives_failures_with_every_request_through_the_balancer(tmp_path, public_authority):
    port, requested_urls = reserve_port(), set()
    public_url = f"https://127.0.0.1:{port}"

    class RecordingClient(HttpClient):
        def request(self, method, url, **options):
            requested_urls.add(url)
            return super().request(method, url, **options)

    async with (
        run_cluster(
            tmp_path / "cluster", 3, 2, policy=STATED_POLICY, public_url=public_url + "/{node}"
        ) as cluster,
        run_nginx("load-balancer.conf", tmp_path / "nginx", cluster.directory, port, public_authority),
    ):
        changes.set_public_url(cluster.directory, public_url)
        job = TinyJob(cluster, tmp_path, "public")
        devices = job.create_devices()
        for device in devices:
            assert device.profile.ca_certificate == ""
            device.http_type = RecordingClient
        devices[0].should_hold = lambda update: update.round == 2
        await job.submit_job(4, 200_000)
        async with job.operator, run_devices(*devices):
            await wait_until(lambda: devices[0].held_updates)
            for node_id in (await cluster.find_leader_id(), "aggregator-1"):
                cluster.kill_node(node_id)
            devices[0].should_hold = lambda update: False
            devices[0].release_update(2)
            await job.verify_completion(*devices)
    assert all(url.startswith(public_url + "/") for url in requested_urls)
    assert any(url.startswith(public_url + "/aggregator-2/v1/uploads/") for url in requested_urls)


async def test_job_finishes_behind_a_balancer_that_limits_the_body_size(tmp_path, public_authority):
    port, max_body_bytes = reserve_port(), 2**15
    async with (
        run_cluster(
            tmp_path / "cluster", 3, 2, policy=STATED_POLICY, public_url=f"https://127.0.0.1:{port}/{{node}}"
        ) as cluster,
        run_nginx(
            *("load-balancer.conf", tmp_path / "nginx", cluster.directory, port, public_authority),
            max_body_bytes=max_body_bytes,
        ),
    ):
        changes.set_public_url(cluster.directory, f"https://127.0.0.1:{port}")
        job = TinyJob(cluster, tmp_path, "limited")
        devices = job.create_devices()
        await job.submit_job(3, 600_000)
        async with job.operator, run_devices(*devices):
            await job.verify_completion(*devices)
    updates = [event.update for device in devices for event in device.list_events(UpdateEncoded)]
    assert max(update.payload.size_bytes for update in updates) > 2 * max_body_bytes


async def test_balancer_streams_uploads_and_exposes_only_the_device_api(tmp_path, public_authority):
    provision_cluster(tmp_path, 3, 2)
    port, received = reserve_port(), bytearray()
    public_url = f"https://127.0.0.1:{port}"

    async def receive_upload(request):
        await receive_body(request, 2**25, received.extend)
        return web.Response()

    async def send_in_halves():
        yield bytes(2**22)
        await wait_until(lambda: len(received) >= 2**21)
        yield bytes(2**22)

    async with contextlib.AsyncExitStack() as stack:
        node = await stack.enter_async_context(open_node(get_node_directory(tmp_path, "aggregator-1")))
        await stack.enter_async_context(
            serve_routes(node, [web.put("/v1/data", receive_upload)], lambda: True)
        )
        await stack.enter_async_context(
            run_nginx("load-balancer.conf", tmp_path / "nginx", tmp_path, port, public_authority)
        )
        token = create_access_profile(tmp_path, "device", "phone").token
        http = await stack.enter_async_context(HttpClient(create_client_context(""), token))
        options = {"data": send_in_halves(), "headers": {"Content-Length": str(2**23)}}
        async with http.request("PUT", public_url + "/aggregator-1/v1/data", **options):
            assert len(received) == 2**23
        for path in ("/metrics", "/healthz", "/v1/../metrics", "/v1/%2e%2e/metrics", "/v1/data%0d%0aA:b"):
            async with http.session.get(
                yarl.URL(f"{public_url}/aggregator-1{path}", encoded=True)
            ) as response:
                assert (response.status, response.content_type) == (404, "text/html")


class DnsServer(asyncio.DatagramProtocol):
    """Answers every query with `address`, for one second."""

    address = "127.0.0.2"

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, query, peer):
        header = query[:2] + struct.pack("!5H", 0x8180, 1, 1, 0, 0)
        answer = struct.pack("!3HIH", 0xC00C, 1, 1, 1, 4) + socket.inet_aton(self.address)
        self.transport.sendto(header + query[12:] + answer, peer)


async def test_balancer_follows_a_node_to_its_new_address(tmp_path, public_authority):
    provision_cluster(tmp_path, 3, 2)
    port = reserve_port()

    async def send_reply(request):
        return web.Response()

    async with contextlib.AsyncExitStack() as stack:
        transport, dns = await asyncio.get_running_loop().create_datagram_endpoint(
            DnsServer, ("127.0.0.1", 0)
        )
        stack.callback(transport.close)
        node = await stack.enter_async_context(open_node(get_node_directory(tmp_path, "aggregator-1")))
        await stack.enter_async_context(serve_routes(node, [web.get("/v1/data", send_reply)], lambda: True))
        dns_port = transport.get_extra_info("sockname")[1]
        await stack.enter_async_context(
            run_nginx("load-balancer.conf", tmp_path / "nginx", tmp_path, port, public_authority, dns_port)
        )
        http = await stack.enter_async_context(HttpClient(create_client_context(""), "unused"))

        async def get_status(node_id="aggregator-1"):
            async with http.session.get(f"https://127.0.0.1:{port}/{node_id}/v1/data") as response:
                return response.status

        assert (await get_status(), await get_status("aggregator-9")) == (502, 404)
        dns.address = "127.0.0.1"
        async with asyncio.timeout(30):
            while (status := await get_status()) == 502:
                await asyncio.sleep(0.1)
        assert status == 401


async def test_cache_follows_the_aggregators_to_their_new_addresses(tmp_path, public_authority):
    provision_cluster(tmp_path, 1, 2)
    port, token = reserve_port(), create_access_profile(tmp_path, "device", "phone").token

    async def send_blob(request):
        return web.Response(body=b"content")

    async with contextlib.AsyncExitStack() as stack:
        transport, dns = await asyncio.get_running_loop().create_datagram_endpoint(
            DnsServer, ("127.0.0.1", 0)
        )
        stack.callback(transport.close)
        dns.address, dns_port = "127.0.0.1", transport.get_extra_info("sockname")[1]
        for node_id in ("aggregator-1", "aggregator-2"):
            node = await stack.enter_async_context(open_node(get_node_directory(tmp_path, node_id)))
            await stack.enter_async_context(serve_routes(node, [web.get(BLOB_PATH, send_blob)], lambda: True))
        await stack.enter_async_context(
            run_nginx("nginx.conf", tmp_path / "nginx", tmp_path, port, public_authority, dns_port)
        )

        async def download_blob(token):
            url = f"https://127.0.0.1:{port}{BLOB_PATH.format(digest='0' * 64)}"
            async with (
                HttpClient(create_client_context(""), token) as http,
                http.request("GET", url) as response,
            ):
                return await response.read()

        assert await download_blob(token) == b"content"
        with pytest.raises(FedlapError, match="401"):
            await download_blob("unknown")
