"""A phone maker's certificates, and an attestation service."""

import datetime
import time

import jwt
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from fedlap.client import AttestationToken, DeviceKey
from fedlap.security.certificates import encode_certificates
from fedlap.security.signing_keys import create_signing_key, get_signature_parameters


class CertifiedKey:
    """Without a `parent` it is a root."""

    def __init__(self, name="root", parent=None, is_authority=True, day_count=100, key=None):
        self.key = key or ec.generate_private_key(ec.SECP256R1())
        self.name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
        now, signer = datetime.datetime.now(datetime.UTC).replace(tzinfo=None), parent or self
        start, end = (now + datetime.timedelta(days=days) for days in (-100, day_count))
        builder = x509.CertificateBuilder(
            issuer_name=signer.name,
            subject_name=self.name,
            public_key=self.key.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=start,
            not_valid_after=end,
        ).add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        self.certificate = encode_certificates([builder.sign(signer.key, hashes.SHA256())])
        self.chain = self.certificate + parent.chain if parent else ""

    def certify_device(self, name, **options):
        device = CertifiedKey(name, self, is_authority=False, **options)
        parameters = get_signature_parameters(device.key.public_key())
        return DeviceKey(device.chain, lambda message: device.key.sign(message, *parameters))


class Service:
    def __init__(self):
        self.key = create_signing_key()

    def attest_device(self, name, **changes):
        claims = {"sub": name, "aud": "fedlap-enrolment", "exp": int(time.time()) + 600, "is_genuine": True}
        key = jwt.Key.load(self.key.private, "EdDSA")
        return AttestationToken(lambda nonce: jwt.encode(claims | {"nonce": nonce} | changes, key))
