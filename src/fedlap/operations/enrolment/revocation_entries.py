"""Relates revocation entries to the credentials of a cluster directory or a key holders' directory."""

import secrets
from collections.abc import Collection, Iterable
from pathlib import Path

from msgspec.structs import replace

from fedlap.operations.cluster.provisioning import (
    OPERATOR_PROFILE_NAME,
    get_issuer_owner,
    has_authority,
    load_authority,
)
from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.runtime.config import load_node_config
from fedlap.security.certificates import load_certificates
from fedlap.security.files import load_node_credentials
from fedlap.security.machines import GRANT_NAME, parse_machine_id
from fedlap.security.manifest_signatures import get_fingerprint
from fedlap.security.tokens import read_unverified_claims
from fedlap.storage.locks import wait_for_directory_lock
from fedlap.transport.config import load_access_profile, write_access_profile


def replace_revoked_operator(directory: Path, entries: Iterable[str]) -> str | None:
    """If `entries` revoke the operator's token in `directory`, issue one with a new subject, and return that.

    The entries must stay in force: they may come from the same authority.
    """
    profile_path = directory / OPERATOR_PROFILE_NAME
    with wait_for_directory_lock(directory):
        profile = load_access_profile(profile_path)
        claims = read_unverified_claims(profile.token)
        if {f"subject:{claims.sub}", f"token:{claims.jti}"}.isdisjoint(entries):
            return None
        if not has_authority(directory):
            raise ConflictError(
                f"that history revokes the token of {claims.sub} in {profile_path}. Run "
                f"`fedlap token issue NEW_NAME --role operator --cluster DIRECTORY --output {profile_path}` "
                "with the directory that has its authority.toml"
            )
        subject = f"operator-{secrets.token_hex(4)}"
        token = load_authority(directory).create_token_issuer().issue_token("operator", subject)
        write_access_profile(profile_path, replace(profile, token=token))
    return subject


def is_from_other_cluster(node_directory: Path, authority_fingerprints: Collection[str]) -> bool:
    """Return whether a backup with `authority_fingerprints` names none of this node's authorities."""
    credentials = load_node_credentials(load_node_config(node_directory).credentials_path)
    certificates = load_certificates(credentials.authority_certificates + credentials.retired_certificates)
    own_fingerprints = set(map(get_fingerprint, certificates))
    return bool(authority_fingerprints) and own_fingerprints.isdisjoint(authority_fingerprints)


def reject_foreign_machine(directory: Path, entry: str) -> None:
    """Raise InvalidInputError if `entry` has a machine id that the key holders of `directory` never see.

    They accept any id, because a merge brings those of other authorities. Coordinators and aggregators have
    their own ids there only if the key holders are inside their cluster's directory.
    """
    kind, _, value = entry.partition(":")
    if kind not in ("token", "before") or (machine_id := parse_machine_id(value)) is None:
        return
    is_own = machine_id.name == GRANT_NAME or machine_id.name.startswith("key-holder-")
    if not has_authority(owner := directory if is_own else get_issuer_owner(directory)):
        raise InvalidInputError(
            f"the key holders now list {entry}, but {directory} has no authority.toml that shows whether the "
            "id is theirs. Repeat the command with the directory that has it"
        )
    if machine_id.authority_id != (authority_id := load_authority(owner).authority_id):
        raise InvalidInputError(
            f"{entry} revokes no machine here, because the ids of {owner} have the authority {authority_id}. "
            "Repeat the command with the directory that issued the id. Separate key holders know the "
            "operator's nodes only by their grant: run `fedlap key-holder grant --replace`"
        )
