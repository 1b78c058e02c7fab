"""Measurement of the time that gradients on real chats take."""

from collections.abc import Iterable
from typing import NamedTuple

import torch

from fedlap.training.trainer import ChatTrainer


class StepSample(NamedTuple):
    block: int
    seconds: float
    """Of the gradient and its update rule, without tokenising and the round's set-up."""
    token_count: int


def sample_steps(trainer: ChatTrainer, blocks: Iterable[int], seed: int) -> list[StepSample]:
    """Time one step for each of `blocks`, after one of warm-up, on one thread."""
    thread_count, samples = torch.get_num_threads(), []
    torch.set_num_threads(1)
    try:
        for block in (0, *blocks):
            trainer.start_round(block, seed)
            trainer.train_step()
            samples.append(
                StepSample(block, trainer.last_step_seconds, trainer.finish_round().token_count or 0)
            )
    finally:
        torch.set_num_threads(thread_count)
    return samples[1:]
