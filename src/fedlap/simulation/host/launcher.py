"""Runs one real server that stops at the steps of scheduled faults, and whose fsync can hang.

Usage: python -m fedlap.simulation.host.launcher OPTIONS_JSON

At a trigger the process prints it and blocks until it reads ContinueStep. At the end of its input it kills
its process group, so that no server outlives its runner.
"""

import contextlib
import functools
import os
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import msgspec

from fedlap import failpoints
from fedlap.operations.roles import run_node
from fedlap.replication.leadership import Leadership
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.results import FaultObserved, LeaderObserved
from fedlap.simulation.scenario import JOB_ID


class Trigger(msgspec.Struct, frozen=True):
    """The `occurrence`-th time that one process reaches `step` for `round` of the job `job_id`."""

    step: str
    round: int | None
    occurrence: int
    job_id: str | None = JOB_ID
    """None counts the steps of all jobs."""


class LauncherOptions(msgspec.Struct, frozen=True):
    role: str
    node_directory: str
    history_directory: str
    triggers: frozenset[Trigger]
    sum_ranges: tuple[tuple[int, int], ...] = ()
    """The parts of each sum of masks that a key holder records. Empty for all."""


class ContinueStep(msgspec.Struct, frozen=True, tag=True):
    pass


class HangFsync(msgspec.Struct, frozen=True, tag=True):
    fault_index: int | None
    """None releases the blocked calls."""


class _FsyncGate:
    """Blocks the calls of os.fsync and os.fdatasync while a fault is in force."""

    def __init__(self, writer: HistoryWriter) -> None:
        self._writer = writer
        self._fault_index: int | None = None
        self._changes = threading.Condition()
        for name in ("fsync", "fdatasync"):
            setattr(os, name, functools.partial(self._sync_file, getattr(os, name)))

    def set_fault(self, fault_index: int | None) -> None:
        with self._changes:
            self._fault_index = fault_index
            self._changes.notify_all()

    def _sync_file(self, sync_file: Callable[[int], None], descriptor: int) -> None:
        with self._changes:
            if self._fault_index is not None:
                self._writer.flush_records(FaultObserved(time.time(), self._fault_index, 1))
            self._changes.wait_for(lambda: self._fault_index is None)
        sync_file(descriptor)


def _install_faults(triggers: frozenset[Trigger], writer: HistoryWriter) -> None:
    # The server and its children keep descriptors 0 and 1, but not the runner's pipes.
    input_pipe, report_pipe = os.fdopen(os.dup(0), "rb"), os.dup(1)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    continuations = threading.Semaphore(0)
    occurrences: Counter[tuple[str, int | None, str | None]] = Counter()
    fsync_gate = _FsyncGate(writer)

    def read_input() -> None:
        for line in input_pipe:
            message = msgspec.json.decode(line, type=ContinueStep | HangFsync)
            if isinstance(message, HangFsync):
                fsync_gate.set_fault(message.fault_index)
            else:
                continuations.release()
        os.killpg(0, signal.SIGKILL)

    async def handle_step(step: str, round_number: int | None) -> None:
        for job_id in (failpoints.current_job_id.get() or JOB_ID, None):
            occurrences[key := (step, round_number, job_id)] += 1
            if (trigger := Trigger(step, round_number, occurrences[key], job_id)) in triggers:
                os.write(report_pipe, msgspec.json.encode(trigger) + b"\n")
                continuations.acquire()

    threading.Thread(target=read_input, daemon=True).start()
    failpoints.install_handler(handle_step)


def _record_terms(writer: HistoryWriter, node_id: str) -> None:
    """Polls from outside would miss a short term, and add a quarter to the servers' idle requests."""
    from fedlap.coordinator.server import Coordinator

    lead = Coordinator._lead

    async def record_term(coordinator: Coordinator, leadership: Leadership) -> None:
        writer.flush_records(LeaderObserved(time.time(), node_id, leadership.epoch))
        await lead(coordinator, leadership)

    Coordinator._lead = record_term  # type: ignore[method-assign,assignment]


def main() -> None:
    options = msgspec.json.decode(sys.argv[1], type=LauncherOptions)
    writer = HistoryWriter(Path(options.history_directory), "server")
    _install_faults(options.triggers, writer)
    if options.role == "coordinator":
        _record_terms(writer, Path(options.node_directory).name)
    if options.role == "key_holder":
        from fedlap.key_holder.server import ENDPOINTS
        from fedlap.simulation.host.release_recorder import create_recording_endpoints

        ENDPOINTS.update(create_recording_endpoints(writer, options.sum_ranges))
    with contextlib.ExitStack() as stack:
        if options.role == "aggregator":
            from fedlap.simulation.host.refusal_recorder import record_refusals

            stack.enter_context(record_refusals(writer))
        run_node(Path(options.node_directory))


if __name__ == "__main__":
    main()
