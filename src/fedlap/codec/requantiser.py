"""Adds a job's change to a GGUF tensor. See journal/gguf-export.md.

Rounding to the nearest code drops every change below half a step, which can be nearly all of a job's gain.
So the change is first amplified until its rounding no longer shortens its projection on the original.
A group whose change exceeds the range of its codes gets larger scales instead.
"""

from typing import NamedTuple

import gguf
import numpy as np

from fedlap.codec.ggml import dequantise_to_floats, get_group_sizes
from fedlap.codec.kernels import Bytes, Floats
from fedlap.protocol.layout import GgufType

_SCALE_FACTORS = np.array([1, 1.1, 1.2, 1.35, 1.5, 1.75, 2, 2.5, 3, 4, 6], np.float32)
_MAX_FACTOR = 256.0
_MAX_CLAMP_COMPENSATION = 1.1
"""Other values make up for the clamped ones by at most this factor."""
_BISECTION_COUNT = 14
_SAMPLE_VALUES = 2**19


class _BitField(NamedTuple):
    """Some bits of every code of a group. A run of bytes holds its first codes in its lowest bits."""

    offset: int
    run_bytes: int
    width: int
    shift: int = 0
    """Of these bits in a code."""


_CODE_FIELDS: dict[GgufType, tuple[_BitField, ...]] = {
    "Q4_0": (_BitField(2, 16, 4),),
    "Q4_1": (_BitField(4, 16, 4),),
    "Q5_0": (_BitField(6, 16, 4), _BitField(2, 1, 1, 4)),
    "Q5_1": (_BitField(8, 16, 4), _BitField(4, 1, 1, 4)),
    "Q8_0": (_BitField(2, 32, 8),),
    "Q4_K": (_BitField(16, 32, 4),),
    "Q5_K": (_BitField(48, 32, 4), _BitField(16, 32, 1, 4)),
    "Q6_K": (_BitField(0, 64, 4), _BitField(128, 32, 2, 4)),
}
_SCALE_COLUMNS = {"Q4_0": [0], "Q5_0": [0], "Q8_0": [0], "Q6_K": [-1]} | {
    name: [0, 1] for name in ("Q4_1", "Q5_1", "Q4_K", "Q5_K")
}
"""The float16 words of a group to which all of its values are proportional."""
_SIGN_MASKS = {"Q8_0": 0x80}
"""Flipping this bit orders signed codes like unsigned ones."""


