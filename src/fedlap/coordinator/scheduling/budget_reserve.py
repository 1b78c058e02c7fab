"""The part of the clients' budgets that a job's unopened rounds need. No I/O.

The clients can fill n rounds exactly if the sum of min(a client's affordable rounds, n) is at least
n * min_updates. An assignment lowers that sum only if its client can pay for at most n rounds.
"""

from collections import Counter
from collections.abc import Callable, Iterable


class BudgetReserve:
    def __init__(
        self, surplus_count: float, round_count: int, get_affordable_count: Callable[[str], int]
    ) -> None:
        """`surplus_count` is that sum's excess for n = `round_count`."""
        self.surplus_count = surplus_count
        self._round_count = round_count
        self._get_affordable_count = get_affordable_count
        self._assignment_counts: Counter[str] = Counter()

    def filter_ids(self, client_ids: Iterable[str]) -> list[str]:
        """Return as many of `client_ids` as one more round may charge, in order. The most budget is kept."""
        client_ids = list(client_ids)
        if len(client_ids) <= self.surplus_count:
            return client_ids
        counts = {key: self._count_rounds(key) for key in client_ids}
        scarce_ids = [key for key, count in counts.items() if 0 < count <= self._round_count]
        scarce_ids.sort(key=lambda key: -counts[key])
        reserved_ids = set(scarce_ids[max(int(self.surplus_count), 0) :])
        return [key for key in client_ids if key not in reserved_ids]

    def record_assignments(self, client_ids: Iterable[str]) -> None:
        for client_id in client_ids:
            self.surplus_count -= 0 < self._count_rounds(client_id) <= self._round_count
            self._assignment_counts[client_id] += 1

    def _count_rounds(self, client_id: str) -> int:
        return self._get_affordable_count(client_id) - self._assignment_counts[client_id]
