"""Verifies Android key attestation.

The rules and the schema are at https://developer.android.com/privacy-and-security/security-key-attestation.
An application chooses the subject and the validity of its key's certificate, so neither is read.
"""

import datetime
import itertools
from collections.abc import Sequence

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat import asn1

from fedlap.issuer.chains import ChainError, validate_strength
from fedlap.issuer.config import ANDROID_SYSTEM_PACKAGE, AndroidRoots
from fedlap.protocol.errors import UnauthenticatedError
from fedlap.security.certificates import load_certificates

KEY_DESCRIPTION_OID = x509.ObjectIdentifier("1.3.6.1.4.1.11129.2.1.17")
_ENCODED_OID = asn1.encode_der(KEY_DESCRIPTION_OID)
_HARDWARE_LEVELS = (b"\1", b"\2")
"""TrustedEnvironment and StrongBox."""
_VERIFIED_BOOT_STATE = _FALSE = b"\0"
_GENERATED_ORIGIN = 0
_ORIGIN, _ROOT_OF_TRUST, _APPLICATION_ID, _SERIAL, _MANUFACTURER = 702, 704, 709, 713, 716


@asn1.sequence
class _KeyDescription:
    attestation_version: int
    attestation_security_level: asn1.TLV
    key_mint_version: int
    key_mint_security_level: asn1.TLV
    challenge: bytes
    unique_id: bytes
    # Each release of Android adds tags, and some devices write them out of order.
    software_enforced: list[asn1.TLV]
    hardware_enforced: list[asn1.TLV]


@asn1.sequence
class _RootOfTrust:
    boot_key: bytes
    is_locked: asn1.TLV
    """Some devices encode TRUE as 1, which DER forbids."""
    boot_state: asn1.TLV
    boot_hash: bytes | None


@asn1.sequence
class _Package:
    name: bytes
    version: int


@asn1.sequence
class _ApplicationId:
    packages: asn1.SetOf[_Package]
    signers: asn1.SetOf[bytes]


def has_key_description(certificate: x509.Certificate) -> bool:
    """It parses no extension, so that a malformed one neither hides the description nor raises an error."""
    return _ENCODED_OID in certificate.tbs_certificate_bytes


