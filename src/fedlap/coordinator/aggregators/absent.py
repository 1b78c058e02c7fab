"""The updates that lost and evicted aggregators may still hold, although no seal asks them. No I/O."""

import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

from fedlap.coordinator.aggregators.registry import AggregatorRegistry
from fedlap.protocol.device_messages import AggregatorAddress
from fedlap.protocol.node_messages import MAX_LEADERLESS_SECONDS, HeldUpdates

# An exchange can reach an aggregator after its last answer, and clocks differ in rate.
_RETENTION_SECONDS = 1.1 * MAX_LEADERLESS_SECONDS


class _Holding(NamedTuple):
    incarnation: str
    arrivals: Mapping[tuple[str, int], Collection[str]]
    recorded_at: float


class AbsentHoldings:
    def __init__(self, registry: AggregatorRegistry) -> None:
        self._registry = registry
        self._holdings: dict[str, _Holding] = {}
        self._ended_incarnations: dict[str, str] = {}
        self._observed_ids: set[str] = set()
        """The aggregators that have answered this leader, or whose process it has seen to have ended."""

    def record_arrivals(
        self, address: AggregatorAddress, arrivals: Mapping[tuple[str, int], Collection[str]]
    ) -> None:
        self._observed_ids.add(address.node_id)
        self._holdings[address.node_id] = _Holding(address.incarnation, arrivals, time.monotonic())

    def adopt_held_updates(self, held_updates: Iterable[HeldUpdates]) -> None:
        """Add what a former leader knew. The aggregators' copies of it can differ in age."""
        for item in (item for item in held_updates if item.node_id not in self._observed_ids):
            holding, key = self._holdings.get(item.node_id), (item.job_id, item.round)
            arrivals = dict(holding.arrivals) if holding and holding.incarnation == item.incarnation else {}
            arrivals[key] = item.client_ids.union(arrivals.get(key, ()))
            self._holdings[item.node_id] = _Holding(item.incarnation, arrivals, time.monotonic())

    def list_held_updates(self, job_id: str, round_number: int) -> Iterator[HeldUpdates]:
        for node_id, client_ids in self.list_client_ids(job_id, round_number).items():
            incarnation = self._holdings[node_id].incarnation
            yield HeldUpdates(node_id, incarnation, job_id, round_number, frozenset(client_ids))

    def forget_aggregator(self, node_id: str) -> None:
        """It takes part in seals again, or its process has ended."""
        self._observed_ids.add(node_id)
        self._holdings.pop(node_id, None)
        self._ended_incarnations.pop(node_id, None)

    def list_client_ids(self, job_id: str, round_number: int) -> dict[str, set[str]]:
        """By node id. A restart deletes the updates, and so does MAX_LEADERLESS_SECONDS without a leader."""
        return {
            node_id: set(client_ids)
            for node_id, holding in self._holdings.items()
            if (client_ids := holding.arrivals.get((job_id, round_number)))
            and not self._is_deleted(node_id, holding)
        }

    def request_restarts(self, job_id: str, round_number: int) -> None:
        """Have the holders of the round's updates drop them, if their registrations still arrive."""
        for node_id in self.list_client_ids(job_id, round_number):
            self._ended_incarnations[node_id] = self._holdings[node_id].incarnation

    def must_restart(self, address: AggregatorAddress) -> bool:
        return self._ended_incarnations.get(address.node_id) == address.incarnation

    def _is_deleted(self, node_id: str, holding: _Holding) -> bool:
        """A registration from before `holding.recorded_at` can be that of an earlier incarnation."""
        age_seconds = time.monotonic() - holding.recorded_at
        address = self._registry.get_address(node_id, age_seconds)
        has_restarted = address is not None and address.incarnation != holding.incarnation
        return has_restarted or age_seconds >= _RETENTION_SECONDS
