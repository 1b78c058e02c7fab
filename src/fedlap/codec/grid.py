"""The grid of a block's revisions: the choice of each tensor's quantum, and rounding to it."""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlap.codec.floats import convert_to_float32, round_to_bits
from fedlap.codec.kernels import Bits, Floats
from fedlap.codec.stripes import TrainedValues, get_block_values, get_trained_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.layout import BlockDtype, BlockLayout
from fedlap.protocol.privacy import STRIPE_COUNT

# The quality that a grid costs grows with quantum / weight RMS. See journal/revision-grid.md.
_MAX_QUANTUM_PER_WEIGHT_RMS = 1 / 16
# A job that moves the weights little gains little, so it gets a finer grid. Its jumps are no larger for it.
_MAX_QUANTUM_PER_DISTANCE = 2.0
_MIN_PASS_COUNT = 2
_SAMPLE_COUNT = 2**18
_QUANTUM_RANGES = {"bfloat16": (2.0**-100, 2.0**100), "float16": (2.0**-24, 2.0**5)}
# Above this mean magnitude in quanta, the full-precision coder's output is smaller than the grid coder's.
_MAX_MEAN_GRID_INDICES = {"bfloat16": 2**11, "float16": 2**14}


class Segment(NamedTuple):
    """Consecutive values with one quantum."""

    start: int
    stop: int
    quantum: float
    """A power of two, or 0 for full precision."""


Grid = tuple[Segment, ...]
"""Segments that cover a block or a range of it. Empty for a job at full precision."""


class TensorStatistics(NamedTuple):
    """Of a sample of a matrix. Both are 0 for any other tensor."""

    rms: float
    divisor: float
    """The largest power of two that divides the values which an earlier job would have trained."""


def list_tensor_ranges(block: BlockLayout) -> Iterator[tuple[int, int]]:
    sizes = (math.prod(tensor.shape) for tensor in block.tensors)
    return itertools.pairwise(itertools.accumulate(sizes, initial=0))


def _find_divisor(values: Floats) -> float:
    """Return the largest power of two that divides all `values`, which are finite and have 16 bits."""
    fractions, exponents = np.frexp(values[values != 0].astype(np.float64))
    significands = np.ldexp(fractions, 16).astype(np.int64)
    return float(np.ldexp(significands & -significands, exponents - 16).min(initial=math.inf))


def _estimate_matrix_statistics(block: Bits, start: int, stop: int, dtype: BlockDtype) -> TensorStatistics:
    bits = block[start:stop]
    # Unlike a stride, these indices cannot coincide with a few columns of the matrix.
    indices = np.arange(min(bits.size, _SAMPLE_COUNT)) * (2**31 - 1) % bits.size
    values = convert_to_float32(bits[np.sort(indices)], dtype)
    rms = math.sqrt(np.square(values.astype(np.float64)).mean())
    # Every earlier job has trained the first stripe, and perhaps no other.
    if (first_stripe := get_trained_values(block.size, 1).gather(bits, start)).size:
        values = convert_to_float32(first_stripe[:_SAMPLE_COUNT], dtype)
    return TensorStatistics(rms, _find_divisor(values) if np.isfinite(values).all() else 0.0)


def estimate_block_statistics(bits: Bits, block: BlockLayout, dtype: BlockDtype) -> list[TensorStatistics]:
    return [
        _estimate_matrix_statistics(bits, start, stop, dtype)
        if len(tensor.shape) > 1 and stop > start
        else TensorStatistics(0.0, 0.0)
        for tensor, (start, stop) in zip(block.tensors, list_tensor_ranges(block), strict=True)
    ]


def _choose_quantum(statistics: TensorStatistics, dtype: BlockDtype, distance: float) -> tuple[float, float]:
    """Return the tensor's quantum and the width of its dither."""
    limit = min(_MAX_QUANTUM_PER_WEIGHT_RMS * statistics.rms, _MAX_QUANTUM_PER_DISTANCE * distance)
    min_quantum, max_quantum = _QUANTUM_RANGES[dtype]
    if not (math.isfinite(statistics.rms) and limit >= min_quantum):
        return 0.0, 0.0
    quantum = min(math.ldexp(0.5, math.frexp(limit)[1]), max_quantum)
    return quantum, quantum if statistics.divisor >= quantum else 0.0


def add_grid(job: JobDescriptor, read_block: Callable[[int], Bits]) -> JobDescriptor:
    """Like `choose_grid`, for the blocks of the job's version 0."""
    blocks, dtype = enumerate(job.layout.blocks), job.layout.dtype
    return choose_grid(job, (estimate_block_statistics(read_block(key), item, dtype) for key, item in blocks))


