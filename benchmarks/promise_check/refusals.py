"""Checks that the records justify each refusal, and that every counted update was sent again at the end."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

from benchmarks.promise_check.events import CommandEnded, Event, StateCollected, find_end_times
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

# The planner may refuse a continuation if clients have less than 5% of their budgets left.
_MIN_SPENT_SHARE = 0.95
_RELATIVE_TOLERANCE = 1e-9
# One released round, and two open ones.
_MAX_UNCOMMITTED_ROUNDS = 3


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
            end_time = self._find_end_time(job_id, replica_count) - clock_tolerance_seconds
            for answer in self._histories[job_id].get_records(UploadAnswered):
                subject = f"the round {answer.round} update of {answer.client_id} in job {job_id}"
                if answer.status == "job_ended" and answer.time < end_time:
                    yield f"{subject} was refused with 'has ended' before the job ended"
                elif answer.status == "over_budget" and not self._is_budget_spent(ledger, answer):
                    yield f"{subject} was refused with 'budget', but the client can pay for it"
        for command in self._commands:
            if command.is_budget_refusal and not self._is_account_spent(command):
                yield f"the continuation of {command.origin_id} was refused, but its account has budget left"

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

    def _find_end_time(self, job_id: str, replica_count: int) -> float:
        """Return the earliest time at which the job can have been finished or cancelled."""
        ledger = self._ledgers[job_id]
        if len(ledger.versions) > ledger.job.spec.rounds:
            majority_times = find_majority_times(self._histories[job_id], replica_count)
            return majority_times[ledger.versions[-1].digest]
        return command.start_time if (command := self._effects.get(("cancel", job_id))) else math.inf

    def _list_account_jobs(self, ledger: Ledger | None) -> dict[str, Ledger]:
        if ledger is None or ledger.job.guarantee is None:
            return {}
        return {
            job_id: other
            for job_id, other in self._ledgers.items()
            if other.job.guarantee and other.job.guarantee.account == ledger.job.guarantee.account
        }

    def _is_budget_spent(self, ledger: Ledger, answer: UploadAnswered) -> bool:
        """The key holders can have charged each round of an earlier update that they did not refuse."""
        cost, round_count = 0.0, 0
        for job_id, other in self._list_account_jobs(ledger).items():
            statuses = defaultdict(set)
            for item in self._histories[job_id].get_records(UploadAnswered):
                if item.client_id == answer.client_id:
                    statuses[item.round].add(item.status)
            updates = [
                (update.round, get_norm_share(update))
                for update in other.updates.values()
                if update.client_id == answer.client_id
                and update.time < answer.time
                and (
                    "over_budget" not in statuses[update.round]
                    or "counted" in statuses[update.round]
                    or (other is ledger and update.round == answer.round)
                )
            ]
            norms = dict(sorted(updates))
            cost += compute_squared_sensitivity(other.job, norms) if norms else 0.0
            round_count += len(norms) * (other is ledger)
        guarantee = ledger.job.guarantee
        return guarantee is not None and _exceeds_budget(
            max(cost, round_count * guarantee.budget_per_round), guarantee.epsilon
        )

    def _is_account_spent(self, command: CommandEnded) -> bool:
        """Fewer than clients_per_round clients can have 5% left, whatever the account's open jobs reserve."""
        if (origin := self._ledgers.get(command.origin_id)) is None:
            return False
        reserved_cost, costs = 0.0, Counter[str]()
        for job_id, ledger in self._list_account_jobs(origin).items():
            if self._end_times.get(job_id, math.inf) < command.start_time:
                costs.update(_bound_client_costs(ledger, self._histories[job_id]))
            elif not (item := self._effects.get(("submit", job_id))) or item.start_time < command.time:
                reserved_cost += compute_max_cost(ledger.job.guarantee.epsilon)
        spec = decode_message(origin.descriptor_text.encode(), JobDescriptor).spec
        client_costs = [*costs.values(), *[0.0] * (spec.fleet_size - len(costs))]
        return spec.clients_per_round > sum(
            not _exceeds_budget((reserved_cost + cost) / _MIN_SPENT_SHARE, DEFAULT_EPSILON)
            for cost in client_costs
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
