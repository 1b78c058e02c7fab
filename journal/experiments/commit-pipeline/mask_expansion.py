"""CPU nanoseconds to expand one word of a mask and add it to a segment of sums, by cipher call and layout.

python journal/experiments/commit-pipeline/mask_expansion.py
"""

import itertools
import time

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from fedlap.codec.ring import add_words

SEGMENT_SIZE, MASK_COUNT = 2**19, 256
MODES = {"CTR": modes.CTR(bytes(16)), "GCM": modes.GCM(bytes(12))}


def measure_nanoseconds(mode, bits, chunk_size):
    sums, zeros = np.ones(SEGMENT_SIZE, np.uint32), bytes(chunk_size * bits // 8)
    stream = np.ones(len(zeros), np.uint8)
    start_time = time.process_time()
    encryptors = [Cipher(algorithms.AES(index.to_bytes(16)), mode).encryptor() for index in range(MASK_COUNT)]
    for start in range(0, SEGMENT_SIZE, chunk_size):
        for encryptor in encryptors:
            encryptor.update_into(zeros, stream)
            add_words(sums[start : start + chunk_size], stream, bits)
    return 1e9 * (time.process_time() - start_time) / SEGMENT_SIZE / MASK_COUNT


for name, bits, chunk_size in itertools.product(MODES, (32, 24, 20), (2**15, 2**16, 2**17, 2**19)):
    nanoseconds = sorted(measure_nanoseconds(MODES[name], bits, chunk_size) for _ in range(3))
    print(name, f"{bits} bits, chunks of {chunk_size}:", *(f"{item:.2f}" for item in nanoseconds))
