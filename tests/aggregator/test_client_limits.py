"""One client holds a bounded number of delayed requests and of cached files."""

import asyncio
import contextlib

from fedlap.aggregator.download import cache, service
from fedlap.protocol.device_messages import BLOB_PATH, REVISION_PATH
from fedlap.protocol.errors import UnavailableError
from fedlap.transport import request_pacer
from tests.aggregator.test_downloads import commit_rounds
from tests.support.cluster import wait_until


async def test_pacer_refuses_a_subject_with_many_delayed_requests(monkeypatch):
    monkeypatch.setattr(request_pacer, "MAX_REQUESTS_PER_SECOND", 2)
    pacer = request_pacer.RequestPacer()
    requests = [asyncio.create_task(pacer.wait_for_admission("greedy")) for _ in range(1500)]
    await asyncio.sleep(0)
    waiting = [task for task in requests if not task.done()]
    refused_count = sum(isinstance(task.exception(), UnavailableError) for task in requests if task.done())
    for task in waiting:
        task.cancel()

    assert 16 < len(waiting) <= 128 and refused_count > 1300
    await asyncio.wait_for(pacer.wait_for_admission("other"), 0.01)


async def test_slow_downloads_pin_a_bounded_part_of_the_disk(leader, monkeypatch):
    async def send_slowly(request, path, *arguments):
        if "stripes" in request.path:
            pinned_sizes.append(path.stat().st_size)
            await resumed.wait()
        return await send_file(request, path, *arguments)

    async def download_stripes(client_id, stripe_count):
        path = REVISION_PATH.format(digest=digest, source=f"stripes-{stripe_count}")
        with contextlib.suppress(UnavailableError):
            await leader.download_path(path, client_id)

    async def start_downloads(client_ids, first_count):
        new_tasks = (download_stripes(key, first_count - index) for index, key in enumerate(client_ids))
        tasks.extend(map(asyncio.create_task, new_tasks))
        await wait_until(lambda: len(pinned_sizes) + sum(task.done() for task in tasks) == len(tasks))

    send_file, resumed, pinned_sizes, tasks = service.send_file, asyncio.Event(), [], []
    limit_bytes, set_limit = 4 * leader.blocks[0].nbytes, cache.FileCache.set_limit
    monkeypatch.setattr(cache.FileCache, "set_limit", lambda self, _: set_limit(self, limit_bytes))
    monkeypatch.setattr(service, "send_file", send_slowly)
    digest = (await commit_rounds(leader, 1))[-1][0]
    try:
        await start_downloads(["greedy"] * 16, 255)
        greedy_count = len(pinned_sizes)
        assert sum(pinned_sizes) <= limit_bytes + max(pinned_sizes)
        await start_downloads([f"client-{index}" for index in range(30)], 235)
        assert len(pinned_sizes) > greedy_count and sum(pinned_sizes) <= 2 * limit_bytes + max(pinned_sizes)
        patch = leader.chain.manifests[1].change.patch
        assert await leader.download_path(BLOB_PATH.format(digest=patch), "member") == leader.blobs[patch]
    finally:
        resumed.set()
        await asyncio.gather(*tasks)
    assert await leader.download_path(REVISION_PATH.format(digest=digest, source="stripes-9"), "greedy")


async def test_queries_of_old_rounds_are_charged_and_decode_each_list_once(leader, monkeypatch):
    charges = []
    monkeypatch.setattr(
        request_pacer.RequestPacer, "charge_reply", lambda *arguments: charges.append(arguments[1])
    )
    await commit_rounds(leader, 12)
    await leader.assign_clients(["reader"], leader.urls[0])
    for round_number in [*range(1, 13)] * 3:
        headers = {"Fedlap-Ticket": leader.create_ticket(round_number, "reader")}
        await leader.send_upload("reader", round_number, b"", method="GET", headers=headers)
    digests = [manifest.contributors_digest for manifest in leader.chain.manifests[1:]]
    assert [leader.fetch_counts[digest] for digest in digests] == [1] * 12 and charges == ["reader"] * 12
