"""The cancellation of serve_client."""

import asyncio
import threading

from fedlap.client import serve_client
from tests.client.job import TinyJob
from tests.support.clients import run_devices
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer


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
