"""Aggregators that speak the real exchange and seal protocols over TLS, many of them in one process."""

import asyncio
import collections
import hashlib
import math
import secrets
import time
from pathlib import Path

import msgspec
import numpy as np
from aiohttp import web

from benchmarks.leader_load.stub_clients import JobMirror, StubClients, draw_attributes
from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.aggregation.masking.partial_sums import encode_sums
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.codec.ring import get_word_dtype
from fedlap.protocol import node_messages as messages
from fedlap.protocol import seal_messages as seal
from fedlap.protocol.announcements import AnnouncedJob, CheckInBatch, ClientReport
from fedlap.protocol.device_messages import AggregatorAddress, CheckIn
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.fleet_messages import FleetSnapshot
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.job_clients import JobClients
from fedlap.protocol.manifest import Contribution
from fedlap.runtime.link_probe import create_probe_route, create_sample_route
from fedlap.runtime.node import open_node
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.runtime.server import serve_routes
from fedlap.transport.server import (
    create_compressed_response,
    create_response,
    get_identity,
    read_body,
    read_message,
)

CHECK_INS_PER_SECOND = 3000
"""What one real aggregator answers, from docs/performance.md."""
MAX_BODY_BYTES = 64 * 2**20
RESERVE_RATE, REPORT_FACTOR = 25, 4
SAMPLED_IDLE_COUNT = 2000
RETAINED_ENTRY_COUNT = 16


class LazyAnnouncement(msgspec.Struct):
    leader_seconds: float = 0.0
    jobs: dict[str, msgspec.Raw] = {}


class LazyUpdate(msgspec.Struct):
    announcement: LazyAnnouncement | None = None
    needs_fleet_snapshot: bool = False
    invited_ids: dict[str, tuple[str, ...]] = {}
    check_in_demand: dict[str, float] = {}


class LazyRequest(msgspec.Struct):
    epoch: int
    uploads: messages.UploadQuery
    check_ins: LazyUpdate
    record: messages.RecordUpdate | None = None


class EntryHeader(msgspec.Struct):
    number: int = 0


class SharedState:
    """What all stubs of the process have in common."""

    def __init__(self, train_seconds: float) -> None:
        self.train_seconds = train_seconds
        self.counts = collections.Counter()
        self.leader_ids: dict[int, str] = {}
        """By epoch."""
        self.descriptors: dict[str, JobDescriptor] = {}
        self.mirrors: dict[str, JobMirror] = {}
        self._recent_mirrors: dict[str, dict[tuple[int, int], JobMirror]] = collections.defaultdict(dict)
        """By job, epoch and entry number."""

    def decode_entry(self, job_id: str, epoch: int, announcement: LazyAnnouncement) -> JobMirror:
        raw, mirrors = announcement.jobs[job_id], self._recent_mirrors[job_id]
        if (position := (epoch, msgspec.json.decode(raw, type=EntryHeader).number)) not in mirrors:
            job = msgspec.json.decode(raw, type=AnnouncedJob)
            created_at = time.monotonic() - announcement.leader_seconds + job.leader_seconds
            deadlines = {item.round: created_at + (item.deadline_seconds or math.inf) for item in job.rounds}
            base = mirrors[epoch, job.base_number].clients if job.base_number else JobClients()
            self.mirrors[job_id] = mirrors[position] = JobMirror(job, base.apply_entry(job), deadlines)
            for key in list(mirrors)[:-RETAINED_ENTRY_COUNT]:
                del mirrors[key]
            self.counts["entries"] += 1
        return mirrors[position]


def create_first_contact() -> ClientReport:
    client_id = secrets.token_hex(12)
    return ClientReport(client_id, CheckIn(attributes=draw_attributes(client_id)))


