"""Token windows that training and evaluation read."""

import bisect
import hashlib
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True, repr=False, eq=False)
class Example:
    token_ids: NDArray[np.int64]
    target_positions: NDArray[np.int64]
    """Indexes of the tokens to predict. Never empty, and never 0."""

    @cached_property
    def key(self) -> bytes:
        """Identifies the example without retaining its text."""
        return hashlib.sha256(np.concatenate([self.token_ids, self.target_positions]).data).digest()[:16]

    def crop_to_length(self, max_length: int, generator: np.random.Generator) -> "Example":
        """Return a random one of the windows of `max_length` tokens that cover the targets."""
        if len(self.token_ids) <= max_length:
            return self
        windows = self.split_to_length(max_length)
        return windows[generator.integers(len(windows))]

    def split_to_length(self, max_length: int) -> list["Example"]:
        """Return the windows of at most `max_length` tokens that cover the targets."""
        if len(self.token_ids) <= max_length:
            return [self]
        token_ids, targets = self.token_ids.tolist(), self.target_positions.tolist()
        return list(split_into_windows(token_ids, targets, max_length, bos_count=1))


def split_into_windows(
    token_ids: list[int], targets: list[int], max_length: int, bos_count: int = 0
) -> Iterator[Example]:
    """Cover the sorted `targets` with windows of at most `max_length` tokens.

    A window gives its first target at least half of `max_length` as context, if the text has that
    much. So a long prompt loses its beginning, and no reply is cut off. Every window starts with the
    first `bos_count` tokens, without which a model such as Gemma predicts badly.
    """
    first_index = 0
    while first_index < len(targets):
        limit = max(targets[first_index] - max_length // 2, 0) + max_length
        stop_index = bisect.bisect_left(targets, limit)
        stop = targets[stop_index - 1] + 1
        start = max(stop - max_length, 0)
        kept_count = min(bos_count, targets[first_index] - start)
        window = token_ids[:kept_count] + token_ids[start + kept_count : stop]
        yield Example(np.array(window), np.array(targets[first_index:stop_index]) - start)
        first_index = stop_index
