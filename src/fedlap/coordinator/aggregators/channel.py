"""The leader's one channel to each aggregator: view and announcement out, status and client reports in."""

import asyncio
import contextlib
import dataclasses
import itertools
import time

import aiohttp
from msgspec.structs import replace

from fedlap.coordinator.aggregators.address_notices import send_address_notices
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.job_supervisor import JobSupervisor
from fedlap.coordinator.links.verdict import is_aggregator_lost
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.announcements import Announcement
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.errors import FedlapError, FencedError, UnavailableError
from fedlap.protocol.node_messages import EXCHANGE_PATH, ClusterView, ExchangeReply, ExchangeRequest, JobView
from fedlap.runtime.node import NodeContext
from fedlap.runtime.retry import AdaptiveTimeout

_IDLE_INTERVAL_SECONDS = 0.25
# The interval while clients await a decision.
_DECISION_INTERVAL_SECONDS = 0.02
# A busy aggregator may be silent for this long even if rounds are short.
_MIN_TIMEOUT_SECONDS = 2.0
# Uninvited check-ins per second, class and aggregator. Each costs a TLS handshake.
_IDLE_RATE_RANGE = (1.0, 100.0)


@dataclasses.dataclass
class _Session:
    """What one incarnation of an aggregator has acknowledged."""

    view: ClusterView | None = None
    announcement_number: int = 0
    invited_ids: dict[str, tuple[str, ...]] = dataclasses.field(default_factory=dict)
    has_reported: bool = False
    """The job has its reports, with a former leader's invitations, which an announcement would replace."""
    has_failed: bool = False
    idle_count: int = 0


