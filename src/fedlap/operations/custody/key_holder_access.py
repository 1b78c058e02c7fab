"""What key holders hand out: access for the operator's nodes, and enrolments for clients."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedlap.operations.cluster.demo_policy import DemoTerm
from fedlap.operations.enrolment.enrolment_registry import record_enrolments
from fedlap.protocol.privacy import Enrolment, PrivacyPolicy
from fedlap.security.authority import Authority
from fedlap.security.certificates import NODE_LIFETIME
from fedlap.security.credentials import CredentialIssuer
from fedlap.security.roles import Role
from fedlap.security.signing_keys import encode_raw_public_key
from fedlap.security.tokens import GRANT_SUBJECTS, TokenClaims, read_unverified_claims
from fedlap.transport.config import AccessProfile, HttpsUrl


class KeyHolderGrant(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Lets one cluster use the key holders. It holds no key, and cannot create a client's credential."""

    format_version: Literal[1] = 1
    urls: tuple[HttpsUrl, ...]
    ca_certificate: str
    coordinator_token: str
    aggregator_token: str
    demo_terms: tuple[DemoTerm, ...] | None = None
    """As in the key holders' Topology. None in a grant from before release 0.4.0."""
    replacements: tuple[Annotated[str, msgspec.Meta(pattern="^before:key-holder-")], ...] = ()
    """Revocation entries for the key holders' former machines."""

    def create_profile(self, role: Role) -> AccessProfile:
        token = self.coordinator_token if role == "coordinator" else self.aggregator_token
        return AccessProfile(self.urls, self.ca_certificate, token)


def create_grant(
    urls: tuple[str, ...],
    ca_certificate: str,
    authority: Authority,
    demo_terms: tuple[DemoTerm, ...],
    token_id: str,
) -> KeyHolderGrant:
    def issue_token(role: Role) -> str:
        issuer = authority.create_token_issuer()
        return issuer.issue_token(role, GRANT_SUBJECTS[role], NODE_LIFETIME.total_seconds(), token_id)

    return KeyHolderGrant(
        urls=urls,
        ca_certificate=ca_certificate,
        coordinator_token=issue_token("coordinator"),
        aggregator_token=issue_token("aggregator"),
        demo_terms=demo_terms,
        replacements=authority.list_replacement_entries(),
    )


def create_enrolment(policy: PrivacyPolicy, authority: Authority) -> Enrolment:
    """Return one without a credential."""
    identity_keys = tuple(encode_raw_public_key(key.public) for key in authority.rings["identity"].keys)
    return Enrolment(**msgspec.structs.asdict(policy), identity_keys=identity_keys)


class Enroller:
    def __init__(self, policy: PrivacyPolicy, authority: Authority, records_enrolments: bool = True) -> None:
        enrolment = create_enrolment(policy, authority)
        self._issuer = CredentialIssuer(authority.create_token_issuer(), authority.sample_key, enrolment)
        self._records_enrolments = records_enrolments
        self._unrecorded_claims: defaultdict[str, list[TokenClaims]] = defaultdict(list)

    def enrol_client(self, client_id: str, lifetime_seconds: float) -> Enrolment:
        enrolment = self._issuer.enrol_client(client_id, lifetime_seconds)
        if self._records_enrolments:
            self._unrecorded_claims[client_id].append(read_unverified_claims(enrolment.credential))
        return enrolment

    def record_clients(self, directory: Path, client_ids: Sequence[str]) -> None:
        """Add `client_ids`, which have received their enrolments, to the registry in `directory`."""
        claims = [item for client_id in client_ids for item in self._unrecorded_claims.get(client_id, ())]
        record_enrolments(directory, client_ids, claims)
        for client_id in client_ids:
            self._unrecorded_claims.pop(client_id, None)
