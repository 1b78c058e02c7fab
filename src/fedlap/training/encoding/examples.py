"""Token windows as the tensors that training and evaluation read."""

import hashlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import torch

from fedlap.training.chats.formats import Chat
from fedlap.training.encoding.chat_encoder import SEGMENT_REPLY_COUNT, ChatEncoder, Window, split_into_windows


@dataclass(frozen=True, repr=False, eq=False)
class Example:
    token_ids: torch.Tensor
    target_positions: torch.Tensor
    """Indexes of the tokens to predict. Never empty, and never 0."""

    @cached_property
    def key(self) -> bytes:
        """Identifies the example without retaining its text."""
        return hashlib.sha256(torch.cat([self.token_ids, self.target_positions]).numpy().data).digest()[:16]

    def crop_to_length(self, max_length: int, generator: np.random.Generator) -> "Example":
        """Return a random one of the windows of `max_length` tokens that cover the targets."""
        if len(self.token_ids) <= max_length:
            return self
        windows = list(
            split_into_windows(
                self.token_ids.tolist(), self.target_positions.tolist(), max_length, bos_count=1
            )
        )
        return create_example(windows[generator.integers(len(windows))])


def create_example(window: Window) -> Example:
    return Example(*map(torch.tensor, window))


class ExampleEncoder(ChatEncoder):
    def encode_chats(self, chats: Iterable[Chat]) -> Iterator[Example]:
        for chat in chats:
            self.skipped_replies.record_chat(chat)
            for segment in range(-(-len(chat.reply_indexes) // SEGMENT_REPLY_COUNT)):
                yield from self.encode_segment(chat, segment)

    def encode_segment(self, chat: Chat, segment: int) -> list[Example]:
        return list(map(create_example, self.encode_windows(chat, segment)))
