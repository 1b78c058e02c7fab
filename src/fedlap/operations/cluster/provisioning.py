"""The cluster directory: the topology, the authority, and the files generated from both."""

import contextlib
import functools
import logging
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar, cast

import yarl

from fedlap.issuer.config import is_issuer_directory
from fedlap.operations.cluster.addresses import choose_listen_host
from fedlap.operations.cluster.demo_policy import find_demo_terms, refuse_demo_terms
from fedlap.operations.cluster.host_names import normalise_url
from fedlap.operations.cluster.node_certificates import (
    build_trust_bundle,
    validate_certificate_files,
    write_authorities,
    write_node_certificates,
)
from fedlap.operations.cluster.topology import TOPOLOGY_FILE_NAME, Topology, read_topology_file
from fedlap.operations.custody.key_holder_access import Enroller, KeyHolderGrant, create_grant
from fedlap.operations.enrolment.enrolment_registry import list_revocations, load_enrolments
from fedlap.operations.enrolment.enrolment_report import (
    UNSENT_COUNT_WARNING,
    send_changed_profiles,
    send_enrolments,
)
from fedlap.operations.enrolment.issuer_files import (
    PartyDefinition,
    validate_issuer_files,
    write_issuer_files,
)
from fedlap.operations.os_errors import convert_os_errors
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError
from fedlap.protocol.issuer_messages import Scope
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.runtime.config import (
    NODE_FILE_NAME,
    NodeConfig,
    NodeSettings,
    PeerConfig,
    format_public_url,
    load_node_config,
    update_node_settings,
)
from fedlap.security.authority import Authority, create_authority
from fedlap.security.files import load_authority_file, write_node_credentials
from fedlap.security.machines import GRANT_NAME, ISSUER_NAME
from fedlap.security.roles import NODE_ROLES, Role
from fedlap.security.tokens import DEFAULT_LIFETIME_SECONDS, read_unverified_claims
from fedlap.storage.durable import write_file_durably
from fedlap.storage.locks import wait_for_directory_lock
from fedlap.storage.toml_files import load_toml_file, write_toml_file
from fedlap.transport.config import AccessProfile, load_access_profile, write_access_profile

logger = logging.getLogger(__name__)

OPERATOR_PROFILE_NAME = "operator.toml"
KEY_HOLDER_DIRECTORY_NAME = "key-holders"
"""In a cluster directory whose operator also runs the key holders."""
KEY_HOLDER_GRANT_NAME = "key_holder_grant.toml"
"""In any other cluster directory with key holders."""
_AUTHORITIES_FILE_NAME = "authorities.pem"
_AUTHORITY_FILE_NAME = "authority.toml"
_UNFINISHED_MARKER_NAME = ".unfinished"

ChangeT = TypeVar("ChangeT", bound=Callable[..., Any])


def serialise_changes(change: ChangeT) -> ChangeT:
    """Make `change` lock the cluster directory that it reads and rewrites, its first argument."""

    @functools.wraps(change)
    def run_change(directory: Path, *arguments: Any, **options: Any) -> Any:
        load_topology(directory)  # Its error explains a missing directory.
        with wait_for_directory_lock(directory):
            return change(directory, *arguments, **options)

    return cast(ChangeT, run_change)


def initialise_cluster(
    directory: Path,
    coordinators: Sequence[PeerConfig],
    aggregators: Sequence[PeerConfig],
    key_holders: Sequence[PeerConfig] = (),
    policy: PrivacyPolicy | None = None,
) -> None:
    """Create a cluster directory at the given addresses, with that of `key_holders` inside it."""
    create_cluster_directory(
        directory, Topology(coordinators=tuple(coordinators), aggregators=tuple(aggregators))
    )
    if key_holders:
        key_holder_topology = Topology(
            coordinators=tuple(key_holders),
            aggregators=(),
            key_holder_policy=policy or PrivacyPolicy(),
            demo_terms=(),
        )
        add_key_holders(directory, key_holder_topology)


