"""Decorators, primitives and array types that all kernels share. Numba is optional: see kernel_library.py.

Numba invalidates a cached kernel when its own file changes, not when a function that it inlines does:
delete this package's __pycache__ after editing such a function. Kernels cast array indices to uint64 in
hot loops, which removes Numba's branch for negative indices. They pass a constant to another kernel as
np.int64, because Numba would compile that kernel again for each literal.
"""

import importlib.util
from collections.abc import Callable
from mmap import mmap
from typing import Any, Protocol, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from fedlap.codec import kernel_library

Bits = NDArray[np.uint16]
Bytes = NDArray[np.uint8]
Floats = NDArray[np.float32]
Integers = NDArray[np.int64]
BytesLike = bytes | bytearray | memoryview
Buffer = BytesLike | mmap | Bytes

_FunctionT = TypeVar("_FunctionT", bound=Callable[..., Any])
_ScalarT = TypeVar("_ScalarT", bound=np.generic)

_HAS_NUMBA = importlib.util.find_spec("numba") is not None


class Sliceable(Protocol):
    """A Buffer, or bytes that are read on demand."""

    def __len__(self) -> int: ...

    def __getitem__(self, extent: slice, /) -> Buffer: ...


def _import_with_numba(module_name: str, name: str) -> Any:
    """Return an attribute of a module of this package that needs Numba, or None without Numba."""
    return getattr(importlib.import_module(f"{__package__}.{module_name}"), name) if _HAS_NUMBA else None


def compile_kernel(function: _FunctionT) -> _FunctionT:
    """Make `function` run as machine code, without the GIL. warm_up.py must call it with each signature."""
    return cast(
        _FunctionT, (_import_with_numba("jit", "compile_kernel") or kernel_library.compile_kernel)(function)
    )


def compile_inline(function: _FunctionT) -> _FunctionT:
    """Make `function` a part of the kernels that call it."""
    return cast(_FunctionT, _import_with_numba("jit", "compile_inline")(function)) if _HAS_NUMBA else function


@compile_inline
def get_address(array: NDArray[Any]) -> Any:
    return np.int64(array.ctypes.data)


def view_read_only(array: NDArray[Any], dtype: type[_ScalarT]) -> NDArray[_ScalarT]:
    """Return `array` flat, contiguous and read-only, so that a kernel has one compiled signature."""
    view = np.ascontiguousarray(array, dtype).reshape(-1)
    view.flags.writeable = False
    return view


def view_bytes(buffer: Buffer) -> Bytes:
    return view_read_only(np.frombuffer(buffer, np.uint8), np.uint8)


load_uint8 = _import_with_numba("jit", "load_uint8")
load_uint16 = _import_with_numba("jit", "load_uint16")
load_uint32 = _import_with_numba("jit", "load_uint32")
store_int64 = _import_with_numba("jit", "store_int64")
call_stream_function = _import_with_numba("jit", "call_stream_function")
count_leading_zeros = _import_with_numba("jit", "count_leading_zeros")
count_trailing_zeros = _import_with_numba("jit", "count_trailing_zeros")
add_packed_lanes = _import_with_numba("ring_simd", "add_packed_lanes")
add_signed_rows = _import_with_numba("ring_simd", "add_signed_rows")
