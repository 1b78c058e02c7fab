"""The lossless patch between two revisions of a block: a header and framed chunks. See README.md."""

import itertools
import math
import struct
from collections.abc import Callable, Iterator
from mmap import mmap
from typing import BinaryIO

import numpy as np

from fedlap.codec.ans_decoder import pad_body
from fedlap.codec.float_coder import decode_floats, encode_floats
from fedlap.codec.grid import Grid, Segment, select_trained, slice_grid
from fedlap.codec.grid_coder import decode_steps, encode_steps
from fedlap.codec.kernels import Bits, Buffer, view_bytes, view_read_only
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.layout import BYTES_PER_PARAMETER, BlockDtype
from fedlap.protocol.privacy import STRIPE_COUNT

PATCH_CHUNK_PARAMETERS = 1 << 18

_MAGIC = b"FLPA"
_FULL_PRECISION_FORMAT = 1
_GRID_FORMAT = 2
_STRIPE_FORMAT = 3
# Format, whether there is a source, and whether there is a stripe count.
_VALID_KINDS = {
    *itertools.product((_FULL_PRECISION_FORMAT, _GRID_FORMAT), (0, 1), [False]),
    *itertools.product([_STRIPE_FORMAT], (0, 1), [True]),
}
_HEADER = struct.Struct("<4sBBBBI")
_FRAME = struct.Struct("<I")
_SEGMENT = struct.Struct("<IIB")
_MANTISSA_BITS = {"bfloat16": 7, "float16": 10}
_EXPONENT_BIASES = {"bfloat16": 127, "float16": 15}
_NO_SOURCE = view_read_only(np.empty(0, np.uint16), np.uint16)
_ZEROS = view_read_only(np.zeros(PATCH_CHUNK_PARAMETERS, np.uint16), np.uint16)


