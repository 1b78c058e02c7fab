"""The runner's use of the operator API: submit the job, find the leader and follow the job to its end."""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, Mapping

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from fedlap.operations.cluster.diagnosis import ClusterReport, diagnose_cluster
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.errors import FedlapError, NotFoundError, UnavailableError
from fedlap.protocol.operator_messages import (
    NODE_STATUS_PATH,
    CoordinatorStatus,
    JobStatus,
    JobSubmission,
    RoundSummary,
)
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation.history import EvaluationPublished
from fedlap.simulation.history_files import HistoryWriter
from fedlap.simulation.results import JobSubmitted, RoundSummarised
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario import JOB_ID
from fedlap.simulation.scenario.plan import RunPlan, ServerPlan, ServerRole

_POLL_SECONDS, _SLOW_POLL_SECONDS = 0.5, 5.0
_START_TIMEOUT_SECONDS = 120.0
REMOTE_START_TIMEOUT_SECONDS = 1800.0


class JobMonitor:
    def __init__(self, operators: Mapping[ServerRole, OperatorClient], plan: RunPlan) -> None:
        """`operators` has the clients of the coordinators and of the key holders."""
        self._operators, self._operator, self._plan = operators, operators["coordinator"], plan
        self._summaries: dict[tuple[str, int], RoundSummary] = {}
        self._start_timeout_seconds = (
            REMOTE_START_TIMEOUT_SECONDS if plan.host_addresses else _START_TIMEOUT_SECONDS
        )

    async def find_leader(self, role: ServerRole, aggregator_count: int = 0) -> str:
        """Wait for a leader of `role` that sees `aggregator_count` live aggregators. Return its id."""

        async def poll_node(url: str) -> str:
            while True:
                with contextlib.suppress(UnavailableError):
                    status = await self._operators[role].http.request_json(
                        "GET", url + NODE_STATUS_PATH, reply_type=CoordinatorStatus, timeout_seconds=3.0
                    )
                    live_count = sum(aggregator.is_live for aggregator in status.aggregators)
                    if status.replica.role == "leader" and live_count >= aggregator_count:
                        return status.replica.node_id
                await asyncio.sleep(0.1)

        try:
            async with asyncio.timeout(self._start_timeout_seconds):
                return await run_until_first_exit(*map(poll_node, self._plan.list_urls(role)))
        except TimeoutError:
            raise UnavailableError(
                f"no leading {role} with {aggregator_count} aggregators "
                f"within {self._start_timeout_seconds:g} s"
            ) from None

    async def diagnose_cluster(self) -> ClusterReport:
        return diagnose_cluster(await self._operator.get_node_statuses())

    async def read_start_time(self, server: ServerPlan) -> float | None:
        """Return when the server's process started, or None unless it is ready."""
        http, timeout = self._operators.get(server.role, self._operator).http, aiohttp.ClientTimeout(3.0)
        try:
            async with http.request("GET", f"{server.url}/metrics", timeout=timeout) as response:
                families = text_string_to_metric_families(await response.text())
        except UnavailableError:
            return None
        values = {sample.name: sample.value for family in families for sample in family.samples}
        return values["process_start_time_seconds"] if values["fedlap_ready"] else None

    async def wait_for_cluster(self) -> None:
        await self.find_leader("coordinator", self._plan.scenario.cluster.aggregators)
        await self.find_leader("key_holder")

    async def submit_job(self, run: RunDirectory, job_id: str) -> None:
        submission = JobSubmission(
            job_id, spec := self._plan.scenario.create_job_spec(job_id), self._plan.model
        )
        if spec.kind == "evaluation":
            submission = JobSubmission(job_id, spec)
        await self._operator.submit_job(submission, run.initial_blob_directory.joinpath)

    async def run_other_job(self, run: RunDirectory, job_id: str, writer: HistoryWriter) -> None:
        """Submit an entry of other_jobs, also through an outage, and record its rounds until it ends."""
        writer.write_record(JobSubmitted(time.time(), job_id))
        is_submitted = False
        while True:
            with contextlib.suppress(UnavailableError):
                if not is_submitted:
                    await self.submit_job(run, job_id)
                    is_submitted = True
                self.record_summaries(status := await self._operator.get_job(job_id), writer)
                if result := status.quality.comparison:
                    figures = result.client_count, result.difference, result.improved_share
                    writer.write_record(EvaluationPublished(time.time(), job_id, *figures))
                if status.phase == "finished":
                    return
            await asyncio.sleep(min(self._plan.train_seconds / 2, _SLOW_POLL_SECONDS))

    def record_summaries(self, status: JobStatus, writer: HistoryWriter) -> None:
        for summary in status.history:
            # The times of a commit's last steps arrive later.
            if self._summaries.get((status.job_id, summary.round)) != summary:
                self._summaries[status.job_id, summary.round] = summary
                writer.write_record(RoundSummarised(time.time(), summary, status.job_id))

    async def follow_job(self, is_urgent: bool) -> AsyncGenerator[JobStatus]:
        """Yield the job's status until it has finished. Raise FedlapError if it pauses or stalls.

        Unless `is_urgent`, a running job is polled rarely, because many hosts would load the leader.
        """
        version, reason = -1, "the job was not submitted"
        deadline = time.monotonic() + self._start_timeout_seconds
        while time.monotonic() < deadline:
            try:
                status = await self._operator.get_job(JOB_ID)
            except (UnavailableError, NotFoundError) as error:
                reason = str(error)
            else:
                yield status
                reason = status.reason
                if status.phase == "finished":
                    return
                if status.phase in ("paused", "cancelled"):
                    raise FedlapError(f"the job is {status.phase}: {reason}")
                if status.latest_version > version:
                    version = status.latest_version
                    deadline = time.monotonic() + self._compute_stall_timeout()
            await asyncio.sleep(_POLL_SECONDS if is_urgent or version < 0 else _SLOW_POLL_SECONDS)
        raise FedlapError(f"the job stalled at version {version}: {reason}")

    def _compute_stall_timeout(self) -> float:
        scenario, fleet = self._plan.scenario, self._plan.scenario.fleet
        sequential_round = 1 + fleet.transfer_ratio * (1 + 1 / fleet.uplink_factor)
        longest_fault_seconds = max((fault.duration_seconds for fault in scenario.faults), default=0.0)
        stall_rounds = 3 * sequential_round + fleet.offline_rounds
        # Real-training phones load their model after the submission, and may share few cores.
        slack_seconds = 60 if scenario.is_synthetic else 300
        return slack_seconds + longest_fault_seconds + stall_rounds * self._plan.train_seconds