class AndroidVerifier:
    def __init__(self, settings: AndroidRoots) -> None:
        self.settings, self._roots = settings, load_certificates(settings.certificates)

    def find_root(self, chain: Sequence[x509.Certificate]) -> x509.Certificate | None:
        """Google reissues its root with the same key, and a device keeps the certificate that it got."""
        return next((root for root in self._roots if _is_issued_by(chain[-1], root)), None)

    def verify_chain(
        self, chain: Sequence[x509.Certificate], challenge: bytes, now: datetime.datetime
    ) -> str:
        """Return the device's name, MANUFACTURER/SERIAL. The caller checks the status list."""
        try:
            self._verify_path(chain, now)
        except ChainError as error:
            raise UnauthenticatedError(f"invalid Android attestation chain: {error}") from None
        description = _parse_key_description(chain[0])
        hardware = description.hardware_enforced
        level = bytes(description.attestation_security_level.data)
        if level not in _HARDWARE_LEVELS or level != description.key_mint_security_level.data:
            raise UnauthenticatedError(
                "the Android key's security level is not TrustedEnvironment or StrongBox"
            )
        if description.challenge != challenge:
            raise UnauthenticatedError(
                "the Android key's attestation challenge is not that of this request, so it may be a replay"
            )
        if asn1.decode_der(int, _get_field(hardware, _ORIGIN, "origin")) != _GENERATED_ORIGIN:
            raise UnauthenticatedError("the Android key was imported, not generated in the secure hardware")
        root = asn1.decode_der(_RootOfTrust, _get_field(hardware, _ROOT_OF_TRUST, "rootOfTrust"))
        if root.is_locked.data == _FALSE or root.boot_state.data != _VERIFIED_BOOT_STATE:
            raise UnauthenticatedError(
                "the Android device's bootloader is unlocked, or its boot is not verified"
            )
        self._verify_application(description)
        # An application may omit any identifier, and choose between two IMEIs, so only these are required.
        parts = [
            asn1.decode_der(bytes, _get_field(hardware, tag, name)).decode(errors="backslashreplace")
            for tag, name in ((_MANUFACTURER, "attestationIdManufacturer"), (_SERIAL, "attestationIdSerial"))
        ]
        if not all(parts):
            raise UnauthenticatedError("the Android device's attested manufacturer or serial number is empty")
        return "/".join(parts)

    def _verify_path(self, chain: Sequence[x509.Certificate], now: datetime.datetime) -> None:
        """These chains violate RFC 5280 in ways that OpenSSL refuses, so each link is verified by itself."""
        # An attested key can sign a certificate with any key description. Its own certificate has one too.
        if any(map(has_key_description, chain[1:])):
            raise ChainError("it continues below the attested key")
        if (root := self.find_root(chain)) is None:
            raise ChainError("its root is not trusted")
        path = [*(item for item in chain if item.public_key() != root.public_key()), root]
        if len(path) < 3 or path[0] is not chain[0]:
            raise ChainError("it has no attestation key between the attested key and the root")
        # A factory's attestation key cannot be replaced: it may be expired, and not marked as an authority.
        is_from_factory = bool(path[-2].subject.get_attributes_for_oid(x509.NameOID.SERIAL_NUMBER))
        for index, (certificate, issuer) in enumerate(itertools.pairwise(path)):
            if not _is_issued_by(certificate, issuer):
                raise ChainError(f"certificate {index + 1} is not signed by the next one")
            if index > is_from_factory and not _is_authority(certificate):
                raise ChainError(f"certificate {index + 1} is no authority")
            is_expired = certificate.not_valid_after_utc < now and not is_from_factory
            if index and (is_expired or now < certificate.not_valid_before_utc):
                raise ChainError(f"certificate {index + 1} is expired or not yet valid")
        validate_strength(path)

    def _verify_application(self, description: _KeyDescription) -> None:
        """Android's Keystore service writes this field, so it is only as reliable as the verified boot."""
        field = _get_field(description.software_enforced, _APPLICATION_ID, "attestationApplicationId")
        application = asn1.decode_der(_ApplicationId, asn1.decode_der(bytes, field))
        packages = {item.name.decode(errors="replace") for item in application.packages.as_list()}
        signers = {item.hex() for item in application.signers.as_list()}
        if not (trusted_packages := packages.intersection(self.settings.packages)):
            raise UnauthenticatedError("the Android key belongs to a package that the issuer does not trust")
        if trusted_packages != {ANDROID_SYSTEM_PACKAGE} and signers.isdisjoint(self.settings.signers):
            raise UnauthenticatedError(
                "the Android key's package has a signer that the issuer does not trust"
            )


def _is_issued_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (InvalidSignature, ValueError, TypeError):
        return False
    return True


def _is_authority(certificate: x509.Certificate) -> bool:
    return any(
        isinstance(item.value, x509.BasicConstraints) and item.value.ca for item in certificate.extensions
    )


def _parse_key_description(certificate: x509.Certificate) -> _KeyDescription:
    for extension in certificate.extensions:
        if extension.oid == KEY_DESCRIPTION_OID:
            return asn1.decode_der(_KeyDescription, extension.value.public_bytes())
    raise UnauthenticatedError("the first certificate of the Android chain has no key description")


def _get_field(fields: Sequence[asn1.TLV], tag: int, name: str) -> bytes:
    """Return the DER value of the explicit context tag `tag`, which is from 128 to 16,383."""
    tag_bytes = bytes((0xBF, 0x80 | tag >> 7, tag & 0x7F))
    if len(values := [bytes(field.data) for field in fields if field.tag_bytes == tag_bytes]) != 1:
        raise UnauthenticatedError(f"the Android key's description needs one {name}, but has {len(values)}")
    return values[0]
