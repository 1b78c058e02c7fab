"""The revocations that a coordinator or a key holder applies: those of its record, and its peers'.

A replica's record can be outdated or empty, so it asks its peers before it admits a request.
"""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Collection

from aiohttp import web

from fedlap.protocol.encoding import Message
from fedlap.protocol.errors import FedlapError, UnavailableError, UnconfirmedRevocationsError
from fedlap.protocol.log import Log, LogLoader, LogReference, LogSet
from fedlap.replication.service import ReplicationService
from fedlap.replication.terms import RETRY_AFTER_SECONDS
from fedlap.runtime.config import PeerConfig
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_all, run_until_first_exit
from fedlap.security.roles import USER_ROLES, Role
from fedlap.security.tokens import Identity
from fedlap.transport.server import create_response, read_message

PEER_REVOCATIONS_PATH = "/node/v1/revocations"  # POST RevocationQuery -> RevocationList

_MAX_AGE_SECONDS = 1.0
"""A request is admitted by a poll that began at most this long before it."""
_PEER_TIMEOUT_SECONDS = 1.0
_FIRST_TIMEOUT_SECONDS = 3.0
"""A process that starts is busy, and has no connections yet."""
_ANNOUNCEMENT_TIMEOUT_SECONDS = 2.0
_LOAD_TIMEOUT_SECONDS = 2.0
_RETRY_SECONDS = 1.0
_START_POLL_SECONDS = 0.01

logger = logging.getLogger(__name__)


class RevocationQuery(Message, frozen=True):
    known_tag: str = ""
    committed_entry: str | None = None
    """From the leader. It applies at once, whereas its record may wait for blobs."""


class RevocationList(Message, frozen=True):
    is_recovered: bool
    """The entries include those of a record that the replica may vote with."""
    tag: str
    """Changes with the entries."""
    entries: frozenset[str] | None = None
    """None if `tag` is the query's."""
    is_complete: bool = True
    """False while a restored record awaits the aggregators' entries."""


