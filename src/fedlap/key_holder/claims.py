"""Which keys a live cluster still needs. A restored copy of that cluster cannot know this itself."""

import time
from collections.abc import Collection

from fedlap.key_holder.state import KeyHolderState
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.privacy import EnvelopeKey


class KeyClaims:
    """Serves one term. It knows no earlier claims, so a key's first listing counts as one."""

    def __init__(self) -> None:
        self._claim_times: dict[EnvelopeKey, float] = {}
        self._listed_at, self._reachable_seconds = time.monotonic(), 0.0

    def list_keys(self, state: KeyHolderState, claimed_digests: Collection[str]) -> api.KeyList:
        # A long gap between two listings is an outage, during which no cluster could claim a key.
        previous_time, self._listed_at = self._listed_at, time.monotonic()
        self._reachable_seconds += min(self._listed_at - previous_time, api.CLAIM_SECONDS / 4)
        now, keys, previous_times, self._claim_times = self._reachable_seconds, [], self._claim_times, {}
        for job in state.jobs.values():
            key, digest = job.envelope_key, job.descriptor_digest
            self._claim_times[key] = now if digest in claimed_digests else previous_times.get(key, now)
            is_claimed = now - self._claim_times[key] < api.CLAIM_SECONDS
            recovery_key = job.recovery_key if digest in claimed_digests else b""
            keys.append(
                api.HeldKey(job.job_id, job.cluster_id, job.lineage_id, key, digest, is_claimed, recovery_key)
            )
        suspended_keys = (
            api.SuspendedKey(job.job_id, job.envelope_key) for job in state.suspended_jobs.values()
        )
        return api.KeyList(tuple(keys), tuple(suspended_keys))
