"""A check-in through a worker process gets the same answers and refusals as one on the event loop."""

import asyncio
import ssl

import psutil
import pytest
import yarl

from fedlap.aggregator.offload import pool
from fedlap.operations.cluster.provisioning import load_authority
from fedlap.protocol.device_messages import CHECK_IN_PATH, CheckIn, CheckInReply
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.security.tokens import TokenVerifier
from tests.aggregator.test_check_ins import exchange_reports
from tests.support.cluster import wait_until


def list_workers():
    children = (item for item in psutil.Process().children() if item.status() != psutil.STATUS_ZOMBIE)
    return [item for item in children if "fedlap.aggregator.offload.worker" in item.cmdline()]


async def post_check_in(leader, token=None, body=None, is_idle=True):
    """Return whether a worker has replied, the status and the body."""
    http = leader.get_device("member")
    async with http.session.post(
        leader.urls[0] + CHECK_IN_PATH,
        data=body or encode_message(CheckIn()),
        headers={"Connection": "close"} | ({"Authorization": f"Bearer {token}"} if token else {}),
        **({"ssl": http.get_idle_context()} if is_idle else {}),
    ) as response:
        return "Server" not in response.headers, response.status, await response.read()


@pytest.fixture
async def leader(leader, monkeypatch):
    async def has_worker():
        return (await post_check_in(leader))[0]

    await exchange_reports(leader, rounds=(), unassigned_ids=("member",), stall_timeout_seconds=600.0)
    assert not await has_worker() and not list_workers()
    monkeypatch.setattr(pool, "_MAX_INLINE_RATE", 0.0)
    await wait_until(has_worker)
    return leader


async def test_worker_answers_and_refuses_like_the_event_loop(leader, monkeypatch):
    issue_token = load_authority(leader.directory).create_token_issuer().issue_token
    monkeypatch.setattr(TokenVerifier, "_has_revocation", lambda self, entry: entry == "subject:revoked")
    for token, body, expected_status in (
        (issue_token("device", "member")[:-8] + "A" * 8, None, 401),
        (issue_token("device", "member", lifetime_seconds=-1), None, 401),
        (issue_token("device", "revoked"), None, 401),
        (issue_token("viewer", "member"), None, 403),
        (None, b"[", 400),
        (None, None, 200),
    ):
        is_worker, *reply = await post_check_in(leader, token, body)
        assert is_worker and reply[0] == expected_status
        assert await post_check_in(leader, token, body, is_idle=False) == (False, *reply)
    assert decode_message(reply[1], CheckInReply).is_invited


@pytest.mark.parametrize("is_idle", [True, False])
async def test_the_leader_learns_of_a_rejected_token_only_if_its_signature_is_valid(leader, is_idle):
    issue_token = load_authority(leader.directory).create_token_issuer().issue_token
    for role, name, suffix in (("device", "expired", ""), ("device", "forged", "A"), ("viewer", "user", "")):
        token = issue_token(role, name, lifetime_seconds=-1) + suffix
        assert (await post_check_in(leader, token, is_idle=is_idle))[:2] == (is_idle, 401)
    contacts = (await exchange_reports(leader)).contacts
    assert {item.client_id: item.rejection for item in contacts} == {
        "member": None,
        "expired": "token_expired",
    }


async def test_worker_joins_the_parts_of_a_request_and_refuses_other_requests(leader):
    http, url, body = leader.get_device("member"), yarl.URL(leader.urls[0]), encode_message(CheckIn())
    header = f"POST {CHECK_IN_PATH} HTTP/1.1\r\nauthorization: Bearer {http.get_token(url)}\r\n".encode()
    for parts, expected_status in (
        ([header, b"content-length:%d\r\n\r" % len(body), b"\n" + body[:3], body[3:]], b"200"),
        ([header + b"Content-Length: 99999\r\n\r\n"], b"400"),
        ([header + b"Transfer-Encoding: chunked\r\n\r\n"], b"400"),
        ([b"GET /metrics HTTP/1.1\r\nContent-Length: 0\r\n\r\n"], b"400"),
        ([header, b"\xff" * 40_000], b""),
    ):
        reader, writer = await asyncio.open_connection(url.host, url.port, ssl=http.get_idle_context())
        for part in parts:
            writer.write(part)
            await asyncio.sleep(0.02)
        try:
            status = (await reader.read())[9:12]
        except (ConnectionError, ssl.SSLError):
            status = b""
        writer.transport.abort()
        assert status == expected_status


async def test_event_loop_answers_until_a_killed_worker_is_replaced(leader, monkeypatch):
    async def has_worker():
        return (await post_check_in(leader))[0]

    monkeypatch.setattr(pool, "_RESTART_DELAY_SECONDS", 0.0)
    monkeypatch.setattr(pool, "_MAX_INLINE_RATE", 1e9)
    (worker,) = list_workers()
    worker.kill()
    await wait_until(lambda: not worker.is_running())
    assert (await post_check_in(leader))[:2] == (False, 200)
    monkeypatch.setattr(pool, "_MAX_INLINE_RATE", 0.0)
    await wait_until(has_worker)
