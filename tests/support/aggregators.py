"""A scripted leader that drives real aggregators through their HTTP interface."""

import asyncio
import collections
import contextlib
import functools
import itertools
import secrets
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
from aiohttp import web

from fedlap.aggregation.masking.masked import MaskedScheme
from fedlap.aggregation.masking.metadata import UpdateMetadata, UpdateTerms
from fedlap.aggregation.masking.partial_sums import add_encoded_sums
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.sizing.job_plan import plan_job
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.aggregator.server import run_aggregator
from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.codec.patch import encode_patch
from fedlap.codec.stripes import get_block_values
from fedlap.coordinator.key_registration import register_job
from fedlap.key_holder.server import run_key_holder
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.protocol import node_messages as messages
from fedlap.protocol import seal_messages as seals
from fedlap.protocol.announcements import AnnouncedJob, AnnouncedRound, Announcement, CheckInUpdate
from fedlap.protocol.device_messages import (
    TICKET_HEADER,
    UPLOAD_LENGTH_HEADER,
    UPLOAD_OFFSET_HEADER,
    UPLOAD_PATH,
    AggregatorAddress,
    RecordPosition,
    Ticket,
    UploadReply,
)
from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.errors import FencedError, NotFoundError, UnavailableError
from fedlap.protocol.job import JobSpec, create_descriptor
from fedlap.protocol.layout import Asset, BlockLayout, ModelLayout
from fedlap.protocol.log import LogReference
from fedlap.protocol.manifest import Change, ContributorList, Manifest, ManifestChain
from fedlap.protocol.revocation_messages import LIST_PATH, Lease, ListUpdate
from fedlap.runtime.config import load_node_config
from fedlap.runtime.node import NodeContext, open_node
from fedlap.runtime.server import serve_routes
from fedlap.security.files import load_node_credentials
from fedlap.security.tokens import bind_token
from fedlap.transport.http_client import HttpClient, create_client_context
from fedlap.transport.server import create_response, read_message
from tests.coordinator.fleet import run_tasks
from tests.support.cluster import TEST_POLICY, create_http_client, provision_cluster, wait_until

DTYPE = "bfloat16"
PARAMETER_COUNT = 70_001
UPDATE_RMS = 1e-3


def create_job(job_id: str, parameter_count: int, assets: tuple[Asset, ...] = (), **settings: object):
    """Return the descriptor before its planning. An update has about half a byte per parameter."""
    blocks = tuple(BlockLayout(f"block-{index}", parameter_count, ()) for index in range(2))
    layout = ModelLayout(source="synthetic", dtype=DTYPE, weight_rms=0.02, blocks=blocks, assets=assets)
    defaults = {"rounds": 400, "clients_per_round": 4, "upload_bits": 4, "update_rms": UPDATE_RMS}
    return create_descriptor(job_id, JobSpec(**defaults | settings), layout)


def compute_update_size(parameter_count: int = PARAMETER_COUNT, **settings: object) -> int:
    """Return the size of a payload after `start_job(parameter_count, **settings)`."""
    job = add_masking(create_job("job", parameter_count, **settings), TEST_POLICY, BLANK_KEY)
    scheme = MaskedScheme(job, "0" * 64)
    return scheme.compute_update_size(parameter_count, scheme.widths[0])


class Seal(msgspec.Struct):
    label: seals.SealLabel
    holders: dict[str, list]
    """Selected contributions by aggregator URL."""

    @property
    def contributions(self) -> list:
        return list(itertools.chain(*self.holders.values()))


