"""Measurement of a trainer's time per round."""

import time
from collections.abc import Iterable

import torch

from fedlap.client.trainer import Trainer

_WARM_UP_STEPS = 2


def measure_round_seconds(trainer: Trainer, blocks: Iterable[int], step_count: int) -> dict[int, float]:
    """Return the time of a round of `step_count` steps for each of `blocks`, on one thread."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    try:
        _time_round(trainer, 0, _WARM_UP_STEPS)
        return {block: _time_round(trainer, block, step_count) for block in blocks}
    finally:
        torch.set_num_threads(thread_count)


def _time_round(trainer: Trainer, block: int, step_count: int) -> float:
    """Extrapolate to `step_count` steps if the data is exhausted earlier."""
    start_time = time.perf_counter()
    trainer.start_round(block, seed=block)
    finished_step_count = sum(trainer.train_step() for _ in range(step_count))
    trainer.finish_round()
    return (time.perf_counter() - start_time) * step_count / finished_step_count
