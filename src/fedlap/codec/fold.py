"""Exact weighted sums of updates in int64 fixed point. See ../aggregation/README.md."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from fedlap.codec.floats import widen_bfloat16
from fedlap.codec.groups import GROUP_PARAMETERS
from fedlap.codec.kernels import (
    Bytes,
    Floats,
    Integers,
    Sliceable,
    add_levels,
    compile_inline,
    compile_kernel,
    get_address,
    load_uint16,
    view_read_only,
)
from fedlap.codec.quantiser import SCALE_SIZE_BYTES, count_groups, read_level
from fedlap.codec.update import (
    HEADER_SIZE_BYTES,
    UPDATE_CHUNK_PARAMETERS,
    InvalidUpdateError,
    compute_update_size,
    parse_header,
)
from fedlap.protocol.job import JobDescriptor

RANGE_ALIGNMENT = UPDATE_CHUNK_PARAMETERS

# One accepted term is below 2**46 plus rounding, and a cohort has fewer than 2**16 clients.
_TERM_BITS = 46
_MAX_FRACTION_BITS = 100
_PASS_UPDATES = 4
_PassValues = tuple[int, int, int, int]


def get_fraction_bits(job: JobDescriptor) -> int:
    """Return the fixed-point scale at which no set of accepted updates of `job` overflows int64."""
    _, magnitude_bits = math.frexp(job.max_update_magnitude)
    return min(_TERM_BITS - job.max_update_weight.bit_length() - magnitude_bits, _MAX_FRACTION_BITS)


@compile_inline
def _read_term(address: int, offset: int, unit: float, weight: int) -> Any:
    """Return the bfloat16 at `address` in fixed point, times `weight`."""
    return np.int64(np.rint(np.float64(widen_bfloat16(load_uint16(address, offset))) * unit)) * weight


@compile_inline
def _fold_groups(
    sums: Integers, chunks: _PassValues, weights: _PassValues, chunk_parameters: int, bits: int, unit: float
) -> None:
    """Add the quantised chunks at the addresses `chunks` to `sums`, reading and writing each sum once."""
    group_size_bytes = GROUP_PARAMETERS * bits // 8
    codes_offset = SCALE_SIZE_BYTES * count_groups(chunk_parameters)
    for group in range(count_groups(sums.size)):
        first = group * GROUP_PARAMETERS
        scale_offset = SCALE_SIZE_BYTES * group
        offset = codes_offset + group * group_size_bytes
        terms = (
            _read_term(chunks[0], scale_offset, unit, weights[0]),
            _read_term(chunks[1], scale_offset, unit, weights[1]),
            _read_term(chunks[2], scale_offset, unit, weights[2]),
            _read_term(chunks[3], scale_offset, unit, weights[3]),
        )
        if first + GROUP_PARAMETERS > sums.size:
            for index in range(sums.size - first):
                for update in range(_PASS_UPDATES):
                    sums[first + index] += read_level(chunks[update] + offset, bits, index) * terms[update]
            return
        addresses = (chunks[0] + offset, chunks[1] + offset, chunks[2] + offset, chunks[3] + offset)
        add_levels(get_address(sums) + 8 * first, addresses, terms, bits)


@compile_kernel
def _fold_range(
    accumulator: Integers,
    addresses: Integers,
    weights: Integers,
    remaining_parameters: int,
    bits: int,
    unit: float,
) -> None:
    """Fold by chunk, so that a chunk of `accumulator` stays in the cache while all updates pass over it."""
    for start in range(0, accumulator.size, UPDATE_CHUNK_PARAMETERS):
        sums = accumulator[start : start + UPDATE_CHUNK_PARAMETERS]
        if bits == 16:
            for update in range(addresses.size):
                address, weight = addresses[update] + 2 * start, weights[update]
                for index in range(sums.size if weight else 0):
                    sums[index] += _read_term(address, 2 * index, unit, weight)
            continue
        offset = count_groups(start) * (SCALE_SIZE_BYTES + GROUP_PARAMETERS * bits // 8)
        chunk_parameters = min(remaining_parameters - start, UPDATE_CHUNK_PARAMETERS)
        for first in range(0, addresses.size, _PASS_UPDATES):
            chunks = (
                addresses[first] + offset,
                addresses[first + 1] + offset,
                addresses[first + 2] + offset,
                addresses[first + 3] + offset,
            )
            pass_weights = (weights[first], weights[first + 1], weights[first + 2], weights[first + 3])
            if bits == 2:
                _fold_groups(sums, chunks, pass_weights, chunk_parameters, 2, unit)
            elif bits == 4:
                _fold_groups(sums, chunks, pass_weights, chunk_parameters, 4, unit)
            else:
                _fold_groups(sums, chunks, pass_weights, chunk_parameters, 8, unit)


def fold_updates(
    accumulator: Integers, start: int, payloads: Sequence[Sliceable], fraction_bits: int, sign: int = 1
) -> None:
    """Add `sign` times each validated payload to `accumulator`, the sums of parameters from `start` on.

    Only the header and the chunks of these parameters are sliced, and all before any sum changes.
    """
    if start < 0 or start % RANGE_ALIGNMENT:
        raise ValueError(f"start ({start}) is not a non-negative multiple of {RANGE_ALIGNMENT}")
    if accumulator.dtype != np.int64 or accumulator.ndim != 1 or not accumulator.flags.carray:
        raise ValueError("accumulator is not a flat, contiguous, writable int64 array")
    batches: dict[tuple[int, int], list[tuple[Bytes, int]]] = {}
    for payload in payloads:
        header = parse_header(payload[:HEADER_SIZE_BYTES])
        is_complete = len(payload) == compute_update_size(header.parameter_count, header.bits)
        if not is_complete or start + accumulator.size > header.parameter_count:
            raise InvalidUpdateError("size", f"payload does not cover {start} + {accumulator.size} values")
        stop = min(start + accumulator.size + -accumulator.size % RANGE_ALIGNMENT, header.parameter_count)
        extent = slice(compute_update_size(start, header.bits), compute_update_size(stop, header.bits))
        # The array pins its buffer while the kernel reads it by address.
        chunks = np.frombuffer(payload[extent], np.uint8)
        batches.setdefault((header.bits, header.parameter_count), []).append((chunks, sign * header.weight))
    for (bits, parameter_count), batch in batches.items():
        batch += [(batch[0][0], 0)] * (-len(batch) % _PASS_UPDATES)
        addresses = np.array([chunks.ctypes.data for chunks, _ in batch])
        weights = np.array([weight for _, weight in batch], np.int64)
        _fold_range(accumulator, addresses, weights, parameter_count - start, bits, 2.0**fraction_bits)


@compile_kernel
def _divide_sums(sums: Integers, total_weight: float, resolution: float, output: Floats) -> None:
    for index in range(sums.size):
        output[index] = np.float64(sums[index]) / total_weight * resolution


def compute_mean(sums: Integers, total_weight: int, fraction_bits: int) -> Floats:
    """Return the weighted mean update. With a `total_weight` of 0 it is zero."""
    if total_weight == 0:
        return np.zeros(sums.size, np.float32)
    mean = np.empty(sums.size, np.float32)
    _divide_sums(view_read_only(sums, np.int64), float(total_weight), 2.0**-fraction_bits, mean)
    return mean
