"""What heartbeats tell a leader: which followers lag behind, and whether its own clock is wrong."""

import asyncio
import time
from collections.abc import Collection

from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.operator_messages import MAX_CLOCK_SKEW_SECONDS
from fedlap.replication.messages import ReplicaState


class FollowerWatch:
    def __init__(self) -> None:
        self._lags: dict[str, tuple[tuple[int, int], float]] = {}
        """By follower: a committed position that it lacks, and since when."""
        self._clock_origins: dict[str, float] = {}
        """By follower: its clock minus the local monotonic one, so that a step of the local clock shows."""

    def record_reply(self, peer_id: str, reply: ReplicaState, committed_position: tuple[int, int]) -> None:
        if peer_id in self._lags and reply.position >= self._lags[peer_id][0]:
            del self._lags[peer_id]
        if reply.position < committed_position:
            self._lags.setdefault(peer_id, (committed_position, asyncio.get_running_loop().time()))
        if reply.unix_seconds is not None:
            self._clock_origins[peer_id] = reply.unix_seconds - asyncio.get_running_loop().time()

    def measure_lags(self) -> dict[str, float]:
        return {
            peer_id: round(asyncio.get_running_loop().time() - start_time, 1)
            for peer_id, (_, start_time) in self._lags.items()
        }

    def is_clock_outvoted(self, peer_ids: Collection[str], majority_count: int) -> bool:
        """Return whether `majority_count` of `peer_ids` have clocks that agree, far from the local one."""
        offsets = [
            offset
            for peer_id, offset in self._compute_offsets().items()
            if peer_id in peer_ids and abs(offset) > MAX_CLOCK_SKEW_SECONDS
        ]
        return any(
            sum(0 <= other - offset <= MAX_CLOCK_SKEW_SECONDS for other in offsets) >= majority_count
            for offset in offsets
        )

    def get_confirmed_time(self, required_peer_count: int) -> float:
        """Return the local Unix time, or an earlier one unless a majority's clocks have about reached it."""
        offsets = sorted(self._compute_offsets().values(), reverse=True)
        if len(offsets) < required_peer_count:
            raise UnavailableError("too few followers have reported their clocks")
        offset = min(offsets[:required_peer_count], default=0.0)
        return time.time() + (offset if offset < -MAX_CLOCK_SKEW_SECONDS else 0.0)

    def _compute_offsets(self) -> dict[str, float]:
        own_origin = time.time() - asyncio.get_running_loop().time()
        return {peer_id: origin - own_origin for peer_id, origin in self._clock_origins.items()}
