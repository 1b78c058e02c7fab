"""Goodput of short transfers on shaped links, for each queueing design that was considered.

    unshare -rn python journal/experiments/link_shaping.py --rate 1e6
    unshare -rn python journal/experiments/link_shaping.py --rate 1e6 --single-queue --queue-packets 64

Twelve phones each move 0.55 s worth of bytes twice: four up, four down and four both ways. The output is the
worst and the median goodput as a share of the link rate, and the delay of a 1 kB reply during a download.
"""

import argparse
import asyncio
import contextlib
import statistics
import subprocess
import sys
import time

from fedlap.simulation.network import namespaces as network
from fedlap.simulation.network import shaping
from fedlap.simulation.scenario.plan import get_worker_network

SERVER_ADDRESS, PORT = network.get_link_address(0), 9000


async def run_server():
    async def serve_connection(reader, writer):
        while line := await reader.readline():
            sent_bytes, reply_bytes = map(int, line.split())
            await reader.readexactly(sent_bytes)
            writer.write(bytes(reply_bytes))

    server = await asyncio.start_server(serve_connection, SERVER_ADDRESS, PORT, limit=2**22)
    print(flush=True)
    await server.serve_forever()


async def time_exchanges(address, sent_bytes, reply_bytes, count=2, delay_seconds=0.0):
    reader, writer = await asyncio.open_connection(SERVER_ADDRESS, PORT, local_addr=(address, 0))
    await asyncio.sleep(delay_seconds)
    durations = []
    for _ in range(count):
        start_time = time.monotonic()
        writer.write(b"%d %d\n" % (sent_bytes, reply_bytes) + bytes(sent_bytes))
        await reader.readexactly(reply_bytes)
        durations.append(time.monotonic() - start_time)
    return durations


async def run_phones(rate):
    async def measure_group(first_index, *arguments):
        addresses = [str(get_worker_network(0)[first_index + offset]) for offset in range(4)]
        results = await asyncio.gather(*(time_exchanges(address, *arguments) for address in addresses))
        return [seconds for durations in results for seconds in durations]

    size = int(rate * 0.55)
    groups = {"up": (1, size, 1), "down": (5, 0, size), "both-up": (9, size, 1), "both-down": (9, 0, size)}
    *results, replies = await asyncio.gather(
        *(measure_group(*group) for group in groups.values()), measure_group(5, 0, 1000, 1, 0.4)
    )
    for name, durations in zip(groups, results, strict=True):
        print(f"{name} {0.55 / max(durations):.2f}/{0.55 / statistics.median(durations):.2f}", end="  ")
    print(f"reply {max(replies) * 1000:.0f} ms")


def run_router(options):
    network._ROUTE_OPTIONS = f"onlink congctl {options.congestion_control}"
    if options.queue_packets:
        shaping._QUEUE_PACKETS = options.queue_packets
        shaping._RECEIVE_BUFFER_RANGE_BYTES = (2**22, 2**22)
    with contextlib.ExitStack() as stack:
        router = network.Router(
            stack, count := options.segments or shaping.compute_max_segment_count(options.rate)
        )
        server, worker = (
            router.create_namespace(0),
            router.create_namespace(1, get_worker_network(0), network.SegmentCounts(count, count)),
        )
        rates = {str(get_worker_network(0)[index + 1]): options.rate for index in range(options.phones)}
        start_time = time.monotonic()
        shaping.shape_links(worker, rates, rates, has_priority=not options.single_queue)
        print(f"set-up {time.monotonic() - start_time:.1f} s", end="  ", flush=True)
        command = [sys.executable, __file__, f"--rate={options.rate}", "--role"]
        with subprocess.Popen(
            [*server.command_prefix, *command, "server"], stdout=subprocess.PIPE
        ) as process:
            process.stdout.readline()
            subprocess.run([*worker.command_prefix, *command, "phones"])
            process.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=1e6, help="bytes per second")
    parser.add_argument("--phones", type=int, default=12)
    parser.add_argument("--congestion-control", default="reno")
    parser.add_argument("--queue-packets", type=int, help="bound the queue instead of the receive buffer")
    parser.add_argument("--segments", type=int, help="per GSO packet; default: half a burst")
    parser.add_argument("--single-queue", action="store_true", help="no priority for small packets")
    parser.add_argument("--role", default="router", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.role == "router":
        run_router(options)
    else:
        asyncio.run(run_server() if options.role == "server" else run_phones(options.rate))
