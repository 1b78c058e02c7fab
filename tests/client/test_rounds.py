"""Clients against a real cluster: the pipeline, catch-up, restarts and availability."""

import asyncio
import shutil
import subprocess
import sys
import threading
import time

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap import failpoints
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.client import ModelLoadError, events
from fedlap.client.availability import PolledAvailability
from fedlap.client.compute.payload import MemoryPayload
from fedlap.client.compute.round_output import RoundOutput
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import RoundResult
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.operator_messages import JobSubmission, VersionReference
from fedlap.transport.config import write_access_profile
from tests.client.job import TinyJob
from tests.support.clients import Device, run_devices
from tests.support.cluster import wait_until
from tests.support.trainer import TinyTrainer

CLIENT_PROGRAM = """
import sys
from pathlib import Path
from fedlap.client.runner import run_client
from fedlap.transport.config import load_access_profile
from tests.support.trainer import TinyTrainer
run_client(load_access_profile(Path(sys.argv[1])), Path(sys.argv[2]), TinyTrainer(), stop_after_job=True)
"""


def list_download_kinds(device: Device) -> list[str]:
    return [event.download.kind for event in device.list_events(events.DownloadEnded) if event.is_complete]


@pytest.mark.parametrize(
    ("settings", "expected_kind"),
    [({}, "patch"), ({"overlap": False, "upload_bits": 16, "download": "raw"}, "raw")],
)
async def test_job_runs_to_a_verified_final_model(job: TinyJob, settings: dict, expected_kind: str) -> None:
    await job.submit_job(rounds=6, **settings)
    devices = job.create_devices()
    async with run_devices(*devices):
        await job.verify_completion(*devices)
    starts = devices[0].list_events(events.TrainingStarted)
    lag = 1 if settings else 2
    assert {(start.round, start.base_version) for start in starts} == {
        (r, max(r - lag, 0)) for r in range(1, 7)
    }
    assert any(None in start.block_checksums for start in starts) == (lag == 2)
    assert expected_kind in list_download_kinds(devices[0])
    # The descriptor, the asset, version 0, the final version and the revision by which its parent differs.
    assert len(list((devices[0].directory / "blobs").iterdir())) == 9


@pytest.mark.usefixtures("ignore_deadlines")
async def test_next_round_trains_while_the_previous_update_is_undelivered(job: TinyJob) -> None:
    await job.submit_job(rounds=2)
    device, peer = job.create_devices()
    device.should_hold = lambda update: True
    async with run_devices(device, peer):
        await wait_until(lambda: len(device.held_updates) == 2)
        assert (await job.operator.get_job(job.job_id)).latest_version == 0
        for update in device.held_updates:
            device.release_update(update.round)
        await job.verify_completion(device, peer)


async def test_client_that_missed_versions_catches_up_with_jump_patches(job: TinyJob) -> None:
    await job.submit_job(rounds=14)
    device, *peers = job.create_devices(3)
    shutil.copytree(job.blobs.directory, device.directory / "blobs")
    async with run_devices(peers[0]):
        # Rounds after 12 wait for `device`, because one peer stops delivering.
        peers[1].should_hold = lambda update: update.round > 12
        async with run_devices(peers[1]):
            await peers[1].wait_for_event(events.VersionInstalled, lambda event: event.version == 12)
        async with run_devices(device):
            await job.verify_completion(device, peers[0])
    assert list_download_kinds(device)[:4] == ["blob", "jump", "jump", "jump"]
    assert device.client_id in await job.get_contributions(14)


@pytest.mark.parametrize("step", failpoints.STEPS_BY_PHASE["install"])
async def test_interrupted_install_leaves_one_whole_version(job: TinyJob, step: str) -> None:
    class CrashError(Exception):
        pass

    async def crash_at_step(reached_step: str, version: int | None) -> None:
        # Whichever device arrives first crashes.
        if reached_step == step and version is not None and version >= 2:
            failpoints.install_handler(None)
            raise CrashError

    await job.submit_job(rounds=6)
    devices = job.create_devices()
    failpoints.install_handler(crash_at_step)
    try:
        async with run_devices(*devices):
            (crashed,) = await wait_until(lambda: [device for device in devices if device.task.done()])
            with pytest.raises(CrashError):
                await crashed.stop_client()
            with DiskStore(crashed.directory) as store:
                stored_job = await store.load_job()
                digests = stored_job.chain.manifests[stored_job.installed_version].blocks
                assert all([await store.verify_blob(digest) for digest in digests])
            reported_version = crashed.list_events(events.VersionInstalled)[-1].version
            assert (stored_job.installed_version > reported_version) == (step == "install.version_durable")
            crashed.start_client()
            await job.verify_completion(*devices)
    finally:
        failpoints.install_handler(None)


