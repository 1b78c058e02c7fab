"""Keeps the losses of diverged weights out of the memorisation guard."""

import math
from collections.abc import Callable, Sequence

from fedlap.protocol.job import JobDescriptor
from fedlap.training.dataset import ClientDataset
from fedlap.training.examples import Example
from fedlap.training.history import TrainingHistory

MIN_DIVERGENCE_NATS = 2.0


def _compute_token_loss(loss_sum: tuple[Example, float]) -> float:
    example, loss = loss_sum
    return math.inf if math.isnan(loss) else loss / len(example.target_positions)


class FirstLosses:
    """The losses of one round's new examples, which the guard gets after two checks of one pass each.

    Under a guarantee the schedule has time for one pass per step after the first, and for one at the end.
    A round of one step records nothing there, and the guard has no effect on its normalised update.
    """

    def __init__(
        self,
        job: JobDescriptor,
        dataset: ClientDataset,
        history: TrainingHistory,
        compute_mean_loss: Callable[[Sequence[Example]], float],
    ) -> None:
        """`compute_mean_loss` uses the stored weights, without the round's steps."""
        self._job, self._dataset, self._history = job, dataset, history
        self._compute_mean_loss = compute_mean_loss
        self._loss_sums: list[tuple[Example, float]] = []
        self._step_count = 0
        self._held_out_loss: float | None = None
        """Of the stored weights. 0 without a held-out example."""

    def add_step(self, batch: Sequence[Example], losses: Sequence[float]) -> None:
        guard, held_out_example = self._dataset.guard, self._dataset.held_out_example
        self._loss_sums += (
            pair for pair in zip(batch, losses, strict=True) if not guard.has_first_loss(pair[0])
        )
        self._step_count += 1
        has_time = self._job.guarantee is None or self._step_count > 1
        if has_time and self._loss_sums and self._held_out_loss is None:
            self._held_out_loss = self._compute_mean_loss([held_out_example]) if held_out_example else 0.0

    def record_losses(self, round_number: int, has_moved: bool) -> None:
        """`has_moved`: the steps changed the weights. An example that is omitted stays new."""
        if self._held_out_loss is None or self._has_diverged(self._held_out_loss):
            return
        for example, loss in self._correct_losses() if has_moved else self._loss_sums:
            self._history.record_first_round(example.key, round_number)
            self._dataset.guard.record_first_loss(example, loss, self._held_out_loss)

    def _has_diverged(self, held_out_loss: float) -> bool:
        """Diverged weights have about the same loss on every example, so no ratio to it is meaningful."""
        _, min_loss = self._history.held_out_reference or (b"", held_out_loss)
        return not held_out_loss <= self._job.spec.divergence_factor * min_loss + MIN_DIVERGENCE_NATS

    def _correct_losses(self) -> list[tuple[Example, float]]:
        """If the round's own steps inflated its highest loss, return losses of the stored weights instead."""
        example, loss = max(self._loss_sums, key=_compute_token_loss)
        stored_loss = self._compute_loss_sum(example)
        if not self._dataset.guard.is_inflated(loss, stored_loss):
            return self._loss_sums
        others = [] if self._job.guarantee else [item for item, _ in self._loss_sums if item is not example]
        return [(example, stored_loss), *((item, self._compute_loss_sum(item)) for item in others)]

    def _compute_loss_sum(self, example: Example) -> float:
        return self._compute_mean_loss([example]) * len(example.target_positions)
