"""Kernel shaping of every phone's link in both directions, inside the namespace of its worker.

The uplink is shaped on the namespace's device, and the downlink on an ifb device that receives its ingress.
A u32 hash on the phone's address selects its HTB class in constant time. journal/link-shaping.md has the
measurements behind the constants.
"""

import ipaddress
import json
import statistics
from collections.abc import Iterator, Mapping

from fedlap.simulation.network.namespaces import DEVICE, Namespace, run_tool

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

MAX_PRIORITISED_PHONES = 3000
"""Above this many phones on a host, a link is one class and not three, so small packets get no priority.

For each new class the kernel walks a list of all classes of the machine (flow_indr_dev_setup_offload).
"""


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
    smallest, largest = _RECEIVE_BUFFER_RANGE_BYTES
    buffer_bytes = round(statistics.median(downlinks.values()) * _RECEIVE_BUFFER_SECONDS)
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
            *_list_class_commands(DEVICE, uplinks, namespace.segment_counts.uplink, has_priority),
            *_list_filter_commands(DEVICE, uplinks, _SOURCE_OFFSET, has_priority),
            *_list_class_commands(
                _DOWNLINK_DEVICE, downlinks, namespace.segment_counts.downlink, has_priority
            ),
            *_list_filter_commands(_DOWNLINK_DEVICE, downlinks, _DESTINATION_OFFSET, has_priority),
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


def _get_class_ids(phone_index: int) -> list[str]:
    """Return the classes of a phone's link, of its small packets and of its other packets."""
    return [f"1:{3 * phone_index + offset:x}" for offset in (1, 2, 3)]


def _list_class_commands(
    device: str, rates: Mapping[str, float], segment_count: int, has_priority: bool
) -> Iterator[str]:
    packet_bytes = segment_count * _FRAME_SIZE_BYTES
    yield f"qdisc add dev {device} root handle 1: htb"
    for index, rate in enumerate(rates.values()):
        link, *queues = _get_class_ids(index)
        # HTB sends one more packet on an empty bucket, so the bucket is one packet smaller than the burst.
        bucket_bytes = max(round(rate * _BURST_SECONDS) - packet_bytes, _FRAME_SIZE_BYTES)
        limit = f"ceil {rate:.0f}bps cburst {bucket_bytes} quantum {packet_bytes}"
        add_class = f"class add dev {device}"
        yield f"{add_class} parent 1: classid {link} htb rate {rate:.0f}bps burst {bucket_bytes} {limit}"
        # Both queues borrow their whole rate from the link. Small packets go first, so that the
        # acknowledgements of one transfer do not wait behind the data of the opposite one.
        for priority, queue in enumerate(queues if has_priority else ()):
            yield f"{add_class} parent {link} classid {queue} htb rate 1bps burst 1 prio {priority} {limit}"


def _list_filter_commands(
    device: str, rates: Mapping[str, float], address_offset: int, has_priority: bool
) -> Iterator[str]:
    add_filter = f"filter add dev {device} parent 1: protocol ip prio 1"
    yield f"{add_filter} handle 2: u32 divisor 256"
    yield f"{add_filter} u32 match u32 0 0 hashkey mask 0xff at {address_offset} link 2:"
    for index, address in enumerate(rates):
        link, small_queue, large_queue = _get_class_ids(index)
        value = int(ipaddress.IPv4Address(address))
        match = f"{add_filter} u32 ht 2:{value & 0xFF:x}: match u32 {value:#x} 0xffffffff at {address_offset}"
        if has_priority:
            yield f"{match} match u16 0 0xff80 at 2 flowid {small_queue}"  # IP total length below 128
        yield f"{match} flowid {large_queue if has_priority else link}"
