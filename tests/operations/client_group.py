"""Real clients that train on a LocalCluster while a test operates it."""

import contextlib
from collections.abc import AsyncIterator

from fedlap.protocol.operator_messages import JobStatus
from tests.support.clients import Device, run_devices
from tests.support.cluster import LocalCluster, wait_until


class ClientGroup:
    def __init__(self, cluster: LocalCluster, client_count: int, step_seconds: float) -> None:
        self._cluster = cluster
        self.devices = [
            Device(
                cluster.create_profile("device", f"phone-{index}"), cluster.directory / "clients" / str(index)
            )
            for index in range(client_count)
        ]
        for device in self.devices:
            device.trainer.step_seconds = step_seconds

    async def restart_clients(self) -> None:
        """Restart with new profiles. This also skips the delay before an idle client checks in again."""
        for device in self.devices:
            await device.stop_client()
            device.profile = self._cluster.create_profile("device", device.client_id)
            device.start_client()

    def list_events(self, event_type: type) -> list:
        return [event for device in self.devices for event in device.list_events(event_type)]

    async def wait_for_version(self, job_id: str, version: int) -> JobStatus:
        """Return the job's status once it has `version`. Raise the error of a client that failed."""

        async def get_status() -> JobStatus | None:
            for device in self.devices:
                if device.task.done():
                    device.task.result()
            status = await self._cluster.operator.get_job(job_id)
            return status if status.latest_version >= version else None

        return await wait_until(get_status)

    async def wait_for_progress(self, job_id: str) -> JobStatus:
        """Wait for the commit of a round that is not open yet."""
        status = await self._cluster.operator.get_job(job_id)
        return await self.wait_for_version(job_id, status.latest_version + 3)


@contextlib.asynccontextmanager
async def run_clients(
    cluster: LocalCluster, client_count: int, step_seconds: float = 0.02
) -> AsyncIterator[ClientGroup]:
    group = ClientGroup(cluster, client_count, step_seconds)
    async with run_devices(*group.devices):
        yield group
