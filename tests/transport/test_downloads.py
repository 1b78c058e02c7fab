import asyncio
import random
import socket
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol import operator_messages as api
from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError, UnavailableError
from fedlap.storage.blobs import BlobStore
from fedlap.transport.file_response import send_file
from fedlap.transport.server import create_response
from fedlap.transport.tls import transfers
from tests.support.cluster import wait_until

CONTENT = random.Random(1).randbytes(3_000_000)


@pytest.fixture
def source(tmp_path):
    return BlobStore(tmp_path / "source", is_durable=False)


@pytest.fixture
def target(tmp_path):
    return BlobStore(tmp_path / "target", is_durable=False)


def create_blob_routes(store):
    async def send_blob(request):
        digest = request.match_info["digest"]
        return await send_file(request, store.get_path(digest), digest)

    return [web.get(f"/{prefix}/blobs/{{digest}}", send_blob) for prefix in ("v1", "node", "operator/v1")]


@pytest.mark.parametrize(
    ("headers", "expected_status", "expected_slice"),
    [
        ({}, 200, slice(None)),
        ({"Range": "bytes=1000-"}, 206, slice(1000, None)),
        ({"Range": "bytes=5-5"}, 206, slice(5, 6)),
        ({"Range": "bytes=-10"}, 206, slice(-10, None)),
        ({"Range": "bytes=2999999-9999999"}, 206, slice(-1, None)),
        ({"Range": "bytes=10-", "If-Range": '"{digest}"'}, 206, slice(10, None)),
        ({"Range": "bytes=10-", "If-Range": '"other"'}, 200, slice(None)),
        ({"Range": "bytes=3000000-"}, 416, slice(0)),
        ({"Range": "bytes=-0"}, 416, slice(0)),
        ({"Range": "items=1-2"}, 200, slice(None)),
        ({"Range": "bytes=0-1,5-6"}, 200, slice(None)),
        ({"If-None-Match": '"other", W/"{digest}"', "Range": "bytes=10-"}, 304, slice(0)),
        ({"If-None-Match": "*"}, 304, slice(0)),
        ({"If-None-Match": '"other"'}, 200, slice(None)),
        ({"If-Match": '"{digest}"'}, 200, slice(None)),
        ({"If-Match": 'W/"{digest}"'}, 412, slice(0)),
    ],
)
async def test_range_request(servers, source, headers, expected_status, expected_slice):
    digest = source.write_blob(CONTENT)
    node = await servers.start_node(create_blob_routes(source))
    headers = {name: value.format(digest=digest) for name, value in headers.items()}
    async with node.http.session.get(f"{node.config.url}/node/blobs/{digest}", headers=headers) as response:
        assert response.status == expected_status
        assert await response.read() == CONTENT[expected_slice]
        if expected_status == 206:
            start, stop, _ = expected_slice.indices(len(CONTENT))
            assert response.headers["Content-Range"] == f"bytes {start}-{stop - 1}/{len(CONTENT)}"


async def test_download_is_verified(servers, source, target):
    digest, empty_digest = source.write_blob(CONTENT), source.write_blob(b"")
    node = await servers.start_node(create_blob_routes(source))
    url = f"{node.config.url}/node/blobs/"
    await node.http.download_blob(url + empty_digest, empty_digest, target)
    with pytest.raises(IntegrityError):
        await node.http.download_blob(url + digest, "0" * 64, target)
    for method in ("GET", "HEAD"):
        with pytest.raises(NotFoundError):
            await node.http.request_json(method, url + "0" * 64, timeout_seconds=60)
    with pytest.raises(InvalidInputError):
        await node.http.download_blob(url + "..%2Flock", digest, target)
    assert [path.name for path in target.directory.iterdir()] == [empty_digest]


async def test_head_ignores_range(servers, source):
    node, digest = await servers.start_node(create_blob_routes(source)), source.write_blob(CONTENT)
    url = f"{node.config.url}/node/blobs/{digest}"
    async with node.http.request("HEAD", url, headers={"Range": "bytes=10-"}) as response:
        assert (response.status, response.content_length) == (200, len(CONTENT))


async def test_stalled_reader_is_disconnected(servers, source, monkeypatch):
    monkeypatch.setattr(transfers, "STALL_TIMEOUT_SECONDS", 0.1)
    with source.get_path("0" * 64).open("wb") as file:
        file.truncate(2**30)
    node = await servers.start_node(create_blob_routes(source))
    reader, _ = await servers.send_header(node, f"GET /v1/blobs/{'0' * 64}", "")
    assert b" 200 " in await reader.readline()
    await wait_until(lambda: node.metrics.get_sample_value("fedlap_http_connections") == 0)


