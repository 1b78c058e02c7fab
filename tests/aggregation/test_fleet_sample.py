"""The sample of the fleet: exact for a small one, bounded for a large one, and the same after any merge."""

import asyncio
import time

import pytest

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.aggregation.fleet.hash_sample import MAX_SAMPLE_SIZE
from fedlap.aggregator.check_in.sample_file import FILE_NAME, SampleFile
from fedlap.protocol.announcements import ClientReport
from fedlap.protocol.device_messages import CheckIn, JobRefusal
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.fleet_messages import FleetSnapshot
from fedlap.protocol.privacy import BudgetReport, FormalGuarantee

DAY_SECONDS = 86_400
FIRST_CONTACT = CheckIn()


def record_clients(sample, indexes, check_in=FIRST_CONTACT, now=0.0, version=0, job_id="job", guarantee=None):
    for index in indexes:
        report = ClientReport(f"client-{index}", check_in, token_id=f"token-{index}")
        sample.record_report(report, job_id, version, now, guarantee)
    return sample


def merge_samples(samples, merged=None, now=0.0):
    merged = merged or FleetSample()
    for sample in samples:
        merged.merge_snapshot(decode_message(encode_message(sample.create_snapshot(now)), FleetSnapshot), now)
    return merged


def report_budget(remaining_cost):
    return CheckIn("job", 0, 0, budget=BudgetReport(remaining_cost))


@pytest.mark.parametrize(("fleet_size", "tolerance"), [(MAX_SAMPLE_SIZE, 0), (200_000, 0.1)])
def test_overlapping_samples_of_aggregators_merge_to_the_sample_of_the_fleet(fleet_size, tolerance):
    shares = (range(10), range(fleet_size // 2), range(fleet_size // 4, fleet_size))
    merged = merge_samples(record_clients(FleetSample(), indexes) for indexes in shares)
    assert merged.present.values == record_clients(FleetSample(), range(fleet_size)).present.values
    assert merged.count_able_clients() == pytest.approx(fleet_size, rel=tolerance)
    assert len(merged.present.values) <= MAX_SAMPLE_SIZE


def test_clients_are_counted_by_their_latest_attributes():
    first = record_clients(FleetSample(), range(20_000), CheckIn(attributes={"locale": "en-US"}))
    second = record_clients(FleetSample(), range(5000), CheckIn(attributes={"locale": "de-DE"}), now=1.0)
    count = merge_samples([second, first], now=2.0).count_able_clients({"locale": "de-DE"})
    assert count == pytest.approx(5000, rel=0.15)


def test_few_measured_clients_of_a_large_fleet_are_all_kept():
    sample = record_clients(record_clients(FleetSample(), range(50_000)), range(100), report_budget(1.0))
    assert sample.present.weight > 1 and len(sample.measured["job"].values) == 100


@pytest.mark.parametrize("order", [1, -1])
def test_merge_keeps_the_latest_and_the_first_budget(order):
    earlier = record_clients(FleetSample(), [0], report_budget(2.0), now=1.0)
    later = record_clients(FleetSample(), [0], report_budget(0.5), now=2.0, version=3)
    (client,) = merge_samples([earlier, later][::order], now=9.0).measured["job"].values.values()
    assert (client.first_budget, client.budget) == (BudgetReport(2), BudgetReport(0.5))


@pytest.mark.parametrize("order", [1, -1])
def test_a_first_contact_is_an_arrival_in_every_running_job_and_a_merge_keeps_the_first(order):
    samples = [FleetSample(), FleetSample(), FleetSample()]
    for now, versions in enumerate([{"a": 0}, {"a": 3, "b": 1}, {}]):
        for job_id, version in versions.items():
            record_clients(samples[now], [1], FIRST_CONTACT, now, version, job_id, FormalGuarantee(epsilon=1))
        record_clients(samples[now], [0], now=now, job_id=None)
    assert merge_samples(samples[::order], now=9.0).present.values["client-0"].first_versions == {
        "a": 0,
        "b": 1,
    }


def test_the_budgets_of_all_running_jobs_are_kept_and_of_few_ended_ones():
    sample, guarantee = FleetSample(), FormalGuarantee(epsilon=1)
    for index in range(32):
        record_clients(sample, [0], report_budget(1.0), index, 0, f"job-{index}", guarantee)
    assert len(merge_samples([sample]).measured) == 32
    record_clients(sample, [0], now=DAY_SECONDS)
    expected_ids = {f"job-{index}" for index in range(28, 32)}
    assert sample.measured.keys() == sample.present.values["client-0"].first_versions.keys() == expected_ids


def test_revoked_clients_do_not_count_or_return_through_a_merge_but_a_new_token_counts():
    aggregator = record_clients(FleetSample(), range(4), report_budget(1.0))
    leader = merge_samples([aggregator])
    leader.apply_revocations({"subject:client-0", "token:token-1", "subject:unknown"}, 1)
    assert leader.count_able_clients() == merge_samples([aggregator], leader).count_able_clients() == 2
    assert set(leader.measured["job"].values) == {"client-2", "client-3"}
    leader.record_report(ClientReport("client-1", CheckIn(), token_id="new"), "job", 0, 1.0)
    assert leader.count_able_clients() == 3


def test_a_device_that_the_issuer_has_revoked_does_not_count():
    sample, token_id = FleetSample(), "issuer.1.1/a"
    for client_id in "ab":
        sample.record_report(ClientReport(client_id, CheckIn(), token_id=token_id), "job", 0, 0.0)
    sample.apply_revocations({"device:a"}, 1)
    assert sample.present.values.keys() == {"b"}


def test_client_counts_for_a_week_after_its_check_in():
    sample, counts = record_clients(FleetSample(), range(4)), []
    for day in (6, 8):
        counts.append(record_clients(sample, [0], now=day * DAY_SECONDS).count_able_clients())
    assert counts == [4, 1]


def test_client_that_cannot_load_a_model_counts_again_once_it_has_loaded_one():
    sample, failure = FleetSample(), CheckIn("job", is_available=False, refusal=JobRefusal("load_error"))
    check_ins = (failure, FIRST_CONTACT, CheckIn("job", 0, 0))
    assert [record_clients(sample, [0], item).count_able_clients() for item in check_ins] == [0, 0, 1]


@pytest.mark.parametrize(
    ("day_count", "expected_count"),
    [(-30, 1), (6, 1), (8, 0)],
)
async def test_clients_age_while_their_aggregator_is_stopped(
    tmp_path, monkeypatch, day_count, expected_count
):
    file = SampleFile(tmp_path)
    record_clients(file.sample, [0], now=time.monotonic())
    task = asyncio.create_task(file.save_continuously())
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    start_time = time.time() + day_count * DAY_SECONDS
    monkeypatch.setattr(time, "time", lambda: start_time)
    (sample := SampleFile(tmp_path).sample).discard_expired_clients(time.monotonic())
    assert sample.count_able_clients() == expected_count


def test_corrupt_file_gives_an_empty_sample(tmp_path):
    (tmp_path / FILE_NAME).write_bytes(b"corrupt")
    assert SampleFile(tmp_path).sample.count_able_clients() == 0
