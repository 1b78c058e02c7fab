import asyncio
import contextlib
import hashlib
import os
import random
import socket
import ssl
import threading
from http.client import HTTPSConnection

import pytest
from aiohttp import web

from fedlap.protocol.errors import InvalidInputError
from fedlap.transport.access import PUBLIC
from fedlap.transport.file_response import send_file
from fedlap.transport.request_body import receive_body
from fedlap.transport.tls import transfers
from tests.support.cluster import wait_until
from tests.transport import raw_peer
from tests.transport.raw_peer import hash_body


async def refuse_body(request):
    sizes = []

    def consume(data):
        sizes.append(len(data))
        if sum(sizes) > 300_000:
            raise InvalidInputError("refused within the body")

    await receive_body(request, 2**25, consume)


async def read_reply(reader):
    return (await raw_peer.read_reply(reader))[1]


ROUTES = [web.put("/v1/hash", hash_body), web.put("/v1/refuse", refuse_body)]


@pytest.mark.parametrize("size_bytes", [1, 2**14 - 1, 2**14, 2**18 + 1, 2**19, 10_000_019])
async def test_body_arrives_whole_and_a_pipelined_request_follows(servers, size_bytes):
    node = await servers.start_node(ROUTES)
    body = os.urandom(size_bytes)
    reader, writer = await servers.send_header(node, "PUT /v1/hash", f"Content-Length: {size_bytes}", "")
    await asyncio.sleep(0.02)
    # The next request shares the body's last TLS record.
    writer.write(body + b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
    assert await read_reply(reader) == hashlib.sha256(body).hexdigest().encode()
    assert await read_reply(reader) == b"ok\n"


@pytest.mark.parametrize("size_bytes", [2**19 - 1000, 2**19 + 1, 2**19 + 2**14, 2**20])
async def test_body_that_fills_the_parser_buffer_before_the_handler_reads_arrives_whole(servers, size_bytes):
    async def hash_buffered_body(request):
        _, high_water_bytes = request.content.get_read_buffer_limits()
        await wait_until(lambda: request.content.total_bytes >= min(size_bytes, high_water_bytes + 1))
        return await hash_body(request)

    node = await servers.start_node([web.put("/v1/hash", hash_buffered_body)])
    body = os.urandom(size_bytes)
    reader, writer = await servers.send_header(node, "PUT /v1/hash", f"Content-Length: {size_bytes}", "")
    writer.write(body)
    assert await read_reply(reader) == hashlib.sha256(body).hexdigest().encode()


async def test_body_in_short_records_arrives_whole(servers):
    node = await servers.start_node(ROUTES)
    body = os.urandom(700_000)
    reader, writer = await servers.send_header(node, "PUT /v1/hash", f"Content-Length: {len(body)}", "")
    for offset in range(0, len(body), 1001):
        writer.write(body[offset : offset + 1001])
        await asyncio.sleep(0)
    assert await read_reply(reader) == hashlib.sha256(body).hexdigest().encode()


@pytest.mark.parametrize("tls_version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def test_another_http_client_can_upload_after_100_continue_and_download(servers, tmp_path, tls_version):
    body = os.urandom(3_000_000)
    (tmp_path / "file").write_bytes(body)

    async def send_download(request):
        return await send_file(request, tmp_path / "file", "etag")

    node = await servers.start_node(
        [web.put("/hash", hash_body, roles=PUBLIC), web.get("/file", send_download, roles=PUBLIC)]
    )
    context = ssl.create_default_context(cafile=node.config.ca_path)
    context.maximum_version = tls_version

    def transfer_body():
        with contextlib.closing(HTTPSConnection("127.0.0.1", node.config.port, context=context)) as client:
            client.request("PUT", "/hash", body, {"Expect": "100-continue"})
            digest = client.getresponse().read().decode()
            client.request("GET", "/file")
            return digest, client.getresponse().read()

    assert await asyncio.to_thread(transfer_body) == (hashlib.sha256(body).hexdigest(), body)


@pytest.mark.parametrize(("size_bytes", "is_inline"), [(2**20, True), (2**22, False)])
async def test_only_a_large_body_is_consumed_in_threads(servers, size_bytes, is_inline):
    threads = set()

    async def record_threads(request):
        await receive_body(request, size_bytes, lambda _: threads.add(threading.current_thread()))
        return web.Response(text="done")

    node = await servers.start_node([web.put("/v1/hash", record_threads)])
    reader, writer = await servers.send_header(node, "PUT /v1/hash", f"Content-Length: {size_bytes}", "")
    await asyncio.sleep(0.02)
    writer.write(bytes(size_bytes))
    assert await read_reply(reader) == b"done"
    assert (threading.current_thread() in threads) == is_inline


async def test_a_small_download_enlarges_the_send_buffer_without_fixing_its_size(servers, tmp_path):
    body = os.urandom(100_000)
    (tmp_path / "file").write_bytes(body)
    buffer_options = asyncio.Future()
    buffer_lock_option = 72

    async def send_download(request):
        connection = request.transport.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8192)
        connection.setsockopt(socket.SOL_SOCKET, buffer_lock_option, 0)
        response = await send_file(request, tmp_path / "file", "etag")
        options = (socket.SO_SNDBUF, buffer_lock_option)
        buffer_options.set_result([connection.getsockopt(socket.SOL_SOCKET, option) for option in options])
        return response

    node = await servers.start_node([web.get("/v1/file", send_download)])
    reader, _ = await servers.send_header(node, "GET /v1/file", "")
    assert await read_reply(reader) == body
    buffer_bytes, lock_flags = await buffer_options
    assert buffer_bytes >= len(body) and lock_flags == 0


async def test_downloads_share_the_socket_memory_and_release_their_limit(servers, tmp_path, monkeypatch):
    monkeypatch.setattr("fedlap.transport.tls.socket_memory._PROCESS_BUDGET_BYTES", 1)
    body = os.urandom(2**23)
    (tmp_path / "file").write_bytes(body)
    buffer_options = asyncio.Future()

    async def send_download(request):
        connection = request.transport.get_extra_info("socket")
        buffer_sizes, read_file = [], transfers.FileTransmission._read_file

        def record_buffer_size(transfer, buffer):
            buffer_sizes.append(connection.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF))
            return read_file(transfer, buffer)

        monkeypatch.setattr(transfers.FileTransmission, "_read_file", record_buffer_size)
        response = await send_file(request, tmp_path / "file", "etag")
        buffer_options.set_result((max(buffer_sizes), connection.getsockopt(socket.SOL_SOCKET, 72)))
        return response

    node = await servers.start_node([web.get("/v1/file", send_download)])
    reader, _ = await servers.send_header(node, "GET /v1/file", "")
    assert await read_reply(reader) == body
    assert await buffer_options == (2**17, 0)


