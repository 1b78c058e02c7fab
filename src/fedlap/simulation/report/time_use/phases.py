"""The percentiles of a phase, and the causes of its tail. No I/O."""

import math
from collections import Counter
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.timeline import TAIL_SHARE, PhaseTimes


def summarize_phase(
    step_times: Mapping[str, NDArray[np.float64]], faults: Mapping[str, NDArray[np.bool_]]
) -> PhaseTimes | None:
    """Return None if no client finished the phase. Every array has one element per client.

    `step_times` has the end times of the phase's consecutive steps, with NaN for an unknown one. Its keys
    are causes. A late client's cause is the first of `faults` that it had, or else the step in which it
    exceeded the median duration by the most.
    """
    times = np.column_stack(list(step_times.values()))
    rows = np.flatnonzero(np.isfinite(times[:, -1]))
    if not rows.size:
        return None
    rows = rows[np.argsort(times[rows, -1], kind="stable")]
    times = times[rows]
    durations, start_times = np.empty_like(times), np.zeros(len(rows))
    for column, end_times in zip(durations.T, times.T, strict=True):
        column[:], is_known = end_times - start_times, np.isfinite(end_times)
        # A step with an unknown end gets the median duration, so it is never the cause.
        column[~is_known] = np.median(column[is_known]) if is_known.any() else 0.0
        start_times += column
    tail = slice(-math.ceil(TAIL_SHARE * len(rows)), None)
    causes = np.array(list(step_times))[(durations[tail] - np.median(durations, axis=0)).argmax(axis=1)]
    for cause, has_fault in reversed(list(faults.items())):
        causes = np.where(has_fault[rows[tail]], cause, causes)
    p50, p90, end = np.percentile(times[:, -1], (50, 90, 100), method="inverted_cdf").round(2).tolist()
    return PhaseTimes(len(rows), p50, p90, end, dict(Counter(causes.tolist()).most_common()))
