"""Which rounds evaluate, and which two versions they compare. See journal/paired-evaluation.md."""

import math
from typing import Literal, NamedTuple

from fedlap.protocol.job import JobDescriptor

EVALUATION_INTERVAL_STEPS = 100
"""An evaluation that takes as long as three steps costs 3% of a client's time."""
# Under a guarantee, this many rounds report the job's last evaluation.
FINAL_REPORT_COUNT = 3
# Additional evaluations are this share of the job's rounds apart, and at least this many rounds.
_ADDITIONAL_INTERVAL_SHARE = 0.25
_MIN_ADDITIONAL_INTERVAL = 5

EvaluationKind = Literal["total", "recent"]
"""The reference is version 0, or the version about one pass before the candidate."""


class Evaluation(NamedTuple):
    round: int
    """Its cohort measures the difference before it trains."""
    kind: EvaluationKind
    candidate_version: int
    """The base version of `round`."""
    reference_version: int


def compute_evaluation_interval(job: JobDescriptor) -> int:
    """Return the number of rounds from one evaluation to the next."""
    return math.ceil(EVALUATION_INTERVAL_STEPS / job.spec.local_steps)


def compute_reference_distance(job: JobDescriptor) -> int:
    """Return one pass in versions, or more if successive "recent" evaluations would otherwise leave a gap."""
    return max(len(job.layout.blocks), 2 * compute_evaluation_interval(job))


def _compute_last_evaluation_round(job: JobDescriptor) -> int:
    return max(job.spec.rounds - (FINAL_REPORT_COUNT - 1 if job.guarantee else 0), job.open_round_count + 1)


def may_hold_earlier_differences(job: JobDescriptor, evaluation: Evaluation) -> bool:
    """Under a guarantee, a client of 0.5.0 repeats its last difference in an additional evaluation."""
    offset = (_compute_last_evaluation_round(job) - evaluation.round) % compute_evaluation_interval(job)
    return job.guarantee is not None and evaluation.round > job.open_round_count + 1 and offset > 0


def find_latest_evaluation(job: JobDescriptor, round_number: int) -> Evaluation | None:
    """Return the evaluation of the last round up to `round_number` that has one.

    Version 1 is evaluated. The others alternate in kind, counted back from a "total" one at the job's end.
    If that leaves a long gap after a "recent" one, more of that kind follow it. They have its clip, so a
    client of 0.5.0, which repeats the earlier difference or sends none, still reports in the right unit.
    """
    if job.comparison is not None:
        return Evaluation(round_number, "total", 0, 0)
    interval, first_round = compute_evaluation_interval(job), job.open_round_count + 1
    if round_number < first_round:
        return None
    last_round = _compute_last_evaluation_round(job)
    index = max(math.ceil((last_round - round_number) / interval), 0)
    number = max(last_round - index * interval, first_round)
    if number == last_round or (index % 2 == 0 and number > first_round):
        return Evaluation(number, "total", job.get_base_version(number), 0)
    additional_interval = max(
        math.ceil(_ADDITIONAL_INTERVAL_SHARE * job.spec.rounds), _MIN_ADDITIONAL_INTERVAL
    )
    number = round_number - (round_number - number) % additional_interval
    version = job.get_base_version(number)
    return Evaluation(number, "recent", version, max(version - compute_reference_distance(job), 0))


def get_measured_evaluation(job: JobDescriptor, round_number: int) -> Evaluation | None:
    """Return the evaluation that a client measures before it trains `round_number`."""
    evaluation = find_latest_evaluation(job, round_number)
    return evaluation if evaluation and evaluation.round == round_number else None


def get_reported_evaluation(job: JobDescriptor, round_number: int) -> Evaluation | None:
    """Return the evaluation whose difference an update of `round_number` holds, if the client measured it.

    Under a guarantee every round pays for statistics, so each repeats the latest one, and the noise averages
    out. Without noise, two sums of the same values would reveal those of a client that is in only one.
    """
    return (find_latest_evaluation if job.guarantee else get_measured_evaluation)(job, round_number)
