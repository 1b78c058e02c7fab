"""The leader's access to the replicated state."""

import asyncio
import logging
import time
from collections.abc import Callable, Collection

import msgspec
from msgspec.structs import replace

from fedlap.coordinator.state.audit_log import SERVICE_ACTOR, record_changes
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol.accountability import Actor
from fedlap.protocol.device_messages import RecordPosition
from fedlap.replication.service import Leadership
from fedlap.runtime.signals import ChangeSignal

logger = logging.getLogger(__name__)


class StateStore:
    """Serialises transitions. `state` only ever holds what is durable on a majority."""

    def __init__(self, leadership: Leadership, blobs: LocalBlobs, state: ServiceState) -> None:
        """`state` is the decoded `leadership.payload`."""
        self._leadership = leadership
        self._blobs = blobs
        self._lock = asyncio.Lock()
        self.epoch = leadership.epoch
        self.lineage_id = leadership.lineage.id
        self.state = state
        self._sequence = 1
        self.changed = ChangeSignal()

    @property
    def position(self) -> RecordPosition:
        return RecordPosition(self.epoch, self._sequence, self.state.cluster_id, self.lineage_id)

    def set_leader_timeout(self, timeout_seconds: float) -> None:
        self._leadership.timeout_seconds = timeout_seconds

    async def confirm_state(self) -> None:
        """Raise LeadershipLostError unless a majority confirms that no later leader has changed the state."""
        await self._leadership.confirm()

    async def prefetch_blobs(self, digests: Collection[str]) -> None:
        """Replicate large blobs ahead of their transition, which would delay every other one."""
        await self._leadership.prefetch_blobs(digests)

    async def update_state(
        self, transition: Callable[[ServiceState], ServiceState], actor: Actor = SERVICE_ACTOR
    ) -> None:
        # A cancelled caller must not leave `state` behind a record that the replicas accepted.
        task = asyncio.create_task(self._apply_transition(transition, actor))
        # Without a caller, a failure is the end of the epoch, which the leadership logs.
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        await asyncio.shield(task)

    async def update_job(
        self, job_id: str, transition: Callable[[JobRecord], JobRecord], actor: Actor = SERVICE_ACTOR
    ) -> None:
        await self.update_state(lambda state: state.replace_job(transition(state.get_job(job_id))), actor)

    async def _apply_transition(
        self, transition: Callable[[ServiceState], ServiceState], actor: Actor
    ) -> None:
        async with self._lock:
            state = replace(transition(self.state), unlogged_entry_count=0)
            if state == self.state:
                return
            state = record_changes(self.state, state, actor, time.time())
            encoded = self._blobs.codec.encode_state(state, self._blobs.is_live)
            await asyncio.gather(*map(self._blobs.write_blob, encoded.new_indexes))
            await self._leadership.write(encoded.payload, encoded.blobs, encoded.indexes)
            for entry in state.audit_log[len(self.state.audit_log) - self.state.unlogged_entry_count :]:
                logger.info("audit", extra=msgspec.to_builtins(entry))
            old_job, job = self.state.get_current_job(), state.get_current_job()
            if old_job and job and job.latest_version > old_job.latest_version:
                self._leadership.record_progress()
            self.state = state
            self._sequence += 1
            self.changed.notify()
