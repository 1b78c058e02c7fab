"""CPU time per 50 MB update of each way to spool and fold it. Run it with a directory on the spool's disk."""

import mmap
import os
import sys
import time

import numpy as np

from fedlap.codec.ring import add_words

PIECE_BYTES = 2**19
SIZE_BYTES = 95 * PIECE_BYTES
FILE_COUNT = 40
buffer = mmap.mmap(-1, PIECE_BYTES)
buffer.write(os.urandom(PIECE_BYTES))
sums = np.ones(SIZE_BYTES // 2, np.uint16)


def measure_step(name, run_step, descriptors):
    start_times = np.array([time.process_time(), time.monotonic()])
    run_step(descriptors)
    cpu_ms, wall_ms = 1e3 * ([time.process_time(), time.monotonic()] - start_times) / FILE_COUNT
    print(f"{name:20} CPU {cpu_ms:6.1f} ms, wall {wall_ms:6.1f} ms")


def open_files(flags=0):
    descriptors = [os.open(sys.argv[1], os.O_TMPFILE | os.O_RDWR | flags) for _ in range(FILE_COUNT)]
    for descriptor in descriptors:
        os.posix_fallocate(descriptor, 0, SIZE_BYTES)
    return descriptors


def write_files(descriptors):
    for offset in range(0, SIZE_BYTES, PIECE_BYTES):
        for descriptor in descriptors:
            os.pwrite(descriptor, buffer, offset)


def close_files(descriptors):
    for descriptor in descriptors:
        os.close(descriptor)


def fold_with_mmap(descriptors):
    for start in range(0, sums.size, 2**21):
        for descriptor in descriptors:
            with mmap.mmap(descriptor, SIZE_BYTES, access=mmap.ACCESS_READ) as payload:
                add_words(sums[start : start + 2**21], np.frombuffer(payload, "u1", offset=2 * start), 16)


def fold_with_pread(descriptors):
    for start in range(0, sums.size, 2**18):
        for descriptor in descriptors:
            os.preadv(descriptor, [buffer], 2 * start)
            add_words(sums[start : start + 2**18], buffer, 16)


def fold_from_buffer(descriptors):
    for _ in descriptors:
        for start in range(0, sums.size, 2**18):
            add_words(sums[start : start + 2**18], buffer, 16)


add_words(sums[:1024], buffer, 16)
for _ in range(2):
    files = open_files()
    measure_step("new files", write_files, files)
    measure_step("reused files", write_files, files)
    for step in (fold_with_mmap, fold_with_pread, fold_from_buffer, close_files):
        measure_step(step.__name__, step, files)
    time.sleep(4)
measure_step("O_DIRECT", write_files, open_files(os.O_DIRECT))
