"""The leader's workers: a failed one costs only time, and none outlives its node or keeps a deleted key."""

import asyncio
import contextlib
import gc
import os
import signal
import socket
import subprocess
import sys
import threading

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from fedlap.key_holder.workers.tasks import RoundTasks
from fedlap.protocol.errors import OverloadedError, UnavailableError
from fedlap.protocol.key_holder_messages import CheckRequest, UploadHint
from fedlap.protocol.privacy import PrivacyPolicy
from tests.key_holder.service import run_key_holders
from tests.support.cluster import wait_until

LARGE_COHORT = {"clients_per_round": 2000, "upload_bits": 16}


def is_running_worker(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE and "key_holder.workers" in " ".join(
            process.cmdline()
        )


def list_worker_processes():
    return [child for child in psutil.Process().children() if is_running_worker(child)]


async def start_processes(holders):
    await holders.leader.rounds.load_round(holders.leader.store.state.jobs["job"], 1)
    await wait_until(lambda: len(holders.leader.rounds.pool.processes) == 2, 120)
    return list_worker_processes()


async def signal_workers(holders, signal_number):
    """No await separates the listing from the signals, so the pool cannot replace a worker between them."""
    processes = await start_processes(holders)
    assert processes
    for process in processes:
        process.send_signal(signal_number)


def create_level_updates(holders, count):
    """Update i has i levels in every value."""
    deltas = (np.full(3000, index * holders.job.masking.scale, np.float32) for index in range(count))
    return [holders.create_update(index, delta) for index, delta in enumerate(deltas)]


async def assert_mean_of_first_four(holders, updates):
    mean = await holders.compute_mean(updates[:4])
    np.testing.assert_allclose(mean, 1.5 * holders.job.masking.scale, rtol=1e-5)


def create_queries(holders, updates):
    return tuple(holders.job.create_query(payload, item.digest) for payload, item in updates)


async def test_a_small_job_starts_no_process():
    async with run_key_holders() as holders:
        await holders.compute_mean(await holders.accept_updates(4))
        assert holders.leader.rounds.pool.process_count == 0


@pytest.mark.parametrize(("limit_bytes", "expected_count"), [(2**29, 0), (2**32, 2)])
async def test_the_memory_limit_bounds_the_processes(monkeypatch, limit_bytes, expected_count):
    monkeypatch.setattr("fedlap.key_holder.workers.pool.read_memory_limit", lambda: limit_bytes)
    async with run_key_holders(**LARGE_COHORT) as holders:
        await holders.accept_updates(1)
        assert holders.leader.rounds.pool.process_count == expected_count


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_workers_that_die_or_hang_change_no_verdict_or_sum(monkeypatch, caplog, signal_number):
    monkeypatch.setattr("fedlap.key_holder.workers.transports.MIN_TIMEOUT_SECONDS", 2.0)
    async with run_key_holders(**LARGE_COHORT) as holders:
        updates = create_level_updates(holders, 6)
        await start_processes(holders)
        assert await holders.check_updates(updates[:3]) == ["accepted"] * 3
        await signal_workers(holders, signal_number)
        assert await holders.check_updates(updates[3:]) == ["accepted"] * 3
        await assert_mean_of_first_four(holders, updates)
        assert "is replaced" in caplog.text
        words = await holders.read_mask_sum()
        await signal_workers(holders, signal.SIGKILL)
        assert np.array_equal(await holders.read_mask_sum(), words)
    assert not list_worker_processes()


async def test_processes_and_the_thread_serve_the_same_noisy_sums():
    async with run_key_holders(PrivacyPolicy(min_sum_size=2), min_updates=4, **LARGE_COHORT) as holders:
        await start_processes(holders)
        updates = await holders.accept_updates(holders.job.masking.min_sum_size + 2)
        await holders.release_round(updates[2:])
        words = await holders.read_mask_sum()
        assert holders.leader.rounds.pool.process_cpu_seconds > 0
        holders.cpu_count = 1
        await holders.restart()
        assert np.array_equal(await holders.read_mask_sum(), words)


async def test_the_thread_serves_if_no_process_can_start(monkeypatch, caplog):
    monkeypatch.setattr(sys, "executable", "/bin/false")
    async with run_key_holders(**LARGE_COHORT) as holders:
        updates = create_level_updates(holders, 4)
        await holders.check_updates(updates)
        await wait_until(lambda: "cannot start" in caplog.text)
        await assert_mean_of_first_four(holders, updates)


async def test_a_task_that_fails_halfway_is_repeated_on_an_empty_worker(monkeypatch):
    open_envelopes, batches = RoundTasks.open_envelopes, []

    def fail_second_batch(tasks, hints):
        batches.append(results := open_envelopes(tasks, hints))
        if len(batches) == 2:
            raise MemoryError
        return results

    monkeypatch.setattr(RoundTasks, "open_envelopes", fail_second_batch)
    async with run_key_holders() as holders:
        updates = create_level_updates(holders, 5)
        for part in (updates[:2], updates[2:]):
            assert set(await holders.check_updates(part)) == {"accepted"}
        await assert_mean_of_first_four(holders, updates)
    assert len(batches) == 3


async def test_a_worker_drops_the_key_of_an_ended_job_and_keeps_that_of_another():
    def list_digests():
        gc.collect()
        return [item._reference.descriptor_digest for item in gc.get_objects() if type(item) is RoundTasks]

    async with run_key_holders() as holders:
        await holders.accept_updates(2)
        first_job = holders.job
        await holders.start_job("second")
        await holders.accept_updates(2)
        assert first_job.digest in list_digests()
        await holders.end_job(first_job)
        await wait_until(lambda: first_job.digest not in list_digests())
        assert holders.job.digest in list_digests()


@pytest.mark.parametrize("is_selected", [False, True], ids=["first read", "later read"])
async def test_a_read_that_overlaps_the_end_of_its_job_is_exact_or_fails(is_selected):
    """A worker without the round's state would return a sum of no masks."""
    async with run_key_holders() as holders:
        await holders.release_round(updates := await holders.accept_updates(4))
        expected = await holders.read_mask_sum()
        if not is_selected:
            await holders.restart()
            await holders.release_round(updates)
            await holders.wait_for_workers()
        reads = [asyncio.create_task(holders.read_mask_sum()) for _ in range(4)]
        await asyncio.sleep(0)
        await holders.end_job()
        results = await asyncio.gather(*reads, return_exceptions=True)
    assert all(isinstance(item, UnavailableError) or np.array_equal(item, expected) for item in results)
    assert isinstance(results[-1], UnavailableError)


async def test_the_processes_exit_with_the_last_job():
    async with run_key_holders(**LARGE_COHORT) as holders:
        await start_processes(holders)
        await holders.end_job()
        await wait_until(lambda: not any(x.is_running() for x in list_worker_processes()))


async def test_a_hung_worker_dies_with_its_node():
    program = (
        "import asyncio, os\n"
        "from fedlap.key_holder.workers.transports import start_process\n"
        "async def main():\n"
        "    async with start_process(print, 1.0):\n"
        "        print(flush=True); await asyncio.sleep(600)\n"
        "asyncio.run(main())"
    )
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as node:
        try:
            node.stdout.readline()
            (worker,) = psutil.Process(node.pid).children()
            worker.suspend()
        finally:
            node.kill()

    def has_exited():
        try:
            return worker.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    await wait_until(has_exited)


def test_a_worker_writes_no_core_dump_and_outlasts_the_signal_of_a_planned_stop():
    program = "from fedlap.key_holder.workers.process import *; main(); print(ctypes.CDLL(None).prctl(3))"
    own_socket, worker_socket = socket.socketpair()
    with own_socket, worker_socket:
        worker = subprocess.Popen(
            [sys.executable, "-c", program], stdin=worker_socket, stdout=subprocess.PIPE
        )
        own_socket.recv(1)
        os.kill(worker.pid, signal.SIGTERM)
    assert worker.communicate()[0] == b"0\n"  # PR_GET_DUMPABLE


@pytest.fixture
def blocked_worker(monkeypatch):
    """Return an event that lets the worker open envelopes. Its `hints` are those that the worker got."""
    event, open_envelopes = threading.Event(), RoundTasks.open_envelopes
    event.hints = []

    def open_after_event(tasks, hints):
        event.hints += hints
        event.wait()
        return open_envelopes(tasks, hints)

    monkeypatch.setattr(RoundTasks, "open_envelopes", open_after_event)
    yield event
    event.set()


async def send_request(holders, queries=(), hints=()):
    return await holders.leader.check_updates(CheckRequest(holders.get_reference(), queries, hints, 0.01))


async def test_requests_that_time_out_or_are_cancelled_generate_each_mask_once(blocked_worker):
    async with run_key_holders() as holders:
        queries = create_queries(holders, create_level_updates(holders, 3))
        hints = tuple(UploadHint(query.prefix, query.seed) for query in queries)
        for _ in range(3):
            await send_request(holders, hints=hints[:2])
            with pytest.raises(OverloadedError):
                await send_request(holders, queries)
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(holders.send_queries(queries), 0.01)
        blocked_worker.set()
        assert await holders.send_queries(queries) == ["accepted"] * 3
        assert blocked_worker.hints == list(hints)


async def test_a_full_queue_refuses_new_envelopes_and_still_answers_about_opened_ones(blocked_worker):
    async with run_key_holders() as holders:
        opened, refused = create_queries(holders, create_level_updates(holders, 2))
        blocked_worker.set()
        await send_request(holders, hints=(UploadHint(opened.prefix, opened.seed),))
        await holders.wait_for_workers()
        blocked_worker.clear()
        for _ in range(10):
            queries = tuple(replace(refused, seed=os.urandom(16)) for _ in range(1024))
            with pytest.raises(OverloadedError) as error:
                await send_request(holders, queries)
        assert 1.0 < error.value.retry_after_seconds < holders.leader.rounds.pool.backlog_seconds < 6.0
        with pytest.raises(OverloadedError):
            await send_request(holders, hints=(UploadHint(refused.prefix, refused.seed),))
        first, second = (await send_request(holders, (opened, refused))).results
        assert (first.verdict, second) == ("accepted", None)
