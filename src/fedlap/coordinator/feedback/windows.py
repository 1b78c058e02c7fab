"""The windows of a job's latest rounds whose statistics are pooled. No I/O."""

from collections.abc import Iterator, Sequence

from fedlap.aggregation.evaluation.estimates import MIN_CLIENT_COUNT, PooledStatistics
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.protocol.statistics import Gain, RoundStatistics

MAX_POOLED_ROUNDS = 512


def list_statistics(history: Sequence[RoundSummary]) -> list[RoundStatistics]:
    return [summary.statistics for summary in history[-MAX_POOLED_ROUNDS:] if summary.statistics]


def select_kind(rounds: Sequence[RoundStatistics], kind: str) -> list[RoundStatistics]:
    return [item for item in rounds if item.evaluation and item.evaluation.kind == kind]


def list_window_sizes(max_size: int) -> list[int]:
    return [min(2**power, max_size) for power in range((2 * max_size - 1).bit_length())] if max_size else []


def iterate_windows(rounds: Sequence[RoundStatistics]) -> Iterator[PooledStatistics]:
    """Pool the reports of the latest 1, 2, 4, ... evaluations: a small rise takes longer to show."""
    starts = [i for i, item in enumerate(rounds) if i == 0 or item.evaluation != rounds[i - 1].evaluation]
    for count in list_window_sizes(len(starts)):
        yield PooledStatistics(rounds[starts[-count] :])


def _has_evaluators(statistics: RoundStatistics) -> bool:
    return any(sums.evaluated_count >= MIN_CLIENT_COUNT for sums in statistics.set_sums)


def find_latest_gain(rounds: Sequence[RoundStatistics]) -> Gain | None:
    rounds = [item for item in rounds if item.noise_deviation or _has_evaluators(item)]
    return next(filter(None, (window.estimate_gain() for window in iterate_windows(rounds))), None)
