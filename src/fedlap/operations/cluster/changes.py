"""Changes to a cluster directory. They reach a node when its directory is copied and it restarts."""

import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedlap.issuer.config import SETTINGS_FILE_NAME, IssuerSettings
from fedlap.operations.cluster.addresses import (
    DEFAULT_BASE_PORT,
    choose_listen_host,
    create_peer,
    is_loopback_host,
    list_hosts,
    parse_peers,
    parse_public_url,
    parse_site,
    parse_sites,
)
from fedlap.operations.cluster.node_certificates import CertificateFiles, has_external_certificate
from fedlap.operations.cluster.provisioning import (
    KEY_HOLDER_DIRECTORY_NAME,
    KEY_HOLDER_GRANT_NAME,
    create_cluster_directory,
    find_issuer,
    get_node_directory,
    has_topology,
    is_inside_cluster,
    list_enclosing_clusters,
    load_authority,
    load_topology,
    serialise_changes,
    validate_directory,
    write_cluster,
)
from fedlap.operations.cluster.topology import Topology
from fedlap.operations.custody.key_holders import PolicyOptions, plan_key_holders
from fedlap.operations.enrolment.enrolment_registry import record_revocation
from fedlap.operations.enrolment.issuer_files import get_certificate_files
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError
from fedlap.runtime.config import NODE_FILE_NAME, PeerConfig, load_node_config, update_node_settings
from fedlap.security.authority import Authority, KeyKind, RotationStep
from fedlap.security.certificates import NODE_LIFETIME, get_expiry_unix_seconds, load_certificates
from fedlap.security.machines import ISSUER_NAME
from fedlap.security.pem_files import read_public_key
from fedlap.security.roles import USER_ROLES
from fedlap.security.tokens import AUDIENCE, TokenKey, load_public_key
from fedlap.storage.toml_files import load_toml_file

_EXTERNAL_KEY_STEPS = (
    "which you supplied and no rotation replaces. Clients check no certificate revocation, so give each node "
    "with a certificate of that authority a new key from a new one, delete the old authority wherever you "
    "appended it to a ca.pem, and renew. Then distribute ca.pem as after a rotation."
)
_KEY_HOLDER_ROTATION_STEPS = {
    ("identity", "add"): "Before the next step, enrol every client again.",
    ("identity", "activate"): "Before the next step, let the jobs that exist now end, because it stops "
    "them. If the old key was stolen, cancel them instead, queued ones too.",
    ("identity", "retire"): "Then enrol every client again: clients trust the old key until then.",
    ("certificate", "add"): "Before the next step, {grant_step}.",
    ("certificate", "retire"): "Then {grant_step}: the cluster's nodes trust the old key until then.",
    ("token", "activate"): "Before the next step, enrol every client again, and {grant_step}.",
}
_RENEWAL_STEPS = (("identity", "add"), ("identity", "retire"), ("token", "activate"))


def create_cluster(
    directory: Path,
    coordinators: str = "3",
    aggregators: str = "2",
    base_port: int = DEFAULT_BASE_PORT,
    public_url: str | None = None,
    key_holders: str | None = None,
    policy_options: PolicyOptions | None = None,
    operator_holds_keys: bool = False,
    sites: str = "",
) -> None:
    """Create a cluster. Each role is comma-separated addresses, or a number of nodes on the other's hosts.

    Off loopback it gets key holders only with `operator_holds_keys`.
    The nodes of each role take the comma-separated `sites` in turn, unless their address or host has one.
    """
    names = parse_sites(sites)
    coordinator_peers = parse_peers(
        "coordinator", coordinators, base_port, (), list_hosts(aggregators), names
    )
    aggregator_peers = parse_peers(
        "aggregator", aggregators, base_port, coordinator_peers, list_hosts(coordinators), names
    )
    if not list_hosts(coordinators):
        host_sites = {peer.host: peer.site for peer in aggregator_peers if not is_loopback_host(peer.host)}
        coordinator_peers = [replace(x, site=host_sites.get(x.host, x.site)) for x in coordinator_peers]
    topology = Topology(
        coordinators=tuple(coordinator_peers),
        aggregators=tuple(aggregator_peers),
        public_url=public_url and parse_public_url(public_url),
        base_port=None if base_port == DEFAULT_BASE_PORT else base_port,
    )
    options = policy_options or PolicyOptions()
    if (directory / KEY_HOLDER_DIRECTORY_NAME).exists() and not has_topology(directory):
        raise ConflictError(
            f"{directory} holds key holders' keys; move {KEY_HOLDER_DIRECTORY_NAME} out of it"
        )
    if key_holders == "0" or not (key_holders or topology.is_loopback or operator_holds_keys):
        if options != PolicyOptions() or operator_holds_keys:
            raise InvalidInputError(
                "this cluster gets no key holders, whose policy that is: give the options to "
                "`fedlap key-holder init`, or create the key holders here with --operator-holds-keys"
            )
        return create_cluster_directory(directory, topology)
    key_holder_topology = plan_key_holders(key_holders, options, topology, base_port, operator_holds_keys)
    create_cluster_directory(directory, topology, key_holder_topology)


