"""Which record of a coordinator a backup may save, and whether it is current. Every call blocks."""

import asyncio
import logging
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from fedlap.protocol.errors import ConflictError, IntegrityError, NotFoundError
from fedlap.replication import state_files
from fedlap.replication.environment import Membership
from fedlap.replication.lineage import contains_record
from fedlap.replication.messages import EMPTY_RECORD, Record, ReplicaState
from fedlap.replication.network import query_replicas
from fedlap.runtime.config import NodeConfig
from fedlap.storage.durable import sync_directory

COMMIT_WAIT_SECONDS = 2.0
"""How long a backup waits for the coordinator to learn that its latest record is committed."""
CATCH_UP_WAIT_SECONDS = 15.0
"""How long it waits for the coordinator to store what its peers had committed when the backup began."""

logger = logging.getLogger(__name__)


def fetch_replica_states(config: NodeConfig) -> dict[str, ReplicaState]:
    """Return the states of the coordinators that answer, by node id."""
    # The caller's thread may already run an event loop.
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, query_replicas(config)).result()


class BackupSource:
    def __init__(self, config: NodeConfig, *, includes_unconfirmed: bool) -> None:
        self._config = config
        self._membership = Membership(tuple(peer.node_id for peer in config.coordinators), config.node_id)
        self._includes_unconfirmed = includes_unconfirmed
        self._states: Mapping[str, ReplicaState] = (
            fetch_replica_states(config) if self._membership.peer_ids else {}
        )

    def read_record(self) -> Record:
        """The latest record of a replica may be one that no majority accepted, and that another replaces."""
        directory = self._config.data_directory
        if not self._membership.peer_ids:
            latest = self._require_state(state_files.read_record(directory))
            sync_directory(directory)  # The record is visible just before it is durable.
            return latest
        latest, committed = self._read_files()
        self._require_state(latest)
        if not self._count_serving_peers(latest):
            return self._choose_survivor_record(latest, committed)
        start_time = time.monotonic()
        while self._config.node_id in self._states:
            if self.find_later_peer(committed) is None and contains_record(committed, latest):
                break
            limit_seconds = CATCH_UP_WAIT_SECONDS if self.find_later_peer(committed) else COMMIT_WAIT_SECONDS
            if time.monotonic() > start_time + limit_seconds:
                break
            time.sleep(0.05)
            committed = self._read_files()[1]
        if not committed.payload:
            raise ConflictError(
                f"{self._config.node_id} does not know which of its state is committed; "
                "back up another coordinator, or try again once this one follows a leader"
            )
        return committed

    def find_later_peer(self, record: Record) -> str | None:
        """Return a peer that had committed more than `record` when this object was created."""
        for node_id, state in self._states.items():
            is_later = state.lineage_id == record.lineage.id and state.committed_position > record.position
            if is_later and node_id != self._config.node_id:
                return node_id
        return None

    def has_majority(self, record: Record) -> bool:
        """Return whether the peers that have answered complete a majority, which every commit reaches."""
        return self._count_serving_peers(record) + 1 >= self._membership.majority_count

    def _count_serving_peers(self, record: Record) -> int:
        return sum(
            state.is_recovered and state.lineage_id == record.lineage.id
            for node_id, state in self._states.items()
            if node_id != self._config.node_id
        )

    def _read_files(self) -> tuple[Record, Record]:
        """Return the latest record and the committed one. That one stands in for a lost record.json."""
        directory, committed = self._config.data_directory, EMPTY_RECORD
        with suppress(IntegrityError):
            committed = state_files.read_record(directory, state_files.COMMITTED_FILE_NAME)
        try:
            latest = state_files.read_record(directory)
        except IntegrityError:
            if not committed.payload:
                raise
            latest = EMPTY_RECORD
        if latest == EMPTY_RECORD:
            return committed, committed
        return latest, committed if contains_record(latest, committed) else EMPTY_RECORD

    def _choose_survivor_record(self, latest: Record, committed: Record) -> Record:
        """No peer serves this lineage, so the coordinator cannot learn whether `latest` is committed."""
        membership = self._membership
        # A leader stores a record before any follower does, and the two are a majority of three.
        is_on_majority = (
            membership.majority_count == 2 and membership.get_epoch_owner(latest.epoch) != membership.own_id
        )
        if is_on_majority or self._includes_unconfirmed or latest.payload == committed.payload:
            return latest
        if committed.payload:
            logger.warning(
                "warning: the latest change on %s is left out, because it may not be committed. "
                "If the other coordinators' data is lost, --include-unconfirmed saves it too",
                membership.own_id,
            )
            return committed
        logger.warning(
            "warning: %s has no intact %s, so the backup holds its latest change, which may not be committed",
            membership.own_id,
            state_files.COMMITTED_FILE_NAME,
        )
        return latest

    def _require_state(self, record: Record) -> Record:
        if not record.payload:
            raise NotFoundError(f"{self._config.data_directory} holds no service state")
        return record
