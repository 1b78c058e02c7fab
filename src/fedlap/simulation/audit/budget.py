"""P6: no client has sent more than its job's guarantee covers."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping

import numpy as np

from fedlap.simulation.audit.documents import JobDocument
from fedlap.simulation.audit.ledger import Ledger, Violation
from fedlap.simulation.history import PresenceChanged, UploadAnswered
from fedlap.simulation.history_files import History

_DELTA = 1e-6
_RELATIVE_TOLERANCE = 1e-9


def compute_squared_sensitivity(job: JobDocument, rounds: Collection[int]) -> float:
    """Return that of a client's updates for `rounds`, in units of the noise's variance."""
    assert job.masking is not None and job.guarantee is not None
    indices = np.array(list(rounds)) - 1
    passes, blocks = indices // len(job.layout.blocks), np.array([job.schedule[index] for index in indices])
    gram_matrix = job.guarantee.noise_correlation ** abs(passes[:, None] - passes)
    return float(gram_matrix[blocks[:, None] == blocks].sum()) / job.masking.noise_multiplier**2


def compute_delta(squared_sensitivity: float, epsilon: float) -> float:
    """The privacy loss is Gaussian, with the variance `squared_sensitivity` and half of it as its mean."""

    def compute_tail(mean: float) -> float:
        return math.erfc((epsilon - mean) / math.sqrt(2 * squared_sensitivity)) / 2

    return compute_tail(squared_sensitivity / 2) - math.exp(epsilon) * compute_tail(-squared_sensitivity / 2)


def compute_client_costs(ledger: Ledger, history: History) -> dict[str, float]:
    """Key holders limit the updates that count, and a client that keeps its disk also those that it sends."""
    replaced_ids = {item.client_id for item in history.get_records(PresenceChanged) if item.is_disk_replaced}
    sent_digests = {item.digest for item in history.get_records(UploadAnswered)}
    client_rounds: defaultdict[str, set[int]] = defaultdict(set)
    for update in ledger.updates.values():
        if update.client_id not in replaced_ids and update.digest in sent_digests:
            client_rounds[update.client_id].add(update.round)
    for number, contributors in ledger.list_rounds():
        for contribution in contributors.contributions:
            client_rounds[contribution.client_id].add(number)
    return {name: compute_squared_sensitivity(ledger.job, rounds) for name, rounds in client_rounds.items()}


def check_costs(costs: Mapping[str, float], epsilon: float) -> Iterator[Violation]:
    for client_id, cost in costs.items():
        if (delta := compute_delta(cost, epsilon)) > _DELTA * (1 + _RELATIVE_TOLERANCE):
            yield Violation(
                "P6", f"{client_id} exceeds its budget: delta is {delta:.3g} at epsilon {epsilon:g}"
            )


def check_budgets(ledger: Ledger, history: History) -> Iterator[Violation]:
    if (guarantee := ledger.job.guarantee) is not None:
        yield from check_costs(compute_client_costs(ledger, history), guarantee.epsilon)
