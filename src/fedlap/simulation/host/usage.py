"""Sampling of the CPU time, memory, disk space and traffic of child processes. Every call blocks."""

import contextlib
import os
import re
import stat
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import psutil

from fedlap.simulation.host.processes import ChildProcess, list_group_members
from fedlap.simulation.results import UsageSampled

_DISK_SAMPLE_SECONDS = 2.0
_TRAFFIC_SAMPLE_SECONDS = 10.0
_HOST_CORE_COUNT = os.cpu_count() or 1


class UsageSampler:
    def __init__(
        self,
        name: str,
        role: str,
        children: Sequence[ChildProcess],
        data_directory: Path,
        read_traffic: Callable[[], tuple[int, int]],
    ) -> None:
        """`read_traffic` returns counters of received and sent bytes."""
        self._name, self._role = name, role
        self._children, self._data_directory, self._read_traffic = children, data_directory, read_traffic
        self._initial_traffic = self._traffic = read_traffic()
        # A process that has ended keeps its last sample.
        self._cpu_seconds: dict[psutil.Process, tuple[float, float]] = {}
        self._loop_nanoseconds: dict[psutil.Process, tuple[int, int]] = {}
        self._written_bytes: dict[psutil.Process, int] = {}
        self._peak_rss_bytes = self._peak_disk_bytes = 0
        self._next_disk_sample_time = self._next_traffic_sample_time = 0.0
        self._sample_time, self._state_seconds = time.time(), dict.fromkeys("RD", 0.0)

    def take_sample(self, is_final: bool) -> UsageSampled:
        rss_bytes, thread_states = 0, set[str]()
        processes = list_group_members(self._children)
        for process in processes:
            with contextlib.suppress(psutil.Error, OSError):
                self._cpu_seconds[process] = process.cpu_times()[:2]
                self._written_bytes[process] = process.io_counters().write_bytes
                # The kernel's high-water mark includes peaks between two samples.
                match = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
                rss_bytes += int(match[1]) * 1024 if match else 0
                if any(child.pid == process.pid for child in self._children):
                    running, queued, _ = Path(f"/proc/{process.pid}/schedstat").read_text().split()
                    self._loop_nanoseconds[process] = int(running), int(queued)
                for path in Path(f"/proc/{process.pid}/task").glob("*/stat"):
                    thread_states.add(path.read_text().rpartition(") ")[2][0])
        sample_time, host_times = time.time(), psutil.cpu_times()
        for state in thread_states & self._state_seconds.keys():
            self._state_seconds[state] += sample_time - self._sample_time
        self._sample_time = sample_time
        loop_seconds, loop_queue_seconds = (
            sum(item[index] for item in self._loop_nanoseconds.values()) / 1e9 / max(len(self._children), 1)
            for index in range(2)
        )
        host_busy_seconds = host_times.user + host_times.nice + host_times.system + host_times.softirq
        self._peak_rss_bytes = max(self._peak_rss_bytes, rss_bytes)
        if sample_time >= self._next_disk_sample_time:
            self._next_disk_sample_time = sample_time + _DISK_SAMPLE_SECONDS
            self._peak_disk_bytes = max(self._peak_disk_bytes, self._measure_disk_bytes(processes))
        if is_final or sample_time >= self._next_traffic_sample_time:
            self._next_traffic_sample_time = sample_time + _TRAFFIC_SAMPLE_SECONDS
            self._traffic = self._read_traffic()
        return UsageSampled(
            *(sample_time, self._name, self._role),
            cpu_seconds=round(sum(map(sum, self._cpu_seconds.values())), 2),
            peak_rss_bytes=self._peak_rss_bytes,
            peak_disk_bytes=self._peak_disk_bytes,
            disk_written_bytes=sum(self._written_bytes.values()),
            received_bytes=self._traffic[0] - self._initial_traffic[0],
            sent_bytes=self._traffic[1] - self._initial_traffic[1],
            kernel_seconds=round(sum(kernel for _, kernel in self._cpu_seconds.values()), 2),
            loop_seconds=round(loop_seconds, 2),
            loop_queue_seconds=round(loop_queue_seconds, 2),
            computing_seconds=round(self._state_seconds["R"], 2),
            disk_seconds=round(self._state_seconds["D"], 2),
            host_busy_seconds=round(host_busy_seconds / _HOST_CORE_COUNT, 2),
            host_steal_seconds=round(host_times.steal / _HOST_CORE_COUNT, 2),
        )

    def _measure_disk_bytes(self, processes: Sequence[psutil.Process]) -> int:
        """Return the space of the data directory's files and of open unlinked files, such as spools."""
        sizes: dict[int, int] = {}
        descriptor_directories = [Path(f"/proc/{process.pid}/fd") for process in processes]
        # A fleet has thousands of sockets and no spool.
        for root in (self._data_directory, *(descriptor_directories if self._role != "fleet" else ())):
            for parent, _, names in os.walk(root):
                for name in names:
                    with contextlib.suppress(OSError):
                        file = os.stat(os.path.join(parent, name))
                        if stat.S_ISREG(file.st_mode) and (root == self._data_directory or not file.st_nlink):
                            sizes[file.st_ino] = file.st_blocks * 512
        return sum(sizes.values())


def read_interface_traffic(address: str) -> tuple[int, int]:
    """Return the bytes received and sent by the interface that has `address`, or zeros if none has it."""
    for name, entries in psutil.net_if_addrs().items():
        if any(entry.address == address for entry in entries):
            counters = psutil.net_io_counters(pernic=True)[name]
            return counters.bytes_recv, counters.bytes_sent
    return 0, 0
