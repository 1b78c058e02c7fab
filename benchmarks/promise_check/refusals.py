"""Checks that the records justify each refusal, and that every counted update was sent again at the end."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from benchmarks.promise_check.events import CommandEnded, Event, StateCollected
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.protocol.privacy import DEFAULT_EPSILON, PRIVACY_DELTA
from fedlap.simulation.audit.budget import compute_delta, compute_squared_sensitivity
from fedlap.simulation.audit.durability import find_majority_times
from fedlap.simulation.audit.ledger import Ledger
from fedlap.simulation.audit.masking import get_norm_share
from fedlap.simulation.history import UploadAnswered
from fedlap.simulation.history_files import History

# The planner may refuse a continuation if clients have less than 5% of their budgets left.
_MIN_SPENT_SHARE = 0.95
_RELATIVE_TOLERANCE = 1e-9
_MAX_OPEN_ROUNDS = 2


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
        """The replay follows the first collected state. Aggregators must know the last job's outcome."""
        for state in self._states[:1]:
            job_ids = [job_id for job_id in state.chains if job_id in self._ledgers]
            for job_id in job_ids:
                expected_statuses = ("counted",) if job_id == job_ids[-1] else ("counted", "job_ended")
                replayed_digests = {
                    answer.digest
                    for answer in self._histories[job_id].get_records(UploadAnswered)
                    if answer.start_time > state.time and answer.status in expected_statuses
                }
                for number, listed in self._ledgers[job_id].list_rounds():
                    if missing_digests := {item.digest for item in listed.contributions} - replayed_digests:
                        yield (
                            f"{len(missing_digests)} counted updates of {job_id}@{number} have no replay "
                            f"that was answered {' or '.join(expected_statuses)}"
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
        """Charge one client for every round that the account's jobs have opened or can still open."""
        cost = 0.0
        for job_id, ledger in self._list_account_jobs(self._ledgers.get(command.origin_id)).items():
            submission, cancellation = (
                self._effects.get((action, job_id)) for action in ("submit", "cancel")
            )
            if submission is None or submission.start_time < command.time:
                round_count = ledger.job.spec.rounds
                if cancellation and cancellation.status == 200 and cancellation.time < command.start_time:
                    round_count = min(cancellation.version + _MAX_OPEN_ROUNDS, round_count)
                norms = dict.fromkeys(range(1, round_count + 1), 1.0)
                max_cost = compute_max_cost(ledger.job.guarantee.epsilon)
                cost += min(compute_squared_sensitivity(ledger.job, norms), max_cost)
        return _exceeds_budget(cost / _MIN_SPENT_SHARE, DEFAULT_EPSILON)
