"""A job's registration with the key holders, from its submission to its end."""

import asyncio
import logging
from functools import partial

from msgspec.structs import replace

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, pause_for_failure, pause_for_lost_key
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import (
    ConflictError,
    FedlapError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from fedlap.protocol.job import JobDescriptor
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.retry import Backoff
from fedlap.runtime.tasks import run_until_first_exit

RENEWAL_INTERVAL_SECONDS = 15.0

logger = logging.getLogger(__name__)


async def register_job(
    job: JobDescriptor,
    key_holders: KeyHolderClient,
    lineage_id: str = "",
    origin_entry_digests: tuple[str, ...] = (),
) -> JobDescriptor:
    """Return the masked `job` with a registered key. That of a failed attempt is deleted at the job's end."""
    key = await key_holders.create_key(job.job_id, lineage_id)
    job = replace(job, masking=replace(job.get_masking(), envelope_key=key))
    try:
        await key_holders.register_job(encode_message(job), origin_entry_digests)
    except (ConflictError, NotFoundError) as error:
        raise UnavailableError(
            f"the key of job {job.job_id} changed during its submission: {error}"
        ) from error
    return job


class RegistrationKeeper:
    """Keeps the leader's jobs and the key holders' keys in step."""

    def __init__(
        self, store: StateStore, blobs: LocalBlobs, pool: AggregatorPool, key_holders: KeyHolderClient
    ) -> None:
        self.error: str | None = None
        """Why the key holders do not answer for the running job."""
        self.lock = asyncio.Lock()
        """Held by a submission from its last check, through the creation of its key, to its commit."""
        self._store = store
        self._blobs = blobs
        self._pool = pool
        self._key_holders = key_holders

    async def run(self) -> None:
        await run_until_first_exit(self._watch_running_jobs(), self._renew_continuously())

    async def _renew_continuously(self) -> None:
        """Act at each end of a job, and at regular intervals."""
        store, backoff = self._store, Backoff(1.0, RENEWAL_INTERVAL_SECONDS)
        await store.changed.wait_until(lambda: self._key_holders.is_configured and store.state.jobs)

        def has_job_ended() -> bool:
            return len(store.state.ended_job_ids) > ended_count

        while True:
            ended_count = len(store.state.ended_job_ids)
            try:
                await self._renew_keys()
            except FedlapError as error:
                logger.warning("the key holders were not told which jobs still run: %s", error)
                await backoff.sleep()
            else:
                backoff.reset()
                await store.changed.wait_until(has_job_ended, RENEWAL_INTERVAL_SECONDS)

    async def _renew_keys(self) -> None:
        """Renew the keys of the jobs that have not ended, and delete those of the others.

        A restored cluster may be a copy beside the original, so only a key's own lineage deletes it.
        """
        state = self._store.state
        keys = await self._key_holders.renew_keys(
            job.descriptor_digest for job in state.jobs if not job.has_ended
        )
        own_keys = [key for key in keys if key.lineage_id == self._store.lineage_id]
        if ended_keys := [key.envelope_key for key in own_keys if key.job_id in state.ended_job_ids]:
            await self._key_holders.end_jobs(ended_keys)

    async def _watch_running_jobs(self) -> None:
        while True:
            await self._store.changed.wait_until(self._get_running_job)
            if (job := self._get_running_job()) is not None:
                await self._watch_job(job.job_id, job.descriptor_digest)

    async def _watch_job(self, job_id: str, descriptor_digest: str) -> None:
        """Without key holders no update is accepted, so no seal would ever report them."""

        def has_stopped() -> bool:
            return (job := self._get_running_job()) is None or job.job_id != job_id

        try:
            descriptor = await self._load_descriptor(descriptor_digest)
        except FedlapError:
            # JobSupervisor reports the error as that of the job.
            await self._store.changed.wait_until(has_stopped, self._pool.timeout_seconds)
            return
        while not await self._store.changed.wait_until(
            has_stopped, self._pool.request_timeout_seconds if descriptor.masking else None
        ):
            # Every version that is committed before the request was released before it.
            version, timeout_seconds = (
                self._store.state.get_job(job_id).latest_version,
                self._pool.request_timeout_seconds,
            )
            try:
                released_round = await self._get_released_round(descriptor_digest, timeout_seconds / 4)
            except NotFoundError:
                await self._store.update_job(job_id, pause_for_lost_key)
            except FedlapError as error:
                self.error = str(error)
                if isinstance(error, InvalidInputError) and self._key_holders.is_configured:
                    # Their policy has changed since the submission.
                    await self._store.update_job(job_id, partial(pause_for_failure, failure=self.error))
                elif await self._have_key_holders_lost_data(timeout_seconds / 4):
                    await self._store.update_job(job_id, pause_for_lost_key)
            else:
                self.error = None
                if released_round < version:
                    await self._store.update_job(job_id, pause_for_lost_key)
        self.error = None

    async def _get_released_round(self, descriptor_digest: str, timeout_seconds: float) -> int:
        try:
            return await self._key_holders.get_released_round(descriptor_digest, timeout_seconds)
        except NotFoundError:
            # The key holders may have the key, and have lost only their copy of the descriptor.
            await self._key_holders.register_job(await self._blobs.read_blob(descriptor_digest))
        return await self._key_holders.get_released_round(descriptor_digest, timeout_seconds)

    async def _have_key_holders_lost_data(self, timeout_seconds: float) -> bool:
        """A conflict with another lineage halts only one of them."""
        reports = await self._key_holders.get_reports(timeout_seconds)
        return any(
            item.replica and item.replica.conflict_reason in ("minority", "lost_record") for item in reports
        )

    def _get_running_job(self) -> JobRecord | None:
        job = self._store.state.get_current_job()
        return job if job is not None and job.phase == "running" else None

    async def _load_descriptor(self, digest: str) -> JobDescriptor:
        return decode_message(await self._blobs.read_blob(digest), JobDescriptor)
