"""The key-holder process: a replica that sums masks and answers when it is elected."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path
from types import NoneType
from typing import Any

import numpy as np
from aiohttp import web
from msgspec.structs import replace
from prometheus_client import Counter, Gauge

from fedlap.codec.warm_up import compile_kernels
from fedlap.key_holder.callers import current_caller
from fedlap.key_holder.leader import KeyHolderLeader
from fedlap.key_holder.revocations import KeyHolderRevocations, Revocations
from fedlap.key_holder.state import KeyHolderState, decode_state
from fedlap.key_holder.stray_envelopes import adopt_envelope_batches
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol import ledger_messages as ledger_api
from fedlap.protocol.accountability import (
    AUDIT_LOG_PATH,
    AUDIT_MERGE_PATH,
    AUDIT_PAGE_PATH,
    AuditLogPage,
    AuditPageRequest,
)
from fedlap.protocol.errors import FedlapError, InvalidInputError, UnavailableError
from fedlap.protocol.issuer_messages import COUNTS_PATH, IssuerCounts
from fedlap.protocol.log import Log
from fedlap.protocol.operator_messages import (
    NODE_STATUS_PATH,
    CoordinatorStatus,
    Resignation,
)
from fedlap.protocol.revocation_messages import COPY_PATH, RETURN_PATH, REVOCATIONS_PATH, Chunk, SavedCopy
from fedlap.replication.blobs import ReplicaBlobs
from fedlap.replication.leadership import Leadership, LeadershipLostError
from fedlap.replication.service import ReplicationService
from fedlap.replication.shared_settings import SharedSettings
from fedlap.replication.terms import RETRY_AFTER_SECONDS, Terms
from fedlap.runtime.config import load_node_config
from fedlap.runtime.link_probe import create_sample_route
from fedlap.runtime.node import NodeContext, open_node
from fedlap.runtime.retry import Backoff
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.runtime.server import serve_routes
from fedlap.runtime.stop_hold import StopHolds
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.security.roles import USER_ROLES, Role
from fedlap.security.signed_revocations import verify_chunk
from fedlap.security.signing_keys import encode_raw_public_key, load_signing_key
from fedlap.transport.server import create_response, get_identity, parse_index, read_message

_MAX_REQUEST_SIZE_BYTES = 64 * 2**20
_MAX_LOAD_RETRY_SECONDS = 10.0
# Equally starved key holders must not replace each other after every few rounds.
_MIN_HANDOVER_INTERVAL_SECONDS = 3600.0

logger = logging.getLogger(__name__)

_Method = Callable[[KeyHolderLeader, Any], Awaitable[object]]
ENDPOINTS: dict[str, tuple[type, _Method, Collection[Role]]] = {
    api.POLICY_PATH: (NoneType, KeyHolderLeader.get_policy, ["coordinator"]),
    api.COSTS_PATH: (api.CostRequest, KeyHolderLeader.get_costs, ["coordinator"]),
    api.KEY_PATH: (api.KeyRequest, KeyHolderLeader.create_key, ["coordinator"]),
    api.REGISTRATION_PATH: (api.JobRegistration, KeyHolderLeader.register_job, ["coordinator"]),
    api.END_PATH: (api.EndRequest, KeyHolderLeader.end_jobs, ["coordinator", "operator"]),
    api.KEY_LIST_PATH: (api.KeyListRequest, KeyHolderLeader.list_keys, ["coordinator", "operator"]),
    api.RECORDED_RELEASE_PATH: (api.RoundReference, KeyHolderLeader.get_recorded_release, ["coordinator"]),
    api.RELEASE_PATH: (api.ReleaseRequest, KeyHolderLeader.release_round, ["coordinator"]),
    api.MASK_SUM_PATH: (api.MaskSumRequest, KeyHolderLeader.read_mask_sum, ["coordinator"]),
    api.CHECK_PATH: (api.CheckRequest, KeyHolderLeader.check_updates, ["aggregator"]),
    api.ENROLLED_COUNT_PATH: (api.EnrolledCount, KeyHolderLeader.record_enrolled_count, ["operator"]),
    COUNTS_PATH: (IssuerCounts, KeyHolderLeader.record_issuer_counts, ["issuer"]),
    ledger_api.COVERAGE_PATH: (
        ledger_api.CoverageRequest,
        KeyHolderLeader.check_coverage,
        ["coordinator", "operator"],
    ),
    ledger_api.JOB_RECORDS_PATH: (NoneType, KeyHolderLeader.list_jobs, ["coordinator"]),
    ledger_api.CHARGES_PATH: (ledger_api.ChargeChunk, KeyHolderLeader.stage_charges, ["operator"]),
    ledger_api.MERGE_PATH: (ledger_api.MergeRequest, KeyHolderLeader.merge_entries, ["operator"]),
    AUDIT_PAGE_PATH: (AuditPageRequest, KeyHolderLeader.get_audit_page, ["coordinator"]),
    AUDIT_MERGE_PATH: (AuditLogPage, KeyHolderLeader.merge_audit_page, ["operator"]),
}


async def run_key_holder(directory: Path, stop_requested: asyncio.Event | None = None) -> None:
    """Run until cancelled, or after `stop_requested` until the rounds that were due are committed."""
    async with open_node(directory) as node:
        await asyncio.to_thread(compile_kernels)
        key_holder = KeyHolder(node)
        await run_until_first_exit(
            key_holder.run(), key_holder.wait_for_stop(stop_requested or asyncio.Event())
        )


class KeyHolder:
    def __init__(self, node: NodeContext) -> None:
        if (policy := node.config.key_holder_policy) is None:
            raise InvalidInputError(f"the node.toml of {node.config.node_id} has no key_holder_policy")
        identity_keys = tuple(map(encode_raw_public_key, node.credentials.identity_public_keys))
        self._node = node
        self._policy = api.PolicyReply(
            policy, identity_keys, operator_holds_keys=node.config.operator_holds_keys is not False
        )
        self._replication = ReplicationService(node)
        self._blobs = ReplicaBlobs(self._replication)
        self._revocations = Revocations(self._blobs)
        self._receiver = RevocationReceiver(
            node, is_recovering=lambda: self._replication.get_status().role == "recovering"
        )
        self._owner: KeyHolderRevocations | None = None
        self._terms: Terms[KeyHolderLeader] = Terms(self._replication, node.config)
        self._state = KeyHolderState()
        self._load_error: str | None = None
        self._load_backoff = Backoff(max_seconds=_MAX_LOAD_RETRY_SECONDS)
        self._handover_time = -math.inf
        self._stop_holds = StopHolds()
        self._verdicts = Counter(
            "fedlap_key_holder_verdicts", "Checked updates by verdict.", ["verdict"], registry=node.metrics
        )
        Gauge("fedlap_key_holder_jobs", "Jobs whose key is held.", registry=node.metrics).set_function(
            lambda: len(self._state.jobs)
        )
        Gauge(
            "fedlap_key_holder_released_round", "Highest unmasked round of those jobs.", registry=node.metrics
        ).set_function(lambda: max((job.released_round for job in self._state.jobs.values()), default=0))
        Gauge(
            "fedlap_key_holder_backlog_seconds", "Estimated time for the queued masks.", registry=node.metrics
        ).set_function(lambda: leader.rounds.pool.backlog_seconds if (leader := self._terms.leader) else 0.0)

    async def run(self) -> None:
        await self._receiver.store.load_files()
        await asyncio.to_thread(adopt_envelope_batches, self._replication.blobs)
        routes = [
            *self._replication.routes,
            *self._receiver.routes,
            web.post(REVOCATIONS_PATH, self._add_revocation, roles=["operator", "issuer"]),
            web.post(COPY_PATH, self._record_copy, roles=["coordinator"]),
            web.post(RETURN_PATH, self._merge_revocations, roles=["coordinator"]),
            *(self._create_route(path, *endpoint) for path, endpoint in ENDPOINTS.items()),
            web.get(AUDIT_LOG_PATH, self._get_audit_log, roles=USER_ROLES),
            web.get(
                NODE_STATUS_PATH,
                self._get_node_status,
                roles=[*USER_ROLES, "coordinator", "aggregator"],
                has_health_fallback=True,
            ),
            create_sample_route(),
            self._stop_holds.route,
        ]
        async with serve_routes(
            self._node, routes, lambda: self._replication.get_status().role != "recovering"
        ):
            await self._replication.run(
                self._terms.run(self._lead),
                self._follow_records(),
                self._receiver.run_replica(lambda: self._replication.is_loaded, self._load_revocations),
                self._stop_holds.run(),
            )

    async def wait_for_stop(self, stop_requested: asyncio.Event) -> None:
        await stop_requested.wait()
        await self._stop_holds.wait_for_release()

    async def _lead(self, leadership: Leadership) -> None:
        identity_key = load_signing_key(self._node.credentials.identity_private_key)
        leader = KeyHolderLeader(
            leadership,
            self._blobs,
            self._node.config.thread_count,
            self._node.verifier,
            self._revocations,
            identity_key,
            self._policy,
            self._load_enrolments,
            lambda: leadership.followers.get_confirmed_time(len(self._node.config.coordinators) // 2),
            leadership.terms if len(self._node.config.coordinators) > 1 else (),
        )

        async def apply_settings(settings: SharedSettings) -> None:
            if (policy := settings.key_holder_policy) and policy != leader.store.state.policy:
                await leader.record_policy(policy)

        await self._load_state(leader, leadership)
        quorum = self._replication.settings
        if leader.store.state.policy != self._policy.policy:
            await quorum.apply_majority(apply_settings)
        log = await self._revocations.load_log(leader.store.state.revocation_log)
        self._owner = KeyHolderRevocations(
            self._receiver, log, leadership, leader.record_revocations, leader.wait_for_changes
        )
        await self._owner.add_entries(())  # The list must apply to the first envelope.
        self._terms.set_leader(leader)
        await run_until_first_exit(
            leader.run(),
            self._owner.run(),
            quorum.follow_majority(apply_settings),
            self._hand_over_if_starved(leader, leadership),
            leadership.wait_until_lost(),
        )

    async def _load_state(self, leader: KeyHolderLeader, leadership: Leadership) -> None:
        """Repeated failures delay the resignation, because the next term would probably fail too."""
        try:
            await leader.store.start_term()
        except LeadershipLostError:
            raise
        except FedlapError as error:
            self._load_error = str(error)
            await run_until_first_exit(self._load_backoff.sleep(), leadership.wait_until_lost())
            raise
        self._load_error = None
        self._load_backoff.reset()

    def _get_load_error(self) -> str | None:
        if self._replication.get_leader_url() not in (None, self._node.config.url):
            self._load_error = None
        return self._load_error

    def _require_leader(self) -> KeyHolderLeader:
        if error := self._get_load_error():
            message = f"{self._node.config.node_id} cannot load its state: {error}"
            raise UnavailableError(message, RETRY_AFTER_SECONDS)
        return self._terms.require_leader()

    async def _hand_over_if_starved(self, leader: KeyHolderLeader, leadership: Leadership) -> None:
        if not self._node.config.other_coordinators:
            await leadership.wait_until_lost()
            return
        await asyncio.sleep(max(self._handover_time + _MIN_HANDOVER_INTERVAL_SECONDS - time.monotonic(), 0))
        shortage = await leader.processor_watch.wait_for_shortage()
        self._handover_time = time.monotonic()
        await leadership.resign(Resignation("processor_starved", shortage))

    async def _load_revocations(self) -> Log[str] | None:
        payload = self._replication.get_payload()
        return await self._revocations.load_log(decode_state(payload).revocation_log) if payload else None

    def _require_owner(self) -> KeyHolderRevocations:
        self._require_leader()
        assert self._owner is not None
        return self._owner

    async def _add_revocation(self, request: web.Request) -> web.Response:
        return await self._require_owner().handle_revocation(request)

    async def _record_copy(self, request: web.Request) -> web.Response:
        message = await read_message(request, SavedCopy, _MAX_REQUEST_SIZE_BYTES)
        self._require_owner().record_copy(message.chunk_ids)
        return create_response()

    async def _merge_revocations(self, request: web.Request) -> web.Response:
        chunk = await asyncio.to_thread(
            verify_chunk, await read_message(request, Chunk, _MAX_REQUEST_SIZE_BYTES)
        )
        await self._require_owner().merge_chunk(chunk, get_identity(request).subject)
        return create_response()

    async def _get_audit_log(self, request: web.Request) -> web.Response:
        start = parse_index("start", request.query.get("start", "0"))
        return create_response(await self._require_leader().store.read_audit_page(start))

    def _load_enrolments(self) -> api.EnrolledCount:
        config = load_node_config(self._node.config.directory)
        return api.EnrolledCount(
            config.enrolled_count or 0, config.credentials_summary or api.CredentialSummary()
        )

    async def _follow_records(self) -> None:
        while True:
            payload = self._replication.get_payload()
            self._state = decode_state(payload)
            try:
                await self._revocations.load_log(self._state.revocation_log)
                await self._revocations.load_audit_log(self._state.audit_log)
            except FedlapError as error:
                logger.warning("the revocations will be read again with the next record: %s", error)
            await self._replication.wait_for_other_payload(payload)

    def _create_route(
        self, path: str, message_type: type, method: _Method, roles: Collection[Role]
    ) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.Response:
            message: object = await read_message(request, message_type, _MAX_REQUEST_SIZE_BYTES)
            current_caller.set(get_identity(request))
            # A caller that disconnects must not cancel a write, which would end the term.
            task = asyncio.ensure_future(method(self._require_leader(), message))
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
            reply = await asyncio.shield(task)
            if isinstance(reply, np.ndarray):
                return web.Response(body=reply.data.cast("B"))
            if isinstance(message, api.ReleaseRequest) and isinstance(reply, api.Release):
                is_requested = api.compute_terms_digest(reply.contributions) == message.selection.terms_digest
                return create_response(None if is_requested else reply)
            for result in filter(None, reply.results) if isinstance(reply, api.CheckReply) else ():
                self._verdicts.labels(result.verdict).inc()
            return create_response(reply)

        return web.post(path, handle_request, roles=roles)

    async def _get_node_status(self, request: web.Request) -> web.Response:
        replica = replace(
            self._replication.get_status(),
            sites=self._node.config.replica_sites,
            load_error=self._get_load_error(),
            processor_shortage=leader.processor_watch.find_shortage()
            if (leader := self._terms.leader)
            else None,
        )
        return create_response(CoordinatorStatus(replica=replica))
