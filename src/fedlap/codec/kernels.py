"""Numba options, memory primitives and array types that all kernels share."""

from collections.abc import Callable
from mmap import mmap
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numba.core import types
from numba.extending import intrinsic
from numpy.typing import NDArray

Bits = NDArray[np.uint16]
Bytes = NDArray[np.uint8]
Floats = NDArray[np.float32]
Integers = NDArray[np.int64]
Buffer = bytes | bytearray | memoryview | mmap | Bytes

_FunctionT = TypeVar("_FunctionT", bound=Callable[..., Any])
_ScalarT = TypeVar("_ScalarT", bound=np.generic)


def compile_kernel(function: _FunctionT) -> _FunctionT:
    """Compile `function` on first use, cache it on disk, and release the GIL while it runs."""
    return cast(_FunctionT, numba.njit(cache=True, nogil=True, error_model="numpy")(function))


def compile_inline(function: _FunctionT) -> _FunctionT:
    """Compile `function` into its callers, so that constant arguments specialise its loops."""
    return cast(_FunctionT, numba.njit(forceinline=True, error_model="numpy")(function))


def view_read_only(array: NDArray[Any], dtype: type[_ScalarT]) -> NDArray[_ScalarT]:
    """Return `array` flat, contiguous and read-only, so that a kernel has one compiled signature."""
    view = np.ascontiguousarray(array, dtype).reshape(-1)
    view.flags.writeable = False
    return view


def view_bytes(buffer: Buffer) -> Bytes:
    return view_read_only(np.frombuffer(buffer, np.uint8), np.uint8)


def _define_load(value_type: Any) -> Callable[[Any], Any]:
    """Return a kernel function that reads one `value_type` at an unaligned address, with no bounds check."""

    def type_load(_typing_context: Any, address: Any) -> Any:
        def generate_load(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            pointer = builder.inttoptr(arguments[0], context.get_value_type(value_type).as_pointer())
            return builder.load(pointer, align=1)

        return value_type(types.int64), generate_load

    return cast(Callable[[Any], Any], intrinsic(type_load))


load_uint16 = _define_load(types.uint16)
load_uint32 = _define_load(types.uint32)
load_uint8 = _define_load(types.uint8)
