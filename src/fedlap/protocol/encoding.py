"""JSON encoding of messages, digests, and the constrained field types that messages share."""

import hashlib
from collections.abc import Iterable
from typing import Annotated, TypeVar

import msgspec

from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.validation import explain_error

Digest = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]
"""SHA-256 in lowercase hexadecimal."""
Identifier = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$", max_length=64)]
IDENTIFIER_SYNTAX = "up to 64 letters, digits, '.', '_' and '-', starting with a letter or digit"
SiteName = Annotated[str, msgspec.Meta(pattern=r"^([a-z0-9][a-z0-9._-]*)?(?!\n)$", max_length=64)]
"""Empty for a node without a site."""
Count = Annotated[int, msgspec.Meta(ge=0, le=2**53)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e7)]

MessageT = TypeVar("MessageT")


class Message(msgspec.Struct, frozen=True, omit_defaults=True):
    """Base of wire messages. A receiver ignores unknown fields, so a release may add optional ones."""


def compute_digest(data: bytes | bytearray | memoryview) -> str:
    return hashlib.sha256(data).hexdigest()


def compute_chunks_digest(chunks: Iterable[bytes | bytearray | memoryview]) -> str:
    hasher = hashlib.sha256()
    for chunk in chunks:
        hasher.update(chunk)
    return hasher.hexdigest()


def encode_message(message: object) -> bytes:
    return msgspec.json.encode(message)


def decode_message(data: bytes | str, message_type: type[MessageT]) -> MessageT:
    """Parse and validate JSON `data`. Raise InvalidInputError that names the offending field."""
    try:
        return msgspec.json.decode(data, type=message_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidInputError(
            f"invalid {message_type.__name__}: {explain_error(error, message_type)}"
        ) from error