class StubAggregator:
    def __init__(self, shared: SharedState) -> None:
        self.jobs: dict[str, StubClients] = {}
        self.entry_epochs: dict[str, int] = {}
        self._shared = shared
        self._incarnation = secrets.token_hex(8)
        self._exchanged_at, self._contact_credit, self._epoch = time.monotonic(), 0.0, 0
        self._selection_sizes: dict[seal.SealLabel, int] = {}
        self._inherited_reports: dict[str, list[ClientReport]] = {}
        self._snapshot = FleetSnapshot()

    async def run(self, directory: Path) -> None:
        async with open_node(directory) as node:
            self._coordinators, revocations = CoordinatorClient(node), RevocationReceiver(node)
            await revocations.store.load_files()
            routes = [
                *revocations.routes,
                create_probe_route(node),
                create_sample_route(),
                web.post(messages.EXCHANGE_PATH, self._handle_exchange),
                web.post(seal.FREEZE_PATH, self._handle_freeze),
                web.post(seal.SELECT_PATH, self._handle_select),
                web.post(seal.REDUCE_PATH, self._handle_reduce),
            ]
            async with serve_routes(node, routes, lambda: True):
                address = AggregatorAddress(node.config.node_id, node.config.url, self._incarnation)
                await self._coordinators.register_continuously(address)

    def prepare_takeover(self) -> None:
        """Build the answer to a new leader ahead, because real aggregators answer in parallel."""
        sample, now = FleetSample(), time.monotonic()
        for _ in range(SAMPLED_IDLE_COUNT):
            sample.record_report(create_first_contact(), None, 0, now)
        for job_id, job in self.jobs.items():
            reports = self._inherited_reports[job_id] = [job.create_report(key, True) for key in job.clients]
            version, guarantee = job.mirror.job.latest_version, self._shared.descriptors[job_id].guarantee
            for report in reports:
                sample.record_report(report, job_id, version, now, guarantee)
        self._snapshot = sample.create_snapshot(now)

    async def _handle_exchange(self, request: web.Request) -> web.Response:
        body, shared = await read_body(request, MAX_BODY_BYTES), self._shared
        message, now = msgspec.json.decode(body, type=LazyRequest), time.monotonic()
        seconds, self._exchanged_at = min(now - self._exchanged_at, 1.0), now
        for job_id, view in message.record.view.jobs.items() if message.record else ():
            self.jobs.setdefault(job_id, StubClients(job_id, shared.train_seconds))
            if job_id not in shared.descriptors:
                data = await self._coordinators.read_blob(view.descriptor_digest)
                shared.descriptors[job_id] = decode_message(data, JobDescriptor)
        update = message.check_ins
        for job_id in update.announcement.jobs if update.announcement else ():
            self.jobs[job_id].adopt_entry(shared.decode_entry(job_id, message.epoch, update.announcement))
            self.entry_epochs[job_id] = message.epoch
        for job_id, client_ids in update.invited_ids.items():
            self.jobs[job_id].invite_clients(client_ids)
        # As in IdleClients: each job and a reserve bring clients, and each report spends every job's token.
        rates = [0.0, *update.check_in_demand.values()]
        self._contact_credit += seconds * min(sum(rates) + RESERVE_RATE, REPORT_FACTOR * max(rates))
        contact_count, self._contact_credit = divmod(self._contact_credit, 1)
        contacts = tuple(create_first_contact() for _ in range(int(contact_count)))
        max_count, reports = math.ceil(CHECK_INS_PER_SECOND * seconds), {}
        for job_id, job in self.jobs.items():
            if items := job.pop_reports(max_count, now):
                reports[job_id], max_count = items, max_count - len(items)
        if message.epoch != self._epoch or update.needs_fleet_snapshot:
            reports = self._inherited_reports
        self._epoch, shared.leader_ids[message.epoch] = message.epoch, get_identity(request).subject
        progress = {
            job_id: job.create_progress(message.uploads.cursors.get(job_id, {}), now)
            for job_id, job in self.jobs.items()
            if job.arrivals
        }
        reply = messages.ExchangeReply(
            messages.AggregatorStatus(self._incarnation, progress, spool_limit_bytes=2**44),
            CheckInBatch(
                reports, contacts, fleet_snapshot=self._snapshot if update.needs_fleet_snapshot else None
            ),
        )
        response = create_compressed_response(request, reply)
        shared.counts.update(exchanges=1, reports=sum(map(len, reports.values())), idle_reports=len(contacts))
        shared.counts.update(sent_kb=len(body) / 1e3, received_kb=len(response.body) / 1e3)
        return response

    async def _handle_freeze(self, request: web.Request) -> web.Response:
        label = await read_message(request, seal.SealLabel)
        masking, contributions = self._shared.descriptors[label.job_id].masking, []
        fields = {"bits": masking.ring_bits, "stripe_count": masking.max_stripes, "step_count": 20}
        for key in self.jobs[label.job_id].arrivals[label.round]:
            digest = hashlib.sha256(f"{key}{label.round}".encode()).hexdigest()
            contributions.append(
                Contribution(client_id=key, digest=digest, envelope_digest=digest[::-1], weight=1, **fields)
            )
        tags, ages = {item.digest: item.digest[9:41] for item in contributions}, (1.234,) * len(contributions)
        reply = seal.FreezeReply(self._incarnation, tuple(contributions), tags, ages_seconds=ages)
        return create_compressed_response(request, reply)

    async def _handle_select(self, request: web.Request) -> web.Response:
        message = await read_message(request, seal.SelectRequest, MAX_BODY_BYTES)
        self._selection_sizes[message.label] = message.selection_size
        return create_response()

    async def _handle_reduce(self, request: web.Request) -> web.Response:
        message = await read_message(request, seal.RangeRequest)
        while message.label not in self._selection_sizes:
            await asyncio.sleep(0.005)
        dtype = get_word_dtype(self._shared.descriptors[message.label.job_id].masking.ring_bits)
        sums = np.zeros(message.stop - message.start, dtype)
        return web.Response(body=bytes(encode_sums(sums, self._selection_sizes[message.label])))
