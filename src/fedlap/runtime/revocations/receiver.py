"""Applies the revocations to a node's requests. Without the owner's lease it admits no client or user."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable, Sequence

from aiohttp import web
from msgspec.structs import replace

from fedlap.protocol import revocation_messages as api
from fedlap.protocol.errors import (
    UNKNOWN_REVOCATIONS_TEXT,
    FedlapError,
    NotFoundError,
    UnavailableError,
    UnconfirmedRevocationsError,
)
from fedlap.runtime.node import NodeContext
from fedlap.runtime.revocations.store import RevocationStore
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_all
from fedlap.security.generations import DEVICE_PREFIX, RETIREMENT_PREFIX, list_lookup_keys
from fedlap.security.roles import NODE_ROLES
from fedlap.security.signed_revocations import split_entries, verify_chunk
from fedlap.security.tokens import Identity
from fedlap.transport.access import EXEMPTION_KEY
from fedlap.transport.server import create_response, get_identity, read_message

DIRECTORY_NAME = "revocations"
# Holding a request slows a client's search through the servers, and a new leader ends it at once.
_HOLD_SECONDS = {"aggregator": 2.0, "coordinator": 0.5, "key_holder": 0.5}
_RETRY_AFTER_SECONDS = 0.25
_START_TIMEOUT_SECONDS = 3.0
_START_POLL_SECONDS = 0.01
_SAVE_TIMEOUT_SECONDS = 1.0
_MAX_CHUNKS_PER_REPLY = 4

logger = logging.getLogger(__name__)


class RevocationReceiver:
    def __init__(
        self,
        node: NodeContext,
        is_ready: Callable[[], bool] = lambda: True,
        is_recovering: Callable[[], bool] = lambda: False,
    ) -> None:
        """The node accepts no lease until it `is_ready`. It must load `store` before it serves."""
        self.node = node
        self._is_ready, self._is_recovering = is_ready, is_recovering
        config, credentials = node.config, node.credentials
        authorities = credentials.authority_certificates + credentials.retired_certificates
        self.store = RevocationStore(
            config.data_directory / DIRECTORY_NAME,
            authorities,
            node.verifier.machines,
            node.verifier.cancel_revoked_requests,
        )
        self._lease = api.Lease(time.monotonic(), -math.inf)
        self._lease_timer: asyncio.TimerHandle | None = None
        self._listed_ids: tuple[str, ...] = ()
        """The chunks of the list that came with the lease. `store` may have others, of any authority."""
        self._missing_source_count = 0 if config.role == "aggregator" else len(config.coordinators) // 2 + 1
        """A replica with an old or empty disk must admit its peers before there is an owner."""
        self._recorded_entries: set[str] = set()
        """They apply until the first lease, and are not passed on: the record may be another cluster's."""
        self._start_deadline = math.inf
        self._changed = ChangeSignal()
        owner_role = "key_holder" if config.role == "key_holder" else "coordinator"
        readers = sorted({owner_role, "coordinator", "operator"})
        self.routes = [
            web.post(api.LIST_PATH, self._handle_update, roles=[owner_role]),
            web.get(api.LIST_PATH, self._send_part, roles=readers, is_deferrable=False),
            web.get(api.CHUNK_PATH, self._send_part, roles=readers, is_deferrable=False),
            web.post(api.DEVICE_ENTRIES_PATH, self._send_device_entries, roles=["issuer"]),
            web.post(api.VIEWER_STATUS_PATH, self._send_viewer_status, roles=["issuer"]),
        ]
        node.verifier.set_revocations(self, self._admit_request)

    def __contains__(self, entry: object) -> bool:
        return entry in self.store or entry in self._recorded_entries

    async def run_replica(
        self,
        is_loaded: Callable[[], bool],
        load_recorded_entries: Callable[[], Awaitable[Sequence[str] | None]],
    ) -> None:
        """Start with the entries of the replica's record, or None if it is empty, and those of its peers."""

        async def add_recorded_entries() -> None:
            recorded_entries = self._recorded_entries
            while not is_loaded():
                await asyncio.sleep(_START_POLL_SECONDS)
            if (entries := await load_recorded_entries()) is not None:
                for part in await asyncio.to_thread(split_entries, entries, 0) if entries else ():
                    recorded_entries.update(list_lookup_keys(part))
                    self.node.verifier.machines.record_entries(part)
                    self.node.verifier.cancel_revoked_requests()
                    await asyncio.sleep(0)
                self.store.record_list()
                self._missing_source_count -= 1

        async def add_peer_entries(url: str) -> None:
            await self.store.fetch_chunks(self.node.http, url, _START_TIMEOUT_SECONDS)
            self._missing_source_count -= 1

        async def read_source(operation: Awaitable[None]) -> None:
            with contextlib.suppress(FedlapError, OSError):
                await operation
            self._changed.notify()

        async def read_sources() -> None:
            peer_reads = (add_peer_entries(peer.url) for peer in self.node.config.other_coordinators)
            await run_all(*map(read_source, (add_recorded_entries(), *peer_reads)))
            self._missing_source_count = 0
            self._changed.notify()

        self._start_deadline = time.monotonic() + _START_TIMEOUT_SECONDS
        await run_all(self.store.save_continuously(), read_sources())

    async def apply_update(self, update: api.ListUpdate) -> api.ListStatus:
        for chunk in update.chunks:
            self.store.add_chunk(await asyncio.to_thread(verify_chunk, chunk))
        if self.store.chunks.keys() >= set(update.chunk_ids):
            self.store.record_list()
            self.store.remove_chunks(update.obsolete_ids)
            # A lease counts from a time that this process reported, so a delayed request extends nothing.
            lease = update.lease
            if lease and self._lease.start_time <= lease.start_time <= time.monotonic() and self._is_ready():
                self._lease, self._listed_ids, self._recorded_entries = lease, update.chunk_ids, set()
                self._schedule_lease_end()
                self._changed.notify()
            if update.chunks:
                await self.store.wait_until_saved(_SAVE_TIMEOUT_SECONDS)
        return self._get_status()

    def _schedule_lease_end(self) -> None:
        if self._lease_timer is not None:
            self._lease_timer.cancel()
        remaining_seconds = self._lease.start_time + self._lease.duration_seconds - time.monotonic()
        self._lease_timer = asyncio.get_running_loop().call_later(remaining_seconds, self._end_lease)

    def _end_lease(self) -> None:
        """From now on the owner confirms revocations that this node has not received."""
        self._lease = replace(self._lease, duration_seconds=-math.inf)  # A timer can fire early.
        problem = self._find_lease_problem(needs_complete_list=False)
        self.node.verifier.cancel_requests(self._needs_lease, lambda _: self._create_lease_error(problem))

    def _get_status(self) -> api.ListStatus:
        store = self.store
        return api.ListStatus(
            time.monotonic(), tuple(store.chunks), bool(store.unread_paths), tuple(store.foreign_chunks)
        )

    async def _handle_update(self, request: web.Request) -> web.Response:
        update = await read_message(request, api.ListUpdate, api.MAX_MESSAGE_SIZE_BYTES)
        request[EXEMPTION_KEY]()  # The chunks may revoke their sender.
        return create_response(await self.apply_update(update))

    async def _send_part(self, request: web.Request) -> web.Response:
        # Replicas that start together would otherwise wait for each other.
        if (identity := get_identity(request)).role != self.node.config.role:
            await self.node.verifier.confirm_identity(identity)
        if (chunk_id := request.match_info.get("chunk_id")) is None:
            return create_response(self._get_status())
        if (chunk := self.store.chunks.get(chunk_id) or self.store.foreign_chunks.get(chunk_id)) is None:
            raise NotFoundError("this node has no such chunk of revocations")
        return create_response(chunk.content)

    async def _send_device_entries(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.DeviceEntryRequest, api.MAX_MESSAGE_SIZE_BYTES)
        held_ids = set(message.chunk_ids)
        chunks, is_key_holder = self.store.chunks, self.node.config.role == "key_holder"
        prefixes = (DEVICE_PREFIX, RETIREMENT_PREFIX, *(["subject:"] if is_key_holder else []))
        if not chunks.keys() >= set(self._listed_ids):
            raise UnavailableError("the list of revocations is changing", _RETRY_AFTER_SECONDS)
        entries = {
            key: tuple(entry for entry in chunks[key].entries if entry.startswith(prefixes))
            for key in [key for key in self._listed_ids if key not in held_ids][:_MAX_CHUNKS_PER_REPLY]
        }
        return create_response(api.DeviceEntries(self._listed_ids, entries, time.time()))

    async def _send_viewer_status(self, request: web.Request) -> web.Response:
        query = await read_message(request, api.ViewerQuery)
        is_revoked = self.node.verifier.is_revoked(Identity("viewer", query.subject, query.token_id))
        return create_response(api.ViewerStatus(is_revoked))

    async def confirm_cdn_key(self, get_key_digest: Callable[[], str]) -> None:
        """Raise UnavailableError unless the node has a lease for the key that it knows."""
        await self._wait_for_lease(
            lambda: (
                self._find_lease_problem(needs_complete_list=True)
                or (
                    None
                    if self._lease.cdn_key_digest in (None, get_key_digest())
                    else "the CDN's key is changing"
                )
            )
        )

    async def _admit_request(self, identity: Identity) -> None:
        """Return once the list suffices for the role of `identity`. Raise UnavailableError otherwise."""
        if not self._needs_lease(identity):
            timeout_seconds = min(self._start_deadline - time.monotonic(), _START_TIMEOUT_SECONDS)
            await self._changed.wait_until(lambda: self._missing_source_count <= 0, timeout_seconds)
            return
        await self._wait_for_lease(lambda: self._find_lease_problem(identity.role != "aggregator"))

    def _needs_lease(self, identity: Identity) -> bool:
        roles = identity.role, self.node.config.role
        return identity.role not in NODE_ROLES or roles == ("aggregator", "coordinator")

    def _find_lease_problem(self, needs_complete_list: bool) -> str | None:
        if time.monotonic() >= self._lease.start_time + self._lease.duration_seconds:
            return f"it {'is recovering, and ' * self._is_recovering()}has no contact with a leader"
        is_sufficient = self._lease.is_complete or not needs_complete_list
        return None if is_sufficient else "the restored cluster awaits its aggregators"

    async def _wait_for_lease(self, find_problem: Callable[[], str | None]) -> None:
        if not await self._changed.wait_until(
            lambda: not find_problem(), _HOLD_SECONDS[self.node.config.role]
        ):
            raise self._create_lease_error(find_problem())

    def _create_lease_error(self, problem: str | None) -> UnavailableError:
        return (UnconfirmedRevocationsError if self.store.has_list else UnavailableError)(
            f"{self.node.config.node_id} {UNKNOWN_REVOCATIONS_TEXT}: {problem}", _RETRY_AFTER_SECONDS
        )
