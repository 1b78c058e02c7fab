"""The nodes of a cluster directory and their addresses."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from fedlap.operations.cluster.addresses import DEFAULT_BASE_PORT, is_loopback_host
from fedlap.operations.cluster.demo_policy import DemoTerm, find_demo_terms
from fedlap.protocol.errors import InvalidInputError, NotFoundError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.runtime.config import PeerConfig, PublicUrl, remove_obsolete_keys
from fedlap.security.roles import NodeRole
from fedlap.storage.toml_files import convert_document, read_toml_file

TOPOLOGY_FILE_NAME = "cluster.toml"


class Topology(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of cluster.toml."""

    format_version: Literal[1] = 1
    coordinators: tuple[PeerConfig, ...]
    aggregators: tuple[PeerConfig, ...]
    public_url: PublicUrl | None = None
    key_holder_policy: PrivacyPolicy | None = None
    """Set in the key holders' own directory, whose replicas, `coordinators`, are key holders."""
    demo_terms: tuple[DemoTerm, ...] | None = None
    """The policy's terms that nobody has stated, and that have loopback's default. None before 0.4.0."""
    base_port: int | None = None
    """For addresses without a port. None if it was not stated, and before 0.4.0."""

    def __post_init__(self) -> None:
        if self.key_holder_policy is not None and (len(self.coordinators) not in (1, 3) or self.aggregators):
            raise InvalidInputError("there are 1 or 3 key holders, and their directory has no aggregators")
        if len(self.coordinators) not in (1, 3, 5):
            raise InvalidInputError(f"a cluster has 1, 3 or 5 coordinators, not {len(self.coordinators)}")
        addresses = [(peer.host, port) for peer in self.peers for port in peer.ports]
        for host, port in addresses:
            if addresses.count((host, port)) > 1:
                raise InvalidInputError(f"two listeners share port {port} on host {host}")

    @property
    def peers(self) -> tuple[PeerConfig, ...]:
        return self.coordinators + self.aggregators

    @property
    def is_loopback(self) -> bool:
        return self.public_url is None and all(is_loopback_host(peer.host) for peer in self.peers)

    def get_base_port(self) -> int:
        """Local clusters share a host, so by default their first coordinator's port separates them."""
        first = self.coordinators[0]
        return self.base_port or (first.port if is_loopback_host(first.host) else DEFAULT_BASE_PORT)

    def list_demo_terms(self) -> tuple[DemoTerm, ...]:
        """Without a record, every demo value of key holders on loopback counts as unstated."""
        if self.demo_terms is None and self.key_holder_policy is not None and self.is_loopback:
            return find_demo_terms(self.key_holder_policy)
        return self.demo_terms or ()

    def get_role(self, peer: PeerConfig) -> NodeRole:
        if self.key_holder_policy is not None:
            return "key_holder"
        return "coordinator" if peer in self.coordinators else "aggregator"

    def replace_peer(self, new_peer: PeerConfig) -> "Topology":
        def replace_in_role(peers: Sequence[PeerConfig]) -> tuple[PeerConfig, ...]:
            return tuple(new_peer if peer.node_id == new_peer.node_id else peer for peer in peers)

        return msgspec.structs.replace(
            self,
            coordinators=replace_in_role(self.coordinators),
            aggregators=replace_in_role(self.aggregators),
        )

    def get_peer(self, node_id: str) -> PeerConfig:
        for peer in self.peers:
            if peer.node_id == node_id:
                return peer
        node_ids = ", ".join(peer.node_id for peer in self.peers)
        raise NotFoundError(f"the cluster has no node {node_id!r}; it has {node_ids}")


def read_topology_file(path: Path) -> Topology:
    return convert_document(remove_obsolete_keys(read_toml_file(path)), Topology, path)
