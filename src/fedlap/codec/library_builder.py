"""Links the compiled kernels into a shared library that needs only libc. See journal/small-client.md."""

import os
import shlex
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import llvmlite.binding as llvm
import numpy as np
from numba.core import types
from numba.np.numpy_support import as_dtype

from fedlap.codec.kernel_library import LIBRARY_FILE_NAME, get_symbol_name

COMPILER_COMMAND = shlex.split(os.environ.get("CC") or "cc")
# The part of Numba's runtime that allocates arrays. The kernels' own code counts the references.
_RUNTIME_SOURCE = """
#include <stdint.h>
#include <stdlib.h>

typedef struct { size_t reference_count; void *destructor, *destructor_info, *data; size_t size; } MemInfo;

MemInfo *NRT_MemInfo_alloc_aligned(size_t size, unsigned alignment) {
    MemInfo *info = malloc(sizeof(MemInfo) + alignment + size);
    if (info) {
        char *data = (char *)(info + 1);
        *info = (MemInfo){1, NULL, NULL, data + -(uintptr_t)data % alignment, size};
    }
    return info;
}

void NRT_MemInfo_call_dtor(MemInfo *info) { free(info); }
"""


def _convert_type(numba_type: Any) -> tuple[np.dtype[Any], int]:
    is_array = isinstance(numba_type, types.Array)
    return (as_dtype(numba_type.dtype), numba_type.ndim) if is_array else (as_dtype(numba_type), 0)


def _create_object_code(result: Any, symbol_name: str, machine: Any) -> bytes:
    """Keep only the kernel and what it calls, without the wrappers that use Python's C interface."""
    module = llvm.parse_assembly(result.library.get_llvm_str())
    for value in (*module.functions, *module.global_variables):
        if value.name == result.fndesc.mangled_name:
            value.name = symbol_name
        elif not value.is_declaration:
            value.linkage = "internal"
    passes = llvm.create_new_module_pass_manager()
    passes.add_global_dead_code_eliminate_pass()
    passes.run(module, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    return bytes(machine.emit_object(module))


def write_library(kernels: list[Any], directory: Path) -> None:
    """Store what this process has compiled for `kernels`. Code from a cache has lost its LLVM IR."""
    results = [(kernel.py_func, result) for kernel in kernels for result in kernel.overloads.values()]
    _, cpu_name, features = results[0][1].library.codegen.magic_tuple()
    machine = llvm.Target.from_default_triple().create_target_machine(
        cpu_name, features, opt=3, reloc="pic", codemodel="small"
    )
    with tempfile.TemporaryDirectory() as build_directory:
        source = _RUNTIME_SOURCE
        for function, result in results:
            argument_types, result_type = result.signature.args, result.signature.return_type
            if isinstance(result_type, types.BaseTuple):  # Only another kernel calls it.
                continue
            name = get_symbol_name(function, map(_convert_type, argument_types))
            if not (path := Path(build_directory, f"{name}.o")).exists():  # Read-only arrays share the code.
                path.write_bytes(_create_object_code(result, name, machine))
                dtype, ndim = (None, 0) if result_type == types.none else _convert_type(result_type)
                type_code = 0 if dtype is None else ord(dtype.char)
                source += f"const uint8_t {name}_result[] = {{{type_code}, {ndim}}};\n"
        Path(build_directory, "runtime.c").write_text(source)
        options = ["-shared", "-fPIC", "-O2", "-o", str(directory / LIBRARY_FILE_NAME)]
        subprocess.run(
            [*COMPILER_COMMAND, *options, *sorted(Path(build_directory).iterdir()), "-lm"], check=True
        )
