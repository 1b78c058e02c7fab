"""A real stop of the process skips a private round, and a call that holds the interpreter lock does not."""

import asyncio
import ctypes
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from fedlap.client.compute import suspension_monitor
from fedlap.client.compute.schedule import RoundClock
from fedlap.codec.heartbeat import record_pauses
from fedlap.codec.warm_up import compile_kernels
from tests.client.scheduled_client import MeasuredTrainer, load_client

ROUND_SECONDS = 8
FAULTS = {
    "stop": lambda: os.kill(os.getpid(), signal.SIGSTOP),
    "lock": lambda: ctypes.PyDLL(None).sleep(ROUND_SECONDS),
}


async def print_round_outcome(directory, fault_name):
    run_steps = RoundClock.run_steps

    async def run_steps_after_fault(clock):
        FAULTS[fault_name]()
        await run_steps(clock)

    RoundClock.run_steps = run_steps_after_fault
    async with load_client(directory, MeasuredTrainer(0.5, 0.5), round_seconds=ROUND_SECONDS) as client:
        print("skipped" if (await client.train_round()).step_count is None else "charged")


@pytest.mark.parametrize(("fault_name", "expected_outcome"), [("stop", "skipped"), ("lock", "charged")])
def test_only_a_stop_of_the_process_skips_a_round(tmp_path, fault_name, expected_outcome):
    command = [sys.executable, "-m", "tests.client.test_suspension_monitor", tmp_path, fault_name]
    with subprocess.Popen(
        command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True
    ) as process:
        if fault_name == "stop":
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            time.sleep(ROUND_SECONDS)
            process.send_signal(signal.SIGCONT)

        assert process.communicate()[0].strip() == expected_outcome
    assert process.returncode == 0


def test_suspension_counts_once_whether_or_not_the_heartbeat_has_resumed(monkeypatch):
    entered, resumed = threading.Semaphore(0), threading.Semaphore(0)

    @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_void_p)
    def block_heartbeat(*_):
        entered.release()
        return resumed.acquire()

    def record_with_blocking_sleep(clock_address, clock_id, _, *arguments):
        sleep_address = ctypes.cast(block_heartbeat, ctypes.c_void_p).value
        record_pauses(clock_address, clock_id, sleep_address, *arguments)

    monkeypatch.setattr(suspension_monitor, "record_pauses", record_with_blocking_sleep)
    monitor = suspension_monitor.SuspensionMonitor()
    monitor.start_thread()
    entered.acquire()
    start_time = time.monotonic()
    time.sleep(1.5)
    durations = [monitor.measure_suspended_seconds(start_time, start_time + 1.0)]
    resumed.release()
    entered.acquire()
    durations.append(monitor.measure_suspended_seconds(start_time, start_time + 1.0))
    monitor.stop_thread(should_join=False)
    resumed.release()
    monitor.stop_thread(should_join=True)

    assert durations == pytest.approx([1.0, 1.0])


if __name__ == "__main__":
    compile_kernels()
    asyncio.run(print_round_outcome(Path(sys.argv[1]), sys.argv[2]))
