"""The Network of a real replica: HTTPS with the node's token."""

import asyncio
import contextlib
import errno
import zlib
from collections import deque
from collections.abc import Iterable

from aiohttp import web
from msgspec.structs import replace
from prometheus_client import CollectorRegistry

from fedlap.protocol.errors import (
    ConflictError,
    FedlapError,
    NotFoundError,
    UnavailableError,
)
from fedlap.protocol.node_messages import NODE_BLOB_PATH
from fedlap.replication.blob_download import PARALLEL_RANGE_COUNT, download_rest
from fedlap.replication.environment import MIN_DISTANT_SECONDS, PeerStoppedError
from fedlap.replication.messages import (
    EMPTY_RECORD,
    REPLICA_PATH,
    Accept,
    Envelope,
    Prefetch,
    Query,
    Record,
    ReplicaState,
    Request,
)
from fedlap.replication.record_delta import apply_delta, create_delta
from fedlap.replication.storage.fetcher import MAX_DOWNLOADS_PER_SOURCE
from fedlap.runtime.config import NodeConfig, PeerConfig
from fedlap.runtime.node import NodeContext, create_node_client
from fedlap.runtime.server import serve_port
from fedlap.runtime.tasks import run_all
from fedlap.security.files import has_current_format, load_node_credentials
from fedlap.storage.blobs import BlobStore
from fedlap.storage.partial_blobs import PartialBlobs

_CALL_TIMEOUT_SECONDS = 60.0  # Above every timeout that callers apply.
_QUERY_TIMEOUT_SECONDS = 5.0  # A new connection to the farthest site takes 2 s.
_ROUND_TRIP_SAMPLE_COUNT = 64
_MAX_BLOB_SIZE_COUNT = 1024
MAX_ATTACHED_BYTES = 2**20
_MAX_BYTES_BEFORE_DOWNLOAD = 2**17
"""If a download follows anyway, a larger blob joins it: the record's connection may be in slow start."""
NEAR_COPY_TIMEOUT_SECONDS = 2.0
_NEAR_COPY_POLL_SECONDS = 0.05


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


def _compress_blob(blob: bytes) -> bytes:
    """JSON shrinks to a third. Other blobs are sums and patches, on which compression only takes time."""
    return zlib.compress(blob, level=int(blob.startswith((b"{", b"["))))


def _store_blob(store: BlobStore, compressed_blob: bytes) -> None:
    store.write_blob(zlib.decompress(compressed_blob))


