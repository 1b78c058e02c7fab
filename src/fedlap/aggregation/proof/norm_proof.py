"""Proves that the difference of two servers' sums has a limited L2 norm, and reveals nothing else.

With q = 2**ring_bits, the aggregator has a sum of the masked words, and the key holders have the same sum of
the mask. Let a be the signed residue of the first, c that of (q/4 - the second), and m = c - q/4. Then

    t = a + m + q * [a < 0] * [c < 0]

is congruent to that sum of the update, and equals it if its magnitude is below q/4. And

    t**2 = a**2 + m**2 + <(2a, 2q * a * [a < 0], [a < 0]), (m, [c < 0], (2q * m + q**2) * [c < 0])>

so the squared norm is an inner product of one vector of each server. The client proves that it, plus a
non-negative slack, equals the limit: once for the sketch, and once for the statistics. As |t| <= 3q/4, no sum
wraps in the field. The proof system is that of draft-irtf-cfrg-vdaf, without joint randomness.

Privacy has three conditions. A query point is never a root of unity. All queries about one proof have the
same seed. The key holders never get the proof, and the aggregator never gets their verifier share.
"""

import hmac
from typing import NamedTuple

import numpy as np

from fedlap.aggregation.masking.keystream import SEED_SIZE_BYTES, KeystreamReader
from fedlap.aggregation.proof.limits import NormLimits
from fedlap.aggregation.proof.polynomials import (
    compute_gadget_polynomial,
    compute_inner_product,
    evaluate_gadget_polynomial,
    evaluate_wires,
)
from fedlap.codec.field64 import MODULUS, Elements, subtract_elements, write_square_factors
from fedlap.codec.ring import Words

# The product gadget: row 0 has the wire seeds, rows 1 to 254 the sketch, and row 255 the statistics.
_ROW_COUNT = 256
_COLUMN_COUNT = 3 * 131
# The bit gadget: row 0 has the wire seed, and the next rows have the bits of the two slacks.
_BIT_ROW_COUNT = 128
_SLACK_BITS = 48
_BIT_COUNT = 2 * _SLACK_BITS
_WIRE_SEED_COUNT = 1 + _COLUMN_COUNT
# A proof's elements are the polynomials of the two gadgets, and the bits.
_BIT_POLYNOMIAL_START = 2 * _ROW_COUNT - 1
_BITS_START = _BIT_POLYNOMIAL_START + 2 * _BIT_ROW_COUNT - 1
_PROOF_ELEMENT_COUNT = _BITS_START + _BIT_COUNT
_BIT_WEIGHTS = np.uint64(1) << np.arange(_SLACK_BITS, dtype=np.uint64)
PROOF_SIZE_BYTES = SEED_SIZE_BYTES + 8 * _PROOF_ELEMENT_COUNT
VERIFIER_SHARE_SIZE_BYTES = 8 * (_COLUMN_COUNT + 4)


class NormLimitError(ValueError):
    """The sums exceed their limits, so they have no proof."""


class CheckedSums(NamedTuple):
    """What one server has of an update: sums of its masked words, or the same sums of its mask."""

    sketch: Words
    statistics: Words


class _Wires(NamedTuple):
    products: Elements
    bit_seed: int
    square_sums: tuple[int, ...]


def _read_elements(keystream: KeystreamReader, count: int) -> Elements:
    elements = np.empty(0, np.uint64)
    while elements.size < count:
        words = keystream.fill_array(np.empty(count - elements.size, np.uint64))
        elements = np.concatenate((elements, words[words < MODULUS]))
    return elements


def _create_key_holder_stream(mask_seed: bytes, prefix: bytes) -> KeystreamReader:
    return KeystreamReader(hmac.digest(mask_seed, b"fedlap proof 1" + prefix, "sha256")[:SEED_SIZE_BYTES])


def _create_wires(limits: NormLimits, sums: CheckedSums, keystream: KeystreamReader, is_mask: bool) -> _Wires:
    seeds, shift = _read_elements(keystream, _WIRE_SEED_COUNT), limits.dropped_bits
    products = np.zeros((_ROW_COUNT, _COLUMN_COUNT), np.uint64)
    products[0] = seeds[1:]
    square_sums = tuple(
        write_square_factors(words.astype(np.uint32) >> shift, limits.ring_bits - shift, is_mask, rows)
        for words, rows in zip(sums, (products[1:-1], products[-1:]), strict=True)
    )
    return _Wires(products, int(seeds[0]), square_sums)


def _create_bit_wire(seed: int, bits: Elements) -> Elements:
    wire = np.zeros((_BIT_ROW_COUNT, 1), np.uint64)
    wire[0], wire[1 : 1 + _BIT_COUNT, 0] = seed % MODULUS, bits
    return wire


def _sum_calls(product_polynomial: Elements) -> tuple[int, int]:
    """Return the inner products of the sketch and of the statistics."""
    return sum(product_polynomial[2:-1:2].tolist()), int(product_polynomial[-1])


def _encode_slack(slack: int) -> Elements:
    if slack >> _SLACK_BITS:
        raise NormLimitError("the squared norm of the sketch or of the statistics exceeds its limit")
    return (np.uint64(slack) & _BIT_WEIGHTS > 0).astype(np.uint64)


