import asyncio
import contextlib
import json
import logging

import pytest
from aiohttp import web

from fedlap.operations.cluster.provisioning import load_authority
from fedlap.protocol import errors
from fedlap.protocol.device_messages import CheckIn
from fedlap.runtime.logs import JsonFormatter
from fedlap.runtime.node import open_node
from fedlap.security.certificates import create_certificate_authority
from fedlap.transport import server
from fedlap.transport.http_client import HttpClient, create_client_context
from fedlap.transport.server import create_response, get_identity, read_message
from fedlap.transport.tls import connection, listener
from tests.support.cluster import wait_until

PATHS_BY_ROLE = {
    "device": "/v1/identity",
    "coordinator": "/node/v1/identity",
    "operator": "/operator/v1/identity",
}


async def reply_with_subject(request):
    return create_response(get_identity(request).subject)


async def echo_check_in(request):
    return create_response(await read_message(request, CheckIn, max_size_bytes=1000))


ROUTES = [
    *(web.get(path, reply_with_subject) for path in PATHS_BY_ROLE.values()),
    web.post("/v1/echo", echo_check_in),
]


async def get_text(client, node, path):
    async with client.request("GET", node.config.url + path) as response:
        return await response.text()


@pytest.mark.parametrize("role", PATHS_BY_ROLE)
async def test_role_reaches_only_its_own_endpoints(servers, role):
    node, client = await servers.start_node(ROUTES), await servers.open_client(role)
    assert await get_text(client, node, PATHS_BY_ROLE[role]) == '"subject-1"'
    for path_role, path in [*PATHS_BY_ROLE.items(), ("viewer", "/metrics")]:
        if path_role != role and (role, path) != ("operator", "/metrics"):
            with pytest.raises(errors.ForbiddenError, match=f"needs role {path_role}"):
                await get_text(client, node, path)


@pytest.mark.parametrize(
    "path",
    [
        "/%6Fperator/v1/identity",
        "/v1/../operator/v1/identity",
        "//operator/v1/identity",
        "/operator%2Fv1/identity",
    ],
)
async def test_alternative_spelling_of_a_path_does_not_skip_the_role_check(servers, path):
    reader, _ = await servers.send_header(await servers.start_node(ROUTES), f"GET {path}", "")
    assert (await reader.readline()).split()[1] in (b"403", b"404")


async def test_wrong_expired_and_revoked_tokens_are_refused_but_health_is_public(servers):
    is_ready = False
    node = await servers.start_node(ROUTES, is_ready=lambda: is_ready)
    issuer = load_authority(servers.directory).create_token_issuer()
    node.verifier.set_revocations(["subject:stolen"])
    for reason, token in {
        "invalid": "garbage",
        "expired": issuer.issue_token("device", "phone", -1),
        "revoked": issuer.issue_token("device", "stolen"),
    }.items():
        async with HttpClient(create_client_context(node.config.ca_path.read_text()), token) as client:
            with pytest.raises(errors.UnauthenticatedError, match=reason):
                await get_text(client, node, "/v1/identity")
            assert await get_text(client, node, "/healthz") == "ok\n"
    with pytest.raises(errors.UnavailableError, match="not ready"):
        await get_text(node.http, node, "/readyz")
    is_ready = True
    assert await get_text(node.http, node, "/readyz") == "ok\n"
    metrics = await get_text(await servers.open_client("operator"), node, "/metrics")
    assert 'fedlap_http_errors_total{code="unauthenticated"} 3.0' in metrics


