"""A client's credential: a token of the key holders that travels only inside envelopes."""

import hmac
from typing import NamedTuple

from msgspec.structs import replace

from fedlap.protocol.privacy import Enrolment
from fedlap.security.tokens import TokenIssuer


class CredentialIssuer(NamedTuple):
    token_issuer: TokenIssuer
    sample_key: str
    enrolment: Enrolment
    """The policy and the identity keys."""

    def enrol_client(self, client_id: str, lifetime_seconds: float, token_id: str | None = None) -> Enrolment:
        digest = hmac.digest(
            bytes.fromhex(self.sample_key), b"evaluation set " + client_id.encode(), "sha256"
        )
        credential = self.token_issuer.issue_token(
            "device", client_id, lifetime_seconds, token_id, set_key=digest[:16].hex()
        )
        return replace(self.enrolment, credential=credential)
