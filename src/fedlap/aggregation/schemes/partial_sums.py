"""The wire format of a range of sums. All functions block."""

import struct

import numpy as np

from fedlap.aggregation.schemes.scheme import Sums
from fedlap.codec.sum_packing import add_packed_sums, pack_sums
from fedlap.protocol.errors import InvalidInputError

_FORMAT_VERSION = 3
_HEADER = struct.Struct("<B3xI")  # Format version, number of updates in the sums.


def encode_sums(sums: Sums, update_count: int) -> memoryview:
    """Pack int64 sums. Masked sums are uniformly random, so their words are sent as they are."""
    if sums.dtype == np.int64:
        encoded = pack_sums(sums, _HEADER.size)
    else:
        encoded = np.concatenate((np.empty(_HEADER.size, np.uint8), sums.view(np.uint8))).data
    _HEADER.pack_into(encoded, 0, _FORMAT_VERSION, update_count)
    return encoded


def add_encoded_sums(sums: Sums, encoded: bytes) -> int:
    """Add `encoded`, which has the type and size of `sums`. Return its number of updates."""
    if len(encoded) < _HEADER.size or encoded[0] != _FORMAT_VERSION:
        raise InvalidInputError(f"the sums do not have format version {_FORMAT_VERSION}")
    body = memoryview(encoded)[_HEADER.size :]
    if sums.dtype == np.int64:
        add_packed_sums(sums, body)
    elif len(body) == sums.nbytes:
        sums += np.frombuffer(body, sums.dtype)
    else:
        raise InvalidInputError(f"{len(body)} bytes are not {sums.size} sums of type {sums.dtype}")
    return int(_HEADER.unpack_from(encoded)[1])
