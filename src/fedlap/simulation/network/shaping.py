"""Kernel shaping of every phone's link in both directions, inside the namespace of its worker.

The uplink is shaped on the namespace's device, and the downlink on an ifb device that receives its ingress.
A u32 hash on the phone's address selects its HTB class in constant time. journal/link-shaping.md has the
measurements behind the constants.
"""

import asyncio
import ipaddress
import itertools
import json
import math
import statistics
import time
from collections import OrderedDict
from collections.abc import Iterator, Mapping
from subprocess import PIPE
from typing import NamedTuple

from fedlap.protocol.errors import FedlapError
from fedlap.simulation.network.namespaces import DEVICE, TOOL_PATH, Namespace, SegmentCounts, run_tool

_DOWNLINK_DEVICE = "ifb0"
_FRAME_SIZE_BYTES = 1514
_BURST_SECONDS = 0.02
_MAX_SEGMENT_COUNT = 32
# A queue never overflows, because a loss can end in a retransmission timeout of 200 ms, a tenth of a
# scaled-down round. The phones' receive buffers bound its delay instead.
_QUEUE_PACKETS = 10_000
_RECEIVE_BUFFER_SECONDS = 0.125
_RECEIVE_BUFFER_RANGE_BYTES = (32 * 2**10, 4 * 2**20)
_SOURCE_OFFSET, _DESTINATION_OFFSET = 12, 16
_DEFAULT_CLASS = "ffff"
# Closed sockets still send their last packets.
_REUSE_DELAY_SECONDS = 1.0
_MAX_NEW_SLOTS_PER_BATCH = 16
# tc 6.1 leaks 24 kB for each link.
_MAX_LINKS_PER_PROCESS = 1000

MAX_PRIORITISED_PHONES = 3000
"""Above this many phones on a host, a link is one class and not three, so small packets get no priority.

For each new class the kernel walks a list of all classes of the machine (flow_indr_dev_setup_offload).
"""


class Link(NamedTuple):
    """Rates are in bytes per second, headers included."""

    address: str
    uplink_rate: float
    downlink_rate: float


def compute_max_segment_count(slowest_rate: float) -> int:
    """Return the size of a GSO packet that is half a burst. The other half absorbs late timers."""
    return min(max(int(slowest_rate * _BURST_SECONDS / 2 / _FRAME_SIZE_BYTES), 1), _MAX_SEGMENT_COUNT)


def shape_links(
    namespace: Namespace,
    uplinks: Mapping[str, float],
    downlinks: Mapping[str, float],
    has_priority: bool = True,
) -> None:
    """Limit each address to its rate in bytes per second, headers included."""
    prepare_shapers(namespace, statistics.median(downlinks.values()), min(uplinks.values()))
    pool = LinkPool(namespace.segment_counts, has_priority)
    links = (Link(address, rate, downlinks[address]) for address, rate in uplinks.items())
    namespace.run_batch("tc", [line for item in enumerate(links) for line in pool.configure_slot(*item)])


def prepare_shapers(namespace: Namespace, median_downlink_rate: float, slowest_rate: float) -> None:
    """Create the queues to which a LinkPool adds links. All addresses without one share `slowest_rate`."""
    smallest, largest = _RECEIVE_BUFFER_RANGE_BYTES
    buffer_bytes = round(median_downlink_rate * _RECEIVE_BUFFER_SECONDS)
    buffer_bytes = min(max(buffer_bytes, smallest), largest)
    namespace.set_option("ipv4/tcp_rmem", f"4096 {buffer_bytes} {buffer_bytes}")
    namespace.run_batch(
        "ip",
        [
            f"link add name {_DOWNLINK_DEVICE} txqueuelen {_QUEUE_PACKETS} up type ifb",
            f"link set {DEVICE} txqueuelen {_QUEUE_PACKETS}",
        ],
    )
    namespace.run_batch(
        "tc",
        [
            *_list_root_commands(DEVICE, _SOURCE_OFFSET, slowest_rate),
            *_list_root_commands(_DOWNLINK_DEVICE, _DESTINATION_OFFSET, slowest_rate),
            f"qdisc add dev {DEVICE} ingress",
            f"filter add dev {DEVICE} ingress protocol ip u32 match u32 0 0"
            f" action mirred egress redirect dev {_DOWNLINK_DEVICE}",
        ],
    )


def read_shaped_bytes(namespace: Namespace) -> tuple[int, int]:
    """Return the bytes that have crossed the downlinks and the uplinks, with the headers of every segment."""
    queues = json.loads(run_tool([*namespace.command_prefix, "tc", "-json", "-stats", "qdisc", "show"]))
    sizes = {queue["dev"]: queue["bytes"] for queue in queues if queue["kind"] == "htb"}
    return sizes[_DOWNLINK_DEVICE], sizes[DEVICE]


def _list_root_commands(device: str, address_offset: int, default_rate: float) -> Iterator[str]:
    yield f"qdisc add dev {device} root handle 1: htb default {_DEFAULT_CLASS}"
    limit = f"rate {default_rate:.0f}bps quantum {_FRAME_SIZE_BYTES}"
    yield f"class add dev {device} parent 1: classid 1:{_DEFAULT_CLASS} htb {limit}"
    add_filter = f"filter add dev {device} parent 1: protocol ip prio 1"
    yield f"{add_filter} handle 2: u32 divisor 256"
    yield f"{add_filter} u32 match u32 0 0 hashkey mask 0xff at {address_offset} link 2:"


