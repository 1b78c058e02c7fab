"""Which chats are held out of training. See journal/held-out-choice.md."""

import hashlib

import msgspec

from fedlap.training.chat_formats import Chat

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
