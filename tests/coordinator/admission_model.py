"""Jobs and clients around the shipped admission. The clients pay by the shipped Allowance."""

import contextlib
import math
from collections import defaultdict
from unittest import mock

from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.aggregation.privacy.cost_quantiles import summarise_costs
from fedlap.coordinator.api.planning_inputs import explain_lost_budget, plan_admission
from fedlap.coordinator.state.audit_log import record_changes
from fedlap.coordinator.state.service_state import (
    add_job,
    control_job,
    list_source_versions,
    record_version,
    start_queued_jobs,
)
from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.eligibility import is_eligible
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import create_descriptor
from fedlap.protocol.key_holder_messages import RecordedCosts
from fedlap.protocol.periods import BudgetScope
from fedlap.runtime.audit_log import SERVICE_ACTOR
from tests.coordinator.jobs import create_change, create_job, create_summary
from tests.coordinator.test_budget_planning import TOTAL_POLICY, Planner
from tests.key_holder.service import run_key_holders

MAX_TOTAL_COST = compute_max_cost(8.0)


class AdmissionModel(Planner):
    def __init__(self, holders, locales, retained_job_count):
        super().__init__(holders)
        self.locales = {f"client-{index}": locale for index, locale in enumerate(locales)}
        self.descriptors = self._descriptors
        self._retained_job_count = retained_job_count
        self._round_costs = defaultdict(lambda: defaultdict(dict))
        """By client, job and round."""
        self.key_holders.get_costs = self._get_costs
        for index, locale in enumerate(locales):
            self.record_check_ins([index], CheckIn(attributes={"locale": locale}))

    def sum_costs(self, client_id, account=None, periods=(), excluded_accounts=()):
        jobs = ((self.descriptors[key], costs) for key, costs in self._round_costs[client_id].items())
        return BudgetScope(periods).sum_costs(
            (job.spec.periods, sum(costs.values()))
            for job, costs in jobs
            if account in (None, job.guarantee.account) and job.guarantee.account not in excluded_accounts
        )

    def record_cost(self, client_id, job_id, cost):
        self._round_costs[client_id][job_id] = {1: cost}

    async def _get_costs(self, account, client_ids, periods, excluded_accounts=()):
        client_ids = self.locales if client_ids is None else client_ids
        costs = [self.sum_costs(key, account, periods, excluded_accounts) for key in client_ids]
        return RecordedCosts(summarise_costs([cost for cost in costs if cost]))

    def _commit(self, state):
        """Every record has the same time, as if each leader's clock were behind the previous one's."""
        self.store.state = record_changes(self.store.state, start_queued_jobs(state, 1.0), SERVICE_ACTOR, 1.0)

    def get_job(self, job_id):
        return self.store.state.get_job(job_id)

    async def submit_job(self, origin_id=None, after_id=None, **settings):
        job_id, origin = f"job-{len(self.descriptors)}", self.descriptors.get(origin_id)
        spec, layout = replace(self._template.spec, **settings), self._template.layout
        job = create_descriptor(job_id, spec, layout, origin_id and f"{origin_id}@0")
        account = origin.guarantee.account if origin else job_id
        with mock.patch("fedlap.coordinator.api.planning_inputs.find_ledger_entries", return_value=None):
            job, _, awaited_ids = await plan_admission(self, job, origin, account, after_id)
        self.descriptors[job_id] = job
        record = replace(
            create_job(job_id, phase="queued")[1],
            spec=job.spec,
            awaited_job_ids=awaited_ids,
            after_job_id=after_id,
            source_versions=list_source_versions(job),
        )
        self._commit(add_job(self.store.state, record, self._retained_job_count))
        return job_id

    async def control_job(self, job_id, action):
        if action == "resume" and (refusal := await explain_lost_budget(self, job_id)):
            raise ConflictError(refusal)
        self._commit(self.store.state.replace_job(control_job(self.get_job(job_id), action)))

    def _create_allowance(self, client_id, job):
        guarantee, periods = job.guarantee, job.spec.periods
        remaining_cost = min(
            compute_max_cost(guarantee.epsilon) - self.sum_costs(client_id, guarantee.account, periods),
            MAX_TOTAL_COST - self.sum_costs(client_id, None, periods),
        )
        return Allowance(job, remaining_cost, self._round_costs[client_id][job.job_id])

    def run_round(self, job_id):
        """Return False if too few clients can pay. As in the scheduler, members stay while budgets are
        plentiful, and otherwise the cohort shrinks and rotates."""
        job, record = self.descriptors[job_id], self.get_job(job_id)
        number, round_count = record.latest_version + 1, job.spec.rounds - record.latest_version
        allowances = {
            key: self._create_allowance(key, job)
            for key, locale in self.locales.items()
            if is_eligible(job.spec.eligibility, {"locale": locale})
        }
        counts = {key: min(item.count_remaining_rounds(), round_count) for key, item in allowances.items()}
        client_ids = [key for key, item in allowances.items() if item.can_afford([number])]
        if len(client_ids) < job.min_updates:
            return False
        size = max(math.floor(0.8 * sum(counts.values()) / round_count), job.min_updates)
        if size < job.max_cohort_size:
            client_ids.sort(key=lambda key: -counts[key])
        for key in client_ids[: min(size, job.max_cohort_size)]:
            self._round_costs[key][job_id] = allowances[key].charge_round(number)[0].round_costs
        record = record_version(
            record, f"manifest-{number}", create_change(number, 0), [create_summary(number)]
        )
        self._commit(self.store.state.replace_job(record))
        return True

    def finish_jobs(self):
        """Run the latest jobs first, so that they can spend what the earlier ones have reserved."""
        while job_ids := self.store.state.list_running_ids():
            assert self.run_round(job_ids[-1]), f"{job_ids[-1]} lacks budget"


@contextlib.asynccontextmanager
async def run_model(locales, policy=TOTAL_POLICY, retained_job_count=None):
    periods = ("2027-01",) if policy.budget_period else ()
    async with run_key_holders(policy, rounds=8, clients_per_round=4, periods=periods) as holders:
        model = AdmissionModel(holders, locales, retained_job_count)
        await model.enrol_clients(len(locales))
        yield model
