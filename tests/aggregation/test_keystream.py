"""The fast paths of the keystream and of the normals, against their plain definitions."""

import itertools

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from fedlap.aggregation.masking.keystream import KeystreamReader, generate_words
from fedlap.codec.normals import transform_to_normals


def test_keystream_reader_returns_the_stream_after_consecutive_reads_and_after_seeks():
    seed = bytes(range(16))
    encryptor = Cipher(algorithms.AES(seed), modes.CTR((2).to_bytes(16))).encryptor()
    stream, reader = np.frombuffer(encryptor.update(bytes(5 * 2**20)), np.uint8), KeystreamReader(seed)
    for start, count in ((0, stream.size // 4), (13, 100), (256, 3), (257, 3), (1001, 2**20)):
        assert np.array_equal(generate_words(seed, start, count, "<u4"), stream.view("<u4")[start:][:count])
    for bounds in ((128, 204, 2**19 + 3, 2**20), (32, 33), (0, 31, 70), (1056, 1060), (5001, 6000, 7000)):
        for start, stop in itertools.pairwise(bounds):
            reader.read_bytes(start, output := np.empty(stop - start, np.uint8))
            assert np.array_equal(output, stream[start:stop])


def test_normals_have_the_precision_of_float64_also_at_the_edges_of_the_series():
    edges = [(base + offset) % 2**64 for base in range(0, 2**64, 2**61) for offset in (-1, 0, 1)]
    edge_words = np.array(list(itertools.product(edges, (0, 2**64 - 1), edges)), np.uint64)
    words = np.concatenate((edge_words, generate_words(bytes(16), 0, 3 * 10**5, "<u8").reshape(-1, 3)))
    transform_to_normals(words.reshape(-1), normals := np.empty(2 * len(words)))
    radii = np.sqrt(-2 * np.log((words[:, 0] + (words[:, 1] + 0.5) * 2.0**-64) * 2.0**-64))
    expected = radii * np.exp(1j * words[:, 2] * (2 * np.pi * 2.0**-64))
    assert radii.max() > 13 and (np.abs(normals.view(complex) - expected) <= 2e-15 * radii).all()
