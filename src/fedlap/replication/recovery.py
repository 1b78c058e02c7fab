"""Catching up: the recovery at every start, the copy of a readmission, and the backfill of lost blobs."""

import asyncio
import logging
from collections import Counter
from collections.abc import Collection, Coroutine

from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import UnavailableError
from fedlap.replication.environment import Membership
from fedlap.replication.exclusion import count_spare_members, do_members_agree, select_sufficient_replies
from fedlap.replication.lineage import (
    Choice,
    Conflict,
    choose_record,
    contains_record,
    is_member,
    lacks_commit,
    reuses_epoch,
)
from fedlap.replication.messages import EMPTY_RECORD, Query, Record, ReplicaState
from fedlap.replication.quorum import Broadcaster, Replies, try_request
from fedlap.replication.replica import Replica
from fedlap.replication.storage.blob_leases import LEASE_SECONDS
from fedlap.runtime.tasks import run_until_first_exit

RETRY_SECONDS = 0.5
_FOUNDING_POLL_SECONDS = 0.1
_RENEWAL_SECONDS = LEASE_SECONDS / 5
READMISSION_TIMEOUT_SECONDS = 10.0
"""For this long a readmitted replica waits until an Accept has replaced the record that excludes it."""
UNUSED_PROMISE = 1
"""Releases before 0.4.0 promised this epoch at their first start, before any record existed."""

logger = logging.getLogger(__name__)


def is_recovery_quorum(membership: Membership, replies: Replies) -> bool:
    """An old disk looks like a current one, so the replica's own disk never counts."""
    lineage_counts = Counter(reply.lineage_id for reply in replies.values() if reply.is_recovered)
    recovered_count = max(lineage_counts.values(), default=0)
    return recovered_count >= membership.majority_count or len(replies) == len(membership.peer_ids)


def _can_recover(replica: Replica, replies: Replies) -> bool:
    return (
        is_recovery_quorum(replica.membership, replies)
        or do_members_agree(replica.membership, replica.record, replies)
        or bool(_select_sufficient_replies(replica, replies))
    )


def _select_sufficient_replies(replica: Replica, replies: Replies) -> Replies:
    """Return replies that together stand for a majority, or none."""
    return select_sufficient_replies(replica.membership, replica.record, replies)


def _choose_record(replica: Replica, replies: Replies) -> Choice | Conflict:
    membership, holder_count = replica.membership, replica.membership.majority_count
    if sufficient_replies := _select_sufficient_replies(replica, replies):
        replies = sufficient_replies
        holder_count = 1 + count_spare_members(membership, next(iter(replies.values())).exclusion)
    states: dict[str, Replica | ReplicaState] = {membership.own_id: replica, **replies}
    records = {node_id: state.record for node_id, state in states.items()}
    lost = {node_id: state for node_id, state in sorted(states.items()) if state.record == EMPTY_RECORD}
    salvaged = {node_id: state.salvaged_record for node_id, state in lost.items()}
    # Only a quorum of all replicas founds a lineage, so each of them derives the same random id.
    new_id = compute_digest(" ".join(sorted(state.start_id for state in states.values())).encode())[:16]
    choice = choose_record(records, salvaged, membership.own_id, holder_count, new_id)
    if isinstance(choice, Choice) and lacks_commit(choice.record, replica.protected_commit):
        is_same_lineage = choice.record.lineage.id == replica.protected_commit.lineage.id
        return Conflict((membership.own_id,), "other_branch" if is_same_lineage else "other_lineage")
    if sum(reuses_epoch(replica.record, record) for record in records.values()) >= holder_count:
        return Conflict((membership.own_id,), "other_branch")
    is_empty_start = isinstance(choice, Choice) and not (choice.member_ids or choice.record.payload)
    # An empty cluster would delete the blobs of disks that have lost only their record.
    used_ids = tuple(node_id for node_id, state in lost.items() if state.promised_epoch > UNUSED_PROMISE)
    if is_empty_start and used_ids:
        return Conflict(used_ids, "lost_record")
    # No new lineage, empty or restored, is known to include the data of a disk that cannot be read.
    damaged_ids = tuple(
        key for key, state in lost.items() if state.has_damaged_state and not salvaged[key].payload
    )
    if isinstance(choice, Choice) and not choice.member_ids and damaged_ids:
        return Conflict(damaged_ids, "lost_record")
    if isinstance(choice, Choice) and replica.may_hold_other_history(choice.record):
        return Conflict((membership.own_id,), "unreadable_record")
    return choice


