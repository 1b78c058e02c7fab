"""Shaped links. Run as a script inside a private namespace, this file prints what it measured."""

import asyncio
import contextlib
import json
import re
import socket
import subprocess
import sys
import threading
import time

import pytest

from fedlap.runtime.tasks import run_until_first_exit
from fedlap.simulation.network import shaping
from fedlap.simulation.network.faults import ConnectionCut, SlowLink
from fedlap.simulation.network.namespaces import (
    Router,
    SegmentCounts,
    get_isolation_command,
    is_isolation_permitted,
    run_tool,
)
from fedlap.simulation.network.shaping import compute_max_segment_count, read_shaped_bytes, shape_links
from fedlap.simulation.scenario.plan import get_worker_network

SIZE_BYTES = 240_000
SLOW_RATE = 600_000
SERVER = ("198.18.0.1", 9000)
# The two addresses share a bucket of the u32 hash.
UPLINKS = {"240.0.0.1": 800_000, "240.0.1.1": 3_200_000}
DOWNLINKS = {"240.0.0.1": 3_200_000, "240.0.1.1": 800_000}


@pytest.mark.skipif(not is_isolation_permitted(), reason="needs namespaces")
@pytest.mark.parametrize("segment_count", [1, compute_max_segment_count(min(UPLINKS.values()))])
def test_no_transfer_exceeds_its_link_and_a_partition_drops_packets(segment_count):
    command = [*get_isolation_command(), sys.executable, __file__, "router", str(segment_count)]
    output = subprocess.check_output(command)
    shaped, byte_counts, *cuts, unaffected_count, slowed, affected_count = map(
        json.loads, output.splitlines()
    )
    for address, durations in shaped.items():
        for seconds, rate in zip(durations, (UPLINKS[address], DOWNLINKS[address]), strict=True):
            burst_bytes = max(0.02 * rate, 2 * 1514)
            assert seconds >= (SIZE_BYTES - burst_bytes) / rate
    # Each segment carries at most 1,460 bytes in a frame of 1,514.
    assert min(byte_counts) >= len(UPLINKS) * SIZE_BYTES * 1514 / 1460
    # The phones open the connections, so a cut of incoming ones drops nothing.
    assert [list(durations) for durations in cuts[::2]] == [["240.0.1.1"], ["240.0.1.1"], list(UPLINKS)]
    assert [packet_count > 0 for packet_count in cuts[1::2]] == [True, True, False]
    assert unaffected_count == 0 < affected_count
    assert min(min(durations) for durations in slowed.values()) > 0.95 * SIZE_BYTES / SLOW_RATE


@pytest.mark.skipif(not is_isolation_permitted(), reason="needs namespaces")
@pytest.mark.parametrize("has_priority", [0, 1])
def test_reused_slot_has_the_rates_of_its_new_link(has_priority):
    command = [*get_isolation_command(), sys.executable, __file__, "pool_router", str(has_priority)]
    *transfers, classes = subprocess.check_output(command, text=True).splitlines()
    assert len(transfers) == 3
    for transfer in transfers:
        ((address, durations),) = json.loads(transfer).items()
        for seconds, rate in zip(durations, (UPLINKS[address], DOWNLINKS[address]), strict=True):
            assert seconds >= (SIZE_BYTES - 0.02 * rate) / rate
    sent_bytes = json.loads(classes)
    assert len(sent_bytes) == 2 + 2 * has_priority
    assert sent_bytes["1:1"] > 3 * SIZE_BYTES > 100 * sent_bytes["1:ffff"]


def run_pool_router(has_priority):
    with contextlib.ExitStack() as stack:
        namespace = Router(stack).create_namespace(0, get_worker_network(0))
        shaping.prepare_shapers(namespace, 3_200_000, 1e8)
        threading.Thread(target=serve_transfers, args=[socket.create_server(SERVER)], daemon=True).start()
        subprocess.run(
            [*namespace.command_prefix, sys.executable, __file__, "pool", has_priority], check=True
        )
        output = run_tool([*namespace.command_prefix, "tc", "-stats", "class", "show", "dev", "eth0"])
        counts = re.findall(r"class htb (\S+).*\s+Sent (\d+)", output)
        print(json.dumps({class_id: int(size_bytes) for class_id, size_bytes in counts}))


async def use_links_in_turn(has_priority):
    shaping._REUSE_DELAY_SECONDS = 0
    pool = shaping.LinkPool(SegmentCounts(), has_priority == "1")

    async def transfer_on_each_link():
        for address in (*UPLINKS, "240.0.0.1"):
            await pool.acquire_link(link := shaping.Link(address, UPLINKS[address], DOWNLINKS[address]))
            time_transfers(addresses=[address])
            pool.release_link(link)

    await run_until_first_exit(pool.run_commands(), transfer_on_each_link())


def serve_transfers(listener):
    while True:
        with listener.accept()[0] as connection:
            connection.recv(SIZE_BYTES, socket.MSG_WAITALL)
            connection.sendall(b"\0")
            connection.recv(1)
            connection.sendall(bytes(SIZE_BYTES))


def time_transfers(unreachable_address=None, addresses=UPLINKS):
    durations = {}
    for address in addresses:
        timeout_seconds = 0.3 if address == unreachable_address else 60
        with (
            contextlib.suppress(TimeoutError),
            socket.create_connection(SERVER, timeout_seconds, (address, 0)) as link,
        ):
            link.settimeout(None)
            for sent_bytes, received_bytes in ((SIZE_BYTES, 1), (1, SIZE_BYTES)):
                start_time = time.monotonic()
                link.sendall(bytes(sent_bytes))
                link.recv(received_bytes, socket.MSG_WAITALL)
                durations.setdefault(address, []).append(time.monotonic() - start_time)
    print(json.dumps(durations))


def run_router(segment_count):
    with contextlib.ExitStack() as stack:
        router = Router(stack, segment_count)
        namespace = router.create_namespace(
            0, get_worker_network(0), SegmentCounts(segment_count, segment_count)
        )
        shape_links(namespace, UPLINKS, DOWNLINKS)
        threading.Thread(target=serve_transfers, args=[socket.create_server(SERVER)], daemon=True).start()
        command = [*namespace.command_prefix, sys.executable, __file__, "phones"]
        subprocess.run(command, check=True)
        print(json.dumps(read_shaped_bytes(namespace)), flush=True)
        for direction, arguments in (("both", ["240.0.0.1"]), ("outgoing", ["240.0.0.1"]), ("incoming", [])):
            cut = ConnectionCut(["240.0.0.1"], [SERVER[0]], direction)
            subprocess.run([*command, *arguments], check=True)
            print(cut.count_packets(), flush=True)
            cut.repair_network()
        for peer, output in (("198.18.0.9", subprocess.DEVNULL), (SERVER[0], None)):
            link = SlowLink(namespace, [peer], 8 * SLOW_RATE / 1e6)
            subprocess.run(command, check=True, stdout=output)
            print(link.count_packets(), flush=True)


if __name__ == "__main__":
    {
        "router": lambda segment_count: run_router(int(segment_count)),
        "phones": time_transfers,
        "pool_router": run_pool_router,
        "pool": lambda has_priority: asyncio.run(use_links_in_turn(has_priority)),
    }[sys.argv[1]](*sys.argv[2:])
