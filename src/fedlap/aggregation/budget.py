"""Sizes a job's guarantee: the cost that each client may spend, and the noise that it takes.

See journal/privacy-budget.md.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from fedlap.aggregation.accounting import compute_max_cost, compute_overlap
from fedlap.aggregation.tuning import choose_statistics_share, estimate_noise_variance
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import JobPhase
from fedlap.protocol.privacy import FormalGuarantee

# Consecutive rounds that a client can pay for, over the mean that the job needs of each. Cohorts exceed
# clients_per_round, and clients are online for unequal times, and fast ones take more rounds.
_ROUND_MARGIN = 2.2
_CORRELATIONS = [index / 20 for index in range(20)]
# A job that continues others must have this share of the budget left.
_MIN_REMAINING_SHARE = 0.05


class Origin(NamedTuple):
    """The job that another one continues."""

    job: JobDescriptor
    round_count: int
    """Rounds that it has run, or all of them if it has not ended."""
    other_jobs: Sequence[tuple[JobDescriptor, int]] = ()
    """The service's other jobs, with their `round_count`. Those of the same account share the budget."""

    def compute_spent_cost(self, account: str) -> float:
        """Return a client's mean cost in the jobs of `account`. The oldest accounts for expired ones."""
        inherited_costs, cost = [], 0.0
        for job, round_count in ((self.job, self.round_count), *self.other_jobs):
            if (guarantee := job.guarantee) and guarantee.account == account:
                inherited_costs.append(guarantee.inherited_cost)
                # Clients have also paid for the rounds that were open when the job was cancelled.
                cost += min(round_count + job.open_round_count, job.spec.rounds) * guarantee.mean_round_cost
        return min(inherited_costs) + cost

    def has_operator_held_keys(self) -> bool:
        """Return whether the operator could read the updates of this job, or of one that it continues."""
        jobs = {job.job_id: job for job, _ in self.other_jobs}
        job: JobDescriptor | None = self.job
        while job and not (job.masking and job.masking.operator_holds_keys):
            job = jobs.pop((job.origin or "").partition("@")[0], None)
        return job is not None


def create_origin(origin_id: str, jobs: Iterable[tuple[JobDescriptor, JobPhase, int]]) -> Origin:
    """`jobs` has the descriptor, the phase and the latest version of each of the service's jobs."""
    entries = {
        job.job_id: (job, version if phase == "cancelled" else job.spec.rounds)
        for job, phase, version in jobs
    }
    return Origin(*entries.pop(origin_id), tuple(entries.values()))


def _compute_stay_cost(job: JobDescriptor, round_count: int, correlation: float) -> float:
    """Return the cost of `round_count` consecutive rounds, at a noise multiplier of 1."""
    block_count = len(job.layout.blocks)
    overlaps = (
        compute_overlap(((1, last),), last, block_count, correlation) for last in range(1, round_count + 1)
    )
    return round_count + 2 * sum(overlaps)


def plan_guarantee(
    job: JobDescriptor, epsilon: float, enrolled_count: int, origin: Origin | None
) -> tuple[FormalGuarantee, float]:
    """Return the guarantee and its noise multiplier."""
    spec, block_count = job.spec, len(job.layout.blocks)
    fleet_size = spec.fleet_size or max(enrolled_count, spec.clients_per_round)
    mean_rounds = spec.rounds * spec.clients_per_round / fleet_size
    # A client that could not stay for one pass would download more to catch up than it uploads.
    round_count = min(
        max(math.ceil(_ROUND_MARGIN * mean_rounds), spec.tenure_rounds or block_count), spec.rounds
    )
    costs = {correlation: _compute_stay_cost(job, round_count, correlation) for correlation in _CORRELATIONS}
    correlation = min(costs, key=lambda key: costs[key] * estimate_noise_variance(job, key))

    inherited = origin.job.guarantee if origin else None
    inherited_cost = origin.compute_spent_cost(inherited.account) if origin and inherited else 0.0
    remaining_cost = compute_max_cost(epsilon) - inherited_cost
    if inherited and (
        epsilon < inherited.epsilon or remaining_cost < _MIN_REMAINING_SHARE * compute_max_cost(epsilon)
    ):
        raise InvalidInputError(
            f"privacy_epsilon = {epsilon:g} also covers the job that this one continues and its other "
            f"continuations, whose clients spend up to epsilon {inherited.epsilon:g}: cancel those that are "
            "no longer needed, or raise it and the key holders' --max-epsilon"
        )
    # Rounded up, so that no platform's arithmetic finds the budget short.
    noise_multiplier = math.sqrt(costs[correlation] / remaining_cost) * (1 + 1e-6)
    guarantee = FormalGuarantee(
        epsilon=epsilon,
        account=inherited.account if inherited else job.job_id,
        covers_origin=inherited.covers_origin if inherited else not (job.origin or job.layout.origin),
        noise_correlation=correlation,
        statistics_share=choose_statistics_share(job, noise_multiplier),
        fleet_size=fleet_size,
        inherited_cost=inherited_cost,
        mean_round_cost=remaining_cost * min(job.max_cohort_size / fleet_size / round_count, 1 / spec.rounds),
    )
    return guarantee, noise_multiplier
