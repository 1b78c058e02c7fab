"""Hosts, addresses and URLs as people write them, in the one form that certificates and clients agree on."""

import ipaddress
import re

import yarl

from fedlap.protocol.errors import InvalidInputError

_ADDRESS_PATTERN = re.compile(
    r"(?:\[(?P<ipv6>[^\]]*:[^\]]*)\]|(?P<name>[^\s:/\[\]]+))(?::(?P<port>[0-9]{1,10}))?"
)
_URL_PATTERN = re.compile(
    r"(?i:https)://(?P<address>[^/?#]+)(?P<path>(?:/[A-Za-z0-9_~%-][A-Za-z0-9._~%-]*)*)/*"
)
_LABEL_PATTERN = re.compile(r"(?!-)[a-z0-9_-]{1,63}(?<!-)")
# Resolvers read a name that ends like this as an IPv4 address, with octal or omitted parts.
_NUMBER_PATTERN = re.compile(r"[0-9]+|0x[0-9a-f]*")
_MAX_NAME_LENGTH = 253
_NODE_PLACEHOLDER = "0-node-id-placeholder"


def parse_address(address: str) -> tuple[str, int | None]:
    """Return the canonical host of `address`, and its port if it has one."""
    if (match := _ADDRESS_PATTERN.fullmatch(address.strip())) is None:
        hint = ": omit the scheme and the path" if "/" in address else ""
        raise InvalidInputError(f"address {address!r} is not HOST, HOST:PORT, [IPV6] or [IPV6]:PORT{hint}")
    port = int(match["port"]) if match["port"] else None
    if port is not None and not 0 < port < 2**16:
        raise InvalidInputError(f"port {port} of address {address!r} is out of range")
    try:
        return _normalise_ip(match["ipv6"]) if match["ipv6"] else _normalise_name(match["name"]), port
    except ValueError as error:
        raise InvalidInputError(f"address {address!r} is invalid: {error}") from error


def normalise_url(url: str) -> str:
    """Return `url` with a canonical host and no trailing slash. `{node}` may be in its host and its path."""
    if (match := _URL_PATTERN.fullmatch(url.strip().replace("{node}", _NODE_PLACEHOLDER))) is None:
        raise InvalidInputError(f"URL {url!r} is not https://HOST[:PORT][/PATH]")
    try:
        host, port = parse_address(match["address"])
    except InvalidInputError as error:
        raise InvalidInputError(f"URL {url!r}: {str(error).replace(_NODE_PLACEHOLDER, '{node}')}") from error
    if any(label.startswith("xn--") and _NODE_PLACEHOLDER in label for label in host.split(".")):
        raise InvalidInputError(f"URL {url!r}: the label with {{node}} must be ASCII")
    address = (f"[{host}]" if ":" in host else host) + (f":{port}" if port else "")
    return f"https://{address}{match['path']}".replace(_NODE_PLACEHOLDER, "{node}")


def _normalise_name(name: str) -> str:
    # The HTTP client applies the same IDNA encoding, and omits a trailing dot from the name that it verifies.
    host = (yarl.URL.build(scheme="https", host=name).raw_host or "").removesuffix(".")
    labels = host.split(".")
    if _NUMBER_PATTERN.fullmatch(labels[-1]):
        return _normalise_ip(str(ipaddress.IPv4Address(host)))
    if len(host) > _MAX_NAME_LENGTH or not all(map(_LABEL_PATTERN.fullmatch, labels)):
        raise ValueError(
            f"a host name has at most {_MAX_NAME_LENGTH} characters, in labels of 1 to 63 letters, digits, "
            "underscores and inner hyphens"
        )
    return host


def _normalise_ip(text: str) -> str:
    address = ipaddress.ip_address(text)
    if isinstance(address, ipaddress.IPv6Address):
        if address.scope_id or address.is_link_local:
            raise ValueError("a link-local address needs a zone, and a zone has no meaning on another host")
        address = address.ipv4_mapped or address
    if address.is_unspecified:
        raise ValueError(
            "a server can listen on it, but nobody can connect to it; use the host's own address"
        )
    if address.is_multicast or str(address) == "255.255.255.255":
        raise ValueError("nobody can connect to a multicast or broadcast address")
    return str(address)