async def test_client_refuses_a_server_of_another_authority(servers):
    node = await servers.start_node(ROUTES)
    async with HttpClient(create_client_context(create_certificate_authority().public), "token") as client:
        with pytest.raises(errors.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            await get_text(client, node, "/healthz")


@pytest.mark.parametrize(
    "error",
    [
        errors.IntegrityError("a"),
        errors.NotFoundError("b"),
        errors.ConflictError("c"),
        errors.FencedError("d"),
        errors.UnavailableError("e\r\nInjected: 1", 2.5, "https://leader"),
    ],
    ids=lambda error: error.code,
)
async def test_error_reaches_the_client_with_its_type_and_fields(servers, error):
    async def raise_error(request):
        raise error

    node = await servers.start_node([web.get("/node/error", raise_error)])
    with pytest.raises(errors.FedlapError) as raised:
        await get_text(node.http, node, "/node/error")
    assert (type(raised.value), str(raised.value), vars(raised.value)) == (
        type(error),
        str(error),
        vars(error),
    )


async def test_internal_error_is_logged_as_one_json_line_and_not_sent(servers, caplog):
    async def raise_error(request):
        raise ValueError("two\nlines")

    node = await servers.start_node([web.get("/node/error", raise_error)])
    with pytest.raises(errors.UnavailableError) as raised:
        await get_text(node.http, node, "/node/error")
    assert "lines" not in str(raised.value)
    (line,) = JsonFormatter().format(caplog.records[-1]).splitlines()
    entry = json.loads(line)
    assert (entry["level"], entry["path"]) == ("error", "/node/error")
    assert entry["exception"].endswith("two\nlines")


@pytest.mark.parametrize(
    ("header_line", "body", "expected_message"),
    [
        ("Content-Length: 1000000000000", b"", b"exceeds the limit"),
        ("Content-Length: 24", b'{"wait_seconds": "long"}', b"$.wait_seconds"),
        ("Content-Encoding: gzip\r\nContent-Length: 4", b"\x1f\x8b\x08\x00", b"invalid CheckIn"),
    ],
)
async def test_oversized_or_malformed_message_is_refused(servers, header_line, body, expected_message):
    reader, writer = await servers.send_header(
        await servers.start_node(ROUTES), "POST /v1/echo", header_line, ""
    )
    writer.write(body)
    reply = await reader.readuntil(b"}")
    assert reply.startswith(b"HTTP/1.1 400") and expected_message in reply


async def test_endless_body_is_refused_and_disconnected(servers, monkeypatch):
    monkeypatch.setattr(server, "_LINGER_SECONDS", 0.1)
    node = await servers.start_node(ROUTES)
    reader, writer = await servers.send_header(node, "POST /v1/echo", "Transfer-Encoding: chunked", "")
    chunk = b"1000\r\n" + b" " * 0x1000 + b"\r\n"
    writer.write(chunk)
    assert b"exceeds the limit" in await reader.readuntil(b"}")
    with contextlib.suppress(OSError):
        while not writer.is_closing():
            writer.write(chunk)
            await writer.drain()
            await asyncio.sleep(0.001)
    await wait_until(lambda: node.metrics.get_sample_value("fedlap_http_connections") == 0)


async def test_malformed_header_is_refused_and_not_logged(servers, caplog):
    node = await servers.start_node(ROUTES)
    with caplog.at_level(logging.WARNING):
        reader, _ = await servers.send_header(node, "GET /v1/identity", "Secret: " + "s" * 20_000, "")
        assert b" 400 " in await reader.readline()
    assert caplog.records == []


async def test_stalled_handshake_is_disconnected(servers, monkeypatch):
    monkeypatch.setattr(connection, "HANDSHAKE_TIMEOUT_SECONDS", 0.1)
    node = await servers.start_node(ROUTES)
    reader, writer = await asyncio.open_connection("127.0.0.1", node.config.port)
    with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
        assert await reader.read() == b""


async def test_stalled_header_is_disconnected(servers, monkeypatch):
    monkeypatch.setattr(server, "IDLE_TIMEOUT_SECONDS", 0.1)
    reader, _ = await servers.send_header(await servers.start_node(ROUTES), "GET /v1/identity")
    assert await reader.read() == b""


async def test_stalled_body_is_answered_and_disconnected(servers, monkeypatch):
    monkeypatch.setattr(server, "MESSAGE_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(server, "_LINGER_SECONDS", 0.1)
    reader, _ = await servers.send_header(
        await servers.start_node(ROUTES), "POST /v1/echo", "Content-Length: 9", ""
    )
    reply = await reader.read()
    assert b"Retry-After: 1" in reply and b"did not arrive" in reply


async def test_client_that_never_reads_its_replies_is_disconnected(servers, monkeypatch):
    async def send_large_reply(request):
        return web.Response(body=bytes(2**26))

    monkeypatch.setattr(listener, "STALL_TIMEOUT_SECONDS", 0.3)
    node = await servers.start_node([web.get("/v1/large", send_large_reply)])
    reader, _ = await servers.send_header(node, "GET /v1/large", "")
    assert b" 200 " in await reader.readline()
    await wait_until(lambda: node.metrics.get_sample_value("fedlap_http_connections") == 0)


async def test_timeout_is_unavailable_and_cancels_the_handler(servers):
    started, cancelled = asyncio.Event(), asyncio.Event()

    async def hold_request(request):
        started.set()
        try:
            await asyncio.Future()
        finally:
            cancelled.set()

    node = await servers.start_node([web.get("/node/hold", hold_request)])
    while not started.is_set():
        with pytest.raises(errors.UnavailableError, match="Timeout"):
            await node.http.request_json("GET", node.config.url + "/node/hold", timeout_seconds=0.1)
    await cancelled.wait()


async def test_client_is_usable_after_closing_its_connections(servers):
    node, client = await servers.start_node(ROUTES), await servers.open_client()
    for version in range(2):
        message = CheckIn(manifest_version=version)
        assert (
            await client.request_json(
                "POST", node.config.url + "/v1/echo", message, CheckIn, timeout_seconds=60
            )
            == message
        )
        await client.close_connections()
        await wait_until(lambda: node.metrics.get_sample_value("fedlap_http_connections") == 0)


async def test_second_process_cannot_use_a_data_directory(servers):
    node = await servers.start_node(ROUTES)
    with pytest.raises(errors.ConflictError, match="is running"):
        async with open_node(node.config.directory):
            pass
