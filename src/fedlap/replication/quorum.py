"""Sending one request to all peers until a sufficient set of them has answered."""

import asyncio
from collections.abc import AsyncIterator, Callable, Collection
from contextlib import asynccontextmanager, suppress

from fedlap.protocol.errors import UnavailableError
from fedlap.replication.environment import Network
from fedlap.replication.lateness import LatenessWatch
from fedlap.replication.messages import Query, ReplicaState, Request
from fedlap.runtime.signals import ChangeSignal

REQUEST_TIMEOUT_SECONDS = 3.0
"""Ends one attempt only. The receiver's downloads and writes continue, and the retry joins them."""
MAX_REQUEST_TIMEOUT_SECONDS = 48.0
"""A retry sends a record from its start, so the timeout doubles while the peer answers short requests."""
REPEAT_SECONDS = 0.1
BACKGROUND_REPEAT_SECONDS = 0.5

Replies = dict[str, ReplicaState]
DeferralRule = Callable[[str], bool]
"""Tells whether a peer's request is withheld for now. It applies only until the replies are sufficient."""


class Poll:
    """The replies to one request. It does no I/O and counts time in received replies.

    A replica can acknowledge, lose its disk, and recover from peers that the request has not reached
    yet. Replies therefore count together only if their incarnations were alive at one instant: each was
    first heard before that instant and answered a request sent after it. See journal/replication-protocol.md.
    Replies with `known_tokens`, from before the request, need no such proof: no peer recovered from them.
    """

    def __init__(
        self,
        request: Request,
        needs_confirmation: bool,
        is_deferred: DeferralRule | None = None,
        known_tokens: Collection[str] = (),
    ) -> None:
        self.request = request
        self.is_deferred = is_deferred
        self.replies: Replies = {}
        self.time = 0
        self.is_open = True
        self._needs_confirmation = needs_confirmation
        self._known_tokens = known_tokens
        self._first_heard_times: dict[str, int] = {}
        self._last_sent_times: dict[str, int] = {}

    def add_reply(self, peer_id: str, reply: ReplicaState, sent_time: int) -> None:
        self.time += 1
        previous = self.replies.get(peer_id)
        if previous is None or previous.incarnation != reply.incarnation:
            self._first_heard_times[peer_id] = self.time
        self._last_sent_times[peer_id] = sent_time
        self.replies[peer_id] = reply

    def is_confirmation_due(self, peer_id: str) -> bool:
        return (
            self.is_open
            and self._may_span_recovery()
            and self._last_sent_times[peer_id] < max(self._first_heard_times.values())
        )

    def list_simultaneous_replies(self) -> list[Replies]:
        if not self._may_span_recovery():
            return [dict(self.replies)]
        return [
            {
                peer_id: reply
                for peer_id, reply in self.replies.items()
                if self._first_heard_times[peer_id] <= instant <= self._last_sent_times[peer_id]
            }
            for instant in self._first_heard_times.values()
        ]

    def _may_span_recovery(self) -> bool:
        return self._needs_confirmation and any(
            reply.recovery_token not in self._known_tokens for reply in self.replies.values()
        )


class Broadcaster:
    """Keeps one request in flight per peer, and retries the latest request until slow peers answer."""

    def __init__(self, network: Network, lateness: LatenessWatch | None = None) -> None:
        """`lateness` extends the timeout of the short request that tells a slow peer from a silent one."""
        self._network = network
        self._lateness = lateness or LatenessWatch()
        self._changes = ChangeSignal()
        self._timeouts: dict[str, float] = {}
        """By peer, if longer than REQUEST_TIMEOUT_SECONDS."""
        self.poll: Poll | None = None

    async def collect_replies(
        self,
        request: Request,
        is_sufficient: Callable[[Replies], bool],
        *,
        needs_confirmation: bool,
        is_deferred: DeferralRule | None = None,
        known_tokens: Collection[str] = (),
    ) -> Replies:
        """Repeat `request` until `is_sufficient` accepts a set of replies, and return that set."""
        self.poll = poll = Poll(request, needs_confirmation, is_deferred, known_tokens)
        self._changes.notify()
        try:
            while True:
                for replies in poll.list_simultaneous_replies():
                    if is_sufficient(replies):
                        return replies
                await self._changes.wait_for_change(REPEAT_SECONDS)
        finally:
            poll.is_open = False

    async def serve_peer(self, peer_id: str) -> None:
        while True:
            poll = self.poll
            if poll is None or (not poll.is_open and peer_id in poll.replies):
                await self._changes.wait_for_change()
            elif poll.is_open and poll.is_deferred is not None and poll.is_deferred(peer_id):
                await self._changes.wait_for_change(REPEAT_SECONDS)
            else:
                await self._send_poll(peer_id, poll)

    async def _send_poll(self, peer_id: str, poll: Poll) -> None:
        """Send the request once, then wait until another attempt is due."""
        sent_time = poll.time
        reply = await self._try_request(peer_id, poll.request)
        if reply is not None:
            poll.add_reply(peer_id, reply, sent_time)
            self._changes.notify()
        with suppress(TimeoutError):
            async with asyncio.timeout(REPEAT_SECONDS if poll.is_open else BACKGROUND_REPEAT_SECONDS):
                while self.poll is poll and not (reply is not None and poll.is_confirmation_due(peer_id)):
                    await self._changes.wait_for_change()

    async def _try_request(self, peer_id: str, request: Request) -> ReplicaState | None:
        loop = asyncio.get_running_loop()
        start_time, timeout_seconds = loop.time(), self._timeouts.pop(peer_id, REQUEST_TIMEOUT_SECONDS)
        reply = await try_request(self._network, peer_id, request, timeout_seconds)
        next_seconds = min(2 * (loop.time() - start_time), MAX_REQUEST_TIMEOUT_SECONDS)
        query_seconds = REQUEST_TIMEOUT_SECONDS * self._lateness.timeout_factor
        if next_seconds > REQUEST_TIMEOUT_SECONDS and (
            reply or await try_request(self._network, peer_id, Query(), query_seconds)
        ):
            self._timeouts[peer_id] = next_seconds
        return reply


@asynccontextmanager
async def open_broadcaster(
    network: Network, peer_ids: tuple[str, ...], lateness: LatenessWatch | None = None
) -> AsyncIterator[Broadcaster]:
    broadcaster = Broadcaster(network, lateness)
    tasks = [asyncio.create_task(broadcaster.serve_peer(peer_id)) for peer_id in peer_ids]
    try:
        yield broadcaster
    finally:
        for task in tasks:
            task.cancel()


async def try_request(
    network: Network, peer_id: str, request: Request, timeout_seconds: float | None = REQUEST_TIMEOUT_SECONDS
) -> ReplicaState | None:
    """Return the peer's reply, or None if it is unavailable or `timeout_seconds` pass."""
    try:
        async with asyncio.timeout(timeout_seconds):
            return await network.send_request(peer_id, request)
    except (UnavailableError, TimeoutError):
        return None
