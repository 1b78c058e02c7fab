"""Where the updates of a plain round go once its version would expose one of them. No I/O."""

from collections.abc import Mapping, Set

from fedlap.protocol.seal_messages import FreezeReply

_MAX_DELAY_STALL_TIMEOUTS = 16


class Gathering:
    """Moves one round's updates to one aggregator, and to the next if a client does not reach that."""

    def __init__(self, job_id: str, round_number: int, due_time: float) -> None:
        """Until `due_time` the round waits for one more update instead."""
        self.round_key = job_id, round_number
        self._due_time = due_time
        self._tried_ids: set[str] = set()
        self._delay_stall_timeouts = 1

    def plan_redirections(
        self,
        replies: Mapping[str, FreezeReply],
        draining_ids: Set[str],
        now: float,
        stall_timeout_seconds: float,
    ) -> dict[str, tuple[str, ...]]:
        """Return the clients that each aggregator must send elsewhere now."""
        if now < self._due_time:
            return {}
        candidate_ids = (replies.keys() - draining_ids) or set(replies)
        untried_ids = (candidate_ids - self._tried_ids) or candidate_ids
        target_id = max(sorted(untried_ids), key=lambda node_id: len(replies[node_id].contributions))
        self._tried_ids.add(target_id)
        if candidate_ids <= self._tried_ids:
            self._tried_ids.clear()
            self._due_time = now + self._delay_stall_timeouts * stall_timeout_seconds
            self._delay_stall_timeouts = min(2 * self._delay_stall_timeouts, _MAX_DELAY_STALL_TIMEOUTS)
        other_ids = sorted(replies.keys() - {target_id})
        client_ids = {item.client_id for node_id in other_ids for item in replies[node_id].contributions}
        return dict.fromkeys(other_ids, tuple(sorted(client_ids)))
