"""Sums a job's census into its funnel, and into the lines of its status. No I/O."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from weakref import WeakKeyDictionary

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.coordinator.funnel.census import CensusEntry, classify_known_clients
from fedlap.coordinator.funnel.outcomes import COUNTED
from fedlap.coordinator.job_runner import JobRunner
from fedlap.protocol.attributes import RELEASE_ATTRIBUTE
from fedlap.protocol.funnel import LOSS_REASONS, STAGE_NAMES, Funnel, FunnelLoss, FunnelStage, describe_loss
from fedlap.protocol.operator_messages import RefusalSummary

_MAX_DETAIL_COUNT = 5
_MAX_VALUE_COUNT = 32
_MIN_FAULT_SHARE = 0.25
_REFUSAL_CODES = ("revoked", "policy", "no_examples", "budget_spent")
# Every large round has a few of these faults. They count for one round, so their share is of its clients.
_ROUND_FAULT_CODES = ("load_stalled", "dropped_out", "no_update")
# These concern every job. Any other code is given only to a client that was offered the job.
_FLEET_CODES = ("token_expired", "revoked", "format")
# A summary of this many entries takes about a millisecond, and is then reused for a second.
_ENTRIES_PER_CACHED_SECOND = 1000

FailureSummary = tuple[tuple[RefusalSummary, ...], tuple[str, ...]]
"""JobStatus.client_refusals and client_faults."""


class _Tally:
    """The entries of one reason code."""

    def __init__(self) -> None:
        self.value_counts: Counter[str] = Counter()
        """The clients without the attribute have the value "", which no attribute can have."""
        self.detail_counts: Counter[str] = Counter()
        self.is_estimate = False


def _tally_entries(entries: Iterable[CensusEntry], by: str) -> dict[str, _Tally]:
    tallies = defaultdict[str, _Tally](_Tally)
    for code, detail, attributes, weight, is_estimate, count in entries:
        tally = tallies[code]
        tally.value_counts[attributes.get(by, "")] += weight * count
        tally.detail_counts[detail] += weight * count
        tally.is_estimate |= is_estimate
    return {code: tallies[code] for code in (*LOSS_REASONS, COUNTED) if code in tallies}


def create_funnel(
    job_id: str, latest_version: int, entries: list[CensusEntry], enrolled_count: int, by: str
) -> Funnel:
    if (unseen_count := enrolled_count - sum(entry.weight * entry.entry_count for entry in entries)) > 0:
        is_estimate = any(entry.weight > 1 for entry in entries)
        entries = [*entries, CensusEntry("not_seen", "", {}, unseen_count, is_estimate)]
    tallies = _tally_entries(entries, by)

    def sum_values(codes: Iterable[str]) -> Counter[str]:
        return sum((tallies[code].value_counts for code in codes), Counter[str]())

    totals = sum_values(tallies)
    fault_counts = sum_values(code for code in tallies if code != COUNTED and LOSS_REASONS[code].is_fault)
    values = sorted(filter(None, totals), key=lambda value: (-fault_counts[value], -totals[value], value))
    del values[_MAX_VALUE_COUNT:]

    def count_clients(codes: Collection[str]) -> tuple[int, bool, dict[str, int]]:
        counts, is_estimate = sum_values(codes), any(tallies[code].is_estimate for code in codes)
        return counts.total(), is_estimate, {value: counts[value] for value in values}

    def create_loss(code: str) -> FunnelLoss:
        counts, details = count_clients([code]), tallies[code].detail_counts.most_common(_MAX_DETAIL_COUNT)
        description, is_fault = describe_loss(code, *counts[:2]), LOSS_REASONS[code].is_fault
        return FunnelLoss(*counts, code, description, is_fault, {key: count for key, count in details if key})

    stages, remaining_codes = [], set(tallies)
    for name in STAGE_NAMES:
        lost_codes = [code for code in tallies if code != COUNTED and LOSS_REASONS[code].stage == name]
        remaining_codes.difference_update(lost_codes)
        stages.append(FunnelStage(*count_clients(remaining_codes), name, tuple(map(create_loss, lost_codes))))
    name_counts = Counter(itertools.chain.from_iterable(entry.attributes for entry in entries))
    return Funnel(
        job_id=job_id,
        latest_version=latest_version,
        by=by,
        values=tuple(values),
        attribute_names=tuple(sorted({RELEASE_ATTRIBUTE, *dict(name_counts.most_common(_MAX_VALUE_COUNT))})),
        stages=tuple(stages),
    )


def summarise_failures(entries: Collection[CensusEntry], present_count: int) -> FailureSummary:
    """`entries` are those of classify_known_clients."""
    refusals, faults, tallies = [], [], _tally_entries(entries, "")
    counts = {code: tally.detail_counts.total() for code, tally in tallies.items()}
    round_count = sum(
        counts.get(code, 0) for code in (COUNTED, "training", "withdrawn", "outage", *_ROUND_FAULT_CODES)
    )
    offered_count = sum(count for code, count in counts.items() if code not in _FLEET_CODES)
    for code, tally in tallies.items():
        is_fault, is_round_fault = code != COUNTED and LOSS_REASONS[code].is_fault, code in _ROUND_FAULT_CODES
        total_count = (
            round_count if is_round_fault else present_count if code in _FLEET_CODES else offered_count
        )
        if is_fault and counts[code] >= _MIN_FAULT_SHARE * total_count:
            faults.append(describe_loss(code, counts[code], tally.is_estimate))
        if code in _REFUSAL_CODES or (is_fault and not is_round_fault):
            details = tally.detail_counts.most_common(_MAX_DETAIL_COUNT)
            if other_count := counts[code] - sum(count for _, count in details):
                details.append(("other causes", other_count))
            refusals += [RefusalSummary(code, count, text, tally.is_estimate) for text, count in details]
    return tuple(sorted(refusals, key=lambda item: -item.client_count)), tuple(faults)


class FailureSummaries:
    """Bounds the leader's time for a job's summary, however often its status is requested."""

    def __init__(self) -> None:
        self._summaries = WeakKeyDictionary[JobRunner, tuple[FailureSummary, float]]()

    def get_summary(self, fleet: FleetSample, runner: JobRunner, now: float) -> FailureSummary:
        summary, expiry_time = self._summaries.get(runner, (((), ()), now))
        if now >= expiry_time:
            entries, _ = classify_known_clients(runner.job_id, fleet, runner)
            summary = summarise_failures(entries, fleet.present.estimate_count())
            self._summaries[runner] = summary, now + len(entries) // _ENTRIES_PER_CACHED_SECOND
        return summary
