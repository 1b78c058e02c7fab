"""The leader's one channel to each aggregator: view and announcement out, status and client reports in."""

import asyncio
import contextlib
import dataclasses
import itertools
import time

import aiohttp
from msgspec.structs import replace

from fedlap.coordinator.aggregators.address_notices import send_address_notices
from fedlap.coordinator.aggregators.announcer import Announcer
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.job_runner import JobRunner
from fedlap.coordinator.job_supervisor import JobSupervisor
from fedlap.coordinator.links.verdict import is_aggregator_lost
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.errors import FedlapError, FencedError, UnavailableError
from fedlap.protocol.node_messages import EXCHANGE_PATH, ClusterView, ExchangeReply, ExchangeRequest
from fedlap.runtime.node import NodeContext
from fedlap.runtime.retry import AdaptiveTimeout

_IDLE_INTERVAL_SECONDS = 0.25
# Besides those for a change. Each costs both ends about a millisecond of CPU time.
_MAX_EXCHANGES_PER_ROUND = 240
# The interval while clients await a decision.
_DECISION_INTERVAL_SECONDS = 0.02
# A busy aggregator may be silent for this long even if rounds are short.
_MIN_TIMEOUT_SECONDS = 2.0
# Check-ins per second, job and aggregator. Each costs a TLS handshake. An unmeasured job gets the most.
_DEMAND_RANGE = (1.0, 100.0)


@dataclasses.dataclass
class _Session:
    """What one incarnation of an aggregator has acknowledged."""

    view: ClusterView | None = None
    announcement_number: int = 0
    invited_ids: dict[str, tuple[str, ...]] = dataclasses.field(default_factory=dict)
    job_numbers: dict[str, int] = dataclasses.field(default_factory=dict)
    """By job, the number of its entry, or 0 before the first.

    A job is added once it has its reports, with a former leader's invitations, which an entry would replace.
    """
    has_failed: bool = False
    idle_count: int = 0


def _compute_interval(runner: JobRunner) -> float:
    period_seconds = runner.scheduler.invitations.period_seconds or 0.0
    return max(runner.poll_seconds, period_seconds / _MAX_EXCHANGES_PER_ROUND)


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
        self._announcer = Announcer(node.config, pool, store, supervisor)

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
        """Wait for the aggregators: with a partial list, clients resend updates and a seal omits some."""

        def has_all_reports() -> bool:
            sessions = (self._sessions.get(item.node_id) for item in self._pool.list_health())
            return all(session and (session.job_numbers or session.has_failed) for session in sessions)

        end_time = time.monotonic() + self._pool.timeout_seconds / 4
        while self._supervisor.runners and not has_all_reports() and time.monotonic() < end_time:
            await asyncio.sleep(_DECISION_INTERVAL_SECONDS / 2)
        self._is_announcing = True
        self._pool.changed.notify()

    async def wait_for_acknowledgements(self) -> None:
        """Wait until every live aggregator has the current announcement, or a later one."""
        number = self._announcer.update_number()
        while any(self._sessions[node_id].announcement_number < number for node_id in self._pool.live):
            await asyncio.sleep(_DECISION_INTERVAL_SECONDS)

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
        pool, session, announcer = self._pool, self._sessions[address.node_id], self._announcer
        view, announcement = announcer.create_view(), None
        job_ids, runners = list(self._supervisor.runners), self._supervisor.list_active_runners()
        if self._is_announcing:
            known_numbers = {key: number for key, number in session.job_numbers.items() if key in view.jobs}
            announcement = announcer.create_announcement(session.announcement_number, known_numbers)
        demand = self._compute_check_in_demand()
        request = ExchangeRequest(
            epoch=self._store.epoch,
            number=next(self._request_numbers),
            lineage_id=self._store.lineage_id,
            view=None if view == session.view else view,
            blobs=announcer.list_new_manifests(view, session.view),
            announcement=announcement,
            is_takeover=any(job_id not in session.job_numbers for job_id in job_ids),
            needs_fleet_snapshot=session.view is None,
            invited_ids=session.invited_ids,
            check_in_demand=demand,
            cursors=pool.get_cursors(address.node_id),
            merges=pool.assign_merges(
                address.node_id, filter(None, (item.incomplete_round for item in runners))
            ),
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
        session.view, session.idle_count = view, reply.idle_count
        session.job_numbers = {job_id: session.job_numbers.get(job_id, 0) for job_id in job_ids}
        if announcement is not None:
            session.announcement_number = announcement.number
            for job_id in announcement.jobs.keys() - reply.unadopted_job_ids:
                session.job_numbers[job_id] = announcement.jobs[job_id].number
        reports = list(itertools.chain(reply.first_contacts, *reply.job_reports.values()))
        session.invited_ids = self._record_reports(reply)
        if request.is_takeover or (
            self._is_announcing and session.announcement_number < announcer.update_number()
        ):
            return 0.0
        if runners and any(not report.is_invited for report in reports):
            return _DECISION_INTERVAL_SECONDS
        return min((*map(_compute_interval, runners), _IDLE_INTERVAL_SECONDS))

    def _record_reports(self, reply: ExchangeReply) -> dict[str, tuple[str, ...]]:
        """Return ExchangeRequest.invited_ids."""
        supervisor, sample, now = self._supervisor, self._pool.get_fleet_sample(), get_time()
        if reply.fleet_snapshot is not None:
            sample.merge_snapshot(reply.fleet_snapshot, now)
        for report in reply.first_contacts:
            if not sample.is_revoked(report.client_id, report.token_id):
                sample.record_report(report, None, 0, now)
        for job_id, reports in reply.job_reports.items():
            # Clients report their last charges after a job has stopped.
            if (runner := supervisor.runners.get(job_id)) and not runner.is_running:
                with supervisor.contain_errors(job_id):
                    runner.record_reports(reports)
        invited_ids = supervisor.allocator.route_reports(reply.job_reports, reply.first_contacts)
        # A snapshot includes the contacts, with their times.
        for contact in reply.contacts if reply.fleet_snapshot is None else ():
            sample.record_contact(contact, get_time())
        return invited_ids

    def _compute_check_in_demand(self) -> dict[str, float]:
        lowest, highest = _DEMAND_RANGE
        aggregator_count, demand = max(len(self._pool.connected), 1), {}
        for runner in self._supervisor.list_active_runners():
            rate = runner.scheduler.invitations.idle_check_ins_per_second
            demand[runner.job_id] = min(max(rate / aggregator_count, lowest), highest) if rate else highest
        return demand