class HttpNetwork:
    def __init__(self, node: NodeContext, blobs: BlobStore) -> None:
        self.urls = {peer.node_id: peer.url for peer in node.config.coordinators}
        self._replication_urls = {peer.node_id: peer.replication_url for peer in node.config.coordinators}
        self._http = node.http
        self._earlier_ids = list(self.urls)[: list(self.urls).index(node.config.node_id)]
        self.partial_blobs = PartialBlobs(blobs)
        self._round_trips = {key: deque[float]((), _ROUND_TRIP_SAMPLE_COUNT) for key in self.urls}
        self._range_slots = {key: asyncio.Semaphore(PARALLEL_RANGE_COUNT) for key in self.urls}
        self._peer_records: dict[str, Record] = {}
        """The record that each peer last reported or acknowledged."""
        self._attached_positions: dict[str, tuple[int, int]] = {}
        self._blob_sizes: dict[str, int] = {}
        """The latest sizes that a distant leader has announced."""

    def get_round_trip_seconds(self, peer_id: str) -> float:
        return min(self._round_trips[peer_id], default=0.0)

    async def send_request(self, peer_id: str, request: Request) -> ReplicaState:
        try:
            if isinstance(request, Accept):
                return await self._send_record(peer_id, request)
            envelope = Envelope(request)
            if isinstance(request, Prefetch) and self.get_round_trip_seconds(peer_id) >= MIN_DISTANT_SECONDS:
                envelope = await asyncio.to_thread(self._attach_blobs, envelope, request.blobs, 0)
            return await self._send_envelope(peer_id, envelope)
        except FedlapError as error:
            is_refused = getattr(error.__cause__, "errno", None) == errno.ECONNREFUSED
            raise (PeerStoppedError if is_refused else UnavailableError)(f"{peer_id}: {error}") from error

    async def unpack_envelope(self, envelope: Envelope, own_record: Record) -> Request:
        """Return the request, after storing the blobs that it came with."""
        if envelope.blob_sizes:
            sizes = [*self._blob_sizes.items(), *envelope.blob_sizes.items()]
            self._blob_sizes = dict(sizes[-_MAX_BLOB_SIZE_COUNT:])
        if isinstance(request := envelope.request, Accept):
            if envelope.record_delta is not None:
                request = replace(request, record=apply_delta(own_record, envelope.record_delta))
            # The replica downloads what is missing, and reports the disk's error then.
            with contextlib.suppress(OSError):
                store = self.partial_blobs.store
                await run_all(*(asyncio.to_thread(_store_blob, store, blob) for blob in envelope.blobs))
        return request

    async def _send_envelope(self, peer_id: str, envelope: Envelope) -> ReplicaState:
        url, loop = self._replication_urls[peer_id] + REPLICA_PATH, asyncio.get_running_loop()
        start_time = loop.time()
        # A path MTU probe must not take a heartbeat's connection: a new one can exceed a follower's timeout.
        is_probe = isinstance(request := envelope.request, Query) and (request.padding or request.probed_ids)
        reply = await (self._http.bulk_client if is_probe else self._http).request_json(
            "POST", url, envelope, ReplicaState, timeout_seconds=_CALL_TIMEOUT_SECONDS
        )
        self._round_trips[peer_id].append(loop.time() - start_time)
        if reply.record != EMPTY_RECORD:
            self._peer_records[peer_id] = reply.record
        return reply

    async def _send_record(self, peer_id: str, request: Accept) -> ReplicaState:
        record, reply = request.record, None
        envelope = Envelope(replace(request, added_blobs=()))
        # A retry has no blobs, because only a download resumes on a slow link.
        is_first_attempt = self._attached_positions.get(peer_id) != record.position
        if (
            request.added_blobs
            and is_first_attempt
            and self.get_round_trip_seconds(peer_id) >= MIN_DISTANT_SECONDS
        ):
            self._attached_positions[peer_id] = record.position
            envelope = await asyncio.to_thread(
                self._attach_blobs, envelope, request.added_blobs, MAX_ATTACHED_BYTES
            )
        if (base := self._peer_records.get(peer_id)) is not None:
            header = replace(request, record=EMPTY_RECORD, added_blobs=())
            with contextlib.suppress(ConflictError):
                reply = await self._send_envelope(
                    peer_id, replace(envelope, request=header, record_delta=create_delta(base, record))
                )
        if reply is None:
            self._peer_records.pop(peer_id, None)
            reply = await self._send_envelope(peer_id, envelope)
        if reply.position == record.position:
            self._peer_records[peer_id] = record
        return reply

    def _attach_blobs(self, envelope: Envelope, digests: Iterable[str], max_bytes: int) -> Envelope:
        """Attach the smallest blobs, up to `max_bytes` in all, and the sizes of the others."""
        store, sizes, blobs = self.partial_blobs.store, {}, list[bytes]()
        with contextlib.suppress(FedlapError, OSError):
            sizes = {digest: store.get_path(digest).stat().st_size for digest in digests}
            has_download = sum(sizes.values()) > max_bytes
            for digest in sorted(sizes, key=sizes.__getitem__):
                can_join_download = has_download and len(sizes) <= MAX_DOWNLOADS_PER_SOURCE
                if can_join_download and sizes[digest] > _MAX_BYTES_BEFORE_DOWNLOAD:
                    break
                if sum(map(len, blobs)) + sizes[digest] <= max_bytes:
                    blobs.append(store.read_blob(digest))
                    del sizes[digest]
        return replace(envelope, blobs=tuple(map(_compress_blob, blobs)), blob_sizes=sizes)

    async def download_blob(self, peer_id: str, digest: str) -> None:
        """A distant leader sends a large blob only to the first replica of a site, if that one works."""
        near_ids = [
            key for key in self._earlier_ids if 0 < self.get_round_trip_seconds(key) < MIN_DISTANT_SECONDS
        ]
        if (
            near_ids
            and digest in self._blob_sizes
            and self.get_round_trip_seconds(peer_id) >= MIN_DISTANT_SECONDS
        ):
            with contextlib.suppress(FedlapError, TimeoutError):
                async with asyncio.timeout(NEAR_COPY_TIMEOUT_SECONDS):
                    await self._wait_for_blob(near_ids[0], digest)
                return await self._download_from(near_ids[0], digest)
        await self._download_from(peer_id, digest)

    async def _wait_for_blob(self, peer_id: str, digest: str) -> None:
        url = self._replication_urls[peer_id] + NODE_BLOB_PATH.format(digest=digest)
        while True:
            with contextlib.suppress(NotFoundError):
                async with self._http.request("HEAD", url):
                    return
            await asyncio.sleep(_NEAR_COPY_POLL_SECONDS)

    async def _download_from(self, peer_id: str, digest: str) -> None:
        url = self._replication_urls[peer_id] + NODE_BLOB_PATH.format(digest=digest)
        try:
            async with self.partial_blobs.open_writer(f"{peer_id} {digest}") as writer:
                size_bytes, slots = self._blob_sizes.get(digest, 0), self._range_slots[peer_id]
                await download_rest(self._http.bulk_client, url, writer, size_bytes, slots)
                await asyncio.to_thread(writer.finish, digest)
        finally:
            # A part may hold mask seeds, so it must not outlive the blob.
            if await asyncio.to_thread(self.partial_blobs.store.has_blob, digest):
                for other_id in self.urls:
                    self.partial_blobs.discard_writer(f"{other_id} {digest}")
