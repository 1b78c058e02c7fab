"""The replica of a coordinator or a key holder: the protocol on a real disk and network."""

import asyncio
import errno
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from aiohttp import web
from msgspec.structs import replace
from prometheus_client import Histogram

from fedlap.protocol.errors import ConflictError, NotFoundError, UnavailableError
from fedlap.protocol.node_messages import NODE_BLOB_PATH
from fedlap.protocol.operator_messages import ReplicaStatus, Resignation
from fedlap.protocol.probe_messages import HANDOVER_PATH, HandoverRequest
from fedlap.replication.environment import Membership
from fedlap.replication.leadership import Leadership, LeadershipLostError
from fedlap.replication.messages import REPLICA_PATH, Envelope
from fedlap.replication.metrics import PREFIX, ReplicaCollector
from fedlap.replication.network import HttpNetwork, serve_peers
from fedlap.replication.participant import Participant
from fedlap.replication.replica import Replica
from fedlap.replication.shared_settings import SettingsQuorum
from fedlap.replication.shutdown import prepare_stop
from fedlap.replication.state_files import BLOB_DIRECTORY_NAME
from fedlap.replication.storage.commit_file import CommitFile
from fedlap.replication.storage.damaged_blobs import ReplicaBlobStore
from fedlap.replication.storage.disk import FileDisk
from fedlap.replication.storage.garbage import GarbageCollector
from fedlap.replication.storage.scrub import Scrubber
from fedlap.runtime.node import NodeContext
from fedlap.runtime.tasks import run_until_first_exit, run_with_stop_hook
from fedlap.storage.blobs import CORRUPTION_ERRNOS
from fedlap.transport.file_response import send_file
from fedlap.transport.server import create_response, get_identity, read_message

__all__ = ["Leadership", "LeadershipLostError", "ReplicationService"]

MAX_REQUEST_SIZE_BYTES = 64 * 2**20
COMMIT_BUCKETS_SECONDS = (0.005, 0.02, 0.1, 0.5, 2.0, 10.0, 60.0)
_HANDOVER_TIMEOUT_SECONDS = 5.0


