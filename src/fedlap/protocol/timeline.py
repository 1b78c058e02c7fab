"""Where a round's time goes, as an operator and a simulation's report see it."""

from collections import Counter
from collections.abc import Mapping

import msgspec

from fedlap.protocol.encoding import Message


class PhaseTimes(Message, frozen=True):
    """When half of a round's clients, 90% of them and the last one had finished a phase."""

    client_count: int
    p50_seconds: float
    p90_seconds: float
    end_seconds: float
    tail_causes: dict[str, int] = msgspec.field(default_factory=dict)
    """The number of clients of each cause among the last 10%, with the most frequent one first."""

    def format_times(self) -> str:
        digit_count = 0 if self.end_seconds >= 100 else 1
        times = (self.p50_seconds, self.p90_seconds, self.end_seconds)
        return " / ".join(f"{seconds:,.{digit_count}f}" for seconds in times)


def format_causes(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{cause.replace('_', ' ')} {count:,}" for cause, count in counts.items()) or "-"


def format_steps(step_seconds: Mapping[str, float]) -> str:
    """Name the three longest steps of a commit."""
    return ", ".join(f"{name} {seconds:.1f}" for name, seconds in Counter(step_seconds).most_common(3))