@serialise_changes
def add_key_holders(directory: Path, key_holders: Topology) -> None:
    """Create `key_holders` inside the cluster `directory`, and connect its nodes to them."""
    topology, own_directory = load_topology(directory), directory / KEY_HOLDER_DIRECTORY_NAME
    if not own_directory.exists():
        validate_directory(directory, topology, load_authority(directory))
    with _mark_unfinished(own_directory, key_holders) as authority:
        write_cluster(own_directory, key_holders, authority)
        write_cluster(directory, topology, load_authority(directory))


def create_cluster_directory(
    directory: Path, topology: Topology, key_holders: Topology | None = None
) -> None:
    """Create new keys, one self-contained directory per node, and the operator's profile."""
    with _mark_unfinished(directory, topology) as authority:
        if not (key_holders and (directory / KEY_HOLDER_DIRECTORY_NAME).exists()):
            write_cluster(directory, topology, authority)
        if key_holders:
            add_key_holders(directory, key_holders)


@contextlib.contextmanager
def _mark_unfinished(directory: Path, topology: Topology) -> Iterator[Authority]:
    """Yield the authority of the new `directory`. After an interruption, the same command completes it."""
    marker_path = directory / _UNFINISHED_MARKER_NAME
    if not has_authority(directory):
        write_file_durably(marker_path, b"")
        yield create_authority(has_identity_key=topology.key_holder_policy is not None)
    elif not marker_path.exists():
        raise ConflictError(f"{directory} already holds a cluster")
    elif load_topology(directory) != topology:
        raise ConflictError(
            f"a command with other options was interrupted in {directory}; repeat it with those"
        )
    else:
        yield load_authority(directory)
    marker_path.unlink()


def write_cluster(directory: Path, topology: Topology, authority: Authority) -> None:
    """Store `topology` and `authority`, and issue new credentials to every node and the operator.

    An existing node.toml keeps its settings except for those of `topology`. Node data is not touched.
    `topology` and `authority` are stored last, so that a repetition of a failed command does all of it.
    """
    validate_directory(directory, topology, authority)
    grant = load_grant(directory)
    has_key_holders = (directory / KEY_HOLDER_DIRECTORY_NAME).exists()
    grant_issuer = ProfileIssuer(directory / KEY_HOLDER_DIRECTORY_NAME) if has_key_holders else None
    if not has_authority(directory):
        # The certificates of a new directory would count as external ones without their authority.
        _write_definition(directory, topology, authority)
    write_authorities(directory / _AUTHORITIES_FILE_NAME, authority)
    configs = [_write_settings(directory, peer, topology) for peer in topology.peers]
    trust_bundle = build_trust_bundle(configs, authority)
    revocations = tuple(list_revocations(directory))
    for peer, config in zip(topology.peers, configs, strict=True):
        write_node_certificates(config, _list_hosts(peer, config.url), authority, trust_bundle)
        if grant_issuer is not None:
            grant = grant_issuer.create_grant(authority.get_token_id(peer.node_id))
        entries = revocations + (grant.replacements if grant else ())
        write_node_credentials(
            config.credentials_path, authority.create_node_credentials(config.role, peer.node_id, entries)
        )
        if grant is not None:
            write_access_profile(config.key_holder_profile_path, grant.create_profile(config.role))
    subject = read_operator_subject(profile_path := directory / OPERATOR_PROFILE_NAME)
    token = authority.create_token_issuer().issue_token("operator", subject)
    urls = tuple(peer.url for peer in topology.coordinators)
    write_access_profile(profile_path, AccessProfile(urls, trust_bundle, token))
    refresh_issuer(directory, PartyDefinition(directory, topology, authority, trust_bundle))
    _write_definition(directory, topology, authority)


def get_issuer_owner(directory: Path) -> Path:
    """Key holders inside a cluster's directory share that cluster's issuer."""
    path = Path(os.path.abspath(directory))
    return path.parent if path.name == KEY_HOLDER_DIRECTORY_NAME and has_authority(path.parent) else directory


