"""When uninvited clients return, and which of them the leader hears of. No I/O.

See journal/check-in-rate.md.
"""

import collections
import math
import random
from collections.abc import Mapping

from fedlap.aggregator.check_in.retry_schedule import RetrySchedule
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.eligibility import is_eligible
from fedlap.protocol.job import JobSpec

# Check-ins per second, class and aggregator. Each costs a TLS handshake.
_MIN_JOB_RATE, _MAX_JOB_RATE = 1.0, 1000.0
# Check-ins per second of all aggregators together, among which the next job finds its first clients.
# Clients that wait cannot be recalled, so this rate sets the time until that job's first round.
_RESERVE_RATE = 500.0
# Per aggregator. The highest applies while no job runs.
_MIN_RESERVE_RATE, _MAX_RESERVE_RATE = 25.0, 100.0
# While a job runs, a small fleet needs only a part of _RESERVE_RATE.
_MIN_RESERVE_RANGE_SECONDS = (5.0, 15.0)
_MIN_ELIGIBLE_RESERVE_RANGE_SECONDS = (100.0, 300.0)
# A job's reports are limited to this multiple of its demand, after a burst of this many cohorts.
_REPORT_FACTOR = 4
# More aggregators than this share that many bursts, so that the leader's work does not grow with them.
_MAX_BURST_COUNT = 6


class _JobQueue:
    def __init__(self, spec: JobSpec) -> None:
        self.spec = spec
        self.check_ins_per_second = self.reports_per_second = self.max_token_count = 0.0
        # Clients without a contribution are preferred, so they must not queue behind the others.
        self.schedules: dict[bool, RetrySchedule] = collections.defaultdict(RetrySchedule)
        self._token_count, self._refilled_at = 0.0, -math.inf

    def take_report_token(self, now: float) -> bool:
        token_count = self._token_count + self.reports_per_second * (now - self._refilled_at)
        token_count = min(token_count, self.max_token_count)
        self._token_count, self._refilled_at = token_count - (token_count >= 1), now
        return token_count >= 1


class IdleClients:
    def __init__(self) -> None:
        self._queues: dict[str, _JobQueue] = {}
        self._reserve, self._reserve_rate = RetrySchedule(), _MAX_RESERVE_RATE

    def set_demand(self, demand: Mapping[str, tuple[JobSpec, float]], aggregator_count: int) -> None:
        """`demand` has the check-ins per second of eligible clients that each running job needs."""
        self._queues = {
            job_id: self._queues.get(job_id) or _JobQueue(spec) for job_id, (spec, _) in demand.items()
        }
        for job_id, queue in self._queues.items():
            queue.check_ins_per_second = min(max(demand[job_id][1], _MIN_JOB_RATE), _MAX_JOB_RATE)
            queue.reports_per_second = _REPORT_FACTOR * (demand[job_id][1] or _MIN_JOB_RATE)
            burst_share = _MAX_BURST_COUNT / max(aggregator_count, _MAX_BURST_COUNT)
            queue.max_token_count = max(
                _REPORT_FACTOR * queue.spec.clients_per_round * burst_share, 2 * _REPORT_FACTOR
            )
        rate = _RESERVE_RATE / max(aggregator_count, 1) if demand else math.inf
        self._reserve_rate = min(max(rate, _MIN_RESERVE_RATE), _MAX_RESERVE_RATE)

    def count_waiting_clients(self, now: float) -> int:
        return self._reserve.count_waiting_clients(self._reserve_rate, now) + sum(
            schedule.count_waiting_clients(queue.check_ins_per_second, now)
            for queue in self._queues.values()
            for schedule in queue.schedules.values()
        )

    def take_report_token(self, check_in: CheckIn, now: float) -> bool:
        """Return whether a running job needs to hear of the client."""
        return sum(queue.take_report_token(now) for queue in self._select_queues(check_in).values()) > 0

    def assign_retry_seconds(self, client_id: str, check_in: CheckIn, now: float) -> float:
        """Give the client the earliest slot of the jobs for which it is eligible, and of the reserve."""
        options = []
        for job_id, queue in self._select_queues(check_in).items():
            is_used = check_in.other_job_rounds.get(job_id, 0) > 0 or job_id in check_in.declined_job_ids
            if job_id == check_in.job_id:
                is_used = check_in.contributed_rounds > 0 or check_in.refusal is not None
            options.append((queue.schedules[is_used], queue.check_ins_per_second, 0.0))
        min_range = _MIN_ELIGIBLE_RESERVE_RANGE_SECONDS if options else _MIN_RESERVE_RANGE_SECONDS
        options.append(
            (self._reserve, self._reserve_rate, random.uniform(*min_range) if self._queues else 0.0)
        )
        for schedule, rate, min_seconds in options:
            # Clients that wait beyond their slots arrive at a lower rate, and must not be presumed gone.
            schedule.record_arrival(_MIN_JOB_RATE if min_seconds else rate, now, client_id)
        schedule, rate, min_seconds = min(
            options, key=lambda item: max(item[0].estimate_retry_seconds(now, client_id), item[2])
        )
        return max(schedule.take_slot(rate, now, client_id), min_seconds)

    def _select_queues(self, check_in: CheckIn) -> dict[str, _JobQueue]:
        return {
            job_id: queue
            for job_id, queue in self._queues.items()
            if is_eligible(queue.spec.eligibility, check_in.attributes)
        }
