"""The public budget of a round's work. It depends neither on max_length nor on any chat."""

from fedlap.protocol.job import JobSpec

EXAMPLE_TOKENS = 128
TARGET_SHARE = 0.5
"""Of the budget's tokens, those with a loss."""
MIN_BUDGET_SHARE = 0.25
"""Of local_steps, the smallest budget that the leader asks for."""


def count_step_tokens(spec: JobSpec) -> int:
    return EXAMPLE_TOKENS * spec.batch_size


def count_round_tokens(spec: JobSpec) -> int:
    """Return the tokens of local_steps steps."""
    return spec.local_steps * count_step_tokens(spec)
