"""Set-up of key holders. Their directory is a cluster directory with an authority of its own."""

import contextlib
import math
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedlap.operations.cluster.addresses import DEFAULT_BASE_PORT, parse_peers
from fedlap.operations.cluster.demo_policy import DemoTerm, find_demo_terms, refuse_demo_terms
from fedlap.operations.cluster.provisioning import (
    KEY_HOLDER_DIRECTORY_NAME,
    KEY_HOLDER_GRANT_NAME,
    ProfileIssuer,
    create_cluster_directory,
    has_topology,
    is_inside_cluster,
    list_enclosing_clusters,
    load_authority,
    load_topology,
    serialise_changes,
    write_cluster,
)
from fedlap.operations.cluster.topology import Topology
from fedlap.operations.custody.key_holder_access import Enroller, KeyHolderGrant
from fedlap.operations.enrolment.enrolment_registry import count_enrolments, list_revocations
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.eligibility import Eligibility
from fedlap.protocol.errors import ConflictError, InvalidInputError, UnavailableError
from fedlap.protocol.key_holder_messages import PolicyReply
from fedlap.protocol.periods import PeriodLength, Periods, compute_budget_start
from fedlap.protocol.privacy import DEMO_MIN_SUM_SIZE, DEMO_POLICY, PrivacyPolicy
from fedlap.security.machines import GRANT_NAME
from fedlap.security.tokens import Identity, TokenVerifier, read_unverified_claims
from fedlap.storage.toml_files import load_toml_file, validate_output_path, write_toml_file, write_toml_files
from fedlap.transport.config import EnrolmentFile, load_access_profile, write_access_profile

_SEPARATION_ERROR = (
    "an operator with the key holders' keys can read every update. Let another party run "
    "`fedlap key-holder init HOSTS --directory DIRECTORY` and connect with "
    "`fedlap cluster add-key-holders --grant`, or give the `cluster` command --operator-holds-keys"
)


@dataclass(frozen=True)
class PolicyOptions:
    """The fields of PrivacyPolicy as a person gives them. None keeps the default, or the current value."""

    min_sum_size: int | None = None
    min_noise: float | None = None
    max_epsilon: float | None = None
    max_total_epsilon: float | None = None
    budget_period: PeriodLength | Literal["none"] | None = None

    def apply_to(self, policy: PrivacyPolicy) -> PrivacyPolicy:
        changes = {name: value for name, value in vars(self).items() if value is not None}
        if self.budget_period == "none":
            # Without a period, the limit that each one had holds for all chats together.
            changes |= {"budget_period": None, "budget_start": None}
            if policy.budget_period:
                changes.setdefault("max_total_epsilon", policy.total_epsilon)
        elif self.budget_period and policy.budget_period is None:
            # The key holders and the clients delay it if their own clocks show that a job read later chats.
            changes["budget_start"] = compute_budget_start(time.time())
        try:
            return msgspec.convert(msgspec.to_builtins(policy) | changes, PrivacyPolicy)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"invalid privacy policy: {error}") from error

    def list_unstated_terms(self, terms: Iterable[DemoTerm], policy: PrivacyPolicy) -> tuple[DemoTerm, ...]:
        """Return those of `terms` that these options omit, and that have the demo's value in `policy`."""
        return tuple(term for term in terms if vars(self)[term] is None and term in find_demo_terms(policy))


