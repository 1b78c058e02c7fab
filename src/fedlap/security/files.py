"""Loading of credentials.toml, and of authority.toml with its migration from earlier formats."""

import hmac
from pathlib import Path

from msgspec.structs import replace

from fedlap.protocol.errors import InvalidInputError
from fedlap.security.authority import Authority, NodeCredentials
from fedlap.security.certificates import load_certificates
from fedlap.security.manifest_signatures import get_fingerprint
from fedlap.security.roles import USER_ROLES
from fedlap.storage.durable import SECRET_FILE_MODE, write_output_files
from fedlap.storage.toml_files import convert_document, load_toml_file, read_toml_file, write_toml_file

_REVOCATIONS_FILE_NAME = "revocations.txt"
_EARLIER_FORMATS = (1, 2)
# These named the tokens of replaced machines. No node accepts a node token of those formats.
_OBSOLETE_KEYS = ("format_version", "generations", "token_id_suffix", "grant_id_suffix", "revoked_token_ids")


def has_current_format(path: Path) -> bool:
    return read_toml_file(path).get("format_version", 1) not in _EARLIER_FORMATS


def has_current_credentials(path: Path, is_coordinator: bool) -> bool:
    """Until job format 7, a coordinator had no sample_key_fingerprint."""
    return has_current_format(path) and (
        not is_coordinator or "sample_key_fingerprint" in read_toml_file(path)
    )


def load_node_credentials(path: Path) -> NodeCredentials:
    if not has_current_format(path):
        raise InvalidInputError(
            f"{path} is from an earlier release: run `fedlap upgrade` on the directory that has "
            "authority.toml, and deploy this node's directory from there"
        )
    credentials, list_path = load_toml_file(path, NodeCredentials), path.with_name(_REVOCATIONS_FILE_NAME)
    entries = list_path.read_text("utf-8").splitlines() if list_path.exists() else ()
    return replace(credentials, revocations=(*credentials.revocations, *entries))


def write_node_credentials(path: Path, credentials: NodeCredentials) -> None:
    """The revocations get a text file of their own, because a million take many seconds to parse as TOML."""
    if (list_path := path.with_name(_REVOCATIONS_FILE_NAME)).exists() or credentials.revocations:
        write_output_files({list_path: "\n".join(credentials.revocations).encode()}, SECRET_FILE_MODE)
    write_toml_file(path, replace(credentials, revocations=()))


def load_authority_file(path: Path) -> Authority:
    document = read_toml_file(path)
    if (format_version := document.get("format_version", 1)) not in _EARLIER_FORMATS:
        return convert_document(document, Authority, path)
    document = {key: value for key, value in document.items() if key not in _OBSOLETE_KEYS}
    if isinstance(rings := document.get("rings"), dict):
        rings.pop("ticket", None)
    authority = convert_document({"authority_id": "", "sample_key": "0" * 64} | document, Authority, path)
    # Every copy of the directory gets the same id, also one from before a rotation.
    first_certificate = load_certificates(authority.retired_certificates + authority.ca_certificate)[0]
    token_key = authority.rings["token"].active_key.private
    return replace(
        authority,
        authority_id=get_fingerprint(first_certificate)[:8],
        sample_key=document.get("sample_key")
        or hmac.digest(token_key.encode(), b"sample key", "sha256").hex(),
        # Format 1 had one role for all users.
        external_token_keys=tuple(
            replace(key, roles=("device", *USER_ROLES))
            if format_version == 1 and "operator" in key.roles
            else key
            for key in authority.external_token_keys
        ),
    )
