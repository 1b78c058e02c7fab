"""A copy of a single key holder's revocations, which returns to its replacement."""

import asyncio
import contextlib
import logging

from fedlap.protocol.errors import FedlapError, ForbiddenError
from fedlap.protocol.revocation_messages import COPY_PATH, RETURN_PATH, SavedCopy
from fedlap.runtime.node import NodeContext
from fedlap.runtime.revocations.store import CHUNK_TIMEOUT_SECONDS, RevocationStore
from fedlap.runtime.tasks import run_until_first_exit
from fedlap.security.machines import MachineList

DIRECTORY_NAME = "key_holder_revocations"
_INTERVAL_SECONDS = 2.0
_TIMEOUT_SECONDS = 10.0

logger = logging.getLogger(__name__)


async def copy_key_holder_revocations(node: NodeContext) -> None:
    """Run until cancelled."""
    if len(node.key_holders.urls) != 1:
        await asyncio.Event().wait()
    (url,), http = node.key_holders.urls.values(), node.key_holders.get_http_client()
    # The key holder decides which authorities it trusts.
    store = RevocationStore(node.config.data_directory / DIRECTORY_NAME, None, MachineList())
    rejected_ids: set[str] = set()

    async def exchange_chunks() -> None:
        while True:
            with contextlib.suppress(FedlapError):
                listed_ids = await store.fetch_chunks(http, url, _TIMEOUT_SECONDS)
                for chunk_id in sorted(store.chunks.keys() - listed_ids - rejected_ids):
                    chunk = store.chunks[chunk_id].content
                    try:
                        await http.request_json(
                            "POST", url + RETURN_PATH, chunk, timeout_seconds=CHUNK_TIMEOUT_SECONDS
                        )
                    except ForbiddenError as error:
                        message = "only data/%s has some revocations; review and repeat them: %s"
                        logger.warning(message, DIRECTORY_NAME, error)
                        rejected_ids.add(chunk_id)
                        continue
                    await store.fetch_chunks(http, url, _TIMEOUT_SECONDS)
                    store.remove_chunks([chunk_id])
                if store.chunks and await store.wait_until_saved(_TIMEOUT_SECONDS):
                    copy = SavedCopy(tuple(store.chunks))
                    await http.request_json("POST", url + COPY_PATH, copy, timeout_seconds=_TIMEOUT_SECONDS)
            await asyncio.sleep(_INTERVAL_SECONDS)

    await store.load_files()
    await run_until_first_exit(store.save_continuously(), exchange_chunks())
