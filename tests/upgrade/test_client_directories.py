"""The client directories of every release open whole."""

import json

import pytest

from fedlap.client import DiskStore
from tests.upgrade.archives import extract_archive


@pytest.mark.parametrize("release", ["0_1_0", "0_2_0", "0_3_0"])
async def test_job_and_spent_budget_survive_the_migration_and_updates_are_dropped(
    release, tmp_path, monkeypatch
):
    directory = extract_archive(f"release_{release}.tar.xz", tmp_path, monkeypatch) / "phone-0"
    path, expected_cost = directory / "record.json", 0.0
    if release != "0_1_0":
        expected_cost = json.loads(path.read_bytes())["record"]["ledger"]["spent_cost"]
        assert expected_cost > 0 and list((directory / "updates").rglob("*.json"))
    expected_version = json.loads((directory / "job.json").read_bytes())["installed_version"]
    for _ in range(2):
        with DiskStore(directory) as store:
            job, record = await store.load_job(), await store.load_record()
            assert (job.installed_version, record.ledger.spent_cost) == (expected_version, expected_cost)
            assert not await store.load_updates()
            assert not [path for path in (directory / "updates").rglob("*") if path.is_file()]
            for digest in job.chain.manifests[expected_version].blocks:
                assert digest in store.get_blob_digests() and await store.verify_blob(digest)
            await store.save_job(job)
            await store.save_record(record)
