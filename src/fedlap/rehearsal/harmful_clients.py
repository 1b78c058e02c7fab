"""What harmful clients add to a rehearsed round's mean. See journal/harmful-clients.md."""

import math

import numpy as np

from fedlap.aggregation.masking.masked import compute_sum_limit
from fedlap.aggregation.masking.masked_format import MEAN_SAMPLES_PER_SUM, SAMPLE_COUNT
from fedlap.aggregation.masking.range_check import compute_max_sum_rms
from fedlap.codec.kernels import Floats
from fedlap.protocol.job import FULL_CHECK_FORMAT_VERSION
from fedlap.rehearsal.model_state import ModelState
from fedlap.rehearsal.settings import RehearsalSettings

# A client that sets one in SAMPLE_COUNT of its values passes once in e rounds, which gets the most counted.
_UNSAMPLED_SHARE = 1 / (math.e * SAMPLE_COUNT)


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
    # A harmful client omits the blinding, and uses its allowance for the values.
    level = compute_max_sum_rms(model.planned_job.get_masking()) / math.sqrt(MEAN_SAMPLES_PER_SUM)
    if settings.harmful_update == "dense":
        return np.clip(mean + masking.scale * level * direction, -limit, limit).astype(np.float32)
    fraction = np.random.default_rng([job.spec.seed, number]).random()
    share = harmful_count * _UNSAMPLED_SHARE
    if model.planned_job.format_version == FULL_CHECK_FORMAT_VERSION:
        # The check limits the L2 norm, which the harmful clients concentrate on the same values.
        share = (masking.scale * level * harmful_count / divisor / limit) ** 2
    indices = np.argsort(-np.abs(direction))[: int(share * mean.size + fraction)]
    mean = mean.copy()
    mean[indices] = limit * np.sign(direction[indices])
    return mean
