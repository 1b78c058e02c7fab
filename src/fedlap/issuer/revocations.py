"""Merges the revoked devices of the issuer's table and of each party's replicated list by union."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from fedlap.issuer.leader_client import LeaderClient
from fedlap.issuer.registry import DeviceRegistry, Hashes
from fedlap.protocol import revocation_messages as api
from fedlap.protocol.errors import NotFoundError
from fedlap.security.generations import (
    DEVICE_PREFIX,
    HASH_PREFIX,
    create_hash_entry,
    parse_client_hash,
    parse_generation,
)
from fedlap.security.machines import REPLACEMENT_PREFIX

# A reply can have megabytes, and a commit can wait for other revocations.
_TIMEOUT_SECONDS = 30.0
_SUBJECT_PREFIX = "subject:"
# The hashes 0, 1, ... stand for the accepted losses in the lists. One device in 2**40 has a hash below this.
_PLACEHOLDER_LIMIT = 2**24


class _Devices(NamedTuple):
    """The hashes of the devices in a part of a list."""

    named: Hashes
    """From device:CLIENT_ID entries, which release 0.5.0 did not write."""
    others: Hashes
    generation: int
    """The number of devices that an issuer of release 0.5.0 had revoked, as far as the entries show."""


def _parse_entries(entries: Iterable[str]) -> _Devices:
    named, others, generation_ids = list[int](), list[int](), set[str]()
    for entry in entries:
        if entry.startswith(_SUBJECT_PREFIX):
            continue
        if not entry.startswith(DEVICE_PREFIX):
            generation_ids.add(entry.removeprefix(REPLACEMENT_PREFIX))
            continue
        generation_ids.add(generation_id := entry.partition("@")[2])
        (others if generation_id or entry.startswith(HASH_PREFIX) else named).append(parse_client_hash(entry))
    generation = max((item.serial for item in map(parse_generation, generation_ids) if item), default=0)
    return _Devices(np.array(named, np.uint64), np.array(others, np.uint64), generation)


def _join_devices(parts: Iterable[_Devices]) -> _Devices:
    named, others, generations = zip(_parse_entries(()), *parts, strict=True)
    return _Devices(np.concatenate(named), np.concatenate(others), max(generations))


class RevocationMerger:
    def __init__(
        self,
        clients: Sequence[LeaderClient],
        registry: DeviceRegistry,
        call_registry: Callable[..., Awaitable[Any]],
        accepted_loss_count: int,
        record_clock: Callable[[LeaderClient, float], None],
    ) -> None:
        self._record_clock = record_clock
        self._registry, self._call_registry = registry, call_registry
        self._accepted_loss_count = accepted_loss_count
        self._chunks: dict[LeaderClient, dict[str, _Devices]] = {client: {} for client in clients}
        self._merged_state: object = None
        self.lost_count: int | None = None
        """Revocations of release 0.5.0 that no copy has. None until every party has answered."""
        self.required_loss_count = 0
        """The `accepted_loss_count` with which `lost_count` would be 0."""

    async def merge_lists(self) -> None:
        """Exchange the missing devices with every party. Without a change, that is one request to each."""
        if (state := self._get_state()) == self._merged_state:
            await self._fetch_lists()
            return
        # `issuer revoke` commits to the lists first, so the lists that are read next have its rows.
        hashes = await self._call_registry(self._registry.list_revoked_hashes)
        await self._fetch_lists()
        # While a command still changes the lists, it is about to supply what one of them lacks.
        if self.lost_count is None or state == self._get_state():
            lost_count, required_count, missing_hashes = await asyncio.to_thread(self._compare_lists, *hashes)
            for client, client_hashes in zip(self._chunks, missing_hashes, strict=True):
                await self._send_hashes(client, client_hashes)
            self.lost_count, self.required_loss_count, self._merged_state = lost_count, required_count, state

    def _get_state(self) -> object:
        return self._registry.counters.revoked_count, [set(chunks) for chunks in self._chunks.values()]

    async def _fetch_lists(self) -> None:
        for client, chunks in self._chunks.items():
            while True:
                request = api.DeviceEntryRequest(tuple(chunks))
                try:
                    reply = await client.post_message(
                        api.DEVICE_ENTRIES_PATH, request, api.DeviceEntries, _TIMEOUT_SECONDS
                    )
                except NotFoundError as error:
                    raise NotFoundError(
                        f"a {client.name} runs an earlier release, and must be upgraded too ({error})"
                    ) from error
                if reply.unix_seconds is not None:
                    self._record_clock(client, reply.unix_seconds)
                for chunk_id, entries in reply.entries.items():
                    subjects = (parse_client_hash(x) for x in entries if x.startswith(_SUBJECT_PREFIX))
                    await self._call_registry(self._registry.exclude_from_count, subjects)
                    devices = await asyncio.to_thread(_parse_entries, entries)
                    others = devices.others[devices.others >= _PLACEHOLDER_LIMIT]
                    hashes = [*devices.named.tolist(), *others.tolist()]
                    await self._call_registry(self._registry.revoke_hashes, hashes)
                    chunks[chunk_id] = devices
                for chunk_id in chunks.keys() - reply.chunk_ids:
                    del chunks[chunk_id]
                if chunks.keys() >= set(reply.chunk_ids):
                    break

    def _compare_lists(self, own_hashes: Hashes, upgraded_hashes: Hashes) -> tuple[int, int, list[Hashes]]:
        """Return `lost_count`, `required_loss_count`, and the hashes that each list lacks.

        Only the generation shows how many entries release 0.5.0 has deleted. Only `upgraded_hashes` and the
        lists' entries without a name make up for those, because any other device was revoked later.
        """
        lists = [_join_devices(chunks.values()) for chunks in self._chunks.values()]
        union = _join_devices(lists)
        earlier = np.union1d(union.others, upgraded_hashes)
        required_count = max(union.generation - int(np.count_nonzero(earlier >= _PLACEHOLDER_LIMIT)), 0)
        accepted_count = min(self._accepted_loss_count, required_count, _PLACEHOLDER_LIMIT)
        earlier = np.union1d(earlier, np.arange(accepted_count, dtype=np.uint64))
        lost_count = max(union.generation - len(earlier), 0)
        # Sent as a hash, a later revocation would count as an earlier one.
        later = own_hashes[:0] if lost_count else own_hashes
        return (
            lost_count,
            required_count,
            [
                np.setdiff1d(np.union1d(earlier, np.setdiff1d(later, item.named)), item.others)
                for item in lists
            ],
        )

    async def _send_hashes(self, client: LeaderClient, hashes: Hashes) -> None:
        for start in range(0, len(hashes), api.MAX_BATCH_LENGTH):
            entries = tuple(map(create_hash_entry, hashes[start : start + api.MAX_BATCH_LENGTH].tolist()))
            message = api.Revocation(None, entries, 0, is_recorded=True)
            await client.post_message(api.REVOCATIONS_PATH, message, api.RevocationReply, _TIMEOUT_SECONDS)
