"""The links between sites, at the router. Routing tables send every packet for another site through `delay`.

Servers' packets first pass the shaper of their pair of sites. Phones' packets are only delayed.
"""

import itertools
import json
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from fedlap.protocol.errors import FedlapError
from fedlap.simulation.network import delay
from fedlap.simulation.network.namespaces import run_tool

_OUTPUT_PREFIX, _PHONE_PREFIX, _LINK_PREFIX = "delayed", "phones", "wan"
# After the rules of every ConnectionCut. It also numbers the tables.
_FIRST_RULE_PRIORITY = 30_000
_BURST_SECONDS = 0.005
_MIN_BURST_BYTES = 3028
_MIN_QUEUE_MILLISECONDS = 20
_MIN_ROUND_TRIP_SHARE = 0.8
_CONNECT_TIMEOUT_SECONDS = 30.0


class SiteAddresses(NamedTuple):
    servers: Sequence[str]
    phone_network: str


def connect_sites(
    exit_stack: ExitStack, sites: Sequence[SiteAddresses], round_trip_ms: float, mbit_per_second: float
) -> None:
    """A link queues one round trip of packets. With `mbit_per_second` 0, its rate is unlimited."""
    sites = [site._replace(servers=list(set(map(socket.gethostbyname, site.servers)))) for site in sites]
    # A relay's packets come back from the delay with a source address of this namespace.
    Path("/proc/sys/net/ipv4/conf/all/accept_local").write_text("1")
    # The kernel does not forward a packet that it has already matched to a relay's socket.
    Path("/proc/sys/net/ipv4/ip_early_demux").write_text("0")
    devices = {
        (source, target): f"{_LINK_PREFIX}{source}-{target}"
        for source, target in itertools.permutations(range(len(sites)), 2)
    }
    # Each has its own process, because one cannot forward the handshakes of a million phones.
    input_groups = [list(devices.values()), *([f"{_PHONE_PREFIX}{index}"] for index in range(len(sites)))]
    commands = []
    for index, inputs in enumerate(input_groups):
        names = [f"{_OUTPUT_PREFIX}{index}", *inputs]
        command = [sys.executable, "-m", delay.__name__, str(round_trip_ms / 2000), *names]
        process = exit_stack.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        if not (process.stdout and process.stdout.readline()):
            raise FedlapError("cluster.sites needs access to /dev/net/tun")
        commands += [f"link set {name} addrgenmode none txqueuelen 10000" for name in names]
        commands += [f"link set {name} up" for name in names]
        # A relay's address is local. Without that table, its packets would be delayed until their TTL ends.
        for table in ("local", "main"):
            commands.append(f"rule add priority {_FIRST_RULE_PRIORITY} iif {names[0]} table {table}")
    for source, site in enumerate(sites):
        server_table, phone_table = (_FIRST_RULE_PRIORITY + 2 * source + offset for offset in (1, 2))
        commands += [f"rule add priority {server_table} from {x} table {server_table}" for x in site.servers]
        commands.append(f"rule add priority {phone_table} from {site.phone_network} table {phone_table}")
        for target in set(range(len(sites))) - {source}:
            commands.append(
                f"route add {sites[target].phone_network} dev {_PHONE_PREFIX}{source} table {server_table}"
            )
            for address in sites[target].servers:
                commands.append(f"route add {address} dev {devices[source, target]} table {server_table}")
                commands.append(f"route add {address} dev {_PHONE_PREFIX}{source} table {phone_table}")
    run_tool(["ip", "-batch", "-"], commands)
    queue = "pfifo"
    if mbit_per_second:
        burst_bytes = max(round(mbit_per_second * 125_000 * _BURST_SECONDS), _MIN_BURST_BYTES)
        latency_ms = max(round_trip_ms, _MIN_QUEUE_MILLISECONDS)
        queue = f"tbf rate {mbit_per_second}mbit burst {burst_bytes} latency {latency_ms}ms"
    run_tool(["tc", "-batch", "-"], (f"qdisc replace dev {name} root {queue}" for name in devices.values()))


def require_round_trip(address: str, port: int, round_trip_ms: float) -> None:
    """Raise FedlapError if a server of another site is much nearer than `round_trip_ms`."""
    start_time = time.monotonic()
    with suppress(OSError):  # A refusal also takes one round trip.
        socket.create_connection((address, port), _CONNECT_TIMEOUT_SECONDS).close()
    if (measured_ms := 1000 * (time.monotonic() - start_time)) < _MIN_ROUND_TRIP_SHARE * round_trip_ms:
        raise FedlapError(
            f"{address} is at another site and {measured_ms:.0f} ms away, but cluster.site_round_trip_ms is "
            f"{round_trip_ms:g}: delay the traffic between the servers' hosts"
        )


def read_cross_site_bytes() -> int:
    """Return the bytes that servers have sent to other sites, with the headers of every segment."""
    queues = json.loads(run_tool(["tc", "-json", "-stats", "qdisc", "show"]))
    return sum(queue["bytes"] for queue in queues if queue["dev"].startswith(_LINK_PREFIX))
