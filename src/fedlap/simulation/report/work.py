"""How much of the phones' training counted, and whose."""

from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.protocol.work import count_round_tokens
from fedlap.simulation.audit.ledger import Ledger
from fedlap.simulation.history import AssignmentReceived, RoundTrained
from fedlap.simulation.history_files import History
from fedlap.simulation.scenario.plan import PhoneRows, RunPlan, get_phone_index


class Percentiles(msgspec.Struct, frozen=True):
    p50: float | None = None
    p99: float | None = None
    max: float | None = None


class WorkFigures(msgspec.Struct, frozen=True, kw_only=True):
    counted_work: float
    participation: float
    counted_updates: int
    counted_tokens: int | None = None
    discarded_work: float | None
    max_selection_factor: float
    training_duty: float | None
    coverage: float
    slow_link_share: float | None
    slow_compute_share: float | None


def compute_percentiles(values: Sequence[float] | np.ndarray) -> Percentiles:
    return Percentiles(*map(float, np.percentile(values, [50, 99, 100]))) if len(values) else Percentiles()


def compute_ratio(numerator: float | None, denominator: float | None) -> float | None:
    return numerator / denominator if numerator is not None and denominator else None


def list_budget_seconds(plan: RunPlan, job: JobDescriptor, summaries: Sequence[RoundSummary]) -> list[float]:
    """Return, for each round of the job, the part of its block's T that the service asked for."""
    shares = {item.round: item.step_budget / job.spec.local_steps for item in summaries if item.step_budget}
    return [
        plan.block_train_seconds[block] * shares.get(index + 1, 1) for index, block in enumerate(job.schedule)
    ]


def measure_work(
    plan: RunPlan,
    job: JobDescriptor,
    history: History,
    ledger: Ledger | None,
    summaries: Sequence[RoundSummary],
    phones: PhoneRows,
    round_count: int,
) -> WorkFigures:
    """Measure the first `round_count` rounds of `job`."""
    spec = job.spec
    steps_by_phone: Counter[str] = Counter()
    update_count = required_update_count = 0
    counted_seconds = token_share_sum = 0.0
    is_real = not plan.scenario.is_synthetic
    updates = ledger.updates if ledger else {}
    for round_number, contributors in ledger.list_rounds()[:round_count] if ledger else ():
        # Only its phone knows the steps of a masked update.
        step_counts = {
            item.client_id: (updates.get((item.client_id, item.digest)) or item).step_count
            for item in contributors.contributions
        }
        steps_by_phone.update(step_counts)
        keys = ((item.client_id, item.digest) for item in contributors.contributions)
        token_shares = [updates[key].token_share for key in keys if key in updates]
        token_share_sum += sum(token_shares)
        # Under a guarantee the budget is one of tokens, and a real step has any number of them.
        shares = (
            token_shares
            if is_real and job.guarantee
            else [n / spec.local_steps for n in step_counts.values()]
        )
        shares = sorted(shares, reverse=True)[: spec.clients_per_round]
        counted_seconds += sum(shares) * plan.block_train_seconds[job.get_block(round_number)]
        required_update_count += len(shares)
        update_count += len(step_counts)
    counted_steps = steps_by_phone.total()
    trained_steps = sum(
        record.step_count for record in history.get_records(RoundTrained) if record.round <= round_count
    )
    assignments = {(record.client_id, record.round) for record in history.get_records(AssignmentReceived)}
    cohort_sizes = [
        *Counter(round_number for _, round_number in assignments).values(),
        *(summary.assigned_count for summary in summaries),
    ]

    phone_steps = np.zeros(len(phones), np.int64)
    phone_steps[list(map(get_phone_index, steps_by_phone))] = list(steps_by_phone.values())

    def compute_slow_share(column: str) -> float | None:
        slow_indices = np.argsort(phones[column], kind="stable")[: len(phones) // 4]
        return compute_ratio(int(phone_steps[slow_indices].sum()), counted_steps)

    expected_update_count = round_count * spec.clients_per_round
    budget_seconds = sum(list_budget_seconds(plan, job, summaries)[:round_count])
    return WorkFigures(
        counted_work=counted_seconds / spec.clients_per_round / budget_seconds,
        participation=required_update_count / expected_update_count,
        counted_updates=update_count,
        counted_tokens=round(token_share_sum * count_round_tokens(spec)) if is_real else None,
        discarded_work=compute_ratio(trained_steps - counted_steps, trained_steps),
        max_selection_factor=max(cohort_sizes, default=0) / spec.clients_per_round,
        training_duty=_compute_training_duty(history.get_records(RoundTrained), assignments),
        coverage=len(steps_by_phone) / len(phones),
        slow_link_share=compute_slow_share("link_factor"),
        slow_compute_share=compute_slow_share("speed"),
    )


def _compute_training_duty(spans: Sequence[RoundTrained], assignments: set[tuple[str, int]]) -> float | None:
    """A tenure is a run of consecutive rounds to which a phone is assigned."""
    first_rounds: dict[tuple[str, int], int] = {}
    for client_id, round_number in sorted(assignments):
        first_rounds[client_id, round_number] = first_rounds.get((client_id, round_number - 1), round_number)
    tenures: defaultdict[tuple[str, int], list[RoundTrained]] = defaultdict(list)
    for span in spans:
        tenures[span.client_id, first_rounds.get((span.client_id, span.round), span.round)].append(span)
    return compute_ratio(
        sum(span.time - span.start_time for span in spans),
        sum(tenure[-1].time - tenure[0].start_time for tenure in tenures.values()),
    )
