"""The costs in records of formats 2 and 3 enter the ledger, at the first start or through a merge."""

import json
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedlap.aggregation.privacy.accounting import compute_job_cost
from fedlap.key_holder import migration
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.ledger_messages import CoverageRequest
from fedlap.protocol.log import IndexBlob
from fedlap.replication.state_files import read_record
from tests.key_holder.service import MemoryRecord, run_key_holders
from tests.key_holder.test_budgets import POLICY
from tests.key_holder.test_merge import merge_history, save_history
from tests.support.masking import MaskedJob
from tests.upgrade.archives import extract_archive

JOB = replace(MaskedJob(3000, POLICY, rounds=12).descriptor, format_version=3)


async def create_record(archive=(), jobs=None):
    """Each link of `archive` is the content of its blobs: the costs, and in format 3 two more."""
    record, head = MemoryRecord(), None
    for contents in archive:
        digests = tuple([await record.write_blob(encode_message(item)) for item in contents])
        link = IndexBlob(indexes=(head,) if head else (), blobs=digests, content="job")
        head = await record.write_blob(encode_message(link))
    record.payload = encode_message({"format_version": 2, "jobs": jobs or {}, "archived_costs": head})
    return record


async def create_running_record(released_round, release=b"release", batch_counts=None):
    """client-0 is in every round, and client-1 only in round 1."""
    blobs, spending = MemoryRecord(), {}
    for name, subjects, last in (("previous", (0, 1), 1), ("current", (0,), released_round)):
        content = {f"client-{index}": (compute_cost(last), ((1, last),)) for index in subjects}
        spending[name] = await blobs.write_blob(encode_message(IndexBlob(content=content)))
    batch = await blobs.write_blob(encode_message([{"subject": "client-0", "mask_seed": "AAAA"}]))
    job = {
        "job_id": "job",
        "private_key": "42" * 32,
        "descriptor_digest": await blobs.write_blob(encode_message(JOB)),
        "released_round": released_round,
        "rounds": {released_round: {"batches": [batch], "release": await blobs.write_blob(release)}},
        "spending": spending,
    } | ({"batch_counts": batch_counts} if batch_counts else {})
    record = await create_record(jobs={"job": job})
    record.blobs = blobs.blobs
    return record


def compute_cost(round_count):
    return compute_job_cost(JOB, ((1, round_count),), round_count)


async def merge_records(directory, records, **options):
    """Upgrade the first of `records`, merge all of them twice, and return the cost of client-0."""
    for index, record in enumerate(records):
        save_history(SimpleNamespace(record=record), directory / str(index))
    async with run_key_holders(POLICY, records[0].copy(), job_id="current") as holders:
        for index in 2 * list(range(len(records))):
            await merge_history(holders, directory / str(index), **options)
        return (await holders.get_client_costs())["client-0"]


@pytest.mark.parametrize("read_size_bytes", [7, 2**20])
async def test_ended_jobs_keep_their_costs(monkeypatch, read_size_bytes):
    monkeypatch.setattr(migration, "_READ_SIZE_BYTES", read_size_bytes)
    costs = {f"client-{index}": 1 / (index + 1) for index in range(300)}
    archive = [(costs,), (costs,), ({},), (costs, {"client-0": 0.5}, ("ab" * 32, None, {"a+releases": 1}))]
    async with run_key_holders(POLICY, await create_record(archive), job_id="current") as holders:
        await holders.restart()
        expected = {subject: 3 * cost for subject, cost in costs.items()} | {"client-0": 3.5}
        assert await holders.get_client_costs(client_count=301) == pytest.approx(expected)
        for account, extra_costs, is_covered in [
            ("job", {}, True),
            ("job", {"client-0": 3.6}, False),
            ("job", {"client-300": 0.1}, False),
            ("other", {}, False),
        ]:
            request = CoverageRequest(account, client_costs=expected | extra_costs)
            assert (await holders.leader.check_coverage(request)).is_covered == is_covered