class ScriptedLeader:
    def __init__(self, directory: Path, node: NodeContext, stack: contextlib.AsyncExitStack) -> None:
        self.directory = directory
        self.node = node
        self.blobs: dict[str, bytes] = {}
        self.fetch_counts: collections.Counter[str] = collections.Counter()
        self.addresses: dict[str, AggregatorAddress] = {}
        self.ignores_registrations = False
        """Aggregators register every second, which restores an entry that a test removed from `addresses`."""
        self.paused_node_ids: set[str] = set()
        self.epoch = 1
        self.ended_job_ids: tuple[str, ...] = ()
        self.retained_job_ids: set[str] = set()
        self.concurrent_job_ids: set[str] = set()
        self.job_views: dict[str, messages.JobView] = {}
        self.message_numbers = itertools.count(1)
        self._stack = stack
        self.cohort_ids: list[str] = []
        self._views: dict[str, messages.ClusterView] = {}
        self._exchange_locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._announced: dict[str, object] = {}
        self._devices: dict[str, HttpClient] = {}

    @property
    def urls(self) -> list[str]:
        return [self.addresses[node_id].url for node_id in sorted(self.addresses)]

    def create_routes(self, node_id: str) -> list[web.RouteDef]:
        async def register_aggregator(request: web.Request) -> web.Response:
            address = await read_message(request, AggregatorAddress)
            if not self.ignores_registrations:
                self.addresses[address.node_id] = address
            return create_response()

        async def get_blob(request: web.Request) -> web.Response:
            if node_id in self.paused_node_ids:
                await asyncio.Event().wait()
            if (digest := request.match_info["digest"]) not in self.blobs:
                raise NotFoundError(f"no blob {digest}")
            self.fetch_counts[digest] += 1
            return web.Response(body=self.blobs[digest])

        async def get_ended_job(request: web.Request) -> web.Response:
            if (job_id := request.match_info["job_id"]) not in self.retained_job_ids:
                raise NotFoundError(f"no job has the id {job_id!r}")
            return create_response(self.job_views[job_id])

        return [
            web.get(messages.ENDED_JOB_PATH, get_ended_job, roles=["aggregator"]),
            web.post(messages.REGISTER_PATH, register_aggregator, roles=["aggregator"]),
            web.get(messages.NODE_BLOB_PATH, get_blob, roles=["aggregator"]),
        ]

    def add_blob(self, data: bytes) -> str:
        self.blobs[digest := compute_digest(data)] = data
        return digest

    async def start_job(
        self,
        parameter_count: int = PARAMETER_COUNT,
        job_id: str = "job-1",
        asset: bytes = b"{}",
        **settings: object,
    ) -> None:
        generator = np.random.default_rng(1)
        self.blocks = [
            round_to_bits(generator.standard_normal(parameter_count, np.float32) * np.float32(0.02), DTYPE)
            for _ in range(2)
        ]
        job = create_job(
            job_id, parameter_count, (Asset("asset.bin", self.add_blob(asset), len(asset)),), **settings
        )
        job = plan_job(job, await self.node.key_holders.get_policy())
        self.job, self._payloads = await register_job(job, self.node.key_holders), {}
        self.chain = ManifestChain(self.blobs[self.add_blob(encode_message(self.job))])
        self.scheme = MaskedScheme(self.job, self.chain.descriptor_digest)
        for block in self.blocks:
            self.add_blob(block.tobytes())
        self._append_manifest(None)
        await self.push_view()

    async def push_view(self, urls: Sequence[str] | None = None) -> None:
        first_round = self.chain.latest_version + 1
        open_rounds = tuple(range(first_round, first_round + self.job.open_round_count))
        if self.job.job_id in self.ended_job_ids:
            open_rounds = ()
        job = messages.JobView(
            self.job.job_id,
            self.chain.descriptor_digest,
            LogReference(tail=tuple(self.chain.digests)),
            open_rounds,
        )
        self.job_views[job.job_id] = job
        previous_ids = [job_id for job_id in self.ended_job_ids if job_id != job.job_id]
        view = messages.ClusterView(
            self.epoch,
            {
                key: item
                for key, item in self.job_views.items()
                if key in (*previous_ids[-1:], *self.concurrent_job_ids, job.job_id)
            },
            ended_job_ids=LogReference(tail=self.ended_job_ids),
        )
        await asyncio.gather(*(self.exchange_messages(url, view=view) for url in urls or self.urls))
        self._views |= dict.fromkeys(urls or self.urls, view)

    async def post_message(self, url: str, path: str, message: object, reply_type: type | None = None):
        return await self.node.http.request_json("POST", url + path, message, reply_type, timeout_seconds=120)

    async def exchange_messages(
        self,
        url: str,
        *,
        epoch=None,
        number=None,
        view=None,
        cursors=(),
        merges=(),
        **check_in_fields: object,
    ) -> messages.ExchangeReply:
        async with self._exchange_locks[url]:
            request = messages.ExchangeRequest(
                epoch=self.epoch if epoch is None else epoch,
                number=next(self.message_numbers) if number is None else number,
                record=view and messages.RecordUpdate(view),
                uploads=messages.UploadQuery(dict(cursors), dict(merges)),
                check_ins=CheckInUpdate(**check_in_fields),
            )
            reply = await self.post_message(url, messages.EXCHANGE_PATH, request, messages.ExchangeReply)
            if view is not None:
                # The aggregators run on this host, so they share its monotonic clock.
                await self.post_message(url, LIST_PATH, ListUpdate(lease=Lease(time.monotonic(), 86_400)))
            return reply

    async def get_status(self, url: str) -> messages.AggregatorStatus:
        return (await self.exchange_messages(url)).status

    async def freeze_round(self, round_number: int) -> Seal:
        """Freeze every aggregator and choose the first holder of each client's update."""
        label = seals.SealLabel(self.job.job_id, round_number, self.epoch, next(self.message_numbers))
        replies = await asyncio.gather(
            *(self.post_message(url, seals.FREEZE_PATH, label, seals.FreezeReply) for url in self.urls)
        )
        holders, client_ids = {}, set()
        for url, reply in zip(self.urls, replies, strict=True):
            holders[url] = [each for each in reply.contributions if each.client_id not in client_ids]
            client_ids.update(each.client_id for each in holders[url])
        return Seal(msgspec.structs.replace(label, selection_digest=f"selection-{label.attempt}"), holders)

    async def select_updates(self, seal: Seal) -> None:
        source_urls = {
            node_id: item.url for node_id, item in self.addresses.items() if seal.holders[item.url]
        }
        for url, contributions in seal.holders.items():
            client_ids = tuple(each.client_id for each in contributions)
            request = seals.SelectRequest(seal.label, client_ids, source_urls, len(seal.contributions), 120)
            await self.post_message(url, seals.SELECT_PATH, request)

    async def reduce_sums(self, seal: Seal, range_size: int = 2**20) -> np.ndarray:
        sums = np.zeros(self.scheme.count_sums(len(self.blocks[0])), self.scheme.sum_dtype)
        starts = iter(range(0, len(sums), range_size))

        async def reduce_ranges(url: str) -> None:
            for start in starts:
                part = sums[start : start + range_size]
                request = encode_message(seals.RangeRequest(seal.label, start, start + part.size))
                async with self.node.http.request("POST", url + seals.REDUCE_PATH, data=request) as response:
                    add_encoded_sums(part, await response.read())

        await asyncio.gather(*map(reduce_ranges, [url for url in self.urls if seal.holders[url]] * 3))
        return sums

    async def commit_version(self, seal: Seal, urls: Sequence[str] | None = None) -> None:
        block = self.job.get_block(seal.label.round)
        old_bits = self.blocks[block]
        values, positions = convert_to_float32(old_bits, DTYPE), np.arange(old_bits.size)
        trained_positions = get_block_values(self.job, block).gather(positions)
        values[trained_positions] += self._create_delta(seal.label.round)[trained_positions]
        self.blocks[block] = round_to_bits(values, DTYPE)
        patch = bytes(encode_patch(old_bits, self.blocks[block], DTYPE))
        contributors = ContributorList(
            job_id=self.job.job_id,
            round=seal.label.round,
            base=self.get_base_digest(seal.label.round),
            contributions=tuple(seal.contributions),
        )
        self._append_manifest(
            Change(
                block=block,
                patch=self.add_blob(patch),
                patch_size_bytes=len(patch),
                master=self.add_blob(b"master %d" % seal.label.round),
                contributors=self.add_blob(encode_message(contributors)),
            )
        )
        await self.push_view(urls)

    async def seal_round(self, round_number: int) -> tuple[Seal, np.ndarray]:
        seal = await self.freeze_round(round_number)
        await self.select_updates(seal)
        sums = await self.reduce_sums(seal)
        await self.commit_version(seal)
        return seal, sums

    def get_base_digest(self, round_number: int) -> str:
        return self.chain.digests[self.job.get_base_version(round_number)]

    def create_payload(self, round_number: int, seed: int) -> bytes:
        """Return the same bytes for the same arguments. Each seed has its own credential."""
        if (round_number, seed) not in self._payloads:
            self._payloads[round_number, seed] = self.encode_update(
                f"seed-{seed}", round_number, self._create_delta(seed)
            )
        return self._payloads[round_number, seed]

    def encode_update(self, client_id: str, round_number: int, delta, **fields: object) -> bytes:
        defaults = {
            "terms": UpdateTerms(round=round_number, base_digest=self.get_base_digest(round_number)),
            "width": self.scheme.widths[0],
            "credential": create_access_profile(self.directory, "device", client_id).privacy.credential,
        }
        metadata = UpdateMetadata(step_count=1, weight=1, **defaults | fields)
        values = get_block_values(self.job, self.job.get_block(round_number)).gather(delta)
        return bytes(self.scheme.create_encoder(metadata, secrets.token_bytes(32)).encode_update(values))

    def compute_expected_sums(self, payloads: Sequence[bytes]) -> np.ndarray:
        sums = np.zeros(self.scheme.count_sums(len(self.blocks[0])), self.scheme.sum_dtype)
        self.scheme.fold_updates(sums, 0, payloads)
        return sums

    def create_ticket(self, round_number: int, client_id: str = "client") -> str:
        return Ticket(self.job.job_id, round_number, client_id).encode()

    async def assign_clients(self, client_ids: Sequence[str], url: str) -> None:
        """Add clients to the cohort of every round that is open in the view of the aggregator at `url`."""
        self.cohort_ids += [client_id for client_id in client_ids if client_id not in self.cohort_ids]
        view, cohort_ids = self._views[url], tuple(self.cohort_ids)
        if self._announced.get(url) != (view, cohort_ids):
            jobs = {
                job_id: AnnouncedJob(
                    state="running",
                    latest_version=len(job.manifest_digests.tail) - 1,
                    rounds=tuple(AnnouncedRound(number, cohort_ids) for number in job.open_rounds),
                )
                for job_id, job in view.jobs.items()
            }
            position = RecordPosition(view.epoch, next(self.message_numbers))
            announcement = Announcement(position=position, number=next(self.message_numbers), jobs=jobs)
            await self.exchange_messages(url, epoch=max(view.epoch, self.epoch), announcement=announcement)
            self._announced[url] = (view, cohort_ids)

    def get_device(self, client_id: str) -> HttpClient:
        if client_id not in self._devices:
            self._devices[client_id] = create_http_client(self.directory, "device", client_id)
            self._stack.push_async_exit(self._devices[client_id])
        return self._devices[client_id]

    async def send_upload(
        self,
        client_id: str,
        round_number: int,
        payload: bytes,
        aggregator_index: int = 0,
        *,
        method: str = "PUT",
        offset: int = 0,
        body: object = None,
        digest: str | None = None,
        headers: dict[str, str] | None = None,
        is_confirmed: bool = True,
    ) -> UploadReply:
        """Send `payload` from `offset`, or `body` in its place. Unless is_confirmed, no leader calls."""
        url = self.urls[aggregator_index] + UPLOAD_PATH.format(digest=digest or hash_update(payload).digest)
        headers = {UPLOAD_LENGTH_HEADER: str(len(payload)), UPLOAD_OFFSET_HEADER: str(offset)} | (
            headers or {}
        )
        if TICKET_HEADER not in headers:
            headers[TICKET_HEADER] = self.create_ticket(round_number, client_id)
            await self.assign_clients([client_id], self.urls[aggregator_index])
        if body is None and method == "PUT":
            body = iterate_chunks(memoryview(payload)[offset:])
            headers["Content-Length"] = str(len(payload) - offset)

        async def request_reply() -> UploadReply:
            device = self.get_device(client_id)
            async with device.request(method, url, headers=headers, data=body) as response:
                return decode_message(await response.read(), UploadReply)

        request = asyncio.create_task(request_reply())
        try:
            while is_confirmed and not (await asyncio.wait([request], timeout=0.005))[0]:
                await self._confirm_rounds(self.urls[aggregator_index])
            return await request
        finally:
            request.cancel()

    async def _confirm_rounds(self, url: str) -> None:
        """A leader's regular exchange, which an aggregator awaits before it answers "received"."""
        if not self._exchange_locks[url].locked():
            with contextlib.suppress(FencedError, UnavailableError):
                await self.exchange_messages(url, epoch=self._views[url].epoch)

    async def download_path(self, path: str, client_id: str = "reader", **options: object) -> bytes:
        async with self.get_device(client_id).request("GET", self.urls[0] + path, **options) as response:
            return await response.read()

    def _create_delta(self, seed: int) -> np.ndarray:
        normals = np.random.default_rng(seed).standard_normal(len(self.blocks[0]), np.float32)
        return normals * np.float32(UPDATE_RMS / 4)

    def _append_manifest(self, change: Change | None) -> None:
        manifest = Manifest(
            job_id=self.job.job_id,
            version=self.chain.latest_version + 1,
            parent=self.chain.head_digest,
            blocks=tuple(compute_digest(block.data) for block in self.blocks),
            change=change,
        )
        self.chain.append_manifest(self.blobs[self.add_blob(encode_message(manifest))])


