"""Bearer tokens: signed JWTs that name a role and a subject."""

import asyncio
import contextlib
import re
import secrets
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Container, Iterable, Sequence
from typing import Literal, NamedTuple

import jwt
import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from fedlap.protocol.encoding import IDENTIFIER_SYNTAX, Identifier
from fedlap.protocol.errors import FedlapError, InvalidInputError, UnauthenticatedError, UnavailableError
from fedlap.security.generations import (
    HASH_ENTRY_PATTERN,
    list_lookup_keys,
    list_token_keys,
    parse_generation,
)
from fedlap.security.machines import GRANT_NAME, REPLACEMENT_PREFIX, MachineId, MachineList, parse_machine_id
from fedlap.security.roles import NODE_ROLES, Role
from fedlap.security.signing_keys import MIN_RSA_KEY_BITS

AUDIENCE = "fedlap"
DEFAULT_LIFETIME_SECONDS = 365 * 86_400
GRANT_SUBJECTS: dict[Role, str] = {"coordinator": "coordinators", "aggregator": "aggregators"}
_MAX_CACHED_TOKENS = 65_536
_TOKEN_PATTERN = re.compile(r"eyJ[\w-]+\.eyJ[\w-]+\.[\w-]+")
_MAX_ENTRY_LENGTH = 1000
_PROOF_SEPARATOR = "~"
DECODING_ERRORS = (jwt.PyJWTError, msgspec.ValidationError, UnicodeError, RecursionError)
# An issuer sets `nbf` from its own clock, and the token is used at once.
_NOT_BEFORE_LEEWAY_SECONDS = 300
_TOKEN_ID_SIZE_BYTES = 8


def create_token_id() -> str:
    return secrets.token_hex(_TOKEN_ID_SIZE_BYTES)


def has_own_id_format(token_id: str) -> bool:
    """Return whether fedlap may have issued `token_id`. A trusted issuer's ids can have any form."""
    is_random_id = re.fullmatch(f"[0-9a-f]{{{2 * _TOKEN_ID_SIZE_BYTES}}}", token_id)
    return bool(is_random_id or parse_machine_id(token_id) or parse_generation(token_id))


class Identity(NamedTuple):
    role: Role
    subject: str
    token_id: str


class RejectedTokenError(UnauthenticatedError):
    """The token's signature is valid, so its identity is known."""

    def __init__(self, identity: Identity, reason_code: Literal["token_expired", "revoked"]) -> None:
        state = "is revoked" if reason_code == "revoked" else "has expired"
        super().__init__(f"the token of {identity.subject} {state}")
        self.identity, self.reason_code = identity, reason_code


class TokenKey(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A public key whose tokens a node accepts."""

    name: Identifier
    public_key: str
    """PEM text of an Ed25519, P-256 or RSA key."""
    roles: tuple[Role, ...] = ("device",)
    """The roles that this key may grant."""
    audience: str = AUDIENCE
    """Required value of the `aud` claim."""
    issuer: str | None = None
    """Required value of the `iss` claim. None accepts any."""


class TokenClaims(msgspec.Struct, frozen=True):
    sub: Identifier
    exp: float
    role: Role = "device"
    jti: str = "none"
    proof_key: str | None = None
    """PEM public key. The token is then valid only with a proof from the private key."""
    set_key: str | None = None
    """Of a credential: it decides the client's evaluation set, and is the same after a renewal."""


def read_unverified_claims(token: str) -> TokenClaims:
    """Return the claims of `token` without checking its signature or expiry."""
    try:
        return msgspec.convert(jwt.decode(token, options={"verify_signature": False}), TokenClaims)
    except (jwt.PyJWTError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"malformed token: {error}") from error


def validate_revocation(entry: str) -> None:
    """Raise InvalidInputError if `entry` can match no token."""
    if len(entry) > _MAX_ENTRY_LENGTH:
        raise InvalidInputError(f"a revocation has {len(entry)} characters; the limit is {_MAX_ENTRY_LENGTH}")
    # Every viewer reads the audit log, so the message must not repeat the token either.
    if match := _TOKEN_PATTERN.search(entry):
        claims = read_unverified_claims(match[0])
        raise InvalidInputError(
            f"the revocation holds a whole token: revoke token:{claims.jti} or subject:{claims.sub} instead"
        )
    kind, _, value = entry.partition(":")
    if HASH_ENTRY_PATTERN.fullmatch(entry):
        return
    client_id, _, generation = value.partition("@")
    if kind == "device":
        kind, value = "subject", client_id if parse_generation(generation) else value
    if kind == "subject":
        try:
            msgspec.convert(value, Identifier)
        except msgspec.ValidationError:
            raise InvalidInputError(
                f"no token can have subject {value!r} ({IDENTIFIER_SYNTAX}). For a device that enrols under "
                "that name, use `fedlap issuer revoke`"
            ) from None
    elif entry.startswith(REPLACEMENT_PREFIX):
        if parse_machine_id(value) is None:
            raise InvalidInputError(f"{value!r} is not the id that `replace` or `grant --replace` printed")
    elif kind != "token" or not value or value != value.strip() or not value.isprintable():
        raise InvalidInputError(f"revocation {entry!r} is neither token:ID nor subject:NAME")


def load_public_key(public_key_pem: str) -> jwt.Key:
    """Bind the key to the algorithm of its type, so that a token cannot choose another."""
    try:
        key = serialization.load_pem_public_key(public_key_pem.encode())
    except (ValueError, UnsupportedAlgorithm) as error:
        raise InvalidInputError("public_key is not a public key in PEM format") from error
    if isinstance(key, ed25519.Ed25519PublicKey):
        return jwt.Key.load(key, "EdDSA")
    if isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1):
        return jwt.Key.load(key, "ES256")
    if isinstance(key, rsa.RSAPublicKey) and key.key_size >= MIN_RSA_KEY_BITS:
        return jwt.Key.load(key, "RS256")
    raise InvalidInputError(f"public_key must be Ed25519, P-256, or RSA of at least {MIN_RSA_KEY_BITS} bits")


