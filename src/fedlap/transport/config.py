"""The access profile of a client or an operator, and a fleet's bootstrap file."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedlap.protocol.privacy import Enrolment, PrivacyPolicy
from fedlap.storage.toml_files import load_toml_file, write_toml_file

HttpsUrl = Annotated[str, msgspec.Meta(pattern=r"^https://\S+[^/\s]$")]


class AccessProfile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Everything that a device or an operator needs to reach a cluster."""

    coordinator_urls: Annotated[tuple[HttpsUrl, ...], msgspec.Meta(min_length=1)]
    ca_certificate: str
    """PEM text of the certificate authorities to trust. Empty: those of the operating system."""
    token: Annotated[str, msgspec.Meta(pattern=r"^[!-~]+\Z")]
    format_version: Literal[1] = 1
    privacy: Enrolment | None = None
    """Without it a client refuses every job."""


class EnrolmentFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What independent key holders give a device. It cannot name a server, and they never see the token."""

    privacy: Enrolment
    format_version: Literal[1] = 1


class IssuerAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    url: HttpsUrl
    ca_certificate: str


class KeyHolderSection(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    issuer: IssuerAddress
    policy: PrivacyPolicy
    """The weakest one that a device follows, whatever the issuer sends."""


class OperatorSection(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    coordinator_urls: Annotated[tuple[HttpsUrl, ...], msgspec.Meta(min_length=1)]
    ca_certificate: str
    issuer: IssuerAddress


class BootstrapFile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The public file with which every device of a fleet enrols. Each party writes its own section."""

    format_version: Literal[1] = 1
    key_holders: KeyHolderSection | None = None
    operator: OperatorSection | None = None

    def describe_missing_part(self) -> str | None:
        if self.key_holders and self.operator:
            return None
        party = "operator" if self.key_holders else "key holders"
        return f"is incomplete until `fedlap issuer bootstrap` adds the section of the {party}"


def load_access_profile(path: Path, enrolment_path: Path | None = None) -> AccessProfile:
    """The `[privacy]` table of `enrolment_path` replaces that of the profile."""
    profile = load_toml_file(path, AccessProfile)
    if enrolment_path is None:
        return profile
    return msgspec.structs.replace(profile, privacy=load_toml_file(enrolment_path, EnrolmentFile).privacy)


def write_access_profile(path: Path, profile: AccessProfile) -> None:
    write_toml_file(path, profile)
