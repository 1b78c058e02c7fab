"""How a replica with a full disk finds the blobs that it may delete before it has caught up.

Every quorum holds a committed record or a later one, so none chooses an earlier record again. The blobs
that only earlier records reference are therefore superseded.
"""

import asyncio
import errno
import logging
import os

from fedlap.replication.lineage import lacks_commit, reuses_epoch
from fedlap.replication.messages import EMPTY_RECORD, Query, ReplicaState
from fedlap.replication.quorum import try_request
from fedlap.replication.replica import Replica

INTERVAL_SECONDS = 1.0
_MAX_QUERIED_BLOBS = 4096
_NO_SPACE_ERRORS = (os.strerror(errno.ENOSPC), os.strerror(errno.EDQUOT))

logger = logging.getLogger(__name__)


async def release_superseded_blobs(replica: Replica) -> None:
    """The peers name the blobs, because a full disk cannot store the index blobs of their record."""
    while True:
        await asyncio.sleep(INTERVAL_SECONDS)
        if replica.write_error not in _NO_SPACE_ERRORS:
            continue
        try:
            digests = await replica.list_deletable_blobs()
        except OSError as error:
            logger.warning("listing the blobs of a full disk failed and is retried: %s", error)
            continue
        for peer_id in replica.membership.peer_ids:
            if await _query_references(replica, peer_id, digests):
                break


async def _query_references(replica: Replica, peer_id: str, digests: list[str]) -> bool:
    """Return whether the peer's record superseded the replica's in the reply for each batch of `digests`."""
    for start in range(0, len(digests), _MAX_QUERIED_BLOBS):
        query = Query(includes_record=True, blobs=tuple(digests[start : start + _MAX_QUERIED_BLOBS]))
        reply = await try_request(replica.network, peer_id, query)
        if reply is None or not is_superseded(replica, reply):
            return False
        if reply.unreferenced_blobs:
            logger.warning(
                "the disk is full, so %d blobs are deleted that the committed record %s does not reference",
                len(reply.unreferenced_blobs),
                reply.position,
            )
            replica.add_superseded_blobs(reply.unreferenced_blobs)
    return True


def is_superseded(replica: Replica, reply: ReplicaState) -> bool:
    """Return whether the record of `reply` is committed, and continues the history of the replica's disk."""
    if replica.record == EMPTY_RECORD:
        # Its blobs may be of any history. The end of its recovery would release the same ones.
        chosen = replica.recovery_record
        is_later = reply.lineage_id == chosen.lineage.id and reply.position >= chosen.position
    else:
        is_later = reply.lineage_id == replica.record.lineage.id and reply.position > replica.record.position
    return (
        reply.is_recovered
        and reply.committed_position == reply.position
        and is_later
        and replica.conflict is None
        and not lacks_commit(reply.record, replica.protected_commit)
        and not reuses_epoch(replica.record, reply.record)
        and not replica.may_hold_other_history(reply.record)
    )
