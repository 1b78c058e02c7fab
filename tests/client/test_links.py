"""The number of connections of a transfer, and the detection of a slow server."""

import asyncio
import random
import ssl
import sys
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from fedlap.client.interfaces import PendingUpdate
from fedlap.client.parts import transfer_parts
from fedlap.client.state.links import PART_BYTES, ConnectionTuner, LossSample, RateMonitor
from fedlap.client.state.operations import SendUpdate
from fedlap.client.upload.attempt import UploadAttempt
from fedlap.protocol.device_messages import CONNECTION_LIMIT_HEADER, UPLOAD_PATH, AggregatorAddress
from fedlap.protocol.errors import UnavailableError
from fedlap.transport.http_client import HttpClient

MBIT = 125_000


def transfer_body(
    tuner: ConnectionTuner,
    size_bytes: int,
    link_rate: float,
    connection_rate: float,
    grant: int = 8,
    latency_seconds: float = 0.0,
    loss_share: float | None = None,
) -> int:
    """Feed the tuner parts whose rates vary by 20%. Return the number of requests."""
    generator, request_count, sent_bytes = random.Random(0), 0, 0
    tuner.start_transfer(10.0)
    while size_bytes > 0:
        is_split = tuner.should_split(size_bytes)
        count, part_bytes = (
            (min(tuner.connection_count, tuner.granted_count), tuner.part_bytes)
            if is_split
            else (1, size_bytes)
        )
        rate = min(link_rate / count, connection_rate) * generator.uniform(0.8, 1.2)
        tuner.apply_grant({CONNECTION_LIMIT_HEADER: str(grant)})
        if loss_share is not None:
            sent_bytes += part_bytes
            tuner.record_loss(LossSample(sent_bytes, int(loss_share * sent_bytes / 1448)))
        # While one connection waits for its reply, the others use the link.
        tuner.record_part(part_bytes, part_bytes / rate + latency_seconds * (count == 1), count)
        size_bytes, request_count = size_bytes - part_bytes, request_count + 1
    return request_count


@pytest.mark.parametrize(
    ("link_mbit_s", "connection_mbit_s", "expected_count"), [(10, 1, 8), (10, 5, 8), (10, 100, 1), (1, 2, 1)]
)
def test_connections_are_added_only_if_they_raise_the_rate(link_mbit_s, connection_mbit_s, expected_count):
    tuner = ConnectionTuner()
    transfer_body(tuner, 50_000_000, link_mbit_s * MBIT, connection_mbit_s * MBIT)
    assert tuner.connection_count == tuner.proven_count == expected_count


def test_clean_link_is_probed_once_and_again_when_it_turns_lossy() -> None:
    tuner = ConnectionTuner()
    request_counts = [transfer_body(tuner, 50_000_000, 10 * MBIT, 100 * MBIT) for _ in range(3)]
    assert request_counts[0] < 30 and request_counts[1:] == [1, 1]
    for _ in range(2):
        transfer_body(tuner, 50_000_000, 10 * MBIT, 1 * MBIT)
    assert tuner.proven_count == 8


@pytest.mark.parametrize(("mbit_s", "latency_seconds"), [(10, 0.2), (40, 0.06)])
def test_latency_of_each_request_is_not_taken_for_loss(mbit_s, latency_seconds) -> None:
    tuner = ConnectionTuner()
    request_counts = [
        transfer_body(tuner, 100_000_000, mbit_s * MBIT, 100 * MBIT, latency_seconds=latency_seconds)
        for _ in range(2)
    ]
    assert request_counts[0] < 40 and request_counts[1] == 1


def test_busy_server_gets_two_requests_on_one_connection_until_it_grants_more() -> None:
    tuner = ConnectionTuner()
    results = [
        (transfer_body(tuner, 50_000_000, 10 * MBIT, 1 * MBIT, grant), tuner.proven_count)
        for grant in (1, 8, 1, 1, 2)
    ]
    assert [count for _, count in results] == [1, 8, 8, 1, 8]
    assert results[0][0] == results[3][0] == 2


