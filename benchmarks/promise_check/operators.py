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

from benchmarks.promise_check.events import ENDED_PHASES, BudgetExhausted, CommandEnded, write_event
from benchmarks.promise_check.http_requests import Requester, record_errors
from fedlap.coordinator.scheduling.scheduler import BUDGET_REMEDY
from fedlap.operations.cluster.provisioning import ProfileIssuer
from fedlap.protocol.operator_messages import JOBS_PATH

SUBMISSION_FILE_NAME = "submission.json"
_ACTION_WEIGHTS = {"get": 60, "resume": 35, "pause": 2, "cancel": 0.5}
_THREADS_PER_COORDINATOR = 3
_MAX_OPEN_JOBS = 3
_SUBMISSION_WEIGHTS = {"continuation": 4, "new": 2, "eligible": 2, "evaluation": 2}
_AFTER_JOB_SHARE = 0.15
# Without a budget period, an evaluation has an account of its own.
_EVALUATION_EPSILON = 4
# Longer than any pause of a node, so that a deposed leader finds requests when it continues.
_TIMEOUT_SECONDS = 30.0
# A status also reports spent budgets briefly, while other clients replace those that have spent theirs.
_BUDGET_TIMEOUT_SECONDS = 60.0


def _describe_submission(body: dict) -> dict:
    spec, origin = body["spec"], body.get("origin")
    sources = [f"{origin['job_id']}@{origin['version']}"] if origin else [spec["baseline"], spec["candidate"]]
    return {
        "origin_id": origin["job_id"] if origin else "",
        "spec": spec,
        "sources": tuple(filter(None, sources)),
        "after_job_id": body.get("after_job_id") or "",
    }


class Operator:
    def __init__(self, cluster_directory: Path, record_directory: Path) -> None:
        self.has_submitted = threading.Event()
        self._requester = Requester(cluster_directory / "operator.toml")
        self._issuer = ProfileIssuer(cluster_directory)
        self._record_directory = record_directory
        self._jobs: list[dict] = []
        self._shortage_times: dict[tuple[str, int], float] = {}
        """By job id and version: when the status first reported spent budgets."""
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
        if body:
            outcome |= _describe_submission(body)
        event = CommandEnded(time.time(), start_time, subject, url, action, job_id, status, **outcome)
        write_event(self._record_directory, event)
        if event.has_lost_budget:
            self.send_command(url, "cancel", job_id)
        return status

    def cancel_exhausted_jobs(self, url: str, jobs: list[dict]) -> None:
        """A job with a stated fleet_size may run out of budget. RefusalChecker verifies that each one did."""
        for job in (job for job in jobs if BUDGET_REMEDY in job["reason"]):
            key, now = (job["job_id"], job["latest_version"]), time.time()
            if now > self._shortage_times.setdefault(key, now) + _BUDGET_TIMEOUT_SECONDS:
                write_event(self._record_directory, BudgetExhausted(now, *key))
                self.send_command(url, "cancel", job["job_id"])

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
                    self.cancel_exhausted_jobs(url, self._jobs)

    def _create_submission(self, jobs: list[dict]) -> dict:
        """Continue or evaluate any job, even if it still runs or has been continued, or else start anew."""
        body = json.loads(self._submission_path.read_bytes()) | {"job_id": f"job-{secrets.token_hex(4)}"}
        origin, spec = random.choice([job for job in jobs if job["spec"]["kind"] == "training"]), body["spec"]
        versions = [random.randint(0, origin["latest_version"]) for _ in range(2)]
        if spec["periods"]:
            # Later jobs name later months, so that some have budget left.
            months = {len(jobs) // 3 + random.randrange(3) for _ in range(2)}
            spec["periods"] = sorted(f"{2000 + month // 12}-{month % 12 + 1:02}" for month in months)
        if random.random() < _AFTER_JOB_SHARE:
            body["after_job_id"] = jobs[-1]["job_id"]
        (kind,) = random.choices(list(_SUBMISSION_WEIGHTS), list(_SUBMISSION_WEIGHTS.values()))
        if all(job["spec"]["kind"] == "training" for job in jobs):
            kind = "evaluation"  # Every run has one.
        if kind == "eligible":
            spec |= {"eligibility": {"half": random.randrange(2)}, "fleet_size": spec["fleet_size"] // 2}
        elif kind == "continuation":
            spec["privacy_epsilon"], body["model"] = None, None
            body["origin"] = {"job_id": origin["job_id"], "version": versions[0]}
        elif kind == "evaluation":
            spec["baseline"], spec["candidate"] = (f"{origin['job_id']}@{version}" for version in versions)
            spec |= {"kind": "evaluation", "rounds": 1, "privacy_epsilon": _EVALUATION_EPSILON}
            body["model"] = None
        return body

    def _send_random_command(self, url: str, connection) -> None:
        if not (jobs := self._jobs):
            return
        open_jobs = [job for job in jobs if job["phase"] not in ENDED_PHASES]
        if len(open_jobs) < _MAX_OPEN_JOBS and random.random() < 0.3:
            body = self._create_submission(jobs)
            if self.send_command(url, "submit", body["job_id"], body, connection) == 200:
                self.has_submitted.set()
            return
        job = random.choice(open_jobs if open_jobs and random.random() < 0.8 else jobs)
        (action,) = random.choices(list(_ACTION_WEIGHTS), list(_ACTION_WEIGHTS.values()))
        # Every run finishes at least its first job of each kind.
        if action != "cancel" or job is not next(x for x in jobs if x["spec"]["kind"] == job["spec"]["kind"]):
            self.send_command(url, action, job["job_id"], connection=connection)
