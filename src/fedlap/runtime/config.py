"""The configuration of a node."""

from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from fedlap.protocol.encoding import Count, Identifier, SiteName
from fedlap.protocol.errors import NotFoundError
from fedlap.protocol.key_holder_messages import CredentialSummary
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.runtime.cpus import count_usable_cpus
from fedlap.security.roles import NodeRole
from fedlap.storage.toml_files import convert_document, read_toml_file, write_toml_file
from fedlap.transport.config import HttpsUrl

NODE_FILE_NAME = "node.toml"
CREDENTIALS_FILE_NAME = "credentials.toml"
_FORMAT_1_RETAINED_JOB_COUNT = 10
_OBSOLETE_KEYS = ("etcd_endpoints", "etcd_ca_file", "etcd_client_port", "etcd_peer_port")

PublicUrl = Annotated[str, msgspec.Meta(pattern=r"^https://(?=\S*\{node\})[^\s?#]*[^/\s?#]\Z")]
_Port = Annotated[int, msgspec.Meta(ge=0, le=65535)]


def format_url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def format_public_url(public_url: str | None, node_id: str, private_url: str) -> str:
    return private_url if public_url is None else public_url.replace("{node}", node_id)


class PeerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The address of a node."""

    node_id: Identifier
    host: str
    port: _Port
    replication_port: _Port = 0
    """A listener for the other replicas only, so that they never queue behind clients. 0: they use `port`."""
    site: SiteName = ""

    @property
    def ports(self) -> list[int]:
        return [port for port in (self.port, self.replication_port) if port]

    @property
    def url(self) -> str:
        return format_url(self.host, self.port)

    @property
    def replication_url(self) -> str:
        return format_url(self.host, self.replication_port or self.port)


class NodeSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of node.toml."""

    format_version: Literal[2] = 2
    node_id: Identifier
    role: NodeRole
    site: SiteName = ""
    """Nodes with the same label are near each other, and may fail together."""
    listen_host: str
    port: _Port
    url: HttpsUrl
    """The address that the node advertises to other nodes, and without `public_url` to clients."""
    public_url: PublicUrl | None = None
    """The address of every node for clients, at a load balancer. `{node}` stands for the node id."""
    data_path: str = "data"
    """Directory of all mutable state, absolute or relative to node.toml."""
    download_urls: tuple[HttpsUrl, ...] = ()
    """Caches that clients prefer to the aggregators for downloads."""
    retained_job_count: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """Ended jobs that stay exportable; None keeps all. Each costs a model and its patches per coordinator."""
    spool_limit_bytes: Annotated[int, msgspec.Meta(ge=1)] = 256 * 2**30
    """An aggregator sheds uploads above this many spooled bytes, or earlier if its disk is smaller."""
    cache_limit_bytes: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """Of an aggregator's download cache. None follows the disk. An evicted file must be built again."""
    failure_timeout_seconds: Annotated[float, msgspec.Meta(ge=1, le=20)] | None = None
    """For a coordinator: the silence after which a server has failed. None follows the longest rounds."""
    thread_limit: Annotated[int, msgspec.Meta(ge=0)] = 0
    """Worker threads for hashing, folding and encoding. 0 is one per available core."""
    coordinators: Annotated[tuple[PeerConfig, ...], msgspec.Meta(min_length=1)]
    """The replicas that the node belongs to or works for. For a key holder: the key holders."""
    aggregators: tuple[PeerConfig, ...] | None = None
    """For a coordinator: those that its status lists even before they register. Any other may join too."""
    key_holder_policy: PrivacyPolicy | None = None
    operator_holds_keys: bool | None = None
    """For a key holder: its directory was written inside the cluster's. None counts as true.

    For another node: the cluster's directory has key-holders, which may be a link. None counts as false.
    """
    enrolled_count: Count | None = None
    credentials_summary: CredentialSummary | None = None
    """Both for a key holder, which reads them again at each submission."""


class NodeConfig(NodeSettings, frozen=True, kw_only=True):
    """The settings of a node, with the paths inside its directory."""

    directory: Path

    def get_public_url(self, node_id: str, private_url: str) -> str:
        """Return the URL at which clients reach node `node_id`."""
        return format_public_url(self.public_url, node_id, private_url)

    @property
    def data_directory(self) -> Path:
        return self.directory / self.data_path

    @property
    def own_peer(self) -> PeerConfig | None:
        return next((peer for peer in self.coordinators if peer.node_id == self.node_id), None)

    @property
    def other_coordinators(self) -> list[PeerConfig]:
        return [peer for peer in self.coordinators if peer.node_id != self.node_id]

    @property
    def replica_sites(self) -> dict[str, str]:
        return {peer.node_id: peer.site for peer in self.coordinators if peer.site}

    @property
    def thread_count(self) -> int:
        return self.thread_limit or count_usable_cpus()

    @property
    def ca_path(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def certificate_path(self) -> Path:
        return self.directory / "certificate.pem"

    @property
    def key_path(self) -> Path:
        return self.directory / "key.pem"

    @property
    def key_holder_profile_path(self) -> Path:
        return self.directory / "key_holders.toml"

    @property
    def credentials_path(self) -> Path:
        return self.directory / CREDENTIALS_FILE_NAME


def remove_obsolete_keys(document: dict[str, Any]) -> dict[str, Any]:
    """Delete the keys that only earlier releases used from a node.toml or cluster.toml, and return it."""
    peers = [peer for value in document.values() if isinstance(value, list) for peer in value]
    for table in (document, *peers):
        if isinstance(table, dict):
            for key in _OBSOLETE_KEYS:
                table.pop(key, None)
    return document


def _read_node_file(path: Path) -> dict[str, Any]:
    """Format 1 wrote its default retained_job_count into every file, so that value is not the operator's."""
    document = remove_obsolete_keys(read_toml_file(path))
    if document.get("format_version") == 1:
        document["format_version"] = 2
        if document.get("retained_job_count") == _FORMAT_1_RETAINED_JOB_COUNT:
            del document["retained_job_count"]
    return document


def load_node_config(directory: Path) -> NodeConfig:
    if not (path := directory / NODE_FILE_NAME).exists():
        raise NotFoundError(
            f"{directory} is not a node's directory, such as nodes/NODE_ID: it has no {NODE_FILE_NAME}"
        )
    return convert_document(_read_node_file(path) | {"directory": directory.absolute()}, NodeConfig, path)


def update_node_settings(directory: Path, **changes: Any) -> None:
    """Replace the NodeSettings fields `changes` in the node.toml of `directory`."""
    path = directory / NODE_FILE_NAME
    write_toml_file(
        path, convert_document(_read_node_file(path) | msgspec.to_builtins(changes), NodeSettings, path)
    )
