"""Derives a job's masking parameters from its settings and the policy. See journal/masking-parameters.md."""

import bisect
import math

import msgspec
from msgspec.structs import replace

from fedlap.aggregation.privacy.budget import plan_guarantee
from fedlap.aggregation.privacy.noise import MAX_NOISE_DEVIATIONS, compute_max_deviation
from fedlap.aggregation.privacy.policy import MAX_DEVIATION
from fedlap.aggregation.proof.limits import CLIP_LEVEL_STEPS, MAX_CLIP_LEVEL, find_limit_violation
from fedlap.aggregation.sizing import tuning
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import FleetCosts, PolicyReply
from fedlap.protocol.periods import parse_period
from fedlap.protocol.privacy import (
    DEFAULT_EPSILON,
    DEFAULT_EVALUATION_EPSILON,
    DEFAULT_MIN_SUM_SIZE,
    MAX_EVALUATION_SET_COUNT,
    OPERATOR_KEYS_WARNING,
    PLAIN_PRIVACY,
    PRIVACY_DELTA,
    STRIPE_COUNT,
    UNRECORDED_KEYS_WARNING,
    EnvelopeKey,
    FormalGuarantee,
    MaskingParameters,
    PrivacyPolicy,
    RingBits,
)

BLANK_KEY = EnvelopeKey("0" * 64, "0" * 128)
"""For a preview of a job that is not submitted."""
FORECAST_PREFIX = "Under the policy at its submission, a"
_NO_COSTS = FleetCosts()
# The limit on one value over that on the RMS.
_VALUE_LIMIT = 4
# A slow client may send this share of the job's stripes.
_MIN_SENT_SHARE = 0.25
# Fewer trained values than this save no bytes that matter.
_MIN_TRAINED_VALUES = 2**14
# Per ring, the fewest levels per RMS of the mean update. A small cohort averages less rounding error.
_MIN_CLIP_LEVELS: dict[RingBits, float] = {12: 5.0, 16: 2.0, 20: 2.0, 24: 2.0, 32: 2.0}
# Without noise, the levels per RMS times the root of the cohort. The mean's rounding error is then below 5%.
_MIN_MEAN_LEVELS = 10
# In a smaller cohort, a set would often have too few clients for a mean.
_MIN_SPLIT_COHORT_SIZE = 30


def add_masking(
    job: JobDescriptor,
    policy: PrivacyPolicy,
    envelope_key: EnvelopeKey,
    enrolled_count: int = 0,
    origin: JobDescriptor | None = None,
    operator_holds_keys: bool = False,
    costs: FleetCosts = _NO_COSTS,
) -> JobDescriptor:
    """Return `job` with secure aggregation. Raise InvalidInputError, with the fix, if none meets `policy`."""
    spec = job.spec
    if spec.clients_per_round < policy.min_sum_size:
        raise InvalidInputError(
            f"clients_per_round ({spec.clients_per_round}) is below the key holders' minimum sum size "
            f"({policy.min_sum_size}): raise it, or ask the key holders for a lower --min-sum-size"
        )
    # Noise exists only with a guarantee.
    max_epsilon = (
        DEFAULT_EPSILON if policy.min_noise and policy.job_epsilon == math.inf else policy.job_epsilon
    )
    is_small = spec.kind == "evaluation" and DEFAULT_EVALUATION_EPSILON < max_epsilon < math.inf
    epsilon = float(spec.privacy_epsilon or (DEFAULT_EVALUATION_EPSILON if is_small else max_epsilon))
    if epsilon > policy.job_epsilon or (policy.min_noise and epsilon == math.inf):
        raise InvalidInputError(
            f"privacy_epsilon = {epsilon:g} is weaker than the key holders' policy: use at most "
            f"{max_epsilon:g}, or ask them for a higher --max-epsilon"
        )
    reply = PolicyReply(policy, (), enrolled_count, costs=costs)
    guarantee, noise = plan_guarantee(job, epsilon, reply, origin) if epsilon < math.inf else (None, 0.0)
    if (
        guarantee
        and origin
        and origin.masking
        and origin.masking.operator_holds_keys
        and not operator_holds_keys
    ):
        # The statement would otherwise lose the warning that limits the earlier rounds' guarantee.
        guarantee = replace(guarantee, covers_origin=False)
    for ring_bits in _MIN_CLIP_LEVELS:
        if masking := _plan_ring(job, policy, envelope_key, ring_bits, guarantee, noise):
            min_updates = max(job.min_updates, policy.min_sum_size)
            masking = replace(masking, operator_holds_keys=operator_holds_keys)
            return _plan_evaluation(replace(job, masking=masking, min_updates=min_updates))
    raise InvalidInputError("the noise does not fit 32 bits: raise privacy_epsilon, or lower upload_bits")


