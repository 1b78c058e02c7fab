"""Seconds in which a new leader of the key holders sums the masks of 2,000 updates of 3.1M words."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fedlap.key_holder.mask_sums import SEGMENT_SIZE, Mask, add_masks

masks = [Mask(os.urandom(16), 6 * SEGMENT_SIZE, "") for _ in range(2000)]
segments = [np.ones(SEGMENT_SIZE, np.uint32) for _ in range(6)]
add_masks(segments[0], 0, masks[:1])
for thread_count in (2, len(os.sched_getaffinity(0))) * 3:
    start_time = time.monotonic()
    with ThreadPoolExecutor(thread_count) as executor:
        for start in range(0, len(masks), 64):
            batches = [masks[start : start + 64]] * 6
            list(executor.map(add_masks, segments, range(0, 6 * SEGMENT_SIZE, SEGMENT_SIZE), batches))
    print(f"{thread_count} threads: {time.monotonic() - start_time:.2f} s")
