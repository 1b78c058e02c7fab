"""The tree hash of an update."""

import itertools
import json
import random
from pathlib import Path

import pytest
from blake3 import blake3

from fedlap.aggregation.masking.update_hash import UpdateHasher, hash_update

VECTORS = json.loads((Path(__file__).parents[2] / "docs" / "vectors" / "masked.json").read_text())["hashes"]


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: str(vector["size_bytes"]))
def test_hash_follows_the_specification_however_the_update_is_split(vector):
    size_bytes = vector["size_bytes"]
    payload = bytes(index % 251 for index in range(size_bytes))
    offsets = {856, size_bytes - 6912, size_bytes, *range(0, size_bytes, 131_072)}
    ranges = itertools.pairwise(sorted(offset for offset in offsets if 0 <= offset <= size_bytes))
    leaves = {start: blake3(payload[start:stop]).digest() for start, stop in ranges}
    word_leaves = [leaf for start, leaf in leaves.items() if 856 <= start < size_bytes - 6912]
    expected = tuple(blake3(b"".join(items)).hexdigest() for items in (leaves.values(), word_leaves))
    assert hash_update(payload) == expected == (vector["digest"], vector["commitment"])
    for part_size in (107, 856, 2**17, 200_000):
        hasher = UpdateHasher(size_bytes)
        for start in range(0, size_bytes, part_size):
            hasher.feed(payload[start : start + part_size])
        assert hasher.finish() == expected


def test_digest_covers_every_byte_and_commitment_exactly_the_words():
    payload = bytearray(random.Random(1).randbytes(300_000))
    original = hash_update(payload)
    for offset in (0, 855, 856, 2**17 - 1, 2**17, 293_087, 293_088, 299_999):
        payload[offset] ^= 1
        changed = hash_update(payload)
        payload[offset] ^= 1
        assert changed.digest != original.digest
        assert (changed.commitment != original.commitment) == (856 <= offset < 293_088)


def test_another_size_than_the_declared_one_is_an_error():
    hasher = UpdateHasher(10)
    hasher.feed(bytes(9))
    with pytest.raises(ValueError, match="only 9 of 10"):
        hasher.finish()
    with pytest.raises(ValueError, match="exceeds"):
        hasher.feed(bytes(2))
