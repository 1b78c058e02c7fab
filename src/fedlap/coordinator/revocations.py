"""The cluster's revocation list, which the aggregators get too, and from which a restore recovers it."""

import asyncio
from collections.abc import Mapping

from msgspec.structs import replace

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.scheduling.planner import compute_stall_timeout
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.accountability import Actor
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.log import Log
from fedlap.protocol.revocation_messages import Lease
from fedlap.runtime.audit_log import SERVICE_ACTOR
from fedlap.runtime.revocations.owner import RevocationOwner, compute_lease_seconds
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.runtime.tasks import run_all
from fedlap.security.machines import parse_machine_id
from fedlap.security.manifest_signatures import list_fingerprints
from fedlap.security.signed_revocations import VerifiedChunk
from fedlap.security.signed_urls import compute_key_digest
from fedlap.security.tokens import read_unverified_claims

# Aggregators register every second.
_REGISTRATION_SECONDS = 2.0
_POLL_SECONDS = 0.5


class ClusterRevocations(RevocationOwner):
    def __init__(self, receiver: RevocationReceiver, pool: AggregatorPool, store: StateStore) -> None:
        super().__init__(receiver, store.state.revocations, store.confirm_state)
        self._pool = pool
        self._store = store
        self._collected_ids: set[str] = set()
        self._own_id = parse_machine_id(read_unverified_claims(self._node.credentials.token).jti)

    async def run(self) -> None:
        await run_all(super().run(), self._follow_registrations())

    async def collect_lost_entries(self) -> None:
        """After a restore, only the aggregators know the revocations that are newer than the backup."""

        def add_fingerprints(state: ServiceState) -> ServiceState:
            fingerprints = {*state.authority_fingerprints, *self._list_fingerprints()}
            return replace(state, authority_fingerprints=tuple(sorted(fingerprints)))

        await self._store.update_state(add_fingerprints)
        if (awaited_ids := self._store.state.awaited_aggregator_ids) is None:
            return

        def have_all_answered() -> bool:
            node_ids = {*awaited_ids, *(item.node_id for item in self._pool.registry.list_addresses())}
            return bool(self._collected_ids) and node_ids <= self._collected_ids

        await asyncio.sleep(_REGISTRATION_SECONDS)
        while not have_all_answered():
            await asyncio.sleep(_POLL_SECONDS)
        await self._store.update_state(lambda state: replace(state, awaited_aggregator_ids=None))

    async def _follow_registrations(self) -> None:
        while True:
            await self._pool.registry.changed.wait_for_change()
            self._answered.notify()

    async def _commit_log(self, log: Log[str], actor: Actor | None) -> None:
        await self._store.update_state(lambda state: replace(state, revocations=log), actor or SERVICE_ACTOR)

    def _validate_entry(self, entry: str) -> None:
        super()._validate_entry(entry)
        kind, _, value = entry.partition(":")
        machine_id = None if kind in ("subject", "device") else parse_machine_id(value)
        if machine_id and self._own_id and machine_id.authority_id != self._own_id.authority_id:
            raise InvalidInputError(
                f"{entry} is not revoked, because this cluster's ids have the authority "
                f"{self._own_id.authority_id}. For a key holder or a grant, use `fedlap key-holder revoke`"
            )

    def _list_urls(self) -> Mapping[str, str | None]:
        urls = {address.node_id: address.url for address in self._pool.registry.list_addresses()}
        return {**dict.fromkeys(self._store.state.aggregator_urls), **super()._list_urls(), **urls}

    def _find_url(self, node_id: str) -> str | None:
        address = self._pool.registry.get_address(node_id)
        return address.url if address else super()._find_url(node_id)

    def _create_lease(self, node_id: str, start_time: float) -> Lease:
        seconds = compute_lease_seconds(0.0 if node_id in self._replica_urls else self._pool.timeout_seconds)
        state = self._store.state
        return Lease(start_time, seconds, state.awaited_aggregator_ids is None, compute_key_digest(state.cdn))

    def _get_max_lease_seconds(self, node_id: str) -> float:
        return compute_lease_seconds(
            0.0 if node_id in self._replica_urls else compute_stall_timeout(float("inf"))
        )

    def _may_return_chunk(self, chunk: VerifiedChunk, node_id: str) -> bool:
        fingerprints = {*self._store.state.authority_fingerprints, *self._list_fingerprints()}
        is_collected = self._is_collecting_from(node_id) and chunk.is_endorsed_by(fingerprints)
        return is_collected or super()._may_return_chunk(chunk, node_id)

    def _list_fingerprints(self) -> list[str]:
        credentials = self._node.credentials
        return list_fingerprints(credentials.authority_certificates + credentials.retired_certificates)

    def _is_collecting_from(self, node_id: str) -> bool:
        """Return whether a restore awaits the chunks of `node_id`."""
        state = self._store.state
        is_open = state.awaited_aggregator_ids is not None or node_id in state.unread_list_aggregator_ids
        return is_open or self._is_uncollected(node_id)

    def _is_uncollected(self, node_id: str) -> bool:
        """Return whether `node_id` is an aggregator that has not answered since a restore."""
        node_ids = self._store.state.collected_aggregator_ids
        return node_ids is not None and node_id not in (*node_ids, *self._replica_urls)

    async def _record_collection(self, node_id: str, has_unread_files: bool) -> None:
        """A restore does not wait for an unreadable file, but its collection stays open for that node."""

        def update_ids(state: ServiceState) -> ServiceState:
            if (node_ids := state.collected_aggregator_ids) is not None:
                state = replace(state, collected_aggregator_ids=tuple(sorted({*node_ids, node_id})))
            other_ids = tuple(item for item in state.unread_list_aggregator_ids if item != node_id)
            return replace(state, unread_list_aggregator_ids=(*other_ids, node_id) if is_open else other_ids)

        if node_id not in self._replica_urls:
            is_open = has_unread_files and self._is_collecting_from(node_id)
            was_open = node_id in self._store.state.unread_list_aggregator_ids
            if is_open != was_open or self._is_uncollected(node_id):
                await self._store.update_state(update_ids)
            self._collected_ids.add(node_id)
