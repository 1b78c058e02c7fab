"""Compilation of the kernels with Numba, and their memory primitives."""

import logging
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

import numba
from llvmlite import ir
from numba.core import types
from numba.core.caching import FunctionCache, NullCache
from numba.core.compiler import CompileResult
from numba.core.runtime.nrt import rtsys
from numba.cpython.unsafe import numbers
from numba.extending import intrinsic

from fedlap.codec import precompiled

logger = logging.getLogger(__name__)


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


def compile_kernel(function: Callable[..., Any]) -> Any:
    """Load or compile `function` on first use, cache it on disk, and release the GIL while it runs."""
    kernel: Any = numba.njit(nogil=True, error_model="numpy")(function)
    kernel._cache = _KernelCache(function)
    precompiled.KERNELS.append(kernel)
    return kernel


def compile_inline(function: Callable[..., Any]) -> Any:
    """Compile `function` into its callers, so that constant arguments specialise its loops."""
    return numba.njit(forceinline=True, error_model="numpy")(function)


def define_intrinsic(type_call: Callable[..., Any]) -> Callable[..., Any]:
    """Make `type_call`, which returns a signature and an LLVM code generator, callable from kernels."""
    return cast(Callable[..., Any], intrinsic(prefer_literal=True)(type_call))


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
count_leading_zeros, count_trailing_zeros = numbers.leading_zeros, numbers.trailing_zeros


@define_intrinsic
def store_int64(_typing_context: Any, address: Any, offset: Any, value: Any) -> Any:
    """Write one unaligned int64 at an address plus an offset in bytes, with no bounds check."""

    def generate_store(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(builder.add(*arguments[:2]), arguments[2].type.as_pointer())
        builder.store(arguments[2], pointer, align=1)

    return types.void(types.int64, types.int64, types.int64), generate_store


@define_intrinsic
def call_stream_function(_typing_context: Any, function: Any, stream: Any, data: Any, size: Any) -> Any:
    """Call `int function(void *stream, void *data, int size)`. The first three arguments are addresses."""

    def generate_call(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        integer, pointer = ir.IntType(32), ir.IntType(8).as_pointer()
        function_type = ir.FunctionType(integer, (pointer, pointer, integer))
        addresses = [builder.inttoptr(argument, pointer) for argument in arguments[1:3]]
        callee = builder.inttoptr(arguments[0], function_type.as_pointer())
        result = builder.call(callee, (*addresses, builder.trunc(arguments[3], integer)))
        return builder.sext(result, arguments[0].type)

    return types.int64(*[types.int64] * 4), generate_call
