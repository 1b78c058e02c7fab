"""What the chat encoder needs from a chat template, whether it runs Jinja or is compiled."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Protocol

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.formats import Message

THINK_START, THINK_END = "<think>", "</think>"


class UnsupportedReplyError(InvalidInputError):
    """The template cannot express a reply or its prompt. The message quotes no chat text."""


@dataclass(frozen=True, repr=False)
class RenderedReply:
    prompt: str
    completion: str
    """Ends with its only stop token."""


class ReplyTemplate(Protocol):
    tokenizer: Any
    """A tokenizer of Transformers, or a BoundedTokenizer."""

    @property
    def stop_token_ids(self) -> list[int]: ...

    def render_reply(self, messages: Sequence[Message], arguments: dict[str, Any]) -> RenderedReply:
        """Render the last of `messages`. `arguments` are variables of the template, such as `tools`."""
