"""Where the updates of a plain round go once its version would expose one of them. No I/O."""

from collections.abc import Mapping, Set

from fedlap.protocol.seal_messages import FreezeReply, Redirection

_MAX_WAIT_STALL_TIMEOUTS = 16


class Gathering:
    """Has clients send one round's updates to one aggregator, and to the next if some do not arrive there.

    No update is dropped before that aggregator has all, because its client may have left.
    """

    def __init__(self, job_id: str, round_number: int, due_time: float) -> None:
        """Until `due_time` the round waits for one more update instead."""
        self.round_key = job_id, round_number
        self._due_time = due_time
        self._tried_ids: set[str] = set()
        self._wait_stall_timeouts = 1

    def plan_redirections(
        self,
        replies: Mapping[str, FreezeReply],
        draining_ids: Set[str],
        is_uploading: bool,
        now: float,
        stall_timeout_seconds: float,
    ) -> dict[str, Redirection]:
        """Return what each aggregator must do now. `is_uploading`: an upload of the round is in progress."""
        held_ids = {
            key: {item.client_id for item in reply.contributions} for key, reply in sorted(replies.items())
        }
        client_ids = set[str]().union(*held_ids.values())
        if complete_ids := [node_id for node_id in held_ids if held_ids[node_id] == client_ids]:
            redirection = Redirection(tuple(sorted(client_ids)), drops_updates=True)
            return {node_id: redirection for node_id in held_ids if node_id != complete_ids[0]}
        if now < self._due_time + is_uploading * _MAX_WAIT_STALL_TIMEOUTS * stall_timeout_seconds:
            return {}
        if held_ids.keys() <= self._tried_ids:
            self._tried_ids.clear()
            self._wait_stall_timeouts = min(2 * self._wait_stall_timeouts, _MAX_WAIT_STALL_TIMEOUTS)
        # A draining aggregator comes last, but it may be the only one that all clients reach.
        target_id = max(
            sorted(held_ids.keys() - self._tried_ids),
            key=lambda node_id: (node_id not in draining_ids, len(held_ids[node_id])),
        )
        self._tried_ids.add(target_id)
        self._due_time = now + self._wait_stall_timeouts * stall_timeout_seconds
        redirection = Redirection(tuple(sorted(client_ids - held_ids[target_id])))
        # An empty redirection withdraws an earlier one.
        return dict.fromkeys(held_ids, redirection) | {target_id: Redirection(())}