def _list_all_peers(directory: Path) -> list[PeerConfig]:
    """Return the nodes of a cluster and of the key holders inside it, given either directory."""
    directories = {directory, directory / KEY_HOLDER_DIRECTORY_NAME}
    for path in list_enclosing_clusters(directory):
        if (path / KEY_HOLDER_DIRECTORY_NAME).resolve() == directory.resolve():
            directories.add(path)
    return [peer for path in filter(has_topology, directories) for peer in load_topology(path).peers]


@serialise_changes
def add_aggregator(directory: Path, address: str, site: str = "") -> Path:
    """Add an aggregator and return its node directory."""
    topology = load_topology(directory)
    node_id = f"aggregator-{len(topology.aggregators) + 1}"
    peer = create_peer("aggregator", node_id, address, _list_all_peers(directory), topology.get_base_port())
    peer = replace(peer, site=parse_site(site)) if site else peer
    if not peer.site and (sites := sorted({other.site for other in topology.peers} - {""})):
        raise InvalidInputError(f"the new aggregator needs a --site; the cluster has {', '.join(sites)}")
    # A later copy of the directory may have had a machine of this name.
    authority = load_authority(directory).replace_machine(node_id)
    write_cluster(directory, replace(topology, aggregators=(*topology.aggregators, peer)), authority)
    return get_node_directory(directory, peer.node_id)


@serialise_changes
def replace_node(
    directory: Path, node_id: str, address: str | None = None, *, min_serial: int = 0
) -> list[str]:
    """Give `node_id` a new token id and optionally a new address. Return the operator's next steps."""
    topology, authority = load_topology(directory), load_authority(directory)
    node_directory = get_node_directory(directory, node_id)
    old_peer = new_peer = topology.get_peer(node_id)
    role = topology.get_role(old_peer)
    if address is not None:
        other_peers = [peer for peer in _list_all_peers(directory) if peer != old_peer]
        new_peer = create_peer(
            role, node_id, address, other_peers, topology.base_port or DEFAULT_BASE_PORT, old_peer.site
        )
        topology = topology.replace_peer(new_peer)
    validate_directory(directory, topology, authority, "" if address is None else node_id)
    authority = authority.replace_machine(node_id, min_serial)
    entry = authority.get_replacement_entry(node_id)
    if (directory / KEY_HOLDER_DIRECTORY_NAME).exists():
        # Each key holder applies it from its next deployment on, even if it loses its data.
        record_revocation(directory / KEY_HOLDER_DIRECTORY_NAME, entry)
        renew_credentials(directory / KEY_HOLDER_DIRECTORY_NAME)
    if address is not None and (node_directory / NODE_FILE_NAME).exists():
        listen_host = choose_listen_host(new_peer.host)
        update_node_settings(node_directory, listen_host=listen_host, port=new_peer.port, url=new_peer.url)
    write_cluster(directory, topology, authority)
    steps = [f"Copy {node_directory} to {new_peer.host} and start it with `fedlap node DIRECTORY`."]
    if role == "coordinator" and len(topology.coordinators) == 1:
        steps[0] += (
            " No other coordinator has the jobs and revocations, so first run `fedlap cluster restore`."
        )
    if role == "key_holder" and len(topology.coordinators) == 1:
        steps[0] += (
            " No other key holder has the costs. If the old data directory survives, run "
            "`fedlap key-holder merge` on it. Revocations return from here and from the coordinators."
        )
    if role == "coordinator" and new_peer != old_peer:
        # The replacement can lead at once, and aggregators would need seconds to learn its address.
        steps = [
            "Copy the aggregators' directories, which name the new address, and restart them one at a time.",
            *steps,
            "Copy the other coordinators' directories and restart them one at a time. "
            "Give clients and operators the new coordinator URL.",
        ]
    elif role == "key_holder" and new_peer != old_peer:
        steps += [
            "Copy the other key holders' directories and restart them one at a time. "
            f"Then {describe_grant_step(directory)}."
        ]
    if new_peer != old_peer and role != "aggregator":
        steps += list_issuer_steps(directory, role == "coordinator" and not topology.public_url)
    revoke_command = "key-holder revoke" if role == "key_holder" else "token revoke"
    steps.append(f"Revoke its earlier machines: `fedlap {revoke_command} {entry}`.")
    if role == "key_holder":
        steps.append(
            "If the old machine was stolen, it has the key of every job that has not ended: cancel them all, "
            'queued ones first, and follow "A token or a machine is stolen" in the runbook.'
        )
    elif (directory / KEY_HOLDER_DIRECTORY_NAME).exists():
        steps.append(f"Revoke it at the key holders too: `fedlap key-holder revoke {entry}`.")
    elif (directory / KEY_HOLDER_GRANT_NAME).exists():
        steps.append(
            "If the old machine was stolen, it has the key holders' grant: "
            "have them run `fedlap key-holder grant --replace`, which prints the further steps."
        )
    if has_external_certificate(load_node_config(node_directory), authority):
        steps.append(f"If the old machine was stolen, it has this node's key.pem, {_EXTERNAL_KEY_STEPS}")
    return [f"Make sure that the old {node_id} is stopped and cannot start again.", *steps]


