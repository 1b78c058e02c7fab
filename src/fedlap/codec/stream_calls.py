"""Repeats a C function that reads or writes part of a buffer, such as SSL_read, without the interpreter."""

import numpy as np

from fedlap.codec.kernels import Bytes, Integers, call_stream_function, compile_kernel, get_address


@compile_kernel
def repeat_stream_call(
    function_address: int, stream_address: int, buffer: Bytes, min_size_bytes: int, max_call_count: int
) -> Integers:
    """Call `int function(void *stream, void *data, int size)` with the unprocessed part of `buffer`.

    Stop at `min_size_bytes`, at `max_call_count` or at a result that is not positive. Return the bytes that
    were processed, the number of successful calls, and the last result.
    """
    size_bytes, call_count, result = 0, 0, 1
    while size_bytes < min(min_size_bytes, buffer.size) and call_count < max_call_count:
        result = call_stream_function(
            function_address, stream_address, get_address(buffer) + size_bytes, buffer.size - size_bytes
        )
        if result <= 0:
            break
        size_bytes += result
        call_count += 1
    return np.array((size_bytes, call_count, result), np.int64)
