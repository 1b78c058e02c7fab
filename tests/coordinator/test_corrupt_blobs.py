"""The leader's copy of a blob is damaged, and the followers' copies are intact."""

from pathlib import Path

import pytest

from fedlap.coordinator.api.submission import Submission
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import FedlapError
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.replication.service import ReplicationService
from fedlap.storage.blobs import BlobStore
from tests.coordinator.fleet import run_servers
from tests.support.cluster import run_cluster, wait_until
from tests.support.disk_faults import flip_bit, make_unreadable
from tests.support.trainer import submit_tiny_job

SPEC = JobSpec(rounds=1000, clients_per_round=3, local_steps=4)


async def test_downloads_and_a_new_grid_use_the_intact_copies(tmp_path):
    downloads = BlobStore(tmp_path / "downloads")

    async def read_quanta(job_id):
        digest = (await cluster.operator.get_job(job_id)).descriptor_digest
        await cluster.operator.download_blob(digest, downloads)
        return decode_message(downloads.read_blob(digest), JobDescriptor).quanta

    async with run_cluster(tmp_path, coordinator_count=3) as cluster:
        digests = (await submit_tiny_job(cluster.operator, tmp_path / "model", SPEC, "first")).block_digests
        await wait_until(lambda: len(list(tmp_path.glob(f"nodes/*/data/blobs/{digests[0]}"))) == 3)
        directory = cluster.get_node_directory(await cluster.find_leader_id()) / "data/blobs"

        for digest, damage in zip(
            digests, (lambda path: flip_bit(path, 1001), make_unreadable, Path.unlink), strict=True
        ):
            damage(directory / digest)
            await cluster.operator.download_blob(digest, downloads)
            assert downloads.verify_blob(digest)

        # The highest bit of an exponent.
        flip_bit(directory / digests[0], 1001, 0x40)
        make_unreadable(directory / digests[1])
        await submit_tiny_job(cluster.operator, tmp_path / "model", SPEC, "second")
        assert await read_quanta("second") == await read_quanta("first") != ()


async def test_submission_accepts_a_blob_whose_repair_restores_its_file_name(tmp_path, monkeypatch):
    """An unreadable file has another name until its repair."""

    async def relocate_and_store_model(submission, job):
        store, digest = submission._blobs.store, job.model.block_digests[0]
        content = store.read_blob(digest)

        async def repair_blob(service, digest):
            store.write_blob(content)

        monkeypatch.setattr(ReplicationService, "repair_blob", repair_blob)
        make_unreadable(store.get_path(digest))
        assert not store.verify_blob(digest) and store.get_path(digest).name != digest
        await store_model(submission, job)

    store_model = Submission._store_model
    monkeypatch.setattr(Submission, "_store_model", relocate_and_store_model)
    async with run_servers(tmp_path) as operator:
        await submit_tiny_job(operator, tmp_path / "model", SPEC)
        assert [job.job_id for job in (await operator.list_jobs()).jobs] == ["tiny"]


async def test_no_grid_is_computed_from_bytes_that_change_after_their_verification(tmp_path, monkeypatch):
    async def damage_and_add_grid(submission, job):
        for digest in job.model.block_digests:
            flip_bit(tmp_path / "nodes/coordinator-1/data/blobs" / digest, 1001, 0x40)
        return await add_grid(submission, job)

    add_grid = Submission._add_grid
    async with run_servers(tmp_path) as operator:
        with monkeypatch.context() as patch, pytest.raises(FedlapError, match="does not match its digest"):
            patch.setattr(Submission, "_add_grid", damage_and_add_grid)
            await submit_tiny_job(operator, tmp_path / "model", SPEC)
        assert not (await operator.list_jobs()).jobs
        await submit_tiny_job(operator, tmp_path / "model", SPEC)
