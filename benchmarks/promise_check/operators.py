"""Operators that send job commands to every coordinator, whether it leads or not, and never retry."""

import asyncio
import contextlib
import json
import random
import re
import secrets
import threading
import time
from collections.abc import AsyncIterator
from pathlib import Path

from benchmarks.promise_check.events import ENDED_PHASES, CommandEnded, write_event
from benchmarks.promise_check.http_requests import Requester, record_errors
from fedlap.operations.cluster.provisioning import ProfileIssuer
from fedlap.protocol.operator_messages import JOBS_PATH

SUBMISSION_FILE_NAME = "submission.json"
_ACTION_WEIGHTS = {"get": 60, "resume": 35, "pause": 2, "cancel": 0.5}
_THREADS_PER_COORDINATOR = 3
_MAX_OPEN_JOBS = 2
_NEW_JOB_SHARE = 0.3
# Longer than any pause of a node, so that a deposed leader finds requests when it continues.
_TIMEOUT_SECONDS = 30.0


class Operator:
    def __init__(self, cluster_directory: Path, record_directory: Path) -> None:
        self.has_submitted = threading.Event()
        self._requester = Requester(cluster_directory / "operator.toml")
        self._issuer = ProfileIssuer(cluster_directory)
        self._record_directory = record_directory
        self._jobs: list[dict] = []
        self._submission_path = cluster_directory / SUBMISSION_FILE_NAME

    @contextlib.asynccontextmanager
    async def send_random_commands(self) -> AsyncIterator[None]:
        is_stopped = threading.Event()
        threads = [
            threading.Thread(target=self._send_until_stopped, args=(url, is_stopped))
            for url in self._requester.coordinator_urls * _THREADS_PER_COORDINATOR
        ]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            for thread in threads:
                await asyncio.to_thread(thread.join)

    def send_command(
        self, url: str, action: str, job_id: str, body: dict | None = None, connection=None
    ) -> int:
        subject = secrets.token_hex(8)
        headers = {"Authorization": f"Bearer {self._issuer.create_profile('operator', subject, 3600).token}"}
        path = {"get": f"/{job_id}", "submit": ""}.get(action, f"/{job_id}/{action}?command_id={subject}")
        start_time = time.time()
        status, data = self._requester.send_request(
            "GET" if action == "get" else "POST",
            url + JOBS_PATH + path,
            body and json.dumps(body),
            headers,
            connection=connection,
        )
        reply = json.loads(data) if status else {}
        if status == 200:
            outcome = {
                "phase": reply["phase"],
                "version": reply["latest_version"],
                "digest": reply["manifest_digests"][-1],
            }
        elif status == 404 and action != "submit":
            outcome = {"phase": "absent"}
        elif status == 409 and (match := re.search(r"it is (\w+)$", reply["message"])):
            outcome = {"phase": match[1]}
        else:
            outcome = {"message": reply.get("message", "")}
        if body and "origin" in body:
            outcome["origin_id"] = body["origin"]["job_id"]
        event = CommandEnded(time.time(), start_time, subject, url, action, job_id, status, **outcome)
        write_event(self._record_directory, event)
        return status

    def _send_until_stopped(self, url: str, is_stopped: threading.Event) -> None:
        with record_errors(self._record_directory):
            while not is_stopped.is_set():
                # The handshake comes first, so that the request can wait in the socket of a paused node.
                with contextlib.closing(
                    self._requester.create_connection(url, _TIMEOUT_SECONDS)
                ) as connection:
                    with contextlib.suppress(OSError):
                        connection.connect()
                    if not is_stopped.wait(random.uniform(0, 1.5)) and connection.sock:
                        self._send_random_command(url, connection)
                status, data = self._requester.send_request("GET", url + JOBS_PATH)
                if status == 200:
                    self._jobs = json.loads(data)["jobs"]

    def _create_submission(self, origin: dict) -> dict:
        """Continue `origin`, even if it still runs or another job has continued it, or else start anew."""
        body, job_id = json.loads(self._submission_path.read_bytes()), f"job-{secrets.token_hex(4)}"
        if random.random() < _NEW_JOB_SHARE:
            return body | {"job_id": job_id}
        reference = {"job_id": origin["job_id"], "version": random.randint(0, origin["latest_version"])}
        return {"job_id": job_id, "spec": body["spec"] | {"privacy_epsilon": None}, "origin": reference}

    def _send_random_command(self, url: str, connection) -> None:
        if not (jobs := self._jobs):
            return
        open_jobs = [job for job in jobs if job["phase"] not in ENDED_PHASES]
        if len(open_jobs) < _MAX_OPEN_JOBS and random.random() < 0.3:
            body = self._create_submission(random.choice(jobs))
            if self.send_command(url, "submit", body["job_id"], body, connection) == 200:
                self.has_submitted.set()
            return
        job = open_jobs[0] if open_jobs and random.random() < 0.8 else random.choice(jobs)
        (action,) = random.choices(list(_ACTION_WEIGHTS), list(_ACTION_WEIGHTS.values()))
        if (action, job) != ("cancel", jobs[0]):  # Every run finishes at least its first job.
            self.send_command(url, action, job["job_id"], connection=connection)
