"""A tiny job on a real cluster, and the checks that every client must pass."""

from pathlib import Path
from typing import Any

from fedlap.client import events
from fedlap.client.compute.schedule import has_schedule
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.job import JobDescriptor, JobSpec
from fedlap.protocol.manifest import Contribution, Manifest, decode_contributors
from fedlap.storage.blobs import BlobStore
from tests.support.clients import Device
from tests.support.cluster import LocalCluster, wait_until
from tests.support.trainer import submit_tiny_job


class TinyJob:
    def __init__(self, cluster: LocalCluster, directory: Path, job_id: str) -> None:
        self.cluster = cluster
        self.directory = directory
        self.job_id = job_id
        self.operator = OperatorClient(cluster.create_profile("operator", "test"), retry_seconds=120)
        self.blobs = BlobStore(directory / "operator", is_durable=False)

    async def submit_job(self, rounds: int, parameter_count: int = 5000, **settings: Any) -> None:
        """By default a round needs exactly two updates, so it waits for both devices of a test."""
        spec = JobSpec(rounds=rounds, **{"clients_per_round": 2, "local_steps": 3} | settings)
        self.model = await submit_tiny_job(
            self.operator, self.blobs.directory, spec, self.job_id, parameter_count=parameter_count
        )
        await self.wait_until_started()

    async def wait_until_started(self) -> None:
        """A client that checks in before the job runs would sleep for seconds."""

        async def has_started() -> bool:
            return (await self.operator.get_job(self.job_id)).reason_code not in (
                "queued",
                "running",
                "starting",
            )

        await wait_until(has_started)

    def create_devices(self, count: int = 2, prefix: str = "phone") -> list[Device]:
        names = [f"{prefix}-{index}" for index in range(count)]
        return [Device(self.cluster.create_profile("device", name), self.directory / name) for name in names]

    async def read_blob(self, digest: str) -> bytes:
        await self.operator.download_blob(digest, self.blobs)
        return self.blobs.read_blob(digest)

    async def get_manifests(self) -> list[Manifest]:
        digests = (await self.operator.get_job(self.job_id)).manifest_digests
        return [decode_message(await self.read_blob(digest), Manifest) for digest in digests]

    async def get_contributions(self, round_number: int) -> dict[str, Contribution]:
        change = (await self.get_manifests())[round_number].change
        assert change is not None
        coordinator_blobs = BlobStore(self.cluster.get_node_directory("coordinator-1") / "data" / "blobs")
        contributors = decode_contributors(coordinator_blobs.read_blob(change.contributors))
        assert len({item.client_id for item in contributors.contributions}) == len(contributors.contributions)
        return {item.client_id: item for item in contributors.contributions}

    async def verify_completion(self, *devices: Device) -> None:
        """Wait for the job's end. Every device must have seen a gapless chain, and hold the final model."""
        for device in devices:
            await device.wait_for_event(events.JobCompleted, lambda event: event.job_id == self.job_id)
        manifests = await self.get_manifests()
        descriptor = decode_message(await self.read_blob(manifests[0].parent), JobDescriptor)
        for device in devices:
            if has_schedule(descriptor):  # The event has a fixed time, and a delayed thread writes after it.
                await wait_until(lambda item=device: item.get_trainer_checksums() == manifests[-1].blocks, 5)
            else:
                assert device.completion_checksums[self.job_id] == manifests[-1].blocks
            assert device.get_trainer_checksums() == manifests[-1].blocks
            opening_indexes = [i for i, e in enumerate(device.events) if isinstance(e, events.JobOpened)]
            version = -1
            for event in device.events[opening_indexes[-1] :]:
                if isinstance(event, events.JobOpened):
                    version = event.manifest_version
                elif isinstance(event, events.ManifestVerified):
                    version += 1
                    assert event.manifest == manifests[version]
                elif isinstance(event, events.BlockCorrected):
                    assert event.checksum == manifests[event.version].blocks[event.block]
                elif isinstance(event, events.TrainingStarted):
                    expected_checksums = manifests[event.base_version].blocks
                    assert event.block_checksums[event.block] == expected_checksums[event.block]
                    assert len(set(event.block_checksums) - set(expected_checksums) - {None}) == 0
                    assert event.block_checksums.count(None) <= 1
            assert version == len(manifests) - 1