def load_parties(directory: Path) -> dict[Scope, PartyDefinition]:
    """Return the cluster and the key holders that are in `directory`, by what their issuer issues."""
    parties: dict[Scope, PartyDefinition] = {}
    for path in (directory, *filter(has_topology, [directory / KEY_HOLDER_DIRECTORY_NAME])):
        topology, authority = load_topology(path), load_authority(path)
        bundle = build_trust_bundle(_load_node_configs(path, topology), authority)
        parties[_get_scope(topology)] = PartyDefinition(path, topology, authority, bundle)
    return parties


def _get_scope(topology: Topology) -> Scope:
    return "credential" if topology.key_holder_policy else "token"


def find_issuer(directory: Path) -> Path | None:
    """Return the directory of the issuer that serves the party in `directory`."""
    path = get_node_directory(get_issuer_owner(directory), ISSUER_NAME)
    return path if is_issuer_directory(path) else None


def refresh_issuer(directory: Path, changed_party: PartyDefinition | None = None) -> None:
    """Give the issuer of `directory`, if any, the stored keys and policy, or those of `changed_party`."""
    if path := find_issuer(directory):
        parties = load_parties(get_issuer_owner(directory))
        if changed_party is not None:
            parties[_get_scope(changed_party.topology)] = changed_party
        owner = parties.get("token") or parties["credential"]
        write_issuer_files(path, owner.authority, parties)


def validate_directory(
    directory: Path, new_topology: Topology, authority: Authority, moved_id: str = ""
) -> None:
    """Raise the error that write_cluster would meet in an existing file, before anything is written.

    The `url` in the node.toml of `moved_id` is about to be replaced.
    """
    _refuse_demo_policy(directory, new_topology)
    configs, hosts = _load_node_configs(directory, new_topology), {}
    for config in configs:
        peer = new_topology.get_peer(config.node_id)
        hosts[peer.node_id] = _list_hosts(peer, peer.url if peer.node_id == moved_id else config.url)
    validate_certificate_files(configs, hosts, authority)
    if path := find_issuer(directory):
        owner = get_issuer_owner(directory)
        validate_issuer_files(path, authority if owner == directory else load_authority(owner))


def _list_hosts(peer: PeerConfig, advertised_url: str) -> list[str]:
    """Return the names that callers verify. `advertised_url` is from a node.toml, which people edit."""
    try:
        urls = [peer.url] if advertised_url == peer.url else [peer.url, normalise_url(advertised_url)]
    except InvalidInputError as error:
        raise InvalidInputError(f"the {NODE_FILE_NAME} of {peer.node_id}: {error}") from error
    return [(yarl.URL(url).raw_host or "").rstrip(".") for url in urls]


def read_operator_subject(profile_path: Path) -> str:
    """The operator's profile keeps its subject, because the default one may be revoked."""
    with contextlib.suppress(FileNotFoundError, InvalidInputError):
        claims = read_unverified_claims(load_access_profile(profile_path).token)
        if claims.role == "operator":
            return claims.sub
    return "operator"


def _write_definition(directory: Path, topology: Topology, authority: Authority) -> None:
    """The file that changes is written last, because it completes the command."""
    documents: list[tuple[str, object]] = [(TOPOLOGY_FILE_NAME, topology), (_AUTHORITY_FILE_NAME, authority)]
    if has_authority(directory) and load_topology(directory) != topology:
        documents.reverse()
    for name, document in documents:
        write_toml_file(directory / name, document)


def _load_node_configs(directory: Path, topology: Topology) -> list[NodeConfig]:
    """Omit the nodes whose directories are missing."""
    paths = (get_node_directory(directory, peer.node_id) for peer in topology.peers)
    return [load_node_config(path) for path in paths if (path / NODE_FILE_NAME).exists()]


def get_node_directory(directory: Path, node_id: str) -> Path:
    if node_id.startswith("key-holder-") and (directory / KEY_HOLDER_DIRECTORY_NAME).exists():
        directory /= KEY_HOLDER_DIRECTORY_NAME
    return directory / "nodes" / node_id


def list_topologies(directory: Path) -> list[Topology]:
    """Return the topology of `directory`, then that of the key holders inside it, if any."""
    own_directory = directory / KEY_HOLDER_DIRECTORY_NAME
    return [load_topology(directory), *([load_topology(own_directory)] if own_directory.exists() else [])]


