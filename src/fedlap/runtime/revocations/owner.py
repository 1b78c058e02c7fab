"""The leader's side of the revocation list: its only writer, which sends it to every node with a lease.

An entry is in force once each node has acknowledged a list with it, or has outlived its lease.
"""

import abc
import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field

from aiohttp import web

from fedlap.protocol import revocation_messages as api
from fedlap.protocol.accountability import Actor
from fedlap.protocol.errors import FedlapError, ForbiddenError, InvalidInputError
from fedlap.protocol.log import Log
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.runtime.revocations.store import CHUNK_TIMEOUT_SECONDS, fetch_chunk
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.generations import HASH_PREFIX, list_lookup_keys
from fedlap.security.machines import list_replacement_ids
from fedlap.security.manifest_signatures import list_fingerprints
from fedlap.security.signed_revocations import MAX_CHUNK_LENGTH, VerifiedChunk, sign_chunk, split_entries
from fedlap.security.tokens import Identity, RejectedTokenError, validate_revocation
from fedlap.transport.access import EXEMPTION_KEY
from fedlap.transport.server import create_response, get_identity, read_message

MIN_LEASE_SECONDS = 10.0
_LEASE_STALL_TIMEOUTS = 2
# A lease starts up to two renewals before the request that replaces it.
_LEASE_MARGIN_SECONDS = 1.0
_RENEWAL_SECONDS = 0.5
_CONNECT_TIMEOUT_SECONDS = 4.0
_MAX_REMOVALS_PER_UPDATE = 4
_BATCH_CHARACTER_COUNT = 2**20

logger = logging.getLogger(__name__)


def compute_lease_seconds(stall_timeout_seconds: float = 0.0) -> float:
    return max(_LEASE_STALL_TIMEOUTS * stall_timeout_seconds, MIN_LEASE_SECONDS) + _LEASE_MARGIN_SECONDS


def _select_batch(chunks: Iterable[api.Chunk]) -> tuple[api.Chunk, ...]:
    batch, character_count = [], 0
    for chunk in chunks:
        batch.append(chunk)
        if (character_count := character_count + sum(map(len, chunk.entries))) >= _BATCH_CHARACTER_COUNT:
            break
    return tuple(batch)


@dataclass
class _Session:
    end_time: float
    """On the leader's clock, a time by which every lease of the node has ended."""
    status: api.ListStatus | None = None
    received_at: float = 0.0
    next_lease: tuple[api.Lease, float] | None = None
    """With its `end_time`."""
    next_renewal: int = 0
    """The number of the renewal that created `next_lease`."""
    acknowledged_version: int = 0
    acknowledged_renewal: int = 0
    rejected_ids: set[str] = field(default_factory=set)
    """The chunks that this node may not return."""
    task: asyncio.Task[None] | None = None