def plan_key_holders(
    addresses: str | None,
    options: PolicyOptions,
    cluster: Topology | None,
    base_port: int | None = None,
    operator_holds_keys: bool = False,
) -> Topology:
    """Return key holders at `addresses`, a count or hosts. By default they share the coordinators' hosts."""
    other_peers = cluster.peers if cluster else ()
    if base_port is None:
        base_port = cluster.get_base_port() if cluster else DEFAULT_BASE_PORT
    coordinators = cluster.coordinators if cluster else ()
    site_hosts = {peer.site: peer.host for peer in coordinators if peer.site}
    # One host of each site comes first.
    hosts, sites = [*site_hosts.values(), *(peer.host for peer in coordinators)], list(site_hosts)
    peers = parse_peers(
        "key_holder",
        addresses or ("3" if len(coordinators) > 1 else "1"),
        base_port,
        other_peers,
        hosts,
        sites,
    )
    topology = Topology(coordinators=tuple(peers), aggregators=(), key_holder_policy=PrivacyPolicy())
    is_demo = topology.is_loopback and (cluster is None or cluster.is_loopback)
    if cluster and not is_demo and not operator_holds_keys:
        raise InvalidInputError(_SEPARATION_ERROR)
    policy = options.apply_to(default_policy := DEMO_POLICY if is_demo else PrivacyPolicy())
    demo_terms = options.list_unstated_terms(find_demo_terms(default_policy), policy)
    stated_port = cluster.base_port if cluster else None
    return replace(topology, key_holder_policy=policy, demo_terms=demo_terms, base_port=stated_port)


def create_separate_key_holders(directory: Path, addresses: str, options: PolicyOptions) -> None:
    topology = plan_key_holders(addresses, options, None)
    clusters = list(map(load_topology, list_enclosing_clusters(directory)))
    if clusters and not all(item.is_loopback for item in (topology, *clusters)):
        raise InvalidInputError(f"{directory} is inside a cluster's directory: {_SEPARATION_ERROR}")
    create_cluster_directory(directory, topology)


@serialise_changes
def connect_key_holders(directory: Path, grant_path: Path) -> None:
    """Connect the nodes of the cluster `directory` to the key holders that wrote `grant_path`."""
    topology, grant = load_topology(directory), load_toml_file(grant_path, KeyHolderGrant)
    for role, token in (("coordinator", grant.coordinator_token), ("aggregator", grant.aggregator_token)):
        try:
            token_role = read_unverified_claims(token).role
        except InvalidInputError as error:
            raise InvalidInputError(f"{grant_path}: {role}_token: {error}") from error
        if token_role != role:
            raise InvalidInputError(f"{grant_path}: {role}_token has the role {token_role}, expected {role}")
    if (directory / KEY_HOLDER_DIRECTORY_NAME).exists():
        raise ConflictError(
            f"{directory} has key holders of its own; move {KEY_HOLDER_DIRECTORY_NAME} out of it"
        )
    if not topology.is_loopback:
        refuse_demo_terms(grant.demo_terms or (), is_granted=True)
    write_toml_file(directory / KEY_HOLDER_GRANT_NAME, grant)
    write_cluster(directory, topology, load_authority(directory))


@serialise_changes
def write_grant(
    directory: Path, output_path: Path, *, replaces_earlier: bool = False, min_serial: int = 0
) -> str:
    """Write a grant. Return the revocation entry for the grants with an earlier id.

    It shares the id of the previous one, unless `replaces_earlier` is set or that id is revoked.
    """
    load_policy(directory)
    validate_output_path(output_path, KeyHolderGrant)
    authority = load_authority(directory)
    verifier = TokenVerifier((), revocations=list_revocations(directory))
    if replaces_earlier or verifier.is_revoked(
        Identity("coordinator", "", authority.get_token_id(GRANT_NAME))
    ):
        authority = authority.replace_machine(GRANT_NAME, min_serial)
        write_cluster(directory, load_topology(directory), authority)
    write_toml_file(output_path, ProfileIssuer(directory).create_grant())
    return authority.get_replacement_entry(GRANT_NAME)


def load_policy(directory: Path) -> PrivacyPolicy:
    if (policy := load_topology(directory).key_holder_policy) is None:
        raise InvalidInputError(f"{directory} is a cluster's directory, not that of its key holders")
    return policy


