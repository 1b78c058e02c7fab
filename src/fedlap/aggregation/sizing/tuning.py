"""What a masked job trains and how fast, as rules that were fitted to measurements. See ../README.md."""

import math
from statistics import fmean

from fedlap.aggregation.privacy.noise import list_version_variances
from fedlap.protocol.job import JobDescriptor, compute_min_gain_clip
from fedlap.protocol.privacy import STRIPE_COUNT

# The weight of the last version's noise, against the mean over the versions that clients train on.
_FINAL_VERSION_WEIGHT = 0.75
# RMS of an Adam update per learning_rate x sqrt(local_steps).
_ADAM_RMS_FACTOR = 1.3
# The limit on the RMS over a typical update's. With noise every update is scaled to the limit.
_NOISELESS_RMS_LIMIT = 1.25
_NOISY_RMS_LIMIT = 0.8
# At the best rate the noise adds this loss, as noise_sensitivity predicts it. The real one is about half.
_TOLERATED_LOSS_NATS = 0.23
# For a model whose sensitivity is unknown: the same noise in units of the clipping RMS, from SmolLM2.
_TOLERATED_NOISE = 4.0
# A value may move this many times the mean update, to make up for those that are not trained.
_PREFERRED_SERVER_RATE = 4.0
# At 24, 1/32 of the values overshoot even without noise.
_MAX_SERVER_RATE = 14.0
_MIN_TRAINED_SHARE = 1 / 64
_MAX_NOISY_SHARE = 1 / 32
MAX_NOISY_BLOCK_RATE = _MAX_SERVER_RATE * _MAX_NOISY_SHARE
# The cohort's sampling noise adds up over the passes. With fewer clients per pass it limits the rate.
_CLIENTS_PER_PASS = 4
_MIN_COHORT_RATE = 0.25
# A cohort of up to this size trains every value, because a higher rate would amplify its sampling noise.
_SMALL_COHORT_SIZE = 8
# Noise on a vector's values, each of which scales a whole column, counts this many times.
_VECTOR_NOISE_FACTOR = 10.0
# Gain = _MAX_GAIN_NATS x (1 - (1 + x / _FIRST_GAIN_STEPS) ** -_GAIN_EXPONENT), less _NOISE_LOSS_NATS for
# noise of the tolerated variance. x is steps x sqrt(batch_size) x block rate. See journal/gain-prediction.md.
_MAX_GAIN_NATS = 1.78
_FIRST_GAIN_STEPS = 0.76
_GAIN_EXPONENT = 0.2
_NOISE_LOSS_NATS = 0.064
_GAIN_ERROR_NATS = 0.04
_FORMER_FIRST_GAIN_STEPS = 0.4
# The noise on the statistics, as a share of the summed norms of a cohort's.
_TARGET_STATISTICS_ERROR = 0.025 * math.sqrt(0.5)
_STATISTICS_SHARE_RANGE = (0.01, 0.3)
# With noise, the clip of a gain is this many nats times the expected share of the learning, within the range.
_FULL_GAIN_CLIP = 3.0
_GAIN_CLIP_RANGE = (0.5, 2.0)
# The rest pays for one stripe of zeros, which every update holds. At the format's limit of 0.99,
# rounding would make some descriptors invalid.
_EVALUATION_STATISTICS_SHARE = 0.989


def choose_clipping_rms(job: JobDescriptor, has_noise: bool) -> float:
    typical_rms = job.spec.update_rms or _ADAM_RMS_FACTOR * job.learning_rate * math.sqrt(
        job.spec.local_steps
    )
    return typical_rms * (_NOISY_RMS_LIMIT if has_noise else _NOISELESS_RMS_LIMIT)


