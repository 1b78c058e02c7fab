"""A job's registration with the key holders, from its submission to its end."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.key_expiry import KeyExpiry, is_key_free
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
from fedlap.protocol.privacy import EnvelopeKey
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.tasks import run_until_first_exit


async def register_job(
    job: JobDescriptor,
    key_holders: KeyHolderClient,
    confirm_leadership: Callable[[], Awaitable[None]],
    cluster_id: str = "",
    lineage_id: str = "",
) -> tuple[JobDescriptor, bytes]:
    """Return the masked `job` with a registered key, and its recovery key. No job may have its id yet."""

    async def delete_abandoned_key(key: EnvelopeKey) -> None:
        """Key holders know a key by its job's id, which another cluster or a restored copy can use too."""
        for held in await key_holders.list_keys({}):
            is_own = held.cluster_id == cluster_id and is_key_free(held, lineage_id)
            if held.envelope_key == key and held.descriptor_digest and not is_own:
                raise ConflictError(
                    f"the key holders have a job {job.job_id!r} of another cluster or lineage: "
                    "use another id, or have them run `key-holder end-job` if that job has ended"
                )
        await confirm_leadership()  # The key is not that of a later leader's job.
        await key_holders.suspend_jobs([key])

    while True:
        key = await key_holders.create_key(job.job_id, cluster_id, lineage_id)
        job = replace(job, masking=replace(job.get_masking(), envelope_key=key))
        try:
            return job, await key_holders.register_job(encode_message(job))
        except ConflictError:
            # Descriptors have a nonce, so an earlier attempt can no longer be committed.
            await delete_abandoned_key(key)
        except NotFoundError as error:
            raise UnavailableError(
                f"the key of job {job.job_id} was deleted during its submission"
            ) from error
        except InvalidInputError:
            await delete_abandoned_key(key)
            raise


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
        await run_until_first_exit(
            self._watch_running_jobs(), KeyExpiry(self._store, self._key_holders, self.lock).run()
        )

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
                released_round = await self._key_holders.get_released_round(
                    descriptor_digest, timeout_seconds / 4
                )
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
