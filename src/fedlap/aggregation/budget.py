"""Sizes a job's guarantee: the cost that each client may spend, and the noise that it takes.

See journal/privacy-budget.md.
"""

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from fedlap.aggregation.accounting import compute_max_cost, compute_stay_cost
from fedlap.aggregation.fleet_costs import JobRun, get_costs, list_last_ranks, predict_costs
from fedlap.aggregation.tuning import choose_statistics_share, estimate_noise_variance
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import CostQuantile, CostQuantiles, PolicyReply
from fedlap.protocol.privacy import FormalGuarantee

# Consecutive rounds that a client can pay for, over the mean that the job needs of each. Cohorts exceed
# clients_per_round, and clients are online for unequal times, and fast ones take more rounds.
_ROUND_MARGIN = 2.2
# A client is released before its budget ends, which wastes a large share of a short one.
_UNUSED_ROUND_COUNT = 4
_MAX_ROUND_MARGIN = 3.0
# Without a stated fleet_size, 60% of the enrolled clients may never train.
_ENROLLED_ROUND_MARGIN = 2.75
_MAX_ABSENT_SHARE = 0.6
_CORRELATIONS = [index / 20 for index in range(20)]
# A client with less than this share of the budget left does not count.
_MIN_REMAINING_SHARE = 0.05
# In a fleet that is too small for _ROUND_MARGIN, this share of the clients must be able to pay the plan.
_MIN_PAYING_SHARE = 0.9
_RUNBOOK_LINK = "docs/runbook.md#clients-have-spent-their-budgets"


class Origin(NamedTuple):
    """The job that another one continues."""

    job: JobDescriptor
    round_count: int
    """Its latest version."""
    runs: Sequence[JobRun] = ()
    """All of the service's jobs. Empty: `job` is the only one, and was cancelled."""

    @property
    def account(self) -> str | None:
        return self.job.guarantee.account if self.job.guarantee else None

    def list_runs(self) -> Sequence[JobRun]:
        return self.runs or [JobRun(self.job, "cancelled", self.round_count)]

    def has_operator_held_keys(self) -> bool:
        """Return whether the operator could read the updates of this job, or of one that it continues."""
        jobs = {run.job.job_id: run.job for run in self.runs}
        job: JobDescriptor | None = self.job
        while job and not (job.masking and job.masking.operator_holds_keys):
            job = jobs.pop((job.origin or "").partition("@")[0], None)
        return job is not None


def create_origin(origin_id: str, jobs: Iterable[JobRun]) -> Origin:
    """`jobs` has the fields of a JobRun for each of the service's jobs."""
    runs = {run.job.job_id: run for run in itertools.starmap(JobRun, jobs)}
    return Origin(runs[origin_id].job, runs[origin_id].latest_version, tuple(runs.values()))


class _Budget(NamedTuple):
    client_count: int
    remaining_cost: float
    """The least that one of these clients has left."""
    account_cost: float


def _choose_budget(
    job: JobDescriptor, epsilon: float, fleet_size: int, account_costs: CostQuantiles, reply: PolicyReply
) -> _Budget:
    """Return the clients that the plan relies on. Those that have spent most are part of the fleet."""
    total_costs, total_epsilon = reply.costs.total_costs, reply.policy.total_epsilon
    # Absent clients have the last ranks, with budget that no job can use.
    max_absent_count = min(int(_MAX_ABSENT_SHARE * fleet_size), max(fleet_size - job.max_cohort_size, 0))
    absent_count = 0 if job.spec.fleet_size else min(reply.costs.absent_count, max_absent_count)
    active_count = fleet_size - absent_count
    ranks = list_last_ranks([account_costs, total_costs, (CostQuantile(active_count, 0.0),)])
    ranks = ranks[(ranks > 0) & (ranks <= active_count)]
    client_counts = active_count - np.append(0, ranks[:-1])
    max_cost, cohort_size = compute_max_cost(epsilon), job.spec.clients_per_round
    spent_costs = get_costs(account_costs, ranks)
    total_remainders = compute_max_cost(total_epsilon) - get_costs(total_costs, ranks)
    remainders = np.minimum(max_cost - spent_costs, total_remainders)

    def count_paying_clients(remaining_costs: np.ndarray) -> int:
        return int(client_counts[remaining_costs >= _MIN_REMAINING_SHARE * max_cost].max(initial=0))

    if (paying_count := count_paying_clients(remainders)) < cohort_size:
        cause, option = _describe_shared_budget(epsilon), "it and the key holders' --max-epsilon"
        if count_paying_clients(max_cost - spent_costs) >= cohort_size:
            cause = f"the policy's max_total_epsilon = {total_epsilon:g} covers all jobs of a client"
            option = "the key holders' --max-total-epsilon"
        absent_note = (
            f"The plan omits {absent_count:,} clients that did not train in earlier jobs: if they now run, "
            "state fleet_size. "
        )
        raise InvalidInputError(
            f"{cause}, so only {paying_count:,} clients of fleet_size = {fleet_size:,} have privacy budget "
            f"left, and clients_per_round is {cohort_size:,}: cancel the jobs that are no longer needed, "
            f"enrol more clients and count them in fleet_size, or raise {option}. "
            f"{absent_note if absent_count else ''}See {_RUNBOOK_LINK}"
        )
    min_count = max(cohort_size, min(_MIN_PAYING_SHARE * paying_count, _ROUND_MARGIN * cohort_size))
    is_eligible = (client_counts >= min_count) & (client_counts <= paying_count)
    index = np.argmax(client_counts * remainders * is_eligible)
    return _Budget(int(client_counts[index]), float(remainders[index]), float(spent_costs[index]))


