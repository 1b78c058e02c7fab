"""The wire format of a partial sum: per tile, a header and little-endian integers.

Terms are bfloat16 scales in a far finer fixed point, so the sums of a tile usually share enough trailing
zero bits to fit 32 bits without loss.
"""

import struct

import aiohttp
import numpy as np

from fedlap.codec.kernels import Integers
from fedlap.protocol.errors import InvalidInputError

_FORMAT_VERSION = 1
_HEADER = struct.Struct("<BBB")  # Format version, bytes per value, left shift.
_INT32_LIMIT = 2**31


def encode_tile(sums: Integers) -> memoryview:
    set_bits = int(np.bitwise_or.reduce(sums))
    shift = max((set_bits & -set_bits).bit_length() - 1, 0)
    is_narrow = int(sums.min()) >> shift >= -_INT32_LIMIT and int(sums.max()) >> shift < _INT32_LIMIT
    width = 4 if is_narrow else 8
    # The padding aligns the values in memory and is not sent.
    padding = 8 - _HEADER.size
    tile = np.empty(8 + width * sums.size, np.uint8)
    _HEADER.pack_into(tile.data, padding, _FORMAT_VERSION, width, shift)
    np.right_shift(sums, shift, out=tile[8:].view(f"<i{width}"), casting="unsafe")
    return tile.data[padding:]


async def add_tile(sums: Integers, stream: aiohttp.StreamReader) -> None:
    """Add the next tile of `stream`, which has as many values as `sums`."""
    version, width, shift = _HEADER.unpack(await stream.readexactly(_HEADER.size))
    if version != _FORMAT_VERSION or width not in (4, 8):
        raise InvalidInputError(f"a partial sum has format version {version} and width {width}")
    values = np.frombuffer(await stream.readexactly(width * sums.size), f"<i{width}")
    sums += np.left_shift(values, shift, dtype=np.int64)