def test_client_returns_to_one_connection_after_the_loss_has_ended() -> None:
    tuner = ConnectionTuner()
    transfer_body(tuner, 50_000_000, 10 * MBIT, 1 * MBIT)
    request_counts = [transfer_body(tuner, 50_000_000, 10 * MBIT, 100 * MBIT) for _ in range(10)]
    assert request_counts[0] > 90 and request_counts[-1] == 1


async def test_running_transfer_follows_a_lower_grant() -> None:
    tuner, running_starts, concurrencies = ConnectionTuner(), set(), []

    async def transfer_part(start: int, stop: int) -> bool:
        running_starts.add(start)
        concurrencies.append(len(running_starts))
        await asyncio.sleep(0)
        running_starts.remove(start)
        tuner.apply_grant({CONNECTION_LIMIT_HEADER: "1"})
        return True

    await transfer_parts([(0, 100 * PART_BYTES)], transfer_part, tuner, 8)
    assert concurrencies == [*range(1, 9), 1]


def test_lossy_connection_that_starts_fast_is_probed_again_within_the_transfer() -> None:
    tuner = ConnectionTuner()
    for _ in range(6):
        tuner.record_part(PART_BYTES, PART_BYTES / (9 * MBIT), 1)
    assert tuner.connection_count == 8
    assert tuner.should_split(2 * PART_BYTES), "the end of a body must not fall back to one connection"
    transfer_body(tuner, 20_000_000, 10 * MBIT, 2 * MBIT)
    assert tuner.proven_count == 8


@pytest.mark.parametrize(
    ("size_bytes", "mbit_s", "expected_count"), [(10**6, 1, 1), (7_800_000, 10, 2), (50_000_000, 1000, 2)]
)
def test_short_transfer_is_not_probed(size_bytes: int, mbit_s: int, expected_count: int) -> None:
    tuner = ConnectionTuner()
    request_counts = [transfer_body(tuner, size_bytes, mbit_s * MBIT, mbit_s * MBIT) for _ in range(3)]
    assert request_counts == [expected_count, 1, 1]


@pytest.mark.parametrize(
    ("size_bytes", "loss_share", "is_probed"),
    [(6 * 10**6, 0, False), (6 * 10**6, 0.01, True), (10**8, 0, True)],
)
def test_link_without_loss_is_probed_only_by_a_very_long_transfer(size_bytes, loss_share, is_probed) -> None:
    tuner = ConnectionTuner()
    counts = [transfer_body(tuner, size_bytes, 10 * MBIT, 2 * MBIT, loss_share=loss_share) for _ in range(2)]
    assert tuner.proven_count == (8 if is_probed else 1)
    assert is_probed or counts == [3, 1]


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
async def test_upload_tells_the_tuner_the_totals_of_its_connection() -> None:
    async def receive_body(request: web.Request) -> web.Response:
        await request.read()
        return web.json_response({"status": "received", "incarnation": "1"})

    application, tuner, samples = web.Application(client_max_size=2**22), ConnectionTuner(), []
    application.router.add_put(UPLOAD_PATH, receive_body)
    tuner.record_loss = samples.append
    payload = SimpleNamespace(
        size_bytes=2**21, digest="0" * 64, read=lambda _, size: asyncio.sleep(0, bytes(size))
    )
    async with TestServer(application) as server, HttpClient(ssl.create_default_context(), "token") as http:
        aggregator = AggregatorAddress("a", str(server.make_url("")).rstrip("/"), "1")
        send = SendUpdate(PendingUpdate("job", 1, 0, "ticket", payload), aggregator, ((0, 2**21),), 20.0)
        await UploadAttempt(send, http, tuner).run([].append, [].append)
    assert 2**21 < samples[0].acknowledged_bytes < 2**21 + 2000 and samples[0].retransmission_count < 100