class ReplicationService:
    def __init__(
        self, node: NodeContext, is_published: Callable[[str], Awaitable[bool]] | None = None
    ) -> None:
        """Aggregators may read the blobs for whose digest `is_published` is true."""
        config = node.config
        self._node = node
        self._is_published = is_published
        self.blobs = ReplicaBlobStore(config.data_directory / BLOB_DIRECTORY_NAME)
        # Key holders also trust tokens of the operator's nodes, which must never read their keys.
        readers = [config.role] if is_published is None else [config.role, "aggregator"]
        self.settings = SettingsQuorum(node)
        self.routes = [
            self.settings.route,
            web.post(REPLICA_PATH, self._handle_request, roles=[config.role]),
            web.post(HANDOVER_PATH, self._hand_over, roles=[config.role, "coordinator"]),
            web.get(NODE_BLOB_PATH, self._send_blob, roles=readers),
        ]
        membership = Membership(tuple(peer.node_id for peer in config.coordinators), config.node_id)
        self._disk = disk = FileDisk(
            config.data_directory, self.blobs, has_peers=bool(membership.peer_ids), role=config.role
        )
        self._network = HttpNetwork(node, self.blobs)
        has_secret_blobs = config.role == "key_holder"
        self._replica = Replica(membership, disk, self._network, has_secret_blobs=has_secret_blobs)
        self.leases = self._replica.leases
        self._garbage = GarbageCollector(self._replica, disk, self.blobs, has_secret_blobs=has_secret_blobs)
        self._scrubber = Scrubber(self._replica, disk, self.blobs)
        self._commit_file = CommitFile(self._replica, disk, config.data_directory)
        commit_seconds = Histogram(
            f"{PREFIX}commit_seconds",
            "From the start of a write until it is durable on a majority.",
            buckets=COMMIT_BUCKETS_SECONDS,
            registry=node.metrics,
        )
        self._participant = Participant(self._replica, commit_seconds.observe)
        node.metrics.register(ReplicaCollector(self._participant, disk, self._garbage))

    async def run(self, *dependents: Coroutine[Any, Any, None]) -> None:
        """Run with `dependents`, until one ends or until cancelled. A leader hands over before this returns.

        Raise ConflictError if other data replaces the data directory or a record in it.
        """
        await run_with_stop_hook(
            run_until_first_exit(self._run_replica(), *dependents), lambda: prepare_stop(self._replica)
        )

    async def _run_replica(self) -> None:
        try:
            async with serve_peers(self._node, self.routes):
                replacement = await run_until_first_exit(
                    self._participant.run(),
                    self._garbage.run(),
                    self._scrubber.run(),
                    self._commit_file.run(),
                    self._disk.own_directory.wait_for_replacement(),
                )
        finally:
            self._network.partial_blobs.close()
        raise ConflictError(f"{replacement}, and is unchanged: start the node again")

    async def acquire_leadership(self) -> Leadership:
        """Wait until this node leads and has committed the highest record again."""
        return await self._participant.acquire_leadership()

    async def report_disk_failure(self, error: OSError) -> None:
        """End the leases, whose blobs may fill the disk, and resign if this node leads."""
        self.leases.end_leases()
        await self._participant.report_disk_failure(error)

    @property
    def is_loaded(self) -> bool:
        """The replica has read its disk."""
        return self._replica.is_loaded

    def get_status(self) -> ReplicaStatus:
        return replace(self._participant.get_status(), settings_digests=self.settings.digests)

    def get_leader_url(self) -> str | None:
        leader_id = self._participant.get_leader_id()
        return None if leader_id is None else self._network.urls[leader_id]

    def get_payload(self) -> bytes | None:
        """Return the latest payload on this replica, which may not be committed."""
        return self._replica.record.payload

    async def wait_for_other_payload(self, payload: bytes | None) -> None:
        await self._replica.changes.wait_until(lambda: self.get_payload() is not payload)

    def is_blob_live(self, digest: str) -> bool:
        """Return whether the replica's record references `digest`, directly or through index blobs."""
        return digest in self._replica.live_blobs

    def pin_blob(self, digest: str, seconds: float) -> None:
        """Protect `digest` from garbage collection for `seconds`, and within `hold_pins`.

        The pin ends when a record first references the blob.
        """
        self._garbage.pin_blob(digest, seconds)

    def shorten_pin(self, digest: str, seconds: float) -> None:
        """End the protection of `digest` within `seconds`."""
        self._garbage.shorten_pin(digest, seconds)

    async def repair_blob(self, digest: str) -> None:
        """Replace a corrupt or absent local copy from a peer.

        Raise NotFoundError if no replica has one, and UnavailableError if only unreachable ones may.
        A key holder also raises the latter while its file is unreadable, because its 404 pauses the job.
        """
        await self._replica.verify_blob(digest)
        if await self._replica.fetcher.fetch_blobs([digest], self._replica.membership.own_id):
            if self._node.config.role == "key_holder" and await asyncio.to_thread(
                self.blobs.may_have_intact_copy, digest
            ):
                raise UnavailableError(
                    f"{self._node.config.node_id} cannot read the only copy of blob {digest}: "
                    "see docs/runbook.md#a-disk-is-corrupt"
                )
            raise NotFoundError(f"no coordinator has an intact copy of blob {digest}")
        await self._replica.recheck_blobs([digest])

    async def _handle_request(self, request: web.Request) -> web.Response:
        envelope = await read_message(request, Envelope, max_size_bytes=MAX_REQUEST_SIZE_BYTES)
        return create_response(
            await self._replica.handle_request(
                await self._network.unpack_envelope(envelope, self._replica.record)
            )
        )

    async def _hand_over(self, request: web.Request) -> web.Response:
        message = await read_message(request, HandoverRequest)
        if message.leader_id == self._node.config.node_id:
            cause = "a link to it was down or slow, unlike that to another replica"
            await self._participant.resign(Resignation("handover_requested", cause), message.successor_id)
        elif message.leader_id == self._participant.get_leader_id() and (url := self.get_leader_url()):
            await self._node.http.request_json(
                "POST", url + HANDOVER_PATH, message, timeout_seconds=_HANDOVER_TIMEOUT_SECONDS
            )
        return create_response()

    async def _send_blob(self, request: web.Request) -> web.StreamResponse:
        digest = request.match_info["digest"]
        if (
            self._is_published
            and get_identity(request).role == "aggregator"
            and not await self._is_published(digest)
        ):
            raise NotFoundError(f"blob {digest} is not published")
        if self.blobs.is_damaged(digest):
            raise NotFoundError(f"blob {digest} is damaged")
        try:
            return await send_file(request, self.blobs.get_path(digest), digest)
        except OSError as error:
            # A transfer reports its read error as the cause of a ConnectionResetError.
            if getattr(error.__cause__ or error, "errno", None) in (*CORRUPTION_ERRNOS, errno.EACCES):
                await asyncio.shield(self._replica.verify_blob(digest))
            raise
