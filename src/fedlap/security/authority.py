"""The cluster's secret keys, their rotation, and the credentials derived from them for a node."""

import hmac
import secrets
from typing import Literal, Self

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.protocol.privacy import Key
from fedlap.security.certificates import (
    MACHINE_USAGE,
    NODE_LIFETIME,
    create_certificate_authority,
    issue_signing_certificate,
)
from fedlap.security.machines import GRANT_NAME, ISSUER_NAME, REPLACEMENT_PREFIX, MachineId, create_serial
from fedlap.security.roles import ROLES, NodeRole
from fedlap.security.signed_revocations import endorse_authority
from fedlap.security.signing_keys import (
    KeyPair,
    create_signing_key,
    encode_private_key,
    encode_public_key,
    load_signing_key,
)
from fedlap.security.tokens import TokenIssuer, TokenKey

KeyKind = Literal["certificate", "token", "identity"]
"""Only the key holders' authority has identity keys, which certify envelope keys."""
RotationStep = Literal["add", "activate", "retire"]


def compute_sample_key_fingerprint(sample_key: bytes) -> str:
    return hmac.digest(sample_key, b"fingerprint", "sha256")[:8].hex()


class NodeCredentials(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of a node's credentials.toml. It cannot issue tokens or certificates."""

    format_version: Literal[3] = 3
    token: str
    proof_private_key: str
    """Binds `token` to each receiver, and identifies the machine as a server."""
    machine_certificate: str
    """Certifies that key for the token's id, also to nodes that do not know `token_keys`."""
    token_keys: tuple[TokenKey, ...]
    identity_public_keys: tuple[str, ...] = ()
    identity_private_key: str = ""
    manifest_key: KeyPair | None = None
    """Signs manifests and revocations. Aggregators have none."""
    sample_key: Key | None = None
    """Only aggregators have it."""
    sample_key_fingerprint: str = ""
    """Only coordinators have it, and write it into each descriptor."""
    revocations: tuple[str, ...] = ()
    """The entries that the cluster directory knows. A node with an empty disk has no others."""
    authority_certificates: str
    """The cluster's current authorities, which an operator's own ca.pem may lack."""
    retired_certificates: str = ""
    """The former authorities. They verify only the revocations that nodes have stored."""
    endorsements: dict[str, str] = msgspec.field(default_factory=dict)
    """See Authority."""

    @property
    def machine_key(self) -> KeyPair:
        return KeyPair(self.machine_certificate, self.proof_private_key)


class KeyRing(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The keys of one kind, oldest first. All are trusted; the one at `active_index` signs."""

    keys: tuple[KeyPair, ...]
    active_index: int = 0

    @property
    def active_key(self) -> KeyPair:
        return self.keys[self.active_index]

    @property
    def next_step(self) -> RotationStep:
        if len(self.keys) == 1:
            return "add"
        return "retire" if self.active_index else "activate"


class Authority(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of authority.toml, which stays on the operator's machine."""

    format_version: Literal[3] = 3
    authority_id: str
    """The middle part of each MachineId."""
    rings: dict[KeyKind, KeyRing]
    external_token_keys: tuple[TokenKey, ...] = ()
    serials: dict[str, int] = msgspec.field(default_factory=dict)
    """Of the current machine of each node, and of the grant. The first one has 0."""
    retired_certificates: str = ""
    """Identifies the cluster's former authorities, in node directories and in the signatures of exports."""
    endorsements: dict[str, str] = msgspec.field(default_factory=dict)
    """By the fingerprint of each authority that a rotation added, a signature under the previous one."""
    sample_key: Key
    """Determines the norm check's queries. A second one under another key reveals part of the update.

    That of the key holders assigns clients to evaluation sets.
    """

    @property
    def ca_certificate(self) -> str:
        return "".join(key.public for key in self.rings["certificate"].keys)

    def create_token_issuer(self) -> TokenIssuer:
        return TokenIssuer(self.rings["token"].active_key.private)

    def get_token_id(self, name: str) -> str:
        """Return the id that all tokens of the current machine of node `name`, or of the grant, share."""
        return str(MachineId(name, self.authority_id, self.serials.get(name, 0)))

    def get_replacement_entry(self, name: str) -> str:
        return REPLACEMENT_PREFIX + self.get_token_id(name)

    def list_replacement_entries(self) -> tuple[str, ...]:
        """Omit the grant: the cluster's nodes use an earlier one until the key holders revoke it."""
        return tuple(self.get_replacement_entry(name) for name in self.serials if name != GRANT_NAME)

    def replace_machine(self, name: str, min_serial: int = 0) -> Self:
        serial = create_serial(max(self.serials.get(name, 0), min_serial))
        return msgspec.structs.replace(self, serials=self.serials | {name: serial})

    def create_node_credentials(
        self, role: NodeRole, node_id: str, revocations: tuple[str, ...] = ()
    ) -> NodeCredentials:
        identity, issuer = self.rings.get("identity"), self.rings["certificate"].active_key
        machine_key = issue_signing_certificate(issuer, self.get_token_id(node_id), MACHINE_USAGE)
        own_token_keys = tuple(
            TokenKey(name="cluster", public_key=key.public, roles=ROLES) for key in self.rings["token"].keys
        )
        issuer_keys = tuple(
            TokenKey(name=ISSUER_NAME, public_key=derive_issuer_key(key).public, roles=("device", "issuer"))
            for key in self.rings["token"].keys
        )
        return NodeCredentials(
            token=self.create_token_issuer().issue_token(
                role,
                node_id,
                NODE_LIFETIME.total_seconds(),
                self.get_token_id(node_id),
                encode_public_key(load_signing_key(machine_key.private).public_key()),
            ),
            proof_private_key=machine_key.private,
            machine_certificate=machine_key.public,
            token_keys=own_token_keys + issuer_keys + self.external_token_keys,
            identity_public_keys=tuple(key.public for key in identity.keys) if identity else (),
            identity_private_key=identity.active_key.private if identity else "",
            manifest_key=issue_signing_certificate(issuer, node_id) if role != "aggregator" else None,
            sample_key=self.sample_key if role == "aggregator" else None,
            sample_key_fingerprint=(
                compute_sample_key_fingerprint(bytes.fromhex(self.sample_key))
                if role == "coordinator"
                else ""
            ),
            revocations=(*self.list_replacement_entries(), *revocations),
            authority_certificates=self.ca_certificate,
            retired_certificates=self.retired_certificates,
            endorsements=self.endorsements,
        )

    def rotate_key(self, kind: KeyKind, step: RotationStep) -> Self:
        """Apply one step. Nodes that are one step apart accept each other, so they can restart in turn."""
        if (ring := self.rings.get(kind)) is None:
            raise InvalidInputError(f"this authority has no {kind} key; it has {' and '.join(self.rings)}")
        if step != ring.next_step:
            raise ConflictError(f"the next rotation step of the {kind} key is {ring.next_step}, not {step}")
        if step == "add":
            ring = KeyRing((*ring.keys, _create_key(kind)))
        elif step == "activate":
            ring = KeyRing(ring.keys, active_index=1)
        else:
            ring = KeyRing((ring.active_key,))
        retired = self.rings[kind].keys[0].public if (kind, step) == ("certificate", "retire") else ""
        endorsement = endorse_authority(*ring.keys) if (kind, step) == ("certificate", "add") else {}
        return msgspec.structs.replace(
            self,
            rings=self.rings | {kind: ring},
            retired_certificates=self.retired_certificates + retired,
            endorsements=self.endorsements | endorsement,
        )


def derive_issuer_key(token_key: KeyPair) -> KeyPair:
    """Nodes trust it for devices only. A new issuer thus needs no deployment, and its key rotates too."""
    seed = hmac.digest(load_signing_key(token_key.private).private_bytes_raw(), b"issuer key", "sha256")
    key = Ed25519PrivateKey.from_private_bytes(seed)
    return KeyPair(encode_public_key(key.public_key()), encode_private_key(key))


def create_authority(*, has_identity_key: bool = False) -> Authority:
    kinds: tuple[KeyKind, ...] = (
        ("certificate", "token", "identity") if has_identity_key else ("certificate", "token")
    )
    return Authority(
        rings={kind: KeyRing((_create_key(kind),)) for kind in kinds},
        authority_id=secrets.token_hex(4),
        sample_key=secrets.token_hex(32),
    )


def _create_key(kind: KeyKind) -> KeyPair:
    return create_certificate_authority() if kind == "certificate" else create_signing_key()
