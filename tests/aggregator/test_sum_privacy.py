"""No node obtains a single plain update from an aggregator."""

import numpy as np
import pytest

from fedlap.aggregation.schemes.partial_sums import add_encoded_sums
from fedlap.aggregator.seal.tree import choose_children
from fedlap.protocol import seal_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ForbiddenError
from tests.support.aggregators import create_node_client, run_aggregators

PARAMETER_COUNT = 70_001


@pytest.fixture
async def leader(tmp_path):
    """Aggregators 1 and 2 hold one update each of a frozen round, and aggregator 3 holds none."""
    async with run_aggregators(tmp_path, aggregator_count=3) as leader:
        await leader.start_job(PARAMETER_COUNT, min_updates=2)
        leader.payloads = [leader.create_payload(1, seed) for seed in range(2)]
        for index, payload in enumerate(leader.payloads):
            await leader.send_upload(f"client-{index}", 1, payload, index)
        leader.seal = await leader.freeze_round(1)
        yield leader


async def fetch_sums(leader, node_id, path):
    sums, request = (
        np.zeros(PARAMETER_COUNT, np.int64),
        api.RangeRequest(leader.seal.label, 0, PARAMETER_COUNT),
    )
    async with (
        create_node_client(leader.directory, node_id) as http,
        http.request("POST", leader.urls[0] + path, data=encode_message(request)) as response,
    ):
        add_encoded_sums(sums, await response.read())
    return sums


async def test_a_peer_gets_a_single_update_only_under_a_pad(leader):
    await leader.select_updates(leader.seal)
    sums = await fetch_sums(leader, "aggregator-2", api.PARTIAL_SUM_PATH)
    bit_shares = np.unpackbits(sums.view(np.uint8)).reshape(-1, 64).mean(axis=0)
    signs = np.sign(leader.compute_expected_mean(leader.payloads[:1]))
    assert np.abs(bit_shares - 0.5).max() < 0.02
    assert abs(np.corrcoef(np.sign(sums), signs)[0, 1]) < 0.03
    np.testing.assert_array_equal(
        await leader.reduce_mean(leader.seal), leader.compute_expected_mean(leader.payloads)
    )


async def test_only_the_other_holders_get_a_part_and_only_the_leader_the_total(leader):
    await leader.select_updates(leader.seal)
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
    request = api.RangeRequest(leader.seal.label, 0, PARAMETER_COUNT, (other_id,))
    async with create_node_client(leader.directory, "aggregator-2") as http:
        with pytest.raises(ForbiddenError, match="other_ids"):
            await http.request_json(
                "POST", leader.urls[0] + api.PARTIAL_SUM_PATH, request, timeout_seconds=60
            )


async def test_the_leader_gets_no_sum_below_min_updates(leader):
    leader.seal.holders[leader.urls[1]] = []
    await leader.select_updates(leader.seal)
    with pytest.raises(ForbiddenError, match="1 updates is below min_updates = 2"):
        await leader.reduce_mean(leader.seal)


async def test_a_site_s_sum_refuses_a_repeated_part_and_names_it(leader):
    source_urls = {"aggregator-1": leader.urls[0], "aggregator-2": leader.urls[1], "the-copy": leader.urls[1]}
    sites = {"aggregator-2": "remote", "the-copy": "remote"}
    request = api.RangeRequest(leader.seal.label, 0, PARAMETER_COUNT)
    assert choose_children("aggregator-1", sites, request.rotation) == {"aggregator-2": ("the-copy",)}
    for url, client_ids in ((leader.urls[0], ()), (leader.urls[1], ("client-1",))):
        selection = api.SelectRequest(leader.seal.label, client_ids, source_urls, 2, 120, sites)
        await leader.post_message(url, api.SELECT_PATH, selection, api.SelectReply)
    failure = await leader.post_message(leader.urls[0], api.REDUCE_PATH, request, api.PeerFailure)
    assert failure.node_id == "the-copy"


async def test_the_leader_cannot_repeat_one_part_to_reach_min_updates(leader):
    source_urls = {"aggregator-1": leader.urls[0], "aggregator-2": leader.urls[1], "alias": leader.urls[1]}
    for url, client_ids in ((leader.urls[0], ()), (leader.urls[1], ("client-1",))):
        request = api.SelectRequest(leader.seal.label, client_ids, source_urls, 2, 120)
        await leader.post_message(url, api.SELECT_PATH, request, api.SelectReply)
    request = api.RangeRequest(leader.seal.label, 0, PARAMETER_COUNT)
    failure = await leader.post_message(leader.urls[0], api.REDUCE_PATH, request, api.PeerFailure)
    assert failure.node_id == "alias" and "aggregator-2" in failure.message
