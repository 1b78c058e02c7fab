"""Gives a queue a share of the event loop's time, however long the loop's iterations are."""

import time
from collections.abc import Callable

_MAX_CALLBACK_SECONDS = 0.05


class LoopShare:
    """With one batch per iteration, other slow callbacks would limit a queue to a few batches a second."""

    def __init__(self, time_factor: float) -> None:
        self._time_factor = time_factor
        self._backlog_time: float | None = None
        """The end of the previous call, if it left a backlog."""

    def run_batches(self, run_batch: Callable[[], bool]) -> None:
        """Run one batch, and more for `time_factor` times as long as the backlog has waited for this call.

        `run_batch` returns whether a backlog remains.
        """
        deadline = time.monotonic()
        if self._backlog_time is not None:
            deadline += min(self._time_factor * (deadline - self._backlog_time), _MAX_CALLBACK_SECONDS)
        while (has_backlog := run_batch()) and time.monotonic() < deadline:
            pass
        self._backlog_time = time.monotonic() if has_backlog else None