@serialise_changes
def change_policy(directory: Path, options: PolicyOptions) -> PrivacyPolicy:
    previous, topology = load_policy(directory), load_topology(directory)
    policy = options.apply_to(previous)
    is_raised = float(policy.max_epsilon or 0) > previous.job_epsilon
    if is_raised and options.max_total_epsilon is None and policy.total_epsilon < previous.total_epsilon:
        # A first stated max_epsilon also limits all jobs together, and would make the policy stricter.
        policy = PolicyOptions(max_total_epsilon=previous.total_epsilon).apply_to(policy)
    demo_terms = options.list_unstated_terms(topology.list_demo_terms(), policy)
    topology = replace(topology, key_holder_policy=policy, demo_terms=demo_terms)
    write_cluster(directory, topology, load_authority(directory))
    return policy


def enrol_profiles(directory: Path, profile_paths: Iterable[Path]) -> int:
    """Add the policy, the identity keys and a credential to each profile. Return their number.

    Whoever edits a profile can use its token and redirect its uploads, so only a cluster's operator may.
    """
    enroller, client_ids = Enroller(load_policy(directory), load_authority(directory)), []
    if not is_inside_cluster(directory):
        raise InvalidInputError(
            f"{directory} is not inside a cluster's directory, so these key holders must not handle "
            "profiles: use --devices and --output"
        )
    for path in profile_paths:
        profile = load_access_profile(path)
        if (claims := read_unverified_claims(profile.token)).role != "device":
            raise InvalidInputError(f"{path} has role {claims.role}; only a client's profile can be enrolled")
        enrolment = enroller.enrol_client(claims.sub, claims.exp - time.time())
        write_access_profile(path, replace(profile, privacy=enrolment))
        client_ids.append(claims.sub)
    enroller.record_clients(directory, client_ids)
    return len(client_ids)


def write_enrolments(
    directory: Path, client_ids: Sequence[str], output_directory: Path, lifetime_seconds: float
) -> None:
    """Write the EnrolmentFile CLIENT_ID.toml for each of `client_ids`."""
    enroller = Enroller(load_policy(directory), load_authority(directory))
    enrolments = {name: EnrolmentFile(enroller.enrol_client(name, lifetime_seconds)) for name in client_ids}
    write_toml_files(output_directory, enrolments)
    enroller.record_clients(directory, client_ids)


CLUSTER_POLICY_SOURCE = "the cluster's key holders"


async def find_policy(
    profile_path: Path, eligibility: Eligibility | None = None, periods: Periods = ()
) -> tuple[PolicyReply, str] | None:
    """Return the policy of the cluster of `profile_path`, and its source."""
    if not profile_path.exists():
        return None
    profile = load_access_profile(profile_path)
    with contextlib.suppress(UnavailableError):
        async with OperatorClient(profile) as client:
            # A stopped cluster needs no retries. A running one may be slow, or elect a leader.
            statuses = await client.get_node_statuses()
            if not all(isinstance(status, UnavailableError) for status in statuses.values()):
                reply = await client.get_policy(None, None, eligibility, periods)
                return reply, CLUSTER_POLICY_SOURCE
    if not has_topology(directory := profile_path.parent / KEY_HOLDER_DIRECTORY_NAME):
        return None
    return PolicyReply(load_policy(directory), (), count_enrolments(directory), True), str(directory)


def describe_policy(policy: PrivacyPolicy) -> str:
    terms = [f"sums of at least {policy.min_sum_size} clients"]
    terms += [f"a noise multiplier of at least {policy.min_noise:g}"] * bool(policy.min_noise)
    if policy.job_epsilon < math.inf:
        terms += [f"epsilon at most {policy.job_epsilon:g} per job"]
    elif not policy.min_noise:
        terms += ["no noise unless a job sets privacy_epsilon"]
    terms += [f"at most {policy.total_epsilon:g} over all jobs"] * (policy.total_epsilon < math.inf)
    terms += [f"a new budget for the chats of each {policy.budget_period}"] * bool(policy.budget_period)
    terms += [f"earlier jobs count against the chats before {policy.budget_start}"] * bool(
        policy.budget_start
    )
    warning = " Sums this small protect no one: use it for demos." * (
        policy.min_sum_size == DEMO_MIN_SUM_SIZE
    )
    return f"Privacy policy: {', '.join(terms)}.{warning}"
