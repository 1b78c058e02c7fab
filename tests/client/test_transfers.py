"""Uploads and downloads over connections that break, stall and lose answers."""

import asyncio
import contextlib
import dataclasses
import functools
import math
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import msgspec
import pytest
from yarl import URL

from fedlap.client import events, executor
from fedlap.client.interfaces import UpdatePayload
from fedlap.client.state.links import ConnectionTuner, RateMonitor
from fedlap.client.state.pacing import Pacer
from fedlap.client.upload.request import UploadRequest
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.transport.http_client import HttpClient, create_client_context, read_reply
from tests.client.job import TinyJob
from tests.support.clients import Device, run_devices
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer


class Proxy:
    """Forwards TCP connections on loopback. A silenced one closes at the server and stays open here."""

    def __init__(self) -> None:
        self.silence_after_bytes: int | None = None
        self.silenced_count = 0
        self._servers: dict[int, asyncio.Server] = {}
        self._upstreams: set[asyncio.StreamWriter] = set()
        self._downstreams: list[asyncio.StreamWriter] = []

    async def get_port(self, server_port: int) -> int:
        if server_port not in self._servers:
            handler = functools.partial(self._forward_connection, server_port)
            self._servers[server_port] = await asyncio.start_server(handler, "127.0.0.1")
        return self._servers[server_port].sockets[0].getsockname()[1]

    def silence_connections(self) -> None:
        while self._upstreams:
            self._upstreams.pop().transport.abort()
            self.silenced_count += 1

    def close(self) -> None:
        for resource in (*self._servers.values(), *self._upstreams, *self._downstreams):
            resource.close()

    async def _forward_connection(
        self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ):
        upstream_reader, upstream = await asyncio.open_connection("127.0.0.1", port)
        self._upstreams.add(upstream)
        self._downstreams.append(writer)
        await asyncio.gather(self._copy_bytes(reader, upstream), self._copy_bytes(upstream_reader, writer))

    async def _copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        copied_bytes = 0
        with contextlib.suppress(OSError):
            while data := await reader.read(16384):
                if self.silence_after_bytes is not None and copied_bytes > self.silence_after_bytes:
                    self.silence_after_bytes = None
                    self.silence_connections()
                    return
                if not writer.is_closing():
                    writer.write(data)
                copied_bytes += len(data)
        if writer in self._upstreams:
            self._upstreams.remove(writer)
            writer.close()


