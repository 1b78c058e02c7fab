"""A real stop of the process skips a private round, and a call that holds the interpreter lock does not."""

import asyncio
import ctypes
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fedlap.client.compute.schedule import RoundClock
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


if __name__ == "__main__":
    compile_kernels()
    asyncio.run(print_round_outcome(Path(sys.argv[1]), sys.argv[2]))
