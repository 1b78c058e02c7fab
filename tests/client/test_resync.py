"""Corruption and refused updates: each is detected before the next update counts, and repaired."""

import dataclasses

import pytest

from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.client import events
from fedlap.client.compute.payload import MemoryPayload
from fedlap.client.interfaces import PendingUpdate
from fedlap.client.trainer import RoundResult
from fedlap.client.upload.request import UploadRequest
from fedlap.protocol.device_messages import UploadReply
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.client.job import TinyJob
from tests.support.clients import Device, list_resyncs, run_devices
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer


def assert_no_training_during_resync(device: Device) -> None:
    is_resyncing = False
    for event in device.events:
        if isinstance(event, events.ResyncStarted | events.ResyncFinished):
            is_resyncing = isinstance(event, events.ResyncStarted)
        assert not (is_resyncing and isinstance(event, events.TrainingStarted))
    assert not is_resyncing


async def send_in_background(device: Device, update: PendingUpdate) -> UploadReply:
    """Send `update` again, to the aggregator that received its round's update."""
    node_id = next(
        e.aggregator_id for e in device.list_events(events.UploadEnded) if e.update.round == update.round
    )
    aggregators = device.list_events(events.CheckInAnswered)[-1].reply.aggregators
    url = next(item.url for item in aggregators if item.node_id == node_id)
    async with HttpClient(create_client_context(device.profile.ca_certificate), device.profile.token) as http:
        reply = await UploadRequest(update, (0, update.payload.size_bytes)).send_body(http, url)
    device.client.apply_upload_reply(update, reply)
    return reply


@pytest.mark.parametrize("block", range(3))
async def test_block_corrupted_in_memory_is_detected_before_an_update_is_sent(
    job: TinyJob, block: int
) -> None:
    """Over the three blocks, this hits the trained block, the provisional block and an idle one."""

    class CorruptedTrainer(TinyTrainer):
        round_count = 0

        def finish_round(self) -> RoundResult:
            self.round_count += 1
            if self.round_count == 3:
                self.blocks[block][1234] ^= 1
            return super().finish_round()

    await job.submit_job(rounds=6)
    device, peer = job.create_devices()
    device.trainer = CorruptedTrainer()
    async with run_devices(device, peer):
        await job.verify_completion(device, peer)
    corrupt_round = device.list_events(events.TrainingStarted)[2].round
    outcomes = [
        event
        for event in device.events
        if (isinstance(event, events.UpdateDiscarded) and event.round == corrupt_round)
        or (isinstance(event, events.UpdateEncoded) and event.update.round == corrupt_round)
    ]
    assert outcomes[0] == events.UpdateDiscarded(corrupt_round, "corrupt_model")
    assert (await job.get_contributions(corrupt_round))[device.client_id].digest == outcomes[
        -1
    ].update.payload.digest
    assert_no_training_during_resync(device)


@pytest.mark.parametrize(
    ("damage", "is_restarted"), [("flip", False), ("flip", True), ("truncate", True), ("delete", False)]
)
async def test_block_corrupted_on_disk_is_downloaded_in_full(
    job: TinyJob, damage: str, is_restarted: bool
) -> None:
    await job.submit_job(rounds=7)
    device, peer = job.create_devices()
    peer.should_hold = lambda update: update.round == 3
    async with run_devices(device, peer):
        installed = await device.wait_for_event(events.VersionInstalled, lambda event: event.version == 2)
        await device.wait_for_event(events.UpdateEncoded, lambda event: event.update.round == 3)
        (held_update,) = await wait_until(lambda: peer.held_updates)
        if is_restarted:
            await device.stop_client()
        path = device.directory / "blobs" / installed.block_digests[held_update.block]
        data = path.read_bytes()
        path.unlink()
        if damage != "delete":
            path.write_bytes(data[:-2] if damage == "truncate" else bytes([data[0], data[1] ^ 1]) + data[2:])
        device.events.append(marker := object())
        if is_restarted:
            device.start_client()
        peer.release_update(3)
        await job.verify_completion(device, peer)
    del device.events[: device.events.index(marker)]
    downloads = [event.download for event in device.list_events(events.DownloadEnded) if event.is_complete]
    assert {download.block for download in downloads if download.kind == "full"} == {held_update.block}
    assert_no_training_during_resync(device)


async def test_damaged_descriptor_costs_no_installed_version(job: TinyJob) -> None:
    await job.submit_job(rounds=4)
    device, peer = job.create_devices()
    peer.should_hold = lambda update: update.round == 3
    async with run_devices(device, peer):
        await device.wait_for_event(events.VersionInstalled, lambda event: event.version == 2)
        await device.stop_client()
        digest = device.list_events(events.ManifestVerified)[0].manifest.parent
        (device.directory / "blobs" / digest).write_bytes(b"damaged")
        device.start_client()
        await wait_until(lambda: len(device.list_events(events.JobOpened)) == 2)
        assert device.list_events(events.JobOpened)[1].installed_version == 2
        peer.release_update(3)
        await job.verify_completion(device, peer)


async def test_failure_case_11_stale_update_forces_a_full_resync_before_two_more_rounds(job: TinyJob) -> None:
    await job.submit_job(rounds=8)
    device, peer = job.create_devices()
    peer.should_hold = lambda update: update.round == 4
    async with run_devices(device, peer):
        await device.wait_for_event(events.VersionInstalled, lambda event: event.version == 3)
        await wait_until(lambda: peer.held_updates)
        counted = (await device.wait_for_event(events.UpdateEncoded, lambda e: e.update.round == 1)).update
        assert (await send_in_background(device, counted)).status == "counted"
        data = bytes(counted.payload.size_bytes)
        late = dataclasses.replace(counted, payload=MemoryPayload(data, hash_update(data).digest))
        assert (await send_in_background(device, late)).status == "stale"
        assert (await device.wait_for_event(events.ResyncFinished)).blocks == (late.block,)
        peer.release_update(4)
        await job.verify_completion(device, peer)
    last_full = [e.download for e in device.list_events(events.DownloadEnded) if e.download.kind == "full"][
        -1
    ]
    assert (last_full.block, last_full.version) == (late.block, 1)
    assert_no_training_during_resync(device)
    assert device.client_id in await job.get_contributions(8)


async def test_invalid_update_forces_verification_and_is_trained_again(job: TinyJob) -> None:
    def corrupt_first_update(update: PendingUpdate) -> PendingUpdate:
        device.transform_update = lambda update: update
        data = bytes(update.payload.size_bytes)
        return dataclasses.replace(update, payload=MemoryPayload(data, hash_update(data).digest))

    await job.submit_job(rounds=3)
    device, peer = job.create_devices()
    device.transform_update = corrupt_first_update
    async with run_devices(device, peer):
        await job.verify_completion(device, peer)
    assert [event.reason for event in list_resyncs(device.events)] == ["invalid"]
    assert_no_training_during_resync(device)