def choose_grid(job: JobDescriptor, statistics: Iterable[Sequence[TensorStatistics]]) -> JobDescriptor:
    """Return `job` with quanta and dithers, if its spec asks for a grid. `statistics` are by block."""
    if job.spec.revision_precision == "full":
        return job
    update_size = max(job.learning_rate * math.sqrt(job.spec.local_steps), job.spec.update_rms or 0.0)
    distance = update_size * math.sqrt(max(job.spec.rounds / len(job.layout.blocks), _MIN_PASS_COUNT))
    choices = [[_choose_quantum(item, job.layout.dtype, distance) for item in block] for block in statistics]
    quanta = tuple(tuple(quantum for quantum, _ in tensors) for tensors in choices)
    dithers = tuple(tuple(dither for _, dither in tensors) for tensors in choices)
    if not any(map(any, quanta)):
        return job
    return replace(
        job,
        quanta=quanta,
        dithers=dithers if any(map(any, dithers)) else (),
    )


def list_segments(block: BlockLayout, quanta: Sequence[float]) -> Grid:
    segments: list[Segment] = []
    for (start, stop), quantum in zip(list_tensor_ranges(block), quanta, strict=True):
        has_same_quantum = segments and segments[-1].quantum == quantum
        segments.append(Segment(segments.pop().start if has_same_quantum else start, stop, quantum))
    return tuple(segments)


def get_block_grid(job: JobDescriptor, block: int) -> Grid:
    return list_segments(job.layout.blocks[block], job.quanta[block]) if job.quanta else ()


def _infer_quantum(bits: Bits, dtype: BlockDtype) -> float:
    """Return the largest power of two that divides all values, or 0 if its grid would save no bytes."""
    counts = np.bincount(bits & 0x7FFF)
    magnitudes = np.flatnonzero(counts[1:]) + 1
    values = convert_to_float32(magnitudes.astype(np.uint16), dtype)
    if not (values.size and np.isfinite(values).all()):
        return 0.0
    min_quantum, max_quantum = _QUANTUM_RANGES[dtype]
    quantum = min(_find_divisor(values), max_quantum)
    # The products are exact and fsum rounds once, so every platform gets the same result.
    total = math.fsum(counts[magnitudes] * values.astype(np.float64))
    is_coarse = total <= _MAX_MEAN_GRID_INDICES[dtype] * quantum * bits.size
    return quantum if is_coarse and quantum >= min_quantum else 0.0


def infer_grid(
    block: BlockLayout, start: int, bits: Bits, dtype: BlockDtype, stripe_count: int = STRIPE_COUNT
) -> Grid:
    """Return the grid of `bits`, the trained values from position `start`. No job affects it."""
    count_before = get_trained_values(block.parameter_count, stripe_count).count_before
    segments: list[Segment] = []
    previous_key = None
    for tensor, (first, last) in zip(block.tensors, list_tensor_ranges(block), strict=True):
        first, last = max(count_before(first) - start, 0), min(count_before(last) - start, bits.size)
        if first < last:
            is_matrix = len(tensor.shape) > 1
            quantum = _infer_quantum(bits[first:last], dtype) if is_matrix else 0.0
            key = is_matrix, quantum
            segments.append(Segment(segments.pop().start if key == previous_key else first, last, quantum))
            previous_key = key
    return tuple(segments) or (Segment(0, bits.size, 0.0),)


def select_trained(grid: Grid, trained: TrainedValues) -> Grid:
    """Return a block's `grid` with the positions of its trained values in place of the block's indices."""
    return tuple(
        Segment(trained.count_before(start), trained.count_before(stop), quantum)
        for start, stop, quantum in grid
    )


def get_trained_grid(job: JobDescriptor, block: int) -> Grid:
    return select_trained(get_block_grid(job, block), get_block_values(job, block))


def slice_grid(grid: Grid, start: int, stop: int) -> Grid:
    """Return the grid of the values [start, stop), with indices relative to `start`."""
    return tuple(
        Segment(max(segment.start, start) - start, min(segment.stop, stop) - start, segment.quantum)
        for segment in grid
        if max(segment.start, start) < min(segment.stop, stop)
    )


def round_to_revision(master: Floats, dtype: BlockDtype, grid: Grid) -> Bits:
    """Round each value to a multiple of its quantum, ties to even, and then to `dtype`."""
    values = master.copy() if grid else master
    for start, stop, quantum in grid:
        if quantum:
            part = values[start:stop]
            part *= np.float32(1 / quantum)
            np.rint(part, out=part)
            part *= np.float32(quantum)
            part += np.float32(0)  # The grid has no negative zero.
    return round_to_bits(values, dtype)
