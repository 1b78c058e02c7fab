"""Relates revocation entries to the credentials of a cluster directory or a key holders' directory."""

import secrets
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from fedlap.operations.cluster.provisioning import OPERATOR_PROFILE_NAME, has_authority, load_authority
from fedlap.protocol.errors import ConflictError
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