@pytest.mark.parametrize("is_descriptor_lost", [False, True])
async def test_running_job_keeps_its_costs_and_loses_its_secrets(is_descriptor_lost):
    record = await create_running_record(3)
    if is_descriptor_lost:
        del record.blobs[await record.write_blob(encode_message(JOB))]
    async with run_key_holders(POLICY, record, job_id="current") as holders:
        expected = {"client-0": compute_cost(3 if is_descriptor_lost else 5), "client-1": compute_cost(1)}
        assert await holders.get_client_costs() == pytest.approx(expected)
    assert b"42" * 32 not in record.payload and b"mask_seed" not in b"".join(record.blobs.values())


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("first", "second", "expected_cost"),
    [
        ((1,), (2,), compute_cost(4)),
        ((2, b"first"), (2, b"second"), 2 * compute_cost(4)),
        ((1, b"", {"a+releases": 2}), (2, b"", {"a+releases": 2, "b+releases": 2}), compute_cost(4)),
        (
            (2, b"", {"a+releases": 4}),
            (3, b"", {"a+releases": 2, "b+releases": 4}),
            compute_cost(4) + compute_cost(5),
        ),
    ],
    ids=["lagging_format_2", "branches_of_format_2", "lagging_format_3", "branches_of_format_3"],
)
async def test_lagging_directory_counts_once_and_a_branch_again(
    tmp_path, first, second, expected_cost, order
):
    records = [await create_running_record(*arguments) for arguments in (first, second)][::order]
    assert await merge_records(tmp_path, records) == pytest.approx(expected_cost)


async def test_job_that_has_ended_only_in_the_later_directory_of_format_3_counts_once(tmp_path):
    lagging = await create_running_record(1, batch_counts={"a+releases": 2})
    source = (await lagging.write_blob(encode_message(JOB)), None, {"a+releases": 24})
    latest = await create_record([({"client-0": 2.0}, {}, source)])
    assert await merge_records(tmp_path, [lagging, latest]) == 2.0


async def test_different_archives_of_format_2_count_as_branches(tmp_path):
    records = [await create_record([({"client-0": cost},)]) for cost in (1.0, 3.0)]
    assert await merge_records(tmp_path, records, is_same_history=True) == 4.0


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_branches_of_format_2_that_ended_with_equal_costs_count_in_both(tmp_path, is_upgraded):
    record = await create_record([({"client-0": 1.0},)])
    async with run_key_holders(POLICY, record.copy(), job_id="other") as other:
        save_history(other if is_upgraded else SimpleNamespace(record=record), tmp_path)
    async with run_key_holders(POLICY, record, job_id="current") as holders:
        with pytest.raises(ConflictError, match=r"same costs for job, .* --same-history.* --other-history"):
            await merge_history(holders, tmp_path)
        for options, expected_cost in [
            ({"is_same_history": True}, 1.0),
            ({"other_history_name": "second"}, 2.0),
            ({"other_history_name": "second"}, 2.0),
            ({"other_history_name": "third"}, 3.0),
        ]:
            await merge_history(holders, tmp_path, **options)
            assert await holders.get_client_costs() == {"client-0": expected_cost}


async def test_ended_job_of_format_2_without_costs_needs_no_option(tmp_path):
    save_history(SimpleNamespace(record=(record := await create_record([({},)]))), tmp_path)
    async with run_key_holders(POLICY, record, job_id="current") as holders:
        assert await merge_history(holders, tmp_path) == (1, 0)


@pytest.mark.parametrize("release", ["0_3_0", "0_4_0"])
async def test_directories_of_a_release_add_nothing_to_the_upgrade_of_the_latest(
    tmp_path, monkeypatch, release
):
    root = extract_archive(f"release_{release}.tar.xz", tmp_path, monkeypatch)
    directories, record = sorted((root / "cluster").glob("**/nodes/key-holder-*/data")), MemoryRecord()
    record.payload = read_record(directories[0]).payload
    record.blobs = {path.name: path.read_bytes() for path in (directories[0] / "blobs").iterdir()}
    chain = json.loads(record.payload)["jobs"]["running"]["spending"]
    stored = json.loads(record.blobs[chain["current"] or chain["previous"]])["content"]
    async with run_key_holders(POLICY, record, job_id="current") as holders:
        costs = await holders.get_client_costs(None, prefix="phone")
        assert len(costs) == 2 and all(costs[subject] > cost for subject, (cost, _) in stored.items())
        for directory in directories:
            await merge_history(holders, directory)
        assert await holders.get_client_costs(None, prefix="phone") == pytest.approx(costs)