class TokenIssuer:
    def __init__(self, private_key_pem: str) -> None:
        self._key = jwt.Key.load(private_key_pem, "EdDSA")

    def issue_token(
        self,
        role: Role,
        subject: str,
        lifetime_seconds: float = DEFAULT_LIFETIME_SECONDS,
        token_id: str | None = None,
        proof_key: str | None = None,
        set_key: str | None = None,
    ) -> str:
        expiry_unix_seconds = int(time.time() + lifetime_seconds)
        token_id = token_id or create_token_id()
        claims = {"sub": subject, "exp": expiry_unix_seconds, "role": role, "jti": token_id}
        claims |= {name: key for name, key in (("proof_key", proof_key), ("set_key", set_key)) if key}
        try:
            msgspec.convert(claims, TokenClaims)
        except msgspec.ValidationError as error:
            raise InvalidInputError(
                f"cannot issue a {role} token for subject {subject!r}: {error}"
            ) from error
        return jwt.encode(claims | {"aud": AUDIENCE}, self._key)


def bind_token(token: str, proof_private_key_pem: str, origin: str) -> str:
    """Return `token` with a proof that is valid only at `origin`, whose server thus cannot replay it."""
    proof = jwt.encode({"aud": origin}, jwt.Key.load(proof_private_key_pem, "EdDSA"))
    return f"{token}{_PROOF_SEPARATOR}{proof}"


def _require_machine_id(claims: TokenClaims) -> MachineId:
    if (machine_id := parse_machine_id(claims.jti)) is None:
        raise UnauthenticatedError(
            f"the token of {claims.sub} is revoked, like all node tokens and grants of earlier releases"
        )
    return machine_id