async def iterate_chunks(data: memoryview) -> AsyncIterator[memoryview]:
    for start in range(0, len(data), 2**17):
        yield data[start : start + 2**17]


@contextlib.asynccontextmanager
async def serve_leader(directory: Path, coordinator_count: int = 1) -> AsyncIterator[ScriptedLeader]:
    """Run the key holder of a provisioned cluster, and serve its coordinators' ports. The first one leads."""
    async with contextlib.AsyncExitStack() as stack:
        nodes = [
            await stack.enter_async_context(
                open_node(get_node_directory(directory, f"coordinator-{index + 1}"))
            )
            for index in range(coordinator_count)
        ]
        leader = ScriptedLeader(directory, nodes[0], stack)
        for node in nodes:
            await stack.enter_async_context(
                serve_routes(node, leader.create_routes(node.config.node_id), lambda: True)
            )
        await stack.enter_async_context(
            run_tasks([run_key_holder(get_node_directory(directory, "key-holder-1"))])
        )
        # On a busy machine, an aggregator would otherwise answer "received" before the key holder's verdict.
        stack.enter_context(mock.patch("fedlap.aggregator.upload.service._VERDICT_WAIT_SECONDS", 60))
        yield leader


@contextlib.asynccontextmanager
async def run_aggregators(
    directory: Path, aggregator_count: int = 1, coordinator_count: int = 1, **settings: object
) -> AsyncIterator[ScriptedLeader]:
    """Run aggregators in this process. `settings` are NodeSettings fields."""
    provision_cluster(directory, coordinator_count, aggregator_count, **settings)
    async with serve_leader(directory, coordinator_count) as leader:
        tasks = [
            asyncio.create_task(run_aggregator(get_node_directory(directory, f"aggregator-{index + 1}")))
            for index in range(aggregator_count)
        ]
        try:
            await wait_until(lambda: len(leader.addresses) == aggregator_count)
            yield leader
        finally:
            for task in tasks:
                task.cancel()
            for task in tasks:
                with contextlib.suppress(asyncio.CancelledError):
                    await task