async def recover_replica(replica: Replica, broadcaster: Broadcaster) -> None:
    """Copy the highest promise and record of the lineage that a recovery quorum continues, with its blobs."""
    needs_lease = False
    while not replica.is_recovered:
        replies = await broadcaster.collect_replies(
            Query(includes_record=True, starts_lease=needs_lease),
            lambda replies: _can_recover(replica, replies),
            needs_confirmation=True,
        )
        choice = _choose_record(replica, replies)
        if isinstance(choice, Conflict):
            if choice != replica.conflict:
                logger.error(
                    "the data of %s halts recovery (restore_conflict, %s); `status` shows the fix",
                    " and ".join(choice.holder_ids),
                    choice.reason,
                )
            replica.conflict = choice
            await asyncio.sleep(RETRY_SECONDS)
            await replica.reload_damaged_state()
            continue
        replica.conflict, record = None, choice.record
        if not is_member(replica.record, record.lineage) and not contains_record(record, replica.record):
            logger.warning(
                "the restored backup is dropped, because a majority holds lineage %s", record.lineage.id
            )
        promises = [reply.promised_epoch for key, reply in replies.items() if key in choice.member_ids]
        replica.recovery_record = record
        try:
            copy = _store_choice(replica, choice, max(promises, default=0))
            await (run_until_first_exit(copy, *_renew_leases(replica, record)) if needs_lease else copy)
        except (UnavailableError, OSError) as error:
            logger.warning("recovery of record %s failed and is retried: %s", record.position, error)
            needs_lease = True  # Only now, so that an ordinary start postpones no deletion.
            await asyncio.sleep(RETRY_SECONDS)
            continue
        if not choice.member_ids and replica.membership.peer_ids:
            # A replica that restarts meanwhile founds another lineage, so this one needs a majority first.
            await asyncio.sleep(_FOUNDING_POLL_SECONDS)
        else:
            replica.finish_recovery()
            logger.info(
                "recovered record %s of lineage %s, promised_epoch %d",
                record.position,
                record.lineage.id,
                replica.promised_epoch,
            )


async def _store_choice(replica: Replica, choice: Choice, promised_epoch: int) -> None:
    await replica.store_promise(promised_epoch)
    await replica.store_record(choice.record, choice.holder_id, is_recovery=True)


def _renew_leases(replica: Replica, record: Record) -> list[Coroutine[None, None, None]]:
    """Return one endless coroutine per peer, so that a silent peer delays no other's renewal."""

    async def renew_lease(peer_id: str) -> None:
        while True:
            await asyncio.sleep(_RENEWAL_SECONDS)
            await try_request(replica.network, peer_id, Query(leased_position=record.position))

    return [renew_lease(peer_id) for peer_id in replica.membership.peer_ids]


async def copy_readmission(replica: Replica) -> None:
    """Replace a record that excludes this replica, if each Accept loses a blob to a later commit."""

    def is_excluded() -> bool:
        return replica.membership.own_id in replica.record.exclusion.node_ids

    previous_epoch = None
    while True:
        await replica.changes.wait_until(is_excluded)
        await asyncio.sleep(READMISSION_TIMEOUT_SECONDS)
        is_readmitted = replica.is_recovered and replica.nonvoter_epoch is None
        epoch = replica.leader_epoch if is_excluded() and is_readmitted else None
        if epoch is not None and epoch == previous_epoch:
            await _copy_leader_record(replica, epoch)
        previous_epoch = epoch


async def _copy_leader_record(replica: Replica, epoch: int) -> None:
    """This has the effect of a delayed Accept, because a leader stores a record before it sends it."""
    if (leader_id := replica.membership.get_epoch_owner(epoch)) == replica.membership.own_id:
        return
    reply = await try_request(replica.network, leader_id, Query(includes_record=True, starts_lease=True))
    if reply is None or reply.record.epoch != epoch or not replica.is_recovered:
        return

    async def wait_for_later_epoch() -> None:
        while replica.promised_epoch <= epoch:
            await asyncio.sleep(RETRY_SECONDS)

    replica.catch_up_epoch = epoch
    try:
        await run_until_first_exit(
            replica.accept_record(reply.record), wait_for_later_epoch(), *_renew_leases(replica, reply.record)
        )
    except (UnavailableError, OSError) as error:
        logger.warning("the copy of record %s failed and is retried: %s", reply.position, error)
    finally:
        replica.catch_up_epoch = None


async def backfill_blobs(replica: Replica) -> None:
    """Fetch missing blobs of the current record. Return if that record had to be discarded."""
    while replica.is_recovered:
        record, missing_blobs = replica.record, set(replica.missing_blobs)
        if not missing_blobs:
            replica.lost_blobs = set()
            replica.fetcher.possible_holder_ids.clear()
            await replica.changes.wait_for_change(RETRY_SECONDS)
            continue
        lost_blobs: set[str] = set()
        try:
            lost_blobs = await replica.fetcher.fetch_blobs(missing_blobs, replica.membership.own_id)
            replica.lost_blobs = lost_blobs
            await replica.recheck_blobs(missing_blobs)
        except (UnavailableError, OSError) as error:
            logger.warning("backfill of %d blobs failed and is retried: %s", len(missing_blobs), error)
        if replica.missing_blobs:
            if await _is_uncommitted(replica, record, lost_blobs):
                await replica.discard_record(record, "it is not committed, and one of its blobs is lost")
            await asyncio.sleep(RETRY_SECONDS)


async def _is_uncommitted(replica: Replica, record: Record, lost_blobs: Collection[str]) -> bool:
    """Return whether a majority holds older records, and can never store `record` without `lost_blobs`.

    A lost blob that a replica's record already references does not keep it from storing later ones.
    An excluded replica may never confirm that a blob is lost, but then fewer members stand for a majority.
    """
    if not (lost_blobs or record.exclusion.node_ids):
        return False
    query = Query(includes_record=True, blobs=tuple(lost_blobs or replica.missing_blobs))
    replies = await asyncio.gather(
        *(try_request(replica.network, peer_id, query) for peer_id in replica.membership.peer_ids)
    )
    blocked_replies = {
        reply.node_id: reply
        for reply in replies
        if reply is not None
        and is_member(reply.record, record.lineage)
        and reply.has_unreferenced_blob
        and reply.position < record.position
    }
    is_majority_blocked = bool(lost_blobs) and len(blocked_replies) >= replica.membership.majority_count
    return is_majority_blocked or bool(_select_sufficient_replies(replica, blocked_replies))
