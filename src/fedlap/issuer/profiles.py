"""The issuer's file of the clients that have a profile, which the key holders count themselves."""

import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.storage.durable import SECRET_FILE_MODE, write_output_files

_FILE_NAME = "profiles.bin"
_RECORD = struct.Struct("<Qd")


def encode_profiles(expiries: Iterable[tuple[str, float]]) -> bytes:
    """`expiries` has each client's id, with the Unix time at which its last credential expires."""
    return b"".join(_RECORD.pack(hash_client_id(client_id), expiry) for client_id, expiry in expiries)


def decode_profiles(data: bytes) -> Iterator[tuple[int, float]]:
    """Return each client's hash and expiry."""
    if len(data) % _RECORD.size:
        raise InvalidInputError(f"{len(data)} bytes are not a whole number of {_RECORD.size}-byte records")
    return _RECORD.iter_unpack(data)


def write_profile_list(directory: Path, expiries: Iterable[tuple[str, float]]) -> None:
    write_output_files({directory / _FILE_NAME: encode_profiles(expiries)}, SECRET_FILE_MODE)


def read_profile_list(directory: Path) -> Iterator[tuple[int, float]]:
    """A directory of release 0.5.0 has none."""
    data = path.read_bytes() if (path := directory / _FILE_NAME).exists() else b""
    try:
        return decode_profiles(data)
    except InvalidInputError as error:
        raise IntegrityError(f"{path} is truncated: deploy the issuer's directory again") from error