def create_node_client(directory: Path, node_id: str) -> HttpClient:
    """Return a client with the credentials of `node_id`."""
    config = load_node_config(get_node_directory(directory, node_id))
    credentials = load_node_credentials(config.credentials_path)
    get_token = functools.partial(bind_token, credentials.token, credentials.proof_private_key)
    return HttpClient(create_client_context(config.ca_path.read_text()), get_token)


class StalledBody:
    """A request body that stops after `stop_offset` bytes until `resume` is set."""

    def __init__(self, payload: bytes, stop_offset: int) -> None:
        self.resume = asyncio.Event()
        self._payload = payload
        self._stop_offset = stop_offset

    async def __aiter__(self) -> AsyncIterator[bytes]:
        yield self._payload[: self._stop_offset]
        await self.resume.wait()
        yield self._payload[self._stop_offset :]


async def start_stalled_upload(
    leader: ScriptedLeader,
    client_id: str,
    round_number: int,
    payload: bytes,
    stop_offset: int,
    aggregator_index: int = 0,
    size_bytes: int | None = None,
) -> tuple[asyncio.Task[UploadReply], asyncio.Event]:
    """Return the request and its resume event, once the aggregator holds `stop_offset` bytes."""
    body = StalledBody(payload[:size_bytes], stop_offset)
    send = functools.partial(leader.send_upload, client_id, round_number, payload, aggregator_index)
    task = asyncio.create_task(send(body=body, headers={"Content-Length": str(size_bytes or len(payload))}))

    async def has_prefix() -> bool:
        return (await send(method="GET")).offset == stop_offset

    await wait_until(has_prefix)
    return task, body.resume


def list_spool_files(directory: Path) -> list[str]:
    """Return the unlinked files under `directory` that this process holds open or mapped."""
    targets = Path("/proc/self/maps").read_text().splitlines()
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            targets.append(str(path.readlink()))
    return [target for target in targets if str(directory) in target and target.endswith("(deleted)")]


def find_spool_file(directory: Path, payload: bytes) -> Path:
    """Return a path that opens the unlinked file under `directory` which begins like `payload`."""
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            if str(directory) in (target := str(path.readlink())) and target.endswith("(deleted)"):
                with path.open("rb") as file:
                    if file.read(4096) == payload[:4096]:
                        return path
    raise AssertionError("no spool file begins like the payload")
