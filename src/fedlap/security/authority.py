"""The cluster's secret keys, their rotation, and the credentials derived from them for a node."""

import re
import secrets
from typing import Literal, Self

import msgspec

from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.protocol.privacy import Key
from fedlap.security.certificates import (
    LEGACY_ID_SUFFIX,
    NODE_LIFETIME,
    create_certificate_authority,
    issue_signing_certificate,
)
from fedlap.security.roles import ROLES, NodeRole
from fedlap.security.signing_keys import KeyPair, create_signing_key
from fedlap.security.tokens import GRANT_NAME, GRANT_SUBJECTS, TokenIssuer, TokenKey

KeyKind = Literal["certificate", "token", "identity"]
"""Only the key holders' authority has identity keys, which certify envelope keys."""
RotationStep = Literal["add", "activate", "retire"]

_NODE_ID_PATTERN = r"(?:coordinator|aggregator|key-holder)-\d+"
_GENERATION_ENTRY = re.compile(
    rf"(token:(?:{GRANT_NAME}|{_NODE_ID_PATTERN}))\.(0|[1-9]\d?\d?)((?:\.[0-9a-f]{{8}})?)"
)


class NodeCredentials(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of a node's credentials.toml. It cannot issue tokens or certificates."""

    format_version: Literal[2] = 2
    token: str
    proof_private_key: str | None = None
    """Binds `token` to each receiver. Credentials of format 1 have none."""
    token_keys: tuple[TokenKey, ...]
    identity_public_keys: tuple[str, ...] = ()
    identity_private_key: str = ""
    manifest_key: KeyPair | None = None
    """Only coordinators have it, and not with credentials of format 1."""
    sample_key: Key | None = None
    """Only aggregators have it, and not with credentials from before release 0.4.0."""
    revoked_token_ids: tuple[str, ...] = ()
    """Of replaced machines. A node with an empty disk must admit other nodes before it has a list."""
    revocations: tuple[str, ...] = ()
    """For a key holder: the entries that its directory has recorded, which thus outlive every disk."""
    authority_certificates: str = ""
    """The cluster's current authorities, which an operator's own ca.pem may lack. Empty before 0.4.0."""
    retired_certificates: str = ""
    """The former authorities. They verify only the revocation lists that aggregators have stored."""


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

    format_version: Literal[2] = 2
    rings: dict[KeyKind, KeyRing]
    external_token_keys: tuple[TokenKey, ...] = ()
    generations: dict[str, int] = msgspec.field(default_factory=dict)
    """How often each node was replaced."""
    retired_certificates: str = ""
    """Identifies the cluster's former authorities, in node directories and in the signatures of exports."""
    token_id_suffix: str = ""
    """Random, so that revocations that are restored from another cluster match no node of this one."""
    grant_id_suffix: str | None = None
    """Likewise for merged revocations and grants. None where grants without a suffix may exist."""
    sample_key: Key | None = None
    """The range check's secret. A second query about an update under another one reveals its sums."""
    revoked_token_ids: tuple[str, ...] = ()
    """Of replaced nodes: their legacy certificates, and for key holders the enclosing cluster's tokens."""

    @property
    def ca_certificate(self) -> str:
        return "".join(key.public for key in self.rings["certificate"].keys)

    def create_token_issuer(self) -> TokenIssuer:
        return TokenIssuer(self.rings["token"].active_key.private)

    def list_replaced_token_ids(self) -> list[str]:
        """Return the token ids of the nodes' former machines."""
        return [
            f"{node_id}.{generation}{self.token_id_suffix}"
            for node_id, count in self.generations.items()
            if node_id != GRANT_NAME
            for generation in range(count)
        ]

    def get_token_id(self, node_id: str) -> str:
        """Return the id that all tokens of a node's current machine share, so that one entry revokes them."""
        return f"{node_id}.{self.generations.get(node_id, 0)}{self.token_id_suffix}"

    def get_grant_token_id(self) -> str:
        return f"{GRANT_NAME}.{self.generations.get(GRANT_NAME, 0)}{self.grant_id_suffix or ''}"

    def qualify_entry(self, entry: str) -> str:
        """Return the revocation `entry`, with its suffix if it names only a node's or grant's generation."""
        if (name := get_unqualified_name(entry)) is None:
            return entry
        return entry + ((self.grant_id_suffix or "") if name == GRANT_NAME else self.token_id_suffix)

    def increment_generation(self, node_id: str) -> Self:
        generations = self.generations | {node_id: self.generations.get(node_id, 0) + 1}
        return msgspec.structs.replace(self, generations=generations)

    def create_node_credentials(
        self, role: NodeRole, node_id: str, revocations: tuple[str, ...] = ()
    ) -> NodeCredentials:
        identity, proof_key = self.rings.get("identity"), create_signing_key()
        own_token_keys = tuple(
            TokenKey(name="cluster", public_key=key.public, roles=ROLES) for key in self.rings["token"].keys
        )
        return NodeCredentials(
            token=self.create_token_issuer().issue_token(
                role, node_id, NODE_LIFETIME.total_seconds(), self.get_token_id(node_id), proof_key.public
            ),
            proof_private_key=proof_key.private,
            token_keys=own_token_keys + self.external_token_keys,
            identity_public_keys=tuple(key.public for key in identity.keys) if identity else (),
            identity_private_key=identity.active_key.private if identity else "",
            manifest_key=issue_signing_certificate(self.rings["certificate"].active_key, node_id)
            if role == "coordinator"
            else None,
            sample_key=self.sample_key if role == "aggregator" else None,
            revoked_token_ids=(*self.revoked_token_ids, *self.list_replaced_token_ids()),
            revocations=revocations,
            authority_certificates=self.ca_certificate,
            retired_certificates=self.retired_certificates,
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
        return msgspec.structs.replace(
            self, rings=self.rings | {kind: ring}, retired_certificates=self.retired_certificates + retired
        )


def create_authority(*, has_identity_key: bool = False) -> Authority:
    kinds: tuple[KeyKind, ...] = (
        ("certificate", "token", "identity") if has_identity_key else ("certificate", "token")
    )
    return Authority(
        rings={kind: KeyRing((_create_key(kind),)) for kind in kinds},
        token_id_suffix=f".{secrets.token_hex(4)}",
        grant_id_suffix=f".{secrets.token_hex(4)}" if has_identity_key else None,
        sample_key=None if has_identity_key else secrets.token_hex(32),
    )


def is_generation_entry(entry: str) -> bool:
    """Return whether the revocation `entry` has the token id of a node or of a grant."""
    legacy_pattern = f"token:{_NODE_ID_PATTERN}{re.escape(LEGACY_ID_SUFFIX)}"
    return bool(_GENERATION_ENTRY.fullmatch(entry) or re.fullmatch(legacy_pattern, entry))


def get_unqualified_name(entry: str) -> str | None:
    """Return the node id or GRANT_NAME in the revocation `entry`, if it has a generation but no suffix."""
    match = _GENERATION_ENTRY.fullmatch(entry)
    return match[1].removeprefix("token:") if match and not match[3] else None


def reject_node_subject(entry: str) -> None:
    """Raise InvalidInputError if the committed `entry` names a node or a grant, which no subject revokes."""
    kind, _, subject = entry.partition(":")
    if kind != "subject":
        return
    if subject in GRANT_SUBJECTS.values():
        holder, command = "the key holders' grant", "key-holder grant --replace"
    elif re.fullmatch(_NODE_ID_PATTERN, subject):
        group = "key-holder" if subject.startswith("key-holder") else "cluster"
        holder, command = "the node", f"{group} replace {subject}"
    else:
        return
    raise InvalidInputError(
        f"{holder} is not revoked: {entry} now refuses only clients and users of that name. "
        f"Run `fedlap {command}` and the steps that it prints, which revoke its token id"
    )


def list_covered_entries(entry: str) -> list[str]:
    """Return the revocation `entry`, after those of the earlier generations if it names a node or a grant.

    Nobody knows which generation an old machine has: a replacement may have been prepared and not deployed.
    """
    if (match := _GENERATION_ENTRY.fullmatch(entry)) is None:
        return [entry]
    return [f"{match[1]}.{generation}{match[3]}" for generation in range(int(match[2]) + 1)]


def _create_key(kind: KeyKind) -> KeyPair:
    return create_certificate_authority() if kind == "certificate" else create_signing_key()
