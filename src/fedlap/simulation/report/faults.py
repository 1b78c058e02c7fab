"""Whether each fault had an effect, and how much it delayed its rounds."""

import math
import statistics
from collections import Counter
from collections.abc import Mapping, Sequence

import msgspec

from fedlap.simulation.audit.ledger import find_announcements, load_ledger
from fedlap.simulation.history import AssignmentReceived
from fedlap.simulation.history_files import History
from fedlap.simulation.results import FaultObserved, FaultStarted
from fedlap.simulation.scenario import Fault


class RoundPeriod(msgspec.Struct, frozen=True):
    round: int
    seconds: float
    """Time since the previous round's announcement."""
    end_time: float


class FiredFault(msgspec.Struct, frozen=True):
    index: int
    """Position among the scenario's faults."""
    time: float
    step: str
    target_ids: tuple[str, ...]
    effect_count: int
    max_delay_periods: float | None
    """How much longer than the baseline period the longest of the fault's rounds took, in such periods."""
    total_delay_periods: float | None
    """The same for all rounds of the fault and of the concurrent ones together."""
    concurrent_indexes: tuple[int, ...] = ()
    """The other faults that hit the same rounds. The run cannot show which of them caused the delay."""
    baseline_seconds: float | None = None
    """The median period of the rounds without a fault, or T if there is none."""
    uncounted_update_count: int = 0
    """The valid updates of the fault's rounds and the next one that no version counts, for any reason."""


def _compute_duration(fault: Fault, last_effect_seconds: float) -> float:
    """Return the time from a fault's start to its repair. `last_effect_seconds` is also from its start."""
    if fault.action == "rolling_restart":
        return last_effect_seconds
    # A load begins to hang only when the restarted client is invited again.
    return (fault.duration_seconds or math.inf) + (last_effect_seconds if fault.action == "hang_load" else 0)


def _find_baseline(
    durations: Mapping[int, float], starts: Sequence[FaultStarted], periods: Sequence[RoundPeriod]
) -> float | None:
    """Return the median period of the rounds that overlap no fault."""

    def is_hit(period: RoundPeriod, start: FaultStarted) -> bool:
        repair_time = start.time + durations[start.index]
        return start.time < period.end_time and period.end_time - period.seconds < repair_time

    seconds = [item.seconds for item in periods if not any(is_hit(item, start) for start in starts)]
    return statistics.median(seconds) if seconds else None


def _count_uncounted_updates(history: History) -> Counter[int]:
    """Return, for each committed round, how many clients created a valid update and did not contribute."""
    if (ledger := load_ledger(history)) is None:
        return Counter()
    counted_ids = {
        number: {item.client_id for item in contributors.contributions}
        for number, contributors in ledger.list_rounds()
    }
    created = {(item.round, item.client_id) for item in ledger.updates.values() if item.defect is None}
    return Counter(
        number
        for number, client_id in created
        if number in counted_ids and client_id not in counted_ids[number]
    )


def list_fired_faults(
    faults: Sequence[Fault], history: History, periods: Sequence[RoundPeriod], train_seconds: float
) -> list[FiredFault]:
    """Return the faults that had an effect, in time order.

    A fault's rounds are those that end after its start, and start before the next fault and no later than
    one period after its repair. Round 1 counts from the first assignment.
    """
    effect_counts: Counter[int] = Counter()
    for observation in history.get_records(FaultObserved):
        effect_counts[observation.index] += observation.effect_count
    starts = history.get_records(FaultStarted)
    fired_starts = [start for start in starts if effect_counts[start.index]]
    end_times = {observation.index: observation.time for observation in history.get_records(FaultObserved)}
    durations = {
        start.index: _compute_duration(faults[start.index], end_times[start.index] - start.time)
        for start in fired_starts
    }
    baseline_seconds = _find_baseline(durations, fired_starts, periods) or train_seconds
    assignments, first = history.get_records(AssignmentReceived), find_announcements(history).get(1)
    if assignments and first is not None:
        periods = [RoundPeriod(1, first.time - assignments[0].time, first.time), *periods]
    delays_by_fault: dict[int, dict[int, float]] = {}
    for index in dict.fromkeys(start.index for start in fired_starts):
        own_starts, fault = [start for start in starts if start.index == index], faults[index]
        start_time = own_starts[0].time
        next_time = min(
            (start.time for start in starts if faults[start.index].round > fault.round), default=math.inf
        )
        stop_time = start_time + durations[index] + baseline_seconds
        delays_by_fault[index] = {
            period.round: period.seconds / baseline_seconds - 1
            for period in periods
            if start_time < period.end_time and period.end_time - period.seconds < min(stop_time, next_time)
            # A round that the next fault also hits belongs to that one, unless this one started in it.
            if period.end_time < next_time or period.end_time - period.seconds < start_time
        }
    fired_faults, uncounted_counts = [], _count_uncounted_updates(history)
    for index, delays in delays_by_fault.items():
        own_starts = [start for start in starts if start.index == index]
        # Faults that share a round, directly or through others, have one total.
        group, group_delays = [], dict(delays)
        while others := [
            other
            for other, other_delays in delays_by_fault.items()
            if other not in group and other_delays.keys() & group_delays.keys()
        ]:
            group += others
            group_delays |= {key: value for other in others for key, value in delays_by_fault[other].items()}
        fired_faults.append(
            FiredFault(
                *(index, own_starts[0].time, own_starts[0].step),
                target_ids=tuple(name for start in own_starts for name in start.target_ids),
                effect_count=effect_counts[index],
                max_delay_periods=max(0.0, *delays.values()) if delays else None,
                total_delay_periods=max(0.0, sum(group_delays.values())) if delays else None,
                concurrent_indexes=tuple(sorted(set(group) - {index})),
                baseline_seconds=baseline_seconds,
                uncounted_update_count=sum(
                    uncounted_counts[number] for number in (*delays, max(delays, default=-1) + 1)
                ),
            )
        )
    return fired_faults
