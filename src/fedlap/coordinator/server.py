"""The coordinator process: a replica that also leads when it is elected."""

import asyncio
import functools
import gc
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from fedlap.codec.warm_up import compile_kernels
from fedlap.coordinator.aggregators.registry import AggregatorRegistry
from fedlap.coordinator.api.cdn import create_cdn_route
from fedlap.coordinator.api.deferred_entries import DeferredEntries
from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.api.metrics import LeaderCollector
from fedlap.coordinator.api.operator_api import OperatorApi
from fedlap.coordinator.api.retention import Retention
from fedlap.coordinator.clock import synchronise_clock
from fedlap.coordinator.dashboard.overview import OverviewApi
from fedlap.coordinator.dashboard.page_files import create_page_routes
from fedlap.coordinator.key_holder_monitor import KeyHolderMonitor
from fedlap.coordinator.key_holder_revocations import copy_key_holder_revocations
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.reserve_file import keep_reserve, release_reserve_if_needed
from fedlap.coordinator.state.encoding import decode_awaited_aggregator_ids
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.migration import upgrade_record
from fedlap.coordinator.state.service_state import expire_jobs, list_expired_ids
from fedlap.coordinator.state.store import StateStore
from fedlap.coordinator.upgrade import complete_job_records
from fedlap.protocol.device_messages import CHECK_IN_PATH, AggregatorAddress
from fedlap.protocol.errors import ConflictError, ForbiddenError, NotFoundError, UnavailableError
from fedlap.protocol.log import Log
from fedlap.protocol.node_messages import ENDED_JOB_PATH, REGISTER_PATH, JobView, Registration
from fedlap.protocol.operator_messages import NODE_STATUS_PATH, CoordinatorStatus
from fedlap.replication.service import Leadership, ReplicationService
from fedlap.replication.shared_settings import SharedSettings
from fedlap.replication.terms import RETRY_AFTER_SECONDS, Terms
from fedlap.runtime.link_probe import create_probe_route
from fedlap.runtime.node import NodeContext, open_node
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.runtime.server import serve_routes
from fedlap.runtime.stop_hold import StopHolds
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.security.roles import USER_ROLES
from fedlap.transport.access import HEALTH_ONLY_KEY
from fedlap.transport.middleware import create_error_response
from fedlap.transport.server import create_response, get_identity, read_message

_LOST_INDEX_RETRY_SECONDS = 2.0
_NO_AGGREGATOR_RETRY_SECONDS = 1.0
# Without surplus jobs, a later reply only postpones the limit, so it must not delay the rounds.
_TAKEOVER_QUERY_TIMEOUT_SECONDS = 0.5
_EXPIRY_TIMEOUT_SECONDS = 5.0
_YOUNG_OBJECT_THRESHOLD = 10_000


async def run_coordinator(directory: Path, stop_requested: asyncio.Event | None = None) -> None:
    """Run until cancelled, or after `stop_requested` until the rounds that were due are committed."""
    # A full collection stops the event loop. It skips the imported modules, and is rare even with
    # tens of thousands of invited clients, whose reports all survive the young generations.
    gc.freeze()
    gc.set_threshold(_YOUNG_OBJECT_THRESHOLD)
    async with open_node(directory) as node:
        await asyncio.to_thread(upgrade_record, node.config.data_directory)
        await asyncio.to_thread(release_reserve_if_needed, node.config)
        coordinator = Coordinator(node)
        await run_until_first_exit(
            coordinator.run(), coordinator.wait_for_stop(stop_requested or asyncio.Event())
        )


async def _compile_in_background() -> None:
    """End only if the compilation fails."""
    await asyncio.to_thread(compile_kernels)
    await asyncio.Event().wait()


