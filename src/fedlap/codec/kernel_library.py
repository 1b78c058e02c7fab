"""Runs the kernels without Numba, from the shared library that library_builder.py compiles them into."""

import ctypes
import functools
import math
import weakref
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np

from fedlap.protocol.errors import FedlapError

DIRECTORY = Path(__file__).with_name("bundles")
LIBRARY_FILE_NAME = "kernels.so"


def get_symbol_name(function: Any, argument_types: Iterable[tuple[np.dtype[Any], int]]) -> str:
    """An argument's type is its dtype and its number of dimensions."""
    suffix = "".join(f"_{dtype.kind}{dtype.itemsize}x{ndim}" for dtype, ndim in argument_types)
    return f"{function.__module__.replace('.', '_')}_{function.__name__}{suffix}"


@functools.cache
def _load_library() -> ctypes.CDLL:
    if not (path := DIRECTORY / LIBRARY_FILE_NAME).is_file():
        raise FedlapError(
            f"neither Numba nor {path} is installed: install fedlap with the extra [server], "
            "or on a machine with a C compiler"
        )
    return ctypes.CDLL(str(path))


def _create_array(words: Any, dtype: np.dtype[Any], ndim: int) -> Any:
    """Take ownership of a returned array. `words` has the fields of Numba's array structure."""
    owner, _, _, _, address, *shape = words[: 5 + ndim]
    buffer: Any = (ctypes.c_char * (math.prod(shape) * dtype.itemsize)).from_address(address)
    weakref.finalize(buffer, _load_library().NRT_MemInfo_call_dtor, ctypes.c_void_p(owner)).atexit = False
    return np.frombuffer(buffer, dtype).reshape(shape)


def compile_kernel(function: Callable[..., Any]) -> Callable[..., Any]:
    """Return a function that calls the library's code for `function`, which releases the GIL."""

    @functools.cache
    def find_overload(argument_types: tuple[tuple[np.dtype[Any], int], ...]) -> tuple[Any, Any, int]:
        library, name = _load_library(), get_symbol_name(function, argument_types)
        overload = library[name]
        parameter_types: list[Any] = [ctypes.c_void_p] * 2  # For the result and for an exception.
        for dtype, ndim in argument_types:
            parameter_types += (
                [ctypes.c_size_t] * (5 + 2 * ndim) if ndim else [np.ctypeslib.as_ctypes_type(dtype)]
            )
        overload.argtypes = parameter_types
        type_code, ndim = (ctypes.c_uint8 * 2).in_dll(library, f"{name}_result")
        return overload, np.dtype(chr(type_code)) if type_code else None, ndim

    @functools.wraps(function)
    def call_kernel(*arguments: Any) -> Any:
        arrays, fields = list(map(np.asarray, arguments)), []
        overload, result_dtype, result_ndim = find_overload(tuple((item.dtype, item.ndim) for item in arrays))
        for array in arrays:
            if not array.ndim:
                fields.append(array.item())
            elif array.flags.c_contiguous:
                fields += [0, 0, array.size, array.itemsize, array.ctypes.data, *array.shape, *array.strides]
            else:
                raise ValueError(f"{function.__name__} needs contiguous arrays; got strides {array.strides}")
        result: Any = (ctypes.c_uint64 * (5 + 2 * result_ndim))()
        # A positive status is an exception, which only an allocation raises.
        if overload(result, ctypes.byref(ctypes.c_void_p()), *fields) > 0:
            raise MemoryError(f"{function.__name__} cannot allocate an array")
        if result_ndim:
            return _create_array(result, result_dtype, result_ndim)
        return None if result_dtype is None else np.frombuffer(result, result_dtype, 1).item()

    return call_kernel
