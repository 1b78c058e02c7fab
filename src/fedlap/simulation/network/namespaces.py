"""Private network namespaces: one per server and per fleet worker, joined by a router.

The router is the namespace of the calling process, which must be a private one. The namespaces have no
names and no mounts. Each lives as long as a process inside it, so runs cannot collide or leave any behind.
"""

import functools
import ipaddress
import os
import subprocess
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from fedlap.protocol.errors import FedlapError

DEVICE = "eth0"
_LINK_NETWORK = ipaddress.IPv4Network("198.18.0.0/15")
_ROUTER_ADDRESS = _LINK_NETWORK[1]
# Debian leaves the directories of ip and tc out of an ordinary user's PATH.
TOOL_PATH = os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"])
# The host's default may be BBR, whose pacing timers would be charged to the servers.
_ROUTE_OPTIONS = "onlink congctl reno"
# Both ends share one MAC address and need no ARP, whose settings a namespace inherits from the host.
_LINK_OPTIONS = "mtu 1500 arp off address 02:00:00:00:00:01"


def get_link_address(link_index: int) -> str:
    return str(_LINK_NETWORK[link_index + 2])


def get_isolation_command() -> list[str]:
    """Return the prefix that runs a command as root of new network and mount namespaces."""
    return ["unshare", "--net", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]


@functools.cache
def is_isolation_permitted() -> bool:
    """Return whether this user can create namespaces, and the kernel has what shaping needs."""
    script = (
        "ip link add name one type veth peer name two && ip link add name three type ifb"
        " && tc qdisc add dev one root htb && tc qdisc add dev one ingress && nsenter --version"
        " && tc filter add dev one ingress u32 match u32 0 0 action mirred egress redirect dev three"
    )
    try:
        run_tool([*get_isolation_command(), "sh", "-c", script])
    except (FedlapError, OSError):
        return False
    return True


def run_tool(command: Sequence[str], input_lines: Iterable[str] = ()) -> str:
    result = subprocess.run(
        command,
        input="".join(f"{line}\n" for line in input_lines),
        text=True,
        capture_output=True,
        env={**os.environ, "PATH": TOOL_PATH},
    )
    if result.returncode:
        raise FedlapError(f"`{' '.join(command)}` failed: {result.stderr.strip()[-500:]}")
    return result.stdout


class DeviceCounters(NamedTuple):
    """A GSO packet counts once, with one set of headers."""

    received_bytes: int
    received_packets: int
    sent_bytes: int


def read_device_counters(pid: int | str, device: str) -> DeviceCounters:
    """Return the counters of `device` in the network namespace of process `pid`."""
    lines = (line.partition(":") for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines())
    counters = next(counters for name, _, counters in lines if name.strip() == device).split()
    return DeviceCounters(int(counters[0]), int(counters[1]), int(counters[8]))


class SegmentCounts(NamedTuple):
    """The most 1500-byte packets that cross a phone's link together, as one GSO packet."""

    uplink: int = 1
    downlink: int = 1


_SINGLE_SEGMENTS = SegmentCounts()


class Namespace:
    """A network namespace that a child process holds open until `close` or the end of this process."""

    def __init__(self, router_device: str, segment_counts: SegmentCounts) -> None:
        self.router_device = router_device
        """The other end of DEVICE."""
        self.segment_counts = segment_counts
        self._holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        assert self._holder.stdout is not None
        if not self._holder.stdout.readline():
            raise FedlapError("`unshare --net` could not create a network namespace")
        self.pid = self._holder.pid
        self.command_prefix = ["nsenter", f"--net=/proc/{self.pid}/ns/net"]

    def close(self) -> None:
        self._holder.communicate()

    def run_batch(self, tool: str, commands: Iterable[str]) -> None:
        run_tool([*self.command_prefix, tool, "-batch", "-"], commands)

    def set_option(self, name: str, value: str) -> None:
        """Write the file `name` under /proc/sys/net."""
        run_tool([*self.command_prefix, "tee", f"/proc/sys/net/{name}"], [value])

    def read_traffic(self) -> tuple[int, int]:
        """Return the bytes that the namespace has received and sent."""
        counters = read_device_counters(self.pid, DEVICE)
        return counters.received_bytes, counters.sent_bytes