def estimate_noise_variance(job: JobDescriptor, correlation: float) -> float:
    """Return the variance of the noise that harms the job, in units of one draw's."""
    variances = list_version_variances(correlation, -(-job.spec.rounds // len(job.layout.blocks)))
    return _FINAL_VERSION_WEIGHT * variances[-1] + (1 - _FINAL_VERSION_WEIGHT) * fmean(variances)


def estimate_relative_noise(job: JobDescriptor, noise_multiplier: float, correlation: float) -> float:
    """Return the job's noise, if it trained every value at a rate of 1, over what the model tolerates.

    `noise_multiplier` is relative to the mean norm of an update.
    """
    parameter_count = max(block.parameter_count for block in job.layout.blocks)
    variance = parameter_count * estimate_noise_variance(job, correlation)
    tolerated_noise = _TOLERATED_NOISE
    if (sensitivity := job.layout.noise_sensitivity) is not None:
        tolerated_noise = math.sqrt(_TOLERATED_LOSS_NATS / sensitivity) / choose_clipping_rms(job, True)
    return noise_multiplier * math.sqrt(variance) / job.spec.clients_per_round / tolerated_noise


def choose_block_rate(job: JobDescriptor, relative_noise: float) -> float:
    """Return the server rate times the trained share, which decides both the gain and the noise's harm."""
    spec, cohort_rate = job.spec, 1.0
    if spec.learning_rate is None:  # The rule was tuned with the default.
        cohort_rate = math.sqrt(
            spec.clients_per_round / _CLIENTS_PER_PASS * len(job.layout.blocks) / spec.rounds
        )
    return 1 / math.hypot(1 / min(max(cohort_rate, _MIN_COHORT_RATE), 1.0), relative_noise)


def choose_trained_share(job: JobDescriptor, relative_noise: float) -> float:
    """Return the least share of a block's values that learns about as much as all would."""
    small_cohort_share = 0.0 if relative_noise else _SMALL_COHORT_SIZE / job.spec.clients_per_round
    share = choose_block_rate(job, relative_noise) / _PREFERRED_SERVER_RATE
    return min(
        max(share, small_cohort_share, _MIN_TRAINED_SHARE), _MAX_NOISY_SHARE if relative_noise else 1.0
    )


def choose_server_rate(job: JobDescriptor, relative_noise: float, trained_share: float) -> float:
    return min(choose_block_rate(job, relative_noise) / trained_share, _MAX_SERVER_RATE)


def choose_vector_rate_factor(job: JobDescriptor, relative_noise: float) -> float:
    """In a model without matrices, the vectors are the weights."""
    if not any(len(tensor.shape) > 1 for block in job.layout.blocks for tensor in block.tensors):
        return 1.0
    vector_rate = choose_block_rate(job, _VECTOR_NOISE_FACTOR * relative_noise)
    return vector_rate / choose_block_rate(job, relative_noise)


def choose_statistics_cost(job: JobDescriptor, budget_per_round: float) -> float:
    """Return the cost of one update's statistics."""
    if job.spec.kind == "evaluation":
        return budget_per_round * _EVALUATION_STATISTICS_SHARE
    share = (job.spec.clients_per_round * _TARGET_STATISTICS_ERROR) ** -2 / budget_per_round
    return budget_per_round * min(max(share, _STATISTICS_SHARE_RANGE[0]), _STATISTICS_SHARE_RANGE[1])


def choose_gain_clip(job: JobDescriptor) -> float:
    """A wider clip adds noise to the gain of the private `job`, and a narrower one understates it."""
    clip = _FULL_GAIN_CLIP * estimate_gain_share(job) if job.spec.kind == "training" else 0.0
    clip = round(min(max(clip, _GAIN_CLIP_RANGE[0]), _GAIN_CLIP_RANGE[1]), 1)
    return max(clip, compute_min_gain_clip(job.spec))


def _estimate_noiseless_gain(job: JobDescriptor, block_rate: float) -> float:
    # More tokens align an update better with the cohort's gradient, and its length grows with local_steps.
    step_count = (
        job.spec.rounds / len(job.layout.blocks) * job.spec.local_steps * math.sqrt(job.spec.batch_size)
    )
    return _MAX_GAIN_NATS * (1 - math.pow(1 + step_count * block_rate / _FIRST_GAIN_STEPS, -_GAIN_EXPONENT))


def estimate_gain_nats(job: JobDescriptor) -> float:
    """Return the expected fall of the private `job`'s loss. It is negative if the noise costs more."""
    guarantee = job.get_guarantee()
    noise_multiplier = job.get_masking().noise_multiplier / guarantee.mean_norm
    block_rate = job.server_learning_rate * job.stripe_count / STRIPE_COUNT
    noise = block_rate * estimate_relative_noise(job, noise_multiplier, guarantee.noise_correlation)
    return _estimate_noiseless_gain(job, block_rate) - _NOISE_LOSS_NATS * noise**2


def estimate_gain_share(job: JobDescriptor) -> float:
    """Return estimate_gain_nats as a share of what `job` would gain without noise."""
    return min(estimate_gain_nats(job) / _estimate_noiseless_gain(job, choose_block_rate(job, 0.0)), 1.0)


def describe_expected_gain(job: JobDescriptor) -> str:
    if job.predates_format_5:  # Its exports store the statement with this earlier rule.
        distance = job.spec.rounds / len(job.layout.blocks) * job.spec.local_steps / _FORMER_FIRST_GAIN_STEPS
        block_rate = job.get_masking().rate_factor * job.stripe_count / STRIPE_COUNT
        share = min(math.log1p(distance * block_rate) / math.log1p(distance * choose_block_rate(job, 0.0)), 1)
    elif (gain := estimate_gain_nats(job)) < _GAIN_ERROR_NATS:
        outcome = "the model to get worse" if gain < 0 else "no clear gain, and the model may get worse"
        return f"expect {outcome}, because of the noise. Raise clients_per_round or the privacy budget"
    else:
        share = estimate_gain_share(job)
    return f"expect about {share:.0%} of the learning without noise"
