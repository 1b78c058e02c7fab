"""Records the pauses of the whole process, without the interpreter."""

import numpy as np

from fedlap.codec.kernels import Integers, call_stream_function, compile_kernel, get_address


@compile_kernel
def record_pauses(
    clock_address: int,
    clock_id: int,
    sleep_address: int,
    interval_nanoseconds: int,
    min_pause_nanoseconds: int,
    stop_flag: Integers,
    wake_time: Integers,
    pauses: Integers,
) -> None:
    """Sleep for `interval_nanoseconds`, which is below one second, until `stop_flag[0]` is nonzero.

    The addresses are those of clock_gettime and nanosleep, on a 64-bit system. The rows of `pauses` are a
    ring buffer. Each sleep of over `min_pause_nanoseconds` writes its start and end to the next row.
    After that, `wake_time[0]` receives the end of each sleep.
    """
    now, interval = np.zeros(2, np.int64), np.array((0, interval_nanoseconds), np.int64)
    previous_time, pause_count = -1, 0
    while stop_flag[0] == 0:
        call_stream_function(clock_address, clock_id, get_address(now), np.int64(0))
        current_time = now[0] * 10**9 + now[1]
        if 0 <= previous_time < current_time - min_pause_nanoseconds:
            row = pause_count % pauses.shape[0]
            pauses[row, 0], pauses[row, 1] = previous_time, current_time
            pause_count += 1
        previous_time = wake_time[0] = current_time
        call_stream_function(sleep_address, get_address(interval), np.int64(0), np.int64(0))
        interval[1] = interval_nanoseconds  # A use of the array, which Numba would otherwise free at once.
