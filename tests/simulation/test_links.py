"""Shaped links. Run as a script inside a private namespace, this file prints what it measured."""

import contextlib
import json
import socket
import subprocess
import sys
import threading
import time

import pytest

from fedlap.simulation.network.faults import ConnectionCut, SlowLink
from fedlap.simulation.network.namespaces import (
    Router,
    SegmentCounts,
    get_isolation_command,
    is_isolation_permitted,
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


def serve_transfers(listener):
    while True:
        with listener.accept()[0] as connection:
            connection.recv(SIZE_BYTES, socket.MSG_WAITALL)
            connection.sendall(b"\0")
            connection.recv(1)
            connection.sendall(bytes(SIZE_BYTES))


def time_transfers(unreachable_address=None):
    durations = {}
    for address in UPLINKS:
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
    run_router(int(sys.argv[2])) if sys.argv[1] == "router" else time_transfers(*sys.argv[2:])
