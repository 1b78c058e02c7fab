"""What new credentials take over from those that they replace."""

import contextlib
import secrets
from collections.abc import Iterable
from pathlib import Path

from fedlap.protocol.errors import InvalidInputError
from fedlap.runtime.config import NodeConfig
from fedlap.runtime.key_holders import derive_legacy_sample_key
from fedlap.security.files import load_node_credentials
from fedlap.security.tokens import read_unverified_claims
from fedlap.transport.config import load_access_profile


def find_sample_key(configs: Iterable[NodeConfig]) -> str:
    """Return the key that the aggregators of a directory from before release 0.4.0 use, or a new one."""
    for config in configs:
        paths = (config.credentials_path, config.key_holder_profile_path)
        if config.role == "aggregator" and all(path.exists() for path in paths):
            # An interrupted command may have stored the key, and replaced the grant from which it follows.
            stored_key = load_node_credentials(config.credentials_path).sample_key
            return stored_key or derive_legacy_sample_key(load_access_profile(paths[1]).token)
    return secrets.token_hex(32)


def read_operator_subject(profile_path: Path) -> str:
    """The operator's profile keeps its subject, because the default one may be revoked."""
    with contextlib.suppress(FileNotFoundError, InvalidInputError):
        claims = read_unverified_claims(load_access_profile(profile_path).token)
        if claims.role == "operator":
            return claims.sub
    return "operator"
