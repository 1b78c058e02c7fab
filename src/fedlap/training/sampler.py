"""Choice of the examples that a client trains on in each round."""

import random


class EpochSampler:
    """Draws the least used examples first, and no example twice in a round."""

    def __init__(self, example_count: int) -> None:
        self._use_counts = [0] * example_count
        self._queue: list[int] = []

    def start_round(self, seed: int) -> None:
        self._queue = random.Random(seed).sample(range(len(self._use_counts)), len(self._use_counts))
        self._queue.sort(key=self._use_counts.__getitem__, reverse=True)

    def draw_batch(self, batch_size: int) -> list[int]:
        """Return up to `batch_size` example indexes; none once the round has seen every example."""
        batch = [self._queue.pop() for _ in range(min(batch_size, len(self._queue)))]
        for index in batch:
            self._use_counts[index] += 1
        return batch

    def get_epoch(self, batch: list[int]) -> float:
        """Return how often the examples of `batch` have been drawn, on average."""
        return sum(self._use_counts[index] for index in batch) / len(batch)
