"""The issuer's file of the clients that have a profile, which the key holders count themselves."""

import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.storage.durable import SECRET_FILE_MODE, write_output_files

_FILE_NAME = "profiles.bin"
_RECORD = struct.Struct("<Qd")


def write_profile_list(directory: Path, expiries: Iterable[tuple[str, float]]) -> None:
    """`expiries` has each client's id, with the Unix time at which its last credential expires."""
    data = b"".join(_RECORD.pack(hash_client_id(client_id), expiry) for client_id, expiry in expiries)
    write_output_files({directory / _FILE_NAME: data}, SECRET_FILE_MODE)


def read_profile_list(directory: Path) -> Iterator[tuple[int, float]]:
    """Return each client's hash and expiry. A directory of release 0.5.0 has none."""
    data = path.read_bytes() if (path := directory / _FILE_NAME).exists() else b""
    if len(data) % _RECORD.size:
        raise IntegrityError(f"{path} is truncated: deploy the issuer's directory again")
    return _RECORD.iter_unpack(data)