async def test_draining_send_buffer_is_progress(tmp_path, monkeypatch):
    """The transfer hands no byte to the kernel, while the peer reads before each of the first 20 checks."""
    check_count, (sender, receiver) = 0, socket.socketpair()

    async def read_chunk(futures, timeout):
        nonlocal check_count
        if (check_count := check_count + 1) <= 20:
            receiver.recv(100)
        return set(), futures

    monkeypatch.setattr(transfers, "asyncio", SimpleNamespace(wait=read_chunk))
    monkeypatch.setattr(transfers, "STALL_TIMEOUT_SECONDS", 5 * transfers._CHECK_INTERVAL_SECONDS)
    connection = SimpleNamespace(socket=sender, start_transfer=lambda *_: None, is_closing=lambda: False)
    with sender, receiver, (tmp_path / "blob").open("wb") as file:
        for _ in range(30):
            sender.send(bytes(100))
        with pytest.raises(TimeoutError):
            await transfers.FileTransmission(connection, file.fileno(), 0, 10**7)._run_in_workers(None)
    assert check_count == 25


async def test_failure_case_02_operator_download_resumes_on_the_new_leader(
    servers, source, target, monkeypatch
):
    # These nodes have no status endpoint, which the client polls during a transfer of more than 1 s.
    monkeypatch.setattr("fedlap.operations.operator_client._LEADER_POLL_SECONDS", 3600.0)
    digest = source.write_blob(CONTENT)
    offsets = []

    async def disconnect_once(request):
        if offsets:
            raise UnavailableError("not the leader", leader_url=new_leader.config.url)
        offsets.append(0)
        response = web.StreamResponse(headers={"Content-Length": str(len(CONTENT))})
        await response.prepare(request)
        await response.write(CONTENT[:2_000_000])
        await wait_until(lambda: any(path.stat().st_size for path in target.directory.iterdir()))
        raise TimeoutError

    async def send_blob(request):
        offsets.append(request.http_range.start)
        return await send_file(request, source.get_path(digest), digest)

    await servers.start_node([web.get(api.OPERATOR_BLOB_PATH, disconnect_once)])
    new_leader = await servers.start_node([web.get(api.OPERATOR_BLOB_PATH, send_blob)], "coordinator-3")
    async with OperatorClient(create_access_profile(servers.directory, "operator", "operator")) as client:
        await client.download_blob(digest, target)
    assert target.read_blob(digest) == CONTENT
    assert len(offsets) == 2 and offsets[1] >= 2**20


async def test_node_download_resumes_after_a_stall(servers, source, target):
    digest, offsets = source.write_blob(CONTENT), []

    async def stall_once(request):
        offsets.append(request.http_range.start or 0)
        if len(offsets) > 1:
            return await send_file(request, source.get_path(digest), digest)
        response = web.StreamResponse(headers={"Content-Length": str(len(CONTENT))})
        await response.prepare(request)
        await response.write(CONTENT[:1000])
        await is_finished.wait()
        return response

    is_finished = asyncio.Event()
    node = await servers.start_node([web.get("/node/blobs/{digest}", stall_once)])
    url = f"{node.config.url}/node/blobs/{digest}"
    try:
        await node.http.download_blob(url, digest, target, timeout=aiohttp.ClientTimeout(sock_read=2.0))
    finally:
        is_finished.set()
    assert target.read_blob(digest) == CONTENT and offsets == [0, 1000]


async def test_operator_client_finds_the_leader_behind_a_stale_redirect(servers):
    profile = create_access_profile(servers.directory, "operator", "operator")

    async def redirect_to_stopped_node(request):
        raise UnavailableError("not the leader", leader_url=profile.coordinator_urls[0])

    async def list_jobs(request):
        return create_response(api.JobList(()))

    await servers.start_node([web.get(api.JOBS_PATH, redirect_to_stopped_node)], "coordinator-2")
    async with OperatorClient(profile, retry_seconds=0.1) as client:
        with pytest.raises(UnavailableError, match="no leader answered"):
            await client.list_jobs()
    await servers.start_node([web.get(api.JOBS_PATH, list_jobs)], "coordinator-3")
    async with OperatorClient(profile) as client:
        assert await client.list_jobs() == api.JobList(())


async def test_the_read_timeout_of_a_finished_download_does_not_fail_the_next_one(servers):
    async def send_body(request):
        return web.Response(body=CONTENT[: int(request.match_info["digest"])])

    async def download_twice(size_bytes):
        http, timeout = await servers.open_client(), aiohttp.ClientTimeout(sock_read=2)
        for idle_seconds in (2.2, 0):
            url = f"{node.config.url}/v1/blobs/{size_bytes}"
            async with http.request("GET", url, timeout=timeout) as response:
                # A full buffer pauses the connection, so the body ends within the reader's next call.
                await asyncio.sleep(0.3)
                while await response.content.readany():
                    pass
            await asyncio.sleep(idle_seconds)

    node = await servers.start_node([web.get("/v1/blobs/{digest}", send_body)])
    await asyncio.gather(*map(download_twice, range(520_000, 800_000, 30_000)))
