"""The leader tells its address to known aggregators that do not register, whose settings may lack it."""

import asyncio
import contextlib

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.node_messages import ADDRESS_NOTICE_PATH, AddressNotice
from fedlap.runtime.node import NodeContext

_INTERVAL_SECONDS = 2.0
_TIMEOUT_SECONDS = 2.0
# Aggregators register every second.
_MAX_REGISTRATION_AGE_SECONDS = 3.0


async def send_address_notices(node: NodeContext, pool: AggregatorPool) -> None:
    async def send_notice(url: str) -> None:
        with contextlib.suppress(FedlapError):
            await node.http.request_json(
                "POST",
                url + ADDRESS_NOTICE_PATH,
                AddressNotice(node.config.url),
                timeout_seconds=_TIMEOUT_SECONDS,
            )

    while True:
        await asyncio.sleep(_INTERVAL_SECONDS)
        urls = [
            item.url
            for item in pool.list_health()
            if pool.registry.get_address(item.node_id, _MAX_REGISTRATION_AGE_SECONDS) is None
        ]
        await asyncio.gather(*map(send_notice, urls))
