"""A busy aggregator gets less load: fewer connections, and the oldest round first."""

import asyncio
import os
import threading
import time

import pytest

from fedlap.aggregator import load
from fedlap.aggregator.upload.spool import SpooledUpload
from fedlap.protocol.device_messages import BLOB_PATH, CONNECTION_LIMIT_HEADER
from fedlap.protocol.errors import InvalidInputError
from tests.support.aggregators import iterate_chunks, run_aggregators, start_stalled_upload


def set_overload(monkeypatch, is_overloaded):
    monkeypatch.setattr(load.LoadMeter, "is_overloaded", lambda meter, client_count: is_overloaded)


@pytest.mark.parametrize(("is_overloaded", "expected_grant"), [(False, "8"), (True, "1")])
async def test_download_grant_follows_the_load(leader, monkeypatch, is_overloaded, expected_grant):
    set_overload(monkeypatch, is_overloaded)
    url = leader.urls[0] + BLOB_PATH.format(digest=leader.chain.descriptor_digest)
    async with leader.get_device("client").request("GET", url) as response:
        assert response.headers[CONNECTION_LIMIT_HEADER] == expected_grant


async def test_event_loop_with_a_backlog_is_overloaded_although_it_uses_no_cpu(monkeypatch):
    monkeypatch.setattr(load, "_WINDOW_SECONDS", 3600)
    meter = load.LoadMeter()
    assert not meter.is_overloaded(1)
    for _ in range(40):
        meter.measure_busy_share()
        time.sleep(0.003)
        await asyncio.sleep(0)
    assert meter.is_overloaded(1)


async def test_busy_host_is_an_overload_only_with_many_clients(monkeypatch):
    monkeypatch.setattr(load.psutil, "cpu_percent", lambda: 100.0)
    monkeypatch.setattr(load.time, "thread_time", lambda: 0.0)
    monkeypatch.setattr(load, "_WINDOW_SECONDS", 0.0)
    meter = load.LoadMeter()
    assert (meter.is_overloaded(12), meter.is_overloaded(200)) == (False, True)


def test_connection_budget_is_divided_among_the_transferring_clients(monkeypatch):
    set_overload(monkeypatch, False)
    admission, requests, grants = load.RequestAdmission(load.LoadMeter()), [], {}
    for client_count in range(1, 1001):
        requests.append(admission.admit_request(f"client-{client_count}"))
        requests[-1].__enter__()
        grants[client_count] = int(admission.create_grant_header()[CONNECTION_LIMIT_HEADER])
    assert [grants[client_count] for client_count in (12, 100, 216, 1000)] == [8, 5, 2, 1]


async def test_later_round_waits_only_under_overload_and_for_an_arriving_upload(leader, monkeypatch):
    old_payload, new_payload = leader.create_payload(1, 0), leader.create_payload(2, 1)
    old_request, resume = await start_stalled_upload(leader, "slow", 1, old_payload, 30_000)
    set_overload(monkeypatch, False)
    assert (await leader.send_upload("early", 2, new_payload)).status == "received"
    set_overload(monkeypatch, True)
    for method in ("PUT", "GET"):
        reply = await leader.send_upload("deferred", 2, new_payload, method=method)
        assert (reply.status, reply.offset) == ("partial", 0) and reply.retry_after_seconds > 0
    assert (await leader.send_upload("other", 1, old_payload)).status == "received"
    resume.set()
    assert (await old_request).status == "received"
    assert (await leader.send_upload("deferred", 2, new_payload)).status == "received"


async def test_range_of_a_large_upload_is_spooled_in_threads_whose_wait_counts_as_load(tmp_path, monkeypatch):
    threads, write = set(), SpooledUpload.write

    def write_slowly(upload, offset, data):
        threads.add(threading.current_thread())
        time.sleep(0.05)
        write(upload, offset, data)

    monkeypatch.setattr(SpooledUpload, "write", write_slowly)
    async with run_aggregators(tmp_path, thread_limit=1) as leader:
        await leader.start_job(parameter_count=4_000_000)
        payload, start_seconds = leader.create_payload(1, 0), sum(load.TransferWorkers.busy_seconds.values())
        reply = await leader.send_upload("client", 1, payload, body=payload[: 2**19])
    assert reply.offset == 2**19 and threading.current_thread() not in threads
    assert sum(load.TransferWorkers.busy_seconds.values()) - start_seconds >= 0.05


async def test_chunked_body_cannot_pass_the_end_of_the_upload(leader):
    payload = leader.create_payload(1, 0)
    with pytest.raises(InvalidInputError, match="exceeds the remaining 100 bytes"):
        body = iterate_chunks(memoryview(os.urandom(101)))
        await leader.send_upload("client", 1, payload, offset=len(payload) - 100, body=body)
