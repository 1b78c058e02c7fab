"""Delays the packets that are routed to TUN devices, because not every kernel has netem.

Usage: python -m fedlap.simulation.network.delay SECONDS OUTPUT_DEVICE INPUT_DEVICE...

It creates the devices, prints an empty line, and stops at the end of its input.
"""

import collections
import contextlib
import fcntl
import os
import select
import struct
import sys
import time

_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_DEVICE_FLAGS = 0x0001 | 0x1000 | 0x4000  # IFF_TUN, IFF_NO_PI and IFF_VNET_HDR
# TUN_F_CSUM and TUN_F_TSO4: a GSO packet passes whole, so that 1 Gbit/s needs few system calls.
_OFFLOAD_FLAGS = 0x01 | 0x02
_MAX_PACKET_BYTES = 2**16 + 64
_MAX_BATCH_PACKETS = 64


def _create_device(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _DEVICE_FLAGS))
    fcntl.ioctl(descriptor, _TUNSETOFFLOAD, _OFFLOAD_FLAGS)
    return descriptor


def main() -> None:
    delay_seconds = float(sys.argv[1])
    output, *inputs = map(_create_device, sys.argv[2:])
    print(flush=True)
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout_seconds = max(packets[0][0] - time.monotonic(), 0) if packets else None
        for descriptor in select.select([sys.stdin.fileno(), *inputs], [], [], timeout_seconds)[0]:
            if descriptor == sys.stdin.fileno():
                return
            due_time = time.monotonic() + delay_seconds
            with contextlib.suppress(BlockingIOError):
                for _ in range(_MAX_BATCH_PACKETS):
                    packets.append((due_time, os.read(descriptor, _MAX_PACKET_BYTES)))
        now = time.monotonic()
        while packets and packets[0][0] <= now:
            os.write(output, packets.popleft()[1])


if __name__ == "__main__":
    main()
