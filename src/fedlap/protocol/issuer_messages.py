"""Messages of an issuer, which exchanges a device's attestation for a token or a credential."""

from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from fedlap.protocol.encoding import Count, Identifier, Message
from fedlap.protocol.privacy import Enrolment
from fedlap.protocol.revocation_messages import MAX_BATCH_LENGTH

# For devices, which need no token.
CHALLENGE_PATH = "/issuer/v1/challenges"  # POST empty -> Challenge
# 401: the attestation is invalid. 403: revoked, or over max_devices. 409: the challenge is used or expired.
ENROLMENT_PATH = "/issuer/v1/enrolments"  # POST EnrolmentRequest -> EnrolmentReply
# For whoever runs the issuer.
STATUS_PATH = "/operator/v1/issuer"  # GET -> IssuerStatus
REVOKED_DEVICES_PATH = "/operator/v1/issuer/revocations"  # POST RevokedDevices -> IssuerStatus
PROFILES_PATH = "/operator/v1/issuer/profiles"  # POST ChangedProfiles -> IssuerStatus
# At the key holders, for their issuer.
COUNTS_PATH = "/key-holder/v1/issuer-counts"  # POST IssuerCounts -> the recorded IssuerCounts

Scope = Literal["credential", "token"]
"""The key holders' credential with their policy, or the operator's token."""
Lifetime = Annotated[float, msgspec.Meta(ge=4, le=30 * 86_400)]


class Challenge(Message, frozen=True):
    challenge: Annotated[str, msgspec.Meta(max_length=128)]


class EnrolmentRequest(Message, frozen=True):
    """It has either `certificate_chain` and `signature`, or `attestation_token`."""

    challenge: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
    scopes: Annotated[tuple[Scope, ...], msgspec.Meta(min_length=1, max_length=2)]
    certificate_chain: str = ""
    """PEM text, with the device's certificate first.

    An Android key is new for each request. Its attestation challenge is the 32-byte SHA-256 of
    create_statement's result.
    """
    signature: bytes = b""
    """Of create_statement's result."""
    attestation_token: str = ""
    """A JWT whose `nonce` is the hexadecimal SHA-256 of create_statement's result."""
    previous_credential: str = ""
    """It shows an issuer that has lost its disk that the device is not new."""


class EnrolmentReply(Message, frozen=True):
    lifetime_seconds: Lifetime
    token: str = ""
    privacy: Enrolment | None = None


class IssuerCounts(Message, frozen=True):
    device_count: Count = 0
    """Every device that was ever enrolled."""
    active_count: Count = 0
    """Those that are not revoked, and have renewed within 30 days."""
    profile_count: Count = 0
    """The part of `device_count` that the key holders' registry has too."""
    active_profile_count: Count = 0
    """The part of `active_count` that has a valid credential in that registry."""

    def count_all_clients(self, registry_count: int) -> int:
        """Return the size of the union with the registry's clients."""
        return self.device_count + max(registry_count - self.profile_count, 0)

    def count_active_clients(self, valid_count: int) -> int:
        """Return the size of the union with the registry's clients that have a valid credential."""
        return self.active_count + max(valid_count - self.active_profile_count, 0)

    def merge_report(self, report: "IssuerCounts") -> "IssuerCounts":
        """A `report` from a lost or old disk lowers no count."""
        return report if report.device_count >= self.device_count else self


class IssuerStatus(msgspec.Struct, frozen=True):
    device_count: int
    active_count: int
    revoked_count: int
    lost_count: int
    """The part of `device_count` that the issuer's disk has lost, and that has not renewed since."""
    max_devices: int | None
    max_devices_per_hour: int | None
    lifetime_seconds: float
    problems: tuple[str, ...]
    unknown_count: int = 0
    """After a revocation: how many of its devices have no enrolment on the issuer's disk."""
    profile_record_count: int = 0
    """The records of all ChangedProfiles that the issuer's disk has received."""


class RevokedDevices(Message, frozen=True):
    client_ids: Annotated[tuple[Identifier, ...], msgspec.Meta(max_length=MAX_BATCH_LENGTH)]


class ChangedProfiles(Message, frozen=True):
    records: bytes
    """Of issuer.profiles.encode_profiles."""


def create_statement(issuer_url: str, scopes: Iterable[Scope], challenge: str) -> bytes:
    """Return what a device attests. With the URL and the scopes, no issuer can relay it to another."""
    return f"fedlap enrolment 1\n{','.join(sorted(scopes))}\n{issuer_url}\n{challenge}".encode()
