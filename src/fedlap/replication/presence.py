"""Which peers answer a leader.

Time is counted in heartbeat intervals, so that a stall of the leader's process does not count against them.
"""

import asyncio
from typing import Literal

from fedlap.replication.replica import Replica

HEARTBEAT_SECONDS = 0.2
MAX_REPLY_HEARTBEATS = 5
"""A reply after more intervals is late."""
MAX_SILENT_HEARTBEATS = 15
EXCLUSION_HEARTBEATS = 150
"""Silent intervals until a peer is excluded. It may only be cut off, and then cannot replace a member."""
STOPPED_EXCLUSION_HEARTBEATS = 10
"""The same for a peer that has stopped, and so needs every member for its recovery anyway."""


class PeerPresence:
    def __init__(self, replica: Replica) -> None:
        self.silent_counts = dict.fromkeys(replica.membership.peer_ids, 0)
        """Intervals since each peer answered this leader as a recovered replica."""
        self.reply_counts = dict.fromkeys(replica.membership.peer_ids, 0)
        self.stopped_ids: set[str] = set()
        """Peers that have since refused a connection, or were recovering."""
        self.punctual_ids = set(replica.membership.peer_ids)
        """Peers whose every reply in this epoch came within a follower's shortest timeout."""
        self._replica, self._lateness = replica, replica.lateness
        counts, report_time = replica.absence_report
        elapsed_count = int((asyncio.get_running_loop().time() - report_time) / HEARTBEAT_SECONDS)
        self._absence_counts = {
            peer_id: counts[peer_id] + elapsed_count if peer_id in counts else 0
            for peer_id in self.silent_counts
        }

    def record_interval(self) -> None:
        for peer_id in self.silent_counts:
            self.silent_counts[peer_id] += 1
            self._absence_counts[peer_id] += 1
            if self.silent_counts[peer_id] > MAX_REPLY_HEARTBEATS:
                self.punctual_ids.discard(peer_id)
        self._replica.absence_report = self.get_absence_counts(), asyncio.get_running_loop().time()

    def record_reply(self, peer_id: str) -> None:
        self.silent_counts[peer_id] = self._absence_counts[peer_id] = 0
        self.reply_counts[peer_id] += 1
        self.stopped_ids.discard(peer_id)

    def get_absence_counts(self) -> dict[str, int]:
        return {key: count for key, count in self._absence_counts.items() if count > MAX_REPLY_HEARTBEATS}

    def list_unresponsive_peers(self) -> tuple[str, ...]:
        max_count = MAX_SILENT_HEARTBEATS * self._lateness.timeout_factor
        return tuple(peer_id for peer_id, count in self.silent_counts.items() if count > max_count)

    def classify_peer(self, peer_id: str, *, is_urgent: bool) -> Literal["present", "late", "absent"]:
        """With `is_urgent`, every late peer is absent."""
        silent_count, factor = self.silent_counts[peer_id], self._lateness.timeout_factor
        if is_stopped := peer_id in self.stopped_ids:
            max_count = STOPPED_EXCLUSION_HEARTBEATS
        else:
            max_count = max(EXCLUSION_HEARTBEATS, factor * MAX_SILENT_HEARTBEATS)
        if (is_stopped or silent_count > MAX_REPLY_HEARTBEATS) and self._absence_counts[peer_id] > max_count:
            return "absent"
        if is_stopped or silent_count > factor * MAX_REPLY_HEARTBEATS:
            return "absent" if is_urgent else "late"
        return "present"
