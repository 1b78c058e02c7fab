"""Which nodes get an aggregator's sums."""

import pytest

from fedlap.protocol import seal_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ForbiddenError
from tests.support.aggregators import create_node_client, run_aggregators

SUM_COUNT = 1024


@pytest.fixture
async def leader(tmp_path):
    """Aggregators 1 and 2 hold one update each of a frozen round, and aggregator 3 holds none."""
    async with run_aggregators(tmp_path, aggregator_count=3) as leader:
        await leader.start_job()
        leader.payloads = [leader.create_payload(1, seed) for seed in range(2)]
        for index, payload in enumerate(leader.payloads):
            await leader.send_upload(f"client-{index}", 1, payload, index)
        leader.seal = await leader.freeze_round(1)
        yield leader


async def fetch_sums(leader, node_id, path):
    request = api.RangeRequest(leader.seal.label, 0, SUM_COUNT)
    async with (
        create_node_client(leader.directory, node_id) as http,
        http.request("POST", leader.urls[0] + path, data=encode_message(request)) as response,
    ):
        return await response.read()


async def test_only_the_other_holders_get_a_part_and_only_the_leader_the_total(leader):
    await leader.select_updates(leader.seal)
    assert await fetch_sums(leader, "aggregator-2", api.PARTIAL_SUM_PATH)
    assert await fetch_sums(leader, "coordinator-1", api.REDUCE_PATH)
    for node_id, path in (
        ("coordinator-1", api.PARTIAL_SUM_PATH),
        ("aggregator-3", api.PARTIAL_SUM_PATH),
        *(("aggregator-2", path) for path in (api.REDUCE_PATH, api.SELECT_PATH, api.FREEZE_PATH)),
    ):
        with pytest.raises(ForbiddenError):
            await fetch_sums(leader, node_id, path)


@pytest.mark.parametrize("other_id", ["aggregator-1", "aggregator-2", "aggregator-3"])
async def test_a_site_s_sum_includes_no_holder_twice_and_no_other_node(leader, other_id):
    await leader.select_updates(leader.seal)
    request = api.RangeRequest(leader.seal.label, 0, SUM_COUNT, (other_id,))
    async with create_node_client(leader.directory, "aggregator-2") as http:
        with pytest.raises(ForbiddenError, match="other_ids"):
            await http.request_json(
                "POST", leader.urls[0] + api.PARTIAL_SUM_PATH, request, timeout_seconds=60
            )
