"""The refusal of a model that would take the disk space which the jobs need."""

import asyncio
import contextlib
import math
import shutil
from collections.abc import Awaitable, Callable, Collection, Mapping

from aiohttp import web
from msgspec.structs import replace

from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord, ServiceState
from fedlap.protocol.encoding import Count, Digest, Message
from fedlap.protocol.errors import ConflictError, FedlapError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.operator_messages import MAX_SUBMISSION_SIZE_BYTES
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.replication.storage.blob_leases import BlobLeases
from fedlap.runtime.node import NodeContext
from fedlap.transport.server import create_response, read_message

SPACE_PATH = "/node/v1/disk-space"  # POST SpaceRequest -> SpaceReply

MIN_RESERVE_BYTES = 4 * 2**20
# A job's next patches, each counted as a whole block. Later ones count like its latest ones.
_RESERVED_PATCH_COUNT = 16
# Jobs keep this share of a disk that is too small for their patches, so that they block no submission.
_MIN_PATCH_SPACE_SHARE = 0.75
_MASTER_BYTES_PER_PARAMETER = 4
_PEER_TIMEOUT_SECONDS = 2.0
DELETION_TIMEOUT_SECONDS = 8.0
"""Each replica's garbage collector runs every 2 s."""
POLL_SECONDS = 0.2


class SpaceRequest(Message, frozen=True):
    blob_sizes: dict[Digest, Count]
    ends_leases: bool = False
    """A check has failed, so the coordinator keeps no more blobs for a recovering peer."""


class SpaceReply(Message, frozen=True):
    free_bytes: int
    missing_bytes: int
    """The total size of the requested blobs that the coordinator lacks."""
    awaits_deletion: bool = False
    """A lease that kept blobs has ended within DELETION_TIMEOUT_SECONDS, so `free_bytes` may still rise."""


def estimate_working_bytes(job: JobDescriptor, stored_master_blocks: Mapping[int, str]) -> int:
    """Return the space that a commit of `job` needs besides its stored blobs: masters, sums and a patch."""
    blocks = job.layout.blocks
    master_parameter_count = sum(
        blocks[index].parameter_count for index in set(job.schedule).difference(stored_master_blocks)
    )
    parameter_count = master_parameter_count + 2 * max(block.parameter_count for block in blocks)
    return parameter_count * _MASTER_BYTES_PER_PARAMETER * job.stripe_count // STRIPE_COUNT


def estimate_patch_bytes(job: JobRecord, max_block_size_bytes: int, round_count: int) -> int:
    """Return the size of the patches of the next `round_count` rounds of `job`."""
    round_count = min(round_count, job.spec.rounds - job.latest_version)
    next_count = min(round_count, _RESERVED_PATCH_COUNT)
    sizes = [item.patch_size_bytes for item in job.history[-_RESERVED_PATCH_COUNT:]]
    return next_count * max_block_size_bytes + (round_count - next_count) * sum(sizes) // max(len(sizes), 1)


def find_space_shortage(
    replies: Mapping[str, SpaceReply], leader_id: str, coordinator_count: int, reserve_bytes: int
) -> str | None:
    """Return a coordinator whose lack of space forbids the blobs.

    A minority of followers that is below the reserve already counts as failed disks, which are tolerated.
    """
    short_ids = [
        node_id
        for node_id, reply in replies.items()
        if reply.missing_bytes and reply.free_bytes < reply.missing_bytes + reserve_bytes
    ]
    is_minority = 2 * len(short_ids) < coordinator_count
    return next(
        (
            node_id
            for node_id in short_ids
            if node_id == leader_id or not is_minority or replies[node_id].free_bytes >= reserve_bytes
        ),
        None,
    )


