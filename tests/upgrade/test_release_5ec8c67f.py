"""Data that commit 5ec8c67f wrote opens whole. write_release_5ec8c67f.py made the archive.

"finished" and "paused" are plain jobs. "running" is a private job of format 6 at version 3. The key holders
have accepted phone-0's update of round 4, for which that client has paid and which it still stores.
"""

import json
import shutil

import msgspec
import pytest
from typer.testing import CliRunner

from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.cli.main import app
from fedlap.client import DiskStore
from fedlap.client.interfaces import PrivacyLedger
from fedlap.operations import create_backup, restore_backup, verify_export
from fedlap.operations.operator_client import open_operator_client
from tests.support.cluster import wait_until
from tests.upgrade.archives import check_jobs, continue_job, extract_archive, run_nodes

UNENDED_IDS = ("paused", "running", "queued")
PHASES = {"finished": "finished"} | dict.fromkeys(UNENDED_IDS, "cancelled")


@pytest.fixture
def root(tmp_path, monkeypatch):
    return extract_archive("release_5ec8c67f.tar.xz", tmp_path, monkeypatch)


def read_statements(root):
    return json.loads((root / "statements.json").read_text())


def test_exports_verify_with_their_statements(root):
    authorities, statements = (root / "cluster" / "authorities.pem").read_text(), read_statements(root)
    assert verify_export(root / "export", authorities).privacy == statements["finished"]
    assert verify_export(root / "private-export", authorities).privacy == statements["running"]


def test_upgrade_names_the_jobs_that_it_cancels(root):
    output = CliRunner().invoke(app, ["upgrade", str(root / "cluster"), "--check"]).output
    assert [f"cancels job {job_id}," in output for job_id in PHASES] == [False, True, True, True]


async def test_private_job_ends_at_its_last_version_and_continues_on_the_rest_of_its_budget(root):
    stored_ledger = msgspec.json.decode((root / "ledger.json").read_bytes(), type=PrivacyLedger)
    ((digest, charges),) = stored_ledger.jobs.items()
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, PHASES, has_stored_origin=True)
        statuses = {job_id: await operator.get_job(job_id) for job_id in PHASES}
        assert {job_id: status.privacy for job_id, status in statuses.items()} == read_statements(root)
        assert statuses["running"].latest_version == 3 and "--from running" in statuses["running"].reason
        async with open_operator_client(root / "cluster" / "key-holders" / "operator.toml") as key_holders:

            async def are_keys_deleted():
                return not await key_holders.list_job_keys()

            await wait_until(are_keys_deleted)
        # The key holders also count the open rounds 4 and 5, for which a client may have paid.
        quantile = (await operator.get_policy("running")).costs.account_costs.quantiles[-1]
        assert quantile.cost == pytest.approx(charges.cost + charges.round_costs[4], rel=0.001)

        export = await continue_job(root, operator, "running", privacy_epsilon=8, fleet_size=2)
        assert "epsilon 8, delta 1e-06, together with the jobs that it continues" in export.privacy
        state = create_backup(root / "cluster" / "nodes" / "coordinator-3", root / "backup")
        assert state.get_job("next").latest_version == 3
    with DiskStore(root / "phone-0") as store:
        ledger = (await store.load_record()).ledger
        assert not await store.load_updates()
    assert ledger.jobs[digest].cost == charges.cost
    assert stored_ledger.spent_cost < ledger.spent_cost <= compute_max_cost(8) * (1 + 1e-9)


async def test_backup_restores_and_a_plain_job_continues_with_masks(root):
    node_directories = sorted((root / "cluster" / "nodes").glob("coordinator-*"))
    for directory in node_directories:
        shutil.rmtree(directory / "data")
    restore_backup(root / "backup", node_directories[0])
    async with run_nodes(root) as operator:
        await check_jobs(root, operator, PHASES, has_stored_origin=True)
        export = await continue_job(root, operator, "paused", privacy_epsilon=8, fleet_size=2)
        assert export.version == 3 and export.privacy.startswith("Masked updates")
        assert "No formal guarantee for the model: it continues paused@2" in export.privacy
