"""Clients of jobs that train a share of each block, on a real cluster."""

import shutil

import numpy as np
import pytest

from fedlap.client import events
from fedlap.model.history import rebuild_revision
from fedlap.protocol.device_messages import UploadReply
from fedlap.protocol.evaluation import get_reported_evaluation
from fedlap.protocol.job import JobSpec
from fedlap.protocol.manifest import ManifestChain
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.storage.blobs import BlobStore
from tests.client.test_resync import assert_no_training_during_resync
from tests.support.clients import run_devices
from tests.support.cluster import wait_until

SETTINGS = {"upload_bits": 2, "local_steps": 50}
PARAMETER_COUNT = 100_000


def list_downloads(device, *kinds):
    ended = device.list_events(events.DownloadEnded)
    return [event.download for event in ended if event.is_complete and event.download.kind in kinds]


def list_whole_blocks(device):
    paths = (device.directory / "blobs").iterdir()
    return {path.name for path in paths if path.stat().st_size == 2 * PARAMETER_COUNT}


async def test_second_job_and_continuations_need_no_second_model(job):
    await job.submit_job(5, PARAMETER_COUNT, **SETTINGS)
    member, peer, seeded, fresh = job.create_devices(4)
    shutil.copytree(job.blobs.directory, seeded.directory / "blobs")
    async with run_devices(member, peer):
        await job.verify_completion(member, peer)
    for device, upload_bits in ((seeded, 4), (fresh, 2)):
        origin, job.job_id = VersionReference(job.job_id, 4), job.job_id + "c"
        spec = JobSpec(rounds=5, clients_per_round=2, **SETTINGS | {"upload_bits": upload_bits})
        await job.operator.submit_job(JobSubmission(job.job_id, spec, origin=origin), job.blobs.get_path)
        await job.wait_until_started()
        async with run_devices(member, device):
            await job.verify_completion(member, device)
    job.job_id += "-second"
    await job.submit_job(3, PARAMETER_COUNT, **SETTINGS)
    async with run_devices(member, seeded):
        await job.verify_completion(member, seeded)
    assert [len(list_downloads(device, "full", "raw")) for device in (member, seeded, fresh)] == [3, 0, 3]
    assert list_whole_blocks(member) == list_whole_blocks(seeded) == set(job.model.block_digests)
    assert len(list_whole_blocks(fresh)) == 3


@pytest.mark.parametrize("fault", ["stale", "values", "base"])
@pytest.mark.usefixtures("ignore_deadlines")
async def test_resync_downloads_the_base_only_if_that_is_damaged(job, fault):
    await job.submit_job(7, PARAMETER_COUNT, **SETTINGS)
    device, peer = job.create_devices()
    peer.should_hold = lambda update: update.round == 2
    async with run_devices(device, peer):
        await device.wait_for_event(events.UploadEnded, lambda event: event.update.round == 3)
        update = device.list_events(events.UpdateEncoded)[0].update
        if fault == "stale":
            device.client.apply_upload_reply(update, UploadReply("stale", ""))
        else:
            await device.stop_client()
            (path,) = (device.directory / "values").iterdir()
            if fault == "base":
                path = device.directory / "blobs" / job.model.block_digests[update.block]
            np.memmap(path, np.uint8, "r+")[1001] ^= 1
            device.start_client()
        assert (await device.wait_for_event(events.ResyncFinished)).blocks == (update.block,)
        peer.release_update(2)
        await job.verify_completion(device, peer)
    downloads = [(item.kind, item.block, item.version) for item in list_downloads(device, "full", "stripes")]
    assert downloads[3:] == [("full", update.block, 0)] * (fault == "base") + [("stripes", update.block, 1)]
    assert_no_training_during_resync(device)


@pytest.mark.usefixtures("ignore_deadlines")
async def test_client_that_starts_late_reports_the_same_differences_as_a_member(job):
    await job.submit_job(16, PARAMETER_COUNT, **SETTINGS)
    device, member = job.create_devices()
    member.should_hold = lambda update: update.round in (10, 12)
    async with run_devices(device, member):
        await device.wait_for_event(events.UploadEnded, lambda event: event.update.round == 11)
        await device.stop_client()
        for name in ("blobs", "values"):
            shutil.rmtree(device.directory / name)
        device.events.clear()
        device.start_client()
        await device.wait_for_event(events.DownloadEnded, lambda event: event.download.version == 8)
        member.release_update(10)
        # No round waits for a reference, and each new version cancels the download of round 14's.
        reference_digests = set((await job.get_manifests())[8].blocks)
        await wait_until(lambda: reference_digests <= device.store.get_blob_digests())
        member.release_update(12)
        await job.verify_completion(device, member)

    blobs = BlobStore(job.cluster.get_node_directory("coordinator-1") / "data" / "blobs", is_read_only=True)
    chain = ManifestChain(blobs.read_blob((await job.get_manifests())[0].parent))
    for digest in (await job.operator.get_job(job.job_id)).manifest_digests:
        chain.append_manifest(blobs.read_blob(digest))

    def compute_loss(version):
        member.trainer.blocks = [
            rebuild_revision(chain, block, version, blobs.read_blob) for block in range(3)
        ]
        return member.trainer.evaluate_held_out()

    for round_number, versions in {12: (10, 0), 14: (12, 8), 16: (14, 0)}.items():
        evaluation = get_reported_evaluation(chain.descriptor, round_number)
        assert (evaluation.candidate_version, evaluation.reference_version) == versions
        for item in (device, member):
            event = next(e for e in item.list_events(events.UpdateEncoded) if e.update.round == round_number)
            assert (
                event.metadata.statistics.loss_difference
                == compute_loss(versions[0]) - compute_loss(versions[1])
                != 0
            )
