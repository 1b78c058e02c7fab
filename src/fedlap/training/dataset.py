"""A client's examples, and the choice of those to train and to evaluate on."""

import random
from typing import Any

from fedlap.training.chats import Chat
from fedlap.training.examples import Example, create_examples, list_reply_indexes
from fedlap.training.memorisation import MemorisationGuard

# The first chat with a reply from this index on is held out. Appending to the file does not change it.
_HELD_OUT_INDEX = 3
# An evaluated token costs about half of a trained one, so evaluation adds about 1% to the training time.
_TRAINED_TOKENS_PER_EVALUATED_TOKEN = 40


class ClientDataset:
    """Draws the least used examples first, and no example twice in a round."""

    def __init__(self, tokenizer: Any, chats: list[Chat], max_length: int) -> None:
        held_out_chat = next(filter(list_reply_indexes, chats[_HELD_OUT_INDEX:]), None)
        self.examples = create_examples(
            tokenizer, (chat for chat in chats if chat != held_out_chat), max_length
        )
        # One fixed example makes a client's reports comparable from round to round.
        self.held_out_example = max(
            create_examples(tokenizer, [held_out_chat] if held_out_chat else [], max_length),
            key=lambda example: len(example.target_positions),
            default=None,
        )
        self.guard = MemorisationGuard()
        self._use_counts = [0] * len(self.examples)
        self._queue: list[int] = []
        self._generator = random.Random(0)
        self._tokens_until_evaluation = 0.0

    def start_round(self, seed: int) -> None:
        self._generator.seed(seed)
        self._queue = self._generator.sample(range(len(self.examples)), len(self.examples))
        self._queue.sort(key=self._use_counts.__getitem__, reverse=True)

    def draw_batch(self, batch_size: int) -> list[Example]:
        """Return up to `batch_size` examples; none once the round has seen every example."""
        indexes = [self._queue.pop() for _ in range(min(batch_size, len(self._queue)))]
        for index in indexes:
            self._use_counts[index] += 1
            self._tokens_until_evaluation -= len(self.examples[index].token_ids)
        return [self.examples[index] for index in indexes]

    def claim_evaluation(self) -> bool:
        """Return True, and start the next interval, if enough training has followed the last evaluation."""
        if self.held_out_example is None or self._tokens_until_evaluation > 0:
            return False
        # The jitter spreads the evaluations of a cohort over the rounds.
        interval_factor = _TRAINED_TOKENS_PER_EVALUATED_TOKEN * self._generator.uniform(0.5, 1.5)
        self._tokens_until_evaluation = interval_factor * len(self.held_out_example.token_ids)
        return True
