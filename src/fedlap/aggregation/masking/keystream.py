"""Pseudorandom words from a seed: the AES-128-CTR keystream, with the counter starting at 0."""

from typing import Any

import numpy as np
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import DTypeLike, NDArray

from fedlap.codec.kernels import Integers

SEED_SIZE_BYTES = 16
_BLOCK_SIZE_BYTES = 16
# Each call releases the interpreter lock and waits for it again, so calls are large.
_ZEROS = memoryview(bytes(2**21))


def generate_words(seed: bytes, start: int, count: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return the words [start, start + count) of the stream."""
    word_size_bytes = np.dtype(dtype).itemsize
    counter, skipped_bytes = divmod(start * word_size_bytes, _BLOCK_SIZE_BYTES)
    encryptor = Cipher(algorithms.AES(seed), modes.CTR(counter.to_bytes(_BLOCK_SIZE_BYTES))).encryptor()
    stream = np.empty(skipped_bytes + count * word_size_bytes, np.uint8)
    for offset in range(0, stream.size, len(_ZEROS)):
        part = stream.data[offset : offset + len(_ZEROS)]
        encryptor.update_into(_ZEROS[: len(part)], part)
    return stream[skipped_bytes:].view(dtype)


def sample_words(seed: bytes, indices: Integers, dtype: DTypeLike) -> NDArray[Any]:
    """Return the words of the stream at the flat array `indices`, with the fewest encryptions."""
    block_word_count = _BLOCK_SIZE_BYTES // np.dtype(dtype).itemsize
    if (word_count := int(indices.max()) + 1) <= block_word_count * indices.size:
        return generate_words(seed, 0, word_count, dtype).take(indices)
    counters = np.zeros((indices.size, 2), ">u8")
    counters[:, 1] = indices >> block_word_count.bit_length() - 1
    blocks = (
        Cipher(algorithms.AES(seed), modes.ECB()).encryptor().update(counters.view(np.uint8).data.cast("B"))
    )
    positions = np.arange(0, indices.size * block_word_count, block_word_count)
    positions += indices & block_word_count - 1
    return np.frombuffer(blocks, dtype).take(positions)


def generate_normals(seed: bytes, start: int, count: int) -> NDArray[np.float64]:
    """Return the values [start, start + count) of standard Gaussian noise. Both arguments are even.

    The radius takes 128 bits, so that its uniform has float64's relative precision in the tail too.
    """
    words = generate_words(seed, start // 2 * 3, count // 2 * 3, "<u8").reshape(-1, 3)
    radii = np.sqrt(-2 * np.log((words[:, 0] + (words[:, 1] + 0.5) * 2.0**-64) * 2.0**-64))
    angles = words[:, 2] * (2 * np.pi * 2.0**-64)
    return np.stack((radii * np.cos(angles), radii * np.sin(angles)), axis=1).reshape(-1)


def derive_seed(secret: bytes, purpose: bytes) -> bytes:
    return HKDF(hashes.SHA256(), SEED_SIZE_BYTES, salt=None, info=purpose).derive(secret)
