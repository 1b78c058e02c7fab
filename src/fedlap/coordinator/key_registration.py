"""A job's registration with the key holders, from its submission to its end."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, pause_for_failure, pause_for_lost_key
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.encoding import encode_message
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
from fedlap.runtime.tasks import run_task_per_key, run_until_first_exit

RENEWAL_INTERVAL_SECONDS = 15.0

logger = logging.getLogger(__name__)


async def register_job(
    job: JobDescriptor,
    key_holders: KeyHolderClient,
    lineage_id: str = "",
    origin_entry_digests: tuple[str, ...] = (),
) -> JobDescriptor:
    """Return `job` with a registered key. That of a failed attempt is deleted at the job's end."""
    if not (fingerprint := key_holders.sample_key_fingerprint):
        raise InvalidInputError(
            "the leader's credentials.toml is from an earlier release: run `fedlap upgrade` on the directory "
            "that has authority.toml, and deploy the coordinators' directories from there"
        )
    key = await key_holders.create_key(job.job_id, lineage_id)
    masking = replace(job.get_masking(), envelope_key=key, sample_key_fingerprint=fingerprint)
    job = replace(job, masking=masking)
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
        self,
        store: StateStore,
        blobs: LocalBlobs,
        pool: AggregatorPool,
        key_holders: KeyHolderClient,
        is_loaded: Callable[[str], bool],
    ) -> None:
        """JobSupervisor reports the error of a job for which `is_loaded` is false."""
        self._is_loaded = is_loaded
        self.errors: dict[str, str] = {}
        """By running job, why the key holders do not answer for it."""
        self.lock = asyncio.Lock()
        """Held by a submission from its last check, through the creation of its key, to its commit."""
        self._store = store
        self._blobs = blobs
        self._pool = pool
        self._key_holders = key_holders

    async def run(self) -> None:
        await run_until_first_exit(
            run_task_per_key(
                lambda: self._store.state.list_running_ids(), self._watch_job, self._store.changed
            ),
            self._renew_continuously(),
        )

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

    async def _watch_job(self, job_id: str) -> None:
        """Without key holders no update is accepted, so no seal would ever report them."""
        try:
            while True:
                await asyncio.sleep(self._pool.request_timeout_seconds)
                if self._is_loaded(job_id) and (job := self._store.state.find_job(job_id)):
                    await self._check_key(job)
        finally:
            self.errors.pop(job_id, None)

    async def _check_key(self, job: JobRecord) -> None:
        timeout_seconds = self._pool.request_timeout_seconds / 4
        update_job = partial(self._store.update_running_job, job.job_id)
        try:
            released_round = await self._get_released_round(job.descriptor_digest, timeout_seconds)
        except NotFoundError:
            await update_job(pause_for_lost_key)
        except FedlapError as error:
            self.errors[job.job_id] = str(error)
            if isinstance(error, InvalidInputError) and self._key_holders.is_configured:
                # Their policy has changed since the submission.
                await update_job(partial(pause_for_failure, failure=str(error)))
            elif await self._have_key_holders_lost_data(timeout_seconds):
                await update_job(pause_for_lost_key)
        else:
            self.errors.pop(job.job_id, None)
            # Every version that was committed before the request was released before it.
            if released_round < job.latest_version:
                await update_job(pause_for_lost_key)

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
