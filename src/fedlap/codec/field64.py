"""Kernels of the norm proof, in the prime field Field64 of draft-irtf-cfrg-vdaf.

An element is a uint64 below MODULUS. Products use 32-bit halves, so that the loops vectorise.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.kernels import compile_inline, compile_kernel

Elements = NDArray[np.uint64]
MODULUS = 2**64 - 2**32 + 1
_MODULUS, _HALF_BITS = np.uint64(MODULUS), np.uint64(32)
_LOW_MASK = np.uint64(2**32 - 1)
"""Also the residue of 2**64. That of 2**96 is -1."""


@compile_inline
def _subtract(left: Any, right: Any) -> Any:
    return left - right + _MODULUS if left < right else left - right


@compile_inline
def _add(left: Any, right: Any) -> Any:
    return _subtract(left, _MODULUS - right)


@compile_inline
def _multiply(left: Any, right: Any) -> Any:
    left_low, left_high = left & _LOW_MASK, left >> _HALF_BITS
    right_low, right_high = right & _LOW_MASK, right >> _HALF_BITS
    lowest = left_low * right_low
    middle = left_high * right_low + (lowest >> _HALF_BITS)
    other_middle = left_low * right_high + (middle & _LOW_MASK)
    high = left_high * right_high + (middle >> _HALF_BITS) + (other_middle >> _HALF_BITS)
    low = other_middle << _HALF_BITS | lowest & _LOW_MASK
    difference = _subtract(min(low, low - _MODULUS), high >> _HALF_BITS)
    return _add(difference, (high << _HALF_BITS) - (high & _LOW_MASK))


@compile_inline
def _convert_integer(value: Any) -> Any:
    return np.uint64(value) + _MODULUS if value < 0 else np.uint64(value)


@compile_kernel
def subtract_elements(left: Elements, right: Elements) -> Elements:
    """Both are flat, and have the same size."""
    differences = np.empty_like(left)
    for index in range(left.size):
        differences[index] = _subtract(left[index], right[index])
    return differences


@compile_kernel
def combine_rows(weights: Elements, matrix: Elements) -> Elements:
    """Return weights @ matrix."""
    totals = np.zeros(matrix.shape[1], np.uint64)
    for row in range(matrix.shape[0]):
        weight, elements = weights[row], matrix[row]
        for column in range(elements.size):
            totals[column] = _add(totals[column], _multiply(weight, elements[column]))
    return totals


@compile_kernel
def multiply_rows(left: Elements, right: Elements) -> Elements:
    """Return the inner product of each row of `left` with that row of `right`."""
    totals = np.empty(left.shape[0], np.uint64)
    for row in range(totals.size):
        left_row, right_row, low_sum, high_sum = left[row], right[row], np.uint64(0), np.uint64(0)
        for column in range(left_row.size):
            product = _multiply(left_row[column], right_row[column])
            low_sum += product & _LOW_MASK
            high_sum += product >> _HALF_BITS
        totals[row] = _add(low_sum, _multiply(high_sum, _LOW_MASK + np.uint64(1)))
    return totals


@compile_kernel
def shift_evaluations(matrix: Elements, root_powers: Elements, factors: Elements) -> None:
    """Interpolate each column, multiply its coefficients by `factors`, and evaluate it again, in place.

    The rows are the values at `root_powers`. `factors` is in bit-reversed order, and includes the division by
    the row count.
    """
    count = matrix.shape[0]
    distance = count // 2
    while distance:
        for index in range(count // 2):
            offset = index % distance
            low, high = matrix[2 * index - offset], matrix[2 * index - offset + distance]
            factor = root_powers[-offset * (count // (2 * distance))]
            for column in range(low.size):
                left, right = low[column], high[column]
                low[column], high[column] = _add(left, right), _multiply(_subtract(left, right), factor)
        distance //= 2
    for row in range(count):
        elements, factor = matrix[row], factors[row]
        for column in range(elements.size):
            elements[column] = _multiply(elements[column], factor)
    distance = 1
    while distance < count:
        for index in range(count // 2):
            offset = index % distance
            low, high = matrix[2 * index - offset], matrix[2 * index - offset + distance]
            factor = root_powers[offset * (count // (2 * distance))]
            for column in range(low.size):
                left, right = low[column], _multiply(high[column], factor)
                low[column], high[column] = _add(left, right), _subtract(left, right)
        distance *= 2


@compile_kernel
def compute_lagrange_basis(root_powers: Elements, point: np.uint64) -> Elements:
    """Return the weights that give a polynomial's value at `point` from its values at `root_powers`."""
    count = root_powers.size
    weights = np.empty(count, np.uint64)
    product = _MODULUS - np.uint64(MODULUS - 1) // np.uint64(count)  # The inverse of `count`.
    for index in range(count):
        weights[index] = _multiply(product, root_powers[index])
        product = _multiply(product, _subtract(point, root_powers[index]))
    product = np.uint64(1)
    for index in range(count - 1, -1, -1):
        weights[index] = _multiply(weights[index], product)
        product = _multiply(product, _subtract(point, root_powers[index]))
    return weights


@compile_kernel
def write_square_factors(sums: NDArray[Any], ring_bits: int, is_mask: bool, rows: Elements) -> int:
    """Write one server's factors of aggregation/proof/norm_proof.py into `rows`. Return its sum of squares.

    Each row takes a third as many of the uint32 `sums` as it has columns. Other elements stay unchanged.
    """
    ring_size, width, square_sum = 1 << ring_bits, rows.shape[1] // 3, np.int64(0)
    for row in range(rows.shape[0]):
        row_sums, wires = sums[row * width : (row + 1) * width], rows[row]
        first, second, third = wires[:width], wires[width : 2 * width], wires[2 * width :]
        for column in range(row_sums.size):
            word = ring_size // 4 - np.int64(row_sums[column]) if is_mask else np.int64(row_sums[column])
            value = (word + ring_size // 2 & ring_size - 1) - ring_size // 2
            sign_bit = np.int64(value < 0)
            if is_mask:
                value -= ring_size // 4
                factors = value, sign_bit, (2 * value + ring_size << ring_bits) & -sign_bit
            else:
                factors = 2 * value, (2 * value << ring_bits) & -sign_bit, sign_bit
            first[column] = _convert_integer(factors[0])
            second[column] = _convert_integer(factors[1])
            third[column] = _convert_integer(factors[2])
            square_sum += value * value
    return int(square_sum)
