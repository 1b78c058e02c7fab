"""The wire format of a range of sums. All functions block."""

import struct

import numpy as np

from fedlap.aggregation.masking.masked import Sums
from fedlap.protocol.errors import InvalidInputError

_FORMAT_VERSION = 3
_HEADER = struct.Struct("<B3xI")  # Format version, number of updates in the sums.


def encode_sums(sums: Sums, update_count: int) -> memoryview:
    """Masked sums are uniformly random, so their words are sent as they are."""
    encoded = np.concatenate((np.empty(_HEADER.size, np.uint8), sums.view(np.uint8))).data
    _HEADER.pack_into(encoded, 0, _FORMAT_VERSION, update_count)
    return encoded


def add_encoded_sums(sums: Sums, encoded: bytes) -> int:
    """Add `encoded`, which has the type and size of `sums`. Return its number of updates."""
    if len(encoded) < _HEADER.size or encoded[0] != _FORMAT_VERSION:
        raise InvalidInputError(f"the sums do not have format version {_FORMAT_VERSION}")
    body = memoryview(encoded)[_HEADER.size :]
    if len(body) != sums.nbytes:
        raise InvalidInputError(f"{len(body)} bytes are not {sums.size} sums of type {sums.dtype}")
    sums += np.frombuffer(body, sums.dtype)
    return int(_HEADER.unpack_from(encoded)[1])
