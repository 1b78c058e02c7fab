"""Conversion of chats to token windows whose loss covers each assistant token exactly once."""

import bisect
import logging
import os
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import jinja2
import torch

from fedlap.training.chats import Chat

logger = logging.getLogger(__name__)

_Span = tuple[int, int]


@dataclass(frozen=True, repr=False, eq=False)
class Example:
    token_ids: torch.Tensor
    target_positions: torch.Tensor
    """Indexes of the tokens to predict. Never empty, and never 0."""


def render_messages(tokenizer: Any, messages: Sequence[dict[str, str]], *, is_prompt: bool = False) -> str:
    return str(tokenizer.apply_chat_template(messages, tokenize=False, add_generation_prompt=is_prompt))


def list_reply_indexes(chat: Chat) -> list[int]:
    """Return the indexes of the assistant messages that have text and follow another message."""
    return [
        index
        for index, message in enumerate(chat.messages)
        if index > 0 and message["role"] == "assistant" and message["content"].strip()
    ]


def _find_reply_spans(tokenizer: Any, chat: Chat) -> dict[str, list[_Span]]:
    """Return rendered texts with the character spans of their replies.

    Most templates have no generation markers, so a reply is what follows its rendered prompt. A
    template that rewrites earlier turns, as Qwen3's does, gives one text per reply.
    """
    spans_by_text: dict[str, list[_Span]] = {}
    for index in reversed(list_reply_indexes(chat)):
        prompt = render_messages(tokenizer, chat.messages[:index], is_prompt=True)
        text = render_messages(tokenizer, chat.messages[: index + 1]).rstrip()
        longest_text = next((other for other in spans_by_text if other.startswith(text)), text)
        reply_start = len(os.path.commonprefix([prompt, text]))  # noqa: RUF071
        spans_by_text.setdefault(longest_text, []).append((reply_start, len(text)))
    return spans_by_text


def split_into_windows(token_ids: list[int], targets: list[int], max_length: int) -> Iterator[Example]:
    """Cover the sorted `targets` with windows of at most `max_length` tokens.

    A window gives its first target at least half of `max_length` as context, if the text has that
    much. So a long prompt loses its beginning, and no reply is cut off.
    """
    first_index = 0
    while first_index < len(targets):
        limit = max(targets[first_index] - max_length // 2, 0) + max_length
        stop_index = bisect.bisect_left(targets, limit)
        stop = targets[stop_index - 1] + 1
        start = max(stop - max_length, 0)
        yield Example(
            torch.tensor(token_ids[start:stop]), torch.tensor(targets[first_index:stop_index]) - start
        )
        first_index = stop_index


def _convert_chat(tokenizer: Any, chat: Chat, max_length: int) -> Iterator[Example]:
    for text, spans in _find_reply_spans(tokenizer, chat).items():
        encoding = tokenizer(text, add_special_tokens=False, return_offsets_mapping=True, verbose=False)
        targets = [
            position
            for position, (_, token_stop) in enumerate(encoding["offset_mapping"])
            if position > 0 and any(start < token_stop <= stop for start, stop in spans)
        ]
        yield from split_into_windows(encoding["input_ids"], targets, max_length)


def create_examples(tokenizer: Any, chats: Iterable[Chat], max_length: int) -> list[Example]:
    """Tokenise `chats`. One without a reply, or one that the template refuses, is skipped and counted."""
    examples: list[Example] = []
    skipped_lines = []
    for chat in chats:
        try:
            chat_examples = list(_convert_chat(tokenizer, chat, max_length))
        except jinja2.TemplateError:
            chat_examples = []
        examples += chat_examples
        if not chat_examples:
            skipped_lines.append(chat.line_number)
    if skipped_lines:
        logger.warning(
            "skipped %d chats that have no assistant reply or that the chat template refuses, "
            "the first on line %d",
            len(skipped_lines),
            min(skipped_lines),
        )
    return examples
