"""The file that holds a revision as its trained values, and names the base that has all others."""

import itertools
import struct
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from fedlap.codec.kernels import Bits
from fedlap.codec.stripes import TrainedValues, get_trained_values
from fedlap.codec.trained_patch import decode_trained_values, encode_trained_values, list_chunk_ranges
from fedlap.model.value_sources import ArrayValues, FileValues, ValueSource
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.layout import BlockDtype, BlockLayout
from fedlap.storage.blobs import convert_read_errors

_MAGIC = b"FLTV\1"
_HEADER = struct.Struct("<5s??BI32s32s52x")


@dataclass(frozen=True)
class ValuesHeader:
    """The values follow it in block order."""

    digest: str
    """Of the whole revision."""
    base_digest: str
    parameter_count: int
    stripe_count: int
    dtype: BlockDtype
    is_compressed: bool = False
    """The values are encoded by codec/trained_patch.py, and not raw."""

    @property
    def trained(self) -> TrainedValues:
        return get_trained_values(self.parameter_count, self.stripe_count)

    def encode_header(self) -> bytes:
        fields = (self.is_compressed, self.dtype == "float16", self.stripe_count, self.parameter_count)
        return _HEADER.pack(_MAGIC, *fields, bytes.fromhex(self.digest), bytes.fromhex(self.base_digest))


def read_header(path: Path) -> ValuesHeader:
    with convert_read_errors(path.name), path.open("rb") as file:
        data = file.read(_HEADER.size)
    magic, is_compressed, is_float16, stripe_count, count, digest, base_digest = _HEADER.unpack(
        data.ljust(_HEADER.size)
    )
    if magic != _MAGIC or len(data) < _HEADER.size or not (stripe_count and count):
        raise IntegrityError(f"{path} does not start with the header of trained values")
    dtype: BlockDtype = "float16" if is_float16 else "bfloat16"
    return ValuesHeader(digest.hex(), base_digest.hex(), count, stripe_count, dtype, is_compressed)


def open_values(path: Path, header: ValuesHeader) -> ValueSource:
    """Raw values stay in the file, and compressed ones are decoded into memory."""
    if not header.is_compressed:
        return FileValues(path, _HEADER.size)
    try:
        with convert_read_errors(header.digest), path.open("rb") as file:
            file.seek(_HEADER.size)
            return ArrayValues(decode_trained_values(file, header.trained, header.dtype))
    except InvalidInputError as error:
        raise IntegrityError(f"the trained values of {header.digest} are corrupt: {error}") from error


def iterate_compressed_file(path: Path, header: ValuesHeader, block: BlockLayout) -> Iterator[bytes]:
    """Yield the compressed form of the file `path`."""
    source = open_values(path, header)

    def read_chunk(positions: slice) -> Bits:
        source.read_values(positions.start, bits := np.empty(positions.stop - positions.start, np.uint16))
        return bits

    chunks = map(read_chunk, list_chunk_ranges(header.trained))
    return itertools.chain(
        [replace(header, is_compressed=True).encode_header()],
        encode_trained_values(block, header.dtype, header.stripe_count, chunks),
    )
