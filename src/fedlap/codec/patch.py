"""The lossless patch between two revisions of a block: a header and framed chunks. See docs/formats.md."""

import struct
from collections.abc import Callable, Iterator
from mmap import mmap
from typing import BinaryIO

import numpy as np

from fedlap.codec.ans_decoder import decode_chunk
from fedlap.codec.ans_encoder import encode_chunk
from fedlap.codec.kernels import Bits, Buffer, view_bytes, view_read_only
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import BYTES_PER_PARAMETER, BlockDtype

PATCH_CHUNK_PARAMETERS = 1 << 18

_MAGIC = b"FLPA"
_FORMAT_VERSION = 1
_HEADER = struct.Struct("<4sBBBxI")
_FRAME = struct.Struct("<I")
_MANTISSA_BITS = {"bfloat16": 7, "float16": 10}


def compute_max_patch_size(parameter_count: int) -> int:
    """Return the size of a patch whose chunks are all raw. No valid patch is larger."""
    chunk_count = -(-parameter_count // PATCH_CHUNK_PARAMETERS)
    return _HEADER.size + chunk_count * _FRAME.size + parameter_count * BYTES_PER_PARAMETER


def encode_patch_header(parameter_count: int, dtype: BlockDtype, has_source: bool) -> bytes:
    return _HEADER.pack(_MAGIC, _FORMAT_VERSION, _MANTISSA_BITS[dtype], has_source, parameter_count)


def _view_source(old: Bits | None, parameter_count: int) -> Bits:
    """Return `old` as the kernels take it: empty if there is no source."""
    if old is not None and old.size != parameter_count:
        raise ValueError(f"old has {old.size} values, expected {parameter_count}")
    return view_read_only(np.empty(0, np.uint16) if old is None else old, np.uint16)


def encode_patch_range(old: Bits | None, new: Bits, dtype: BlockDtype) -> bytes:
    """Return the framed chunks of a range that starts at a multiple of PATCH_CHUNK_PARAMETERS."""
    source, new = _view_source(old, new.size), view_read_only(new, np.uint16)
    parts = []
    for start in range(0, new.size, PATCH_CHUNK_PARAMETERS):
        chunk = slice(start, start + PATCH_CHUNK_PARAMETERS)
        coded, raw = encode_chunk(source[chunk], new[chunk], _MANTISSA_BITS[dtype]), new[chunk].view(np.uint8)
        body = coded if coded.size < raw.size else raw
        parts += [_FRAME.pack(body.size), body.tobytes()]
    return b"".join(parts)


def encode_patch(old: Bits | None, new: Bits, dtype: BlockDtype) -> bytes:
    """Return the patch from `old` to `new`. With `old` None it holds the full block."""
    return encode_patch_header(new.size, dtype, old is not None) + encode_patch_range(old, new, dtype)


def _create_reader(patch: Buffer | BinaryIO) -> Callable[[int], bytes]:
    """Return a function that copies the next bytes of `patch`, fewer than requested only at its end.

    A view in place of the copy would outlive an error in its traceback, and keep an mmap from closing.
    """
    if not isinstance(patch, bytes | bytearray | memoryview | mmap | np.ndarray):
        return patch.read
    offset = 0

    def read_bytes(size: int) -> bytes:
        nonlocal offset
        offset += size
        return bytes(patch[offset - size : offset])

    return read_bytes


def _decode_chunks(
    old: Bits | None,
    patch: Buffer | BinaryIO,
    parameter_count: int,
    dtype: BlockDtype,
    get_output: Callable[[int, int], Bits],
) -> Iterator[Bits]:
    read_bytes = _create_reader(patch)
    header = read_bytes(_HEADER.size)
    if header == encode_patch_header(parameter_count, dtype, has_source=False):
        old = None
    elif header != encode_patch_header(parameter_count, dtype, has_source=True):
        raise InvalidInputError(
            f"header is not that of patch format {_FORMAT_VERSION} for {parameter_count} {dtype} values"
        )
    elif old is None:
        raise InvalidInputError("patch needs a source revision, but old is None")
    source = _view_source(old, parameter_count)
    for start in range(0, parameter_count, PATCH_CHUNK_PARAMETERS):
        stop = min(start + PATCH_CHUNK_PARAMETERS, parameter_count)
        output = get_output(start, stop)
        frame = read_bytes(_FRAME.size)
        size_bytes = int.from_bytes(frame, "little")
        if size_bytes > output.nbytes:
            raise InvalidInputError(f"patch chunk at {start} has {size_bytes} bytes, above {output.nbytes}")
        body = read_bytes(size_bytes)
        if len(frame) + len(body) < _FRAME.size + size_bytes:
            raise InvalidInputError(f"patch ends inside the chunk at {start}")
        if size_bytes == output.nbytes:
            output.view(np.uint8)[:] = view_bytes(body)
        elif not decode_chunk(body, source[start:stop], _MANTISSA_BITS[dtype], output):
            raise InvalidInputError(f"patch chunk at {start} is malformed or has another source")
        if stop == parameter_count and read_bytes(1):
            raise InvalidInputError(f"patch continues past the block's {parameter_count} values")
        yield output


def iterate_patch(
    old: Bits | None, patch: Buffer | BinaryIO, parameter_count: int, dtype: BlockDtype
) -> Iterator[Bits]:
    """Yield the new revision in chunks, each a new array. `patch` is a buffer or a buffered binary file.

    Raise InvalidInputError if `patch` is malformed. The caller verifies the result's checksum.
    """
    return _decode_chunks(
        old, patch, parameter_count, dtype, lambda start, stop: np.empty(stop - start, np.uint16)
    )


def apply_patch(old: Bits | None, patch: Buffer | BinaryIO, parameter_count: int, dtype: BlockDtype) -> Bits:
    """Return the whole new revision. See iterate_patch."""
    new = np.empty(parameter_count, np.uint16)
    for _ in _decode_chunks(old, patch, parameter_count, dtype, lambda start, stop: new[start:stop]):
        pass
    return new
