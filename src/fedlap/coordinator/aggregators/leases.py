"""The leader's side of the aggregators' revocation lists: their leases, and what each has acknowledged.

An aggregator admits clients only under a lease, which comes with the current list. So a revocation is in
force once each aggregator has acknowledged it, or has outlived its lease.
"""

import asyncio
import logging
import time
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.scheduling.planner import compute_stall_timeout
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.log import LogReference
from fedlap.protocol.node_messages import ExchangeReply, Lease, SignedRevocations
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.signed_revocations import is_signed_by_cluster, sign_revocations

MIN_LEASE_SECONDS = 10.0
_LEASE_STALL_TIMEOUTS = 2
_RENEWAL_SECONDS = 0.5
# A lease starts up to a renewal and two exchanges before the request that carries it.
_LEASE_MARGIN_SECONDS = 1.0
# Aggregators register every second.
_REGISTRATION_SECONDS = 2.0

logger = logging.getLogger(__name__)


def compute_lease_seconds(stall_timeout_seconds: float) -> float:
    return max(_LEASE_STALL_TIMEOUTS * stall_timeout_seconds, MIN_LEASE_SECONDS) + _LEASE_MARGIN_SECONDS


@dataclass(frozen=True)
class Grant:
    lease: Lease
    end_time: float
    """On the leader's clock, a time by which the lease has ended."""


class LeaseKeeper:
    def __init__(self, node: NodeContext, pool: AggregatorPool, store: StateStore) -> None:
        self._node = node
        self._pool = pool
        self._store = store
        self._reported_times: dict[str, tuple[float, float]] = {}
        """The `local_time` of each aggregator's latest reply, and when that arrived."""
        self._grants: dict[str, Grant] = {}
        self._acknowledged_counts: dict[str, int] = {}
        self._end_times: dict[str, float] = {}
        self._inherited_end_time = time.monotonic() + compute_lease_seconds(
            compute_stall_timeout(float("inf"))
        )
        """A former leader's leases have ended by then."""
        self._signature: tuple[LogReference[str] | None, str | None] = None, None
        self._changed = ChangeSignal()

    async def run(self) -> None:
        """Grant leases from times that precede a confirmation, which a deposed leader cannot get."""
        if (awaited_ids := self._store.state.awaited_aggregator_ids) is not None:
            await self._collect_lost_lists(awaited_ids)
        while True:
            await self._changed.wait_until(
                lambda: self._reported_times.keys() - self._grants.keys(), _RENEWAL_SECONDS
            )
            if reported_times := dict(self._reported_times):
                await self._store.confirm_state()
                seconds = compute_lease_seconds(self._pool.timeout_seconds)
                has_new_ids = reported_times.keys() - self._grants.keys()
                self._grants = {
                    node_id: Grant(Lease(start_time, seconds), received_at + seconds)
                    for node_id, (start_time, received_at) in reported_times.items()
                    if node_id in self._reported_times
                }
                if has_new_ids:
                    self._pool.changed.notify()

    async def wait_until_collected(self) -> None:
        await self._changed.wait_until(lambda: self._store.state.awaited_aggregator_ids is None)

    def get_signature(self) -> str | None:
        reference, key = self._store.state.revocations.reference, self._node.credentials.manifest_key
        if key is not None and reference != self._signature[0]:
            self._signature = reference, sign_revocations(key, reference)
        return self._signature[1]

    def issue_grant(self, node_id: str) -> Grant | None:
        """Return the lease for a request that has the current view."""
        if grant := self._grants.get(node_id):
            self._end_times[node_id] = max(self._get_end_time(node_id), grant.end_time)
        return grant

    async def record_reply(
        self, node_id: str, revocation_count: int, grant: Grant | None, reply: ExchangeReply
    ) -> None:
        """`reply` answers a request with `grant` and the first `revocation_count` revocations."""
        for item in reply.lost_revocations:
            await self._restore_entries(node_id, item)
        await self._record_unread_lists(node_id, reply.has_unread_revocations)
        if grant is not None:
            self._end_times[node_id] = grant.end_time
        self._acknowledged_counts[node_id] = revocation_count
        self._reported_times[node_id] = reply.local_time, time.monotonic()
        self._changed.notify()

    def forget_incarnation(self, node_id: str) -> None:
        self._reported_times.pop(node_id, None)
        self._grants.pop(node_id, None)

    async def wait_for_acknowledgements(self, revocation_count: int) -> None:
        """Return once no aggregator can admit a client without the first `revocation_count` entries."""

        def is_in_force() -> bool:
            return all(
                self._acknowledged_counts.get(node_id, 0) >= revocation_count
                or time.monotonic() >= self._get_end_time(node_id)
                for node_id in self._list_known_ids()
            )

        self._pool.changed.notify()
        while not is_in_force():
            await self._changed.wait_until(is_in_force, _RENEWAL_SECONDS)

    def _list_known_ids(self) -> Iterable[str]:
        """A revoked aggregator is not awaited: clients are no longer sent to it."""
        registry = self._pool.registry
        node_ids = {*self._store.state.aggregator_urls, *self._end_times}
        return sorted(node_id for node_id in node_ids if not registry.is_revoked(node_id))

    def _get_end_time(self, node_id: str) -> float:
        return self._end_times.get(node_id, self._inherited_end_time)

    async def _collect_lost_lists(self, awaited_ids: tuple[str, ...]) -> None:
        """After a restore, only the aggregators know the revocations that are newer than the backup."""

        def have_all_answered() -> bool:
            node_ids = {*awaited_ids, *(item.node_id for item in self._pool.registry.list_addresses())}
            return bool(self._acknowledged_counts) and node_ids <= self._acknowledged_counts.keys()

        await asyncio.sleep(_REGISTRATION_SECONDS)
        # A registration can also end.
        while not have_all_answered():
            await self._changed.wait_until(have_all_answered, _RENEWAL_SECONDS)
        await self._store.update_state(lambda state: replace(state, awaited_aggregator_ids=None))
        self._changed.notify()

    def _is_collecting_from(self, node_id: str) -> bool:
        state = self._store.state
        return state.awaited_aggregator_ids is not None or node_id in state.unread_list_aggregator_ids

    async def _record_unread_lists(self, node_id: str, has_unread_lists: bool) -> None:
        """A restore does not wait for an unreadable list, but its collection stays open for that node."""

        def update_ids(state: ServiceState) -> ServiceState:
            other_ids = tuple(item for item in state.unread_list_aggregator_ids if item != node_id)
            return replace(state, unread_list_aggregator_ids=(*other_ids, node_id) if is_open else other_ids)

        is_open = has_unread_lists and self._is_collecting_from(node_id)
        if is_open != (node_id in self._store.state.unread_list_aggregator_ids):
            await self._store.update_state(update_ids)

    async def _restore_entries(self, node_id: str, item: SignedRevocations) -> None:
        def add_entries(state: ServiceState) -> ServiceState:
            known_entries = set(state.revocations)
            entries = [entry for entry in item.entries if entry not in known_entries]
            return replace(state, revocations=state.revocations.append(*entries))

        authorities = self._node.read_signing_authorities()
        # A retired key may be stolen, so it counts only while a restored cluster collects the lists.
        if self._is_collecting_from(node_id):
            authorities += self._node.credentials.retired_certificates
        if is_signed_by_cluster(item.entries, item.signature, authorities):
            await self._store.update_state(add_entries)
        else:
            logger.warning(
                "%s holds revocations that no current authority of this cluster signed; "
                "review its revocations.json, and repeat them with `fedlap token revoke`",
                node_id,
            )
