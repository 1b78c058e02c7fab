"""The patch that holds every trained value of a revision, and needs no earlier one. See README.md."""

from collections.abc import Iterable, Iterator
from typing import BinaryIO

import numpy as np

from fedlap.codec.grid import Segment, infer_grid
from fedlap.codec.kernels import Bits
from fedlap.codec.patch import PATCH_CHUNK_PARAMETERS, PatchDecoder, PatchEncoder, encode_chunk
from fedlap.codec.stripes import TrainedValues
from fedlap.protocol.layout import BlockDtype, BlockLayout


def encode_trained_values(
    block: BlockLayout, dtype: BlockDtype, stripe_count: int, chunks: Iterable[Bits]
) -> Iterator[bytes]:
    """`chunks` are the trained values of each PATCH_CHUNK_PARAMETERS of the block.

    The grid follows from the values, so the bytes are equal in every job that has the revision.
    """
    count = block.parameter_count
    encoder = PatchEncoder(count, dtype, (Segment(0, count, 0.0),), stripe_count)
    yield encoder.encode_header(has_source=False)
    for start, bits in zip(range(0, count, PATCH_CHUNK_PARAMETERS), chunks, strict=True):
        grid = infer_grid(block, encoder.trained.count_before(start), bits, dtype, stripe_count)
        yield encode_chunk(None, bits, dtype, grid)


def list_chunk_ranges(trained: TrainedValues) -> list[slice]:
    """Return the positions in block order of each chunk's trained values."""
    count = trained.parameter_count
    positions = [trained.count_before(index) for index in (*range(0, count, PATCH_CHUNK_PARAMETERS), count)]
    return list(map(slice, positions, positions[1:]))


def decode_trained_values(patch: BinaryIO, trained: TrainedValues, dtype: BlockDtype) -> Bits:
    """The inverse of encode_trained_values. See PatchDecoder."""
    decoder, values = PatchDecoder(patch, trained.parameter_count, dtype), np.empty(trained.count, np.uint16)
    for positions in list_chunk_ranges(trained):
        decoder.decode_trained_chunk(None, values[positions])
    return values
