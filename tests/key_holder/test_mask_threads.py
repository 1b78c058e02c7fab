"""How many threads generate a round's masks ahead of its release."""

import asyncio
import threading
from concurrent.futures import Executor, Future

import pytest

from fedlap.key_holder import envelopes
from fedlap.protocol.privacy import PrivacyPolicy
from tests.key_holder.service import run_key_holders
from tests.support.cluster import wait_until
from tests.support.masking import create_range_query


class CountingExecutor(Executor):
    """Runs each call on the event loop after a delay, so that all calls that may overlap do."""

    def __init__(self):
        self.pending_count = self.max_pending_count = self.call_count = 0

    def submit(self, function, *arguments):
        def run_call():
            self.pending_count, self.call_count = self.pending_count - 1, self.call_count + 1
            future.set_result(function(*arguments))

        future, self.pending_count = Future(), self.pending_count + 1
        self.max_pending_count = max(self.max_pending_count, self.pending_count)
        asyncio.get_running_loop().call_later(0.01, run_call)
        return future


@pytest.fixture
async def holders():
    async with run_key_holders() as service:
        yield service


async def test_only_a_new_leader_sums_the_recorded_masks_on_more_than_two_threads(holders, monkeypatch):
    monkeypatch.setattr("fedlap.key_holder.rounds._MAX_PASS_MASKS", 2)
    await holders.start_job(parameter_count=2**21, upload_bits=16)
    segment_count = 1 + -(-holders.job.scheme.count_sums(2**21) // 2**19)
    assert segment_count > 3
    for expected_count, call_count in ((2, 2 * segment_count), (segment_count, segment_count)):
        holders._executor = executor = CountingExecutor()
        await holders.restart()
        if expected_count == 2:
            assert not await holders.cache.add_pending_masks(holders.leader.store.state)
            await holders.accept_updates(2)
        await wait_until(lambda executor=executor, count=call_count: executor.call_count == count)
        assert executor.max_pending_count == expected_count


async def test_requests_that_time_out_generate_each_mask_once(monkeypatch):
    sample_mask, seeds, may_finish = envelopes.sample_mask, [], threading.Event()

    def sample_after_event(header, seed, *arguments):
        seeds.append(seed)
        may_finish.wait()
        return sample_mask(header, seed, *arguments)

    monkeypatch.setattr(envelopes, "sample_mask", sample_after_event)
    policy = PrivacyPolicy(min_sum_size=3)
    async with run_key_holders(policy, parameter_count=200_000, upload_bits=16) as holders:
        assert holders.job.descriptor.format_version == 6
        updates = [holders.create_update(index) for index in range(2)]
        queries = [create_range_query(payload, item.digest) for payload, item in updates]
        try:
            for _ in range(3):
                request = asyncio.create_task(holders.send_queries(queries))
                await wait_until(lambda: len(seeds) >= len(queries))
                await asyncio.wait([request], timeout=0.01)
                assert request.cancel()
        finally:
            may_finish.set()
        assert len(await holders.send_queries(queries)) == len(queries)
    assert sorted(seeds) == sorted(query.seed for query in queries)
