"""Numba options, memory primitives and array types that all kernels share.

Numba invalidates a cached kernel when its own file changes, not when a function that it inlines does:
delete this package's __pycache__ after editing such a function. Kernels cast array indices to uint64 in
hot loops, which removes Numba's branch for negative indices. They pass a constant to another kernel as
np.int64, because Numba would compile that kernel again for each literal.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from mmap import mmap
from typing import Any, Protocol, TypeVar, cast

import numba
import numpy as np
from numba.core import types
from numba.core.caching import FunctionCache, NullCache
from numba.core.compiler import CompileResult
from numba.core.runtime.nrt import rtsys
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedlap.codec import precompiled

Bits = NDArray[np.uint16]
Bytes = NDArray[np.uint8]
Floats = NDArray[np.float32]
Integers = NDArray[np.int64]
Buffer = bytes | bytearray | memoryview | mmap | Bytes

_FunctionT = TypeVar("_FunctionT", bound=Callable[..., Any])
_ScalarT = TypeVar("_ScalarT", bound=np.generic)

KERNELS: list[Any] = []
"""Every kernel of the imported modules."""

logger = logging.getLogger(__name__)


class Sliceable(Protocol):
    """A Buffer, or bytes that are read on demand."""

    def __len__(self) -> int: ...

    def __getitem__(self, extent: slice, /) -> Buffer: ...


class _KernelCache(NullCache):
    """The package's bundles, then Numba's cache. A damaged file is a miss, and a failed write no error."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function = function
        self._cache: Any = NullCache()
        with suppress(RuntimeError):  # No cache directory is writable.
            self._cache = FunctionCache(function)

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        # Numba's method first imports its whole compiler. Machine code needs only the runtime.
        rtsys.initialize(target_context)
        try:
            if stored_result := precompiled.read_kernel(self._function, signature):
                return CompileResult._rebuild(target_context, *stored_result)
        except Exception as error:  # Unpickling damaged bytes can raise any type.
            logger.warning("the kernels in %s are unreadable: %r", precompiled.DIRECTORY, error)
        try:
            return self._cache._load_overload(signature, target_context) if self._cache.cache_path else None
        except Exception as error:
            logger.warning("the kernel cache in %s is unreadable: %r", self._cache.cache_path, error)
        with suppress(OSError):
            self._cache.flush()
        return None

    def save_overload(self, signature: Any, result: Any) -> None:
        try:
            self._cache.save_overload(signature, result)
        except Exception as error:  # A save first reads the index, which a full disk keeps damaged.
            logger.warning("the kernel cache in %s is not writable: %r", self._cache.cache_path, error)


def compile_kernel(function: _FunctionT) -> _FunctionT:
    """Load or compile `function` on first use, cache it on disk, and release the GIL while it runs."""
    kernel: Any = numba.njit(nogil=True, error_model="numpy")(function)
    kernel._cache = _KernelCache(function)
    KERNELS.append(kernel)
    return cast(_FunctionT, kernel)


def compile_inline(function: _FunctionT) -> _FunctionT:
    """Compile `function` into its callers, so that constant arguments specialise its loops."""
    return cast(_FunctionT, numba.njit(forceinline=True, error_model="numpy")(function))


def define_intrinsic(type_call: Callable[..., Any]) -> Callable[..., Any]:
    """Make `type_call`, which returns a signature and an LLVM code generator, callable from kernels."""
    return cast(Callable[..., Any], intrinsic(prefer_literal=True)(type_call))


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


def _define_load(value_type: Any) -> Callable[[Any, Any], Any]:
    """Return a kernel function that reads one unaligned `value_type`, with no bounds check.

    It takes an address and an offset in bytes. A loop vectorises only if the address is invariant in it.
    """

    def type_load(_typing_context: Any, address: Any, offset: Any) -> Any:
        def generate_load(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            base = builder.inttoptr(arguments[0], context.get_value_type(types.uint8).as_pointer())
            pointer = builder.gep(base, [arguments[1]], inbounds=True)
            pointer_type = context.get_value_type(value_type).as_pointer()
            return builder.load(builder.bitcast(pointer, pointer_type), align=1)

        return value_type(types.int64, types.int64), generate_load

    return define_intrinsic(type_load)


load_uint8 = _define_load(types.uint8)
load_uint16 = _define_load(types.uint16)
load_uint32 = _define_load(types.uint32)


@define_intrinsic
def store_int64(_typing_context: Any, address: Any, offset: Any, value: Any) -> Any:
    """Write one unaligned int64 at an address plus an offset in bytes, with no bounds check."""

    def generate_store(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(builder.add(*arguments[:2]), arguments[2].type.as_pointer())
        builder.store(arguments[2], pointer, align=1)

    return types.void(types.int64, types.int64, types.int64), generate_store
