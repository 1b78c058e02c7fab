"""The end of serve_client while a call of its trainer runs."""

import asyncio
import subprocess
import sys
import threading

import pytest

from fedlap.client import serve_client
from fedlap.client.compute.learner import TrainerLearner
from fedlap.transport.config import write_access_profile
from fedlap.transport.http_client import HttpClient
from tests.client.job import TinyJob
from tests.support.clients import run_devices
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer

HUNG_CLIENT_PROGRAM = """
import sys, threading
from pathlib import Path
from fedlap.client.runner import run_client
from fedlap.transport.config import load_access_profile
from tests.support.trainer import TinyTrainer
trainer = TinyTrainer()
trainer.train_step = threading.Event().wait
run_client(load_access_profile(Path(sys.argv[1])), Path(sys.argv[2]), trainer, stop_after_job=True)
"""

# Each product releases the interpreter lock inside C++ frames.
BUSY_TRAINER_PROGRAM = """
import threading, torch
from fedlap.client.compute.worker_thread import WorkerThread
def multiply_matrices():
    while True:
        matrix @ matrix
        step_event.set()
matrix, step_event, thread = torch.ones(256, 256), threading.Event(), WorkerThread("trainer")
thread.submit(multiply_matrices)
step_event.wait()
"""


def test_process_exits_normally_during_an_abandoned_pytorch_call() -> None:
    program = BUSY_TRAINER_PROGRAM + "assert not thread.stop_thread()"
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)


def test_process_exits_normally_while_a_running_client_has_pytorch_calls() -> None:
    program = BUSY_TRAINER_PROGRAM + "thread.submit(multiply_matrices)"
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)


# Handlers run in reverse order, so this one runs after the library's.
SURVIVING_THREAD_PROGRAM = """
import atexit, threading, time
atexit.register(lambda: print(thread.stop_thread(None), [item.name for item in threading.enumerate()]))
from fedlap.client.compute.worker_thread import WorkerThread
def run_steps():
    step_event.set()
    while True:
        time.sleep(0.01)
step_event, thread = threading.Event(), WorkerThread("trainer")
thread.submit(run_steps)
step_event.wait()
"""


def test_exit_ends_a_call_but_runs_no_thread_local_destructor() -> None:
    """After an interrupted backward pass, PyTorch's would abort an interpreter that is finalising."""
    output = subprocess.check_output([sys.executable, "-c", SURVIVING_THREAD_PROGRAM], text=True, timeout=120)
    assert output == "True ['MainThread', 'trainer']\n"


# As a ctypes callback or a __del__ method does, the step discards the SystemExit of the exit handler.
DISCARDING_TRAINER_PROGRAM = """
import contextlib, threading, time, types
from fedlap.client.compute.trainer_handle import TrainerHandle
from fedlap.client.compute.worker_thread import WorkerThread
def train_step():
    print("step", flush=True)
    with contextlib.suppress(SystemExit):
        step_event.set()
        while True:
            time.sleep(0.01)
def run_steps():
    while True:
        handle.train_step()
step_event, handle = threading.Event(), TrainerHandle(types.SimpleNamespace(train_step=train_step))
WorkerThread("trainer").submit(run_steps)
step_event.wait()
"""


def test_no_step_starts_after_a_call_has_discarded_the_exit() -> None:
    command = [sys.executable, "-c", DISCARDING_TRAINER_PROGRAM]
    assert subprocess.check_output(command, text=True, timeout=120) == "step\n"


async def test_event_loop_runs_while_a_cancelled_client_waits_for_its_step(job: TinyJob) -> None:
    await job.submit_job(rounds=10_000)
    device, peer = job.create_devices()
    step_event, interrupt_event, callback_event = (threading.Event() for _ in range(3))
    loop, wait_results = asyncio.get_running_loop(), []

    class BlockedTrainer(TinyTrainer):
        def interrupt_call(self):
            interrupt_event.set()

        def train_step(self):
            step_event.set()
            interrupt_event.wait()
            loop.call_soon_threadsafe(callback_event.set)
            wait_results.append(callback_event.wait(30))
            return False

    async with run_devices(peer), asyncio.TaskGroup() as group:
        task = group.create_task(serve_client(device.profile, device.directory, BlockedTrainer()))
        await wait_until(step_event.is_set)
        task.cancel()
    assert wait_results == [True]


async def test_connections_are_closed_before_the_wait_for_the_trainer(job: TinyJob, monkeypatch) -> None:
    steps, close_http, close_threads = [], HttpClient.__aexit__, TrainerLearner.close_threads
    await job.submit_job(rounds=1, privacy_epsilon=8.0)
    device, peer = job.create_devices()

    async def record_close(http, *arguments):
        await close_http(http, *arguments)
        steps.append("connections")

    async with run_devices(peer):
        with monkeypatch.context() as patch:
            patch.setattr(HttpClient, "__aexit__", record_close)
            patch.setattr(
                TrainerLearner, "close_threads", lambda self: steps.append("trainer") or close_threads(self)
            )
            await serve_client(device.profile, device.directory, TinyTrainer(), stop_after_job=True)
    assert steps[:2] == ["connections", "trainer"]