def create_proof(
    limits: NormLimits,
    prefix: bytes,
    word_sums: CheckedSums,
    mask_sums: CheckedSums,
    mask_seed: bytes,
    proof_seed: bytes,
) -> bytes:
    """Return the aggregator's share of the proof. `proof_seed` is random, and secret from the key holders."""
    key_holder_stream = _create_key_holder_stream(mask_seed, prefix)
    left = _create_wires(limits, word_sums, KeystreamReader(proof_seed), is_mask=False)
    right = _create_wires(limits, mask_sums, key_holder_stream, is_mask=True)
    product_polynomial = compute_gadget_polynomial(left.products, right.products)
    terms = (left.square_sums, right.square_sums, _sum_calls(product_polynomial))
    slacks = (limit - sum(parts) for limit, *parts in zip(limits.circuit_limits, *terms, strict=True))
    bits = np.concatenate([_encode_slack(slack % MODULUS) for slack in slacks])
    bit_wire = _create_bit_wire(left.bit_seed + right.bit_seed, bits)
    decremented = subtract_elements(bit_wire.reshape(-1), np.ones(_BIT_ROW_COUNT, np.uint64))
    bit_polynomial = compute_gadget_polynomial(bit_wire, decremented.reshape(-1, 1))
    elements = np.concatenate((product_polynomial, bit_polynomial, bits))
    key_holder_share = _read_elements(key_holder_stream, _PROOF_ELEMENT_COUNT)
    return proof_seed + subtract_elements(elements, key_holder_share).tobytes()


def _parse_elements(data: bytes, count: int) -> Elements | None:
    if len(data) != 8 * count:
        return None
    elements = np.frombuffer(data, "<u8").copy()
    return elements if (elements < MODULUS).all() else None


def _read_query_point(keystream: KeystreamReader) -> int:
    """At a root of unity the wire seeds have no effect, so the wires' values would reveal the update."""
    while pow(point := int(_read_elements(keystream, 1)[0]), _ROW_COUNT, MODULUS) == 1:
        pass
    return point


def _query_proof_share(
    wires: _Wires, share: Elements, constants: tuple[int, ...], query_seed: bytes
) -> bytes:
    """Return a verifier share: the product wires at the first point, and then shares of four values.

    Those are the product polynomial at the first point, the bit wire and the bit polynomial at the second,
    and a random combination of the circuit's outputs, which are all zero in a valid proof.
    """
    keystream = KeystreamReader(query_seed)
    product_point, bit_point = _read_query_point(keystream), _read_query_point(keystream)
    product_polynomial, bit_polynomial = (
        share[:_BIT_POLYNOMIAL_START],
        share[_BIT_POLYNOMIAL_START:_BITS_START],
    )
    bits = share[_BITS_START:]
    slacks = [compute_inner_product(part, _BIT_WEIGHTS) for part in bits.reshape(-1, _SLACK_BITS)]
    terms = zip(wires.square_sums, _sum_calls(product_polynomial), slacks, constants, strict=True)
    norm_outputs = np.array([sum(parts) % MODULUS for parts in terms], np.uint64)
    outputs = np.concatenate((norm_outputs, bit_polynomial[2::2][:_BIT_COUNT]))
    values = (
        evaluate_gadget_polynomial(product_polynomial, product_point),
        int(evaluate_wires(_create_bit_wire(wires.bit_seed, bits), bit_point)[0]),
        evaluate_gadget_polynomial(bit_polynomial, bit_point),
        compute_inner_product(_read_elements(keystream, outputs.size), outputs),
    )
    return evaluate_wires(wires.products, product_point).tobytes() + np.array(values, np.uint64).tobytes()


def compute_aggregator_share(
    limits: NormLimits, word_sums: CheckedSums, proof: bytes, query_seed: bytes
) -> bytes | None:
    """Return the aggregator's verifier share, or None if `proof` is malformed.

    A client that can predict `query_seed` can forge a proof.
    """
    if (share := _parse_elements(proof[SEED_SIZE_BYTES:], _PROOF_ELEMENT_COUNT)) is None:
        return None
    wires = _create_wires(limits, word_sums, KeystreamReader(proof[:SEED_SIZE_BYTES]), is_mask=False)
    return _query_proof_share(wires, share, (0, 0), query_seed)


def compute_key_holder_share(
    limits: NormLimits, prefix: bytes, mask_sums: CheckedSums, mask_seed: bytes, query_seed: bytes
) -> bytes:
    """Return the key holders' verifier share. It needs nothing of the upload but its prefix."""
    keystream = _create_key_holder_stream(mask_seed, prefix)
    wires = _create_wires(limits, mask_sums, keystream, is_mask=True)
    constants = tuple(-limit for limit in limits.circuit_limits)
    return _query_proof_share(wires, _read_elements(keystream, _PROOF_ELEMENT_COUNT), constants, query_seed)


def is_proof_valid(aggregator_share: bytes, key_holder_share: bytes) -> bool:
    """The aggregator must learn only this result, and not which of the three conditions failed."""
    if (left := _parse_elements(aggregator_share, _COLUMN_COUNT + 4)) is None:
        return False
    right = np.frombuffer(key_holder_share, "<u8").copy()
    pairs = zip(left[_COLUMN_COUNT:].tolist(), right[_COLUMN_COUNT:].tolist(), strict=True)
    product, bit, bit_product, output = map(sum, pairs)
    expected_product = compute_inner_product(left[:_COLUMN_COUNT], right[:_COLUMN_COUNT])
    residues = (product - expected_product, bit_product - bit * (bit - 1), output)
    return sum(residue % MODULUS for residue in residues) == 0
