"""The wire format of a partial sum: per tile, a header and the packed sums."""

import struct

import aiohttp

from fedlap.codec.kernels import Integers
from fedlap.codec.sum_packing import add_packed_sums, compute_max_packed_size, pack_sums
from fedlap.protocol.errors import InvalidInputError

_FORMAT_VERSION = 2
_HEADER = struct.Struct("<BI")  # Format version, size of the packed sums in bytes.


def encode_tile(sums: Integers) -> memoryview:
    tile = pack_sums(sums, _HEADER.size)
    _HEADER.pack_into(tile, 0, _FORMAT_VERSION, len(tile) - _HEADER.size)
    return tile


async def add_tile(sums: Integers, stream: aiohttp.StreamReader) -> None:
    """Add the next tile of `stream`, which has as many values as `sums`."""
    version, size_bytes = _HEADER.unpack(await stream.readexactly(_HEADER.size))
    if version != _FORMAT_VERSION or size_bytes > compute_max_packed_size(sums.size):
        raise InvalidInputError(
            f"a tile of {sums.size} partial sums has format version {version} and {size_bytes} bytes"
        )
    add_packed_sums(sums, await stream.readexactly(size_bytes))
