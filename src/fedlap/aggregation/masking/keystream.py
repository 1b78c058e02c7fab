"""Pseudorandom words from a seed: the AES-128-CTR keystream, with the counter starting at 2."""

from typing import Any

import numpy as np
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext, algorithms, modes
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import DTypeLike, NDArray

from fedlap.codec.kernels import Bytes
from fedlap.codec.normals import WORDS_PER_PAIR, transform_to_normals

SEED_SIZE_BYTES = 16
_BLOCK_SIZE_BYTES = 16
# Each call releases the interpreter lock and waits for it again, so calls are large.
_ZEROS = memoryview(bytes(2**21))
_FIRST_COUNTER = 2
_MAX_SKIPPED_BYTES = 1024
_IS_GCM_FASTER = "AVX512_ICL" in np.show_config("dicts")["SIMD Extensions"].get("found", ())


class KeystreamReader:
    """Reads any part of the stream, and fastest if the reads are consecutive from near its start.

    With a nonce of zeros, GCM encrypts with the same counters. With AVX-512, OpenSSL's GCM is twice as fast
    as its CTR, and without it half as fast. GCM cannot seek. Its tag is never computed.
    """

    def __init__(self, seed: bytes) -> None:
        self._seed = seed
        self._offset = 0
        self._encryptor: CipherContext | None = None

    def fill_array(self, output: NDArray[Any]) -> NDArray[Any]:
        """Overwrite the flat array `output` with the next bytes, and return it."""
        if self._encryptor is None:
            mode: Any = modes.GCM(bytes(12))
            if (skipped_bytes := self._offset) > _MAX_SKIPPED_BYTES or not _IS_GCM_FASTER:
                block_index, skipped_bytes = divmod(self._offset, _BLOCK_SIZE_BYTES)
                mode = modes.CTR((_FIRST_COUNTER + block_index).to_bytes(_BLOCK_SIZE_BYTES))
            self._encryptor = Cipher(algorithms.AES(self._seed), mode).encryptor()
            if skipped_bytes:
                self._encryptor.update(_ZEROS[:skipped_bytes])
        data = output.view(np.uint8).data
        for start in range(0, len(data), len(_ZEROS)):
            part = data[start : start + len(_ZEROS)]
            self._encryptor.update_into(_ZEROS[: len(part)], part)
        self._offset += len(data)
        return output

    def read_bytes(self, offset: int, output: Bytes) -> None:
        """Fill `output` with the bytes from `offset` on."""
        if offset != self._offset:
            self._offset, self._encryptor = offset, None
        self.fill_array(output)

    def read_words(self, start: int, count: int, dtype: DTypeLike) -> NDArray[Any]:
        """Return the words [start, start + count) of the stream."""
        words = np.empty(count, dtype)
        self.read_bytes(start * words.itemsize, words.view(np.uint8))
        return words


def generate_words(seed: bytes, start: int, count: int, dtype: DTypeLike) -> NDArray[Any]:
    return KeystreamReader(seed).read_words(start, count, dtype)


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
