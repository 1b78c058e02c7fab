"""The norm proof's field, polynomials and sketch, against plain definitions and the VDAF draft's vectors."""

import json
from pathlib import Path

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from fedlap.aggregation.proof import polynomials
from fedlap.aggregation.proof.sketch import Sketch
from fedlap.codec import field64
from fedlap.codec.field64 import MODULUS
from fedlap.codec.ring import get_word_dtype, pack_words

VDAF_CASES = json.loads(Path(__file__).with_name("vdaf_vectors.json").read_text())["cases"]


def parse_elements(text):
    return np.frombuffer(bytes.fromhex(text), "<u8").copy()


def test_field_kernels_match_python_integers():
    values = [0, 1, 2**32 - 1, 2**32, 2**32 + 1, 2**48, 2**63, MODULUS - 2**32, MODULUS - 2, MODULUS - 1]
    values += np.random.default_rng(1).integers(0, MODULUS, 100, np.uint64).tolist()
    array = np.array(values, np.uint64)
    for value in values:
        constant = np.full(array.size, value, np.uint64)
        differences = field64.subtract_elements(constant, array)
        assert differences.tolist() == [(value - other) % MODULUS for other in values]
        totals = field64.combine_rows(np.array([value, 1], np.uint64), np.stack((array, constant)))
        assert totals.tolist() == [(value * other + value) % MODULUS for other in values]
        assert polynomials.compute_inner_product(constant, array) == value * sum(values) % MODULUS


@pytest.mark.parametrize("name", VDAF_CASES)
def test_gadget_polynomial_and_evaluations_match_the_vdaf_draft(name):
    case = VDAF_CASES[name]
    wires, point = (
        parse_elements(case["wires"]).reshape(-1, case["arity"]),
        int(parse_elements(case["point"])[0]),
    )
    if case["arity"] == 1:  # The gadget is x * (x - 1).
        left = wires.copy()
        right = field64.subtract_elements(wires.reshape(-1), np.ones(wires.size, np.uint64)).reshape(-1, 1)
    else:
        left, right = wires[:, 0::2].copy(), wires[:, 1::2].copy()
    polynomial = polynomials.compute_gadget_polynomial(left, right)
    assert polynomial.tolist() == parse_elements(case["gadget_polynomial"]).tolist()
    evaluations = polynomials.evaluate_wires(wires, point).tolist()
    evaluations.append(polynomials.evaluate_gadget_polynomial(polynomial, point))
    assert evaluations == parse_elements(case["evaluations"]).tolist()


@pytest.mark.parametrize("bits", [12, 16, 20, 24, 32])
def test_sketch_matches_its_definition_for_any_piece_sizes(bits):
    generator, dtype = np.random.default_rng(bits), get_word_dtype(bits)
    words, challenge = generator.integers(0, 2**bits, 280_002, dtype), generator.bytes(16)
    groups = np.pad(np.pad(words, (0, -words.size % 2**16)).reshape(-1, 16, 4096), ((0, 0), (0, 0), (0, 63)))
    keystream = Cipher(algorithms.AES(challenge), modes.CTR((2).to_bytes(16))).encryptor()
    expected = np.zeros((8, 4159), dtype)
    for group in groups:
        shifts = np.frombuffer(keystream.update(bytes(4 * 8 * 16)), "<u4").reshape(8, 16)
        signs = np.frombuffer(keystream.update(bytes(2 * 8 * 4160)), "<u2").reshape(8, 4160)
        for repetition, row in np.ndindex(8, 16):
            shifted = np.roll(group[row], -(int(shifts[repetition, row]) * 4159 >> 32))
            expected[repetition] += np.where(signs[repetition, :-1] >> row & 1, ~shifted, shifted)
    packed, mask = np.frombuffer(pack_words(words, bits), np.uint8), 2**bits - 1
    for offsets in ([], [1, 777, 70_000, 70_000, 70_001], range(1000, packed.size, 1000)):
        sketch = Sketch(challenge, bits)
        for piece in np.split(packed, offsets):
            sketch.feed(piece)
        assert np.array_equal(sketch.finish_sums() & mask, expected.reshape(-1) & mask)


@pytest.mark.parametrize("ring_bits", [12, 16, 20, 24])
def test_servers_factors_give_the_square_of_a_congruent_integer(ring_bits):
    size, generator = 2**ring_bits, np.random.default_rng(ring_bits)
    edges = [quarter * size // 4 + offset for quarter in range(4) for offset in (-1, 0, 1)]
    for mask in edges + generator.integers(0, size, 20).tolist():
        for value in (word - size // 2 for word in edges + generator.integers(0, size, 20).tolist()):
            wires, total = np.zeros((2, 1, 3), np.uint64), 0
            for is_mask, word in ((False, mask + value), (True, mask)):
                sums = np.array([word % size], np.uint32)
                total += field64.write_square_factors(sums, ring_bits, is_mask, wires[int(is_mask)])
            total = (total + polynomials.compute_inner_product(wires[0], wires[1])) % MODULUS
            offsets = (0,) if abs(value) < size // 4 else (-size, 0, size)
            assert total in [(value + offset) ** 2 for offset in offsets]
            assert total <= (3 * size // 4) ** 2