@pytest.mark.parametrize("signal_name", ["terminate", "kill"])
async def test_failure_case_07_restarted_client_contributes_again(job: TinyJob, signal_name: str) -> None:
    await job.submit_job(rounds=8)
    device, peer = job.create_devices()
    write_access_profile(job.directory / "device.toml", device.profile)
    command = [sys.executable, "-c", CLIENT_PROGRAM, job.directory / "device.toml", device.directory]
    peer.should_hold = lambda update: update.round == 3
    async with run_devices(peer):
        with subprocess.Popen(command) as process:
            try:
                await wait_until(lambda: peer.held_updates)
                await peer.wait_for_event(events.VersionInstalled, lambda event: event.version == 2)
            finally:
                getattr(process, signal_name)()
        peer.release_update(3)
        async with run_devices(device):
            await job.verify_completion(device, peer)
    assert device.list_events(events.JobOpened)[0].installed_version >= 0
    assert "full" not in list_download_kinds(device)
    assert device.client_id in await job.get_contributions(8)


async def test_blocking_entry_point_returns_after_the_job(job: TinyJob) -> None:
    await job.submit_job(rounds=2)
    device, peer = job.create_devices()
    write_access_profile(job.directory / "device.toml", device.profile)
    async with run_devices(peer):
        arguments = ["-c", CLIENT_PROGRAM, job.directory / "device.toml", device.directory]
        await asyncio.to_thread(subprocess.run, [sys.executable, *arguments], check=True, timeout=120)
    with DiskStore(device.directory) as store:
        assert (await store.load_job()).installed_version == 2


async def test_unplugging_interrupts_training_and_replugging_resumes(job: TinyJob) -> None:
    is_charging, step_started, step_released = threading.Event(), threading.Event(), threading.Event()

    class BlockedTrainer(TinyTrainer):
        def train_step(self) -> bool:
            step_started.set()
            step_released.wait(120)
            return super().train_step()

    await job.submit_job(rounds=3)
    device, peer = job.create_devices()
    device.trainer = BlockedTrainer()
    device.client_options["availability"] = PolledAvailability(is_charging.is_set, 0.01)
    async with run_devices(device, peer):
        await peer.wait_for_event(events.VersionInstalled)
        assert device.events == []
        is_charging.set()
        await wait_until(step_started.is_set)
        is_charging.clear()
        try:
            assert (await device.wait_for_event(events.TrainingEnded)).is_interrupted
            await device.wait_for_event(events.CheckInAnswered, lambda event: not event.reply.is_invited)
        finally:
            step_released.set()
        assert device.list_events(events.UpdateEncoded) == []
        is_charging.set()
        await job.verify_completion(device, peer)


async def test_seeded_and_continued_jobs_download_no_full_block(job: TinyJob) -> None:
    await job.submit_job(rounds=2)
    devices = job.create_devices()
    for device in devices:
        shutil.copytree(job.blobs.directory, device.directory / "blobs")
    async with run_devices(*devices):
        await job.verify_completion(*devices)
    origin, job.job_id = VersionReference(job.job_id, 2), f"{job.job_id}-continued"
    spec = JobSpec(rounds=2, clients_per_round=2, local_steps=3)
    await job.operator.submit_job(JobSubmission(job.job_id, spec, origin=origin), None)
    await job.wait_until_started()
    async with run_devices(*devices):
        await job.verify_completion(*devices)
    assert list_download_kinds(devices[0]) == ["blob", "patch", "patch"] * 2


async def test_model_is_unloaded_before_the_next_job_is_downloaded(job: TinyJob) -> None:
    await job.submit_job(rounds=1)
    devices = job.create_devices()
    async with run_devices(*devices):
        await job.verify_completion(*devices)
        history, event_count = devices[0].events, len(devices[0].events)
        devices[0].trainer.unload_model = lambda: history.append("unloaded")
        job.job_id += "-next"
        await job.submit_job(rounds=1, parameter_count=6000)
        await job.verify_completion(*devices)
    steps = (item for item in history[event_count:] if isinstance(item, str | events.DownloadEnded))
    assert next(steps) == "unloaded"