def _plan_evaluation(job: JobDescriptor) -> JobDescriptor:
    """Each set has min_sum_size clients: with noise in the fleet, and without it in nearly every round."""
    masking, cohort_size = job.get_masking(), job.spec.clients_per_round
    can_split = cohort_size >= (MAX_EVALUATION_SET_COUNT + 1) * masking.min_sum_size
    if masking.guarantee:
        can_split = masking.guarantee.fleet_size >= MAX_EVALUATION_SET_COUNT * masking.min_sum_size
        masking = replace(masking, gain_clip=tuning.choose_gain_clip(job))
    if job.spec.kind == "evaluation":
        can_split = job.min_updates >= (MAX_EVALUATION_SET_COUNT + 1) * masking.min_sum_size
    masking = replace(masking, gain_clip=job.spec.gain_clip or masking.gain_clip)
    if can_split and cohort_size >= _MIN_SPLIT_COHORT_SIZE:
        masking = replace(masking, evaluation_set_count=MAX_EVALUATION_SET_COUNT)
    return replace(job, masking=masking)


def _plan_ring(
    job: JobDescriptor,
    policy: PrivacyPolicy,
    envelope_key: EnvelopeKey,
    ring_bits: RingBits,
    guarantee: FormalGuarantee | None,
    noise_multiplier: float,
) -> MaskingParameters | None:
    """Return the parameters for a ring of `ring_bits`, or None if the sums need a wider one."""
    spec, parameter_count = job.spec, max(block.parameter_count for block in job.layout.blocks)
    mean_norm, correlation = (guarantee.mean_norm, guarantee.noise_correlation) if guarantee else (1.0, 0.0)
    noise = tuning.estimate_relative_noise(job, noise_multiplier / mean_norm, correlation)
    if spec.kind == "evaluation":
        stripe_count = min(math.ceil(STRIPE_COUNT * _MIN_TRAINED_VALUES / parameter_count), STRIPE_COUNT)
    elif spec.upload_bits == "auto":
        share = max(tuning.choose_trained_share(job, noise), _MIN_TRAINED_VALUES / parameter_count)
        stripe_count = min(round(STRIPE_COUNT * share), STRIPE_COUNT)
    else:
        stripe_count = min(STRIPE_COUNT * spec.upload_bits // ring_bits, STRIPE_COUNT)
    # At one level per clipping limit. Every level then grows by the factor that fills the ring.
    unit = MaskingParameters(
        envelope_key=envelope_key,
        ring_bits=ring_bits,
        scale=tuning.choose_clipping_rms(job, has_noise=guarantee is not None),
        max_level=_VALUE_LIMIT,
        clip_level=1.0,
        min_stripes=math.ceil(_MIN_SENT_SHARE * stripe_count),
        max_stripes=stripe_count,
        max_stripe_updates=job.max_cohort_size,
        min_sum_size=policy.min_sum_size,
        noise_multiplier=noise_multiplier,
        rate_factor=tuning.choose_server_rate(job, noise, stripe_count / STRIPE_COUNT),
        vector_rate_factor=tuning.choose_vector_rate_factor(job, noise),
        guarantee=guarantee,
    )
    # The statistics need a max_level of 8.
    deviation = (
        compute_max_deviation(replace(unit, max_level=2 * _VALUE_LIMIT, clip_level=2.0), parameter_count) / 2
    )
    largest_sum = unit.max_stripe_updates * _VALUE_LIMIT + MAX_NOISE_DEVIATIONS * deviation
    max_clip_level = min(
        (2 ** (ring_bits - 1) - 1) / largest_sum, MAX_CLIP_LEVEL, (MAX_DEVIATION - 1) / max(deviation, 1)
    )

    def scale_levels(step_count: int) -> MaskingParameters:
        level = step_count / CLIP_LEVEL_STEPS
        return replace(unit, scale=unit.scale / level, max_level=int(_VALUE_LIMIT * level), clip_level=level)

    step_count = bisect.bisect(
        range(1, int(CLIP_LEVEL_STEPS * max_clip_level) + 1),
        False,
        key=lambda count: find_limit_violation(scale_levels(count), parameter_count) is not None,
    )
    min_level = max(
        _MIN_CLIP_LEVELS[ring_bits], 0 if guarantee else _MIN_MEAN_LEVELS / math.sqrt(spec.clients_per_round)
    )
    return scale_levels(step_count) if mean_norm * step_count / CLIP_LEVEL_STEPS >= min_level else None


def describe_privacy(job: JobDescriptor) -> str:
    """Return one paragraph on what `job` protects, what it does not, and what that costs.

    Exports store it, so operations/exports/export_statements.py must accept the wording of every release.
    """
    if (masking := job.masking) is None:
        return PLAIN_PRIVACY
    sentences = [f"Masked updates, in sums of at least {masking.min_sum_size} clients."]
    sentences.append(describe_guarantee(job))
    if masking.operator_holds_keys:
        sentences.append(OPERATOR_KEYS_WARNING)
    elif masking.guarantee and masking.min_sum_size < DEFAULT_MIN_SUM_SIZE:
        sentences.append("The key holders know the noise, and a sum this small hides little from them.")
    if job.spec.kind == "evaluation":
        return " ".join(
            (*sentences, "This covers the evaluation alone, in addition to what the models cost.")
        )
    if job.has_unaccounted_masking:
        sentences.append(UNRECORDED_KEYS_WARNING)
    else:
        sentences.append(
            f"It trains {job.stripe_count / STRIPE_COUNT:.1%} of each block's values, "
            f"at a server rate of {job.server_learning_rate:.3g}."
        )
    if job.guarantee:
        sentences.append(
            f"With {job.guarantee.fleet_size:,} clients, {job.spec.clients_per_round:,} a round, "
            f"{tuning.describe_expected_gain(job)}."
        )
    if job.guarantee and (remaining_epsilon := job.guarantee.remaining_epsilon) is not None:
        rest = f"epsilon {remaining_epsilon:g}" if remaining_epsilon else "nothing"
        sentences.append(
            f"{FORECAST_PREFIX} typical client that spends all that it allows has {rest} left for other jobs."
        )
    return " ".join(sentences)


def describe_guarantee(
    job: JobDescriptor, *, trusts_retired_job: bool = False, trusts_unchecked_bounds: bool = False
) -> str:
    """State an epsilon only if the key holders enforce it for every round behind the masked `job`.

    The options give the wording of earlier releases. Before format 5, none checked the origin's ledger.
    Until 0.5.0, none counted the origin's budgets or enforced the cumulative epsilon.
    """
    masking = job.get_masking()
    noise = f"Noise multiplier {masking.noise_multiplier:.3g}" if masking.noise_multiplier else "No noise"
    origin = job.origin or job.layout.origin
    # Format 2 did not record whether its model was an export.
    may_have_origin = job.has_unaccounted_masking and not (origin or trusts_retired_job)
    if (guarantee := masking.guarantee) is None or may_have_origin:
        return f"{noise}, and no formal guarantee: a version can reveal a client's text."
    is_unchecked = job.has_unaccounted_masking or (job.predates_format_5 and not trusts_retired_job)
    is_unchecked |= guarantee.origin_budget_count is msgspec.UNSET and not trusts_unchecked_bounds
    if origin and (is_unchecked or not guarantee.covers_origin):
        is_unknown = guarantee.covers_origin and not job.has_unaccounted_masking
        verb = "is not known to cover" if is_unknown else "does not cover"
        return (
            f"No formal guarantee for the model: it continues {origin}, whose training this job's noise "
            f"{verb}. {noise}, which bounds only what the later rounds add."
        )
    scope, unit = ", together with the jobs that it continues" if job.origin else "", "client"
    if periods := job.spec.periods:
        length = next(filter(None, (parse_period(name).length for name in periods)), "period")
        unit = f"client and {length}, for its chats of {' and of '.join(periods)}"
    if guarantee.cumulative_epsilon is not None and (guarantee.total_epsilon or trusts_unchecked_bounds):
        bound = math.ceil(round(10 * guarantee.cumulative_epsilon, 6)) / 10
        scope += f". Over all periods, in all jobs up to this one, a client's epsilon is at most {bound:g}"
        scope += f" at delta {PRIVACY_DELTA:g}" * (guarantee.delta != PRIVACY_DELTA)
    elif periods:
        scope += ". No bound over all periods is known"
    return (
        f"Differential privacy per {unit}: epsilon {guarantee.epsilon:g}, delta {guarantee.delta:g}{scope}. "
        f"{noise}."
    )