class LinkPool:
    """Gives each connected phone of this process's namespace a slot: its own classes, at its own rates.

    A slot is reused, because the time to create a class grows with the number of classes.
    """

    def __init__(self, segment_counts: SegmentCounts, has_priority: bool) -> None:
        self._segment_counts, self._has_priority = segment_counts, has_priority
        self._filter_ids: dict[int, tuple[int, int]] = {}
        """By slot: the hash bucket, and the first of its two filters there."""
        self._used_filter_ids: set[tuple[int, int]] = set()
        self._slots: dict[str, int] = {}
        """By address."""
        self._shaped_events: dict[str, asyncio.Event] = {}
        """By the address of each link that has a slot or waits for one."""
        self._release_times: OrderedDict[str, float] = OrderedDict()
        """By address, in ascending order: since when its slot is unused."""
        self._waiting_links: dict[str, Link] = {}
        self._has_waiting_links = asyncio.Event()

    async def acquire_link(self, link: Link) -> None:
        """Return once the kernel shapes `link`, which it then does until release_link."""
        self._release_times.pop(link.address, None)
        if link.address not in self._slots:
            self._waiting_links[link.address] = link
            self._has_waiting_links.set()
        await self._shaped_events.setdefault(link.address, asyncio.Event()).wait()

    def release_link(self, link: Link) -> None:
        """No call of acquire_link for `link` may be waiting."""
        if link.address in self._slots:
            self._release_times.setdefault(link.address, time.monotonic())
        elif self._waiting_links.pop(link.address, None):
            del self._shaped_events[link.address]

    async def run_commands(self) -> None:
        """Configure the waiting links until cancelled. tc writes its errors to this process's stderr."""
        while True:
            process = await asyncio.create_subprocess_exec(
                "env", f"PATH={TOOL_PATH}", "tc", "-batch", "-", stdin=PIPE, stdout=PIPE
            )
            assert process.stdin is not None and process.stdout is not None
            try:
                link_count = 0
                while link_count < _MAX_LINKS_PER_PROCESS:
                    link_count += await self._configure_batch(process.stdin, process.stdout)
            finally:
                process.stdin.close()
                await process.wait()

    async def _configure_batch(self, stdin: asyncio.StreamWriter, stdout: asyncio.StreamReader) -> int:
        """Return the number of links. One that waits has no slot, so a slow kernel does not grow the pool."""
        while not self._waiting_links:
            self._has_waiting_links.clear()
            await self._has_waiting_links.wait()
        commands, events, max_slot_count = [], [], len(self._slots) + _MAX_NEW_SLOTS_PER_BATCH
        for address in list(self._waiting_links):
            slot = len(self._slots)
            if next(iter(self._release_times.values()), math.inf) + _REUSE_DELAY_SECONDS < time.monotonic():
                previous_address, _ = self._release_times.popitem(last=False)
                slot = self._slots.pop(previous_address)
                del self._shaped_events[previous_address]
            elif slot == max_slot_count:
                break
            self._slots[address] = slot
            commands += self.configure_slot(slot, self._waiting_links.pop(address))
            events.append(self._shaped_events[address])
        # The last command prints one line, when the others have taken effect.
        stdin.write("\n".join([*commands, "qdisc show dev lo\n"]).encode())
        if not await stdout.readline():
            raise FedlapError("tc exited while it configured a link")
        for event in events:
            event.set()
        return len(events)

    def configure_slot(self, slot: int, link: Link) -> list[str]:
        """Return the tc commands that give `slot` to `link`, and take it from its previous address."""
        address, previous_id = int(ipaddress.IPv4Address(link.address)), self._filter_ids.get(slot)
        self._used_filter_ids -= {previous_id}
        filter_ids = ((address & 0xFF, node) for node in itertools.count(1, 2))
        bucket, node = self._filter_ids[slot] = next(x for x in filter_ids if x not in self._used_filter_ids)
        self._used_filter_ids.add((bucket, node))
        parent, small_queue, large_queue = (f"1:{3 * slot + offset:x}" for offset in (1, 2, 3))
        # Packets below 128 bytes go first, so that the acknowledgements of one transfer do not wait
        # behind the data of the opposite one.
        matches = {small_queue: "match u16 0 0xff80 at 2", large_queue: ""}
        matches = matches if self._has_priority else {parent: ""}
        commands = []
        for device, offset, rate, segment_count in (
            (DEVICE, _SOURCE_OFFSET, link.uplink_rate, self._segment_counts.uplink),
            (_DOWNLINK_DEVICE, _DESTINATION_OFFSET, link.downlink_rate, self._segment_counts.downlink),
        ):
            packet_bytes = segment_count * _FRAME_SIZE_BYTES
            # HTB sends one more packet on an empty bucket, so the bucket is one packet below the burst.
            burst_bytes = max(round(rate * _BURST_SECONDS) - packet_bytes, _FRAME_SIZE_BYTES)
            limit = f"ceil {rate:.0f}bps cburst {burst_bytes} quantum {packet_bytes}"
            set_class = f"class replace dev {device} parent"
            filters = f"dev {device} parent 1: protocol ip prio 1 handle"
            commands += [
                f"{set_class} 1: classid {parent} htb rate {rate:.0f}bps burst {burst_bytes} {limit}"
            ]
            for index, (queue, match) in enumerate(matches.items()):
                if queue != parent:  # It borrows its whole rate.
                    options = f"rate 1bps burst 1 prio {index} {limit}"
                    commands.append(f"{set_class} {parent} classid {queue} htb {options}")
                if previous_id is not None:
                    commands += [
                        f"filter delete {filters} 2:{previous_id[0]:x}:{previous_id[1] + index:x} u32"
                    ]
                commands.append(
                    f"filter add {filters} 2:{bucket:x}:{node + index:x} u32 ht 2:{bucket:x}:"
                    f" match u32 {address:#x} 0xffffffff at {offset} {match} flowid {queue}"
                )
        return commands
