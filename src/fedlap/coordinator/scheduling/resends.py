"""Since when the clients of one round have been sending a lost aggregator's uploads again. No I/O."""

import math
from collections.abc import Set


class ResendWindow:
    def __init__(self) -> None:
        self.start_time = -math.inf
        self.lost_ids: set[str] = set()
        """The clients whose complete update was lost. Those of incomplete uploads are unknown."""
        self._loss_count: int | None = None

    def record_losses(self, lost_ids: Set[str], loss_count: int, now: float) -> None:
        if lost_ids or self._loss_count not in (None, loss_count):
            self.start_time = now
        self.lost_ids |= lost_ids
        self._loss_count = loss_count

    def record_previous_end(self, now: float) -> None:
        """A client sends the previous round's update first, which delays this round's."""
        if self.start_time > -math.inf:
            self.start_time = now