async def test_process_exits_after_a_private_job_although_its_trainer_hangs(job: TinyJob) -> None:
    await job.submit_job(rounds=2, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    write_access_profile(job.directory / "device.toml", device.profile)
    async with run_devices(peer):
        arguments = ["-c", HUNG_CLIENT_PROGRAM, job.directory / "device.toml", device.directory]
        await asyncio.to_thread(subprocess.run, [sys.executable, *arguments], check=True, timeout=120)


# Exit hooks run in reverse order, so the client's first event waits until the shutdown has started.
BACKGROUND_CLIENT_PROGRAM = """
import sys, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from fedlap.client import load_access_profile, run_client
from tests.support.trainer import TinyTrainer
start_event, shutdown_event = threading.Event(), threading.Event()
def observe_event(event):
    start_event.set()
    shutdown_event.wait()
def run_application():
    profile = load_access_profile(Path(sys.argv[1]))
    run_client(profile, Path(sys.argv[2]), TinyTrainer(), stop_after_job=True, observer=observe_event)
    print("finished")
if sys.argv[3] == "executor":
    ThreadPoolExecutor().submit(run_application)
else:
    threading.Thread(target=run_application, daemon=sys.argv[3] == "daemon").start()
start_event.wait()
if sys.argv[3] != "daemon":
    threading._register_atexit(shutdown_event.set)
"""


async def run_background_client(
    job: TinyJob, mode: str = "", program: str = BACKGROUND_CLIENT_PROGRAM
) -> subprocess.CompletedProcess[str]:
    device, peer = job.create_devices()
    write_access_profile(path := job.directory / "device.toml", device.profile)
    command = [sys.executable, "-c", program, path, device.directory, mode]
    async with run_devices(peer):
        return await asyncio.to_thread(
            subprocess.run, command, check=True, capture_output=True, text=True, timeout=300
        )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="executors shut down first")
@pytest.mark.parametrize("mode", ["thread", "executor"])
async def test_client_on_a_non_daemon_thread_outlives_the_main_thread(job: TinyJob, mode: str) -> None:
    await job.submit_job(rounds=2)
    result = await run_background_client(job, mode)
    assert result.stdout == "finished\n", result.stderr


async def test_client_on_a_daemon_thread_ends_with_the_main_thread(job: TinyJob) -> None:
    await job.submit_job(rounds=10_000)
    assert (await run_background_client(job, "daemon")).stdout == ""


# The client starts before the main thread returns, and is cancelled when that thread has ended.
CANCELLED_CLIENT_PROGRAM = """
import asyncio, sys, threading
from pathlib import Path
from fedlap.client import load_access_profile, serve_client
from tests.support.trainer import TinyTrainer
async def run_application():
    profile = load_access_profile(Path(sys.argv[1]))
    client = serve_client(profile, Path(sys.argv[2]), TinyTrainer(), observer=lambda _: start_event.set())
    task = asyncio.create_task(client)
    while threading.main_thread().is_alive():
        await asyncio.sleep(0.01)
    task.cancel()
    await asyncio.gather(task, return_exceptions=True)
    print("cancelled")
start_event = threading.Event()
threading.Thread(target=asyncio.run, args=(run_application(),)).start()
start_event.wait()
"""


async def test_client_thread_observes_the_end_of_the_main_thread(job: TinyJob) -> None:
    await job.submit_job(rounds=10_000)
    assert (await run_background_client(job, program=CANCELLED_CLIENT_PROGRAM)).stdout == "cancelled\n"


# The step blocks in native code until the connections are closed.
EXIT_DURING_STEP_PROGRAM = """
import os, sys, threading
from pathlib import Path
from fedlap.client import load_access_profile, run_client
from fedlap.transport.http_client import HttpClient
from tests.support.trainer import TinyTrainer
step_event, close_lock, close_http = threading.Event(), threading.Lock(), HttpClient.__aexit__
close_lock.acquire()
async def record_close(http, *arguments):
    await close_http(http, *arguments)
    os.write(1, b"closed")
    close_lock.release()
class BlockedTrainer(TinyTrainer):
    def train_step(self):
        step_event.set()
        return close_lock.acquire()
HttpClient.__aexit__ = record_close
arguments = (load_access_profile(Path(sys.argv[1])), Path(sys.argv[2]), BlockedTrainer())
threading.Thread(target=run_client, args=arguments, daemon=True).start()
step_event.wait()
"""


async def test_exit_closes_the_connections_of_a_daemon_client_during_its_step(job: TinyJob) -> None:
    await job.submit_job(rounds=2, privacy_epsilon=8.0, round_seconds=600)
    assert (await run_background_client(job, program=EXIT_DURING_STEP_PROGRAM)).stdout == "closed"
