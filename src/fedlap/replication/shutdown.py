"""What a replica does before a planned stop, so that the others continue and it can recover again."""

import asyncio
import logging

from fedlap.replication.exclusion import choose_exclusion
from fedlap.replication.messages import Query
from fedlap.replication.quorum import try_request
from fedlap.replication.replica import Replica

STOP_TIMEOUT_SECONDS = 8.0
"""Enough for an election after the longest leader timeout, and for two commits."""
_QUERY_TIMEOUT_SECONDS = 1.0
_POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


async def prepare_stop(replica: Replica) -> None:
    """Wait until the leader has excluded the replicas that are absent, or readmitted those that are back."""
    try:
        async with asyncio.timeout(STOP_TIMEOUT_SECONDS):
            await _wait_for_exclusion(replica)
    except TimeoutError:
        logger.warning("stopping before the exclusion is current: a restart may wait for an absent replica")


async def _wait_for_exclusion(replica: Replica) -> None:
    membership, query = replica.membership, Query(is_stopping=True)
    peer_ids = list(membership.peer_ids)
    while peer_ids and replica.is_recovered:
        await replica.handle_request(query)
        timeout_seconds = _QUERY_TIMEOUT_SECONDS * replica.lateness.timeout_factor
        replies = [
            reply
            for reply in await asyncio.gather(
                *(try_request(replica.network, peer_id, query, timeout_seconds) for peer_id in peer_ids)
            )
            if reply is not None and reply.is_recovered and reply.lineage_id == replica.record.lineage.id
        ]
        peer_ids = [reply.node_id for reply in replies]
        expected_exclusion = choose_exclusion(membership, set(membership.peer_ids).difference(peer_ids))
        exclusions = {replica.record.exclusion, *(reply.exclusion for reply in replies)}
        member_ids = {membership.own_id, *peer_ids}.difference(*(item.node_ids for item in exclusions))
        if exclusions == {expected_exclusion} or len(member_ids) < membership.majority_count:
            return
        await asyncio.sleep(_POLL_SECONDS)
