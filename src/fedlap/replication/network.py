"""The Network of a real replica: HTTPS with the node's token."""

import asyncio
import contextlib
import errno
from collections.abc import Iterable

import aiohttp
from aiohttp import web
from prometheus_client import CollectorRegistry

from fedlap.protocol.errors import (
    FedlapError,
    IntegrityError,
    NotFoundError,
    UnavailableError,
)
from fedlap.protocol.node_messages import NODE_BLOB_PATH
from fedlap.replication.environment import PeerStoppedError
from fedlap.replication.messages import REPLICA_PATH, Envelope, Query, ReplicaState, Request
from fedlap.runtime.config import NodeConfig, PeerConfig
from fedlap.runtime.node import NodeContext, create_node_client
from fedlap.runtime.server import serve_port
from fedlap.security.files import has_current_format, load_node_credentials
from fedlap.storage.blobs import BlobStore, BlobWriter
from fedlap.storage.partial_blobs import PartialBlobs

_CALL_TIMEOUT_SECONDS = 60.0  # Above every timeout that callers apply.
_QUERY_TIMEOUT_SECONDS = 3.0
_CONNECT_TIMEOUT_SECONDS = 3.0
_STALL_TIMEOUT_SECONDS = 5.0
_MAX_TIMEOUT_FACTOR = 8


def serve_peers(
    node: NodeContext, routes: Iterable[web.RouteDef]
) -> contextlib.AbstractAsyncContextManager[None]:
    """Serve `routes` on the replication port, which has its own accept, handshake and transfer queues."""
    config, peer = node.config, node.config.own_peer
    if peer is None or not peer.replication_port or not config.other_coordinators:
        return contextlib.nullcontext()
    return serve_port(node, peer.replication_port, routes, CollectorRegistry())


async def query_replicas(config: NodeConfig) -> dict[str, ReplicaState]:
    """Return the states of the replicas that answer, to a process on the host of the node of `config`."""
    states: dict[str, ReplicaState] = {}

    async def query_replica(peer: PeerConfig) -> None:
        url, envelope = peer.replication_url + REPLICA_PATH, Envelope(Query())
        with contextlib.suppress(FedlapError):
            states[peer.node_id] = await http.request_json(
                "POST", url, envelope, ReplicaState, timeout_seconds=_QUERY_TIMEOUT_SECONDS
            )

    if not has_current_format(config.credentials_path):  # A backup may precede the upgrade.
        return states
    async with create_node_client(config, load_node_credentials(config.credentials_path)) as http:
        await asyncio.gather(*map(query_replica, config.coordinators))
    return states


class HttpNetwork:
    def __init__(self, node: NodeContext, blobs: BlobStore) -> None:
        self.urls = {peer.node_id: peer.url for peer in node.config.coordinators}
        self._replication_urls = {peer.node_id: peer.replication_url for peer in node.config.coordinators}
        self._http = node.http
        self.partial_blobs = PartialBlobs(blobs)

    async def send_request(self, peer_id: str, request: Request) -> ReplicaState:
        url = self._replication_urls[peer_id] + REPLICA_PATH
        try:
            return await self._http.request_json(
                "POST", url, Envelope(request), ReplicaState, timeout_seconds=_CALL_TIMEOUT_SECONDS
            )
        except FedlapError as error:
            is_refused = getattr(error.__cause__, "errno", None) == errno.ECONNREFUSED
            raise (PeerStoppedError if is_refused else UnavailableError)(f"{peer_id}: {error}") from error

    async def download_blob(self, peer_id: str, digest: str) -> None:
        url = self._replication_urls[peer_id] + NODE_BLOB_PATH.format(digest=digest)
        try:
            async with self.partial_blobs.open_writer(f"{peer_id} {digest}") as writer:
                await self._copy_blob(url, writer)
                await asyncio.to_thread(writer.finish, digest)
        finally:
            # A part may hold mask seeds, so it must not outlive the blob.
            if await asyncio.to_thread(self.partial_blobs.store.has_blob, digest):
                for other_id in self.urls:
                    self.partial_blobs.discard_writer(f"{other_id} {digest}")

    async def _copy_blob(self, url: str, writer: BlobWriter) -> None:
        """Resume after every stall or reset, until an attempt makes no progress.

        A stall doubles the timeouts, because a congested link needs longer for one TLS record.
        """
        factor = 1
        while True:
            start_offset = writer.size_bytes
            timeout = aiohttp.ClientTimeout(
                sock_connect=factor * _CONNECT_TIMEOUT_SECONDS, sock_read=factor * _STALL_TIMEOUT_SECONDS
            )
            try:
                return await self._http.bulk_client.append_download(url, writer, timeout=timeout)
            except (NotFoundError, IntegrityError):
                raise
            except FedlapError as error:
                if writer.size_bytes == start_offset:
                    raise UnavailableError(str(error)) from error
                if isinstance(error.__cause__, TimeoutError):
                    factor = min(2 * factor, _MAX_TIMEOUT_FACTOR)
