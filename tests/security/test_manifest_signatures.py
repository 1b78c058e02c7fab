import time

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.revocation_messages import Chunk
from fedlap.security import certificates
from fedlap.security.authority import create_authority
from fedlap.security.manifest_signatures import get_fingerprint, sign_manifest, verify_manifest_signature
from fedlap.security.signed_revocations import endorse_authority, sign_chunk, verify_chunk
from fedlap.security.signing_keys import KeyPair

DIGEST = "a" * 64
AUTHORITY = create_authority()


def create_key(authority=AUTHORITY, role="coordinator"):
    return authority.create_node_credentials(role, "node-1").manifest_key


KEY = create_key()
SIGNATURE = sign_manifest(KEY, DIGEST)


def test_aggregators_have_no_signing_key():
    assert verify_manifest_signature(SIGNATURE, DIGEST).node_id == "node-1"
    assert create_key(role="aggregator") is None


def test_signer_cannot_claim_another_authority_or_certificate():
    foreign_key = create_key(create_authority())
    foreign_leaf = certificates.encode_certificates(certificates.load_certificates(foreign_key.public)[:1])
    for chain in (foreign_leaf + AUTHORITY.ca_certificate, KEY.public, foreign_leaf):
        with pytest.raises(IntegrityError, match="is invalid"):
            verify_manifest_signature(sign_manifest(KeyPair(chain, foreign_key.private), DIGEST), DIGEST)


def test_certificate_for_another_usage_cannot_sign():
    machine_key = AUTHORITY.create_node_credentials("aggregator", "aggregator-1").machine_key
    with pytest.raises(IntegrityError, match="may not sign"):
        verify_manifest_signature(sign_manifest(machine_key, DIGEST), DIGEST)


def test_signature_outlives_its_certificate_but_not_the_reverse(monkeypatch):
    later_unix_seconds = time.time() + 1000 * 86_400
    monkeypatch.setattr(time, "time", lambda: later_unix_seconds)
    verify_manifest_signature(SIGNATURE, DIGEST)
    with pytest.raises(IntegrityError, match="outside the validity"):
        verify_manifest_signature(sign_manifest(KEY, DIGEST), DIGEST)


@pytest.mark.parametrize("offset_days", [-1000, 1000])
def test_revocation_list_is_valid_whatever_its_signer_s_clock(monkeypatch, offset_days):
    entries, wrong_unix_seconds = ["subject:former"], time.time() + offset_days * 86_400
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: wrong_unix_seconds)
        chunk = sign_chunk(KEY, tuple(entries))
    assert verify_chunk(chunk.content) == chunk and chunk.is_signed_by(AUTHORITY.ca_certificate)
    assert not chunk.is_signed_by(create_authority().ca_certificate)
    with pytest.raises(IntegrityError):
        verify_chunk(Chunk((*entries, "subject:other"), chunk.content.signature))


def test_only_the_previous_authority_can_endorse_a_chunk_s_authority():
    def rotate_certificate(authority):
        return authority.rotate_key("certificate", "add").rotate_key("certificate", "activate")

    def is_endorsed(authority, endorsements):
        return sign_chunk(create_key(authority), ("subject:a",), endorsements).is_endorsed_by([fingerprint])

    fingerprint = get_fingerprint(certificates.load_certificates(AUTHORITY.ca_certificate)[0])
    rotated, unrelated = rotate_certificate(AUTHORITY), rotate_certificate(create_authority())
    [signature], [unrelated_fingerprint] = rotated.endorsements.values(), unrelated.endorsements
    assert is_endorsed(rotated, rotated.endorsements)
    assert not is_endorsed(rotated, {})
    assert not is_endorsed(unrelated, rotated.endorsements | unrelated.endorsements)
    assert not is_endorsed(unrelated, {unrelated_fingerprint: signature})
    assert not is_endorsed(unrelated, endorse_authority(*[unrelated.rings["certificate"].active_key] * 2))


@given(st.data())
def test_any_changed_character_invalidates_a_signature(data):
    # The last character of base64 has unused bits.
    index = data.draw(st.integers(0, len(SIGNATURE) - 2))
    character = data.draw(st.characters(exclude_characters=SIGNATURE[index]))
    with pytest.raises(IntegrityError):
        verify_manifest_signature(SIGNATURE[:index] + character + SIGNATURE[index + 1 :], DIGEST)
