"""A job's registration with the key holders, from its submission to its end."""

import asyncio
import contextlib
import logging

from fedlap.aggregation.budget import Origin
from fedlap.aggregation.planning import add_masking
from fedlap.aggregation.policy import find_policy_violation
from fedlap.coordinator.aggregators.pool import AggregatorPool
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, pause_for_lost_key
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import FedlapError, InvalidInputError, NotFoundError, UnavailableError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.key_holder_messages import RoundReference
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.retry import Backoff
from fedlap.runtime.tasks import run_until_first_exit

_ADVISORY_TIMEOUT_SECONDS = 0.2

logger = logging.getLogger(__name__)


async def register_job(
    job: JobDescriptor, key_holders: KeyHolderClient, origin: Origin | None
) -> JobDescriptor:
    """Return `job` with its masking parameters. Raise InvalidInputError if the policy forbids it."""
    if job.spec.secure_aggregation:
        reply, key = await key_holders.get_policy(), await key_holders.create_key(job.job_id)
        job = await asyncio.to_thread(
            add_masking, job, reply.policy, key, reply.enrolled_count, origin, reply.operator_holds_keys
        )
        await key_holders.register_job(encode_message(job))
    elif key_holders.is_configured:
        # Clients enforce the policy themselves, so a plain job need not wait for unreachable key holders.
        with contextlib.suppress(UnavailableError):
            policy = (await key_holders.get_policy(_ADVISORY_TIMEOUT_SECONDS)).policy
            if violation := find_policy_violation(job, policy, ()):
                raise InvalidInputError(
                    f"{violation}: remove that setting, or use a cluster made with --allow-plain-updates"
                )
    return job


class RegistrationKeeper:
    """Keeps the leader's jobs and the key holders' keys in step."""

    def __init__(
        self, store: StateStore, blobs: LocalBlobs, pool: AggregatorPool, key_holders: KeyHolderClient
    ) -> None:
        self.error: str | None = None
        """Why the key holders do not answer for the running job."""
        self._store = store
        self._blobs = blobs
        self._pool = pool
        self._key_holders = key_holders

    async def run(self) -> None:
        await run_until_first_exit(self._watch_running_jobs(), self._end_jobs())

    async def _watch_running_jobs(self) -> None:
        while True:
            await self._store.changed.wait_until(self._get_running_job)
            if (job := self._get_running_job()) is not None:
                await self._watch_job(job.job_id, job.descriptor_digest)

    async def _watch_job(self, job_id: str, descriptor_digest: str) -> None:
        """Without key holders no update is accepted, so no seal would ever report them."""

        def has_stopped() -> bool:
            return (job := self._get_running_job()) is None or job.job_id != job_id

        descriptor = await self._load_descriptor(descriptor_digest)
        # No round has this number, so the answer is short.
        reference = RoundReference(descriptor_digest, descriptor.spec.rounds + 1)
        while not await self._store.changed.wait_until(
            has_stopped, self._pool.timeout_seconds if descriptor.masking else None
        ):
            try:
                await self._key_holders.get_recorded_release(reference, self._pool.timeout_seconds / 4)
            except NotFoundError:
                await self._store.update_job(job_id, pause_for_lost_key)
            except FedlapError as error:
                self.error = str(error)
            else:
                self.error = None
        self.error = None

    async def _end_jobs(self) -> None:
        """Have the key of each job that ends deleted. Every leader repeats that for the retained jobs."""
        reported_digests: set[str] = set()
        backoff = Backoff(1.0, 60.0)

        def list_unreported_digests() -> set[str]:
            return {
                job.descriptor_digest for job in self._store.state.jobs if job.has_ended
            } - reported_digests

        while True:
            await self._store.changed.wait_until(list_unreported_digests)
            digests = list_unreported_digests()
            try:
                jobs = [await self._load_descriptor(digest) for digest in digests]
                if envelope_keys := [job.masking.envelope_key for job in jobs if job.masking]:
                    await self._key_holders.end_jobs(envelope_keys)
            except FedlapError as error:
                logger.warning("the key holders were not told that a job has ended: %s", error)
                await backoff.sleep()
            else:
                reported_digests |= digests

    def _get_running_job(self) -> JobRecord | None:
        job = self._store.state.get_current_job()
        return job if job is not None and job.phase == "running" else None

    async def _load_descriptor(self, digest: str) -> JobDescriptor:
        return decode_message(await self._blobs.read_blob(digest), JobDescriptor)
