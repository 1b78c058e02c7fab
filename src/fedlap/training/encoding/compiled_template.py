"""A chat template as a table of the text around each role's content. See journal/compiled-templates.md.

The table is data: no step of its use depends on what a message says. The format is in ../README.md.
"""

import re
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from fedlap.protocol.layout import TABLE_FILE_NAME as TABLE_FILE_NAME
from fedlap.training.chats.formats import SYSTEM_ROLES, Message
from fedlap.training.encoding.bounded_tokenizer import BoundedTokenizer
from fedlap.training.encoding.replies import RenderedReply, UnsupportedReplyError

CONTROL_TEXT = re.compile(r"</?(?:think|tool_call|tool_response)>|/(?:think|no_?think|system_override)")
"""Text to which published templates react. The client defines it, so an operator cannot search for a word."""
MAX_PLAIN_CHAT_CHARACTERS = 2**20
# The first message follows a default system prompt. The text before any other is repeated for each.
_MAX_FIRST_PREFIX_LENGTH, _MAX_AFFIX_LENGTH = 8192, 256

_Affix = Annotated[str, msgspec.Meta(max_length=_MAX_AFFIX_LENGTH)]


class Turn(msgspec.Struct, frozen=True, omit_defaults=True):
    prefix: Annotated[str, msgspec.Meta(max_length=_MAX_FIRST_PREFIX_LENGTH)]
    """The prompt's text between the previous content and this one."""
    strips_start: bool = False
    strips_end: bool = False
    reply_prefix: _Affix = ""
    reply_suffix: _Affix = ""
    """What the model generates before and after the content of the last message."""


class TemplateTable(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    turns: dict[str, Turn]
    """By the keys of list_turn_keys. The template refuses a chat that needs another."""
    bos_token_ids: list[int]
    stop_token_ids: list[int]
    vocabulary_size: int
    context_length: Annotated[int, msgspec.Meta(ge=2)]

    def __post_init__(self) -> None:
        for key, turn in self.turns.items():
            if key.startswith(("user", "assistant")) and len(turn.prefix) > _MAX_AFFIX_LENGTH:
                raise ValueError(f"the prefix of the turn {key!r} has over {_MAX_AFFIX_LENGTH} characters")


def is_plain_chat(messages: Sequence[Message], arguments: dict[str, Any]) -> bool:
    """Return whether a table covers the chat: non-blank texts, without tools, reasoning or names."""
    return (
        not arguments
        and sum(len(message["content"]) for message in messages) <= MAX_PLAIN_CHAT_CHARACTERS
        and all(
            message.keys() == {"role", "content"}
            and (message["role"] in ("user", "assistant") or (index == 0 and message["role"] in SYSTEM_ROLES))
            and message["content"].strip()
            and not CONTROL_TEXT.search(message["content"])
            for index, message in enumerate(messages)
        )
    )


def list_turn_keys(messages: Sequence[Message]) -> list[str]:
    """Return PREVIOUS_ROLE,ROLE,NEXT_ROLE for each message. The last one's role is `reply`."""
    roles = ["", *(message["role"] for message in messages[:-1]), "reply", ""]
    return [",".join(roles[index : index + 3]) for index in range(len(messages))]


class CompiledTemplate:
    def __init__(self, table: TemplateTable, directory: Path) -> None:
        """`directory` holds tokenizer.json."""
        self.tokenizer: Any = BoundedTokenizer(directory / "tokenizer.json", table.bos_token_ids)
        self.stop_token_ids, self._turns = table.stop_token_ids, table.turns

    def render_reply(self, messages: Sequence[Message], arguments: dict[str, Any]) -> RenderedReply:
        """Only for a plain chat."""
        parts = []
        for key, message in zip(list_turn_keys(messages), messages, strict=True):
            if (turn := self._turns.get(key)) is None:
                raise UnsupportedReplyError(
                    f"the chat template refuses the order of roles `{key.strip(',')}`"
                )
            content = message["content"].lstrip() if turn.strips_start else message["content"]
            parts += [turn.prefix, content.rstrip() if turn.strips_end else content]
        assert turn is not None
        return RenderedReply("".join(parts[:-1]), turn.reply_prefix + parts[-1] + turn.reply_suffix)
