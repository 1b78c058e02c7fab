"""A job long enough for snapshots, on real servers and clients."""

import pytest

from fedlap.model.history import SNAPSHOT_INTERVAL
from fedlap.model.provenance import read_provenance, verify_export
from fedlap.operations.job_control.jobs import export_job
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from tests.coordinator.fleet import run_clients, run_servers, wait_for_phase
from tests.support.trainer import TinyTrainer, submit_tiny_job

ROUND_COUNT = 2 * (SNAPSHOT_INTERVAL + 1)


@pytest.mark.parametrize("precision", ["grid", "full"])
async def test_export_and_continuation_start_from_the_snapshots(tmp_path, monkeypatch, precision):
    spec = JobSpec(rounds=ROUND_COUNT, clients_per_round=2, local_steps=2, revision_precision=precision)
    trainers = [TinyTrainer(step_seconds=0.01) for _ in range(2)]
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec, "first", block_count=2)
        await wait_for_phase(operator, "first", "finished")
        origin = VersionReference("first", ROUND_COUNT)
        await operator.submit_job(JobSubmission("second", spec, origin=origin))
        downloaded_digests, download_blob = set(), operator.download_blob
        monkeypatch.setattr(
            operator,
            "download_blob",
            lambda digest, store: downloaded_digests.add(digest) or download_blob(digest, store),
        )
        await export_job(operator, "first", tmp_path / "first", lambda *_: None)
        first_digests = set(downloaded_digests)
        await export_job(operator, "second@0", tmp_path / "second", lambda *_: None)

    assert verify_export(tmp_path / "first").version == ROUND_COUNT
    chain = read_provenance(tmp_path / "first")
    assert read_provenance(tmp_path / "second").manifests[0].blocks == chain.manifests[-1].blocks
    changes = [manifest.change for manifest in chain.manifests[1:]]
    stored_digests = {
        *chain.manifests[0].blocks,
        *(digest for change in changes for digest in change.list_permanent_blobs()),
    }
    assert first_digests & stored_digests == {
        *(change.snapshot for change in changes[-4:-2]),
        *(change.patch for change in changes[-2:]),
    }
    assert bool(chain.descriptor.quanta) == (precision == "grid")
