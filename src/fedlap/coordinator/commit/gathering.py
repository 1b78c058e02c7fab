"""Where the updates of a plain round go once its version would expose one of them. No I/O."""

from collections.abc import Mapping, Set

from fedlap.protocol.seal_messages import Redirection

_MAX_WAIT_STALL_TIMEOUTS = 16


class Gathering:
    """Has clients send one round's updates to one aggregator, and to the next if some do not arrive there.

    No update is dropped before that aggregator has `min_updates`, because its client may have left.
    """

    def __init__(self, job_id: str, round_number: int, min_updates: int, due_time: float) -> None:
        """Until `due_time` the round waits for one more update instead."""
        self.round_key = job_id, round_number
        self._min_updates = min_updates
        self._due_time = due_time
        self._tried_ids: set[str] = set()
        self._wait_stall_timeouts = 1

    def plan_redirections(
        self,
        held_ids: Mapping[str, Set[str]],
        draining_ids: Set[str],
        is_uploading: bool,
        now: float,
        stall_timeout_seconds: float,
    ) -> dict[str, Redirection]:
        """Return what each aggregator must do now.

        `held_ids` has, by aggregator, the clients whose update can count. `is_uploading`: an upload of the
        round is in progress.
        """
        client_ids = set[str]().union(*held_ids.values())
        # A draining aggregator comes last, but it may be the only one that all clients reach.
        ranked_ids = sorted(held_ids, key=lambda key: (key in draining_ids, -len(held_ids[key]), key))
        is_due = now >= self._due_time + is_uploading * _MAX_WAIT_STALL_TIMEOUTS * stall_timeout_seconds
        required_count = self._min_updates if is_due else len(client_ids)
        if holder_id := next((key for key in ranked_ids if len(held_ids[key]) >= required_count), None):
            redirection = Redirection(tuple(sorted(held_ids[holder_id])), drops_updates=True)
            return {node_id: redirection for node_id in held_ids if node_id != holder_id}
        if not is_due:
            return {}
        if held_ids.keys() <= self._tried_ids:
            self._tried_ids.clear()
            self._wait_stall_timeouts = min(2 * self._wait_stall_timeouts, _MAX_WAIT_STALL_TIMEOUTS)
        target_id = next(node_id for node_id in ranked_ids if node_id not in self._tried_ids)
        self._tried_ids.add(target_id)
        self._due_time = now + self._wait_stall_timeouts * stall_timeout_seconds
        redirection = Redirection(tuple(sorted(client_ids - held_ids[target_id])))
        # An empty redirection withdraws an earlier one.
        return dict.fromkeys(held_ids, redirection) | {target_id: Redirection(())}
