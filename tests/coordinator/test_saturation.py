import collections
import random

import pytest

from fedlap.client.state.servers import ServerDirectory
from fedlap.coordinator.aggregators.load import AggregatorLoad, LoadSample
from fedlap.coordinator.state.service_state import TimingHints
from fedlap.protocol.device_messages import AggregatorAddress, CheckInReply
from tests.coordinator.scheduled_fleet import ScheduledFleet

CLIENT_COUNT = 1000
LINK_SECONDS = 40.0


def count_clients(weights):
    aggregators = tuple(AggregatorAddress(name, name, "1", weight=weight) for name, weight in weights.items())
    counts = collections.Counter()
    for index in range(CLIENT_COUNT):
        servers = ServerDirectory(f"client-{index}")
        servers.apply_reply(CheckInReply(True, aggregators=aggregators))
        counts[servers.choose_aggregator(0.0).node_id] += 1
    return counts


def record_uploads(load, round_number, node_id, count, seconds, busy_share=0.9):
    load.record_sample(round_number, node_id, LoadSample(0, 0, 0.0), 0.0)
    load.record_sample(round_number, node_id, LoadSample(count, count, busy_share), seconds)


def run_round(load, round_number, uploads_per_second):
    """Return the time of the slowest aggregator's uploads."""
    counts = count_clients({name: load.weights.get(name, 1.0) for name in uploads_per_second})
    seconds = {name: max(counts[name] / rate, LINK_SECONDS) for name, rate in uploads_per_second.items()}
    for name in uploads_per_second:
        record_uploads(load, round_number, name, counts[name], seconds[name])
    load.close_round(round_number)
    return max(seconds.values())


def test_clients_move_from_a_slow_aggregator_until_all_finish_together():
    load = AggregatorLoad(TimingHints(), CLIENT_COUNT)
    rates = {"a": 2.8, "b": 4.0, "c": 4.0, "d": 5.2}
    ideal_seconds = CLIENT_COUNT / sum(rates.values())
    seconds = [run_round(load, number, rates) for number in range(1, 9)]
    assert seconds[0] > 1.3 * ideal_seconds
    assert max(seconds[3:]) < 1.07 * ideal_seconds


def test_weights_return_to_one_without_saturation():
    load = AggregatorLoad(TimingHints(aggregator_weights={"a": 0.5, "b": 1.5}), CLIENT_COUNT)
    for number in range(1, 41):
        run_round(load, number, {"a": 100.0, "b": 100.0})
    assert load.weights == pytest.approx({"a": 1.0, "b": 1.0}, abs=0.15)


def test_extreme_upload_times_keep_every_aggregator_in_use():
    load, generator = AggregatorLoad(TimingHints(), 20), random.Random(1)
    for number in range(1, 200):
        for name in "abc":
            record_uploads(load, number, name, 100, 10 ** generator.uniform(-6, 6))
        load.close_round(number)
        assert all(0.5 <= weight <= 1.5 for weight in load.weights.values())


def test_few_uploads_per_aggregator_mean_equal_weights_and_no_saturation():
    hints = TimingHints(aggregator_weights={"a": 0.8, "b": 1.2}, aggregator_busy_share=0.9)
    load = AggregatorLoad(hints, 60)
    for name, seconds in (("a", 1.0), ("b", 2.0)):
        record_uploads(load, 1, name, 35, seconds)
    load.close_round(1)
    assert (load.weights, load.compute_saturation(1.0)) == ({}, 0)


def test_a_new_leader_that_missed_the_uploads_keeps_the_measurements():
    hints = TimingHints(aggregator_weights={"a": 0.8, "b": 1.2}, aggregator_busy_share=0.9)
    load = AggregatorLoad(hints, CLIENT_COUNT)
    for name, seconds in (("a", 1.0), ("b", 9.0)):
        load.record_sample(1, name, LoadSample(495, 5, 0.1), 0.0)
        load.record_sample(1, name, LoadSample(500, 5, 0.1), seconds)
    load.close_round(1)
    assert (load.weights, load.busy_share) == (hints.aggregator_weights, 0.9)


def test_the_lost_uploads_of_a_restarted_aggregator_do_not_lower_its_weight():
    load = AggregatorLoad(TimingHints(), CLIENT_COUNT)
    load.record_sample(1, "a", LoadSample(0, 500, 0.9), -100.0)
    load.record_sample(1, "a", LoadSample(0, 500, 0.9), -10.0)
    load.retain_aggregators({"b"})
    for name in "ab":
        record_uploads(load, 1, name, 500, LINK_SECONDS)
    load.close_round(1)
    assert load.weights == {"a": 1.0, "b": 1.0}


@pytest.mark.parametrize(
    ("busy_share", "transfer_share", "expected"),
    [(0.9, 0.5, 0), (0.3, 2.0, 0), (0.9, 0.75, 0.5), (0.9, 2.0, 1)],
)
def test_saturation_needs_busy_aggregators_and_slow_transfers(busy_share, transfer_share, expected):
    load = AggregatorLoad(TimingHints(aggregator_busy_share=busy_share), CLIENT_COUNT)
    assert load.compute_saturation(transfer_share) == pytest.approx(expected)


@pytest.mark.parametrize(("saturation", "expected_count"), [(0.0, 120 // 7), (1.0, 24 // 7)])
def test_saturation_limits_the_clients_that_catch_up(saturation, expected_count):
    fleet = ScheduledFleet(120, clients_per_round=100)
    fleet.scheduler.invitations.budget.saturation = saturation
    fleet.check_in_clients([f"early-{index}" for index in range(100)])
    fleet.commit_round()
    fleet.now = fleet.scheduler.invitations.invite_before
    invited_ids = fleet.check_in_clients([f"new-{index}" for index in range(100)])
    assert len(invited_ids) == expected_count