class ProxiedHttpClient(HttpClient):
    def __init__(self, proxy: Proxy, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._proxy = proxy

    @contextlib.asynccontextmanager
    async def request(self, method: str, url: str, **options: Any) -> AsyncIterator[Any]:
        port = await self._proxy.get_port(URL(url).port)
        async with super().request(method, str(URL(url).with_port(port)), **options) as response:
            yield response


@pytest.fixture
async def proxy(monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Proxy]:
    """Also shortens the announced stall timeout, to keep the test quick."""

    async def read_shortened_reply(*arguments: Any) -> Any:
        return msgspec.structs.replace(await read_reply(*arguments), stall_timeout_seconds=0.5)

    monkeypatch.setattr(executor, "read_reply", read_shortened_reply)
    with contextlib.closing(Proxy()) as proxy:
        yield proxy


@dataclasses.dataclass
class BreakingPayload:
    payload: UpdatePayload
    should_break: Callable[[int], Awaitable[bool]]
    remaining_break_count: int = 1

    def __getattr__(self, name: str) -> Any:
        return getattr(self.payload, name)

    async def read(self, offset: int, length: int) -> Any:
        if self.remaining_break_count and await self.should_break(offset):
            self.remaining_break_count -= 1
            raise ConnectionResetError
        return await self.payload.read(offset, length)


async def wait_for_held_bytes(device: Device) -> bool:
    """Wait until the aggregator has read part of the running upload. A reset discards unread bytes."""
    upload, profile = device.list_events(events.UploadStarted)[-1], device.profile
    replies = (event.reply for event in device.list_events(events.CheckInAnswered))
    url = next(
        item.url for reply in replies for item in reply.aggregators if item.node_id == upload.aggregator_id
    )

    async def has_bytes() -> bool:
        async with HttpClient(create_client_context(profile.ca_certificate), profile.token) as http:
            reply = await UploadRequest(upload.update, None).send_body(http, url)
        return bool(reply.offset or reply.held_ranges)

    return await wait_until(has_bytes)


def is_unconfirmed(event: events.UploadEnded) -> bool:
    """Return whether the aggregator holds the whole update, and no leader has confirmed its round in time."""
    reply, size_bytes = event.reply, event.update.payload.size_bytes
    is_complete = reply is not None and (reply.status, reply.offset) == ("partial", size_bytes)
    return is_complete and reply.retry_after_seconds > 0


def list_uploads(device: Device, round_number: int) -> list[events.UploadStarted]:
    """Return every request, except a query that an unconfirmed answer asks for, and one for the outcome."""
    uploads = []
    is_committed = is_query_due = is_answer_missing = False
    for event in device.events:
        if isinstance(event, events.ManifestVerified) and event.manifest.version == round_number:
            is_committed = True
        elif isinstance(event, events.UploadEnded) and event.update.round == round_number:
            is_query_due = is_unconfirmed(event)
            is_answer_missing |= event.reply is None or is_query_due
        elif isinstance(event, events.UploadStarted) and event.update.round == round_number:
            if event.offset is None and is_committed and is_answer_missing:
                is_committed = False  # A second query for the outcome is listed.
            elif event.offset is not None or not is_query_due:
                uploads.append(event)
            is_query_due = False
    return uploads


def is_cut(event: events.Event) -> bool:
    return isinstance(event, events.DownloadEnded) and event.size_bytes > 0 and not event.is_complete


async def test_failure_case_02_download_resumes_after_the_server_dropped_it(
    job: TinyJob, proxy: Proxy
) -> None:
    await job.submit_job(rounds=2, parameter_count=400_000)
    device, peer = job.create_devices()
    proxy.silence_after_bytes = 300_000
    device.http_type = functools.partial(ProxiedHttpClient, proxy)
    async with run_devices(peer):
        async with run_devices(device):
            # The pause outlasts not only the server's connection, but also the client's process.
            device.on_event = lambda event: is_cut(event) and device.task.cancel()
            await wait_until(device.task.done)
        device.on_event = lambda event: None
        async with run_devices(device):
            await job.verify_completion(device, peer)
    cut = next(filter(is_cut, device.events))
    sizes = [e.size_bytes for e in device.list_events(events.DownloadEnded) if e.download == cut.download]
    whole = next(
        e for e in peer.list_events(events.DownloadEnded) if e.download == cut.download and e.is_complete
    )
    assert proxy.silenced_count > 0
    assert 0 < cut.size_bytes < whole.size_bytes == sum(sizes)


async def test_failure_case_03_lost_acknowledgement_is_recovered_without_payload(job: TinyJob) -> None:
    class AnswerLosingClient(HttpClient):
        lost_count = 0

        @contextlib.asynccontextmanager
        async def request(self, method: str, url: str, **options: Any) -> AsyncIterator[Any]:
            async with super().request(method, url, **options) as response:
                if method == "PUT" and self.lost_count == 0:
                    self.lost_count += 1
                    raise UnavailableError("the answer was lost") from ConnectionResetError()
                yield response

    await job.submit_job(rounds=1)
    device, peer = job.create_devices()
    device.http_type = AnswerLosingClient
    peer.should_hold = lambda update: True
    async with run_devices(device, peer):
        answer = await device.wait_for_event(events.UploadEnded, lambda e: e.reply and not is_unconfirmed(e))
        peer.release_update(1)
        await job.verify_completion(device, peer)
    assert (answer.reply.status, answer.reply.message, answer.sent_bytes) == ("received", None, 0)
    assert [upload.offset for upload in list_uploads(device, 1)] == [0, None]
    assert (await job.get_contributions(1))[device.client_id].digest == answer.update.payload.digest


async def test_failure_case_06_update_counts_after_a_proxy_drops_idle_connections(
    job: TinyJob, proxy: Proxy
) -> None:
    loop = asyncio.get_running_loop()
    await job.submit_job(rounds=2)
    device, peer = job.create_devices()

    class InterruptedTrainer(TinyTrainer):
        def finish_round(self) -> Any:
            loop.call_soon_threadsafe(proxy.silence_connections)
            return super().finish_round()

    device.trainer = InterruptedTrainer()
    device.http_type = functools.partial(ProxiedHttpClient, proxy)
    async with run_devices(device, peer):
        await job.verify_completion(device, peer)
    assert proxy.silenced_count > 0
    assert device.client_id in await job.get_contributions(1)
    assert device.client_id in await job.get_contributions(2)


async def test_broken_upload_resumes_at_the_reported_offset(job: TinyJob) -> None:
    await job.submit_job(rounds=1, parameter_count=400_000, upload_bits=16)
    device, peer = job.create_devices()

    async def should_break(offset: int) -> bool:
        return offset >= 400_000 and await wait_for_held_bytes(device)

    device.transform_update = lambda update: dataclasses.replace(
        update, payload=BreakingPayload(update.payload, should_break)
    )
    async with run_devices(device, peer):
        await job.verify_completion(device, peer)
    update = device.list_events(events.UpdateEncoded)[0].update
    first, query, resumed = list_uploads(device, 1)
    assert (first.offset, query.offset) == (0, None)
    assert 0 < resumed.offset < update.payload.size_bytes
    assert resumed.aggregator_id == first.aggregator_id
    assert (await job.get_contributions(1))[device.client_id].digest == update.payload.digest


async def test_parts_over_several_connections_survive_a_broken_one(job: TinyJob, monkeypatch) -> None:
    class RecordingClient(HttpClient):
        def request(self, method: str, url: str, **options: Any) -> Any:
            requests.append((url, options.get("headers", {})))
            return super().request(method, url, **options)

    def create_tuner() -> ConnectionTuner:
        tuner = ConnectionTuner()
        tuner.connection_count = 4
        return tuner

    async def should_break(offset: int) -> bool:
        return offset == 0 and await wait_for_held_bytes(device)

    monkeypatch.setattr(executor, "ConnectionTuner", create_tuner)
    # On a loaded machine the client would omit stripes, or end an attempt whose connections all work.
    monkeypatch.setattr(Pacer, "choose_width", lambda *_: STRIPE_COUNT)
    is_stalled = UploadRequest.is_stalled  # It also polls the socket for the request's progress.
    monkeypatch.setattr(UploadRequest, "is_stalled", lambda request, _: is_stalled(request, math.inf))
    monkeypatch.setattr(RateMonitor, "is_too_slow", lambda *_: False)
    await job.submit_job(rounds=2, parameter_count=600_000, upload_bits=16)
    (device, peer), requests = job.create_devices(), []
    device.http_type = RecordingClient
    device.transform_update = lambda update: dataclasses.replace(
        update, payload=BreakingPayload(update.payload, should_break, int(update.round == 1))
    )
    async with run_devices(device, peer):
        await job.verify_completion(device, peer)
    for update in (event.update for event in device.list_events(events.UpdateEncoded)):
        assert (await job.get_contributions(update.round))[device.client_id].digest == update.payload.digest
    assert len({headers.get("Upload-Offset") for _, headers in requests}) > 4
    assert len({headers["Range"] for url, headers in requests if url.endswith("/full")}) > 4
    assert [upload.offset for upload in list_uploads(device, 1)] == [0, None, 0]


async def test_upload_without_progress_moves_to_another_aggregator(job: TinyJob) -> None:
    await job.submit_job(rounds=1)
    device, peer = job.create_devices()
    device.should_hold = lambda update: True
    device.transform_update = lambda update: dataclasses.replace(
        update,
        payload=BreakingPayload(
            update.payload, lambda offset: asyncio.sleep(0, True), remaining_break_count=2
        ),
    )
    async with run_devices(device, peer):
        await device.wait_for_event(events.CheckInAnswered, lambda event: len(event.reply.aggregators) == 2)
        device.release_update(1)
        await job.verify_completion(device, peer)
    uploads = [upload for upload in list_uploads(device, 1) if upload.offset is not None]
    assert uploads[0].aggregator_id == uploads[1].aggregator_id != uploads[2].aggregator_id


async def test_update_is_sent_again_when_its_aggregator_restarts(job: TinyJob) -> None:
    await job.submit_job(rounds=1)
    device, peer = job.create_devices()
    peer.should_hold = lambda update: True
    async with run_devices(device, peer):
        first = await device.wait_for_event(events.UploadEnded, lambda event: event.reply is not None)
        job.cluster.kill_node(first.aggregator_id)
        job.cluster.start_node(first.aggregator_id)
        await job.cluster.wait_until_ready()
        peer.release_update(1)
        await job.verify_completion(device, peer)
    assert len(device.list_events(events.TrainingStarted)) == 1
    assert (await job.get_contributions(1))[device.client_id].digest == first.update.payload.digest


async def test_uploads_work_in_a_python_without_optional_socket_constants(job: TinyJob, monkeypatch) -> None:
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    await job.submit_job(rounds=1)
    devices = job.create_devices()
    async with run_devices(*devices):
        await job.verify_completion(*devices)


async def test_programming_error_in_an_upload_ends_the_client(job: TinyJob) -> None:
    async def raise_error(offset: int) -> bool:
        raise AttributeError("a bug")

    await job.submit_job(rounds=1)
    device, peer = job.create_devices()
    device.transform_update = lambda update: dataclasses.replace(
        update, payload=BreakingPayload(update.payload, raise_error)
    )
    with pytest.raises(AttributeError, match="a bug"):
        async with run_devices(device, peer):
            await job.verify_completion(device)
