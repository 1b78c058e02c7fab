"""How many rounds a client must train to justify its catch-up traffic."""

import math

from fedlap.protocol.job import JobDescriptor

# Limits on catch-up bytes / the bytes of the cohort's patches, for clients with no contribution and others.
NEW_CLIENT_CATCH_UP_RATIO = 1.5
RETURNING_CLIENT_CATCH_UP_RATIO = 0.75
# A jump over n passes of the blocks is about n ** this times as large as a patch.
_JUMP_EXPONENT = 0.3
# A client's first round has no provisional block, so very short tenures cost quality.
_MIN_TENURE_ROUNDS = 7


def compute_tenure(job: JobDescriptor, missed_count: int, catch_up_ratio: float) -> float:
    """Return the assignments that pay for inviting a client that is `missed_count` versions behind."""
    block_count = len(job.layout.blocks)
    patch_count = min(missed_count, block_count * math.pow(missed_count / block_count, _JUMP_EXPONENT))
    return job.spec.tenure_rounds or max(patch_count / catch_up_ratio, _MIN_TENURE_ROUNDS)