async def test_failure_case_15_example_counts_never_change_a_weight(job: TinyJob) -> None:
    class MiscountingTrainer(TinyTrainer):
        def __init__(self, claimed_count: int) -> None:
            super().__init__()
            self._claimed_count = claimed_count

        def finish_round(self) -> RoundResult:
            return RoundResult(super().finish_round().delta, self._claimed_count)

    await job.submit_job(rounds=2, clients_per_round=3, min_updates=2)
    empty, negative, huge, valid = job.create_devices(4)
    empty.trainer = TinyTrainer(example_count=0)
    negative.trainer, huge.trainer = MiscountingTrainer(-5), MiscountingTrainer(10**18)
    async with run_devices(empty):
        await empty.wait_for_event(events.CheckInAnswered, lambda event: not event.reply.is_invited)
        assert (await job.operator.get_job(job.job_id)).latest_version == 0
        valid.should_hold = lambda update: update.round == 1
        async with run_devices(negative, huge, valid):
            assert (await negative.wait_for_event(events.UpdateDiscarded)).reason == "no_examples"
            valid.release_update(1)
            await job.verify_completion(huge, valid)
    contributions = await job.get_contributions(1)
    assert contributions.keys() == {huge.client_id, valid.client_id}
    assert contributions[huge.client_id].weight == contributions[valid.client_id].weight == 1
    assert empty.list_events(events.TrainingStarted) == []
    assert np.isfinite(valid.trainer.evaluate_held_out())


@pytest.mark.usefixtures("ignore_deadlines")
async def test_client_with_one_example_shows_the_pace_and_steps_of_any_other(job: TinyJob) -> None:
    class SlowTrainer(TinyTrainer):
        step_limit = step_count = 8

        def start_round(self, block: int, seed: int) -> None:
            self.step_count = 0
            super().start_round(block, seed)

        def train_step(self) -> bool:
            self.step_count += 1
            if self.step_count > self.step_limit:
                return False
            return super().train_step()

    await job.submit_job(rounds=1, local_steps=8, privacy_epsilon=8.0)
    device, peer = job.create_devices()
    device.trainer, peer.trainer, times = SlowTrainer(100, 0.05), SlowTrainer(100, 0.05), {}
    device.trainer.step_limit = 1
    device.on_event = lambda event: times.setdefault(type(event), time.monotonic())
    async with run_devices(device, peer):
        await job.verify_completion(device, peer)
    assert times[events.UpdateEncoded] - times[events.TrainingStarted] >= 8 * 0.05
    contribution = (await job.get_contributions(1))[device.client_id]
    assert (contribution.step_count, contribution.weight) == (8, 1)


async def test_load_error_and_policy_refusal_reach_the_job_status(job: TinyJob) -> None:
    class FailingTrainer(TinyTrainer):
        def load_model(self, *arguments) -> int:
            raise ModelLoadError("no such architecture")

    await job.submit_job(rounds=2)
    failing, strict = job.create_devices()
    failing.trainer = FailingTrainer()
    strict.profile = replace(strict.profile, privacy=replace(strict.profile.privacy, min_sum_size=100))

    async def has_both_causes() -> bool:
        text = str((await job.operator.get_job(job.job_id)).client_refusals)
        return "no such architecture" in text and "minimum sum size" in text

    async with run_devices(failing, strict):
        await wait_until(has_both_causes)


async def test_learner_that_ignores_the_scheme_sends_nothing(job: TinyJob, monkeypatch) -> None:
    async def encode_unmasked_update(result, metadata) -> MemoryPayload:
        data = result.delta.tobytes()
        return MemoryPayload(data, hash_update(data).digest)

    monkeypatch.setattr(RoundOutput, "encode_update", encode_unmasked_update)
    await job.submit_job(rounds=1)
    devices = job.create_devices()
    with pytest.raises(InvalidInputError, match="not that of a"):
        async with run_devices(*devices):
            await job.verify_completion(*devices)
    assert not any(device.list_events(events.UploadStarted) for device in devices)
