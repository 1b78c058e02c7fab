"""How the gradients of a round's steps become its update. See journal/update-rule.md."""

import math
from typing import Protocol

import torch

from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.training.pytorch.stored_model import StoredModel
from fedlap.training.pytorch.working_copy import WorkingCopy

# Above this server rate times trained share, a step overshoots unless local steps correct it.
_MAX_STATIC_BLOCK_RATE = 0.25


class UpdateRule(Protocol):
    def apply_gradient(self, step_factor: float) -> None:
        """Use the working copy's gradient, and move it `step_factor` times as far as a typical step."""

    def compute_update(self) -> torch.Tensor:
        """Return the change of the trained values. This ends the round."""


class AdamPath:
    """Moves the working copy with Adam. The update is the distance that it has moved.

    Where the server multiplies updates, the steps are that much longer and the update is divided by as much.
    The later steps then correct an overshoot that the server's step would have.
    """

    def __init__(self, job: JobDescriptor, model: StoredModel, working_copy: WorkingCopy) -> None:
        self._step_scale = max(job.server_learning_rate, 1.0) if job.masking else 1.0
        self._learning_rate = job.learning_rate * self._step_scale
        self._model, self._working_copy = model, working_copy
        working_copy.values.grad = working_copy.gradient
        self._optimiser = torch.optim.Adam([working_copy.values], fused=True)

    def apply_gradient(self, step_factor: float) -> None:
        self._optimiser.param_groups[0]["lr"] = self._learning_rate * step_factor
        self._optimiser.step()

    def compute_update(self) -> torch.Tensor:
        self._optimiser.state.clear()
        self._model.add_stored_values(self._working_copy, -1)
        return self._working_copy.values.div_(self._step_scale)


class GradientRoot:
    """Sums the round's gradients g. The update is -sign(g) sqrt(|g| x its rate factor).

    Noise makes the update's norm scarce. Adam's path spends it on all values alike, and on its first steps.
    At a high rate the working copy moves, so that on average the gradients are those after the server's step.
    """

    def __init__(self, job: JobDescriptor, block: int, working_copy: WorkingCopy) -> None:
        self._job, self._working_copy = job, working_copy
        self._ranges = [
            (tensor, working_copy.locate_range(tensor.name, 0, math.prod(tensor.shape)))
            for tensor in job.layout.blocks[block].tensors
        ]
        self._total = torch.zeros_like(working_copy.gradient)
        block_rate = job.server_learning_rate * job.stripe_count / STRIPE_COUNT
        self._remaining_steps = float(job.spec.local_steps if block_rate > _MAX_STATIC_BLOCK_RATE else 0)
        """A round that exceeds its budget moves no further than one that fills it."""

    def apply_gradient(self, step_factor: float) -> None:
        job, working_copy = self._job, self._working_copy
        self._total.sub_(working_copy.gradient)
        if step_factor := min(step_factor, self._remaining_steps):
            self._remaining_steps -= step_factor
            step = self._convert_to_update(-working_copy.gradient).mul_(
                2 * step_factor / job.spec.local_steps
            )
            for tensor, positions in self._ranges:
                working_copy.values[positions].add_(step[positions], alpha=job.compute_tensor_rate(tensor))

    def compute_update(self) -> torch.Tensor:
        return self._convert_to_update(self._total)

    def _convert_to_update(self, direction: torch.Tensor) -> torch.Tensor:
        """The result has the clipping RMS, unless `direction`, which is overwritten, is zero."""
        for tensor, positions in self._ranges:
            direction[positions] *= tensor.rate_factor
        magnitudes, masking = direction.abs(), self._job.get_masking()
        magnitudes /= magnitudes.mean().clamp(min=torch.finfo(direction.dtype).tiny)
        return magnitudes.sqrt_().copysign_(direction).mul_(masking.clip_level * masking.scale)


def create_update_rule(
    job: JobDescriptor, block: int, model: StoredModel, working_copy: WorkingCopy
) -> UpdateRule:
    return GradientRoot(job, block, working_copy) if job.guarantee else AdamPath(job, model, working_copy)
