"""A process that runs only a ReplicationService, with endpoints that let a test append to its payload."""

import asyncio
import os
import sys
import time
from pathlib import Path

import msgspec
from aiohttp import web

from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.operator_messages import ReplicaStatus
from fedlap.replication.service import ReplicationService
from fedlap.replication.storage.blob_graph import Links
from fedlap.runtime.node import open_node, run_until_signalled
from fedlap.runtime.server import serve_routes
from fedlap.transport.server import create_response, read_message

APPEND_PATH = "/operator/test/append"
STATE_PATH = "/operator/test/state"


class Append(msgspec.Struct):
    entry: str
    blob_sizes_bytes: tuple[int, ...] = (1000,)
    """New blobs of random bytes, which replace those of the previous entry."""
    index_depth: int = 0
    """The record references those blobs through this many levels of index blobs."""


class AppendResult(msgspec.Struct):
    entries: list[str]
    blobs: list[str]
    write_seconds: float


class ProcessState(msgspec.Struct):
    status: ReplicaStatus
    entries: list[str]
    metrics: dict[str, float]


def parse_entries(payload):
    return (payload or b"").decode().split()


async def run_replica(directory):
    async with open_node(directory) as node:
        service = ReplicationService(node)

        def write_random_blob(size_bytes):
            chunk = os.urandom(min(size_bytes, 2**20))
            with service.blobs.open_writer() as writer:
                while writer.size_bytes < size_bytes:
                    writer.write(chunk[: size_bytes - writer.size_bytes])
                digest = writer.finish()
            service.pin_blob(digest, size_bytes / 1e6)
            return digest

        async def append_entry(request):
            message = await read_message(request, Append)
            if service.get_status().role != "leader":
                raise UnavailableError("not the leader")
            leadership = await service.acquire_leadership()
            blobs = [await asyncio.to_thread(write_random_blob, size) for size in message.blob_sizes_bytes]
            entries = list(dict.fromkeys([*parse_entries(leadership.payload), message.entry]))
            links = Links((), tuple(blobs))
            for _ in range(message.index_depth):
                links = Links((await asyncio.to_thread(service.blobs.write_blob, encode_message(links)),))
            start_time = time.perf_counter()
            await leadership.write(" ".join(entries).encode(), links.blobs, links.indexes)
            return create_response(AppendResult(entries, blobs, time.perf_counter() - start_time))

        async def get_state(request):
            metrics = {
                sample.name.removeprefix("fedlap_replication_"): sample.value
                for family in node.metrics.collect()
                for sample in family.samples
            }
            return create_response(
                ProcessState(service.get_status(), parse_entries(service.get_payload()), metrics)
            )

        routes = [*service.routes, web.post(APPEND_PATH, append_entry), web.get(STATE_PATH, get_state)]
        async with serve_routes(node, routes, lambda: True):
            await service.run()


if __name__ == "__main__":
    run_until_signalled(run_replica(Path(sys.argv[1])))
