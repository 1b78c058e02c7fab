"""The leader's access to the replicated state."""

import asyncio
import contextvars
import logging
import time
from collections.abc import Callable, Collection
from typing import NamedTuple, cast

from msgspec.structs import replace

from fedlap.coordinator.clock import get_time
from fedlap.coordinator.state.audit_log import record_changes
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, ServiceState, start_queued_jobs
from fedlap.failpoints import current_round
from fedlap.protocol.accountability import Actor
from fedlap.protocol.device_messages import RecordPosition
from fedlap.replication.service import Leadership
from fedlap.runtime.audit_log import SERVICE_ACTOR, log_latest_entries
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.generations import list_token_keys
from fedlap.security.roles import USER_ROLES, Role
from fedlap.security.tokens import Identity, RejectedTokenError

# Fewer bytes cross 1 Gbit/s within the two round trips between sites that their prefetch would add.
_MIN_PREFETCH_BYTES = 32 * 2**20

logger = logging.getLogger(__name__)


class _Update(NamedTuple):
    transition: Callable[[ServiceState], ServiceState]
    actor: Actor
    context: contextvars.Context
    outcome: asyncio.Future[None]


def _log_latest_entries(state: ServiceState) -> None:
    log_latest_entries(logger, state.audit_log, state.revocations, state.unlogged_entry_count)


class StateStore:
    """Serialises transitions. `state` only ever holds what is durable on a majority.

    The transitions that arrive during a write share the next one, so none waits longer for more jobs.
    A queued job starts in the same record as the transition that permits it.
    """

    def __init__(
        self,
        leadership: Leadership,
        blobs: LocalBlobs,
        state: ServiceState,
        is_revoked: Callable[[Identity], bool] = lambda identity: False,
    ) -> None:
        """`state` is the decoded `leadership.payload`. `is_revoked` knows the published revocations."""
        self._is_revoked = is_revoked
        self._latest_revocations: set[str] = set()
        """The owner of the list publishes each addition before it commits the next."""
        self._leadership = leadership
        self._blobs = blobs
        self._updates: list[_Update] = []
        self._writer: asyncio.Task[None] | None = None
        self.epoch = leadership.epoch
        self.lineage_id = leadership.lineage.id
        self.state = state
        self._sequence = 1
        self.changed = ChangeSignal()
        _log_latest_entries(state)  # Their writer may have lost its leadership before it logged them.

    @property
    def position(self) -> RecordPosition:
        return RecordPosition(self.epoch, self._sequence, self.state.cluster_id, self.lineage_id)

    async def confirm_state(self) -> None:
        """Raise LeadershipLostError unless a majority confirms that no later leader has changed the state."""
        await self._leadership.confirm()

    async def prefetch_blobs(self, digests: Collection[str]) -> None:
        """Replicate large blobs ahead of their transition, which would delay every other one."""
        await self._leadership.prefetch_blobs(digests)

    async def prefetch_round_blobs(self, digests: Collection[str]) -> None:
        """Prefetch the blobs of a round's transition, if they are large and another job could wait for it."""
        if len(self.state.list_running_ids()) > 1:
            paths = map(self._blobs.store.get_path, digests)
            if await asyncio.to_thread(sum, (path.stat().st_size for path in paths)) >= _MIN_PREFETCH_BYTES:
                await self.prefetch_blobs(digests)

    async def update_state(
        self, transition: Callable[[ServiceState], ServiceState], actor: Actor = SERVICE_ACTOR
    ) -> None:
        outcome = asyncio.get_running_loop().create_future()
        # Without a caller, a failure is the end of the epoch, which the leadership logs.
        outcome.add_done_callback(lambda _: outcome.exception())
        self._updates.append(_Update(transition, actor, contextvars.copy_context(), outcome))
        self._start_writer()
        # A cancelled caller must not leave `state` behind a record that the replicas accepted.
        await asyncio.shield(outcome)

    async def update_job(
        self, job_id: str, transition: Callable[[JobRecord], JobRecord], actor: Actor = SERVICE_ACTOR
    ) -> None:
        await self.update_state(lambda state: state.replace_job(transition(state.get_job(job_id))), actor)

    async def update_running_job(self, job_id: str, transition: Callable[[JobRecord], JobRecord]) -> None:
        """Change nothing if the job has stopped or expired meanwhile."""

        def apply_transition(state: ServiceState) -> ServiceState:
            is_running = job_id in state.list_running_ids()
            return state.replace_job(transition(state.get_job(job_id))) if is_running else state

        await self.update_state(apply_transition)

    def _start_writer(self) -> None:
        if self._updates and self._writer is None:
            updates, self._updates = self._updates, []
            # The steps of the write are those of the first version that it commits.
            context = min(
                (item.context for item in updates), key=lambda item: item.get(current_round) is None
            )
            self._writer = asyncio.create_task(self._apply_updates(updates), context=context)

    async def _apply_updates(self, updates: list[_Update]) -> None:
        """A refusal is reported after the write too, because it may follow from an earlier transition."""
        state, errors = self.state, dict[int, Exception]()
        for index, update in enumerate(updates):
            try:
                self._refuse_revoked(update.actor)
                new_state = start_queued_jobs(update.transition(state), get_time())
                if entries := new_state.revocations[len(state.revocations) :]:
                    self._latest_revocations = set(entries)
                state = record_changes(state, new_state, update.actor, time.time())
            except Exception as error:
                errors[index] = error
        try:
            if state != self.state:
                added_count = len(state.audit_log) - len(self.state.audit_log)
                await self._write_state(replace(state, unlogged_entry_count=added_count))
        except Exception as error:
            errors = dict.fromkeys(range(len(updates)), error)
        for index, update in enumerate(updates):
            if index in errors:
                update.outcome.set_exception(errors[index])
            else:
                update.outcome.set_result(None)
        self._writer = None
        self._start_writer()

    def _refuse_revoked(self, actor: Actor) -> None:
        if actor.role in USER_ROLES:
            identity = Identity(cast("Role", actor.role), actor.subject, actor.token_id)
            keys = list_token_keys(actor.subject, actor.token_id, is_device=False)
            if self._is_revoked(identity) or self._latest_revocations.intersection(keys):
                raise RejectedTokenError(identity, "revoked")

    async def _write_state(self, state: ServiceState) -> None:
        encoded = self._blobs.codec.encode_state(state, self._blobs.is_live)
        await asyncio.gather(*map(self._blobs.write_blob, encoded.new_indexes))
        await self._leadership.write(encoded.payload, encoded.blobs, encoded.indexes)
        _log_latest_entries(state)
        versions = {job.job_id: job.latest_version for job in self.state.jobs if job.is_started}
        if any(job.latest_version > versions[job.job_id] for job in state.jobs if job.job_id in versions):
            self._leadership.record_progress()
        self.state = state
        self._sequence += 1
        self.changed.notify()
