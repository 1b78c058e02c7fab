"""The check of a job against a privacy policy, which clients and key holders each make for themselves."""

import math
from collections.abc import Iterable

from fedlap.aggregation.masking.envelope import is_envelope_key_certified
from fedlap.aggregation.privacy.noise import MAX_NOISE_DEVIATIONS, compute_max_deviation
from fedlap.aggregation.proof.limits import find_limit_violation
from fedlap.protocol.attributes import list_missing_capabilities
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.periods import EXAMPLE_NAMES, parse_period
from fedlap.protocol.privacy import PrivacyPolicy

MAX_DEVIATION = 2**24
"""Noise is drawn in float64. Up to here each integer's probability is right to one part in ten million."""
# The sampler's tails end at 13 deviations, so one value must hold only a small part of an update's norm.
_MAX_LEVEL_PER_CLIP_LEVEL = 8


def find_policy_violation(
    job: JobDescriptor, policy: PrivacyPolicy, identity_keys: Iterable[str]
) -> str | None:
    """Return why `policy` forbids `job`. The epsilon holds only for a client that also keeps its budget."""
    if job.is_retired:
        return f"the job has format {job.format_version}: continue it with `job submit JOB_FILE --from JOB`"
    if missing_names := list_missing_capabilities(job.spec.eligibility):
        return f"the job requires the capability {missing_names[0]}, which this release lacks"
    if (masking := job.masking) is None:
        return "the job has plain updates"
    if job.comparison and (job.spec.rounds, len(job.comparison.baseline_blocks)) != (
        1,
        len(job.layout.blocks),
    ):
        return "an evaluation needs one round and a baseline with all blocks"
    if violation := find_period_violation(job, policy):
        return violation
    if not is_envelope_key_certified(masking.envelope_key, job.job_id, identity_keys):
        return "the job's envelope key is not certified by the key holders that the profile names"
    if masking.min_sum_size < policy.min_sum_size:
        return (
            f"the job's minimum sum size {masking.min_sum_size} is below the policy's {policy.min_sum_size}"
        )
    if masking.noise_multiplier < policy.min_noise:
        return (
            f"the job's noise multiplier {masking.noise_multiplier} is below the policy's {policy.min_noise}"
        )
    if (masking.guarantee.epsilon if masking.guarantee else math.inf) > policy.job_epsilon:
        return f"the policy requires a privacy_epsilon of at most {policy.job_epsilon:g}"
    if (masking.guarantee is None) != (masking.noise_multiplier == 0):
        return "the job must have both noise and a guarantee, or neither"
    set_count = masking.evaluation_set_count
    if masking.guarantee is None and job.spec.clients_per_round < set_count * masking.min_sum_size:
        return f"without noise, clients_per_round must be at least {set_count} x the minimum sum size"
    return _find_mechanism_violation(job)


def find_period_violation(job: JobDescriptor, policy: PrivacyPolicy) -> str | None:
    names, length = job.spec.periods, policy.budget_period
    if length is None:
        return "the job names periods, and the policy has no budget period" if names else None
    if not names or any(parse_period(name).length not in (None, length) for name in names):
        example = f'periods = ["{EXAMPLE_NAMES[length]}", "undated"]'
        if job.spec.kind == "evaluation":
            example = f"`eval --federated --period {EXAMPLE_NAMES[length]}`, or in a job file {example}"
        return (
            f"the policy has a budget per {length}, so the job must name the {length}s whose chats it reads, "
            f"as in {example}"
        )
    return None


def _find_mechanism_violation(job: JobDescriptor) -> str | None:
    """Check what the accounting, the sampler and the norm proof assume."""
    masking, block_count = job.get_masking(), len(job.layout.blocks)
    first_pass = job.schedule[:block_count]
    if (
        len(job.schedule) != job.spec.rounds
        or len(set(first_pass).intersection(range(block_count))) < len(first_pass)
        or job.schedule[block_count:] != job.schedule[:-block_count]
    ):
        return "the job's schedule does not repeat one order of the blocks"
    if masking.max_level > _MAX_LEVEL_PER_CLIP_LEVEL * masking.clip_level:
        return f"the job's max_level exceeds {_MAX_LEVEL_PER_CLIP_LEVEL} x clip_level"
    parameter_count = max(block.parameter_count for block in job.layout.blocks)
    deviation = compute_max_deviation(masking, parameter_count)
    if deviation > MAX_DEVIATION or MAX_NOISE_DEVIATIONS * deviation >= 2 ** (masking.ring_bits - 1):
        return (
            f"the job's noise of deviation {deviation:.3g} is too large for ring_bits = {masking.ring_bits}"
        )
    return find_limit_violation(masking, parameter_count)