class Coordinator:
    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._replication = ReplicationService(node, lambda digest: self._blobs.is_published(digest))
        self._registry = AggregatorRegistry(node.verifier.is_revoked)
        self._terms: Terms[Leader] = Terms(self._replication, node.config)
        self._blobs: LocalBlobs = LocalBlobs(self._replication)
        self._space = DiskSpace(node, self._blobs, self._replication.leases)
        self._deferred_entries = DeferredEntries(node, self._space, self._terms.require_leader)
        self._key_holders = KeyHolderMonitor(node.key_holders, node.metrics)
        self._retention = Retention(None)
        self._stop_holds = StopHolds()
        self._revocations = RevocationReceiver(
            node, is_recovering=lambda: self._replication.get_status().role == "recovering"
        )
        node.metrics.register(LeaderCollector(lambda: self._terms.leader))

    async def run(self) -> None:
        await self._revocations.store.load_files()
        operator_api = OperatorApi(
            self._node,
            self._blobs,
            self._space,
            self._deferred_entries,
            self._retention,
            self._terms.require_leader,
        )
        routes = [
            *self._replication.routes,
            *self._revocations.routes,
            *self._space.routes,
            self._deferred_entries.route,
            create_probe_route(self._node),
            self._stop_holds.route,
            *create_page_routes(self._node.config),
            *OverviewApi(self._node, self._terms.require_leader).routes,
            *operator_api.routes,
            create_cdn_route(self._terms.require_leader),
            web.post(CHECK_IN_PATH, self._redirect_check_in),
            web.post(REGISTER_PATH, self._register_aggregator, roles=["aggregator"]),
            web.get(REGISTER_PATH, self._list_registrations),
            web.get(ENDED_JOB_PATH, self._get_ended_job, roles=["aggregator"]),
            web.get(NODE_STATUS_PATH, self._get_node_status, roles=USER_ROLES, has_health_fallback=True),
        ]
        async with serve_routes(
            self._node, routes, lambda: self._replication.get_status().role != "recovering"
        ):
            await self._replication.run(
                self._terms.run(self._lead),
                _compile_in_background(),
                self._blobs.follow_records(self._space.update_lease_reserve),
                self._blobs.rewrite_lost_indexes(),
                self._revocations.run_replica(lambda: self._replication.is_loaded, self._load_revocations),
                copy_key_holder_revocations(self._node),
                keep_reserve(self._node.config.data_directory),
                self._deferred_entries.run(self._replication.get_leader_url),
                self._key_holders.run(),
                self._stop_holds.run(),
                operator_api.run(),
            )

    async def wait_for_stop(self, stop_requested: asyncio.Event) -> None:
        await stop_requested.wait()
        if (leader := self._terms.leader) is not None:
            await run_until_first_exit(leader.wait_for_due_commits(), self._terms.changed.wait_for_change())
        else:
            await self._stop_holds.wait_for_release()

    async def _lead(self, leadership: Leadership) -> None:
        synchronise_clock()
        try:
            state = await self._blobs.codec.decode_state(leadership.payload)
        except NotFoundError:
            # Every peer lacks the index blob too, so an immediate successor would also fail.
            await run_until_first_exit(asyncio.sleep(_LOST_INDEX_RETRY_SECONDS), leadership.wait_until_lost())
            raise
        state = await complete_job_records(state, self._blobs)
        store = StateStore(leadership, self._blobs, state, self._node.verifier.is_revoked)
        quorum, self._retention.job_count = self._replication.settings, None
        apply_settings = functools.partial(self._apply_retention, store)
        if list_expired_ids(state, self._node.config.retained_job_count):
            await quorum.apply_majority(apply_settings)
        elif self._node.config.retained_job_count is not None:
            await quorum.apply_majority(apply_settings, _TAKEOVER_QUERY_TIMEOUT_SECONDS)
        leader = Leader(self._node, leadership, store, self._blobs, self._registry, self._revocations)
        await run_until_first_exit(leader.run(self._terms.set_leader), quorum.follow_majority(apply_settings))

    async def _apply_retention(self, store: StateStore, settings: SharedSettings) -> None:
        """Keep all jobs while the leader and the majority differ, because either may be outdated."""
        own_count = self._node.config.retained_job_count
        job_count = own_count if settings.retained_job_count == own_count else None
        if job_count == self._retention.job_count:
            return
        self._retention.job_count = job_count
        # No submission, which otherwise applies the limit, may succeed on a full disk.
        if list_expired_ids(store.state, job_count) and await self._space.is_any_disk_full(store.state):
            await run_until_first_exit(
                store.update_state(
                    lambda state: expire_jobs(state, job_count, self._retention.list_named_ids())
                ),
                self._end_blocked_term(),
            )

    async def _end_blocked_term(self) -> None:
        """An expiry can wait behind a commit that needs its space. The next term expires jobs first."""
        if self._terms.leader is None:
            await asyncio.Event().wait()
        await asyncio.sleep(_EXPIRY_TIMEOUT_SECONDS)
        while self._retention.list_named_ids():  # The next leader would not know to keep those jobs.
            await asyncio.sleep(_EXPIRY_TIMEOUT_SECONDS)
        raise UnavailableError(f"the expiry of jobs did not end within {_EXPIRY_TIMEOUT_SECONDS:g} s")

    async def _load_revocations(self) -> Log[str] | None:
        payload = self._replication.get_payload()
        return await self._blobs.codec.decode_revocations(payload) if payload else None

    async def _redirect_check_in(self, request: web.Request) -> web.Response:
        """Send the client to an aggregator, in the way in which a follower names the leader."""
        if (address := self._registry.choose_address()) is None:
            raise UnavailableError(
                "no aggregator is running to answer check-ins", _NO_AGGREGATOR_RETRY_SECONDS
            )
        url = self._node.config.get_public_url(address.node_id, address.url)
        response = create_error_response(
            UnavailableError("aggregators answer check-ins", RETRY_AFTER_SECONDS, url)
        )
        # The client would otherwise keep the idle connection, and a whole cohort arrives within a minute.
        response.force_close()
        return response

    async def _register_aggregator(self, request: web.Request) -> web.Response:
        address, identity = await read_message(request, AggregatorAddress), get_identity(request)
        if address.node_id != identity.subject:
            raise ForbiddenError(f"{identity.subject} cannot register as {address.node_id}")
        self._registry.register_aggregator(Registration(address, identity.token_id))
        return create_response()

    async def _list_registrations(self, request: web.Request) -> web.Response:
        return create_response(self._registry.list_registrations())

    async def _get_ended_job(self, request: web.Request) -> web.Response:
        store = self._terms.require_leader().store
        await store.confirm_state()
        job = store.state.get_job(request.match_info["job_id"])
        if not job.has_ended:
            raise ConflictError(f"job {job.job_id} is {job.phase}")
        manifest_digests = job.manifest_digests.reference
        return create_response(
            JobView(job.job_id, job.descriptor_digest, manifest_digests, (), job.is_restored)
        )

    async def _get_node_status(self, request: web.Request) -> web.Response:
        is_detailed = not request[HEALTH_ONLY_KEY]
        key_holders = await self._key_holders.probe_nodes() if is_detailed and self._terms.leader else ()
        awaited_ids = decode_awaited_aggregator_ids(self._replication.get_payload())
        status = CoordinatorStatus(
            replica=replace(self._replication.get_status(), sites=self._node.config.replica_sites),
            key_holders=key_holders,
            grant_refusal=self._node.key_holders.grant_refusal,
            awaited_aggregator_ids=awaited_ids
            and tuple(item for item in awaited_ids if not self._registry.get_address(item)),
        )
        if is_detailed and (leader := self._terms.leader) is not None:
            state, aggregators = leader.store.state, leader.pool.list_health(self._node.config.aggregators)
            status = replace(
                status,
                aggregators=tuple(map(self._key_holders.omit_outdated_problem, aggregators)),
                jobs=tuple(
                    leader.describe_job(job, has_history=False) for job in state.jobs if not job.has_ended
                ),
            )
        return create_response(status)