class AggregatorChannels:
    def __init__(
        self,
        node: NodeContext,
        pool: AggregatorPool,
        store: StateStore,
        supervisor: JobSupervisor,
    ) -> None:
        self._node = node
        self._pool = pool
        self._store = store
        self._supervisor = supervisor
        self._sessions: dict[str, _Session] = {}
        self._request_numbers = itertools.count(1)
        self._is_announcing = False
        self._announcement_number = 0
        self._announced: tuple[object, tuple[AggregatorAddress, ...]] = None, ()

    @property
    def idle_client_count(self) -> int:
        """The uninvited clients that are due to check in again."""
        return sum(self._sessions[node_id].idle_count for node_id in self._pool.live)

    async def run(self) -> None:
        registry, tasks = self._pool.registry, dict[str, asyncio.Task[None]]()
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(self._record_aggregators())
            task_group.create_task(send_address_notices(self._node, self._pool))
            while True:
                for node_id in (address.node_id for address in registry.list_addresses()):
                    if node_id not in tasks or tasks[node_id].done():
                        tasks[node_id] = task_group.create_task(self._serve_aggregator(node_id))
                await registry.changed.wait_for_change(_IDLE_INTERVAL_SECONDS)

    async def start_announcements(self) -> None:
        """Call this once the current job is loaded: an announcement without it would release its clients.

        An incomplete list of aggregators would make clients send updates again, and a seal omit updates.
        """

        def has_all_reports() -> bool:
            sessions = (self._sessions.get(item.node_id) for item in self._pool.list_health())
            return all(session and (session.has_reported or session.has_failed) for session in sessions)

        if not self._is_announcing:
            end_time = time.monotonic() + self._pool.timeout_seconds / 4
            while self._supervisor.runner and not has_all_reports() and time.monotonic() < end_time:
                await asyncio.sleep(_DECISION_INTERVAL_SECONDS / 2)
            self._is_announcing = True
            self._pool.changed.notify()

    async def _record_aggregators(self) -> None:
        """Keep the aggregators in the replicated state, so that every later leader misses a dead one."""
        registry, store = self._pool.registry, self._store

        def add_aggregators(state: ServiceState) -> ServiceState:
            urls = {address.node_id: address.url for address in registry.list_addresses()}
            return replace(state, aggregator_urls=state.aggregator_urls | urls)

        while True:
            await store.update_state(add_aggregators)
            await registry.changed.wait_until(lambda: add_aggregators(store.state) != store.state)

    async def _serve_aggregator(self, node_id: str) -> None:
        pool, failure_count, slow_timeout = self._pool, 0, AdaptiveTimeout()
        self._sessions[node_id] = _Session()
        while address := pool.registry.get_address(node_id):
            start_time = time.monotonic()
            timeout_seconds = max(pool.timeout_seconds, _MIN_TIMEOUT_SECONDS) / (2 if failure_count else 1)
            timeout_seconds = max(timeout_seconds, pool.latencies.compute_min_timeout(node_id))
            try:
                wait_seconds = await self._exchange_messages(
                    address, slow_timeout.get_seconds(timeout_seconds), timeout_seconds
                )
            except FedlapError as error:
                failure_count += 1
                pool.latencies.record_failure(node_id)
                await self._record_refusal(node_id, error)
                is_timeout = isinstance(error.__cause__, TimeoutError)
                has_other_answered = pool.answered_at > start_time
                # If it accepts connections and no other is faster, the message may need more time.
                is_connected = not isinstance(error.__cause__, aiohttp.ConnectionTimeoutError)
                is_slow = is_timeout and is_connected and not has_other_answered
                slow_timeout.record_duration(time.monotonic() - start_time if is_slow else 0.0)
                if is_aggregator_lost(failure_count, is_timeout, has_other_answered):
                    pool.drop_aggregator(node_id, error)
                    self._sessions[node_id] = _Session(has_failed=True)
                    await asyncio.sleep(_IDLE_INTERVAL_SECONDS)
            except Exception as error:
                # Announcements and reports pass through the runner.
                self._supervisor.interrupt_runner(error)
                await asyncio.sleep(_IDLE_INTERVAL_SECONDS)
            else:
                # A longer duration may be a pause of this process.
                pool.latencies.record_reply(node_id, min(time.monotonic() - start_time, timeout_seconds))
                if address.site != self._node.config.site:
                    pool.latencies.record_round_trip(address.site, time.monotonic() - start_time)
                failure_count, slow_timeout = 0, AdaptiveTimeout()
                pool.other_history_ids.discard(node_id)
                await pool.changed.wait_for_change(wait_seconds)
        pool.latencies.record_failure(node_id)
        pool.drop_aggregator(node_id, "its registration has expired, or its token is revoked")

    async def _record_refusal(self, node_id: str, error: FedlapError) -> None:
        """Aggregators follow only committed takeovers, which a majority knows unless disks were swapped."""
        if not isinstance(error, FencedError):
            self._pool.other_history_ids.discard(node_id)
            return
        with contextlib.suppress(UnavailableError):
            await self._store.confirm_state()
            self._pool.other_history_ids.add(node_id)

    async def _exchange_messages(
        self, address: AggregatorAddress, timeout_seconds: float, connect_timeout_seconds: float
    ) -> float:
        """Return the time until the next exchange is due."""
        pool, session, runner = self._pool, self._sessions[address.node_id], self._supervisor.runner
        view = self._create_view()
        job_id = next(iter(view.jobs), None)
        # Between two jobs the view is ahead of the runner.
        is_idle = job_id is None or self._supervisor.has_stopped_job(job_id)
        is_current = is_idle if runner is None else session.has_reported and runner.job_id == job_id
        number = self._update_announcement_number() if self._is_announcing and is_current else 0
        request = ExchangeRequest(
            epoch=self._store.epoch,
            number=next(self._request_numbers),
            lineage_id=self._store.lineage_id,
            view=None if view == session.view else view,
            blobs=(runner.chain.get_manifest_bytes(-1),) if runner and view != session.view else (),
            announcement=None if number in (0, session.announcement_number) else self._create_announcement(),
            is_takeover=not session.has_reported,
            needs_fleet_snapshot=session.view is None,
            invited_ids=session.invited_ids,
            idle_check_ins_per_second=self._compute_idle_rate(),
            cursors=pool.get_cursors(address.node_id),
            merges=pool.assign_merges(address.node_id),
        )
        reply = await self._node.http.request_json(
            "POST",
            address.url + EXCHANGE_PATH,
            request,
            ExchangeReply,
            timeout_seconds=timeout_seconds,
            connect_timeout_seconds=connect_timeout_seconds
            if connect_timeout_seconds < timeout_seconds
            else None,
        )
        known = pool.connected.get(address.node_id)
        if known is not None and known.address.incarnation != reply.status.incarnation:
            pool.drop_aggregator(address.node_id, "it restarted")
            self._sessions[address.node_id] = _Session()
            return 0.0
        pool.record_status(address, reply.status)
        reports = list(itertools.chain(reply.first_contacts, *reply.job_reports.values()))
        pool.outdated_clients.add_clients(reply.outdated_ids)
        pool.outdated_clients.remove_clients(report.client_id for report in reports)
        runner, sample = self._supervisor.runner, pool.get_fleet_sample()
        if reply.fleet_snapshot is not None:
            sample.merge_snapshot(reply.fleet_snapshot, get_time())
        for report in reports if runner is None else ():
            if not sample.is_revoked(report.client_id, report.token_id):
                sample.record_report(report, None, 0, get_time())
        session.view, session.idle_count = view, reply.idle_count
        session.announcement_number = number or session.announcement_number
        session.invited_ids = {}
        if runner is not None:
            job_reports = [*reply.job_reports.get(runner.job_id, ()), *reply.first_contacts]
            session.invited_ids[runner.job_id] = tuple(runner.record_reports(job_reports))
        had_reported, session.has_reported = session.has_reported, runner is not None
        if had_reported != session.has_reported or 0 < number < self._update_announcement_number():
            return 0.0
        if runner is None or runner.job.phase != "running":
            return _IDLE_INTERVAL_SECONDS
        is_awaited = any(not report.is_invited for report in reports)
        return _DECISION_INTERVAL_SECONDS if is_awaited else runner.poll_seconds

    def _create_view(self) -> ClusterView:
        state, jobs = self._store.state, {}
        # An aggregator adopts no view whose job it cannot load.
        if (job := state.get_current_job()) is not None and not self._supervisor.is_unreadable(job.job_id):
            open_rounds = tuple(cohort.round for cohort in job.cohorts)
            jobs[job.job_id] = JobView(
                job.job_id, job.descriptor_digest, job.manifest_digests.reference, open_rounds
            )
        return ClusterView(
            self._store.epoch,
            jobs,
            state.ended_job_ids.reference,
            previous_jobs=self._create_previous_job_views(),
            cdn=state.cdn,
        )

    def _create_previous_job_views(self) -> dict[str, JobView]:
        """Describe the last retained job that ran before the current one. Jobs run in submission order."""
        state = self._store.state
        earlier_jobs = itertools.takewhile(lambda job: job.job_id != state.current_job_id, state.jobs)
        for job in reversed(list(earlier_jobs)):
            if job.has_ended and (job.started_unix_seconds or job.latest_version > 0):
                return {
                    job.job_id: JobView(job.job_id, job.descriptor_digest, job.manifest_digests.reference, ())
                }
        return {}

    def _update_announcement_number(self) -> int:
        """The number increases when the job or the aggregators have changed."""
        runner = self._supervisor.runner
        announced = (
            runner and (runner, runner.change_count, dict(runner.weights)),
            self._pool.list_addresses(),
        )
        if announced != self._announced or not self._announcement_number:
            self._announced, self._announcement_number = announced, self._announcement_number + 1
            self._pool.changed.notify()
        return self._announcement_number

    def _create_announcement(self) -> Announcement:
        runner, config = self._supervisor.runner, self._node.config
        return Announcement(
            position=runner.position if runner else self._store.position,
            jobs={runner.job_id: runner.create_announcement()} if runner else {},
            number=self._announcement_number,
            aggregators=tuple(
                replace(item, url=config.get_public_url(item.node_id, item.url))
                for item in self._announced[1]
            ),
            download_urls=config.download_urls,
        )

    def _compute_idle_rate(self) -> float:
        (lowest, highest), runner = _IDLE_RATE_RANGE, self._supervisor.runner
        rate = runner.scheduler.invitations.idle_check_ins_per_second if runner else None
        if rate is None or runner is None or runner.job.phase != "running":
            return highest
        return min(max(rate / max(len(self._pool.connected), 1), lowest), highest)