def list_issuer_steps(directory: Path, needs_bootstrap_file: bool = False) -> list[str]:
    """Return how the issuer of `directory`, if any, and its devices learn of a change."""
    if find_issuer(directory) is None:
        return []
    bootstrap_step = "Give every device a new file from `fedlap issuer bootstrap`, and restart its client."
    return ["Deploy the issuer too.", *[bootstrap_step] * needs_bootstrap_file]


def describe_grant_step(directory: Path) -> str:
    """Return how a cluster learns of a change to the key holders' `directory`."""
    if is_inside_cluster(directory):
        return "give the cluster's nodes a new grant with `fedlap cluster renew`, and deploy them"
    return "give the cluster's operator a new grant from `fedlap key-holder grant`"


@serialise_changes
def set_site(directory: Path, site: str, node_ids: Sequence[str]) -> None:
    """Label the nodes `node_ids`, which may include the key holders inside `directory`."""
    site, topology = parse_site(site), load_topology(directory)
    nested_ids = [item for item in node_ids if get_node_directory(directory, item).parents[1] != directory]
    for node_id in set(node_ids) - set(nested_ids):
        topology = topology.replace_peer(replace(topology.get_peer(node_id), site=site))
    if nested_ids:
        set_site(directory / KEY_HOLDER_DIRECTORY_NAME, site, nested_ids)
    write_cluster(directory, topology, load_authority(directory))


@serialise_changes
def set_public_url(directory: Path, public_url: str | None) -> None:
    """Send clients to the load balancer at `public_url`, or with None directly to the nodes."""
    topology = replace(load_topology(directory), public_url=public_url and parse_public_url(public_url))
    write_cluster(directory, topology, load_authority(directory))


@serialise_changes
def renew_credentials(directory: Path) -> None:
    """Issue new certificates and tokens to all nodes and the operator, from the same keys."""
    if (directory / KEY_HOLDER_DIRECTORY_NAME).exists():
        renew_credentials(directory / KEY_HOLDER_DIRECTORY_NAME)
    write_cluster(directory, load_topology(directory), load_authority(directory))


def list_rotation_steps(directory: Path) -> list[str]:
    """Return the next step for each authority in `directory` that a new certificate would outlast."""
    nested_directory, authority = directory / KEY_HOLDER_DIRECTORY_NAME, load_authority(directory)
    steps = list_rotation_steps(nested_directory) if nested_directory.exists() else []
    expiry = get_expiry_unix_seconds(load_certificates(authority.ca_certificate))
    if expiry < time.time() + NODE_LIFETIME.total_seconds():
        group = "cluster" if load_topology(directory).key_holder_policy is None else "key-holder"
        steps.append(
            f"The certificate authority of {directory} is valid only until "
            f"{time.strftime('%Y-%m-%d', time.gmtime(expiry))}, which no renewal extends: "
            f"run `fedlap {group} rotate certificate {authority.rings['certificate'].next_step}`."
        )
    return steps


def _describe_authority_update(topology: Topology) -> str:
    holders = "every profile"
    if topology.public_url:
        holders = (
            "the load balancer, the users' profiles but not the clients' (which trust the public certificate)"
        )
    return f"put the new ca.pem in {holders}, and in any cache and scraper, and restart them"


