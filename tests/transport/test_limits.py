"""What one peer can cost a server, and that it does not affect the others."""

import asyncio
import contextlib
import errno
import hashlib
import select
import socket
import ssl
from types import SimpleNamespace

import pytest
import uvloop
from aiohttp import web

from fedlap.protocol.errors import UnavailableError
from fedlap.runtime.config import update_node_settings
from fedlap.runtime.logs import configure_logging
from fedlap.transport import request_pacer
from fedlap.transport.server import get_identity
from fedlap.transport.tls import connection, listener, loop_share
from tests.support.cluster import create_http_client, wait_until
from tests.transport.raw_peer import HEALTH_REQUEST, ROUTES, RawPeer, create_upload_header, read_reply


def count_connections(node):
    return node.metrics.get_sample_value("fedlap_http_connections")


@pytest.mark.parametrize("prefix", [b"", HEALTH_REQUEST], ids=["first", "second"])
async def test_header_of_many_permitted_lines_is_refused_before_its_end(servers, prefix):
    node = await servers.start_node(ROUTES)
    async with RawPeer(node) as peer:
        lines = b"".join(b"Field-%d: %s\r\n" % (index, b"x" * 8000) for index in range(16))
        with contextlib.suppress(ConnectionError):
            await peer.send_bytes(peer.encrypt(prefix + b"GET /healthz HTTP/1.1\r\n" + lines))
        await peer.wait_for_close(timeout_seconds=30)


async def test_header_limit_applies_to_each_request_of_a_connection(servers):
    async with RawPeer(await servers.start_node(ROUTES)) as peer:
        for _ in range(20):
            await peer.send_bytes(peer.encrypt(HEALTH_REQUEST[:-2] + b"Cookie: %s\r\n" % (b"x" * 8000)))
            await asyncio.sleep(0.001)
            await peer.send_bytes(peer.encrypt(b"\r\n"))
            assert await peer.read_reply() == (200, b"ok\n")


@pytest.mark.parametrize("size_bytes", [40_000, 2_000_000, None], ids=["inline", "threaded", "chunked"])
async def test_body_in_one_byte_records_is_disconnected(servers, size_bytes):
    node = await servers.start_node(ROUTES)
    async with RawPeer(node) as peer:
        await peer.send_bytes(peer.encrypt(create_upload_header(size_bytes) + b"fffff\r\n"))
        with contextlib.suppress(ConnectionError):
            await peer.send_bytes(b"".join(peer.encrypt(b"x") for _ in range(30_000)))
        await peer.wait_for_close(timeout_seconds=30)


async def test_body_in_small_records_arrives_whole(servers):
    async with RawPeer(await servers.start_node(ROUTES)) as peer:
        records = [index.to_bytes(64) for index in range(20_000)]
        await peer.send_bytes(
            b"".join(map(peer.encrypt, [create_upload_header(64 * len(records)), *records]))
        )
        assert await peer.read_reply() == (200, hashlib.sha256(b"".join(records)).hexdigest().encode())


@pytest.mark.parametrize(
    "sent_bytes", [b"", HEALTH_REQUEST, create_upload_header(2**21) + bytes(2**20)], ids=len
)
async def test_reset_connections_do_not_fail_another(servers, sent_bytes):
    """On Python 3.13, a failed system call stays in OpenSSL's error queue and is reported again."""
    node = await servers.start_node(ROUTES)
    async with RawPeer(node) as bystander:
        for _ in range(5):
            async with RawPeer(node) as peer:
                await peer.send_bytes(peer.encrypt(sent_bytes))
                await wait_until(lambda: count_connections(node) == 2)
            await wait_until(lambda: count_connections(node) == 1)
            await bystander.verify_upload(bytes(2**21))


async def test_connections_without_a_token_give_way_at_the_connection_limit(servers, monkeypatch):
    monkeypatch.setattr(listener, "_get_max_connection_count", lambda: 4)
    node = await servers.start_node([web.get("/v1/ping", lambda request: asyncio.sleep(0, web.Response()))])
    reader, writer = await servers.send_header(node, "GET /v1/ping", "")
    await read_reply(reader)
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(10):
            await stack.enter_async_context(RawPeer(node))
        await node.http.request_json("GET", node.config.url + "/healthz", timeout_seconds=30)
        await wait_until(lambda: count_connections(node) <= 4, 30)
    writer.write(HEALTH_REQUEST)
    assert await read_reply(reader) == (200, b"ok\n")


