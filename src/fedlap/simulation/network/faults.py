"""Cut connections and slow links between a router's namespaces. Each counts the packets that it affects."""

import itertools
import json
from collections.abc import Collection, Iterator

from fedlap.simulation.network.namespaces import DEVICE, Namespace, read_device_counters, run_tool
from fedlap.simulation.scenario import CutDirection

# Servers listen below the kernel's ephemeral ports, so the ports of a packet show who opened its connection.
_LISTENING_PORTS = "1-32767"
_SLOW_LINK_OPTIONS = "burst 3028 latency 200ms"
_routing_tables = itertools.count(1000)


class ConnectionCut:
    """Silently drops the packets between `addresses` and `peers` at the router. Cuts may overlap.

    Routing rules send them to an ifb device, which counts and discards packets that tc did not redirect.
    """

    def __init__(self, addresses: Collection[str], peers: Collection[str], direction: CutDirection) -> None:
        table = next(_routing_tables)
        self._device = f"sink{table}"
        self._rules = [
            f"priority {table} {selector} table {table}"
            for address, peer in itertools.product(addresses, peers)
            for selector in _list_selectors(address, peer, direction)
        ]
        commands = [
            f"link add name {self._device} type ifb",
            # Otherwise the device sends IPv6 packets of its own, which would count.
            f"link set {self._device} addrgenmode none",
            f"link set {self._device} up",
            f"route add default dev {self._device} table {table}",
        ]
        run_tool(["ip", "-batch", "-"], [*commands, *(f"rule add {rule}" for rule in self._rules)])

    def count_packets(self) -> int:
        return read_device_counters("self", self._device).received_packets

    def repair_network(self) -> None:
        run_tool(["ip", "-batch", "-"], (f"rule delete {rule}" for rule in self._rules))


def _list_selectors(address: str, peer: str, direction: CutDirection) -> Iterator[str]:
    if direction == "both":
        yield from (f"from {address} to {peer}", f"from {peer} to {address}")
        return
    client, server = (address, peer) if direction == "outgoing" else (peer, address)
    yield f"from {client} to {server} ipproto tcp dport {_LISTENING_PORTS}"
    yield f"from {server} to {client} ipproto tcp sport {_LISTENING_PORTS}"


class SlowLink:
    """Limits a server's traffic with `peers`, in both directions."""

    def __init__(self, namespace: Namespace, peers: Collection[str], mbit_per_second: float) -> None:
        self._ends = [([], namespace.router_device, "src"), (namespace.command_prefix, DEVICE, "dst")]
        self.repair_network()
        for prefix, device, field in self._ends:
            # HTB only classifies, and sends packets without a class at once.
            commands = [
                f"qdisc replace dev {device} root handle 1: htb",
                f"class add dev {device} parent 1: classid 1:1 htb rate 100gbit burst 1m cburst 1m",
                f"qdisc add dev {device} parent 1:1 tbf rate {mbit_per_second}mbit {_SLOW_LINK_OPTIONS}",
                *(
                    f"filter add dev {device} parent 1: protocol ip u32 match ip {field} {peer} flowid 1:1"
                    for peer in peers
                ),
            ]
            run_tool([*prefix, "tc", "-batch", "-"], commands)

    def count_packets(self) -> int:
        """Return how often a packet had to wait for the rate."""
        queues = [queue for output in self._run_on_both_ends("show") for queue in json.loads(output)]
        return sum(queue["overlimits"] for queue in queues if queue["kind"] == "tbf")

    def repair_network(self) -> None:
        self._run_on_both_ends("replace", "root", "pfifo")

    def _run_on_both_ends(self, verb: str, *options: str) -> list[str]:
        return [
            run_tool([*prefix, "tc", "-json", "-stats", "qdisc", verb, "dev", device, *options])
            for prefix, device, _ in self._ends
        ]
