"""Large blobs reach a majority before the remaining followers start to download them."""

import asyncio
import math
from collections import Counter

import pytest

from fedlap.replication import leadership as leadership_module
from fedlap.replication.messages import Heartbeat
from fedlap.replication.network import HttpNetwork
from tests.replication.test_service import configure_environment, find_leader, run_services  # noqa: F401
from tests.support.cluster import wait_until

LARGE_SIZE_BYTES = 1000


class DownloadGate:
    """Records the blob store of each follower that starts a download, and blocks the first few."""

    def __init__(self, monkeypatch, blocked_count):
        self.stores = []
        self.opened = asyncio.Event()
        download_blob = HttpNetwork.download_blob

        async def download_after_gate(network, peer_id, digest):
            self.stores.append(network.partial_blobs.store)
            if len(self.stores) <= blocked_count:
                await self.opened.wait()
            await download_blob(network, peer_id, digest)

        monkeypatch.setattr(HttpNetwork, "download_blob", download_after_gate)


@pytest.fixture(autouse=True)
def configure_stagger(monkeypatch):
    monkeypatch.setattr(leadership_module, "MIN_STAGGERED_BYTES", LARGE_SIZE_BYTES)
    monkeypatch.setattr(leadership_module, "STAGGERED_BYTES_PER_SECOND", 1)
    monkeypatch.setattr(leadership_module, "MAX_STAGGER_SECONDS", 1000)


async def start_write(services, size_bytes):
    leader, leadership = await find_leader(services)
    await wait_until(lambda: all(service.get_status().role != "recovering" for service in services))
    await leadership.write(b"first", [])
    return asyncio.create_task(leadership.write(b"second", [leader.blobs.write_blob(bytes(size_bytes))]))


@pytest.mark.parametrize(
    ("replica_count", "size_bytes", "expected_count"),
    [(3, LARGE_SIZE_BYTES, 1), (5, LARGE_SIZE_BYTES, 2), (3, LARGE_SIZE_BYTES - 1, 2)],
)
async def test_only_a_majority_downloads_a_large_blob_before_the_commit(
    tmp_path, monkeypatch, replica_count, size_bytes, expected_count
):
    monkeypatch.setattr(leadership_module, "_MAX_STAGGERED_SILENT_HEARTBEATS", math.inf)
    gate, heartbeat_counts, send_request = (
        DownloadGate(monkeypatch, replica_count),
        Counter(),
        HttpNetwork.send_request,
    )

    async def count_heartbeats(network, peer_id, request):
        reply = await send_request(network, peer_id, request)
        heartbeat_counts[peer_id] += isinstance(request, Heartbeat)
        return reply

    monkeypatch.setattr(HttpNetwork, "send_request", count_heartbeats)
    async with run_services(tmp_path, replica_count) as services:
        write = await start_write(services, size_bytes)
        await wait_until(lambda: len(gate.stores) >= expected_count)
        heartbeat_counts.clear()
        await wait_until(lambda: sum(count >= 3 for count in heartbeat_counts.values()) == replica_count - 1)
        assert len(gate.stores) == expected_count and not write.done()

        gate.opened.set()
        await write
        await wait_until(lambda: all(service.get_payload() == b"second" for service in services))


async def test_slow_follower_delays_a_commit_only_until_the_stagger_ends(tmp_path, monkeypatch):
    monkeypatch.setattr(leadership_module, "MAX_STAGGER_SECONDS", 0.2)
    gate = DownloadGate(monkeypatch, 1)
    async with run_services(tmp_path, 3) as services:
        await asyncio.wait_for(await start_write(services, LARGE_SIZE_BYTES), 20)
        assert [len(store.list_digests()) for store in gate.stores] == [0, 1]


async def test_silent_follower_ends_the_stagger(tmp_path, monkeypatch):
    gate = DownloadGate(monkeypatch, 1)
    send_request = HttpNetwork.send_request

    async def drop_heartbeats(network, peer_id, request):
        if isinstance(request, Heartbeat) and gate.stores and peer_id in gate.stores[0].directory.parts:
            await gate.opened.wait()
        return await send_request(network, peer_id, request)

    monkeypatch.setattr(HttpNetwork, "send_request", drop_heartbeats)
    async with run_services(tmp_path, 3) as services:
        await asyncio.wait_for(await start_write(services, LARGE_SIZE_BYTES), 20)
        assert [len(store.list_digests()) for store in gate.stores] == [0, 1]
