"""The float32 master copy of a block's trained values: its first values, and the step of a round.

Arrays hold the trained values of a range of the block, in block order. See ../aggregation/README.md.
"""

import numpy as np

from fedlap.codec.floats import convert_to_float32
from fedlap.codec.grid import list_segments, list_tensor_ranges, select_trained, slice_grid
from fedlap.codec.kernels import Bits, Floats
from fedlap.codec.stripes import get_block_values
from fedlap.protocol.job import JobDescriptor


def create_first_master(job: JobDescriptor, block: int, block_digest: str, start: int, bits: Bits) -> Floats:
    """Return the master of `bits`, the trained values from position `start` on of version 0's block.

    A matrix that is already on the grid is dithered over the intervals that round to its values. From their
    centres, no step below half a quantum would change the revision.
    """
    master = convert_to_float32(bits, job.layout.dtype)
    dithers = list_segments(job.layout.blocks[block], job.dithers[block]) if job.dithers else ()
    dithers = select_trained(dithers, get_block_values(job, block))
    for first, stop, width in slice_grid(dithers, start, start + bits.size):
        if width:
            words = np.arange(start + first, start + stop, dtype=np.uint32) + np.uint32(
                int(block_digest[:8], 16)
            )
            words = (words ^ (words >> 16)) * np.uint32(0x21F0AAAD)
            words = (words ^ (words >> 15)) * np.uint32(0x735A2D97)
            master[first:stop] += ((words >> 24).astype(np.float32) - 127.5) * np.float32(width / 256)
    return master


def advance_master(job: JobDescriptor, block: int, start: int, master: Floats, mean: Floats) -> Floats:
    """Return the values from position `start` on of the next master, in a new array."""
    step = np.float32(job.server_learning_rate) * mean
    layout, trained = job.layout.blocks[block], get_block_values(job, block)
    for tensor, indices in zip(layout.tensors, list_tensor_ranges(layout), strict=True):
        if (rate := job.compute_tensor_rate(tensor)) != job.server_learning_rate:
            part = slice(*(max(trained.count_before(index) - start, 0) for index in indices))
            step[part] = np.float32(rate) * mean[part]
    step += master
    return step
