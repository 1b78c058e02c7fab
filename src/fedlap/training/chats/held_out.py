"""Which chats are held out of training. See journal/held-out-choice.md."""

import hashlib
from collections.abc import Iterable
from dataclasses import replace

import msgspec

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.formats import Chat

HELD_OUT_INTERVAL = 10
"""One chat in this many is held out."""


def list_held_out_replies(chat: Chat) -> list[int]:
    """Return the indexes of the replies to evaluate. A chat that has any is never trained.

    Only the opening decides: the first user message and the reply to it. So a chat, its copies and its later
    edits are all on the same side, on every device. A greeting before the opening is never evaluated.
    """
    roles = [message["role"] for message in chat.messages]
    if "user" not in roles or "assistant" not in roles[(start := roles.index("user")) :]:
        return []
    opening = (chat.messages[index] for index in (start, roles.index("assistant", start)))
    words = [message["content"].casefold().split() for message in opening]
    if int.from_bytes(hashlib.sha256(msgspec.json.encode(words)).digest()) % HELD_OUT_INTERVAL:
        return []
    return [index for index in chat.reply_indexes if index > start]


def select_held_out_chats(chats: Iterable[Chat]) -> list[Chat]:
    """Return the chats that clients hold out, each with only the replies that they evaluate."""
    selected = [
        replace(chat, reply_indexes=indexes) for chat in chats if (indexes := list_held_out_replies(chat))
    ]
    if not selected:
        raise InvalidInputError(
            f"the chat file has no held-out chat: clients hold out about 1 in {HELD_OUT_INTERVAL}"
        )
    return selected
