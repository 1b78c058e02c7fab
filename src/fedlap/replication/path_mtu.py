"""Detects a leader whose links deliver heartbeats but no full-size packet, so that no record arrives."""

import asyncio
from collections.abc import Collection

from fedlap.protocol.probe_messages import PADDING
from fedlap.replication.environment import Network
from fedlap.replication.messages import Query
from fedlap.replication.presence import HEARTBEAT_SECONDS, MAX_SILENT_HEARTBEATS, PeerPresence
from fedlap.replication.quorum import REQUEST_TIMEOUT_SECONDS, try_request
from fedlap.runtime.tasks import run_all, run_until_first_exit

_ATTEMPT_COUNT = 2
"""The first attempt may use a stale pooled connection, or one in retransmission backoff."""


class PathMtuProbe:
    def __init__(self, network: Network, presence: PeerPresence, required_peer_count: int) -> None:
        self._network = network
        self._presence = presence
        self._required_peer_count = required_peer_count

    async def find_successor(self, peer_ids: Collection[str]) -> str | None:
        """Return a peer that exchanges large packets with a majority, if this leader does not.

        The successor has passed the check that the leader failed, so a fault of all links replaces no leader.
        """
        if len(peer_ids) <= self._required_peer_count:
            return None
        results = await run_all(*map(self._drops_large_packets, peer_ids))
        if len(peer_ids) - sum(results) >= self._required_peer_count:
            return None
        for peer_id in peer_ids:
            query = Query(probed_ids=tuple(other_id for other_id in peer_ids if other_id != peer_id))
            reply = await try_request(self._network, peer_id, query, 2 * REQUEST_TIMEOUT_SECONDS)
            if reply and reply.is_recovered and len(reply.reachable_ids) >= self._required_peer_count:
                return peer_id
        return None

    async def _drops_large_packets(self, peer_id: str) -> bool:
        """The timeout counts answered heartbeats, so it scales with a slow link and excludes a pause."""

        async def send_padded_query() -> bool:
            while not await try_request(self._network, peer_id, Query(padding=PADDING), None):
                await asyncio.sleep(REQUEST_TIMEOUT_SECONDS)
            return False

        async def count_heartbeats() -> bool:
            answered_count = 0
            while answered_count < MAX_SILENT_HEARTBEATS:
                reply_count = self._presence.reply_counts[peer_id]
                await asyncio.sleep(HEARTBEAT_SECONDS)
                answered_count += self._presence.reply_counts[peer_id] > reply_count
                if peer_id in self._presence.list_unresponsive_peers():
                    return False
            return True

        for _ in range(_ATTEMPT_COUNT):
            if not await run_until_first_exit(send_padded_query(), count_heartbeats()):
                return False
        return True
