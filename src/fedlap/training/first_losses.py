"""Keeps the losses of diverged weights out of the memorisation guard."""

import math
from collections.abc import Callable, Sequence
from statistics import median_low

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

    Under a guarantee the schedule has time for one pass per step after the first, or for one after it.
    A round of one step records nothing there, and the guard has no effect on its normalised update.
    """

    def __init__(
        self,
        job: JobDescriptor,
        dataset: ClientDataset,
        history: TrainingHistory,
        compute_mean_loss: Callable[[Sequence[Example]], float],
        vocabulary_size: int,
    ) -> None:
        """`compute_mean_loss` uses the stored weights, without the round's steps."""
        self._job, self._dataset, self._history = job, dataset, history
        self._compute_mean_loss = compute_mean_loss
        self._max_token_loss = math.log(vocabulary_size) + MIN_DIVERGENCE_NATS
        """A limit that needs no reference loss. An untrained model has the loss log(vocabulary_size)."""
        self._loss_sums: list[tuple[Example, float]] = []
        self._step_count = self._first_step_example_count = 0
        self._has_time_for_correction = True
        self._has_diverged_example = False
        self._held_out_loss: float | None = None
        """Of the stored weights. 0 without a held-out example."""

    def add_step(self, batch: Sequence[Example], losses: Sequence[float]) -> None:
        guard, held_out_example = self._dataset.guard, self._dataset.held_out_example
        self._loss_sums += (
            pair for pair in zip(batch, losses, strict=True) if not guard.has_first_loss(pair[0])
        )
        self._step_count += 1
        if self._step_count == 1:
            self._first_step_example_count = len(self._loss_sums)
        if held_out_example is None:
            self._has_diverged_example |= any(map(self._has_example_diverged, batch, losses))
        has_time = self._job.guarantee is None or self._step_count > 1
        self._has_time_for_correction = True
        if has_time and self._loss_sums and self._held_out_loss is None:
            self._held_out_loss = self._compute_mean_loss([held_out_example]) if held_out_example else 0.0
            self._has_time_for_correction = self._job.guarantee is None or held_out_example is None

    def record_losses(self, round_number: int, has_moved: bool) -> None:
        """`has_moved`: the steps changed the weights. An example that is omitted stays new."""
        if (
            self._held_out_loss is None
            or self._has_diverged_example
            or self._has_diverged(self._held_out_loss)
        ):
            return
        loss_sums = self._loss_sums
        if has_moved and self._has_time_for_correction:
            loss_sums = self._correct_losses()
        elif has_moved:  # Only the first step ran on the stored weights.
            loss_sums = loss_sums[: self._first_step_example_count]
        if loss_sums and median_low(map(_compute_token_loss, loss_sums)) > self._max_token_loss:
            return
        for example, loss in loss_sums:
            self._history.record_first_round(example.key, round_number)
            self._dataset.guard.record_first_loss(example, loss, self._held_out_loss)

    def _has_diverged(self, held_out_loss: float) -> bool:
        """Diverged weights have about the same loss on every example, so no ratio to it is meaningful."""
        _, min_loss = self._history.held_out_reference or (b"", held_out_loss)
        return self._exceeds_divergence_limit(held_out_loss, min_loss)

    def _has_example_diverged(self, example: Example, loss: float) -> bool:
        """Without a held-out example, the examples that have a first loss are the only reference."""
        guard, token_count = self._dataset.guard, len(example.target_positions)
        return guard.has_first_loss(example) and self._exceeds_divergence_limit(
            loss / token_count, guard.compute_expected_loss(example) / token_count
        )

    def _exceeds_divergence_limit(self, token_loss: float, healthy_loss: float) -> bool:
        return not token_loss <= self._job.spec.divergence_factor * healthy_loss + MIN_DIVERGENCE_NATS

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
