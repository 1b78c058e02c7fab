"""Runs one `fedlap node` process, and records which versions its disk lacks until when."""

import base64
import contextlib
import json
import os
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from benchmarks.promise_check.formats import hash_bytes
from benchmarks.promise_check.records import Recorder

_POLL_SECONDS = 0.002
_HEARTBEAT_SIZE_BYTES = 64


class ReplicaDisk:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._intact_digests: set[str] = set()

    def read_record(self) -> dict:
        try:
            return json.loads((self._directory / "record.json").read_bytes())
        except (FileNotFoundError, ValueError):
            return {"epoch": 0, "blobs": [], "payload": None}

    def find_held_version(self, is_stopped: bool) -> tuple[int, str]:
        """Return the highest (version, digest) that the record names and whose history is intact.

        Master copies are checked only on a stopped node, because a running one deletes superseded ones.
        """
        payload = self.read_record()["payload"]
        jobs = json.loads(base64.b64decode(payload)).get("jobs") if payload else None
        held = (-1, "")
        for version, digest in enumerate(jobs[0]["manifest_digests"] if jobs else ()):
            if digest not in self._intact_digests:
                if not self._is_intact(digest):
                    break
                manifest = json.loads((self._directory / "blobs" / digest).read_bytes())
                change = manifest["change"]
                blobs = [change["patch"], change["contributors"]] if change else manifest["blocks"]
                if is_stopped and change and change["master"] in jobs[0]["masters"].values():
                    blobs.append(change["master"])
                if not all(map(self._is_intact, blobs)):
                    break
                self._intact_digests.add(digest)
            held = (version, digest)
        return held

    def get_record_identity(self) -> tuple[int, int] | None:
        with contextlib.suppress(FileNotFoundError):
            status = (self._directory / "record.json").stat()
            return status.st_ino, status.st_mtime_ns
        return None

    def is_writing(self) -> bool:
        """Return whether a record is being written, or a blob has appeared since the last record."""
        with contextlib.suppress(FileNotFoundError):
            record_time_ns = (self._directory / "record.json").stat().st_mtime_ns
            if (self._directory / ".record.json.tmp").exists():
                return True
            if (self._directory / "blobs").stat().st_mtime_ns > record_time_ns:
                with os.scandir(self._directory / "blobs") as entries:
                    referenced = set(self.read_record()["blobs"])
                    return any(
                        entry.name not in referenced and entry.stat().st_mtime_ns > record_time_ns
                        for entry in entries
                    )
        return False

    def _is_intact(self, digest: str) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return hash_bytes((self._directory / "blobs" / digest).read_bytes()) == digest
        return False


def run_server(node_directory: Path, record_directory: Path) -> None:
    settings = tomllib.loads((node_directory / "node.toml").read_text())
    recorder = Recorder(record_directory, settings["node_id"])
    disk = ReplicaDisk(node_directory / settings.get("data_path", "data"))
    is_replica = settings["role"] == "coordinator"
    if is_replica:
        _record_start(recorder, disk)
    node = subprocess.Popen([sys.executable, "-m", "fedlap", "node", node_directory])
    if is_replica:
        _watch_disk(recorder, disk, node)
    recorder.write_record("failure", detail=f"the node exited with status {node.wait()}")


def record_damage(name: str, data_directory: Path, record_directory: Path) -> None:
    version, _ = ReplicaDisk(data_directory).find_held_version(is_stopped=True)
    Recorder(record_directory, name).write_record("damage", version=version)


def _get_heartbeat_path(recorder: Recorder) -> Path:
    return recorder.directory / f"{recorder.source}.heartbeat"


def _record_start(recorder: Recorder, disk: ReplicaDisk) -> None:
    """Record the disk as the last crash left it, and the state that the watcher saw just before it."""
    path = _get_heartbeat_path(recorder)
    if path.exists() and path.stat().st_size:
        crashed_at, version, was_writing = json.loads(path.read_bytes())
        recorder.write_record(
            "crash", crashed_at=crashed_at, version=version, was_writing=was_writing or disk.is_writing()
        )
    until = time.time()
    version, digest = disk.find_held_version(is_stopped=True)
    recorder.write_record("disk", version=version, digest=digest, until=until)


def _watch_disk(recorder: Recorder, disk: ReplicaDisk, node: subprocess.Popen) -> None:
    """Each "disk" record proves that the disk held nothing above `version` at the time `until`."""
    heartbeat = os.open(_get_heartbeat_path(recorder), os.O_WRONLY | os.O_CREAT)
    identity, held, until, was_writing = (), None, 0.0, False
    while node.poll() is None:
        now = time.time()
        if (new_identity := disk.get_record_identity()) != identity:
            identity, new_held, was_writing = new_identity, disk.find_held_version(is_stopped=False), False
            if held is not None and new_held != held:
                recorder.write_record("disk", version=held[0], digest=held[1], until=until)
            held = new_held
        until, was_writing = now, was_writing or disk.is_writing()
        os.pwrite(heartbeat, json.dumps([now, held[0], was_writing]).encode().ljust(_HEARTBEAT_SIZE_BYTES), 0)
        time.sleep(_POLL_SECONDS)