class RevocationOwner(abc.ABC):
    """It lasts one term. By default its nodes are the replicas."""

    def __init__(
        self, receiver: RevocationReceiver, log: Log[str], confirm_leadership: Callable[[], Awaitable[None]]
    ) -> None:
        self._confirm_leadership = confirm_leadership
        self._receiver, self._node = receiver, receiver.node
        self._replica_urls = {peer.node_id: peer.url for peer in self._node.config.coordinators}
        self._log = log
        self._chunks: list[VerifiedChunk] = []
        self._version = self._renewal_count = 0
        self._obsolete_ids: set[str] = set()
        self._sessions: dict[str, _Session] = {}
        self._start_time = time.monotonic()
        self._lock = asyncio.Lock()
        self._published, self._answered = ChangeSignal(), ChangeSignal()

    @abc.abstractmethod
    async def _commit_log(self, log: Log[str], actor: Actor | None) -> None: ...

    def _validate_entry(self, entry: str) -> None:
        validate_revocation(entry)

    def _list_urls(self) -> Mapping[str, str | None]:
        """Return every node that may have a lease, with None if its address is unknown."""
        return {**dict.fromkeys(self._sessions), **self._replica_urls}

    def _find_url(self, node_id: str) -> str | None:
        return self._replica_urls.get(node_id)

    def _create_lease(self, node_id: str, start_time: float) -> api.Lease:
        return api.Lease(start_time, compute_lease_seconds())

    def _get_max_lease_seconds(self, node_id: str) -> float:
        return compute_lease_seconds()

    def _may_return_chunk(self, chunk: VerifiedChunk, node_id: str) -> bool:
        """Return whether `node_id` may add `chunk` to the list. A retired authority may be stolen."""
        return chunk.is_endorsed_by(list_fingerprints(self._node.credentials.authority_certificates))

    async def _record_collection(self, node_id: str, has_unread_files: bool) -> None:  # noqa: B027
        """The list has all entries that `node_id` can return now."""

    async def _wait_for_second_copy(self) -> None:  # noqa: B027
        """Raise UnavailableError if the loss of one disk would lose a part of the list."""

    async def run(self) -> None:
        """Grant leases from times that precede a confirmation, which a deposed leader cannot get."""
        recorded_entries = None
        try:
            while True:
                if (entries := self._node.verifier.machines.list_entries()) != recorded_entries:
                    await self.add_entries(recorded_entries := entries)
                for node_id, url in self._list_urls().items():
                    if (session := self._get_session(node_id)).task is not None and session.task.done():
                        session.task.result()
                        session.task = None
                    if url and session.task is None:
                        session.task = asyncio.create_task(self._serve_node(node_id, session))
                reports = [(key, item, item.status, item.received_at) for key, item in self._sessions.items()]
                await self._confirm_leadership()
                self._renewal_count += 1
                for node_id, session, status, received_at in reports:
                    if status is not None and session.status is not None:
                        lease = self._create_lease(node_id, status.local_time)
                        session.next_lease = lease, received_at + lease.duration_seconds
                        session.next_renewal = self._renewal_count
                self._published.notify()
                await self._answered.wait_until(self._has_new_node, _RENEWAL_SECONDS)
        finally:
            tasks = [item.task for item in self._sessions.values() if item.task and item.task.cancel()]
            await asyncio.gather(*tasks, return_exceptions=True)

    async def handle_revocation(self, request: web.Request) -> web.Response:
        message = await read_message(request, api.Revocation, api.MAX_MESSAGE_SIZE_BYTES)
        if not (entries := message.entries + (() if message.entry is None else (message.entry,))):
            raise InvalidInputError("a revocation needs `entry` or `entries`")
        if get_identity(request).role == "issuer" and not all(x.startswith(HASH_PREFIX) for x in entries):
            raise ForbiddenError("an issuer may revoke only devices, by their hashes")
        await asyncio.to_thread(list, map(self._validate_entry, entries))
        await self._confirm_leadership()
        request[EXEMPTION_KEY]()  # The entries may revoke the caller.
        await self.add_entries(entries, get_identity(request))
        remaining_seconds = await self._wait_until_in_force(message.wait_seconds)
        if not message.is_recorded:
            await self._wait_for_second_copy()
        machine_ids = set(list_replacement_ids(entries))
        later_ids = set(map(self._node.verifier.machines.get_latest_id, machine_ids)) - machine_ids
        response = create_response(api.RevocationReply(remaining_seconds, tuple(map(str, sorted(later_ids)))))
        response.set_status(202 if remaining_seconds else 200)
        return response

    async def add_entries(self, entries: Collection[str], caller: Identity | None = None) -> None:
        """Commit and publish `entries`, even if the caller is cancelled."""
        task = asyncio.create_task(self._change_list(entries, caller))
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        await asyncio.shield(task)

    async def merge_chunk(self, chunk: VerifiedChunk, node_id: str) -> None:
        """Commit the entries that a restore or a lost disk has removed from the list."""
        if chunk.chunk_id in self._obsolete_ids:
            return
        if entries := await asyncio.to_thread(self._select_new_entries, chunk.entries):
            if not await asyncio.to_thread(self._may_return_chunk, chunk, node_id):
                raise ForbiddenError(f"no current authority has signed its chunk {chunk.chunk_id}")
            await self.add_entries(entries)

    async def _change_list(self, entries: Collection[str], caller: Identity | None) -> None:
        async with self._lock:
            if not self._version:
                await self._publish_log(self._log, 0)
            if caller and self._node.verifier.is_revoked(caller):
                raise RejectedTokenError(caller, "revoked")
            if entries or self._log.head:
                entries = await asyncio.to_thread(self._select_new_entries, entries)
                await self._append_entries(entries, Actor(*caller) if caller else None)

    async def _append_entries(self, entries: Collection[str], actor: Actor | None) -> None:
        base = self._log
        if (log := await asyncio.to_thread(base.append_packed, entries, MAX_CHUNK_LENGTH)) != self._log:
            await self._commit_log(log, actor)
            await self._publish_log(log, len(base))

    async def _publish_log(self, log: Log[str], unchanged_count: int) -> None:
        chunks = self._chunks[: unchanged_count // MAX_CHUNK_LENGTH]
        key, endorsements = self._node.credentials.manifest_key, self._node.credentials.endorsements
        assert key is not None
        for part in (
            await asyncio.to_thread(split_entries, log, len(chunks) * MAX_CHUNK_LENGTH) if log else ()
        ):
            chunks.append(await asyncio.to_thread(sign_chunk, key, part, endorsements))
            self._receiver.store.add_chunk(chunks[-1])
        self._obsolete_ids.update(chunk.chunk_id for chunk in self._chunks)
        self._log, self._chunks, self._version = log, chunks, self._version + 1
        self._published.notify()

    def _select_new_entries(self, entries: Collection[str]) -> list[str]:
        """The leader's store has the whole list, and perhaps more."""
        listed_entries = set[str]()
        keyed_entries = zip(entries, list_lookup_keys(entries), strict=True)
        if stored_entries := {entry for entry, key in keyed_entries if key in self._receiver.store}:
            for chunk in self._chunks:
                listed_entries |= stored_entries.intersection(chunk.entries)
        return [entry for entry in dict.fromkeys(entries) if entry not in listed_entries]

    def _get_session(self, node_id: str) -> _Session:
        if node_id not in self._sessions:
            self._sessions[node_id] = _Session(self._start_time + self._get_max_lease_seconds(node_id))
        return self._sessions[node_id]

    def _has_new_node(self) -> bool:
        sessions = (self._get_session(node_id) for node_id, url in self._list_urls().items() if url)
        return any(item.task is None or (item.status and not item.next_lease) for item in sessions)

    async def _wait_until_in_force(self, wait_seconds: float | None) -> float:
        """Return the time until the current list is in force, which is 0 unless `wait_seconds` pass first."""
        version = self._version
        # A later lease comes with this list.
        end_times = [(session, session.end_time) for session in map(self._get_session, self._list_urls())]
        return await self._wait_for_sessions(
            end_times, lambda session: session.acknowledged_version >= version, wait_seconds
        )

    async def wait_for_renewal(self, wait_seconds: float) -> float:
        """Like _wait_until_in_force, until only replicas can have a lease from before this call."""
        count = self._renewal_count
        sessions = map(self._get_session, self._list_urls().keys() - self._replica_urls.keys())
        end_times = [
            (item, max(item.end_time, item.next_lease[1] if item.next_lease else 0)) for item in sessions
        ]
        return await self._wait_for_sessions(
            end_times, lambda session: session.acknowledged_renewal > count, wait_seconds
        )

    async def _wait_for_sessions(
        self,
        end_times: Collection[tuple[_Session, float]],
        has_acknowledged: Callable[[_Session], bool],
        wait_seconds: float | None,
    ) -> float:
        timeout_time = time.monotonic() + (math.inf if wait_seconds is None else wait_seconds)
        while True:
            now = time.monotonic()
            end_time = max([now, *(end for item, end in end_times if not has_acknowledged(item))])
            if min(end_time, timeout_time) <= now:
                return end_time - now
            await self._answered.wait_for_change(min(end_time, timeout_time) - now)

    async def _serve_node(self, node_id: str, session: _Session) -> None:
        while url := self._find_url(node_id):
            sent = self._version, session.next_renewal
            try:
                if await self._send_update(node_id, url, session):
                    continue
            except FedlapError:
                session.status = session.next_lease = None
                await asyncio.sleep(_RENEWAL_SECONDS)
                continue
            while sent == (self._version, session.next_renewal):
                await self._published.wait_for_change()

    async def _send_update(self, node_id: str, url: str, session: _Session) -> bool:
        """Return whether the node's chunks need another update."""
        version, chunks = self._version, {chunk.chunk_id: chunk for chunk in self._chunks}
        held_ids = set(session.status.chunk_ids if session.status else chunks)
        lease, end_time = session.next_lease or (None, session.end_time)
        renewal = session.next_renewal
        session.end_time = max(session.end_time, end_time)
        update = api.ListUpdate(
            tuple(chunks),
            lease,
            _select_batch(chunk.content for key, chunk in chunks.items() if key not in held_ids),
            tuple(sorted((held_ids - chunks.keys()) & self._obsolete_ids))[:_MAX_REMOVALS_PER_UPDATE],
        )
        if node_id == self._node.config.node_id:
            status = await self._receiver.apply_update(update)
        else:
            status = await self._node.http.request_json(
                "POST",
                url + api.LIST_PATH,
                update,
                api.ListStatus,
                timeout_seconds=CHUNK_TIMEOUT_SECONDS if update.chunks else MIN_LEASE_SECONDS,
                connect_timeout_seconds=_CONNECT_TIMEOUT_SECONDS,
            )
        session.status, session.received_at = status, time.monotonic()
        if is_current := chunks.keys() <= set(status.chunk_ids):
            session.acknowledged_version = version
            if lease:
                session.end_time, session.acknowledged_renewal = end_time, renewal
        self._answered.notify()
        extra_ids = [key for key in status.chunk_ids if key not in chunks and key not in session.rejected_ids]
        handled_ids = session.rejected_ids | self._obsolete_ids
        extra_ids += [key for key in status.foreign_chunk_ids if key not in handled_ids]
        # One chunk per update, so that a long collection interrupts no lease.
        if chunk_id := next((key for key in extra_ids if key not in self._obsolete_ids), None):
            chunk = self._receiver.store.chunks.get(chunk_id) or await fetch_chunk(
                self._node.http, url, chunk_id
            )
            try:
                await self.merge_chunk(chunk, node_id)
                self._obsolete_ids.add(chunk_id)
            except ForbiddenError as error:
                logger.warning("only %s has some revocations; review and repeat them: %s", node_id, error)
                session.rejected_ids.add(chunk_id)
        else:
            await self._record_collection(node_id, status.has_unread_files)
        return bool(extra_ids) or not is_current
