"""Has the key holders delete the keys of this cluster's jobs that have ended, or that it no longer has.

A restored cluster may be a copy beside the original. So it only suspends a key of another lineage, once no
leader has claimed that job for CLAIM_SECONDS. A cluster on old copies of its disks keeps its lineage, so
the same holds for the key of a job that it has never had.
"""

import asyncio
import functools
import logging
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fedlap.coordinator.state.service_state import ServiceState
from fedlap.coordinator.state.store import StateStore
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.errors import FedlapError
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.runtime.retry import Backoff

_CLAIMS_PER_PERIOD = 20

logger = logging.getLogger(__name__)


def is_key_free(key: api.HeldKey, lineage_id: str) -> bool:
    """Return whether no other copy of the cluster of `key` still needs it."""
    return key.lineage_id == lineage_id or not key.is_claimed


class KeyExpiry:
    def __init__(
        self, store: StateStore, key_holders: KeyHolderClient, submission_lock: asyncio.Lock
    ) -> None:
        self._store = store
        self._key_holders = key_holders
        self._submission_lock = submission_lock

    async def run(self) -> None:
        """Act after each submission and each end of a job, and at regular intervals."""
        changed, interval_seconds = self._store.changed, api.CLAIM_SECONDS / _CLAIMS_PER_PERIOD
        backoff = Backoff(1.0, api.CLAIM_SECONDS / 4)
        await changed.wait_until(self._may_have_keys)
        while True:
            jobs = self._describe_jobs()
            try:
                has_keys = await self._delete_unused_keys()
            except FedlapError as error:
                logger.warning("the key holders were not told which jobs have ended: %s", error)
                await backoff.sleep()
            else:
                backoff.reset()
                await changed.wait_until(
                    functools.partial(self._have_jobs_changed, jobs),
                    interval_seconds if has_keys else api.CLAIM_SECONDS / 4,
                )

    def _may_have_keys(self) -> bool:
        """A restore leaves an audit entry even if the backup has no job."""
        state = self._store.state
        return bool(self._key_holders.is_configured and state.cluster_id and (state.jobs or state.audit_log))

    def _describe_jobs(self) -> list[tuple[str, bool]]:
        """Return a value that changes with every submission and every end of a job."""
        return [(job.descriptor_digest, job.has_ended) for job in self._store.state.jobs]

    def _have_jobs_changed(self, description: list[tuple[str, bool]]) -> bool:
        return self._describe_jobs() != description

    async def _delete_unused_keys(self) -> bool:
        """Claim the jobs that have not ended. Return whether the key holders had any key of this cluster."""
        state, lineage_id = self._store.state, self._store.lineage_id
        digests = {job.descriptor_digest for job in state.jobs}
        claims = {job.descriptor_digest: job.recovery_key for job in state.jobs if not job.has_ended}
        lineage_ids = {job.descriptor_digest: job.key_lineage_id for job in state.jobs}
        # A key without a descriptor has opened no envelope, and a submission may be about to use it.
        keys = [
            replace(key, lineage_id=key.lineage_id or lineage_ids.get(key.descriptor_digest, ""))
            for key in await self._key_holders.list_keys(claims)
            if key.descriptor_digest
            and (key.cluster_id == state.cluster_id or key.descriptor_digest in digests)
        ]
        if any(key.recovery_key and not claims[key.descriptor_digest or ""] for key in keys):
            await self._store.update_state(lambda state: _record_first_claims(state, keys, lineage_id))
        free_keys = [key for key in keys if is_key_free(key, lineage_id)]
        ended_digests = digests - claims.keys()
        await self._delete_keys([key for key in free_keys if key.descriptor_digest in ended_digests])
        # A listed key may be that of a submission in progress, here or under a later leader.
        if self._select_orphaned_keys(free_keys) and not self._submission_lock.locked():
            async with self._submission_lock:
                await self._store.confirm_state()
                orphaned_keys = self._select_orphaned_keys(free_keys)
            await self._delete_keys(orphaned_keys)
        return bool(keys)

    async def _delete_keys(self, keys: Sequence[api.HeldKey]) -> None:
        """Only the history that submitted a job knows that it has ended. Any other suspends its key."""
        lineage_id, ended_job_ids = self._store.lineage_id, self._store.state.ended_job_ids
        ended_keys = [key for key in keys if key.lineage_id == lineage_id and key.job_id in ended_job_ids]
        if ended_keys:
            await self._key_holders.end_jobs(key.envelope_key for key in ended_keys)
        if other_keys := [key.envelope_key for key in keys if key not in ended_keys]:
            await self._key_holders.suspend_jobs(other_keys)

    def _select_orphaned_keys(self, keys: Iterable[api.HeldKey]) -> list[api.HeldKey]:
        """Return those whose jobs a restore, an expiry or a failed submission has removed."""
        state = self._store.state
        digests = {job.descriptor_digest for job in state.jobs}
        return [
            key
            for key in keys
            if key.descriptor_digest not in digests
            and (not key.is_claimed or key.job_id in state.ended_job_ids)
        ]


def _record_first_claims(state: ServiceState, keys: Iterable[api.HeldKey], lineage_id: str) -> ServiceState:
    """A job from before release 0.4.0 has no recovery_key, and its key has no lineage_id.

    A restore cancels every job, so a restored lineage never makes a first claim.
    """
    recovery_keys = {key.descriptor_digest: key.recovery_key for key in keys}
    for job in state.jobs:
        if not (job.has_ended or job.recovery_key) and (key := recovery_keys.get(job.descriptor_digest)):
            state = state.replace_job(replace(job, recovery_key=key, key_lineage_id=lineage_id))
    return state
