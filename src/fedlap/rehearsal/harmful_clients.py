"""What harmful clients add to a rehearsed round's mean. See journal/harmful-clients.md."""

import math

import numpy as np

from fedlap.aggregation.masking.masked import compute_sum_limit
from fedlap.aggregation.proof.limits import compute_norm_limits
from fedlap.codec.kernels import Floats
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.job import JobDescriptor
from fedlap.rehearsal.model_state import ModelState
from fedlap.rehearsal.settings import RehearsalSettings

# A search needs about 2**46 prefixes for this many, and then passes 1.4 times the norm.
_CANCELLED_REPETITION_COUNT = 4


def _compute_harmful_level(job: JobDescriptor) -> float:
    """Return the RMS, in levels, of the largest update that a search gets accepted."""
    masking, parameter_count = job.get_masking(), job.count_parameters(1)
    limits = compute_norm_limits(masking, parameter_count, masking.max_stripes)
    value_count = get_trained_values(parameter_count, masking.max_stripes).count
    return limits.compute_searched_norm(_CANCELLED_REPETITION_COUNT) / math.sqrt(value_count)


def add_harmful_updates(
    model: ModelState,
    settings: RehearsalSettings,
    number: int,
    mean: Floats,
    delta: Floats,
    honest_count: float,
) -> Floats:
    """Return the honest `mean` of round `number`, with updates that reverse the gradient behind `delta`."""
    job, masking, harmful_count = model.job, model.job.get_masking(), settings.harmful_share * honest_count
    direction, divisor = -delta.astype(np.float64), honest_count
    if job.guarantee is not None:  # An honest update is the gradient's root.
        direction, divisor = direction * np.abs(direction), job.sum_divisor
    direction *= harmful_count / divisor / (math.sqrt(np.mean(direction**2)) or 1.0)
    limit = masking.scale / divisor * compute_sum_limit(masking, job.count_parameters(number), honest_count)
    level = _compute_harmful_level(model.planned_job)
    if settings.harmful_update == "dense":
        return np.clip(mean + masking.scale * level * direction, -limit, limit).astype(np.float32)
    fraction = np.random.default_rng([job.spec.seed, number]).random()
    # The proof limits the L2 norm, which the harmful clients concentrate on the same values.
    share = (masking.scale * level * harmful_count / divisor / limit) ** 2
    indices = np.argsort(-np.abs(direction))[: int(share * mean.size + fraction)]
    mean = mean.copy()
    mean[indices] = limit * np.sign(direction[indices])
    return mean