def read_codes(groups: Bytes, tensor_type: GgufType) -> Bytes:
    """Return a row of unsigned codes for each row of `groups`."""
    codes = np.zeros((len(groups), get_group_sizes(tensor_type)[0]), np.uint8)
    for offset, run_bytes, width, shift in _CODE_FIELDS[tensor_type]:
        runs = groups[:, offset : offset + codes.shape[1] * width // 8].reshape(-1, 1, run_bytes)
        bits = runs >> np.arange(0, 8, width, dtype=np.uint8)[:, None] & np.uint8(2**width - 1)
        codes |= bits.reshape(codes.shape) << np.uint8(shift)
    return codes ^ np.uint8(_SIGN_MASKS.get(tensor_type, 0))


def replace_codes(groups: Bytes, tensor_type: GgufType, codes: Bytes) -> Bytes:
    """Return `groups` with other codes, and the same scales."""
    groups, codes = groups.copy(), codes ^ np.uint8(_SIGN_MASKS.get(tensor_type, 0))
    for offset, run_bytes, width, shift in _CODE_FIELDS[tensor_type]:
        bits = (codes >> np.uint8(shift) & np.uint8(2**width - 1)).reshape(-1, 8 // width, run_bytes)
        runs = np.bitwise_or.reduce(bits << np.arange(0, 8, width, dtype=np.uint8)[:, None], axis=1)
        groups[:, offset : offset + codes.shape[1] * width // 8] = runs.reshape(len(groups), -1)
    return groups


def _get_max_code(tensor_type: GgufType) -> int:
    return (1 << sum(field.width for field in _CODE_FIELDS[tensor_type])) - 1


def _read_levels(groups: Bytes, tensor_type: GgufType) -> tuple[Floats, Floats]:
    """Return each position's value for the code 0, and its step to the next code."""
    shape = (len(groups), get_group_sizes(tensor_type)[0])
    first, second = (
        dequantise_to_floats(replace_codes(groups, tensor_type, np.full(shape, code, np.uint8)), tensor_type)
        for code in (0, 1)
    )
    return first.reshape(shape), (second - first).reshape(shape)


def _count_steps(distances: Floats, steps: Floats) -> Floats:
    counts: Floats = np.divide(distances, steps, out=np.zeros_like(distances), where=steps != 0)
    return counts


def _choose_scale_factors(values: Floats, origins: Floats, steps: Floats, max_code: int) -> Floats:
    """Return for each group the factor on its scales that holds `values` most closely."""
    errors = []
    for factor in _SCALE_FACTORS:
        codes = np.rint(_count_steps(values / factor - origins, steps)).clip(0, max_code)
        errors.append(np.square(factor * (origins + codes * steps) - values).sum(axis=1))
    factors: Floats = _SCALE_FACTORS[np.argmin(errors, axis=0)]
    return factors


def _change_groups(groups: Bytes, tensor_type: GgufType, change: Floats) -> Bytes:
    (origins, steps), max_code = _read_levels(groups, tensor_type), _get_max_code(tensor_type)
    values, factors = (
        origins + read_codes(groups, tensor_type) * steps + change,
        np.ones(len(groups), np.float32),
    )
    rows = (np.abs(_count_steps(values - origins, steps) - max_code / 2) > (max_code + 1) / 2).any(axis=1)
    factors[rows] = _choose_scale_factors(values[rows], origins[rows], steps[rows], max_code)
    if (rows := factors == 1).any():
        groups[rows] = _shift_codes(groups[rows], tensor_type, change[rows], steps[rows])
    if (rows := factors > 1).any():
        groups.view(np.float16)[:, _SCALE_COLUMNS[tensor_type]] *= factors[:, None]
        origins, steps = _read_levels(groups[rows], tensor_type)
        codes = np.rint(_count_steps(values[rows] - origins, steps)).clip(0, max_code)
        groups[rows] = replace_codes(groups[rows], tensor_type, codes.astype(np.uint8))
    return groups


def _shift_codes(groups: Bytes, tensor_type: GgufType, change: Floats, steps: Floats) -> Bytes:
    codes, max_code = read_codes(groups, tensor_type), _get_max_code(tensor_type)
    step_counts = _count_steps(change, steps)

    def round_codes(factor: float, rows: slice) -> Floats:
        rounded: Floats = np.clip(codes[rows] + np.rint(factor * step_counts[rows]), 0, max_code)
        return rounded

    rows, low, high = slice(None, None, change.size // _SAMPLE_VALUES | 1), 1.0, _MAX_FACTOR
    reachable = np.clip(step_counts[rows], -1.0 * codes[rows], max_code - codes[rows])
    target = (reachable * (weights := steps[rows] * change[rows])).sum(dtype=np.float64)
    target = min(_MAX_CLAMP_COMPENSATION * target, np.square(change[rows]).sum(dtype=np.float64))
    for _ in range(_BISECTION_COUNT):
        factor = (low * high) ** 0.5
        projection = ((round_codes(factor, rows) - codes[rows]) * weights).sum(dtype=np.float64)
        low, high = (factor, high) if projection < target else (low, factor)
    return replace_codes(groups, tensor_type, round_codes(low, slice(None)).astype(np.uint8))


def add_change(data: Bytes, tensor_type: GgufType, change: Floats, output_type: GgufType) -> Bytes:
    """Return the tensor `data` plus the flat `change`. In its type, unchanged groups keep their bytes."""
    if output_type != tensor_type or tensor_type not in _CODE_FIELDS:
        values = dequantise_to_floats(data, tensor_type) + change
        output: Bytes = gguf.quantize(values, gguf.GGMLQuantizationType[output_type]).view(np.uint8)
        return output
    group_values, group_bytes = get_group_sizes(tensor_type)
    groups, change = np.array(data).reshape(-1, group_bytes), change.reshape(-1, group_values)
    if (rows := np.flatnonzero(change.any(axis=1))).size:
        groups[rows] = _change_groups(groups[rows], tensor_type, change[rows])
    return groups.reshape(-1)
