"""The files of an issuer's directory."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedlap.protocol.encoding import Count, Digest, Identifier
from fedlap.protocol.issuer_messages import Lifetime, Scope
from fedlap.protocol.privacy import Enrolment
from fedlap.security.signing_keys import encode_public_key, load_signing_key
from fedlap.security.tokens import TokenKey
from fedlap.transport.config import HttpsUrl

SETTINGS_FILE_NAME = "issuer.toml"
REVOKED_FILE_NAME = "revoked.txt"
"""One client id per line. `issuer revoke` writes it, and a starting issuer revokes them all."""
LATER_IDS_MARKER = "#revoked-after-0.5.0"
"""A line of that file. The ids below it do not make up for a lost revocation of release 0.5.0."""
ANDROID_SYSTEM_PACKAGE = "AndroidSystem"
"""Android attests this package, without signers, for the system's own processes. An app's name has a dot."""


class CertificateRoots(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag="certificate"):
    certificates: str
    """PEM text."""
    id_field: Literal["commonName", "serialNumber"] = "commonName"
    """The attribute of a device certificate's subject name that identifies the device."""


class AttestationService(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag="service"):
    public_key: str
    """PEM text with one or more keys."""
    id_field: str = "sub"
    """The claim that identifies the device."""
    audience: str = "fedlap-enrolment"
    claims: dict[str, str] = msgspec.field(default_factory=dict)
    """Further claims that a token must have, such as `iss` or the service's verdict."""


class AndroidRoots(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag="android"):
    certificates: str
    """PEM text."""
    packages: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    signers: tuple[Digest, ...] = ()
    """The SHA-256 digests of the packages' signing certificates."""
    status_url: HttpsUrl = "https://android.googleapis.com/attestation/status"
    id_field: Literal["attestationIdSerial"] = "attestationIdSerial"

    def __post_init__(self) -> None:
        if not self.signers and set(self.packages) != {ANDROID_SYSTEM_PACKAGE}:
            raise ValueError("any app can take a package's name, so `packages` needs `signers`")


Attester = CertificateRoots | AttestationService | AndroidRoots


class IssuerSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of issuer.toml."""

    format_version: Literal[1] = 1
    listen_host: str
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    url: HttpsUrl
    lifetime_seconds: Lifetime = 48 * 3600.0
    """Clients renew after half of it, so the other half is the outage that none of them notices."""
    max_devices: Count | None = None
    max_devices_per_hour: Annotated[int, msgspec.Meta(ge=1, le=2**53)] | None = None
    """Both limit new devices only. None is no limit."""
    lost_revocation_count: Count = 0
    """Revocations of release 0.5.0 that were repeated or given up after the loss of every copy."""
    trusted: dict[Identifier, Attester] = msgspec.field(default_factory=dict)


class Party(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The key holders or the coordinators, with the key whose device tokens they accept."""

    urls: tuple[HttpsUrl, ...]
    ca_certificate: str
    private_key: str


class IssuerCredentials(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of an issuer's credentials.toml. No node accepts a user's or node's token from its keys."""

    format_version: Literal[1] = 1
    authority_id: str
    parties: Annotated[dict[Scope, Party], msgspec.Meta(min_length=1)]
    token_keys: tuple[TokenKey, ...] = ()
    """They admit viewers to the status and the metrics."""
    enrolment: Enrolment = Enrolment()
    sample_key: str = ""
    """Both are the key holders', for the scope "credential"."""
    credential_keys: tuple[str, ...] = ()
    """Public keys of current and former credentials. They show only that an attested device is not new."""

    def list_credential_keys(self) -> tuple[str, ...]:
        """Include the active key, which is the only one that release 0.5.0 stored."""
        if (party := self.parties.get("credential")) is None:
            return ()
        active_key = encode_public_key(load_signing_key(party.private_key).public_key())
        return tuple(dict.fromkeys((*self.credential_keys, active_key)))

    @property
    def administration_key(self) -> str:
        """The private key that signs the tokens of `fedlap issuer` commands."""
        return self.parties[min(self.parties)].private_key


def is_issuer_directory(directory: Path) -> bool:
    return (directory / SETTINGS_FILE_NAME).exists()


def read_revoked_ids(directory: Path) -> tuple[list[str], list[str]]:
    """Return the ids above the first LATER_IDS_MARKER, and those below it."""
    path = directory / REVOKED_FILE_NAME
    earlier, _, later = (path.read_text("utf-8-sig") if path.exists() else "").partition(LATER_IDS_MARKER)
    return earlier.split(), later.replace(LATER_IDS_MARKER, "").split()
