"""The aggregator's side of one job's seal, as a state machine without I/O.

    idle --freeze--> frozen --select--> selected
      ^                 |                  |
      +-----------------+------------------+  unfreeze, abort, a higher epoch, or the round closes

A freeze with a higher (epoch, attempt) replaces the current seal in any state.
"""

from collections.abc import Collection

import msgspec

from fedlap.protocol.errors import FencedError, InvalidInputError
from fedlap.protocol.seal_messages import SealLabel


class SealFence:
    """Guarantees that one label names one selection, and that a superseded label names none."""

    def __init__(self) -> None:
        self._highest = (0, -1)
        self._label: SealLabel | None = None
        self._candidates: frozenset[str] = frozenset()
        self._selection: frozenset[str] | None = None

    def is_frozen(self, round_number: int) -> bool:
        return self._label is not None and self._label.round == round_number

    def freeze_round(self, label: SealLabel, client_ids: Collection[str]) -> frozenset[str]:
        """Start the seal of `label` and return its candidates. A repeat returns the first answer."""
        if (label.epoch, label.attempt) > self._highest:
            self._reset_seal(label.epoch, label.attempt)
            self._label = label
            self._candidates = frozenset(client_ids)
        self._require_attempt(label)
        return self._candidates

    def select_updates(self, label: SealLabel, client_ids: Collection[str]) -> frozenset[str]:
        """Bind `label` to a subset of the candidates."""
        self._require_attempt(label)
        selection = frozenset(client_ids)
        if self._selection is None:
            if not selection <= self._candidates:
                unknown_count = len(selection - self._candidates)
                raise InvalidInputError(f"{unknown_count} client_ids were not in the freeze reply")
            self._label, self._selection = label, selection
        if (label, selection) != (self._label, self._selection):
            raise FencedError(f"{_format_label(label)} already has another selection")
        return self._selection

    def awaits_selection(self, label: SealLabel) -> bool:
        return self._selection is None and self._label == msgspec.structs.replace(label, selection_digest="")

    def get_selection(self, label: SealLabel) -> frozenset[str]:
        if label != self._label or self._selection is None:
            raise FencedError(f"{_format_label(label)} is not the selected seal")
        return self._selection

    def unfreeze_round(self, label: SealLabel) -> None:
        """End the seal of `label`. If its freeze is still in transit, that freeze is refused."""
        if (label.epoch, label.attempt) < self._highest:
            raise self._create_fenced_error(label)
        self._reset_seal(label.epoch, label.attempt)

    def abort_seal(self) -> None:
        """End the current seal, whose candidates may no longer be held."""
        self._reset_seal(*self._highest)

    def observe_epoch(self, epoch: int) -> None:
        if epoch > self._highest[0]:
            self._reset_seal(epoch, -1)

    def observe_rounds(self, open_rounds: Collection[int]) -> None:
        if self._label is not None and self._label.round not in open_rounds:
            self.abort_seal()

    def _reset_seal(self, epoch: int, attempt: int) -> None:
        self._highest = (epoch, attempt)
        self._label, self._candidates, self._selection = None, frozenset(), None

    def _require_attempt(self, label: SealLabel) -> None:
        current = self._label
        if current is None or label != msgspec.structs.replace(
            current, selection_digest=label.selection_digest
        ):
            raise self._create_fenced_error(label)

    def _create_fenced_error(self, label: SealLabel) -> FencedError:
        return FencedError(f"{_format_label(label)} is not active; the highest seal is {self._highest}")


def _format_label(label: SealLabel) -> str:
    return f"seal ({label.epoch}, {label.attempt}) of round {label.round}"