async def upload_through_proxy(tuner, size_bytes, max_body_bytes):
    """Return the number of replies with status 413."""
    data, received, refused_sizes = random.randbytes(size_bytes), {}, []

    async def receive_body(request: web.Request) -> web.Response:
        if request.content_length > max_body_bytes:
            refused_sizes.append(request.content_length)
            return web.json_response({"code": "proxy", "message": "too large"}, status=413)
        received[int(request.headers["Upload-Offset"])] = await request.read()
        is_complete = sum(map(len, received.values())) == size_bytes
        return web.json_response({"status": "received" if is_complete else "partial", "incarnation": "1"})

    application, samples = web.Application(client_max_size=2**22), []
    application.router.add_put(UPLOAD_PATH, receive_body)
    payload = SimpleNamespace(
        size_bytes=size_bytes,
        digest="0" * 64,
        read=lambda offset, size: asyncio.sleep(0, data[offset : offset + size]),
    )
    async with TestServer(application) as server, HttpClient(ssl.create_default_context(), "token") as http:
        aggregator = AggregatorAddress("a", str(server.make_url("")).rstrip("/"), "1")
        send = SendUpdate(PendingUpdate("job", 1, 0, "ticket", payload), aggregator, ((0, size_bytes),), 60.0)
        reply = await UploadAttempt(send, http, tuner).run([].append, samples.append)
    assert reply.status == "received" and b"".join(received[offset] for offset in sorted(received)) == data
    assert samples[-1].size_bytes == size_bytes
    return len(refused_sizes)


@pytest.mark.parametrize("connection_count", [1, 4])
@pytest.mark.parametrize("max_body_bytes", [2**14, 100_000])
async def test_upload_is_split_after_status_413_and_the_next_one_at_once(connection_count, max_body_bytes):
    tuner = ConnectionTuner()
    tuner.connection_count = connection_count
    assert await upload_through_proxy(tuner, 1_000_001, max_body_bytes) > 0
    assert await upload_through_proxy(tuner, 1_000_001, max_body_bytes) == 0


async def test_upload_fails_if_status_413_refuses_a_short_body() -> None:
    with pytest.raises(UnavailableError, match="status 413"):
        await upload_through_proxy(ConnectionTuner(), 100_000, 1000)


async def test_parts_cover_the_ranges_and_stay_near_a_blocked_one() -> None:
    parts, is_released = [], asyncio.Event()

    async def transfer_part(start: int, stop: int) -> bool:
        parts.append((start, stop))
        return start > 0 or await is_released.wait()

    ranges = [(0, 100), (200, 100 * PART_BYTES)]
    transfer = asyncio.create_task(transfer_parts(ranges, transfer_part, ConnectionTuner(), 4))
    for _ in range(1000):
        await asyncio.sleep(0)
    assert 4 < len(parts) < 40
    is_released.set()
    await transfer
    assert [start for start, _ in parts] == [0, 200, *(stop for _, stop in parts[1:-1])]
    assert (parts[0], parts[-1][1]) == (ranges[0], ranges[1][1])


@pytest.mark.parametrize(
    ("moved_bytes", "remaining_bytes", "expected"), [(100, 9900, True), (600, 9400, False), (100, 200, False)]
)
def test_transfer_moves_only_if_that_ends_it_sooner(moved_bytes, remaining_bytes, expected) -> None:
    monitor = RateMonitor(1000.0, 2.0, now=0.0)
    assert not monitor.is_too_slow(1, 9999, 1, now=1.0)
    assert monitor.is_too_slow(moved_bytes, remaining_bytes, 10_000 - remaining_bytes, now=2.0) == expected


async def test_upload_that_progresses_far_below_its_usual_rate_fails() -> None:
    async def receive_body(request: web.Request) -> web.Response:
        return web.Response(body=await request.read())

    application = web.Application()
    application.router.add_put(UPLOAD_PATH, receive_body)
    payload = SimpleNamespace(size_bytes=10**6, digest="0" * 64, read=lambda *_: asyncio.sleep(0.01, b"x"))
    async with TestServer(application) as server, HttpClient(ssl.create_default_context(), "token") as http:
        aggregator = AggregatorAddress("slow", str(server.make_url("")).rstrip("/"), "1")
        send = SendUpdate(PendingUpdate("job", 1, 0, "ticket", payload), aggregator, ((0, 10**6),), 2.0, 1e6)
        with pytest.raises(UnavailableError, match="far below"):
            await UploadAttempt(send, http, ConnectionTuner()).run([].append, [].append)
