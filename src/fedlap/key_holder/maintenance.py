"""The background work of the key holders' leader: the ledger's compaction, and the expiry of keys."""

import asyncio
import logging

from msgspec.structs import replace

from fedlap.key_holder.charge_runs import select_runs_to_merge
from fedlap.key_holder.store import KeyHolderStore
from fedlap.protocol.errors import FedlapError
from fedlap.replication.leadership import Leadership
from fedlap.replication.storage.pin_scope import hold_pins
from fedlap.runtime.audit_log import SERVICE_ACTOR

KEY_LIFETIME_SECONDS = 30 * 86_400.0
"""A key is deleted after this much of the key holders' uptime without a renewal."""
EXPIRY_INTERVAL_SECONDS = 600.0
COMPACTION_INTERVAL_SECONDS = 2.0
_COMPACTION_RETRY_SECONDS = 60.0

logger = logging.getLogger(__name__)


async def compact_continuously(store: KeyHolderStore, lock: asyncio.Lock, leadership: Leadership) -> None:
    """`lock` guards the writes to `store`. It is held only once a majority has the merged run."""
    ledger = store.cost_ledger
    while True:
        await asyncio.sleep(COMPACTION_INTERVAL_SECONDS)
        if not (runs := select_runs_to_merge(ledger.runs)):
            continue
        with hold_pins():
            try:
                merged_run = await ledger.write_merged_run(runs)
                await leadership.prefetch_blobs([merged_run.digest])
            except FedlapError as error:
                logger.warning("the compaction of the cost ledger failed and is retried: %s", error)
                await asyncio.sleep(_COMPACTION_RETRY_SECONDS)
                continue
            async with lock:
                root = await ledger.write_replacement(runs, merged_run)
                await store.write_state(replace(store.state, cost_ledger=root))


async def expire_continuously(store: KeyHolderStore, lock: asyncio.Lock) -> None:
    """It counts intervals and reads no clock, so neither an outage nor a clock step ages a key."""
    while True:
        await asyncio.sleep(EXPIRY_INTERVAL_SECONDS)
        async with lock:
            await add_idle_time(store, EXPIRY_INTERVAL_SECONDS)


async def add_idle_time(store: KeyHolderStore, seconds: float) -> None:
    """The first interval after a renewal is partial, so a key is deleted one interval after its lifetime."""
    expired_jobs = [job for job in store.state.jobs.values() if job.idle_seconds >= KEY_LIFETIME_SECONDS]
    await store.delete_jobs({job.envelope_key for job in expired_jobs}, SERVICE_ACTOR)
    for job in expired_jobs:
        logger.warning("deleted the key of job %s, which no cluster renews", job.name)
    jobs = {
        key: replace(job, idle_seconds=job.idle_seconds + seconds) for key, job in store.state.jobs.items()
    }
    await store.write_state(replace(store.state, jobs=jobs))
