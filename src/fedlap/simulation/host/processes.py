"""Child processes of a host's runner, each with a pipe in both directions and a log file."""

import asyncio
import contextlib
import os
import signal
import sys
import threading
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import psutil

from fedlap.simulation.network.namespaces import Namespace

_LOG_TAIL_BYTES = 2000
# Parallelism comes from processes and from the servers' own thread pools.
SINGLE_THREAD_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "TOKENIZERS_PARALLELISM": "false",
}


class ChildProcess:
    """A Python module that runs in `namespace`, as a process group that includes its own children."""

    def __init__(self, name: str, log_directory: Path, namespace: Namespace | None = None) -> None:
        self.name = name
        self.namespace = namespace
        self._log_path = log_directory / f"{name}.log"
        self._process: asyncio.subprocess.Process | None = None
        self._is_stopping = False
        self._suspension_count, self._suspension_lock = 0, threading.Lock()

    @property
    def has_exited(self) -> bool:
        """True if the process ended by itself, and was not killed or stopped."""
        return self._process is not None and self.pid is None and not self._is_stopping

    @property
    def pid(self) -> int | None:
        return process.pid if (process := self._process) and process.returncode is None else None

    async def start_module(self, module: str, arguments: Sequence[str]) -> None:
        prefix = self.namespace.command_prefix if self.namespace else []
        with self._log_path.open("ab") as log_file:
            self._process = await asyncio.create_subprocess_exec(
                *prefix,
                *(sys.executable, "-m", module, *arguments),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                stderr=log_file,
                env=os.environ | SINGLE_THREAD_ENVIRONMENT,
                process_group=0,
            )

    async def read_lines(self) -> AsyncIterator[bytes]:
        """Yield the standard output of the current process until it ends."""
        if self._process is not None and self._process.stdout is not None:
            async for line in self._process.stdout:
                yield line.strip()

    def write_line(self, line: bytes) -> None:
        if self._process is not None and self._process.stdin is not None and not self.has_exited:
            self._process.stdin.write(line + b"\n")

    @property
    def group_id(self) -> int | None:
        """The process group, whose other members can outlive the process."""
        return self._process.pid if self._process else None

    def send_signal(self, signal_number: signal.Signals) -> None:
        if (process := self._process) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)

    def suspend_processes(self) -> None:
        """Stop the process group until every call has had its resume_processes. Any thread may call both."""
        with self._suspension_lock:
            self._suspension_count += 1
            self.send_signal(signal.SIGSTOP)

    def resume_processes(self) -> None:
        with self._suspension_lock:
            self._suspension_count -= 1
            if not self._suspension_count:
                self.send_signal(signal.SIGCONT)

    async def kill_processes(self) -> None:
        """Kill the process group, and wait until its members have released their files."""
        self.send_signal(signal.SIGKILL)
        processes, root, self._process = list_group_members([self]), self._process, None
        if root is not None:
            await root.wait()
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                    await asyncio.sleep(0.01)

    async def terminate_process(self) -> None:
        """Send SIGTERM to the process alone, as systemd does, and wait for its exit."""
        if (process := self._process) is not None and self.pid is not None:
            process.terminate()
            await process.wait()

    async def stop_process(self, timeout_seconds: float) -> None:
        """Close the process's input, and kill it if it outlasts the timeout."""
        self._is_stopping = True
        if self._process is not None and self._process.stdin is not None:
            self._process.stdin.close()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._process.wait(), timeout_seconds)
        await self.kill_processes()

    def describe_exit(self) -> str:
        last_line = self._log_path.read_bytes()[-_LOG_TAIL_BYTES:].rstrip().rpartition(b"\n")[2]
        return f"{self.name} exited unexpectedly: {last_line.decode(errors='replace')} (see {self._log_path})"


def list_group_members(children: Sequence[ChildProcess]) -> list[psutil.Process]:
    """Return the members of the children's process groups."""
    group_ids, processes = {child.group_id for child in children}, []
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
            if os.getpgid(pid) in group_ids:
                processes.append(psutil.Process(pid))
    return processes
