"""Look-ups in the contributor lists of announced versions."""

import asyncio

from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.protocol.manifest import decode_contributors

_CACHED_LIST_COUNT = 8


class ContributorCache:
    def __init__(self, coordinators: CoordinatorClient) -> None:
        self._coordinators = coordinators
        self._lists: dict[str, asyncio.Task[dict[str, str]]] = {}

    async def is_counted(self, list_digest: str, client_id: str, update_digest: str) -> bool:
        task = self._lists.pop(list_digest, None)
        if task is None or (task.done() and task.exception()):
            task = asyncio.create_task(self._fetch_list(list_digest))
        self._lists[list_digest] = task
        if len(self._lists) > _CACHED_LIST_COUNT:
            del self._lists[next(iter(self._lists))]
        return (await asyncio.shield(task)).get(client_id) == update_digest

    async def _fetch_list(self, digest: str) -> dict[str, str]:
        contributors = decode_contributors(await self._coordinators.read_blob(digest))
        return {contribution.client_id: contribution.digest for contribution in contributors.contributions}
