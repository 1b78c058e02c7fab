"""Conversion of the operator's [SITE=]HOST[:PORT] arguments into node addresses."""

import ipaddress
import itertools
import re
from collections.abc import Sequence

import msgspec

from fedlap.operations.cluster.host_names import normalise_url, parse_address
from fedlap.protocol.encoding import IDENTIFIER_SYNTAX, Identifier
from fedlap.protocol.errors import InvalidInputError
from fedlap.runtime.config import PeerConfig
from fedlap.security.roles import NodeRole

DEFAULT_BASE_PORT = 7400
_PORT_OFFSETS: dict[NodeRole, int] = {"coordinator": 0, "aggregator": 30, "key_holder": 20}
_PORT_STEPS: dict[NodeRole, int] = {"coordinator": 3, "aggregator": 1, "key_holder": 1}
_REPLICATION_PORT_OFFSET = 15
_LOCALHOST_ALIASES = {"localhost", "127.0.0.1", "::1"}
_MAX_NODE_COUNT = 1000


def parse_site(name: str) -> str:
    """Return the label in lower case, so that two spellings do not count as two sites."""
    try:
        return str(msgspec.convert(name.strip().lower(), Identifier))
    except msgspec.ValidationError:
        raise InvalidInputError(f"{name[:80]!r} is not the name of a site ({IDENTIFIER_SYNTAX})") from None


def parse_sites(text: str) -> list[str]:
    """`text` is comma-separated names, or a number of sites."""
    if re.fullmatch(r"\s*[0-9]{0,3}\s*", text):
        return [f"site-{index + 1}" for index in range(int(text.strip() or 0))]
    return list(map(parse_site, text.strip(", ").split(",")))


def _split_address(address: str) -> tuple[str, str, int | None]:
    site, separator, remainder = address.partition("=")
    if separator and "/" not in site:
        return parse_site(site), *parse_address(remainder)
    return "", *parse_address(address)


def create_peer(
    role: NodeRole,
    node_id: str,
    address: str,
    peers: Sequence[PeerConfig],
    base_port: int = DEFAULT_BASE_PORT,
    default_site: str = "",
) -> PeerConfig:
    """Parse `address`. Without a port, take the role's first one that no node of `peers` uses on that host.

    A coordinator's replication listener takes the first free port from 15 above the lowest coordinator port
    of its host. Without a site, the node gets that of its host's other nodes, or else `default_site`.
    """
    site, host, port = _split_address(address)
    host_peers = [peer for peer in peers if peer.host == host or {peer.host, host} <= _LOCALHOST_ALIASES]
    used_ports = {port for peer in host_peers for port in peer.ports}
    if port is None:
        port = base_port + _PORT_OFFSETS[role]
        while port in used_ports:
            port += _PORT_STEPS[role]
    if port in used_ports:
        raise InvalidInputError(f"two listeners share port {port} on host {host}")
    replication_port = 0
    if role == "coordinator":
        coordinator_ports = [peer.port for peer in host_peers if peer.replication_port]
        candidates = itertools.count(min([port, *coordinator_ports]) + _REPLICATION_PORT_OFFSET)
        replication_port = next(each for each in candidates if each not in used_ports and each != port)
    if port <= 0 or max(port, replication_port) >= 2**16:
        raise InvalidInputError(f"port {port} of address {address!r} is out of range")
    if not (site or is_loopback_host(host)):
        site = next((peer.site for peer in host_peers if peer.site), "")
    return PeerConfig(node_id, host, port, replication_port, site or default_site)


def create_peers(
    role: NodeRole,
    addresses: Sequence[str],
    base_port: int = DEFAULT_BASE_PORT,
    other_peers: Sequence[PeerConfig] = (),
    default_sites: Sequence[str] = (),
) -> list[PeerConfig]:
    """Return one node per address, named ROLE-1, ROLE-2 and so on. They take `default_sites` in turn."""
    sites = itertools.cycle(default_sites or [""])
    peers: list[PeerConfig] = []
    for number, address in enumerate(addresses, start=1):
        node_id = f"{role.replace('_', '-')}-{number}"
        peers.append(create_peer(role, node_id, address, [*other_peers, *peers], base_port, next(sites)))
    return peers


def list_hosts(text: str) -> list[str]:
    """Return the hosts of comma-separated addresses, or none if `text` is a number of nodes."""
    is_count = re.fullmatch(r"\s*[0-9]{1,4}\s*", text) and int(text) <= _MAX_NODE_COUNT
    return [] if is_count else [_split_address(address)[1] for address in text.replace(",", " ").split()]


def parse_peers(
    role: NodeRole,
    text: str,
    base_port: int,
    other_peers: Sequence[PeerConfig] = (),
    default_hosts: Sequence[str] = (),
    default_sites: Sequence[str] = (),
) -> list[PeerConfig]:
    """`text` is comma-separated addresses, or a number of nodes on `default_hosts` or else on loopback."""
    addresses = text.replace(",", " ").split()
    if addresses and not list_hosts(text):
        hosts = itertools.cycle(
            f"[{host}]" if ":" in host else host for host in default_hosts or ["127.0.0.1"]
        )
        addresses = list(itertools.islice(hosts, int(text)))
    if not addresses:
        raise InvalidInputError(f"a cluster needs at least one {role.replace('_', ' ')}")
    return create_peers(role, addresses, base_port, other_peers, default_sites)


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def choose_listen_host(host: str) -> str:
    """Keep a loopback node off the network. Any other listens on all addresses, which also suits NAT."""
    if is_loopback_host(host):
        return "127.0.0.1" if host == "localhost" else host
    return "::"


def parse_public_url(text: str) -> str:
    """Return the template of the nodes' public URLs. Without `{node}`, the node id becomes the path."""
    url = normalise_url(text)
    return url if "{node}" in url else url + "/{node}"
