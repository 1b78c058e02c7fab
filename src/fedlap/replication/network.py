"""The Network of a real replica: HTTPS with the node's token."""

import asyncio
import contextlib
from collections.abc import Iterable

import aiohttp
from aiohttp import web
from prometheus_client import CollectorRegistry

from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import (
    FedlapError,
    IntegrityError,
    NotFoundError,
    UnauthenticatedError,
    UnavailableError,
)
from fedlap.protocol.node_messages import NODE_BLOB_PATH
from fedlap.protocol.seal_messages import SENDER_TOKEN_HEADER
from fedlap.replication.messages import REPLICA_PATH, Envelope, Query, ReplicaState, Request
from fedlap.runtime.config import NodeConfig, PeerConfig
from fedlap.runtime.node import NodeContext, create_node_client
from fedlap.security.files import load_node_credentials
from fedlap.security.tokens import Identity
from fedlap.storage.blobs import BlobStore, BlobWriter
from fedlap.storage.partial_blobs import PartialBlobs
from fedlap.transport.access import protect_route
from fedlap.transport.http_client import JSON_HEADERS
from fedlap.transport.server import create_server_context, serve_https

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
    return serve_https(
        [protect_route(route, node.verifier) for route in routes],
        (config.listen_host, peer.replication_port),
        create_server_context(config.certificate_path, config.key_path),
        config.thread_count,
        CollectorRegistry(),
    )


async def query_replicas(config: NodeConfig) -> dict[str, ReplicaState]:
    """Return the states of the replicas that answer, to a process on the host of the node of `config`."""
    states: dict[str, ReplicaState] = {}

    async def query_replica(peer: PeerConfig) -> None:
        url, envelope = peer.replication_url + REPLICA_PATH, Envelope(Query())
        with contextlib.suppress(FedlapError):
            states[peer.node_id] = await http.request_json(
                "POST", url, envelope, ReplicaState, timeout_seconds=_QUERY_TIMEOUT_SECONDS
            )

    async with create_node_client(config, load_node_credentials(config.credentials_path)) as http:
        await asyncio.gather(*map(query_replica, config.coordinators))
    return states


class HttpNetwork:
    def __init__(self, node: NodeContext, blobs: BlobStore) -> None:
        self.urls = {peer.node_id: peer.url for peer in node.config.coordinators}
        self._replication_urls = {peer.node_id: peer.replication_url for peer in node.config.coordinators}
        self._http, self._verifier, self._role = node.http, node.verifier, node.config.role
        self._identities: dict[str, Identity] = {}
        """Of the machine that last answered at each peer's address."""
        self.partial_blobs = PartialBlobs(blobs)

    async def send_request(self, peer_id: str, request: Request) -> ReplicaState:
        """A revoked machine that still answers gets only queries, and its replies count for nothing."""
        try:
            if not self._is_trusted(peer_id) and not isinstance(request, Query):
                await self._exchange_messages(peer_id, Query())
            return await self._exchange_messages(peer_id, request)
        except FedlapError as error:
            raise UnavailableError(f"{peer_id}: {error}") from error

    async def _exchange_messages(self, peer_id: str, request: Request) -> ReplicaState:
        async with self._http.request(
            "POST",
            self._replication_urls[peer_id] + REPLICA_PATH,
            data=encode_message(Envelope(request)),
            headers=JSON_HEADERS,
            auto_decompress=True,
            timeout=aiohttp.ClientTimeout(total=_CALL_TIMEOUT_SECONDS),
        ) as response:
            body = await response.read()
        self._identities.pop(peer_id, None)
        self._identities[peer_id] = self._verifier.identify_holder(
            response.headers.get(SENDER_TOKEN_HEADER, "")
        )
        if not self._is_trusted(peer_id):
            raise UnauthenticatedError(
                "the token of the machine at its address is revoked, or another node's"
            )
        return decode_message(body, ReplicaState)

    def _is_trusted(self, peer_id: str) -> bool:
        identity = self._identities.get(peer_id)
        return (
            identity is not None
            and identity[:2] == (self._role, peer_id)
            and not self._verifier.is_revoked(identity)
        )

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
                return await self._http.append_download(url, writer, timeout=timeout)
            except (NotFoundError, IntegrityError):
                raise
            except FedlapError as error:
                if writer.size_bytes == start_offset:
                    raise UnavailableError(str(error)) from error
                if isinstance(error.__cause__, TimeoutError):
                    factor = min(2 * factor, _MAX_TIMEOUT_FACTOR)