def _describe_remaining_trust(directory: Path, kind: KeyKind) -> str:
    """Return the steps for those whom the retirement of a key in `directory` does not reach."""
    if kind == "certificate":
        return (
            f"Then {_describe_authority_update(load_topology(directory))}: they trust the old key until then."
        )
    message = f"That completes the rotation of the {kind} key."
    if (directory / KEY_HOLDER_DIRECTORY_NAME).exists():
        return (
            f"{message} If this directory was stolen, it has the key holders' keys too: "
            "cancel the jobs, and run `fedlap key-holder rotate` for token, certificate and identity."
        )
    if (directory / KEY_HOLDER_GRANT_NAME).exists():
        return (
            f"{message} If this directory was stolen, it has the key holders' grant: "
            "have them run `fedlap key-holder grant --replace`, which prints the further steps."
        )
    return message


@serialise_changes
def rotate_key(directory: Path, kind: KeyKind, step: RotationStep) -> str:
    """Apply one step of a rotation. Return what the operator does after restarting the nodes."""
    topology = load_topology(directory)
    authority = load_authority(directory).rotate_key(kind, step)
    write_cluster(directory, topology, authority)
    steps = list_issuer_steps(directory, kind == "certificate" and step != "activate")
    if (path := find_issuer(directory)) and (kind, step) in _RENEWAL_STEPS:
        hours = load_toml_file(path / SETTINGS_FILE_NAME, IssuerSettings).lifetime_seconds / 3600
        steps.append(
            f"Its devices then enrol again by themselves: within {hours:g} hours, or as soon as a node or a "
            "job needs the new key."
        )
    return " ".join([*steps, _describe_next_step(directory, topology, authority, kind, step)])


def _describe_next_step(
    directory: Path, topology: Topology, authority: Authority, kind: KeyKind, step: RotationStep
) -> str:
    next_step = authority.rings[kind].next_step
    warning = ""
    if (kind, step) == ("certificate", "retire"):
        configs = [load_node_config(get_node_directory(directory, peer.node_id)) for peer in topology.peers]
        files: list[CertificateFiles] = [
            *configs,
            get_certificate_files(get_node_directory(directory, ISSUER_NAME)),
        ]
        if node_ids := [item.node_id for item in files if has_external_certificate(item, authority)]:
            warning = (
                f" If this directory was stolen, it has the key.pem of {', '.join(node_ids)}, "
                f"{_EXTERNAL_KEY_STEPS}"
            )
    if topology.key_holder_policy is not None:
        task = _KEY_HOLDER_ROTATION_STEPS.get((kind, step), "").format(
            grant_step=describe_grant_step(directory)
        )
        if step == "retire":
            return (task or f"That completes the rotation of the {kind} key.") + warning
        return f"{task} The next step is `fedlap key-holder rotate {kind} {next_step}`.".lstrip()
    if step == "retire":
        return _describe_remaining_trust(directory, kind) + warning
    prerequisite = {
        ("certificate", "activate"): f"{_describe_authority_update(topology)}. After that, ",
        ("certificate", "retire"): "replace a download cache's certificate if it is a copy of a node's, and ",
        ("token", "retire"): "give every client and operator a new token, and ",
    }.get((kind, next_step), "")
    return f"Then {prerequisite}run `fedlap cluster rotate {kind} {next_step}`."


@serialise_changes
def trust_issuer(
    directory: Path,
    name: str,
    public_key_path: Path,
    audience: str = AUDIENCE,
    *,
    issuer: str | None = None,
    allow_operators: bool = False,
) -> None:
    """Accept tokens signed with the key in `public_key_path`. It replaces an earlier key called `name`."""
    public_key = read_public_key(public_key_path)
    load_public_key(public_key)
    roles = ("device", *USER_ROLES) if allow_operators else ("device",)
    try:
        new_key = msgspec.convert(
            {"name": name, "public_key": public_key, "roles": roles, "audience": audience, "issuer": issuer},
            TokenKey,
        )
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid issuer {name!r}: {error}") from error
    topology, authority = load_topology(directory), load_authority(directory)
    keys = (*(key for key in authority.external_token_keys if key.name != name), new_key)
    write_cluster(directory, topology, replace(authority, external_token_keys=keys))


@serialise_changes
def distrust_issuer(directory: Path, name: str) -> None:
    topology, authority = load_topology(directory), load_authority(directory)
    keys = tuple(key for key in authority.external_token_keys if key.name != name)
    if keys == authority.external_token_keys:
        raise NotFoundError(f"the cluster trusts no issuer called {name!r}")
    write_cluster(directory, topology, replace(authority, external_token_keys=keys))