async def test_connection_is_reusable_after_the_consumer_refuses_a_body(servers):
    node = await servers.start_node(ROUTES)
    reader, writer = await servers.send_header(node, "PUT /v1/refuse", "Content-Length: 1000000", "")
    writer.write(bytes(1_000_000) + b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
    assert b"refused within the body" in await read_reply(reader)
    assert await read_reply(reader) == b"ok\n"


async def test_connections_reset_at_random_moments_release_everything(servers, tmp_path, caplog):
    (tmp_path / "file").write_bytes(bytes(2**23))

    async def send_download(request):
        return await send_file(request, tmp_path / "file", "etag")

    node = await servers.start_node([*ROUTES, web.get("/v1/file", send_download)])
    generator = random.Random(1)

    async def reset_transfer(is_upload):
        if is_upload:
            _, writer = await servers.send_header(node, "PUT /v1/hash", "Content-Length: 2000000", "")
            writer.write(bytes(generator.randrange(2_100_000)))
        else:
            _, writer = await servers.send_header(node, "GET /v1/file", "")
        await asyncio.sleep(generator.choice([0, 0.001, 0.02, 0.1]))
        writer.transport.abort()

    def count_descriptors():
        return len(os.listdir("/proc/self/fd"))

    descriptor_count = count_descriptors()
    for _ in range(10):
        await asyncio.gather(*(reset_transfer(index % 2) for index in range(20)))
    await wait_until(lambda: count_descriptors() <= descriptor_count, 30)
    assert not [record for record in caplog.records if record.levelname == "ERROR"]