async def test_one_subjects_connections_give_way_at_the_connection_limit(servers, monkeypatch):
    monkeypatch.setattr(listener, "_get_max_connection_count", lambda: 8)
    monkeypatch.setattr(connection, "MAX_EXEMPT_CONNECTIONS_PER_SUBJECT", 3, raising=False)
    node = await servers.start_node([web.get("/v1/ping", lambda request: asyncio.sleep(0, web.Response()))])
    peers = []
    async with asyncio.timeout(10):
        for _ in range(20):
            peers.append(await servers.send_header(node, "GET /v1/ping", ""))
            await read_reply(peers[-1][0])
        await node.http.request_json("GET", node.config.url + "/healthz", timeout_seconds=30)
    for reader, writer in peers[:3]:
        writer.write(HEALTH_REQUEST)
        assert await read_reply(reader) == (200, b"ok\n")


async def test_requests_above_a_subjects_rate_wait_while_others_are_served(servers, monkeypatch):
    async def record_subject(request):
        subjects.append(get_identity(request).subject)
        return web.Response()

    monkeypatch.setattr(request_pacer, "MAX_REQUESTS_PER_SECOND", 2)
    node, subjects = await servers.start_node([web.get("/v1/ping", record_subject)]), []
    for _ in range(100):
        await servers.send_header(node, "GET /v1/ping", "")
    async with create_http_client(servers.directory, "device", "subject-2") as http:
        await http.request_json("GET", node.config.url + "/v1/ping", timeout_seconds=30)
    assert 2 <= subjects.index("subject-2") < 50


@pytest.mark.parametrize("status", [400, 401, 403, 409])
async def test_refusal_without_an_error_reply_is_temporary(servers, status):
    response = web.Response(status=status, text="<html>a proxy's page</html>")
    node = await servers.start_node([web.get("/node/page", lambda request: asyncio.sleep(0, response))])
    with pytest.raises(UnavailableError, match=f"status {status}"):
        await node.http.request_json("GET", node.config.url + "/node/page", timeout_seconds=60)


def test_write_to_a_closed_connection_logs_no_traceback(caplog):
    """uvloop's TLS layer makes such a write if a reset arrives while its reading is being resumed."""

    async def write_after_close():
        loop = asyncio.get_running_loop()
        with socket.create_server(("127.0.0.1", 0)) as server:
            transport, _ = await loop.create_connection(asyncio.Protocol, *server.getsockname())
        transport.abort()
        await asyncio.sleep(0.01)
        loop.call_soon(transport.write, b"record")
        loop.call_soon(int, "another error")
        await asyncio.sleep(0.01)

    caplog.set_level("ERROR", "fedlap")  # The fixture then restores the level.
    configure_logging()
    uvloop.run(write_after_close())
    assert [record.exc_info[0] for record in caplog.records] == [ValueError]


async def test_exhausted_descriptors_are_a_temporary_failure(servers):
    async def open_file(request):
        raise OSError(errno.EMFILE, "Too many open files")

    node = await servers.start_node([web.get("/node/file", open_file)])
    with pytest.raises(UnavailableError, match="Too many open files"):
        await node.http.request_json("GET", node.config.url + "/node/file", timeout_seconds=60)


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
async def test_wildcard_listener_accepts_ipv4_and_ipv6(servers):
    update_node_settings(servers.directory / "nodes" / "coordinator-1", listen_host="::")
    node = await servers.start_node(ROUTES)
    context = ssl.create_default_context(cafile=node.config.ca_path)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    for host in ("127.0.0.1", "::1"):
        reader, writer = await asyncio.open_connection(
            host, node.config.port, ssl=context, server_hostname="localhost"
        )
        writer.write(HEALTH_REQUEST)
        assert await read_reply(reader) == (200, b"ok\n")
        writer.transport.abort()


