"""Simulated implementations of Disk and Network. They contain no protocol logic."""

import asyncio
import errno
import math
import os
import zlib
from dataclasses import dataclass, field, replace

from fedlap.protocol.errors import IntegrityError, NotFoundError, UnavailableError
from fedlap.replication.environment import MIN_DISTANT_SECONDS, PeerStoppedError
from fedlap.replication.leadership import MIN_STAGGERED_BYTES
from fedlap.replication.messages import EMPTY_RECORD, Record
from fedlap.replication.storage.blob_graph import Links


def parse_links(digest):
    """An index blob is named after its entries. It references the last, and the index of the others."""
    *earlier_entries, entry = digest.removeprefix("index ").split()
    return Links((" ".join(["index", *earlier_entries]),) if earlier_entries else (), (entry,))


def list_live_blobs(links):
    indexed_blobs = (digest for index in links.indexes for digest in list_live_blobs(parse_links(index)))
    return [*links.blobs, *links.indexes, *indexed_blobs]


@dataclass
class DiskImage:
    promised_epoch: int = 0
    record: Record = EMPTY_RECORD
    blobs: dict[str, bool] = field(default_factory=dict)
    """Maps a digest to whether the copy is intact."""
    committed_record: Record = EMPTY_RECORD
    superseded_blobs: frozenset[str] = frozenset()
    """Deleted blobs of `record`, for each of which the cluster had a later commit without it."""

    def copy(self):
        return replace(self, blobs=dict(self.blobs))

    def has_intact_blobs(self):
        return not self.list_missing_blobs()

    def list_missing_blobs(self):
        return {digest for digest in list_live_blobs(self.record.links) if not self.blobs.get(digest)}


class SimulatedDisk:
    def __init__(self, machine, process):
        self._machine = machine
        self._process = process
        self._cluster = machine.cluster
        self._inherited_blobs = set(machine.image.blobs)

    async def read_state(self):
        await self._wait_for_device()
        return self._machine.image.promised_epoch, self._machine.image.record

    async def read_committed_record(self):
        return self._machine.image.committed_record

    def has_damaged_state(self):
        return False

    def has_unreadable_record(self):
        return False

    async def is_damaged_state_readable(self):
        return False

    async def write_promise(self, epoch):
        await self._write(lambda image: setattr(image, "promised_epoch", epoch))

    async def write_record(self, record):
        if self._machine.record_write_delay_seconds:
            await asyncio.sleep(self._machine.record_write_delay_seconds)

        def replace_record(image):
            self._cluster.check_overwrite(image, record)
            image.record, image.superseded_blobs = record, frozenset()
            self._machine.has_refused_write = False
            self._cluster.record_holders[record].add(self._machine)
            if (committed := self._machine.participant.replica.committed_record) != EMPTY_RECORD:
                image.committed_record = committed

        is_stage_change = record.exclusion != self._machine.image.record.exclusion
        await self._write(replace_record)
        self._cluster.check_disks()
        if is_stage_change:
            self._cluster.event_counts[f"exclusion_stage_{record.exclusion.stage}"] += 1
            is_partial = len(record.exclusion.node_ids) < self._cluster.tolerated_count
            self._cluster.event_counts["partial_exclusion"] += is_partial and record.exclusion.stage == 2
            self._cluster.observe_stage_change(self._machine)

    async def write_committed_record(self, record):
        await self._write(lambda image: setattr(image, "committed_record", record))
        self._cluster.check_disks()

    async def write_probe(self):
        await self._wait_for_device()
        machine = self._machine
        if machine.is_disk_full:
            return 0
        return machine.max_blob_count and machine.max_blob_count - len(machine.image.blobs)

    async def write_blob(self, digest):
        def add_blob(image):
            if len({*image.blobs, digest}) > (self._machine.max_blob_count or math.inf):
                self._refuse_write()
            image.blobs[digest] = True

        await self._write(add_blob)

    async def list_blobs(self):
        return set(self._machine.image.blobs)

    async def read_links(self, digest):
        return None if await self.discard_if_corrupt(digest) else parse_links(digest)

    async def measure_blobs(self, digests):
        """Every fourth blob is large enough for a staggered commit."""
        return sum(MIN_STAGGERED_BYTES for digest in digests if zlib.crc32(digest.encode()) % 4 == 0)

    async def find_missing_blobs(self, digests):
        await asyncio.sleep(0.001)
        return {digest for digest in digests if digest not in self._machine.image.blobs}

    async def verify_inherited_blobs(self, digests):
        for digest in sorted(self._inherited_blobs.intersection(digests)):
            await self.discard_if_corrupt(digest)
            self._inherited_blobs.discard(digest)

    async def discard_if_corrupt(self, digest):
        await self._wait_for_device()
        if not self._machine.image.blobs.get(digest, True):
            del self._machine.image.blobs[digest]
        return digest not in self._machine.image.blobs

    async def _write(self, apply):
        """A crash during the first delay loses the write; one during the second leaves it unacknowledged."""
        await self._wait_for_device()
        if self._machine.is_disk_full:
            self._refuse_write()
        apply(self._machine.image)
        await self._wait_for_device()

    def _refuse_write(self):
        self._machine.has_refused_write = True
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    async def _wait_for_device(self):
        await asyncio.sleep(self._cluster.draw_delay(self._cluster.conditions.slow_disk_fraction))
        if not self._process.is_alive:
            raise asyncio.CancelledError


class SimulatedNetwork:
    """Each message is delayed independently, so messages overtake each other and outlive their sender."""

    def __init__(self, machine, process, disk):
        self._machine = machine
        self._process = process
        self._disk = disk
        self._cluster = machine.cluster

    def get_round_trip_seconds(self, peer_id):
        """The protocol's choices for near and for distant peers alternate at random."""
        return self._cluster.random.choice([0.001, MIN_DISTANT_SECONDS])

    async def send_request(self, peer_id, request):
        async def handle_request(peer):
            reply = await peer.participant.replica.handle_request(request)
            self._cluster.reported_commits.add(peer.participant.replica.committed_record)
            self._cluster.observe_reply(peer, request)
            return reply

        return await self._call(peer_id, handle_request)

    async def download_blob(self, peer_id, digest):
        async def read_blob(peer):
            return peer.image.blobs.get(digest)

        try:
            async with asyncio.timeout(5.0):
                is_intact = await self._call(peer_id, read_blob)
        except TimeoutError:
            raise UnavailableError("the download stalled") from None
        if is_intact is None:
            raise NotFoundError(digest)
        if not is_intact:
            raise IntegrityError(digest)
        await self._disk.write_blob(digest)

    async def _call(self, peer_id, handle):
        if not self._process.is_alive:
            raise asyncio.CancelledError
        cluster, peer = self._cluster, self._cluster.machines[peer_id]
        future = asyncio.get_running_loop().create_future()

        def deliver_reply(reply):
            if not future.done():
                future.set_result(reply)

        async def answer_request():
            try:
                reply = await handle(peer)
            except UnavailableError as error:
                reply = error
            cluster.transmit(peer, self._machine, deliver_reply, reply)

        def deliver_request():
            if peer.process.is_alive:
                peer.start_checked_task(answer_request())
            else:
                cluster.transmit(peer, self._machine, deliver_reply, PeerStoppedError("connection refused"))

        cluster.transmit(self._machine, peer, deliver_request)
        if isinstance(reply := await future, UnavailableError):
            raise reply
        return reply
