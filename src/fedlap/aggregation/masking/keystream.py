"""Pseudorandom words from a seed: the AES-128-CTR keystream, with the counter starting at 0."""

from typing import Any

import numpy as np
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext, algorithms, modes
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import DTypeLike, NDArray

from fedlap.codec.kernels import Bytes, Integers
from fedlap.codec.normals import WORDS_PER_PAIR, transform_to_normals

SEED_SIZE_BYTES = 16
_BLOCK_SIZE_BYTES = 16
# Each call releases the interpreter lock and waits for it again, so calls are large.
_ZEROS = memoryview(bytes(2**21))
_MAX_SKIPPED_BYTES = 1024


def _create_encryptor(seed: bytes, counter: int) -> CipherContext:
    return Cipher(algorithms.AES(seed), modes.CTR(counter.to_bytes(_BLOCK_SIZE_BYTES))).encryptor()


def generate_words(seed: bytes, start: int, count: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return the words [start, start + count) of the stream."""
    word_size_bytes = np.dtype(dtype).itemsize
    counter, skipped_bytes = divmod(start * word_size_bytes, _BLOCK_SIZE_BYTES)
    encryptor = _create_encryptor(seed, counter)
    stream = np.empty(skipped_bytes + count * word_size_bytes, np.uint8)
    for offset in range(0, stream.size, len(_ZEROS)):
        part = stream.data[offset : offset + len(_ZEROS)]
        encryptor.update_into(_ZEROS[: len(part)], part)
    return stream[skipped_bytes:].view(dtype)


class KeystreamReader:
    """Reads any part of the stream, and twice as fast if the reads are consecutive from near its start.

    With a nonce of zeros, GCM encrypts with the same counters from 2 on. OpenSSL has vector AES code for GCM
    and none for CTR, but GCM cannot seek. Its tag is never computed.
    """

    def __init__(self, seed: bytes) -> None:
        self._seed = seed
        self._offset = -1
        self._encryptor: CipherContext

    def read_bytes(self, offset: int, output: Bytes) -> None:
        """Fill `output`, of at most 2 MiB, with the bytes from `offset` on."""
        if offset != self._offset:
            if 0 <= (skipped_bytes := offset - 2 * _BLOCK_SIZE_BYTES) <= _MAX_SKIPPED_BYTES:
                self._encryptor = Cipher(algorithms.AES(self._seed), modes.GCM(bytes(12))).encryptor()
            else:
                counter, skipped_bytes = divmod(offset, _BLOCK_SIZE_BYTES)
                self._encryptor = _create_encryptor(self._seed, counter)
            self._encryptor.update(_ZEROS[:skipped_bytes])
        self._encryptor.update_into(_ZEROS[: output.size], output.data)
        self._offset = offset + output.size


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
    first_word, word_count = start // 2 * WORDS_PER_PAIR, count // 2 * WORDS_PER_PAIR
    normals = np.empty(count)
    transform_to_normals(generate_words(seed, first_word, word_count, "<u8"), normals)
    return normals


def derive_seed(secret: bytes, purpose: bytes) -> bytes:
    return HKDF(hashes.SHA256(), SEED_SIZE_BYTES, salt=None, info=purpose).derive(secret)


class Keystream:
    """Reads the stream from counter 2 in order."""

    def __init__(self, seed: bytes) -> None:
        self._encryptor = Cipher(algorithms.AES(seed), modes.GCM(bytes(12))).encryptor()

    def fill_array(self, output: NDArray[Any]) -> NDArray[Any]:
        """Overwrite the flat array `output`, of at most 2 MiB, and return it."""
        self._encryptor.update_into(_ZEROS[: output.nbytes], output.data.cast("B"))
        return output
