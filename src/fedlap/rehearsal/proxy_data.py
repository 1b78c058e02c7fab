"""Divides a proxy chat file among the rehearsed phones."""

import random
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.periods import Periods
from fedlap.training.chats.files import iterate_chats
from fedlap.training.chats.formats import Chat
from fedlap.training.chats.held_out import list_held_out_replies, select_held_out_chats, select_period_chats

# Chats without a client_id go to clients whose numbers of chats are log-normal, with this median.
_MEDIAN_CHAT_COUNT = 13
_MAX_DEFAULT_HELD_OUT_COUNT = 200


class ProxyData(NamedTuple):
    client_records: list[bytes]
    """Each client's chat file."""
    held_out_chats: list[Chat]
    active_share: float
    """The share of the clients that have a chat of the periods. Only those are in `client_records`."""


def load_proxy_data(data_path: Path, eval_path: Path | None, periods: Periods = ()) -> ProxyData:
    """Without `eval_path`, the held-out chats are a sample of those that no client trains.

    `periods` selects among the chats of `data_path`.
    """
    all_chats = list(iterate_chats(data_path))
    chats = [chat for chat in select_period_chats(all_chats, periods) if chat.reply_indexes]
    if all(map(list_held_out_replies, chats)):
        raise InvalidInputError(f"{data_path} has no assistant reply to train on")
    generator, groups = random.Random(0), defaultdict[str | int, list[bytes]](list)
    group_index = group_size = 0
    for chat in chats:
        if chat.client_id is None and len(groups.get(group_index, ())) >= group_size:
            group_index += 1
            group_size = round(_MEDIAN_CHAT_COUNT * generator.lognormvariate(0, 1))
        groups[group_index if chat.client_id is None else chat.client_id].append(chat.record + b"\n")
    client_records = [b"".join(records) for records in groups.values()]
    generator.shuffle(client_records)
    client_ids = {chat.client_id for chat in all_chats if chat.reply_indexes and chat.client_id is not None}
    active_share = len(groups) / len(groups.keys() | client_ids)
    if eval_path is not None:
        if not (held_out_chats := [chat for chat in iterate_chats(eval_path) if chat.reply_indexes]):
            raise InvalidInputError(f"{eval_path} has no assistant reply to evaluate")
        return ProxyData(client_records, held_out_chats, active_share)
    generator.shuffle(held_out_chats := select_held_out_chats(chats))
    return ProxyData(client_records, held_out_chats[:_MAX_DEFAULT_HELD_OUT_COUNT], active_share)
