"""The load of a view outlives the exchange that brought it."""

import asyncio

from fedlap.aggregator.coordinators import CoordinatorClient
from tests.support.aggregators import run_aggregators
from tests.support.cluster import wait_until


async def test_blob_that_needs_longer_than_an_exchange_is_read_once(tmp_path, monkeypatch):
    read_blob, resumed, read_digests = CoordinatorClient.read_blob, asyncio.Event(), []

    async def read_slowly(client, digest):
        read_digests.append(digest)
        await resumed.wait()
        return await read_blob(client, digest)

    monkeypatch.setattr(CoordinatorClient, "read_blob", read_slowly)
    async with run_aggregators(tmp_path) as leader:
        exchange = asyncio.create_task(leader.start_job())
        await wait_until(lambda: read_digests)
        exchange.cancel()
        await asyncio.wait([exchange])
        # This exchange waits for the aggregator's handler of the first one to end.
        assert not (await leader.get_status(leader.urls[0])).rounds
        resumed.set()
        await leader.push_view()
        assert (await leader.get_status(leader.urls[0])).rounds
        assert read_digests.count(leader.chain.descriptor_digest) == 1
