"""Look-ups in the contributor lists of announced versions."""

import asyncio
from collections.abc import Callable

from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.protocol.manifest import decode_contributors

_MAX_CACHED_CONTRIBUTIONS = 400_000
_MAX_CACHED_LISTS = 1024
_DECODED_BYTES_PER_CONTRIBUTION = 200


class ContributorCache:
    def __init__(self, coordinators: CoordinatorClient) -> None:
        self._coordinators = coordinators
        self._lists: dict[str, dict[str, str]] = {}
        """Least recently used first."""
        self._fetches: dict[str, asyncio.Task[dict[str, str]]] = {}

    async def is_counted(
        self, list_digest: str, client_id: str, update_digest: str, charge_bytes: Callable[[int], None]
    ) -> bool:
        """`charge_bytes` gets the size of a list that this call has caused to be decoded."""
        if (digests := self._lists.pop(list_digest, None)) is not None:
            self._lists[list_digest] = digests
            return digests.get(client_id) == update_digest
        if (task := self._fetches.get(list_digest)) is None:
            task = self._fetches[list_digest] = asyncio.create_task(
                self._fetch_list(list_digest, charge_bytes)
            )
            # Marks a failure as retrieved when no caller is left.
            task.add_done_callback(lambda task: task.cancelled() or task.exception())
        return (await asyncio.shield(task)).get(client_id) == update_digest

    async def _fetch_list(self, digest: str, charge_bytes: Callable[[int], None]) -> dict[str, str]:
        try:
            contributions = decode_contributors(await self._coordinators.read_blob(digest)).contributions
        finally:
            del self._fetches[digest]
        charge_bytes(_DECODED_BYTES_PER_CONTRIBUTION * len(contributions))
        lists = self._lists
        digests = lists[digest] = {item.client_id: item.digest for item in contributions}
        while len(lists) > _MAX_CACHED_LISTS or sum(map(len, lists.values())) > _MAX_CACHED_CONTRIBUTIONS:
            del lists[next(iter(lists))]
        return digests
