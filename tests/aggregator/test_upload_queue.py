"""A saturated aggregator queues large uploads, and keeps its spool within the disk."""

import asyncio
import contextlib
import os
import shutil
from types import SimpleNamespace

import pytest

from fedlap.aggregator.disk import compute_disk_limits
from fedlap.aggregator.upload import queue
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.layout import BlockLayout, ModelLayout
from tests.support.aggregators import run_aggregators, start_stalled_upload
from tests.support.cluster import wait_until

PARAMETER_COUNT = 4_000_000


async def test_queued_uploads_are_admitted_by_round_and_arrival_and_count_as_active(leader, monkeypatch):
    monkeypatch.setattr(queue.UploadQueue, "_adjust_slot_count", lambda self: setattr(self, "_slot_count", 1))
    await leader.start_job(PARAMETER_COUNT, job_id="large")
    payloads = {1: leader.create_payload(1, 0), 2: leader.create_payload(2, 0)}
    first_request, resume = await start_stalled_upload(leader, "first", 1, payloads[1], 30_000)
    reply = await leader.send_upload("later", 2, payloads[2], body=payloads[2][:100])
    assert (reply.status, reply.offset) == ("partial", 0) and reply.retry_after_seconds > 0
    admitted_ids, tasks = [], []

    async def send_when_admitted(client_id, round_number):
        payload = payloads[round_number]
        while (await leader.send_upload(client_id, round_number, payload, method="GET")).retry_after_seconds:
            pass
        admitted_ids.append(client_id)
        assert (await leader.send_upload(client_id, round_number, payload)).status == "received"

    async def count_active_uploads():
        return sum(item.active_upload_count for item in (await leader.get_status(leader.urls[0])).rounds)

    for active_count, (client_id, round_number) in enumerate([("later", 2), ("second", 1), ("third", 1)], 2):
        tasks.append(asyncio.create_task(send_when_admitted(client_id, round_number)))
        while await count_active_uploads() < active_count:
            await asyncio.sleep(0.01)
    assert not admitted_ids
    resume.set()
    await asyncio.gather(first_request, *tasks)
    assert admitted_ids == ["second", "third", "later"]


async def test_slot_of_an_absent_client_expires_and_a_started_upload_needs_none(monkeypatch):
    monkeypatch.setattr(queue, "_MIN_SLOT_COUNT", 1)
    monkeypatch.setattr(queue, "_LEASE_SECONDS", 0.01)
    uploads = queue.UploadQueue(SimpleNamespace(received_bytes=0))
    with uploads.track_request(("job", 1, "absent"), has_started=False) as entry:
        assert entry.admitted.is_set()
    with uploads.track_request(("job", 1, "next"), has_started=False) as entry:
        assert not entry.admitted.is_set()
        await asyncio.wait_for(entry.admitted.wait(), 5)
        with uploads.track_request(("job", 1, "resumed"), has_started=True) as resumed_entry:
            assert resumed_entry.admitted.is_set()


@pytest.mark.parametrize(
    ("bottleneck", "expected_range"),
    [(None, (3000, 3000)), ("link", (500, 1000)), ("cpu", (256, 750)), ("memory", (256, 750))],
)
async def test_slots_grow_for_slow_links_until_a_bottleneck_shows(monkeypatch, bottleneck, expected_range):
    """The `bottleneck` is reached at 500 uploads."""
    clock, entries = SimpleNamespace(now=0.0), []

    def count_admitted():
        return sum(entry.admitted.is_set() for entry in entries)

    load = SimpleNamespace(received_bytes=0, is_overloaded=lambda count: bottleneck == "cpu" and count > 500)
    monkeypatch.setattr(queue, "has_tcp_memory", lambda: bottleneck != "memory" or count_admitted() <= 500)
    monkeypatch.setattr(queue, "time", SimpleNamespace(monotonic=lambda: clock.now))
    uploads = queue.UploadQueue(load)
    with contextlib.ExitStack() as stack:
        entries += [
            stack.enter_context(uploads.track_request(("job", 1, str(i)), False)) for i in range(3000)
        ]
        for _ in range(20):
            clock.now += 2
            load.received_bytes += 1000 * min(count_admitted(), 500 if bottleneck == "link" else 3000)
            stack.enter_context(uploads.track_request(("job", 1, "0"), False))
    assert expected_range[0] <= count_admitted() <= expected_range[1]


def test_cache_shrinks_as_the_spool_grows_and_both_fit_the_disk():
    layout = ModelLayout("test", "bfloat16", 0.02, (BlockLayout("block", 10**8, ()),) * 30)
    free_bytes = 24 * 10**9
    empty_limits = compute_disk_limits([layout], free_bytes, 0)
    assert empty_limits.spool_bytes > 20 * 10**9 and empty_limits.cache_bytes > 6 * 10**9
    for peak_bytes in (10**10, 17 * 10**9, empty_limits.spool_bytes):
        assert (
            10**9
            < compute_disk_limits([layout], free_bytes, peak_bytes).cache_bytes
            < free_bytes - peak_bytes
        )


async def test_small_disk_refuses_a_new_upload_and_keeps_one_between_its_parts(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=5_000_000)
    file_sizes = []
    monkeypatch.setattr(os, "posix_fallocate", lambda descriptor, offset, size: file_sizes.append(size))
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage._replace(free=usage.free - sum(file_sizes)))

    async def has_disk_limit():
        return (await leader.get_status(leader.urls[0])).spool_limit_bytes < usage.free

    async with run_aggregators(tmp_path) as leader:
        await leader.start_job(PARAMETER_COUNT, upload_bits=4)
        await wait_until(has_disk_limit)
        payload = leader.create_payload(1, 0)
        await leader.send_upload("started", 1, payload, body=payload[:100])
        with pytest.raises(UnavailableError, match="no capacity"):
            await leader.send_upload("new", 1, payload, body=payload[:100])
        assert (await leader.send_upload("started", 1, payload, offset=100)).status == "received"