class DiskSpace:
    def __init__(self, node: NodeContext, blobs: LocalBlobs, leases: BlobLeases) -> None:
        self._node = node
        self._blobs = blobs
        self._leases = leases
        self._deletion_deadline = -math.inf
        self.replication_lock = asyncio.Lock()
        """Held from a model's last check to the end of its replication, so that no space is counted twice."""
        self.routes = [web.post(SPACE_PATH, self._handle_request)]

    async def require_cluster_space(
        self,
        state: ServiceState,
        job: JobDescriptor,
        blob_sizes: dict[str, int],
        surplus_jobs: Collection[JobRecord] = (),
    ) -> None:
        """Raise ConflictError unless the coordinators that answer can store the blobs and then run `job`.

        The space of `surplus_jobs` counts as free.
        """
        surplus_bytes = await asyncio.to_thread(self._measure_surplus, state, surplus_jobs, blob_sizes)

        async def query_space(ends_leases: bool) -> dict[str, SpaceReply]:
            replies = await self._query_coordinators(SpaceRequest(blob_sizes, ends_leases))
            return {
                node_id: replace(reply, free_bytes=reply.free_bytes + surplus_bytes)
                for node_id, reply in replies.items()
            }

        await self._reclaim_space(query_space, state, estimate_working_bytes(job, {}))

    async def require_free_space(
        self, state: ServiceState, blob_sizes: dict[str, int], working_bytes: int
    ) -> None:
        """Like `require_cluster_space`, but reclaim no space."""
        replies = await self._query_coordinators(SpaceRequest(blob_sizes))
        await self._require_space(replies, state, working_bytes)

    async def update_lease_reserve(self, state: ServiceState) -> None:
        """Call this for each record, so that a lease ends before a commit of `state` lacks space."""
        if self._leases.has_leases:
            self._leases.reserve_bytes = await self._compute_reserve(state, _RESERVED_PATCH_COUNT)

    async def _reclaim_space(
        self,
        query_space: Callable[[bool], Awaitable[dict[str, SpaceReply]]],
        state: ServiceState,
        working_bytes: int,
    ) -> None:
        """Like `_require_space`, but before a refusal, end the leases and wait for their blobs' deletion."""
        with contextlib.suppress(ConflictError):
            return await self._require_space(await query_space(False), state, working_bytes)
        loop = asyncio.get_running_loop()
        deadline = loop.time() + DELETION_TIMEOUT_SECONDS
        while True:
            replies = await query_space(True)
            try:
                return await self._require_space(replies, state, working_bytes)
            except ConflictError:
                if loop.time() >= deadline or not any(reply.awaits_deletion for reply in replies.values()):
                    raise
            await asyncio.sleep(POLL_SECONDS)

    async def _query_coordinators(self, request: SpaceRequest) -> dict[str, SpaceReply]:
        config = self._node.config
        replies = {config.node_id: await self._answer_request(request)}

        async def ask_peer(node_id: str, url: str) -> None:
            with contextlib.suppress(FedlapError):
                replies[node_id] = await self._node.http.request_json(
                    "POST", url + SPACE_PATH, request, SpaceReply, timeout_seconds=_PEER_TIMEOUT_SECONDS
                )

        await asyncio.gather(*(ask_peer(peer.node_id, peer.url) for peer in config.other_coordinators))
        return replies

    def _measure_surplus(
        self, state: ServiceState, surplus_jobs: Collection[JobRecord], kept_digests: Collection[str]
    ) -> int:
        """Return the size in bytes of the blobs that only `surplus_jobs` reference."""
        surplus_ids, size_bytes = {job.job_id for job in surplus_jobs}, 0
        if digests := {digest for job in surplus_jobs for digest in job.permanent_blobs}:
            kept_jobs = (job for job in state.jobs if job.job_id not in surplus_ids)
            for digest in digests.difference(kept_digests, *(job.permanent_blobs for job in kept_jobs)):
                with contextlib.suppress(OSError):
                    size_bytes += self._blobs.store.get_path(digest).stat().st_size
        return size_bytes

    async def require_local_space(self, state: ServiceState, size_bytes: int) -> None:
        """Raise ConflictError unless this coordinator can write `size_bytes`."""

        async def query_space(ends_leases: bool) -> dict[str, SpaceReply]:
            reply = await self._answer_request(SpaceRequest({}, ends_leases))
            return {self._node.config.node_id: replace(reply, missing_bytes=size_bytes)}

        await self._reclaim_space(query_space, state, 0)

    async def can_commit_record(self) -> bool:
        """Return whether no disk is known to be full, or else this coordinator and a majority have space."""
        config, replies = self._node.config, await self._query_coordinators(SpaceRequest({}))
        ids = [node_id for node_id, reply in replies.items() if reply.free_bytes >= MIN_RESERVE_BYTES]
        return len(ids) == len(replies) or (config.node_id in ids and 2 * len(ids) > len(config.coordinators))

    async def is_any_disk_full(self, state: ServiceState) -> bool:
        reserve_bytes = await self._compute_reserve(state, _RESERVED_PATCH_COUNT)
        replies = await self._query_coordinators(SpaceRequest({}))
        return any(reply.free_bytes < reserve_bytes for reply in replies.values())

    async def _require_space(
        self, replies: Mapping[str, SpaceReply], state: ServiceState, working_bytes: int
    ) -> None:
        """The started jobs keep the space for all their patches, or else most of what a disk has."""
        next_bytes = await self._compute_reserve(state, _RESERVED_PATCH_COUNT)
        self._require_reserve(
            replies, max(next_bytes, working_bytes + next_bytes * any(job.is_started for job in state.jobs))
        )
        total_bytes = await self._compute_reserve(state)
        later_jobs = await self._blobs.load_descriptors([job for job in state.jobs if not job.has_ended][1:])
        model_bytes = sum(block.size_bytes for _, item in later_jobs for block in item.layout.blocks)
        for node_id, reply in replies.items():
            if reply.free_bytes >= total_bytes:
                self._require_reserve({node_id: reply}, total_bytes)
            elif reply.free_bytes >= next_bytes:
                share_bytes = int(_MIN_PATCH_SPACE_SHARE * (reply.free_bytes + model_bytes))
                self._require_reserve({node_id: reply}, min(share_bytes, total_bytes))

    def _require_reserve(self, replies: Mapping[str, SpaceReply], reserve_bytes: int) -> None:
        config = self._node.config
        if node_id := find_space_shortage(replies, config.node_id, len(config.coordinators), reserve_bytes):
            reply = replies[node_id]
            raise ConflictError(
                f"the model does not fit the disk of {node_id}: it has {reply.free_bytes / 2**20:,.0f} MiB "
                f"free, and needs {reply.missing_bytes / 2**20:,.0f} MiB for the model and "
                f"{reserve_bytes / 2**20:,.0f} MiB for rounds; see 'A disk fills up' in the runbook"
            )

    async def _compute_reserve(self, state: ServiceState, max_round_count: int | None = None) -> int:
        """A queued job starts in place of another, so only the needs of the started jobs add up."""
        started_bytes, queued_bytes = 0, MIN_RESERVE_BYTES
        for job, descriptor in await self._blobs.load_descriptors(
            job for job in state.jobs if not job.has_ended
        ):
            max_block_size_bytes = max(block.size_bytes for block in descriptor.layout.blocks)
            patch_bytes = estimate_patch_bytes(job, max_block_size_bytes, max_round_count or job.spec.rounds)
            working_bytes = estimate_working_bytes(descriptor, job.masters)
            if job.is_started:
                started_bytes += working_bytes + patch_bytes
            else:
                queued_bytes = max(queued_bytes, working_bytes)
        return max(started_bytes, queued_bytes)

    def _measure_free_bytes(self) -> int:
        return shutil.disk_usage(self._blobs.store.directory).free

    def _measure_space(self, request: SpaceRequest) -> SpaceReply:
        has_blob = self._blobs.store.has_blob
        missing_bytes = sum(size for digest, size in request.blob_sizes.items() if not has_blob(digest))
        return SpaceReply(self._measure_free_bytes(), missing_bytes)

    async def _answer_request(self, request: SpaceRequest) -> SpaceReply:
        now = asyncio.get_running_loop().time()
        if request.ends_leases and self._leases.end_leases():
            self._deletion_deadline = now + DELETION_TIMEOUT_SECONDS
        reply = await asyncio.to_thread(self._measure_space, request)
        return replace(reply, awaits_deletion=now < self._deletion_deadline)

    async def _handle_request(self, request: web.Request) -> web.Response:
        message = await read_message(request, SpaceRequest, MAX_SUBMISSION_SIZE_BYTES)
        return create_response(await self._answer_request(message))