def _steer_packets(namespace: Namespace, link_index: int) -> None:
    """Process all packets that arrive at the future devices of `namespace` on one CPU.

    The shapers' timers and the replies that a packet causes then stay on that CPU. Steering by flow would
    interrupt another CPU for each packet, and no steering would shape inside the servers' system calls.
    """
    cpus = sorted(os.sched_getaffinity(0))
    # The process ID makes concurrent runs start at different CPUs.
    cpu = cpus[(os.getpid() + link_index) % len(cpus)]
    namespace.set_option("core/rps_default_mask", (1 << cpu).to_bytes(4 * (cpu // 32 + 1)).hex(",", 4))


class Router:
    """Forwards between the namespaces that it creates."""

    def __init__(self, exit_stack: ExitStack, server_segment_count: int = 1) -> None:
        """`server_segment_count` is the size of a GSO packet that every downlink accepts."""
        self._exit_stack = exit_stack
        self._server_segment_count = server_segment_count
        self._run_batch(["link set lo up", f"address add {_ROUTER_ADDRESS}/32 dev lo"])
        # The rules of a ConnectionCut go before the local table, so that they also cut off the relays.
        self._run_batch(["rule add priority 32000 table local", "rule delete priority 0"])
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for name in ("all", "default"):
            # Reverse-path filtering would drop the packets of a ConnectionCut before it counts them.
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")

    def create_namespace(
        self,
        link_index: int,
        subnet: ipaddress.IPv4Network | None = None,
        segment_counts: SegmentCounts = _SINGLE_SEGMENTS,
        other_subnets: Iterable[ipaddress.IPv4Network] = (),
    ) -> Namespace:
        """Create a namespace that owns get_link_address(link_index) and every address of the subnets."""
        address, device = get_link_address(link_index), f"link{link_index}"
        namespace = Namespace(device, segment_counts)
        self._exit_stack.callback(namespace.close)
        # A shaper passes a GSO packet as one burst. The router splits a larger one into single segments.
        inner, outer = (
            _LINK_OPTIONS + (f" gso_max_segs {count}" if subnet else "") for count in segment_counts
        )
        # Older kernels lack these options, which only save CPU time.
        with suppress(FedlapError):
            if subnet:
                _steer_packets(namespace, link_index)
            elif self._server_segment_count > 1:
                # TCP then sizes a GSO packet by the larger of this count and 1 ms of its connection's rate.
                namespace.set_option("ipv4/tcp_min_tso_segs", str(self._server_segment_count))
                namespace.set_option("ipv4/tcp_tso_rtt_log", "0")
        router_commands = [
            f"link add name {device} {outer} type veth peer name {DEVICE} {inner} netns {namespace.pid}",
            f"link set {device} up",
            f"route add {address} dev {device} metric 1",
        ]
        namespace_commands = [
            "link set lo up",
            f"address add {address}/32 dev {DEVICE}",
            f"link set {DEVICE} up",
            f"route add default via {_ROUTER_ADDRESS} dev {DEVICE} {_ROUTE_OPTIONS}",
        ]
        for network in (subnet, *other_subnets) if subnet else ():
            router_commands.append(f"route add {network} via {address} dev {device} {_ROUTE_OPTIONS}")
            namespace_commands.append(f"route add local {network} dev lo")
        self._run_batch(router_commands)
        namespace.run_batch("ip", namespace_commands)
        return namespace

    def add_local_addresses(self, addresses: Iterable[str]) -> None:
        self._run_batch(f"address add {address}/32 dev lo" for address in addresses)

    def _run_batch(self, commands: Iterable[str]) -> None:
        run_tool(["ip", "-batch", "-"], commands)