class ReplicaRevocations:
    """Users and `confirmed_roles` are admitted only with the list of a majority. Other nodes get the best
    that is known, because replicas must recover while there is no majority."""

    def __init__(
        self,
        node: NodeContext,
        replication: ReplicationService,
        read_blob: Callable[[str], Awaitable[bytes]],
        decode_reference: Callable[[bytes | None], LogReference[str]],
        confirmed_roles: Collection[Role] = (),
        is_complete: Callable[[bytes | None], bool] = lambda payload: True,
    ) -> None:
        self._node = node
        self._peers = node.config.other_coordinators
        self._replication = replication
        self._loader = LogLoader(read_blob)
        self._decode_reference = decode_reference
        self._confirmed_roles = {*confirmed_roles, *USER_ROLES}
        self._is_payload_complete = is_complete
        self._is_complete = self._has_complete_peer = False
        self._log: Log[str] = Log()
        self._recorded = LogSet()
        self._announced: set[str] = set()
        self._tag = secrets.token_hex(8)
        self._peer_lists: dict[str, RevocationList] = {}
        self._attempted_payload: bytes | None = None
        self._has_read_disk = False
        self._is_loaded = False
        """`_log` is that of `_attempted_payload`."""
        self._polled_at = self._confirmed_at = self._requested_at = float("-inf")
        self._changed = ChangeSignal()
        self.routes = [
            web.post(PEER_REVOCATIONS_PATH, self._answer_query, roles=[node.config.role], is_deferrable=False)
        ]
        node.verifier.set_revocations(self, self._admit_request)

    def __contains__(self, entry: object) -> bool:
        if entry in self._recorded or entry in self._announced:
            return True
        return any(entry in (item.entries or ()) for item in self._peer_lists.values())

    async def run(self) -> None:
        await run_until_first_exit(self._follow_records(), self._poll_on_request())

    async def announce_entry(self, entry: str) -> None:
        """Return once this replica and every peer apply the committed `entry`, or must poll for it."""
        self._add_entry(entry)
        expiry_time = time.monotonic() + _MAX_AGE_SECONDS
        replies = await asyncio.gather(
            *(self._query_peer(peer, _ANNOUNCEMENT_TIMEOUT_SECONDS, entry) for peer in self._peers)
        )
        if None in replies:
            await asyncio.sleep(expiry_time - time.monotonic())

    async def _admit_request(self, identity: Identity) -> None:
        """Return once the list suffices for the role of `identity`. Raise UnavailableError otherwise."""
        start_time, role = time.monotonic() - _MAX_AGE_SECONDS, identity.role
        is_node = role not in self._confirmed_roles
        if is_node and self._has_record() and self._polled_at > float("-inf"):
            return
        await self._wait_for_record()
        # A leader polls too, because it may have been paused and deposed.
        if self._polled_at < start_time:
            self._requested_at = max(self._requested_at, start_time)
            self._changed.notify()
            await self._changed.wait_until(lambda: self._polled_at >= start_time)
        if is_node:
            return
        if not (self._has_record() or self._peer_lists or self._is_recovered()):
            raise self._create_error("it is recovering without a readable record, and no peer answers")
        if self._confirmed_at < start_time and not await self._confirm_leadership():
            own_state = "" if self._is_recovered() else "it is recovering, and "
            raise self._create_error(
                f"{own_state}no majority of recovered replicas answers", UnconfirmedRevocationsError
            )
        is_complete = self._has_complete_peer or (self._is_complete and self._is_recovered())
        # The aggregators bring the missing entries.
        if not is_complete and role != "aggregator":
            raise self._create_error(
                "the restored cluster awaits its aggregators", UnconfirmedRevocationsError
            )

    async def _confirm_leadership(self) -> bool:
        """This has no timeout, so slow links refuse no command. A leader without a majority resigns."""
        if not (self._is_loaded and self._replication.get_status().role == "leader"):
            return False
        try:
            await (await self._replication.acquire_leadership()).confirm()
        except FedlapError:
            return False
        return True

    def _create_error(
        self, cause: str, error_type: type[UnavailableError] = UnavailableError
    ) -> UnavailableError:
        return error_type(
            f"{self._node.config.node_id} cannot know which tokens are revoked: {cause}", RETRY_AFTER_SECONDS
        )

    def _has_record(self) -> bool:
        return self._is_loaded and bool(self._attempted_payload)

    def _is_recovered(self) -> bool:
        return self._is_loaded and self._replication.get_status().role != "recovering"

    def _add_entry(self, entry: str) -> None:
        if entry not in self._recorded:
            self._announced.add(entry)
            self._node.verifier.machines.record_entries([entry])
            self._tag = secrets.token_hex(8)

    async def _wait_for_record(self) -> None:
        def is_attempted() -> bool:
            return self._has_read_disk and self._attempted_payload is self._replication.get_payload()

        if (
            not await self._changed.wait_until(is_attempted, _LOAD_TIMEOUT_SECONDS)
            and not self._has_read_disk
        ):
            raise self._create_error("it is reading its record")

    async def _follow_records(self) -> None:
        replication = self._replication
        while replication.get_payload() is None and not replication.is_loaded:
            await asyncio.sleep(_START_POLL_SECONDS)
        while True:
            payload = replication.get_payload()
            try:
                log = await self._loader.load_log(self._decode_reference(payload), str)
            except (FedlapError, OSError) as error:
                logger.warning("reading the revocations failed and is retried: %s", error)
                self._is_loaded = False
            else:
                if log != self._log:
                    self._log, self._tag = log, secrets.token_hex(8)
                    self._recorded.follow_log(log)
                    self._node.verifier.machines.record_entries(log)
                self._is_loaded, self._is_complete = True, self._is_payload_complete(payload)
            self._attempted_payload, self._has_read_disk = payload, True
            self._changed.notify()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if self._is_loaded else _RETRY_SECONDS):
                    await replication.wait_for_other_payload(payload)

    async def _poll_on_request(self) -> None:
        while True:
            await self._changed.wait_until(lambda: self._requested_at > self._polled_at)
            await self._poll_peers()

    async def _poll_peers(self) -> None:
        """Any recovered majority has every committed revocation, so requests wait for no further reply."""
        start_time, is_first = time.monotonic(), self._polled_at == float("-inf")
        has_complete_peer = False
        missing_count = (len(self._peers) + 1) // 2 + 1 - self._is_recovered()

        def publish_result() -> None:
            self._polled_at = start_time
            if missing_count <= 0:
                self._confirmed_at, self._has_complete_peer = start_time, has_complete_peer
            self._changed.notify()

        async def count_reply(peer: PeerConfig) -> None:
            nonlocal missing_count, has_complete_peer
            reply = await self._query_peer(
                peer, _FIRST_TIMEOUT_SECONDS if is_first else _PEER_TIMEOUT_SECONDS
            )
            if reply is not None and reply.is_recovered:
                has_complete_peer |= reply.is_complete
                missing_count -= 1
                if missing_count == 0:
                    publish_result()

        await run_all(*map(count_reply, self._peers))
        publish_result()

    async def _query_peer(
        self, peer: PeerConfig, timeout_seconds: float, entry: str | None = None
    ) -> RevocationList | None:
        known = self._peer_lists.get(peer.node_id)
        try:
            reply = await self._node.http.request_json(
                "POST",
                peer.url + PEER_REVOCATIONS_PATH,
                RevocationQuery(known.tag if known else "", entry),
                RevocationList,
                timeout_seconds=timeout_seconds,
            )
        except FedlapError:
            return None
        if entry is None and self._is_recovered() and not reply.is_recovered:
            # A peer that cannot recover may hold the record of another cluster.
            self._peer_lists.pop(peer.node_id, None)
        elif reply.entries is not None:
            self._peer_lists[peer.node_id] = reply
            self._node.verifier.machines.record_entries(reply.entries)
        return reply

    async def _answer_query(self, request: web.Request) -> web.Response:
        query = await read_message(request, RevocationQuery)
        if query.committed_entry is not None:
            self._add_entry(query.committed_entry)
            return create_response(RevocationList(False, self._tag))
        await self._wait_for_record()
        entries = None if query.known_tag == self._tag else frozenset(self._log).union(self._announced)
        return create_response(RevocationList(self._is_recovered(), self._tag, entries, self._is_complete))