async def test_backlog_is_served_newest_first_and_without_abandoned_connections(servers, monkeypatch):
    node, started_ports = await servers.start_node(ROUTES), []
    monkeypatch.setattr(
        listener,
        "TlsConnection",
        lambda plain_socket, address, _: (started_ports.append(address[1]), plain_socket.close()),
    )
    # The event loop does not run between these connections, so all of them are in the backlog.
    peers = [socket.create_connection(("127.0.0.1", node.config.port)) for _ in range(40)]
    expected_ports = [servers.stack.enter_context(peer).getsockname()[1] for peer in peers[1::2]]
    for peer in peers[::2]:
        peer.close()
    await wait_until(lambda: len(started_ports) >= len(expected_ports), 30)
    assert started_ports == expected_ports[::-1]


@pytest.mark.parametrize("size_bytes", [40_000, 2_000_000], ids=["inline", "threaded"])
async def test_forged_record_ends_only_its_connection(servers, size_bytes):
    node = await servers.start_node(ROUTES)
    async with RawPeer(node) as bystander, RawPeer(node) as peer:
        await peer.send_bytes(peer.encrypt(create_upload_header(size_bytes)))
        await asyncio.sleep(0.02)
        records = bytearray(peer.encrypt(bytes(size_bytes)))
        records[20_000] ^= 1
        with contextlib.suppress(ConnectionError):
            await peer.send_bytes(records)
        with pytest.raises(asyncio.IncompleteReadError):
            await peer.read_reply()
        await bystander.verify_upload(bytes(size_bytes))


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def test_server_issues_no_session_ticket(servers, version):
    async with RawPeer(await servers.start_node(ROUTES), version) as peer:
        await peer.verify_upload(b"body")
        assert not peer.tls.session.has_ticket


async def test_storm_is_served_although_each_iteration_of_the_event_loop_is_slow(servers, monkeypatch):
    """An iteration takes 200 ms on the listener's clock, and a batch 1 ms."""

    def read_clock():
        clock.seconds += 0.001
        return clock.seconds

    async def count_iterations(is_done):
        for iteration_count in range(1000):
            if is_done():
                return iteration_count
            clock.seconds += 0.2
            await asyncio.sleep(0)

    node, clock = await servers.start_node(ROUTES), SimpleNamespace(seconds=0.0, monotonic=read_clock)
    monkeypatch.setattr(loop_share, "time", clock)
    peers = [RawPeer(node) for _ in range(300)]
    for peer in peers:
        servers.stack.enter_context(peer.socket).settimeout(30)
        peer.socket.connect(("127.0.0.1", node.config.port))
        peer.socket.sendall(peer.continue_handshake())
    poller = select.poll()
    for peer in peers:
        poller.register(peer.socket, select.POLLIN)
    assert await count_iterations(lambda: len(poller.poll(0)) == len(peers)) < 10
    for peer in peers:
        peer.socket.sendall(peer.finish_handshake() + peer.encrypt(HEALTH_REQUEST))
    assert await count_iterations(lambda: len(poller.poll(0)) == len(peers)) < 12


async def test_waiting_sockets_expire_behind_a_silent_peer(servers, monkeypatch):
    node = await servers.start_node(ROUTES)
    monkeypatch.setattr(listener, "_STARTS_PER_BATCH", 0)
    monkeypatch.setattr(listener, "_MAX_WAIT_SECONDS", 0.05)
    async with asyncio.timeout(30):
        peers = [await asyncio.open_connection("127.0.0.1", node.config.port) for _ in range(3)]
        for reader, writer in peers:
            with contextlib.closing(writer):
                assert await reader.read() == b""


async def test_stale_waiting_socket_gives_way_before_a_connection(servers, monkeypatch):
    monkeypatch.setattr(listener, "_get_max_connection_count", lambda: 4)
    monkeypatch.setattr(listener, "_STALE_WAIT_SECONDS", 0.0)
    node = await servers.start_node(ROUTES)
    async with RawPeer(node) as peer, asyncio.timeout(30):
        monkeypatch.setattr(listener, "_STARTS_PER_BATCH", 0)
        waiting = [await asyncio.open_connection("127.0.0.1", node.config.port) for _ in range(8)]
        for _, writer in waiting:
            servers.stack.callback(writer.close)
        assert await waiting[0][0].read() == b""
        await peer.verify_upload(b"body")
