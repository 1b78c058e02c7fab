"""A blob reaches the leader and its followers over a link that never lasts for a whole transfer."""

import asyncio
import contextlib
import random
from urllib.parse import urlsplit

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError, InvalidInputError, UnavailableError
from fedlap.protocol.job import JobSpec
from fedlap.replication.network import HttpNetwork
from fedlap.runtime.node import open_node
from fedlap.storage import partial_blobs
from fedlap.storage.blobs import BlobStore
from fedlap.transport.http_client import HttpClient
from tests.coordinator.fleet import run_servers
from tests.support.cluster import provision_cluster, wait_until
from tests.support.trainer import submit_tiny_job

CONNECTION_SIZE_BYTES = 300_000
CONTENT = random.Random(1).randbytes(1000)


@contextlib.asynccontextmanager
async def run_flapping_proxy(url):
    """Yield the URL of a proxy that resets each connection after CONNECTION_SIZE_BYTES."""

    async def copy_stream(reader, writer):
        remaining_bytes = CONNECTION_SIZE_BYTES
        with contextlib.suppress(ConnectionError):
            while data := await reader.read(min(remaining_bytes, 2**16)):
                writer.write(data)
                remaining_bytes -= len(data)
        writer.close()

    async def forward_connection(reader, writer):
        target_reader, target_writer = await asyncio.open_connection(address.hostname, address.port)
        await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    address = urlsplit(url)
    server = await asyncio.start_server(forward_connection, "127.0.0.1", 0)
    try:
        yield f"https://{address.hostname}:{server.sockets[0].getsockname()[1]}"
    finally:
        server.close()


async def test_submission_completes_although_no_connection_carries_a_whole_blob(tmp_path):
    async with run_servers(tmp_path / "cluster") as operator:
        await operator.list_jobs()
        profile = create_access_profile(tmp_path / "cluster", "operator", "operator")
        async with (
            run_flapping_proxy(profile.coordinator_urls[0]) as url,
            OperatorClient(replace(profile, coordinator_urls=(url,))) as remote_operator,
        ):
            spec = JobSpec(rounds=2, clients_per_round=2)
            await submit_tiny_job(
                remote_operator, tmp_path / "model", spec, "job", 2, 2 * CONNECTION_SIZE_BYTES
            )
        assert [job.job_id for job in (await operator.list_jobs()).jobs] == ["job"]


async def test_segments_are_safe_to_repeat_and_are_verified(tmp_path):
    async def put_segment(offset, data, size_bytes=1000):
        url = f"{base_url}/operator/v1/blobs/{compute_digest(CONTENT)}/segments?{offset=}&{size_bytes=}"
        async with operator.http.request("PUT", url, data=data) as reply:
            return (await reply.json())["size_bytes"]

    async with run_servers(tmp_path) as operator:
        await operator.list_jobs()
        (base_url,) = create_access_profile(tmp_path, "operator", "operator").coordinator_urls
        assert [await put_segment(offset, CONTENT[:400]) for offset in (400, 0, 0, 500)] == [0, 400, 400, 400]
        for arguments in ((400, CONTENT), (-1, b""), (0, b"", 2**40)):
            with pytest.raises(InvalidInputError):
                await put_segment(*arguments)
        with pytest.raises(IntegrityError):
            await put_segment(400, bytes(600))
        assert await put_segment(400, CONTENT[400:]) == 0
        assert [await put_segment(offset, CONTENT[offset:][:500]) for offset in (0, 500, 500)] == [
            500,
            1000,
            1000,
        ]


async def test_replica_resumes_a_download_after_an_outage_until_it_expires(tmp_path, monkeypatch):
    offsets = []

    async def append_one_part(client, url, writer, **options):
        offsets.append(writer.size_bytes)
        if len(offsets) % 2:
            writer.write(CONTENT[writer.size_bytes :][:400])
        if writer.size_bytes < len(CONTENT):
            raise UnavailableError("the link is down")

    provision_cluster(tmp_path, 3)
    monkeypatch.setattr(HttpClient, "append_download", append_one_part)
    store, digest = BlobStore(tmp_path / "blobs"), compute_digest(CONTENT)
    async with open_node(get_node_directory(tmp_path, "coordinator-1")) as node:
        network = HttpNetwork(node, store)
        for _ in range(3):
            with contextlib.suppress(UnavailableError):
                await network.download_blob("coordinator-2", digest)
        assert offsets == [0, 400, 400, 800, 800] and store.read_blob(digest) == CONTENT
        store.delete_blob(digest)
        offsets.clear()
        monkeypatch.setattr(partial_blobs, "RETENTION_SECONDS", 0.0)
        with pytest.raises(UnavailableError):
            await network.download_blob("coordinator-2", digest)
        await wait_until(lambda: not list(store.directory.iterdir()))


async def test_replica_keeps_the_bytes_before_a_stall_and_then_waits_longer(tmp_path, monkeypatch):
    offsets = []

    async def send_one_part(request):
        offsets.append(offset := request.http_range.start or 0)
        response = web.StreamResponse(status=206, headers={"Content-Length": str(len(CONTENT) - offset)})
        await response.prepare(request)
        await response.write(CONTENT[offset:][:400])
        if offset + 400 < len(CONTENT):
            await asyncio.Event().wait()
        return response

    async def append_download(client, url, writer, timeout):
        read_timeouts.append(timeout.sock_read)
        await original_append(client, url, writer, timeout=aiohttp.ClientTimeout(sock_read=2.0))

    read_timeouts, original_append = [], HttpClient.append_download
    monkeypatch.setattr(HttpClient, "append_download", append_download)
    provision_cluster(tmp_path, 3)
    store, digest = BlobStore(tmp_path / "blobs"), compute_digest(CONTENT)
    async with (
        RawTestServer(send_one_part) as server,
        open_node(get_node_directory(tmp_path, "coordinator-1")) as node,
    ):
        network = HttpNetwork(node, store)
        network._replication_urls["coordinator-2"] = f"http://127.0.0.1:{server.port}"
        await network.download_blob("coordinator-2", digest)
    assert store.read_blob(digest) == CONTENT
    assert (offsets, read_timeouts) == ([0, 400, 800], [5.0, 10.0, 20.0])


async def test_partial_download_is_deleted_once_another_peer_has_sent_the_blob(tmp_path, monkeypatch):
    async def append_or_fail(client, url, writer, **options):
        is_down = url.startswith(network._replication_urls["coordinator-2"] + "/")
        writer.write(CONTENT[writer.size_bytes : 400 if is_down else None])
        if is_down:
            raise UnavailableError("the link is down")

    provision_cluster(tmp_path, 3)
    monkeypatch.setattr(HttpClient, "append_download", append_or_fail)
    store, digest = BlobStore(tmp_path / "blobs"), compute_digest(CONTENT)
    async with open_node(get_node_directory(tmp_path, "coordinator-1")) as node:
        network = HttpNetwork(node, store)
        with pytest.raises(UnavailableError):
            await network.download_blob("coordinator-2", digest)
        await network.download_blob("coordinator-3", digest)
        assert [path.name for path in store.directory.iterdir()] == [digest]
