"""The ways in which a device proves its identity to an issuer. Callbacks run on a thread, and may block."""

import shlex
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from cryptography.hazmat.primitives.serialization import load_pem_private_key

from fedlap.protocol.errors import InvalidInputError, UnavailableError
from fedlap.security.certificates import encode_certificates
from fedlap.security.pem_files import read_server_chain
from fedlap.security.signing_keys import get_signature_parameters

_COMMAND_TIMEOUT_SECONDS = 60.0


class DeviceKey(NamedTuple):
    certificate_chain: str
    """PEM text, with the device's certificate first."""
    sign: Callable[[bytes], bytes]
    """Signs a message: ECDSA (DER) or RSA PKCS #1 v1.5, both with SHA-256, or Ed25519."""


class AttestationToken(NamedTuple):
    fetch_token: Callable[[str], str]
    """Returns the attestation service's JWT, with the argument as its `nonce`."""


class AndroidKeystore(NamedTuple):
    generate_key: Callable[[bytes], DeviceKey]
    """Returns a new key with the argument as its attestation challenge, and with ID attestation."""


LoadedAttestation = DeviceKey | AttestationToken | AndroidKeystore
Attestation = LoadedAttestation | Callable[[], DeviceKey]
"""A function is called before each request, for a certificate that another program renews."""


def load_device_key(certificate_path: Path, key_path: Path) -> DeviceKey:
    """Return a DeviceKey whose private key is in a file."""
    chain = read_server_chain(certificate_path, key_path)
    key: Any = load_pem_private_key(key_path.read_bytes(), None)
    parameters = get_signature_parameters(key.public_key())
    return DeviceKey(encode_certificates(chain), lambda message: key.sign(message, *parameters))


def create_command_attestation(command: str) -> AttestationToken:
    """`command` gets the nonce as a further argument, and prints the token."""

    def fetch_token(nonce: str) -> str:
        try:
            result = subprocess.run(
                [*shlex.split(command), nonce], stdout=subprocess.PIPE, timeout=_COMMAND_TIMEOUT_SECONDS
            )
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"the attestation command cannot run: {error}") from error
        if result.returncode:
            raise UnavailableError(f"the attestation command exited with status {result.returncode}")
        return result.stdout.decode("utf-8-sig", "replace").strip()

    return AttestationToken(fetch_token)