def has_topology(directory: Path) -> bool:
    return (directory / TOPOLOGY_FILE_NAME).exists()


def is_inside_cluster(directory: Path) -> bool:
    return bool(list_enclosing_clusters(directory))


def list_enclosing_clusters(directory: Path) -> list[Path]:
    """Return the cluster directories that contain `directory`, or the symbolic link by which it is named."""
    parents = {*directory.resolve().parents, *Path(os.path.abspath(directory)).parents}
    return sorted(filter(is_cluster_directory, parents))


def is_cluster_directory(directory: Path) -> bool:
    """Another program's cluster.toml does not count. An unreadable or damaged one of a cluster does."""
    if not has_topology(directory):
        return False
    try:
        load_topology(directory)
    except InvalidInputError:
        patterns = (_AUTHORITY_FILE_NAME, OPERATOR_PROFILE_NAME, f"nodes/coordinator-*/{NODE_FILE_NAME}")
        return any(any(directory.glob(pattern)) for pattern in patterns)
    except OSError:
        pass
    return True


def load_topology(directory: Path) -> Topology:
    if not has_topology(directory):
        raise NotFoundError(
            f"{directory} has no {TOPOLOGY_FILE_NAME}. Set --cluster or FEDLAP_CLUSTER to the directory "
            "from `fedlap cluster init`, or for key holders --directory or FEDLAP_KEY_HOLDERS to theirs"
        )
    return read_topology_file(directory / TOPOLOGY_FILE_NAME)


def has_authority(directory: Path) -> bool:
    return (directory / _AUTHORITY_FILE_NAME).exists()


def load_authority(directory: Path) -> Authority:
    return load_authority_file(directory / _AUTHORITY_FILE_NAME)


class ProfileIssuer:
    """Creates access profiles. It reads the cluster directory only once."""

    @convert_os_errors()
    def __init__(self, directory: Path, *, records_enrolments: bool = True) -> None:
        """Without `records_enrolments` it keeps nothing per client, so the registry learns no expiry."""
        self._topology, authority = load_topology(directory), load_authority(directory)
        self._authority = authority
        self._key_holder_directory = directory / KEY_HOLDER_DIRECTORY_NAME
        self._enroller = None
        for topology in list_topologies(directory)[1:]:
            policy = topology.key_holder_policy or PrivacyPolicy()
            self._enroller = Enroller(policy, load_authority(self._key_holder_directory), records_enrolments)
        self._token_issuer = authority.create_token_issuer()
        self._trust_bundle = build_trust_bundle(_load_node_configs(directory, self._topology), authority)

    def create_profile(
        self, role: Role, subject: str, lifetime_seconds: float = DEFAULT_LIFETIME_SECONDS
    ) -> AccessProfile:
        public_url = self._topology.public_url if role == "device" else None
        token_id = self._authority.get_token_id(subject) if role in NODE_ROLES else None
        return AccessProfile(
            tuple(
                format_public_url(public_url, peer.node_id, peer.url) for peer in self._topology.coordinators
            ),
            self._trust_bundle if public_url is None else "",
            self._token_issuer.issue_token(role, subject, lifetime_seconds, token_id),
            privacy=self._enroller.enrol_client(subject, lifetime_seconds)
            if self._enroller and role == "device"
            else None,
        )

    @convert_os_errors()
    def store_enrolments(self, client_ids: Sequence[str]) -> None:
        """Count the clients whose profiles were created, if those hold an enrolment."""
        if self._enroller:
            self._enroller.record_clients(self._key_holder_directory, client_ids)

    @convert_os_errors()
    def record_enrolments(self, client_ids: Sequence[str]) -> bool:
        """Store the count and send it. Return False, with a warning, if the key holders did not answer."""
        self.store_enrolments(client_ids)
        if not (is_sent := send_enrolled_count(self._key_holder_directory)):
            logger.warning(UNSENT_COUNT_WARNING)
        return is_sent

    def create_grant(self, token_id: str | None = None) -> KeyHolderGrant:
        """The directory must be that of key holders. A grant for one node has that node's `token_id`."""
        urls = tuple(peer.url for peer in self._topology.coordinators)
        token_id = token_id or self._authority.get_token_id(GRANT_NAME)
        terms = self._topology.list_demo_terms()
        return create_grant(urls, self._trust_bundle, self._authority, terms, token_id)


