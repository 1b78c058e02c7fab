"""The client's open rounds: their deadlines, and which of them it may still train."""

import math
from collections.abc import Callable, Iterable

from fedlap.client.state.pacing import Pacer
from fedlap.protocol.device_messages import Assignment

_MAX_ATTEMPTS_PER_ROUND = 3
_MAX_CONSECUTIVE_SKIPS = 3
_RETRY_SECONDS_WITHOUT_DEADLINE = 10.0


class Assignments:
    def __init__(self) -> None:
        self.by_round: dict[int, Assignment] = {}
        self.task_end_time = math.inf
        self._deadlines: dict[int, float] = {}
        self._attempt_counts: dict[int, int] = {}
        self._taken_rounds: set[int] = set()
        self._retry_times: dict[int, float] = {}
        """From these times on, taken rounds that gave no update may be trained again."""
        self._suspended_rounds: set[int] = set()
        """A new attempt at these costs in full, so it waits until half of the steps fit the deadline."""
        self._skip_count = 0

    def replace_assignments(self, assignments: Iterable[Assignment], now: float) -> bool:
        """Return True after so many skipped rounds that the pacer's estimates may be too pessimistic."""
        self.by_round = {item.round: item for item in assignments}
        deadlines = {
            item.round: math.inf if item.deadline_seconds is None else now + item.deadline_seconds
            for item in self.by_round.values()
        }
        # A round is skipped when it closes untrained, and again whenever its expired deadline is extended.
        self._skip_count += sum(
            number not in deadlines or deadline < now < deadlines[number]
            for number, deadline in self._deadlines.items()
            if number not in self._taken_rounds
        )
        self._deadlines = deadlines
        if is_limit_reached := self._skip_count >= _MAX_CONSECUTIVE_SKIPS:
            self._skip_count = 0
        return is_limit_reached

    def get_deadline(self, round_number: int) -> float:
        """Return when the upload must be complete: -inf for a closed round, and at most the task's end."""
        return min(self._deadlines.get(round_number, -math.inf), self.task_end_time)

    def get_transfer_seconds(self, round_number: int) -> float | None:
        return assignment.transfer_seconds if (assignment := self.by_round.get(round_number)) else None

    def find_next(
        self, pacer: Pacer, latest_version: int, can_afford: Callable[[int], bool], now: float
    ) -> Assignment | None:
        """Return the oldest untrained, affordable assignment with a known base in which a step fits."""
        for number, assignment in self.by_round.items():
            reserved_seconds = pacer.half_round_seconds if number in self._suspended_rounds else 0.0
            if (
                (number not in self._taken_rounds or now >= self._retry_times.get(number, math.inf))
                and assignment.base_version <= latest_version
                and can_afford(number)
                and pacer.can_fit_step(assignment.block, self.get_deadline(number) - now - reserved_seconds)
            ):
                return assignment
        return None

    def take_round(self, round_number: int) -> None:
        self._taken_rounds.add(round_number)
        self._retry_times.pop(round_number, None)
        self._attempt_counts[round_number] = self._attempt_counts.get(round_number, 0) + 1
        self._skip_count = 0

    def release_round(self, round_number: int) -> None:
        """Permit another attempt at a round whose update is lost, if its deadline allows."""
        if self._attempt_counts.get(round_number, 0) < _MAX_ATTEMPTS_PER_ROUND:
            self._taken_rounds.discard(round_number)

    def postpone_round(self, round_number: int, now: float) -> None:
        """Permit another attempt at a round that gave no update, but only in an extension, which needs it."""
        deadline = self.get_deadline(round_number)
        retry_time = now + _RETRY_SECONDS_WITHOUT_DEADLINE if deadline == math.inf else deadline
        self._retry_times[round_number] = retry_time

    def reset_round(self, round_number: int) -> None:
        """Like release_round, after the cause of the earlier attempts' failure has gone."""
        self._attempt_counts.pop(round_number, None)
        self.release_round(round_number)

    def reset_suspended_round(self, round_number: int) -> None:
        """Like reset_round, for a private round that the client has skipped without a charge."""
        self._suspended_rounds.add(round_number)
        self.reset_round(round_number)

    def restore_rounds(self, trained_rounds: Iterable[int]) -> None:
        """After a restart or an interruption, only a round with a stored update counts as trained."""
        self._taken_rounds = set(trained_rounds)
