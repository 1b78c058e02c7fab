"""How many rounds a client must train to justify its catch-up traffic."""

import math

from fedlap.aggregation.sizing import tuning
from fedlap.protocol.job import JobDescriptor

# Limits on catch-up bytes / the bytes of the cohort's patches, for clients with no contribution and others.
NEW_CLIENT_CATCH_UP_RATIO = 1.5
RETURNING_CLIENT_CATCH_UP_RATIO = 0.75
TENURE_MARGIN = 1.5
"""Under a guarantee, the rounds that a client can pay for, over its planned tenure."""
# A jump over n passes of the blocks is about n ** this times as large as a patch.
_JUMP_EXPONENT = 0.3
# A client's first round has no provisional block, so very short tenures cost quality.
_MIN_TENURE_ROUNDS = 7
# A client is invited for this many rounds more than it trains: it catches up first, and uploads last.
_STANDBY_ROUNDS = 2
_TYPICAL_CORRELATION = 0.8


def _compute_traffic_tenure(job: JobDescriptor, missed_count: int, catch_up_ratio: float) -> float:
    block_count = len(job.layout.blocks)
    patch_count = min(missed_count, block_count * math.pow(missed_count / block_count, _JUMP_EXPONENT))
    return job.spec.tenure_rounds or max(patch_count / catch_up_ratio, _MIN_TENURE_ROUNDS)


def compute_tenure(job: JobDescriptor, missed_count: int, catch_up_ratio: float) -> float:
    """Return the assignments that pay for inviting a client that is `missed_count` versions behind."""
    tenure = _compute_traffic_tenure(job, missed_count, catch_up_ratio)
    if (guarantee := job.guarantee) is None or job.spec.tenure_rounds:
        return tenure
    planned_tenure = guarantee.mean_rounds * NEW_CLIENT_CATCH_UP_RATIO / catch_up_ratio
    return min(tenure, max(planned_tenure, _MIN_TENURE_ROUNDS))


def choose_private_tenure(job: JobDescriptor, budget: float) -> float:
    """Return the rounds over which a client of an unlimited fleet should spend the cost `budget`.

    Fewer rounds need less noise and more standby time. The result has the highest block rate per phone-hour.
    See journal/rounds-per-client.md.
    """
    if job.spec.tenure_rounds:
        return job.spec.tenure_rounds
    block_count, missed_count = len(job.layout.blocks), job.spec.rounds // 2
    traffic_tenure = _compute_traffic_tenure(job, missed_count, NEW_CLIENT_CATCH_UP_RATIO)
    max_tenure = max(min(traffic_tenure, block_count / TENURE_MARGIN), 1.0)

    def compute_merit(tenure: float) -> float:
        noise_multiplier = math.sqrt(TENURE_MARGIN * tenure / budget)
        noise = tuning.estimate_relative_noise(job, noise_multiplier, _TYPICAL_CORRELATION)
        block_rate = min(tuning.choose_block_rate(job, noise), tuning.MAX_NOISY_BLOCK_RATE)
        return block_rate / (1 + _STANDBY_ROUNDS / tenure)

    return max([*range(_MIN_TENURE_ROUNDS, math.ceil(max_tenure)), max_tenure], key=compute_merit)
