"""Protection of a client's few examples against being memorised. See journal/overfitting.md."""

from collections.abc import Sequence

from fedlap.training.examples import Example

_MIN_HELD_OUT_LOSS = 1e-6


class MemorisationGuard:
    """Shrinks the steps on examples whose loss has fallen further than the held-out loss.

    Adam's step does not shrink with the gradient, so a long tenure would memorise a few chats. Examples
    that repeat without being memorised, as in a large cohort, keep the full step size.
    """

    def __init__(
        self,
        loss_ratio: float = 0.9,
        exponent: float = 12.0,
        *,
        first_relative_losses: dict[bytes, float] | None = None,
    ) -> None:
        """The guard continues from `first_relative_losses`, which is by Example.key, and updates it."""
        self._loss_ratio = loss_ratio
        self._exponent = exponent
        self._held_out_loss, self.has_held_out_loss = 1.0, False
        self._first_relative_losses = {} if first_relative_losses is None else first_relative_losses

    def record_held_out_loss(self, loss: float) -> None:
        """Record the loss on a fixed held-out example. Without one, every fall counts as memorisation."""
        self._held_out_loss, self.has_held_out_loss = max(_MIN_HELD_OUT_LOSS, loss), True

    def assume_held_out_loss(self, loss: float) -> None:
        """Use `loss` until one is recorded: the held-out example is new, or there is none."""
        self._held_out_loss, self.has_held_out_loss = max(_MIN_HELD_OUT_LOSS, loss), False

    def scale_first_losses(self, factor: float) -> None:
        """`factor` is the loss on the previous held-out example, divided by that on the new one."""
        for key in self._first_relative_losses:
            self._first_relative_losses[key] *= factor

    def has_first_loss(self, example: Example) -> bool:
        return example.key in self._first_relative_losses

    def compute_expected_loss(self, example: Example) -> float:
        """Return the first loss of `example`, scaled by the change of the held-out loss."""
        return self._held_out_loss * self._first_relative_losses[example.key]

    def is_inflated(self, loss: float, true_loss: float) -> bool:
        """Return whether `true_loss` would look memorised after a first loss of `loss`, which may be NaN."""
        return not self._loss_ratio * loss <= true_loss

    def record_first_loss(self, example: Example, loss: float, held_out_loss: float) -> None:
        """`held_out_loss` is that of the same weights, which may be worse than the last evaluated ones."""
        self._first_relative_losses.setdefault(example.key, loss / max(held_out_loss, self._held_out_loss))

    def compute_step_factor(
        self, batch: Sequence[Example], losses: Sequence[float], should_record: bool = True
    ) -> float:
        """Return the factor on the learning rate of `batch`. With `should_record`, keep its first losses."""
        first_losses = self._first_relative_losses
        get_first_loss = first_losses.setdefault if should_record else first_losses.get
        expected_loss = self._held_out_loss * sum(
            get_first_loss(example.key, loss / self._held_out_loss)
            for example, loss in zip(batch, losses, strict=True)
        )
        loss, threshold = sum(losses), self._loss_ratio * expected_loss
        return float((loss / threshold) ** self._exponent) if loss < threshold else 1.0
