"""P6: no client has sent more than its job's guarantee covers."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping

import numpy as np

from fedlap.simulation.audit.documents import JobDocument
from fedlap.simulation.audit.ledger import Ledger, Violation
from fedlap.simulation.audit.masking import get_norm_share
from fedlap.simulation.history import PresenceChanged, UploadAnswered
from fedlap.simulation.history_files import History

_RELATIVE_TOLERANCE = 1e-9


def compute_squared_sensitivity(job: JobDocument, norms: Mapping[int, float]) -> float:
    """Return that of a client's updates, whose `norms` are by round, in units of the noise's variance."""
    assert job.guarantee is not None
    indices = np.array(list(norms)) - 1
    passes, blocks = indices // len(job.layout.blocks), np.array([job.schedule[index] for index in indices])
    gram_matrix = job.guarantee.noise_correlation ** abs(passes[:, None] - passes)
    vector, share = np.array(list(norms.values())), job.guarantee.statistics_share
    value_part = float(vector @ (gram_matrix * (blocks[:, None] == blocks)) @ vector)
    return ((1 - share) * value_part + share * len(norms)) / job.masking.noise_multiplier**2


def compute_delta(squared_sensitivity: float, epsilon: float) -> float:
    """The privacy loss is Gaussian, with the variance `squared_sensitivity` and half of it as its mean."""

    def compute_tail(mean: float) -> float:
        return math.erfc((epsilon - mean) / math.sqrt(2 * squared_sensitivity)) / 2

    return compute_tail(squared_sensitivity / 2) - math.exp(epsilon) * compute_tail(-squared_sensitivity / 2)


def compute_client_costs(ledger: Ledger, history: History) -> dict[str, float]:
    """Key holders limit the updates that count, and a client that keeps its disk also those that it sends."""
    replaced_ids = {item.client_id for item in history.get_records(PresenceChanged) if item.is_disk_replaced}
    sent_digests = {item.digest for item in history.get_records(UploadAnswered)}
    client_norms: defaultdict[str, defaultdict[int, float]] = defaultdict(lambda: defaultdict(float))

    def add_update(client_id: str, number: int, norm: float) -> None:
        client_norms[client_id][number] = max(client_norms[client_id][number], norm)

    for update in ledger.updates.values():
        if update.client_id not in replaced_ids and update.digest in sent_digests:
            add_update(update.client_id, update.round, get_norm_share(update))
    for number, contributors in ledger.list_rounds():
        for item in contributors.contributions:
            counted = ledger.updates.get((item.client_id, item.digest))
            add_update(item.client_id, number, get_norm_share(counted) if counted else 1.0)
    return {name: compute_squared_sensitivity(ledger.job, norms) for name, norms in client_norms.items()}


def check_costs(costs: Mapping[str, float], epsilon: float, max_delta: float = 1e-6) -> Iterator[Violation]:
    for client_id, cost in costs.items():
        if (delta := compute_delta(cost, epsilon)) > max_delta * (1 + _RELATIVE_TOLERANCE):
            yield Violation(
                "P6", f"{client_id} exceeds its budget: delta is {delta:.3g} at epsilon {epsilon:g}"
            )


def check_budgets(ledger: Ledger, history: History) -> Iterator[Violation]:
    if (guarantee := ledger.job.guarantee) is not None:
        yield from check_costs(compute_client_costs(ledger, history), guarantee.epsilon, guarantee.delta)
