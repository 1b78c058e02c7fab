"""Conversion of chats to token windows whose loss covers each token of each reply exactly once.

It does not import PyTorch, so that the tokenizer's process starts in about a second.
"""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from fedlap.training.chats.files import SkippedReplies
from fedlap.training.chats.formats import SYSTEM_ROLES, Chat, Message
from fedlap.training.encoding.dialects import decode_tool_calls
from fedlap.training.encoding.examples import Example, split_into_windows
from fedlap.training.encoding.replies import RenderedReply, ReplyTemplate, UnsupportedReplyError
from fedlap.training.encoding.special_tokens import SpecialTokenEscaper

SEGMENT_REPLY_COUNT = 16
"""A chat is tokenised in segments of this many replies, so that the cost is linear in its length."""


class ChatEncoder:
    def __init__(
        self,
        template: ReplyTemplate,
        max_length: int,
        vocabulary_size: float = math.inf,
        max_window_count: int | None = None,
    ) -> None:
        """`max_window_count` limits the windows of one segment."""
        self._escaper, self._max_window_count = SpecialTokenEscaper(template.tokenizer), max_window_count
        self.template = template
        self.skipped_replies = SkippedReplies()
        self.max_length, self.vocabulary_size = max_length, vocabulary_size
        self.bos_token_ids: set[int] = {template.tokenizer.bos_token_id, *template.tokenizer.encode("")} - {
            None
        }

    def count_bos_tokens(self, token_ids: Iterable[int]) -> int:
        """Return the number of leading tokens that the tokenizer puts before any text."""
        return len(list(itertools.takewhile(self.bos_token_ids.__contains__, token_ids)))

    def encode_chats(self, chats: Iterable[Chat]) -> Iterator[Example]:
        for chat in chats:
            self.skipped_replies.record_chat(chat)
            for segment in range(-(-len(chat.reply_indexes) // SEGMENT_REPLY_COUNT)):
                yield from self.encode_windows(chat, segment)

    def encode_windows(self, chat: Chat, segment: int) -> list[Example]:
        """Tokenise each reply after its own prompt. Replies share a sequence if that changes no prompt."""
        reply_indexes = chat.reply_indexes[segment * SEGMENT_REPLY_COUNT :][:SEGMENT_REPLY_COUNT]
        context = self._select_context(chat.messages, reply_indexes[0])
        sequences: list[tuple[list[int], list[int]]] = []
        for index in reply_indexes:
            messages = context + chat.messages[reply_indexes[0] : index + 1]
            try:
                prompt_ids, completion_ids = self.encode_last_reply(messages, chat.template_arguments)
            except UnsupportedReplyError as error:
                self.skipped_replies.record_cause(str(error), chat.line_number)
                continue
            targets = list(range(max(len(prompt_ids), 1), len(prompt_ids) + len(completion_ids)))
            if sequences and prompt_ids[: len(sequences[-1][0])] == sequences[-1][0]:
                targets = sequences.pop()[1] + targets
            sequences.append((prompt_ids + completion_ids, targets))
        all_windows = (
            window
            for ids, targets in sequences
            for window in split_into_windows(ids, targets, self.max_length, self.count_bos_tokens(ids))
        )
        windows = list(itertools.islice(all_windows, self._max_window_count))
        if next(all_windows, None) is not None:
            self.skipped_replies.record_cause(
                f"consecutive replies need over {self._max_window_count} windows of max_length tokens, "
                "so their end is omitted",
                chat.line_number,
            )
        return windows

    def encode_last_reply(
        self, messages: Sequence[Message], arguments: dict[str, Any]
    ) -> tuple[list[int], list[int]]:
        """Encode the last of `messages`. Raise UnsupportedReplyError if the model cannot use it."""
        try:
            messages = list(map(decode_tool_calls, messages))
            reply = self.template.render_reply(*self._escaper.escape_texts([messages, arguments]))
            prompt_ids, completion_ids = self.encode_reply(reply)
            max_token_id = max(prompt_ids + completion_ids)
        except UnsupportedReplyError:
            raise
        except Exception as error:  # A client that exits would reveal what its chats contain.
            raise UnsupportedReplyError(f"the tokenizer fails on a chat ({type(error).__name__})") from None
        if max_token_id >= self.vocabulary_size:
            raise UnsupportedReplyError(
                f"the tokenizer produces an id beyond the model's {self.vocabulary_size} embeddings"
            )
        return prompt_ids, completion_ids

    def encode_reply(self, reply: RenderedReply) -> tuple[list[int], list[int]]:
        """Return the token ids of the prompt, as inference tokenises it, and of the completion."""
        tokenizer = self.template.tokenizer
        prompt_ids, token_ids = map(self._encode_text, (reply.prompt, reply.prompt + reply.completion))
        if token_ids[: len(prompt_ids)] == prompt_ids:
            return prompt_ids, token_ids[len(prompt_ids) :]
        # A token spans the end of the prompt.
        completion_ids = self._encode_text(reply.completion)
        if tokenizer.decode(prompt_ids + completion_ids) == tokenizer.decode(token_ids):
            return prompt_ids, completion_ids
        # SentencePiece adds a space to a separate text, so the spanning token becomes the first target.
        pairs = enumerate(zip(prompt_ids, token_ids, strict=False))
        start = next(index for index, (prompt_id, token_id) in pairs if prompt_id != token_id)
        return token_ids[:start], token_ids[start:]

    def _encode_text(self, text: str) -> list[int]:
        return list(self.template.tokenizer.encode(text, add_special_tokens=False, verbose=False))

    def _select_context(self, messages: Sequence[Message], stop: int) -> list[Message]:
        """Return `messages[:stop]` without the older turns that no window of a later reply can reach."""
        first = next((index for index in range(stop) if messages[index]["role"] not in SYSTEM_ROLES), stop)
        start, token_count = stop, 0
        while start > first + 1 and (token_count < self.max_length or messages[start]["role"] == "tool"):
            start -= 1
            token_count += len(self._encode_text(messages[start]["content"].rpartition("</think>")[2])) + 1
        if start <= first + 1:
            return list(messages[:stop])
        # Templates require the dialogue to begin with a user message.
        user_indexes = (index for index in range(start, first - 1, -1) if messages[index]["role"] == "user")
        user_index = next(user_indexes, start)
        return [*messages[:first], *messages[user_index:start][:1], *messages[start:stop]]
