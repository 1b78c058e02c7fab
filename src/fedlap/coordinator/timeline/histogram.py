"""When the clients of a round finished a phase, and why, in constant space. No I/O."""

import math
from collections import Counter
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from fedlap.protocol.timeline import TAIL_SHARE, PhaseTimes

_BIN_COUNT = 1024
_MIN_BIN_SECONDS = 2.0**-7


class PhaseHistogram:
    """The bins double in width when a time exceeds their range, so errors stay under 0.1% of the end."""

    def __init__(self, causes: Sequence[str] = ("",)) -> None:
        """The cause "" is omitted from the summary."""
        self._causes = causes
        self._counts = np.zeros((_BIN_COUNT, len(causes)), np.int64)
        self._bin_seconds = _MIN_BIN_SECONDS
        self._end_seconds = 0.0
        self.client_count = 0

    def add_clients(self, seconds: ArrayLike, cause_indices: ArrayLike) -> None:
        """Each argument has one element per client, or one value for all."""
        seconds, cause_indices = np.broadcast_arrays(np.maximum(seconds, 0.0), cause_indices)
        self._end_seconds = float(seconds.max(initial=self._end_seconds))
        while self._end_seconds >= _BIN_COUNT * self._bin_seconds:
            merged_counts = self._counts[::2] + self._counts[1::2]
            self._counts = np.concatenate((merged_counts, np.zeros_like(merged_counts)))
            self._bin_seconds *= 2
        np.add.at(self._counts, ((seconds / self._bin_seconds).astype(int), cause_indices), 1)
        self.client_count += seconds.size

    def compute_quantile(self, share: float) -> float:
        index = self._counts.sum(axis=1).cumsum().searchsorted(share * self.client_count)
        return round(min((int(index) + 0.5) * self._bin_seconds, self._end_seconds), 2)

    def summarize_phase(self) -> PhaseTimes | None:
        if not self.client_count:
            return None
        totals, tail_count = self._counts.sum(axis=1), math.ceil(TAIL_SHARE * self.client_count)
        later_counts = self.client_count - totals.cumsum()
        tail_shares = np.clip((tail_count - later_counts) / np.maximum(totals, 1), 0, 1)
        counts = (tail_shares @ self._counts).round().astype(int).tolist()
        causes = Counter({name: count for name, count in zip(self._causes, counts, strict=True) if name})
        times = self.compute_quantile(0.5), self.compute_quantile(1 - TAIL_SHARE), round(self._end_seconds, 2)
        return PhaseTimes(self.client_count, *times, dict((+causes).most_common()))
