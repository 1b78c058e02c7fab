"""The leader's one channel to each aggregator: view and announcement out, status and client reports in."""

import asyncio
import contextlib
import dataclasses
import itertools
import time
from collections.abc import Mapping, Sequence

import aiohttp
import msgspec
from msgspec.structs import replace

from fedlap.coordinator.aggregators.address_notices import send_address_notices
from fedlap.coordinator.aggregators.announcer import Announcer
from fedlap.coordinator.aggregators.pacing import (
    DECISION_INTERVAL_SECONDS,
    IDLE_INTERVAL_SECONDS,
    ExchangePacing,
)
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.clock import get_time
from fedlap.coordinator.job_supervisor import JobSupervisor
from fedlap.coordinator.links.verdict import is_aggregator_lost
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.announcements import CheckInBatch, CheckInUpdate, ClientReport
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import FedlapError, FencedError, UnavailableError
from fedlap.protocol.node_messages import (
    EXCHANGE_PATH,
    ClusterView,
    ExchangeReply,
    ExchangeRequest,
    RecordUpdate,
    UploadQuery,
)
from fedlap.runtime.node import NodeContext
from fedlap.runtime.retry import AdaptiveTimeout

# A busy aggregator may be silent for this long even if rounds are short.
_MIN_TIMEOUT_SECONDS = 2.0
# The event loop runs between slices of a batch, each with at most this many reports per job.
_SLICE_REPORT_COUNT = 128
# About 60 reports. A smaller reply does not queue behind the larger ones.
_LARGE_REPLY_BYTES = 2**15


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
        self._pacing = ExchangePacing(pool, supervisor)
        self._reply_lock = asyncio.Lock()
        """After an election all aggregators send large replies at once. Each gets its own loop iterations."""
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
                await registry.changed.wait_for_change(IDLE_INTERVAL_SECONDS)

    async def start_announcements(self) -> None:
        """Wait for the aggregators: with a partial list, clients resend updates and a seal omits some."""

        def has_all_reports() -> bool:
            sessions = (self._sessions.get(item.node_id) for item in self._pool.list_health())
            return all(session and (session.job_numbers or session.has_failed) for session in sessions)

        end_time = time.monotonic() + self._pool.timeout_seconds / 4
        while self._supervisor.runners and not has_all_reports() and time.monotonic() < end_time:
            await asyncio.sleep(DECISION_INTERVAL_SECONDS / 2)
        self._is_announcing = True
        self._pool.changed.notify()

    async def wait_for_acknowledgements(self) -> None:
        """Wait until every live aggregator has the current announcement, or a later one."""
        number = self._announcer.update_number()
        while any(self._sessions[node_id].announcement_number < number for node_id in self._pool.live):
            await asyncio.sleep(DECISION_INTERVAL_SECONDS)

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
                duration_seconds, wait_seconds = await self._exchange_messages(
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
                    await asyncio.sleep(IDLE_INTERVAL_SECONDS)
            else:
                # A longer duration may be a pause of this process.
                pool.latencies.record_reply(node_id, min(duration_seconds, timeout_seconds))
                if address.site != self._node.config.site:
                    pool.latencies.record_round_trip(address.site, duration_seconds)
                failure_count, slow_timeout = 0, AdaptiveTimeout()
                pool.other_history_ids.discard(node_id)
                if wait_seconds:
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
    ) -> tuple[float, float]:
        """Return the time that the aggregator took to answer, and the time until the next exchange."""
        pool, session, announcer = self._pool, self._sessions[address.node_id], self._announcer
        view, job_ids, start_time = announcer.get_view(), list(self._supervisor.runners), time.monotonic()
        request, entry_numbers = self._create_request(address.node_id, view), announcer.get_entry_numbers()
        body = await self._node.http.request_json(
            "POST",
            address.url + EXCHANGE_PATH,
            request,
            msgspec.Raw,
            timeout_seconds=timeout_seconds,
            connect_timeout_seconds=connect_timeout_seconds
            if connect_timeout_seconds < timeout_seconds
            else None,
        )
        duration_seconds = time.monotonic() - start_time
        async with self._reply_lock if len(body) > _LARGE_REPLY_BYTES else contextlib.nullcontext():
            await asyncio.sleep(0)
            reply, known = decode_message(bytes(body), ExchangeReply), pool.connected.get(address.node_id)
            if known is not None and known.address.incarnation != reply.status.incarnation:
                pool.drop_aggregator(address.node_id, "it restarted")
                self._sessions[address.node_id] = _Session()
                return duration_seconds, 0.0
            invited_ids = await self._record_batch(batch := reply.check_ins)
            pool.record_status(address, reply.status)
        session.view, session.idle_count, needs_next = view, batch.idle_count, request.check_ins.is_takeover
        session.job_numbers = {job_id: session.job_numbers.get(job_id, 0) for job_id in job_ids}
        if announcement := request.check_ins.announcement:
            session.announcement_number = announcement.number
            for job_id in announcement.jobs.keys() - batch.unadopted_job_ids:
                session.job_numbers[job_id] = entry_numbers[job_id]
            for job_id in announcement.jobs.keys() & batch.unadopted_job_ids:
                needs_next |= session.job_numbers[job_id] != 0
                session.job_numbers[job_id] = 0
                # The entry that it will adopt is older than these invitations.
                invited_ids.setdefault(job_id, []).extend(session.invited_ids.get(job_id, ()))
        has_new_invitations = any(
            len(ids) > len(session.invited_ids.get(key, ())) * (key in batch.unadopted_job_ids)
            for key, ids in invited_ids.items()
        )
        session.invited_ids = {job_id: tuple(ids) for job_id, ids in invited_ids.items() if ids}
        if needs_next or (self._is_announcing and session.announcement_number < announcer.update_number()):
            return duration_seconds, 0.0
        return duration_seconds, self._pacing.get_interval_seconds(has_new_invitations)

    def _create_request(self, node_id: str, view: ClusterView) -> ExchangeRequest:
        pool, session, announcer, announcement = self._pool, self._sessions[node_id], self._announcer, None
        if self._is_announcing:
            known_numbers = {key: number for key, number in session.job_numbers.items() if key in view.jobs}
            announcement = announcer.create_announcement(session.announcement_number, known_numbers)
        incomplete_rounds = (runner.incomplete_round for runner in self._supervisor.runners.values())
        return ExchangeRequest(
            epoch=self._store.epoch,
            number=next(self._request_numbers),
            lineage_id=self._store.lineage_id,
            record=None
            if view is session.view
            else RecordUpdate(view, announcer.list_new_manifests(view, session.view)),
            uploads=UploadQuery(
                pool.get_cursors(node_id), pool.assign_merges(node_id, filter(None, incomplete_rounds))
            ),
            check_ins=CheckInUpdate(
                announcement=announcement,
                invited_ids=session.invited_ids,
                check_in_demand=self._pacing.get_check_in_demand(),
                is_takeover=not session.job_numbers.keys() >= self._supervisor.runners.keys(),
                needs_fleet_snapshot=session.view is None,
            ),
        )

    async def _record_batch(self, batch: CheckInBatch) -> dict[str, list[str]]:
        """Return CheckInUpdate.invited_ids."""
        invited_ids: dict[str, list[str]] = {}
        if batch.fleet_snapshot is not None:
            self._pool.get_fleet_sample().merge_snapshot(batch.fleet_snapshot, get_time())
        max_count = max(map(len, (batch.first_contacts, *batch.job_reports.values())))
        for start in range(0, max_count, _SLICE_REPORT_COUNT):
            if start:
                await asyncio.sleep(0)
            part = slice(start, start + _SLICE_REPORT_COUNT)
            job_reports = {job_id: reports[part] for job_id, reports in batch.job_reports.items()}
            for job_id, client_ids in self._record_reports(job_reports, batch.first_contacts[part]).items():
                invited_ids.setdefault(job_id, []).extend(client_ids)
        # A snapshot includes the contacts, with their times.
        for contact in batch.contacts if batch.fleet_snapshot is None else ():
            self._pool.get_fleet_sample().record_contact(contact, get_time())
        return invited_ids

    def _record_reports(
        self, job_reports: Mapping[str, Sequence[ClientReport]], first_contacts: Sequence[ClientReport]
    ) -> Mapping[str, Sequence[str]]:
        supervisor, sample, now = self._supervisor, self._pool.get_fleet_sample(), get_time()
        for report in first_contacts:
            if not sample.is_revoked(report.client_id, report.token_id):
                sample.record_report(report, None, 0, now)
        for job_id, reports in job_reports.items():
            # Clients report their last charges after a job has stopped.
            if (runner := supervisor.runners.get(job_id)) and not runner.is_running:
                with supervisor.contain_errors(job_id):
                    runner.record_reports(reports)
        return supervisor.allocator.route_reports(job_reports, first_contacts)
