import base64
import time

import jwt
import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.security import tokens
from fedlap.security.roles import ROLES
from fedlap.security.signing_keys import create_signing_key
from fedlap.security.tokens import TokenIssuer, TokenKey, TokenVerifier

KEY = create_signing_key()
ISSUER = TokenIssuer(KEY.private)
TRUSTED_KEY = TokenKey(name="cluster", public_key=KEY.public, roles=ROLES)


def encode_public_key(private_key) -> str:
    encoding, key_format = serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    return private_key.public_key().public_bytes(encoding, key_format).decode()


def create_claims(**changes):
    claims = {"sub": "phone-1", "aud": "fedlap", "exp": time.time() + 3600} | changes
    return {name: value for name, value in claims.items() if value is not None}


def test_cached_token_still_expires():
    now = time.time()
    verifier = TokenVerifier([TRUSTED_KEY], lambda: now)
    token = ISSUER.issue_token("device", "phone-1", 3600)
    assert verifier.verify_token(token)[:2] == ("device", "phone-1")
    now += 7200
    with pytest.raises(UnauthenticatedError, match="expired"):
        verifier.verify_token(token)


def test_cached_token_is_revoked_by_id_or_subject():
    verifier = TokenVerifier([TRUSTED_KEY])
    first, second = (ISSUER.issue_token("device", "shared-name") for _ in range(2))
    verifier.set_revocations([f"token:{verifier.verify_token(first).token_id}"])
    verifier.verify_token(second)
    with pytest.raises(UnauthenticatedError, match="revoked"):
        verifier.verify_token(first)
    verifier.set_revocations(["subject:shared-name"])
    with pytest.raises(UnauthenticatedError, match="revoked"):
        verifier.verify_token(second)
    assert (
        verifier.verify_token(
            ISSUER.issue_token("aggregator", "shared-name", token_id="shared-name.0123abcd.0")
        ).role
        == "aggregator"
    )


def test_signature_is_checked_once_while_the_token_is_in_the_bounded_cache(monkeypatch):
    decoded_tokens = []
    decode = jwt.decode
    monkeypatch.setattr(tokens, "_MAX_CACHED_TOKENS", 2)
    monkeypatch.setattr(
        jwt,
        "decode",
        lambda token, *args, **kwargs: decoded_tokens.append(token) or decode(token, *args, **kwargs),
    )
    verifier = TokenVerifier([TRUSTED_KEY])
    first, second, third = (ISSUER.issue_token("device", "phone-1") for _ in range(3))
    for token in (first, first, second, first, third, first):
        verifier.verify_token(token)
    assert decoded_tokens == [first, second, third, first]


@pytest.mark.parametrize(
    "token",
    [
        TokenIssuer(create_signing_key().private).issue_token("device", "phone-1"),
        jwt.encode(create_claims(), None, algorithm="none"),
        jwt.encode(create_claims(), jwt.Key.from_secret(KEY.public)),
        *(
            jwt.encode(create_claims(**changes), jwt.Key.load(KEY.private, "EdDSA"))
            for changes in ({"exp": None}, {"aud": "other"}, {"aud": None}, {"sub": "../a"}, {"role": "root"})
        ),
        base64.urlsafe_b64encode(b"[" * 5001).decode() + ".e30.",
        "\udcff.a.b",
        "",
    ],
    ids=lambda token: "token",
)
def test_wrong_token_is_refused(token):
    with pytest.raises(UnauthenticatedError):
        TokenVerifier([TRUSTED_KEY]).verify_token(token)


@pytest.mark.parametrize(
    ("algorithm", "create_key"),
    [
        ("EdDSA", ed25519.Ed25519PrivateKey.generate),
        ("ES256", lambda: ec.generate_private_key(ec.SECP256R1())),
        ("RS256", lambda: rsa.generate_private_key(65537, 2048)),
    ],
)
def test_external_issuer_grants_only_its_roles(algorithm, create_key):
    key = create_key()
    verifier = TokenVerifier([TRUSTED_KEY, TokenKey(name="accounts", public_key=encode_public_key(key))])
    assert verifier.verify_token(jwt.encode(create_claims(), jwt.Key.load(key, algorithm))) == (
        "device",
        "phone-1",
        "none",
    )
    with pytest.raises(UnauthenticatedError, match="may not grant role aggregator"):
        verifier.verify_token(jwt.encode(create_claims(role="aggregator"), jwt.Key.load(key, algorithm)))


def sign_claims(**changes):
    return jwt.encode(create_claims(**changes), jwt.Key.load(KEY.private, "EdDSA"))


def test_issuer_clock_may_be_slightly_ahead():
    verifier = TokenVerifier([TRUSTED_KEY])
    assert verifier.verify_token(sign_claims(nbf=time.time() + 120)).subject == "phone-1"
    with pytest.raises(UnauthenticatedError, match="not yet valid"):
        verifier.verify_token(sign_claims(nbf=time.time() + 1800))


def test_every_entry_of_one_public_key_is_tried_with_its_own_audience_issuer_and_roles():
    verifier = TokenVerifier(
        [
            TokenKey(name="phones", public_key=KEY.public, audience="phones", issuer="https://id.test"),
            TokenKey(name="tablets", public_key=KEY.public, audience="tablets"),
            TokenKey(name="staff", public_key=KEY.public, audience="tablets", roles=("viewer",)),
        ]
    )
    assert verifier.verify_token(sign_claims(aud="phones", iss="https://id.test")).role == "device"
    assert verifier.verify_token(sign_claims(aud=["other", "tablets"])).role == "device"
    assert verifier.verify_token(sign_claims(aud="tablets", role="viewer")).role == "viewer"
    for claims in ({}, {"iss": "https://other.test"}, {"iss": "https://id.test", "role": "viewer"}):
        with pytest.raises(UnauthenticatedError):
            verifier.verify_token(sign_claims(aud="phones", **claims))


def test_invalid_subject_or_key_is_refused():
    with pytest.raises(InvalidInputError, match="subject"):
        ISSUER.issue_token("device", "two words")
    for text in (KEY.private, encode_public_key(rsa.generate_private_key(65537, 1024))):
        with pytest.raises(InvalidInputError, match="public_key"):
            tokens.load_public_key(text)