def send_enrolled_count(directory: Path) -> bool:
    """Return whether the key holders have the count. On loopback they read it from `directory`.

    Their issuer gets the changed profiles.
    """
    if has_topology(directory) and (path := find_issuer(directory)):
        send_changed_profiles(directory, path, load_authority(get_issuer_owner(directory)))
    if not has_topology(directory) or load_topology(directory).is_loopback:
        return True
    return send_enrolments(directory, directory / OPERATOR_PROFILE_NAME)


def create_access_profile(
    directory: Path, role: Role, subject: str, lifetime_seconds: float = DEFAULT_LIFETIME_SECONDS
) -> AccessProfile:
    issuer = ProfileIssuer(directory)
    profile = issuer.create_profile(role, subject, lifetime_seconds)
    if role == "device":
        issuer.store_enrolments([subject])
    return profile


def load_grant(directory: Path) -> KeyHolderGrant | None:
    """Return the grant of another party's key holders."""
    path = directory / KEY_HOLDER_GRANT_NAME
    is_granted = path.exists() and not (directory / KEY_HOLDER_DIRECTORY_NAME).exists()
    return load_toml_file(path, KeyHolderGrant) if is_granted else None


def _refuse_demo_policy(directory: Path, new_topology: Topology) -> None:
    """Raise ConflictError if `new_topology` is off loopback, and the key holders have the demo policy."""
    if new_topology.is_loopback or not has_topology(directory):
        return
    topologies, grant = list_topologies(directory), load_grant(directory)
    is_leaving, key_holders = topologies[0].is_loopback, topologies[-1]
    if grant is not None:
        if is_leaving and grant.demo_terms is None:
            raise ConflictError(
                "the grant is from before release 0.4.0, and does not say whether the key holders have the "
                "demo policy: first connect a new one with `fedlap cluster add-key-holders --grant`"
            )
        terms = grant.demo_terms or ()
    elif is_leaving and key_holders.key_holder_policy == DEMO_POLICY:
        terms = find_demo_terms(DEMO_POLICY)
    else:
        terms = key_holders.list_demo_terms() if is_leaving else key_holders.demo_terms or ()
    refuse_demo_terms(terms, is_granted=grant is not None)


def _write_settings(directory: Path, peer: PeerConfig, topology: Topology) -> NodeConfig:
    node_directory = get_node_directory(directory, peer.node_id)
    operator_holds_keys = (
        is_inside_cluster(directory)
        if topology.key_holder_policy
        else (directory / KEY_HOLDER_DIRECTORY_NAME).exists() or None
    )
    aggregators = topology.aggregators if topology.get_role(peer) == "coordinator" else None
    if (node_directory / NODE_FILE_NAME).exists():
        update_node_settings(
            node_directory,
            site=peer.site,
            coordinators=topology.coordinators,
            aggregators=aggregators,
            public_url=topology.public_url,
            key_holder_policy=topology.key_holder_policy,
            operator_holds_keys=operator_holds_keys,
        )
    else:
        enrolled = load_enrolments(directory)
        settings = NodeSettings(
            node_id=peer.node_id,
            role=topology.get_role(peer),
            site=peer.site,
            listen_host=choose_listen_host(peer.host),
            port=peer.port,
            url=peer.url,
            public_url=topology.public_url,
            coordinators=topology.coordinators,
            aggregators=aggregators,
            key_holder_policy=topology.key_holder_policy,
            operator_holds_keys=operator_holds_keys,
            enrolled_count=enrolled.count or None,
            credentials_summary=enrolled.summary if enrolled.count else None,
        )
        write_toml_file(node_directory / NODE_FILE_NAME, settings)
    return load_node_config(node_directory)