class TokenVerifier:
    """Checks a token's signature once, and its expiry and revocation at every use.

    `origins` are those under which other nodes reach this one.
    """

    def __init__(
        self,
        keys: Iterable[TokenKey],
        get_time: Callable[[], float] = time.time,
        *,
        origins: Sequence[str] = (),
        revocations: Collection[str] = (),
    ) -> None:
        self._fixed_revocations = set(list_lookup_keys(revocations))
        self._open_requests: dict[asyncio.Timeout, Identity] = {}
        self._cancellation_errors: dict[asyncio.Timeout, FedlapError] = {}
        self.machines = MachineList(self.cancel_revoked_requests)
        self.machines.record_entries(revocations)
        self._origins = list(origins)
        self._keys = [(key, load_public_key(key.public_key)) for key in keys]
        self._get_time = get_time
        self._verified: OrderedDict[str, tuple[Identity, float]] = OrderedDict()
        self._revocations: Container[str] = ()
        self._require_current: Callable[[Identity], Awaitable[None]] | None = None

    def list_keys(self) -> list[TokenKey]:
        return [key for key, _ in self._keys]

    def set_revocations(
        self, entries: Container[str], require_current: Callable[[Identity], Awaitable[None]] | None = None
    ) -> None:
        """Look revocations up in `entries`, which may change, by the keys of list_token_keys.

        `require_current` raises UnavailableError unless `entries` is recent enough to admit an identity.
        """
        self._revocations, self._require_current = entries, require_current

    async def confirm_identity(self, identity: Identity) -> None:
        """Check the revocations again, once this node knows that it has all of them."""
        if self._require_current is not None:
            try:
                await self._require_current(identity)
            except UnavailableError:
                self._refuse_revoked(identity)
                raise
            self._refuse_revoked(identity)

    @contextlib.asynccontextmanager
    async def guard_request(self, identity: Identity) -> AsyncIterator[Callable[[], object]]:
        """Cancel the block once `identity` is revoked, or by cancel_requests, and raise the cause.

        Yield a function that exempts the rest of the block.
        """
        self._refuse_revoked(identity)
        try:
            async with asyncio.timeout(None) as scope:
                self._open_requests[scope] = identity
                yield lambda: self._open_requests.pop(scope, None)
        except TimeoutError:
            if scope.expired():
                raise self._cancellation_errors[scope] from None
            raise
        finally:
            self._open_requests.pop(scope, None)
            self._cancellation_errors.pop(scope, None)

    def cancel_revoked_requests(self) -> None:
        """Call it after each addition to the entries of set_revocations."""
        self.cancel_requests(self.is_revoked, lambda identity: RejectedTokenError(identity, "revoked"))

    def cancel_requests(
        self, is_affected: Callable[[Identity], bool], create_error: Callable[[Identity], FedlapError]
    ) -> None:
        for scope in [scope for scope, identity in self._open_requests.items() if is_affected(identity)]:
            self._cancellation_errors[scope] = create_error(self._open_requests.pop(scope))
            scope.reschedule(0)

    def verify_token(self, token: str, unix_seconds: float | None = None) -> Identity:
        """Return the token's identity at `unix_seconds`, by default now, or raise UnauthenticatedError."""
        return self.require_valid(*self._get_verified(token), unix_seconds)

    def require_valid(
        self, identity: Identity, expiry_unix_seconds: float, unix_seconds: float | None = None
    ) -> Identity:
        """The part of verify_token that follows verify_signature, which another process may have run."""
        if not (self._get_time() if unix_seconds is None else unix_seconds) < expiry_unix_seconds:
            raise RejectedTokenError(identity, "token_expired")
        self._refuse_revoked(identity)
        return identity

    def _get_verified(self, token: str) -> tuple[Identity, float]:
        entry = self._verified.get(token)
        if entry is None:
            entry = self._verified[token] = self.verify_signature(token)
            if len(self._verified) > _MAX_CACHED_TOKENS:
                self._verified.popitem(last=False)
        return entry

    def admit_machine(self, machine_id: MachineId) -> None:
        """Raise UnauthenticatedError if the authenticated `machine_id` is revoked.

        Otherwise its predecessors are refused from now on. Those of a grant stay valid during its deployment.
        """
        if self._is_machine_revoked(machine_id):
            raise UnauthenticatedError(f"the token of {machine_id.name} is revoked")
        if machine_id.name != GRANT_NAME:
            self.machines.record_machine(machine_id)

    def _refuse_revoked(self, identity: Identity) -> None:
        if self.is_revoked(identity):
            raise RejectedTokenError(identity, "revoked")

    def is_revoked(self, identity: Identity) -> bool:
        # A subject entry skips nodes: revoking a device that shares a node's name must not stop that node.
        if identity.role in NODE_ROLES:
            machine_id = parse_machine_id(identity.token_id)
            return machine_id is None or self._is_machine_revoked(machine_id)
        # Every issuer has the same subject, and signs its own tokens. Only a rotation excludes one.
        if identity.role == "issuer":
            return False
        if (generation := parse_generation(identity.token_id)) and self.machines.get_latest_id(
            generation
        ) != generation:
            return True
        keys = list_token_keys(identity.subject, identity.token_id, identity.role == "device")
        return any(map(self._has_revocation, keys))

    def _is_machine_revoked(self, machine_id: MachineId) -> bool:
        is_replaced = self.machines.get_latest_id(machine_id) != machine_id
        return is_replaced or self._has_revocation(f"token:{machine_id}")

    def _has_revocation(self, entry: str) -> bool:
        return entry in self._fixed_revocations or entry in self._revocations

    def verify_signature(self, bound_token: str) -> tuple[Identity, float]:
        """Return the token's identity and its expiry in Unix seconds, whether or not it is still valid."""
        token, separator, proof = bound_token.partition(_PROOF_SEPARATOR)
        reason = "the token is not signed by a trusted key"
        # Several entries can have one public key, with different audiences, issuers or roles.
        for trusted_key, public_key in self._keys:
            try:
                payload = jwt.decode(
                    token,
                    public_key,
                    audience=trusted_key.audience,
                    issuer=trusted_key.issuer,
                    leeway=_NOT_BEFORE_LEEWAY_SECONDS,
                    options={"verify_exp": False, "verify_iat": False},
                )
                claims = msgspec.convert(payload, TokenClaims)
            except (jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
                continue
            except DECODING_ERRORS as error:
                reason = f"invalid token: {error}"
                continue
            if (role := claims.role) in trusted_key.roles:
                if separator or claims.proof_key is not None:
                    self._verify_proof(proof, claims.proof_key or "")
                if role in NODE_ROLES:
                    self.admit_machine(_require_machine_id(claims))
                # Most tokens have one signer, so its key is tried first.
                self._keys = sorted(self._keys, key=lambda item: item[0] is not trusted_key)
                return Identity(role, claims.sub, claims.jti), claims.exp
            reason = f"token key {trusted_key.name} may not grant role {role}"
        raise UnauthenticatedError(reason)

    def _verify_proof(self, proof: str, proof_key: str) -> None:
        try:
            jwt.decode(proof, load_public_key(proof_key), audience=self._origins)
        except (*DECODING_ERRORS, InvalidInputError) as error:
            raise UnauthenticatedError(
                f"the token has no valid proof for {' or '.join(self._origins)}: {error}"
            ) from error
