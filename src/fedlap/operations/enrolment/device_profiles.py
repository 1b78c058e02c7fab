"""Access profiles for a list of clients."""

from collections.abc import Sequence
from pathlib import Path

from fedlap.operations.cluster.provisioning import ProfileIssuer
from fedlap.security.tokens import DEFAULT_LIFETIME_SECONDS, read_unverified_claims
from fedlap.storage.toml_files import write_toml_files


def write_device_profiles(
    cluster_directory: Path,
    client_ids: Sequence[str],
    output_directory: Path,
    lifetime_seconds: float = DEFAULT_LIFETIME_SECONDS,
) -> dict[str, str]:
    """Write CLIENT_ID.toml for each of `client_ids`, and return the token id of each."""
    issuer = ProfileIssuer(cluster_directory)
    profiles = {name: issuer.create_profile("device", name, lifetime_seconds) for name in client_ids}
    write_toml_files(output_directory, profiles)
    issuer.record_enrolments(client_ids)
    return {name: read_unverified_claims(profile.token).jti for name, profile in profiles.items()}
