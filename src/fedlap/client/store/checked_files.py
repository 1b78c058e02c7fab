"""The client's JSON files. The last key of each is `checksum`, the SHA-256 of the bytes before that key."""

import re
from pathlib import Path
from typing import TypeVar

from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.storage.blobs import convert_read_errors

MessageT = TypeVar("MessageT")

_CHECKSUM_PATTERN = re.compile(rb',"checksum":"([0-9a-f]{64})"}\s*\Z')


def encode_with_checksum(message: object) -> bytes:
    """`message` must have at least one field that is encoded."""
    content = encode_message(message).removesuffix(b"}")
    return content + b',"checksum":"%s"}' % compute_digest(content).encode()


def read_checked_file(path: Path, message_type: type[MessageT]) -> tuple[MessageT, bool]:
    """Return the message, and whether it has a checksum: files from before release 0.4.0 have none.

    Raise NotFoundError if `path` is missing, and IntegrityError if it is unreadable or corrupt. Blocks.
    """
    with convert_read_errors(path.name):
        data = path.read_bytes()
    match = _CHECKSUM_PATTERN.search(data)
    if match and compute_digest(data[: match.start()]).encode() != match[1]:
        raise IntegrityError(f"{path.name} does not match its checksum")
    try:
        return decode_message(data, message_type), match is not None
    except InvalidInputError as error:
        raise IntegrityError(str(error)) from error
