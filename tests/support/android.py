"""Generates the certificate chains of Android key attestation."""

import dataclasses
import datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from fedlap.client import AndroidKeystore, DeviceKey
from fedlap.security.certificates import encode_certificates

PACKAGE, SIGNER = "com.example.assistant", bytes(range(32))
OID = x509.ObjectIdentifier("1.3.6.1.4.1.11129.2.1.17")
BOOLEAN, INTEGER, OCTETS, ENUMERATED, SEQUENCE, SET = 1, 2, 4, 10, 0x30, 0x31


def encode_value(tag, *parts):
    """Return DER. A `tag` above 127 is an explicit context tag."""
    content = b"".join(bytes([part]) if isinstance(part, int) else part for part in parts)
    header = bytes([tag] if tag < 128 else [0xBF, 0x80 + tag // 128, tag % 128])
    size = len(content).to_bytes(1 if len(content) < 256 else 2)
    return header + (size if len(content) < 128 else bytes([0x80 + len(size)]) + size) + content


@dataclasses.dataclass(frozen=True)
class Description:
    challenge: bytes | None = None
    levels: tuple = (1, 1)
    origin: int = 0
    lock_byte: int = 0xFF
    boot_state: int = 0
    package: str = PACKAGE
    signers: tuple = (SIGNER,)
    hardware_ids: tuple = ((713, b"SERIAL1"), (716, b"Maker"))
    software_ids: tuple = ()

    def encode_extension(self, challenge):
        package = encode_value(
            SEQUENCE, encode_value(OCTETS, self.package.encode()), encode_value(INTEGER, 1)
        )
        signers = encode_value(SET, *(encode_value(OCTETS, signer) for signer in self.signers))
        application = encode_value(OCTETS, encode_value(SEQUENCE, encode_value(SET, package), signers))
        state = encode_value(BOOLEAN, self.lock_byte), encode_value(ENUMERATED, self.boot_state)
        root = encode_value(
            SEQUENCE, encode_value(OCTETS, bytes(32)), *state, encode_value(OCTETS, bytes(32))
        )
        software_ids, hardware_ids = (
            [encode_value(tag, encode_value(OCTETS, value)) for tag, value in ids]
            for ids in (self.software_ids, self.hardware_ids)
        )
        origin = encode_value(702, encode_value(INTEGER, self.origin))
        return encode_value(
            SEQUENCE,
            *(encode_value(INTEGER, 100) + encode_value(ENUMERATED, level) for level in self.levels),
            encode_value(OCTETS, self.challenge or challenge),
            encode_value(OCTETS),
            encode_value(SEQUENCE, encode_value(709, application), *software_ids),
            encode_value(SEQUENCE, origin, encode_value(704, root), *hardware_ids),
        )


class Key:
    """Without a `parent` it is a root. `days` is the validity, relative to today."""

    def __init__(self, subject, parent=None, extension=None, is_authority=True, days=(-9, 9), key=None):
        self.key = key or ec.generate_private_key(ec.SECP256R1())
        self.name = x509.Name.from_rfc4514_string(subject)
        now, signer = datetime.datetime.now(datetime.UTC).replace(tzinfo=None), parent or self
        validity = (now + datetime.timedelta(day) for day in days)
        builder = x509.CertificateBuilder(
            signer.name, self.name, self.key.public_key(), x509.random_serial_number(), *validity
        ).add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        if extension is not None:
            builder = builder.add_extension(x509.UnrecognizedExtension(OID, extension), critical=False)
        self.chain = [builder.sign(signer.key, hashes.SHA256()), *(parent.chain if parent else ())]

    def create_device_key(self):
        algorithm = ec.ECDSA(hashes.SHA256())
        return DeviceKey(encode_certificates(self.chain), lambda message: self.key.sign(message, algorithm))

    def create_keystore(self, subject="CN=Android Keystore Key", days=(-9, 9), **changes):
        """Return a Keystore whose attestation key is this one."""

        def generate_key(challenge):
            extension = Description(**changes).encode_extension(challenge)
            return Key(subject, self, extension, is_authority=False, days=days).create_device_key()

        return AndroidKeystore(generate_key)
