"""Sizes the rounds of a private job from the noisy token counts. No I/O. See journal/fixed-work.md."""

import itertools
import math
from collections.abc import Sequence

from fedlap.aggregation.evaluation.estimates import PooledStatistics
from fedlap.aggregation.masking.masked_format import FULL_TIME_SHARE
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import RoundSummary
from fedlap.protocol.statistics import Estimate
from fedlap.protocol.work import MIN_BUDGET_SHARE

# Of the scheduled tokens, the share that chats should fill. A higher one would leave most chats untrained.
_TARGET_UTILISATION = 0.82
_MAX_UTILISATION = 0.87
# The test is repeated in every round. At 3, one job in 20 shrank its budget to half of the right one.
_SIGNIFICANT_ERRORS = 4.0
# With a wider interval, a significant value is mostly the noise's tail.
_MAX_MARGIN = 0.2
# Near the target, a fleet with log-normal numbers of chats has a utilisation of about budget ** -0.4.
_BUDGET_EXPONENT = 2.5
# Even if all clients have the same number of chats, a new budget holds this share of the trained tokens.
_MIN_KEPT_SHARE = 0.85
_MAX_POOLED_ROUNDS = 64


def estimate_utilisation(summaries: Sequence[RoundSummary], local_steps: int) -> Estimate | None:
    """Return the real tokens / those for which the counted updates had time."""
    statistics = [summary.statistics for summary in summaries if summary.statistics]
    scheduled_steps = sum(summary.scheduled_steps or 0 for summary in summaries)
    if not (statistics and scheduled_steps):
        return None
    # Under a guarantee a step is a number of tokens, so the two fields differ only in their noise.
    pool = PooledStatistics(statistics)
    if not ((steps := pool.estimate_share("step_share")) and (tokens := pool.estimate_share("token_share"))):
        return None
    factor = local_steps * sum(summary.counted_count for summary in summaries) / scheduled_steps / 2
    return Estimate(factor * (steps.value + tokens.value), factor * math.hypot(steps.error, tokens.error))


def choose_step_budget(
    job: JobDescriptor, history: Sequence[RoundSummary], step_budget: int, min_budget_share: float
) -> int:
    """Return the budget of the round after one of `step_budget`.

    A round below `min_budget_share` of local_steps would wait for transfers, and so end no sooner.
    """
    local_steps = job.spec.local_steps
    if job.guarantee is None or job.spec.round_seconds is not None:
        return local_steps
    recent = itertools.takewhile(
        lambda summary: (summary.step_budget or local_steps) == step_budget,
        reversed(history[-_MAX_POOLED_ROUNDS:]),
    )
    if (utilisation := estimate_utilisation(list(recent), local_steps)) is None:
        return step_budget
    value, margin = utilisation.value, _SIGNIFICANT_ERRORS * utilisation.error
    if margin > _MAX_MARGIN or _TARGET_UTILISATION - margin <= value <= _MAX_UTILISATION + margin:
        return step_budget
    value = min(max(value, 0.0), 1.0)
    factor = max((value / _TARGET_UTILISATION) ** _BUDGET_EXPONENT, _MIN_KEPT_SHARE * value)
    share = step_budget / local_steps
    share = max(share * min(factor, 1 / _TARGET_UTILISATION), min(min_budget_share, share), MIN_BUDGET_SHARE)
    # A masked update states its time in sixteenths.
    budgets = {max(round(local_steps * (index + 1) / FULL_TIME_SHARE), 1) for index in range(FULL_TIME_SHARE)}
    candidates = [budget for budget in sorted(budgets) if factor < 1 or budget > step_budget]
    return min(candidates, key=lambda budget: abs(budget - share * local_steps), default=local_steps)
