"""The fault action slow_cpu, on real processes."""

import asyncio
import json
import signal
import subprocess
import sys
import types

import psutil
import pytest

from fedlap.simulation.faults import cpu_throttle
from fedlap.simulation.faults.cpu_throttle import CpuThrottle
from fedlap.simulation.host.processes import ChildProcess, list_group_members
from tests.support.cluster import wait_until
from tests.support.scenarios import format_fault, write_scenario

_FORKING_MODULE = "import os, time\nos.fork()\ntime.sleep(600)\n"


@pytest.fixture
async def child(tmp_path, monkeypatch):
    """A process with one worker."""
    (tmp_path / "forking.py").write_text(_FORKING_MODULE)
    monkeypatch.chdir(tmp_path)
    child = ChildProcess("child", tmp_path)
    await child.start_module("forking", [])
    await wait_until(lambda: len(list_group_members([child])) == 2)
    yield child
    await child.kill_processes()


def count_stopped_processes(child):
    return sum(process.status() == psutil.STATUS_STOPPED for process in list_group_members([child]))


async def test_throttle_stops_and_continues_the_process_and_its_worker(child):
    throttle = CpuThrottle(child, 0.5)
    try:
        for expected_count in (2, 0, 2):
            await wait_until(lambda count=expected_count: count_stopped_processes(child) == count)
    finally:
        suspension_count = throttle.stop_throttling()
    assert suspension_count >= 2
    await wait_until(lambda: count_stopped_processes(child) == 0)


async def test_throttle_does_not_end_a_pause(child):
    child.suspend_processes()
    await wait_until(lambda: count_stopped_processes(child) == 2)
    throttle = CpuThrottle(child, 0.5)
    await asyncio.sleep(0.2)
    throttle.stop_throttling()
    assert count_stopped_processes(child) == 2
    child.resume_processes()
    await wait_until(lambda: count_stopped_processes(child) == 0)


async def test_throttle_of_a_dead_process_has_no_effect(child):
    await child.kill_processes()
    throttle = CpuThrottle(child, 0.5)
    await asyncio.sleep(0.2)
    assert throttle.stop_throttling() == 0


@pytest.mark.parametrize(("cpu_share", "wake_delay_seconds"), [(0.1, 0), (0.25, 0), (0.1, 0.005)])
def test_process_runs_for_cpu_share_of_each_period(cpu_share, wake_delay_seconds, tmp_path, monkeypatch):
    now, signal_times = 0.0, {signal.SIGSTOP: [], signal.SIGCONT: []}

    class VirtualEvent:
        def is_set(self):
            return len(signal_times[signal.SIGCONT]) == 100

        def wait(self, timeout_seconds):
            nonlocal now
            now += timeout_seconds + wake_delay_seconds

    class InlineThread(types.SimpleNamespace):
        def start(self):
            self.target()

    monkeypatch.setattr(cpu_throttle, "time", types.SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(
        cpu_throttle, "threading", types.SimpleNamespace(Event=VirtualEvent, Thread=InlineThread)
    )
    child = ChildProcess("child", tmp_path)
    child.send_signal = lambda signal_number: signal_times[signal_number].append(now)
    CpuThrottle(child, cpu_share)
    stopped_seconds = sum(signal_times[signal.SIGCONT]) - sum(signal_times[signal.SIGSTOP])
    assert 1 - stopped_seconds / now == pytest.approx(cpu_share, rel=0.05)
    assert wake_delay_seconds or now == pytest.approx(100 * 0.1)


def test_report_counts_the_effects_on_one_host(tmp_path):
    targets = ("leader", "key_holder", "aggregator")
    faults = "".join(
        format_fault(index + 1, "upload", "slow_cpu", target, 1, cpu_share=0.25)
        for index, target in enumerate(targets)
    )
    # The last fault is never repaired, so it ends with the run.
    faults += format_fault(4, "upload", "slow_cpu", "aggregator", 0, cpu_share=0.5)
    command = [sys.executable, "-m", "fedlap", "simulate", write_scenario(tmp_path, faults)]
    subprocess.run([*command, "--output-dir", tmp_path / "run", "--set", "rounds=5"], check=True)

    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert report["violations"] == report["errors"] == []
    assert (report["rounds_committed"], report["faults_injected"]) == (5, 4)
    assert all(fault["effect_count"] > 0 for fault in report["faults"])
