"""Checks that the records justify each refusal, and that every counted update was sent again at the end."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from benchmarks.promise_check.events import (
    BudgetExhausted,
    CommandEnded,
    Event,
    StateCollected,
    find_end_times,
)
from benchmarks.promise_check.job import RAW_CLIENT_IDS, get_attributes, list_client_ids
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.allowance import Allowance
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import DEFAULT_EPSILON, PRIVACY_DELTA
from fedlap.simulation.audit.budget import compute_delta, compute_squared_sensitivity
from fedlap.simulation.audit.durability import find_majority_times
from fedlap.simulation.audit.ledger import Ledger
from fedlap.simulation.audit.masking import get_norm_share
from fedlap.simulation.history import AssignmentReceived, UploadAnswered
from fedlap.simulation.history_files import History

# The planner does not count a client with less than this share of a job's budget left.
_MIN_REMAINING_SHARE = 0.05
_RELATIVE_TOLERANCE = 1e-9
# One released round, and two open ones.
_MAX_UNCOMMITTED_ROUNDS = 3


class _Limit(NamedTuple):
    ledgers: dict[str, Ledger]
    """By job id: the jobs whose costs count against it."""
    epsilon: float


def _exceeds_budget(cost: float, epsilon: float) -> bool:
    return cost > 0 and compute_delta(cost * (1 + _RELATIVE_TOLERANCE), epsilon) > PRIVACY_DELTA


class RefusalChecker:
    """`ledgers` and `histories` are by job id."""

    def __init__(
        self, ledgers: Mapping[str, Ledger], histories: Mapping[str, History], events: Sequence[Event]
    ) -> None:
        self._ledgers, self._histories = ledgers, histories
        self._states = [event for event in events if isinstance(event, StateCollected)]
        self._commands = [event for event in events if isinstance(event, CommandEnded)]
        self._exhaustions = [event for event in events if isinstance(event, BudgetExhausted)]
        self._end_times = find_end_times(events)
        commands = {command.subject: command for command in self._commands}
        self._effects = {
            (entry["action"], entry["target"]): command
            for state in self._states
            for entry in state.audit_log
            if (command := commands.get(entry["actor"]["subject"]))
        }

    def check_refusals(self, replica_count: int, clock_tolerance_seconds: float) -> Iterator[str]:
        for job_id, ledger in self._ledgers.items():
            end_time = self.find_end_time(job_id, replica_count) - clock_tolerance_seconds
            for answer in self._histories[job_id].get_records(UploadAnswered):
                subject = f"the round {answer.round} update of {answer.client_id} in job {job_id}"
                if answer.status == "job_ended" and answer.time < end_time:
                    yield f"{subject} was refused with 'has ended' before the job ended"
                elif answer.status == "over_budget" and not self._is_budget_spent(ledger, answer):
                    yield f"{subject} was refused with 'budget', but the client can pay for it"
        for command in self._commands:
            if command.is_budget_refusal and not self._is_account_spent(command):
                yield f"the submission of {command.job_id} was refused, but its clients have budget left"
            elif command.has_lost_budget and not self._has_later_rival(command):
                yield f"{command.job_id} could not resume, but no later job shares its budget"
        for event in self._exhaustions:
            ledger = self._ledgers[event.job_id]
            if len(client_ids := self._list_paying_clients(ledger, event)) >= ledger.job.min_updates:
                yield (
                    f"{event.job_id} waited for privacy budget at version {event.version}, but "
                    f"{len(client_ids)} clients can pay for its next round, such as {min(client_ids)}"
                )

    def check_replays(self) -> Iterator[str]:
        """The replay follows the first collected state. Aggregators must know the outcome of every job."""
        for state in self._states[:1]:
            for job_id in state.chains.keys() & self._ledgers.keys():
                replayed_digests = {
                    answer.digest
                    for answer in self._histories[job_id].get_records(UploadAnswered)
                    if answer.start_time > state.time and answer.status == "counted"
                }
                for number, listed in self._ledgers[job_id].list_rounds():
                    if missing_digests := {item.digest for item in listed.contributions} - replayed_digests:
                        yield (
                            f"{len(missing_digests)} counted updates of {job_id}@{number} have no replay "
                            "that was answered counted"
                        )

    def find_end_time(self, job_id: str, replica_count: int) -> float:
        """Return the earliest time at which the job can have been finished or cancelled."""
        ledger = self._ledgers[job_id]
        if len(ledger.versions) > ledger.job.spec.rounds:
            majority_times = find_majority_times(self._histories[job_id], replica_count)
            return majority_times[ledger.versions[-1].digest]
        return command.start_time if (command := self._effects.get(("cancel", job_id))) else math.inf

    def _list_limits(self, account: str, epsilon: float, periods: Sequence[str]) -> Iterator[_Limit]:
        """Yield each budget that a job draws on. Only a policy with periods has a total limit."""
        ledgers = {job_id: item for job_id, item in self._ledgers.items() if item.job.guarantee}
        for period in periods or [None]:
            if period:
                sharing = {
                    job_id: item for job_id, item in ledgers.items() if period in item.job.spec.periods
                }
                yield _Limit(sharing, DEFAULT_EPSILON)
            else:
                sharing = ledgers
            yield _Limit(
                {key: x for key, x in sharing.items() if x.job.guarantee.account == account}, epsilon
            )

    def _is_budget_spent(self, ledger: Ledger, answer: UploadAnswered) -> bool:
        if (guarantee := ledger.job.guarantee) is None:
            return False
        round_count = len(self._list_charged_norms(ledger, ledger, answer))
        return _exceeds_budget(round_count * guarantee.budget_per_round, guarantee.epsilon) or any(
            _exceeds_budget(
                sum(
                    compute_squared_sensitivity(other.job, norms)
                    for other in limit.ledgers.values()
                    if (norms := self._list_charged_norms(other, ledger, answer))
                ),
                limit.epsilon,
            )
            for limit in self._list_limits(guarantee.account, guarantee.epsilon, ledger.job.spec.periods)
        )

    def _list_charged_norms(self, other: Ledger, ledger: Ledger, answer: UploadAnswered) -> dict[int, float]:
        """The key holders can have charged each round of an earlier update that they did not refuse."""
        statuses = defaultdict(set)
        for item in self._histories[other.job.job_id].get_records(UploadAnswered):
            if item.client_id == answer.client_id:
                statuses[item.round].add(item.status)
        return dict(
            sorted(
                (update.round, get_norm_share(update))
                for update in other.updates.values()
                if update.client_id == answer.client_id
                and update.time < answer.time
                and (
                    "over_budget" not in statuses[update.round]
                    or "counted" in statuses[update.round]
                    or (other is ledger and update.round == answer.round)
                )
            )
        )

    def _is_account_spent(self, command: CommandEnded) -> bool:
        """Fewer than clients_per_round clients can have 5% left, whatever the open jobs reserve."""
        spec, origin = command.spec, self._ledgers.get(command.origin_id)
        account = origin.job.guarantee.account if origin and origin.job.guarantee else command.job_id
        epsilon, spent_ids = spec["privacy_epsilon"] or DEFAULT_EPSILON, set()
        for limit in self._list_limits(account, epsilon, spec["periods"]):
            available_cost, costs = compute_max_cost(limit.epsilon), Counter[str]()
            for job_id, ledger in limit.ledgers.items():
                if self._end_times.get(job_id, math.inf) < command.start_time:
                    costs.update(_bound_client_costs(ledger, self._histories[job_id]))
                elif not (item := self._effects.get(("submit", job_id))) or item.start_time < command.time:
                    available_cost -= compute_max_cost(ledger.job.guarantee.epsilon)
            available_cost -= _MIN_REMAINING_SHARE * compute_max_cost(epsilon)
            if available_cost < 0:
                return True
            spent_ids.update(client_id for client_id, cost in costs.items() if cost > available_cost)
        return spec["fleet_size"] - len(spent_ids) < spec["clients_per_round"]

    def _list_paying_clients(self, ledger: Ledger, event: BudgetExhausted) -> set[str]:
        """Raw clients do not count, because they skip rounds and never train one again."""
        job, history = ledger.job, self._histories[event.job_id]
        client_rounds = {
            client_id: {event.version + 1}
            for client_id in list_client_ids(job.spec.clients_per_round)
            if client_id not in RAW_CLIENT_IDS
            and job.spec.eligibility.items() <= get_attributes(client_id).items()
        }
        for assignment in history.get_records(AssignmentReceived):
            client_rounds.get(assignment.client_id, set()).add(assignment.round)
        client_ids = set(client_rounds)
        for limit in self._list_limits(job.guarantee.account, job.guarantee.epsilon, job.spec.periods):
            costs = Counter[str]()
            for job_id, other in limit.ledgers.items():
                assignments = self._histories[job_id].get_records(AssignmentReceived)
                if other is not ledger and assignments and assignments[0].time < event.time:
                    costs.update(_bound_client_costs(other, self._histories[job_id]))
            max_cost = compute_max_cost(limit.epsilon)
            client_ids &= {
                client_id
                for client_id, rounds in client_rounds.items()
                if costs[client_id] + len(rounds) * job.guarantee.budget_per_round <= max_cost
            }
        return client_ids

    def _has_later_rival(self, command: CommandEnded) -> bool:
        """A job that was submitted after the paused one shares a budget with it."""
        job, submission = self._ledgers[command.job_id].job, self._effects.get(("submit", command.job_id))
        limits = self._list_limits(job.guarantee.account, job.guarantee.epsilon, job.spec.periods)
        return any(
            item is not submission
            and (not submission or item.time > submission.start_time)
            and item.start_time < command.time
            for limit in limits
            for job_id in limit.ledgers
            if (item := self._effects.get(("submit", job_id)))
        )


def _bound_client_costs(ledger: Ledger, history: History) -> dict[str, float]:
    """Return the most that each client, or the key holders, can have charged it for an ended job.

    That includes assigned rounds without an update, and the rounds that were open at a cancellation.
    """
    job, final_version = (
        decode_message(ledger.descriptor_text.encode(), JobDescriptor),
        len(ledger.versions) - 1,
    )
    max_cost, costs = compute_max_cost(ledger.job.guarantee.epsilon), {}
    client_norms: defaultdict[str, dict[int, float]] = defaultdict(dict)
    for update in sorted(ledger.updates.values(), key=get_norm_share):
        client_norms[update.client_id][update.round] = get_norm_share(update)
    client_rounds = defaultdict(set, {client_id: set(norms) for client_id, norms in client_norms.items()})
    for assignment in history.get_records(AssignmentReceived):
        client_rounds[assignment.client_id].add(assignment.round)
    for client_id, rounds in client_rounds.items():
        norms, allowance = client_norms[client_id], Allowance(job, max_cost)
        if max(rounds) >= final_version:
            rounds.update(range(1, job.spec.rounds + 1)[final_version:][:_MAX_UNCOMMITTED_ROUNDS])
        for number in sorted(rounds):
            if allowance.can_afford([number]):
                allowance, norm_factor = allowance.charge_round(number)
                norms.setdefault(number, norm_factor / 2**16)
        costs[client_id] = min(compute_squared_sensitivity(ledger.job, norms), max_cost) if norms else 0.0
    return costs
