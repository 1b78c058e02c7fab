"""The polynomials of the fully linear proof in draft-irtf-cfrg-vdaf, for the gadget ParallelSum(Mul).

A polynomial is its values at the powers of a root of unity. A matrix of wires has one polynomial per column:
row 0 holds the random wire seeds, and row i the inputs of the gadget's call i.
"""

from functools import cache

import numpy as np

from fedlap.codec.field64 import (
    MODULUS,
    Elements,
    combine_rows,
    compute_lagrange_basis,
    multiply_rows,
    shift_evaluations,
)

_GENERATOR = 7


@cache
def list_root_powers(count: int) -> Elements:
    """Return the powers of the root of unity of order `count`, which is a power of two."""
    root = pow(_GENERATOR, (MODULUS - 1) // count, MODULUS)
    return np.array([pow(root, index, MODULUS) for index in range(count)], np.uint64)


@cache
def _list_shift_factors(count: int) -> Elements:
    powers, inverse = list_root_powers(2 * count).tolist(), pow(count, -1, MODULUS)
    reversed_indices = (int(f"{index:0{count.bit_length() - 1}b}"[::-1], 2) for index in range(count))
    return np.array([powers[index] * inverse % MODULUS for index in reversed_indices], np.uint64)


def compute_inner_product(left: Elements, right: Elements) -> int:
    return int(multiply_rows(left.reshape(1, -1), right.reshape(1, left.size))[0])


def compute_gadget_polynomial(left_wires: Elements, right_wires: Elements) -> Elements:
    """Return the sum of the columns' products, at twice as many roots. Both arguments are overwritten.

    Value 2i is the result of call i. The last value is omitted, because the degree implies it.
    """
    count = len(left_wires)
    values = np.empty(2 * count, np.uint64)
    values[0::2] = multiply_rows(left_wires, right_wires)
    for wires in (left_wires, right_wires):
        shift_evaluations(wires, list_root_powers(count), _list_shift_factors(count))
    values[1::2] = multiply_rows(left_wires, right_wires)
    return values[:-1]


def evaluate_wires(wires: Elements, point: int) -> Elements:
    return combine_rows(compute_lagrange_basis(list_root_powers(len(wires)), np.uint64(point)), wires)


def evaluate_gadget_polynomial(values: Elements, point: int) -> int:
    root_powers = list_root_powers(values.size + 1)
    # The leading coefficient, which is proportional to the inner product with root_powers, is zero.
    last_value = -int(root_powers[1]) * compute_inner_product(values, root_powers[:-1]) % MODULUS
    basis = compute_lagrange_basis(root_powers, np.uint64(point))
    return compute_inner_product(basis, np.append(values, np.uint64(last_value)))
