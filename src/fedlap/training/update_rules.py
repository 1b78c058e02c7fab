"""How the gradients of a round's steps become its update. See journal/update-rule.md."""

import math
from typing import Protocol

import numpy as np

from fedlap.codec.grid import list_tensor_ranges
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.training.backend import ModelBackend, Values

# Above this server rate times trained share, a step overshoots unless local steps correct it.
_MAX_STATIC_BLOCK_RATE = 0.25
_MOMENTUM_DECAY, _VARIANCE_DECAY, _ADAM_EPSILON = 0.9, 0.999, 1e-8
# The temporary arrays of this many values stay in the processor's cache.
_CHUNK_VALUES = 2**15


class UpdateRule(Protocol):
    values: Values
    """The working copy, at which the next gradient is computed."""

    def apply_gradient(self, gradient: Values, step_factor: float) -> None:
        """Move `values` `step_factor` times as far as in a typical step. This may overwrite `gradient`."""

    def compute_update(self) -> Values:
        """Return the change of the trained values. This ends the round."""


class AdamPath:
    """Moves the working copy with Adam. The update is the distance that it has moved.

    Where the server multiplies updates, the steps are that much longer and the update is divided by as much.
    The later steps then correct an overshoot that the server's step would have.
    """

    def __init__(self, job: JobDescriptor, block: int, backend: ModelBackend) -> None:
        self._step_scale = max(job.server_learning_rate, 1.0)
        self._learning_rate = job.learning_rate * self._step_scale
        self._block, self._backend, self._step_count = block, backend, 0
        self.values = backend.read_trained_values(block)
        self._moments = np.zeros((2, self.values.size), np.float32)

    @np.errstate(all="ignore")  # The round's loss reports a divergence.
    def apply_gradient(self, gradient: Values, step_factor: float) -> None:
        self._step_count += 1
        # The moments are stored without their factors (1 - decay), which the scalars here supply.
        deviation_scale = math.sqrt((1 - _VARIANCE_DECAY) / (1 - _VARIANCE_DECAY**self._step_count))
        momentum_scale = (1 - _MOMENTUM_DECAY) / (1 - _MOMENTUM_DECAY**self._step_count)
        step_size = self._learning_rate * step_factor * momentum_scale / deviation_scale
        for start in range(0, gradient.size, _CHUNK_VALUES):
            chunk = slice(start, start + _CHUNK_VALUES)
            (momentum, variance), step = self._moments[:, chunk], gradient[chunk]
            momentum *= _MOMENTUM_DECAY
            momentum += step
            variance *= _VARIANCE_DECAY
            variance += np.square(step, out=step)
            np.sqrt(variance, out=step)
            step += _ADAM_EPSILON / deviation_scale
            np.divide(momentum, step, out=step)
            step *= step_size
            self.values[chunk] -= step

    def compute_update(self) -> Values:
        del self._moments
        self.values -= self._backend.read_trained_values(self._block)
        self.values /= self._step_scale
        return self.values


class GradientRoot:
    """Sums the round's gradients g. The update is -sign(g) sqrt(|g| x its rate factor).

    Noise makes the update's norm scarce. Adam's path spends it on all values alike, and on its first steps.
    At a high rate the working copy moves, so that on average the gradients are those after the server's step.
    """

    def __init__(self, job: JobDescriptor, block: int, values: Values) -> None:
        self._job, self.values = job, values
        layout, trained = job.layout.blocks[block], get_block_values(job, block)
        self._ranges = [
            (tensor, slice(*map(trained.count_before, bounds)))
            for tensor, bounds in zip(layout.tensors, list_tensor_ranges(layout), strict=True)
        ]
        self._total = np.zeros_like(values)
        block_rate = job.server_learning_rate * job.stripe_count / STRIPE_COUNT
        self._remaining_steps = float(job.spec.local_steps if block_rate > _MAX_STATIC_BLOCK_RATE else 0)
        """A round that exceeds its budget moves no further than one that fills it."""

    @np.errstate(all="ignore")
    def apply_gradient(self, gradient: Values, step_factor: float) -> None:
        self._total += gradient
        if step_factor := min(step_factor, self._remaining_steps):
            self._remaining_steps -= step_factor
            step, share = self._convert_to_update(gradient), 2 * step_factor / self._job.spec.local_steps
            for tensor, positions in self._ranges:
                self.values[positions] += step[positions] * float(
                    share * self._job.compute_tensor_rate(tensor)
                )

    def compute_update(self) -> Values:
        return self._convert_to_update(self._total)

    @np.errstate(all="ignore")
    def _convert_to_update(self, gradient: Values) -> Values:
        """The result has the clipping RMS, unless `gradient` is zero."""
        update, masking = np.abs(gradient), self._job.get_masking()
        for tensor, positions in self._ranges:
            update[positions] *= tensor.rate_factor
        update /= max(update.mean(), np.finfo(np.float32).tiny)
        np.copysign(np.sqrt(update, out=update), gradient, out=update)
        update *= -masking.clip_level * masking.scale
        return update


def create_update_rule(job: JobDescriptor, block: int, backend: ModelBackend) -> UpdateRule:
    if job.guarantee:
        return GradientRoot(job, block, backend.read_trained_values(block))
    return AdamPath(job, block, backend)
