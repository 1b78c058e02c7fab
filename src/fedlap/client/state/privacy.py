"""The client's own judgement of a job: its policy, and the privacy budget over all jobs."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from fedlap.aggregation.masking.envelope import is_envelope_key_certified
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.privacy.policy import find_policy_violation
from fedlap.client.interfaces import UNKNOWN_COST, JobCharges, PrivacyLedger
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.periods import BudgetScope, compute_budget_start, delay_budget_start
from fedlap.protocol.privacy import FULL_NORM_FACTOR, BudgetReport, Enrolment
from fedlap.security.tokens import read_unverified_claims


def has_unknown_identity_key(chain: ManifestChain, enrolment: Enrolment | None) -> bool:
    """Return whether no key of `enrolment` certifies the job's envelope key, as after a rotation."""
    if enrolment is None or (masking := (job := chain.descriptor).masking) is None or job.is_retired:
        return False
    return not is_envelope_key_certified(masking.envelope_key, job.job_id, enrolment.identity_keys)


def has_expired(credential: str, unix_time: float) -> bool:
    try:
        return read_unverified_claims(credential).exp <= unix_time
    except InvalidInputError:
        return False


class PrivacyAccount:
    def __init__(
        self,
        chain: ManifestChain,
        enrolment: Enrolment | None,
        ledger: PrivacyLedger,
        cluster_id: str = "",
        is_credential_expired: bool = False,
    ) -> None:
        self._job = job = chain.descriptor
        self._descriptor_digest = digest = chain.descriptor_digest
        self.ledger = ledger
        self.credential = enrolment.credential if enrolment else ""
        self.credential_digest = compute_digest(self.credential.encode())
        self.violation: str | None = (
            "the client's profile has no [privacy] table: the key holders must run `fedlap key-holder enrol`"
        )
        if enrolment is not None:
            self.violation = find_policy_violation(job, enrolment, enrolment.identity_keys)
        self.lacks_credential = enrolment is None
        if self.violation is None and is_credential_expired:
            self.lacks_credential = True
            self.violation = "the client's credential has expired: the key holders must enrol it again"
        self._charges: JobCharges | None = None
        """None unless the job has a budget."""
        self._remaining_cost = math.inf
        self._has_total_limit = enrolment is not None and enrolment.total_epsilon < math.inf
        self._limit_name = ""
        recorded_starts = (item.budget_start for item in ledger.jobs.values())
        budget_start = delay_budget_start(enrolment.budget_start if enrolment else None, recorded_starts)
        self._scope = BudgetScope(job.spec.periods, budget_start)
        self._latest_unix_time = 0.0
        self._refused_rounds: set[int] = set()
        if enrolment is None or self.violation is not None or (guarantee := job.guarantee) is None:
            return
        charges = ledger.jobs.get(digest, JobCharges(guarantee.account, periods=job.spec.periods))
        self._charges = replace(charges, cluster_id=cluster_id)
        account_cost = self._sum_account_cost(self._charges)
        max_total_cost = compute_max_cost(guarantee.limit_total_epsilon(enrolment.total_epsilon))
        self._remaining_cost, self._limit_name = min(
            (
                compute_max_cost(guarantee.epsilon, guarantee.delta) - account_cost,
                "the job's privacy_epsilon",
            ),
            (max_total_cost - self._sum_total_cost(), "the policy's max_total_epsilon"),
        )
        if ledger.spent_cost >= UNKNOWN_COST:
            self._remaining_cost, self._limit_name = 0.0, "a budget whose record.json was unreadable"

    def record_time(self, unix_time: float) -> None:
        """The trainer reads chats up to the clock's day, so a later step back must not lower the charge."""
        self._latest_unix_time = max(self._latest_unix_time, unix_time)

    def can_afford(self, round_number: int, pending_rounds: Iterable[int] = ()) -> bool:
        """`pending_rounds` are trained, and will be charged first."""
        if (allowance := self._get_allowance()) is None:
            return True
        rounds = (*pending_rounds, round_number)
        return round_number not in self._refused_rounds and allowance.can_afford(rounds)

    def find_exhaustion(self) -> str | None:
        """Return why the client can afford no further round of this job."""
        if (allowance := self._get_allowance()) is None or allowance.count_remaining_rounds():
            return None
        return f"another update would exceed {self._limit_name}"

    def charge_round(self, round_number: int) -> int:
        """Return the norm_factor that the client has paid for. can_afford must hold."""
        if (charges := self._charges) is None or (allowance := self._get_allowance()) is None:
            return FULL_NORM_FACTOR
        allowance, norm_factor = allowance.charge_round(round_number)
        cost = allowance.round_costs[round_number] - charges.round_costs.get(round_number, 0.0)
        self._remaining_cost = allowance.remaining_cost
        if not charges.periods:
            budget_start = compute_budget_start(self._latest_unix_time)
            charges = replace(charges, budget_start=delay_budget_start(budget_start, [charges.budget_start]))
        self._charges = replace(charges, cost=charges.cost + cost, round_costs=dict(allowance.round_costs))
        jobs = self.ledger.jobs | {self._descriptor_digest: self._charges}
        self.ledger = PrivacyLedger(self.ledger.spent_cost + cost, jobs)
        return norm_factor

    def record_budget_refusal(self, round_number: int) -> None:
        """The key holders have counted more than the ledger, which a reinstallation may have deleted."""
        self._remaining_cost, self._limit_name = 0.0, "the privacy budget, by the key holders' count"
        self._refused_rounds.add(round_number)

    def create_report(self) -> BudgetReport | None:
        if (allowance := self._get_allowance()) is None or self._charges is None:
            return None
        # The planner takes a charged round for one that the client can deliver.
        if self._refused_rounds:
            return BudgetReport(0.0)
        return replace(
            allowance.create_report(),
            spent_cost=self._sum_account_cost(self._charges),
            spent_total_cost=self._sum_total_cost() if self._has_total_limit else None,
        )

    def _sum_account_cost(self, charges: JobCharges) -> float:
        return self._scope.sum_costs(
            (item.periods, item.cost)
            for item in (self.ledger.jobs | {self._descriptor_digest: charges}).values()
            if item.account == charges.account and len({item.cluster_id, charges.cluster_id} - {""}) <= 1
        )

    def _sum_total_cost(self) -> float:
        costs = [(item.periods, item.cost) for item in self.ledger.jobs.values() if item.periods]
        other_cost = max(self.ledger.spent_cost - sum(cost for _, cost in costs), 0.0)
        return self._scope.sum_costs([*costs, ((), other_cost)])

    def _get_allowance(self) -> Allowance | None:
        if self._charges is None:
            return None
        return Allowance(self._job, self._remaining_cost, self._charges.round_costs)
