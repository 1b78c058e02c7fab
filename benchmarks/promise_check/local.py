"""A whole run on loopback, with seeded random kills, pauses, and wiped or rolled-back disks."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from benchmarks.promise_check import job
from benchmarks.promise_check.http_requests import Requester
from benchmarks.promise_check.records import Recorder
from benchmarks.promise_check.server import ReplicaDisk, record_damage
from tests.support.cluster import provision_cluster

_ACTIONS = ("kill", "kill", "pause", "pause", "wipe", "roll_back")
_GROUPS = ("leader",) * 4 + ("coordinator", "aggregator", "device") * 2 + ("coordinators", "devices", "all")
_MAX_PROGRESS_WAIT_SECONDS = 15.0


class Member:
    """A server or a client, as a process group with a data directory."""

    def __init__(self, name: str, run_directory: Path, data_directory: Path, arguments: list) -> None:
        self.name = name
        self.data_directory = data_directory
        self.is_faulted = False
        self.is_damaged = False
        self._snapshot_directory = run_directory / "snapshots" / name
        self._log_path = run_directory / f"{name}.log"
        self._command = [sys.executable, "-m", __package__, *arguments, run_directory / "records"]
        self._process: subprocess.Popen | None = None

    def start_process(self) -> None:
        with self._log_path.open("ab") as log:
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log, start_new_session=True)

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            if self._process is not None:
                os.killpg(self._process.pid, signal_number)

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        if self._process is not None:
            self._process.wait()
            self._process = None

    def save_snapshot(self) -> None:
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)
        if self.data_directory.exists():
            ignored = shutil.ignore_patterns("etcd")
            shutil.copytree(self.data_directory, self._snapshot_directory, symlinks=True, ignore=ignored)

    def damage_disk(self, is_rolled_back: bool) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)
        if is_rolled_back and self._snapshot_directory.exists():
            shutil.copytree(self._snapshot_directory, self.data_directory, symlinks=True)


class LocalRun:
    def __init__(self, directory: Path, coordinator_count: int, seed: int) -> None:
        self._random = random.Random(seed)
        self._cluster_directory = cluster = directory / "cluster"
        self._recorder = Recorder(directory / "records", "faults")
        provision_cluster(cluster, coordinator_count, 3)
        job.write_profiles(cluster)
        self._requester = Requester(cluster / "operator.toml")
        self._members = [
            *(
                Member(path.name, directory, path / "data", ["server", path])
                for path in sorted((cluster / "nodes").iterdir())
            ),
            *(
                Member(
                    name, directory, directory / name, ["device", cluster / f"{name}.toml", directory / name]
                )
                for name in job.DEVICE_IDS
            ),
        ]
        self._raw_clients = Member("raw-clients", directory, directory, ["raw-clients", cluster])
        self._coordinators = self._list_members("coordinator")

    def run_job(
        self, round_count: int, parameter_count: int, has_overlap: bool, fault_seconds: float
    ) -> None:
        members = [*self._members, self._raw_clients]
        try:
            for member in members:
                member.start_process()
            job.submit_job(self._cluster_directory, round_count, parameter_count, has_overlap)
            self._inject_faults(round_count, time.monotonic() + fault_seconds)
            job.JobCollector(self._cluster_directory, self._recorder.directory).collect_evidence()
        finally:
            for member in members:
                member.kill_process()

    def _list_members(self, prefix: str) -> list[Member]:
        return [member for member in self._members if member.name.startswith(prefix)]

    def _inject_faults(self, round_count: int, end_time: float) -> None:
        """Faults overlap. Two of three wait for new versions first, so that they also hit a running job."""
        disks = [ReplicaDisk(member.data_directory) for member in self._coordinators]

        def get_latest_version() -> int:
            return max(disk.find_held_version(is_stopped=False)[0] for disk in disks)

        threads = []
        while time.monotonic() < end_time and (version := get_latest_version()) < round_count:
            expected_version = min(version + self._random.choice((0, 2, 4)), round_count)
            wait_end_time = time.monotonic() + _MAX_PROGRESS_WAIT_SECONDS
            while get_latest_version() < expected_version and time.monotonic() < wait_end_time:
                time.sleep(0.05)
            time.sleep(self._random.uniform(0, 1))
            action, group = self._random.choice(_ACTIONS), self._random.choice(_GROUPS)
            epoch = max(disk.read_record()["epoch"] for disk in disks)
            for member in self._choose_members(group, epoch):
                arguments = (member, self._limit_action(member, action), group, self._random.uniform(0.2, 4))
                member.is_faulted = True
                threads.append(threading.Thread(target=self._inject_fault, args=arguments))
                threads[-1].start()
        for thread in threads:
            thread.join()

    def _choose_members(self, group: str, epoch: int) -> list[Member]:
        if group == "leader":
            members = [self._coordinators[epoch % len(self._coordinators)]]
        elif group == "all" or group.endswith("s"):
            members = self._list_members("" if group == "all" else group[:-1])
        else:
            members = [self._random.choice(self._list_members(group))]
        return [member for member in self._random.sample(members, len(members)) if not member.is_faulted]

    def _limit_action(self, member: Member, action: str) -> str:
        """Keep the damaged coordinators a minority, as the fault model requires. Mark a new one."""
        if member not in self._coordinators or action not in ("wipe", "roll_back"):
            return action
        for other, url in zip(self._coordinators, self._requester.coordinator_urls, strict=True):
            if other.is_damaged and not other.is_faulted:
                other.is_damaged = self._requester.send_request("GET", url + "/readyz")[0] != 200
        damaged_count = sum(other.is_damaged or other is member for other in self._coordinators)
        if damaged_count > len(self._coordinators) // 2:
            return "kill"
        member.is_damaged = True
        return action

    def _inject_fault(self, member: Member, action: str, group: str, duration_seconds: float) -> None:
        self._recorder.write_record("fault", action=action, group=group, member=member.name)
        if action == "pause":
            member.send_signal(signal.SIGSTOP)
            time.sleep(duration_seconds)
            member.send_signal(signal.SIGCONT)
        else:
            member.kill_process()
            time.sleep(duration_seconds / 2 + 0.5)
            if action == "kill":
                member.save_snapshot()
            else:
                record_damage(member.name, member.data_directory, self._recorder.directory)
                member.damage_disk(is_rolled_back=action == "roll_back")
            member.start_process()
        member.is_faulted = False
