"""How often the leader exchanges messages with an aggregator, and how many check-ins it asks for. No I/O."""

import math
import time

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.job_supervisor import JobSupervisor
from fedlap.coordinator.scheduling.invitations import Invitations

IDLE_INTERVAL_SECONDS = 0.25
DECISION_INTERVAL_SECONDS = 0.02
"""While clients await their invitation."""
# An exchange costs the leader about half a millisecond, so many aggregators share these rates.
_EXCHANGES_PER_SECOND, _DECISIONS_PER_SECOND = 100, 400
# An aggregator holds an uninvited client's check-in for at most 1.2 s, in which its invitation must arrive.
_MAX_INTERVAL_SECONDS, _MAX_DECISION_INTERVAL_SECONDS = 0.5, 0.125
_MIN_EXCHANGES_PER_ROUND = 40
# Check-ins per second, of which each costs a TLS handshake. A job gets 1 at each aggregator, up to this sum.
_MIN_DEMAND = 6.0
# For all jobs together: about a third of the capacity of an aggregator, and of the leader.
_MAX_AGGREGATOR_DEMAND, _MAX_DEMAND = 1000.0, 2500.0
# A job without a period asks for this rate, or while it lacks clients for this many cohorts per second.
_MIN_FIRST_DEMAND = 200.0
_FIRST_COHORTS_PER_SECOND = 0.5
_REFRESH_SECONDS = 0.05


class ExchangePacing:
    def __init__(self, pool: AggregatorPool, supervisor: JobSupervisor) -> None:
        self._pool = pool
        self._supervisor = supervisor
        self._refreshed_at = -math.inf
        self._interval_seconds = IDLE_INTERVAL_SECONDS
        self._demand: dict[str, float] = {}

    def get_interval_seconds(self, has_new_invitations: bool) -> float:
        """Return the time until an aggregator's next exchange, unless an announcement comes first."""
        if has_new_invitations:
            seconds = min(len(self._pool.connected) / _DECISIONS_PER_SECOND, _MAX_DECISION_INTERVAL_SECONDS)
            return max(seconds, DECISION_INTERVAL_SECONDS)
        self._refresh_rates()
        return self._interval_seconds

    def get_check_in_demand(self) -> dict[str, float]:
        self._refresh_rates()
        return self._demand

    def _refresh_rates(self) -> None:
        runners, now = self._supervisor.list_active_runners(), time.monotonic()
        if now < self._refreshed_at + _REFRESH_SECONDS and len(runners) == len(self._demand):
            return
        self._refreshed_at, aggregator_count = now, max(len(self._pool.connected), 1)
        tables = {runner.job_id: runner.scheduler.invitations for runner in runners}
        self._interval_seconds = max(
            min((IDLE_INTERVAL_SECONDS, *(runner.progress_interval_seconds for runner in runners))),
            min(
                aggregator_count / _EXCHANGES_PER_SECOND,
                _MAX_INTERVAL_SECONDS,
                *(table.round_seconds / _MIN_EXCHANGES_PER_ROUND for table in tables.values()),
            ),
        )
        rates = {job_id: _compute_demand(table, aggregator_count) for job_id, table in tables.items()}
        min_rate = min(_MIN_DEMAND / aggregator_count, 1.0)
        max_rate = min(_MAX_DEMAND / aggregator_count, _MAX_AGGREGATOR_DEMAND)
        share = max_rate / max(sum(rates.values()), max_rate)
        self._demand = {job_id: max(share * rate, min_rate) for job_id, rate in rates.items()}


def _compute_demand(invitations: Invitations, aggregator_count: int) -> float:
    """Return the check-ins per second that the job needs at one aggregator."""
    if rate := invitations.idle_check_ins_per_second:
        return rate / aggregator_count
    rate = invitations.has_vacancies * _FIRST_COHORTS_PER_SECOND * invitations.cohort_size
    return max(rate, _MIN_FIRST_DEMAND) / aggregator_count
