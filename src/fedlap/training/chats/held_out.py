"""Which chats are held out of training. See journal/held-out-choice.md."""

import hashlib
import unicodedata
from collections.abc import Iterable
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.periods import Periods, parse_period
from fedlap.training.chats.formats import Chat

HELD_OUT_INTERVAL = 10
"""One chat in this many is held out."""
_KEY_BASE = 2**31
# Fewer different continuations of one opening may be edits of one chat.
_MIN_COMMON_COUNT = 4
_UNUSED_CHAT = -1


def _hash_exchange(chat: Chat, start: int) -> tuple[int, int] | None:
    """Return the hash of the first user message from `start` with its reply, and that reply's index."""
    roles = [message["role"] for message in chat.messages]
    if "user" not in roles[start:] or "assistant" not in roles[(start := roles.index("user", start)) :]:
        return None
    stop = roles.index("assistant", start)
    texts = (unicodedata.normalize("NFC", chat.messages[index]["content"]) for index in (start, stop))
    words = [text.casefold().split() for text in texts]
    return int.from_bytes(hashlib.sha256(msgspec.json.encode(words)).digest()), stop


def list_held_out_replies(chat: Chat, exchange_number: int = 1) -> list[int]:
    """Return the indexes of the replies to evaluate, or none if the chat is trained in every file.

    Only the opening decides: the first user message and the reply to it. So a chat, its copies and its later
    edits are all on the same side, on every device. A greeting before the opening is never evaluated.
    With an `exchange_number` of 2 the opening is not evaluated either, because other chats train it.
    """
    if (opening := _hash_exchange(chat, 0)) is None or opening[0] % HELD_OUT_INTERVAL:
        return []
    first = opening if exchange_number == 1 else _hash_exchange(chat, opening[1])
    return [index for index in chat.reply_indexes if first and index >= first[1]]


def compute_held_out_key(chat: Chat) -> int:
    """Return 0 for a chat without held-out replies, else short hashes of its first two exchanges."""
    if not list_held_out_replies(chat) or (opening := _hash_exchange(chat, 0)) is None:
        return 0
    second_hash, _ = _hash_exchange(chat, opening[1]) or (0, 0)
    return (opening[0] % _KEY_BASE + 1) * _KEY_BASE + second_hash % _KEY_BASE


def select_held_out_keys(keys: NDArray[np.int64], frequent_openings: set[int]) -> NDArray[np.int64]:
    """Return for each of one client's chats the number of the first held-out exchange, or 0 if it is trained.

    If an application opens most chats alike, their second exchange decides, or nothing would be trained.
    A frequent opening without that majority may have had it before. So the chats that would then have been
    trained get a negative number, and are neither trained nor evaluated.

    `frequent_openings` has those of earlier versions of the file, and this call adds to it. They stay
    frequent, so that neither a deletion nor a partial file holds out their trained chats.
    """
    openings, is_held_out = keys // _KEY_BASE, keys != 0
    values, key_counts = np.unique(np.unique(keys) // _KEY_BASE, return_counts=True)
    key_counts = key_counts[np.searchsorted(values, openings)]
    # The key of a chat without a second exchange disappears when the chat grows, so it must not permit
    # training. It still counts for `is_frequent`, because 0.5.0 trained such an opening.
    continuation_counts = key_counts - np.isin(openings * _KEY_BASE, keys)
    frequent_openings.update(openings[key_counts >= _MIN_COMMON_COUNT].tolist())
    is_frequent = np.isin(openings, list(frequent_openings))
    is_common = openings == np.median(openings if keys.size else 0)
    is_common &= (2 * is_common.sum() > keys.size) & (continuation_counts >= _MIN_COMMON_COUNT)
    is_second_held_out = is_held_out & (keys % _KEY_BASE % HELD_OUT_INTERVAL == 0)
    numbers = np.select(
        [is_common, is_frequent],
        [2 * is_second_held_out, np.where(is_second_held_out, 2, _UNUSED_CHAT)],
        is_held_out,
    )
    return np.asarray(numbers, np.int64)


def select_period_chats(chats: Iterable[Chat], periods: Periods) -> list[Chat]:
    """Return the chats that a job with `periods` reads. An empty tuple selects every chat."""
    try:
        days = {day for name in periods for day in parse_period(name).days}
    except ValueError as error:
        raise InvalidInputError(str(error)) from None
    selected = [chat for chat in chats if not periods or chat.creation_day in days]
    if periods and not selected:
        raise InvalidInputError(
            f"no chat has a `created_at` in the job's periods ({', '.join(periods)}). Name other periods: "
            "`eval` has --period, and `job rehearse` has --set 'periods=[]'"
        )
    return selected


def select_held_out_chats(chats: Iterable[Chat]) -> list[Chat]:
    """Return the chats that clients hold out, each with only the replies that they evaluate."""
    client_chats: dict[str | None, list[Chat]] = {}
    for chat in chats:
        client_chats.setdefault(chat.client_id, []).append(chat)
    selected = []
    for group in client_chats.values():
        numbers = select_held_out_keys(np.array(list(map(compute_held_out_key, group))), set())
        for chat, number in zip(group, numbers.tolist(), strict=True):
            if number > 0 and (reply_indexes := list_held_out_replies(chat, number)):
                selected.append(replace(chat, reply_indexes=reply_indexes))
    if not selected:
        raise InvalidInputError(
            f"the chat file has no held-out chat: clients hold out about 1 in {HELD_OUT_INTERVAL}"
        )
    return selected
