"""P6: no client has sent more than its job's guarantee covers."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator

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
    passes, blocks = np.divmod(np.array(list(rounds)) - 1, len(job.layout.blocks))
    gram_matrix = job.guarantee.noise_correlation ** abs(passes[:, None] - passes)
    return float(gram_matrix[blocks[:, None] == blocks].sum()) / job.masking.noise_multiplier**2


def compute_delta(squared_sensitivity: float, epsilon: float) -> float:
    """The privacy loss is Gaussian, with the variance `squared_sensitivity` and half of it as its mean."""

    def compute_tail(mean: float) -> float:
        return math.erfc((epsilon - mean) / math.sqrt(2 * squared_sensitivity)) / 2

    return compute_tail(squared_sensitivity / 2) - math.exp(epsilon) * compute_tail(-squared_sensitivity / 2)


def check_budgets(ledger: Ledger, history: History) -> Iterator[Violation]:
    """Key holders limit the updates that count, and a client that keeps its disk also those that it sends."""
    job = ledger.job
    if (guarantee := job.guarantee) is None:
        return
    block_count = len(job.layout.blocks)
    if job.schedule[block_count:] != job.schedule[:-block_count] or len(
        set(first_pass := job.schedule[:block_count])
    ) < len(first_pass):
        yield Violation("P6", "the schedule is not one cyclic order of the blocks")
    replaced_ids = {item.client_id for item in history.get_records(PresenceChanged) if item.is_disk_replaced}
    sent_digests = {item.digest for item in history.get_records(UploadAnswered)}
    rounds_by_client: defaultdict[str, set[int]] = defaultdict(set)
    for update in ledger.updates.values():
        if update.client_id not in replaced_ids and update.digest in sent_digests:
            rounds_by_client[update.client_id].add(update.round)
    for number, contributors in ledger.list_rounds():
        for contribution in contributors.contributions:
            rounds_by_client[contribution.client_id].add(number)
    for client_id, rounds in rounds_by_client.items():
        delta = compute_delta(compute_squared_sensitivity(job, rounds), guarantee.epsilon)
        if delta > _DELTA * (1 + _RELATIVE_TOLERANCE):
            yield Violation(
                "P6",
                f"the {len(rounds)} rounds of {client_id} exceed its budget: delta is {delta:.3g} "
                f"at epsilon {guarantee.epsilon:g}",
            )
