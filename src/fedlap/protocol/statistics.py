"""What a client measures in a round. It travels only inside the update."""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class ClientStatistics:
    """The values are raw: aggregation/statistics.py clips them."""

    train_loss: float | None = None
    """None if the trainer reports none. NaN or infinity reports a round that diverged."""
    loss_difference: float | None = None
    """loss(candidate) - loss(reference) on the same held-out chats, for get_reported_evaluation of the round.
    None if the client did not measure it. NaN or infinity if the candidate's loss is not finite."""
    step_share: float = 0.0
    """The steps that ran on real examples / local_steps."""
    token_share: float = 0.0
    target_share: float = 0.0
    """The real tokens, and those with a loss, as shares of the round's public budget of each."""