def compute_max_patch_size(parameter_count: int) -> int:
    """Return the size of a patch whose chunks are all raw. No valid patch is larger."""
    chunk_count = -(-parameter_count // PATCH_CHUNK_PARAMETERS)
    return _HEADER.size + chunk_count * _FRAME.size + parameter_count * BYTES_PER_PARAMETER


def _view_source(old: Bits | None, parameter_count: int) -> Bits:
    """Return `old` as the kernels take it: empty if there is no source."""
    if old is not None and old.size != parameter_count:
        raise ValueError(f"old has {old.size} values, expected {parameter_count}")
    return _NO_SOURCE if old is None else view_read_only(old, np.uint16)


def _encode_segment(source: Bits, new: Bits, dtype: BlockDtype, quantum: float) -> bytes:
    """Values that are not on the grid of `quantum`, such as version 0's, are coded at full precision."""
    mantissa_bits = _MANTISSA_BITS[dtype]
    if quantum:
        grid_exponent = math.frexp(quantum)[1] - 1 + _EXPONENT_BIASES[dtype] + mantissa_bits
        body = encode_steps(source if source.size else _ZEROS[: new.size], new, mantissa_bits, grid_exponent)
        if body.size:
            return _SEGMENT.pack(new.size, body.size, grid_exponent) + body.tobytes()
    body = encode_floats(source, new, mantissa_bits)
    return _SEGMENT.pack(new.size, body.size, 0) + body.tobytes()


def encode_chunk(old: Bits | None, new: Bits, dtype: BlockDtype, grid: Grid) -> bytes:
    """Return the frame of one chunk's trained values."""
    if not new.size:
        return _FRAME.pack(0)
    source, new = _view_source(old, new.size), view_read_only(new, np.uint16)
    if grid:
        body = b"".join(
            _encode_segment(source[start:stop], new[start:stop], dtype, quantum)
            for start, stop, quantum in grid
        )
    else:
        body = encode_floats(source, new, _MANTISSA_BITS[dtype]).tobytes()
    body = body if len(body) < new.nbytes else new.tobytes()
    return _FRAME.pack(len(body)) + body


class PatchEncoder:
    """Encodes a patch of a block range by range. Calls may run concurrently.

    With fewer than all stripes, the patch holds only the trained values.
    """

    def __init__(
        self, parameter_count: int, dtype: BlockDtype, grid: Grid = (), stripe_count: int = STRIPE_COUNT
    ) -> None:
        if grid and grid[-1].stop != parameter_count:
            raise ValueError(f"grid covers {grid[-1].stop} values, expected {parameter_count}")
        self.trained = get_trained_values(parameter_count, stripe_count)
        self._dtype = dtype
        self._format_version = _GRID_FORMAT if grid else _FULL_PRECISION_FORMAT
        if not self.trained.is_whole_block:
            self._format_version, grid = _STRIPE_FORMAT, grid or (Segment(0, parameter_count, 0.0),)
        self._grid = select_trained(grid, self.trained)

    def encode_header(self, has_source: bool) -> bytes:
        fields = (has_source, self.trained.stripe_count % STRIPE_COUNT, self.trained.parameter_count)
        return _HEADER.pack(_MAGIC, self._format_version, _MANTISSA_BITS[self._dtype], *fields)

    def encode_range(self, start: int, stop: int, old: Bits | None, new: Bits) -> bytes:
        """Return the framed chunks of the block's [start, stop), whose trained values `old` and `new` hold.

        `start` is a multiple of PATCH_CHUNK_PARAMETERS.
        """
        source = _view_source(old, new.size)
        positions = [
            self.trained.count_before(index) for index in (*range(start, stop, PATCH_CHUNK_PARAMETERS), stop)
        ]
        if positions[-1] - positions[0] != new.size:
            raise ValueError(f"new has {new.size} values, expected {positions[-1] - positions[0]}")
        chunks = []
        for first, last in itertools.pairwise(positions):
            part, grid = slice(first - positions[0], last - positions[0]), slice_grid(self._grid, first, last)
            chunks.append(encode_chunk(None if old is None else source[part], new[part], self._dtype, grid))
        return b"".join(chunks)


def encode_patch(
    old: Bits | None, new: Bits, dtype: BlockDtype, grid: Grid = (), stripe_count: int = STRIPE_COUNT
) -> bytes:
    """Return the patch from `old` to `new`, which differ only in the leading `stripe_count` stripes.

    With `old` None it holds the full block.
    """
    encoder = PatchEncoder(new.size, dtype, grid, STRIPE_COUNT if old is None else stripe_count)
    gather = encoder.trained.gather
    body = encoder.encode_range(0, new.size, None if old is None else gather(old), gather(new))
    return encoder.encode_header(old is not None) + body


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


def _decode_segments(body: bytes, source: Bits, mantissa_bits: int, output: Bits) -> bool:
    start = offset = 0
    while start < output.size:
        if offset + _SEGMENT.size > len(body):
            return False
        value_count, size_bytes, grid_exponent = _SEGMENT.unpack_from(body, offset)
        stop, offset = start + value_count, offset + _SEGMENT.size + size_bytes
        if not start < stop <= output.size or offset > len(body) or grid_exponent << mantissa_bits > 0x7FFF:
            return False
        padded, old, new = (
            pad_body(body[offset - size_bytes : offset]),
            source[start:stop],
            output[start:stop],
        )
        if grid_exponent:
            is_valid = decode_steps(
                padded, old if old.size else _ZEROS[:value_count], mantissa_bits, grid_exponent, new
            )
        else:
            is_valid = decode_floats(padded, old, mantissa_bits, new)
        if not is_valid:
            return False
        start = stop
    return offset == len(body)


class PatchDecoder:
    """Decodes the chunks of `patch`, a buffer or a buffered binary file, in order.

    Raises InvalidInputError if `patch` is malformed. The caller verifies the result's checksum.
    """

    def __init__(self, patch: Buffer | BinaryIO, parameter_count: int, dtype: BlockDtype) -> None:
        self._read_bytes = _create_reader(patch)
        self._parameter_count = parameter_count
        self._mantissa_bits = _MANTISSA_BITS[dtype]
        self._start = 0
        header = self._read_bytes(_HEADER.size)
        _, version, _, has_source, stripe_count, _ = _HEADER.unpack(header.ljust(_HEADER.size))
        expected = _HEADER.pack(
            _MAGIC, version, self._mantissa_bits, has_source, stripe_count, parameter_count
        )
        if header != expected or (version, has_source, stripe_count > 0) not in _VALID_KINDS:
            raise InvalidInputError(
                f"header is not that of patch format 1, 2 or 3 for {parameter_count} {dtype} values"
            )
        self._format_version, self._has_source = version, has_source
        self._trained = get_trained_values(parameter_count, stripe_count or STRIPE_COUNT)

    def decode_chunk(self, old: Bits | None, output: Bits | None = None) -> Bits:
        """Return the next chunk of the new revision, in `output` if given. `old` is that of the source."""
        start, trained = self._start, self._trained
        if output is None:
            output = np.empty(min(PATCH_CHUNK_PARAMETERS, self._parameter_count - start), np.uint16)
        if trained.is_whole_block:
            self.decode_trained_chunk(old, output)
            return output
        if old is None:
            raise InvalidInputError("patch needs a source revision, but old is None")
        output[:] = _view_source(old, output.size)
        old_values = trained.gather(old, start)
        self.decode_trained_chunk(old_values, values := np.empty(old_values.size, np.uint16))
        trained.scatter(values, output, start)
        return output

    def decode_trained_chunk(self, old: Bits | None, output: Bits) -> None:
        """Like decode_chunk, for arrays that hold only the chunk's trained values."""
        start = self._start
        self._start = min(start + PATCH_CHUNK_PARAMETERS, self._parameter_count)
        if self._has_source and old is None:
            raise InvalidInputError("patch needs a source revision, but old is None")
        self._decode_frame(start, _view_source(old if self._has_source else None, output.size), output)
        if self._start == self._parameter_count and self._read_bytes(1):
            raise InvalidInputError(f"patch continues past the block's {self._parameter_count} values")

    def _decode_frame(self, start: int, source: Bits, output: Bits) -> None:
        frame = self._read_bytes(_FRAME.size)
        size_bytes = int.from_bytes(frame, "little")
        if size_bytes > output.nbytes:
            raise InvalidInputError(f"patch chunk at {start} has {size_bytes} bytes, above {output.nbytes}")
        body = self._read_bytes(size_bytes)
        if len(frame) + len(body) < _FRAME.size + size_bytes:
            raise InvalidInputError(f"patch ends inside the chunk at {start}")
        if size_bytes == output.nbytes:
            output.view(np.uint8)[:] = view_bytes(body)
        elif not self._decode_body(body, source, output):
            raise InvalidInputError(f"patch chunk at {start} is malformed or has another source")

    def _decode_body(self, body: bytes, source: Bits, output: Bits) -> bool:
        if self._format_version != _FULL_PRECISION_FORMAT:
            return _decode_segments(body, source, self._mantissa_bits, output)
        return decode_floats(pad_body(body), source, self._mantissa_bits, output)


def _split_source(old: Bits | None, parameter_count: int) -> Iterator[tuple[slice, Bits | None]]:
    source = _view_source(old, parameter_count)
    for start in range(0, parameter_count, PATCH_CHUNK_PARAMETERS):
        chunk = slice(start, start + PATCH_CHUNK_PARAMETERS)
        yield chunk, None if old is None else source[chunk]


def iterate_patch(
    old: Bits | None, patch: Buffer | BinaryIO, parameter_count: int, dtype: BlockDtype
) -> Iterator[Bits]:
    """Yield the new revision in chunks, each a new array. See PatchDecoder."""
    decoder = PatchDecoder(patch, parameter_count, dtype)
    for _, source in _split_source(old, parameter_count):
        yield decoder.decode_chunk(source)


def apply_patch(old: Bits | None, patch: Buffer | BinaryIO, parameter_count: int, dtype: BlockDtype) -> Bits:
    """Return the whole new revision. See PatchDecoder."""
    decoder, new = PatchDecoder(patch, parameter_count, dtype), np.empty(parameter_count, np.uint16)
    for chunk, source in _split_source(old, parameter_count):
        decoder.decode_chunk(source, new[chunk])
    return new