def _describe_shared_budget(epsilon: float) -> str:
    return (
        f"privacy_epsilon = {epsilon:g} also covers the job that this one continues and its other "
        "continuations"
    )


def _count_budget_rounds(job: JobDescriptor, client_count: int, min_sum_size: int) -> int:
    """Return the consecutive rounds that each of `client_count` clients must be able to pay for."""
    spec = job.spec
    mean_rounds = spec.rounds * spec.clients_per_round / client_count
    margin = min(_ROUND_MARGIN + _UNUSED_ROUND_COUNT / mean_rounds, _MAX_ROUND_MARGIN)
    if spec.fleet_size is None:
        # A round that needs nearly all of clients_per_round cannot shrink when budgets end.
        needed_share = max(job.min_updates, min_sum_size) / spec.clients_per_round
        cohort_factor = max(needed_share * job.max_cohort_size / spec.clients_per_round, 1)
        margin = max(margin, _ENROLLED_ROUND_MARGIN * cohort_factor)
    # A client that could not stay for one pass would download more to catch up than it uploads.
    tenure_rounds = spec.tenure_rounds or len(job.layout.blocks)
    # An invitation needs the budget for the open rounds and the next one.
    return min(max(math.ceil(margin * mean_rounds), tenure_rounds, job.open_round_count + 1), spec.rounds)


def plan_guarantee(
    job: JobDescriptor, epsilon: float, reply: PolicyReply, origin: Origin | None
) -> tuple[FormalGuarantee, float]:
    """Return the guarantee and its noise multiplier."""
    spec, inherited = job.spec, origin.job.guarantee if origin else None
    fleet_size = spec.fleet_size or max(reply.enrolled_count, spec.clients_per_round)
    account_costs: CostQuantiles = ()
    if origin and inherited:
        if epsilon < inherited.epsilon:
            raise InvalidInputError(
                f"{_describe_shared_budget(epsilon)}: raise it to at least their {inherited.epsilon:g}"
            )
        account_costs = predict_costs(reply.costs.account_costs, origin.list_runs(), inherited.account)
    budget = _choose_budget(job, epsilon, fleet_size, account_costs, reply)
    round_count = _count_budget_rounds(job, budget.client_count, reply.policy.min_sum_size)
    stay_costs = {key: compute_stay_cost(job, round_count, key) for key in _CORRELATIONS}
    correlation = min(stay_costs, key=lambda key: stay_costs[key] * estimate_noise_variance(job, key))
    # Rounded up, so that no platform's arithmetic finds the budget short.
    noise_multiplier = math.sqrt(stay_costs[correlation] / budget.remaining_cost) * (1 + 1e-6)
    round_share = min(job.max_cohort_size / fleet_size / round_count, 1 / spec.rounds)
    guarantee = FormalGuarantee(
        epsilon=epsilon,
        account=inherited.account if inherited else job.job_id,
        covers_origin=inherited.covers_origin if inherited else not (job.origin or job.layout.origin),
        noise_correlation=correlation,
        statistics_share=choose_statistics_share(job, noise_multiplier),
        fleet_size=fleet_size,
        inherited_cost=budget.account_cost,
        mean_round_cost=budget.remaining_cost * round_share,
    )
    return guarantee, noise_multiplier
