"""The one-time conversion of the node credentials that earlier releases wrote."""

from pathlib import Path

from fedlap.operations.cluster.changes import describe_grant_step, renew_credentials
from fedlap.operations.cluster.provisioning import (
    get_node_directory,
    list_topologies,
    load_grant,
    load_topology,
)
from fedlap.runtime.config import CREDENTIALS_FILE_NAME
from fedlap.security.files import has_current_credentials
from fedlap.security.machines import parse_machine_id
from fedlap.security.tokens import read_unverified_claims


def list_credential_changes(directory: Path) -> list[str]:
    """Return what upgrade_credentials would change in the directory of a cluster or of key holders."""
    is_coordinator = {
        get_node_directory(directory, peer.node_id) / CREDENTIALS_FILE_NAME: (
            topology.key_holder_policy is None and peer in topology.coordinators
        )
        for topology in list_topologies(directory)
        for peer in topology.peers
    }
    paths = [
        *is_coordinator,
        *directory.glob("authority.toml"),
        *directory.glob("key-holders/authority.toml"),
    ]
    outdated_paths = (
        path
        for path in paths
        if path.exists() and not has_current_credentials(path, is_coordinator.get(path, False))
    )
    return [f"{path}: convert to this release's format" for path in outdated_paths]


def upgrade_credentials(directory: Path) -> list[str]:
    """Issue new node credentials if any are outdated. Return the steps that remain besides deploying them.

    The machines that an earlier release replaced stay revoked, because nodes refuse all earlier node tokens.
    """
    steps = []
    if list_credential_changes(directory):
        renew_credentials(directory)
        if load_topology(directory).key_holder_policy is not None:
            steps.append(f"The earlier grants are now refused: {describe_grant_step(directory)}.")
    grant = load_grant(directory)
    if grant and parse_machine_id(read_unverified_claims(grant.coordinator_token).jti) is None:
        steps.append(
            "Upgraded key holders refuse this cluster's grant. Get a new one from their "
            "`fedlap key-holder grant`, and run `fedlap cluster add-key-holders --grant FILE`."
        )
    return steps
