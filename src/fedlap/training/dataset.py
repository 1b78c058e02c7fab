"""A client's examples, and the choice of those to train and to evaluate on."""

import math
import random
from dataclasses import dataclass
from typing import Any

from fedlap.training.chats import Chat
from fedlap.training.examples import Example, create_examples

FULL_RATE_EPOCHS = math.inf

_FIRST_HELD_OUT_INDEX = 7
_HELD_OUT_INTERVAL = 10
_MAX_HELD_OUT_CHATS = 8
# An evaluated token costs about half of a trained one, so evaluation adds about 1% to the training time.
_TRAINED_TOKENS_PER_EVALUATED_TOKEN = 40


@dataclass(frozen=True)
class Batch:
    examples: list[Example]
    learning_rate_factor: float
    """Below 1 for examples that have been trained on more than `full_rate_epochs` times."""


class ClientDataset:
    """Draws the least used examples first, and no example twice in a round."""

    def __init__(
        self, tokenizer: Any, chats: list[Chat], max_length: int, full_rate_epochs: float = FULL_RATE_EPOCHS
    ) -> None:
        # A split by index moves no chat between the two sets when the file is appended to.
        held_out_indexes = range(_FIRST_HELD_OUT_INDEX, len(chats), _HELD_OUT_INTERVAL)[:_MAX_HELD_OUT_CHATS]
        training_chats = [chat for index, chat in enumerate(chats) if index not in held_out_indexes]
        self.examples = create_examples(tokenizer, training_chats, max_length)
        self.held_out_examples = create_examples(tokenizer, [chats[i] for i in held_out_indexes], max_length)
        self._full_rate_epochs = full_rate_epochs
        self._use_counts = [0] * len(self.examples)
        self._queue: list[int] = []
        self._generator = random.Random(0)
        self._tokens_until_evaluation = 0.0

    def start_round(self, seed: int) -> None:
        self._generator.seed(seed)
        self._queue = self._generator.sample(range(len(self.examples)), len(self.examples))
        self._queue.sort(key=self._use_counts.__getitem__, reverse=True)

    def draw_batch(self, batch_size: int) -> Batch | None:
        """Return up to `batch_size` examples, or None once the round has seen every example."""
        indexes = [self._queue.pop() for _ in range(min(batch_size, len(self._queue)))]
        if not indexes:
            return None
        for index in indexes:
            self._use_counts[index] += 1
            self._tokens_until_evaluation -= len(self.examples[index].token_ids)
        epoch = sum(self._use_counts[index] for index in indexes) / len(indexes)
        return Batch([self.examples[index] for index in indexes], min(1.0, self._full_rate_epochs / epoch))

    def draw_held_out_example(self) -> Example | None:
        """Return a held-out example, or None if there is none or the last one was evaluated too recently."""
        if not self.held_out_examples or self._tokens_until_evaluation > 0:
            return None
        example = self._generator.choice(self.held_out_examples)
        # The jitter spreads the evaluations of a cohort over the rounds.
        interval_factor = _TRAINED_TOKENS_PER_EVALUATED_TOKEN * self._generator.uniform(0.5, 1.5)
        self._tokens_until_evaluation = interval_factor * len(example.token_ids)
        return example
