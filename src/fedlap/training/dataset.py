"""A client's examples, and the choice of those to train on."""

import random
from typing import Any

from fedlap.training.chats import Chat
from fedlap.training.examples import Example, create_examples, list_reply_indexes
from fedlap.training.memorisation import MemorisationGuard

# The first chat with a reply from this index on is held out. Appending to the file does not change it.
_HELD_OUT_INDEX = 3


class ClientDataset:
    """Draws the least used examples first, and no example twice in a round."""

    def __init__(self, tokenizer: Any, chats: list[Chat], max_length: int) -> None:
        held_out_chat = next(filter(list_reply_indexes, chats[_HELD_OUT_INDEX:]), None)
        training_chats = [chat for chat in chats if chat is not held_out_chat]
        self.examples = create_examples(tokenizer, training_chats, max_length)
        # One fixed example costs half a step, and makes a client's reports comparable between rounds.
        self.held_out_example = max(
            create_examples(tokenizer, [held_out_chat] if held_out_chat else [], max_length),
            key=lambda example: len(example.target_positions),
            default=None,
        )
        self.guard = MemorisationGuard()
        self._use_counts = [0] * len(self.examples)
        self._queue: list[int] = []

    def start_round(self, seed: int) -> None:
        self._queue = random.Random(seed).sample(range(len(self.examples)), len(self.examples))
        self._queue.sort(key=self._use_counts.__getitem__, reverse=True)

    def draw_batch(self, batch_size: int) -> list[Example]:
        """Return up to `batch_size` examples; none once the round has seen every example."""
        indexes = [self._queue.pop() for _ in range(min(batch_size, len(self._queue)))]
        for index in indexes:
            self._use_counts[index] += 1
        return [self.examples[index] for index in indexes]
