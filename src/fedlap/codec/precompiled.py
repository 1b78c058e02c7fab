"""The kernels' machine code, which the package's build stores in it. See journal/precompiled-kernels.md.

A bundle holds every kernel for one processor type. It is valid for exactly the sources, Python and Numba
that built it, and on any processor that has all of its instruction set extensions.
"""

import functools
import hashlib
import json
import os
import pickle
import platform
import shutil
import subprocess
import sys
import tempfile
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import llvmlite
import numba
from numba.core.codegen import get_host_cpu_features

from fedlap.codec.kernel_library import DIRECTORY as DIRECTORY
from fedlap.codec.library_builder import COMPILER_COMMAND, write_library

KERNELS: list[Any] = []
"""Every kernel of the imported modules."""
_FEATURES_NAME = "features.json"
# For a package or image that runs on another processor than it was built on. x86-64-v3 dates from 2013.
_PORTABLE_TARGETS = {
    "x86_64": ("x86-64-v3", "+avx,+avx2,+bmi,+bmi2,+f16c,+fma,+lzcnt,+movbe"),
    "aarch64": ("generic", "+neon"),
}


def _compute_fingerprint() -> str:
    versions = (sys.implementation.cache_tag, sys.platform, platform.machine())
    digest = hashlib.sha256(repr((*versions, numba.__version__, llvmlite.__version__)).encode())
    for path in sorted(Path(__file__).parent.rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


def _list_features() -> list[str]:
    """Return the instruction set extensions for which this process would compile."""
    text = numba.config.CPU_FEATURES  # type: ignore[attr-defined]
    text = get_host_cpu_features() if text is None else text
    return [feature for feature in text.split(",") if feature.startswith("+")]


def _get_entry_name(function: Any, argument_types: Any) -> str:
    return f"{function.__module__}.{function.__qualname__}({', '.join(map(str, argument_types))})"


@functools.cache
def _find_bundle() -> Path | None:
    """Return the valid bundle that uses the most of this processor's extensions."""
    host_features, feature_counts = set(_list_features()), {}
    for path in DIRECTORY.glob(f"{_compute_fingerprint()}-*.zip"):
        with zipfile.ZipFile(path) as bundle:
            features = json.loads(bundle.read(_FEATURES_NAME))
        if host_features.issuperset(features):
            feature_counts[path] = len(features)
    return max(feature_counts, key=feature_counts.__getitem__, default=None)


def read_kernel(function: Any, argument_types: Any) -> Any:
    """Return the serialised form of Numba's compilation result, or None if no bundle has it."""
    if (path := _find_bundle()) is None:
        return None
    with zipfile.ZipFile(path) as bundle:
        name = _get_entry_name(function, argument_types)
        return pickle.loads(bundle.read(name)) if name in bundle.namelist() else None


def write_bundle(kernels: list[Any], directory: Path) -> None:
    """Store the machine code that this process has compiled for `kernels`."""
    from numba.core.serialize import dumps

    target_name = os.environ.get("NUMBA_CPU_NAME", "native")
    with zipfile.ZipFile(directory / f"{_compute_fingerprint()}-{target_name}.zip", "w") as bundle:
        bundle.writestr(_FEATURES_NAME, json.dumps(_list_features()))
        for kernel in kernels:
            for argument_types, result in kernel.overloads.items():
                bundle.writestr(_get_entry_name(kernel.py_func, argument_types), dumps(result._reduce()))


def store_kernels(directory: Path, has_library: bool) -> None:
    write_bundle(KERNELS, directory)
    if has_library:
        write_library(KERNELS, directory)


def build_bundles(directory: Path) -> None:
    """Compile for this processor and for a portable one. Numba has one target per process."""

    def run_compiler(variables: dict[str, str]) -> None:
        with tempfile.TemporaryDirectory() as cache_directory:
            environment = os.environ | variables | {"NUMBA_CACHE_DIR": cache_directory}
            command = [sys.executable, "-m", "fedlap.codec.warm_up", str(directory)]
            if variables is targets[-1] and shutil.which(COMPILER_COMMAND[0]):
                command.append("--library")
            subprocess.run(command, env=environment, check=True)

    targets: list[dict[str, str]] = [{}]
    if target := _PORTABLE_TARGETS.get(platform.machine()):
        name, features = target
        if set(features.split(",")) <= set(_list_features()):  # The compilation runs each kernel.
            targets.append({"NUMBA_CPU_NAME": name, "NUMBA_CPU_FEATURES": features})
    with ThreadPoolExecutor() as executor:
        list(executor.map(run_compiler, targets))


if __name__ == "__main__":
    build_bundles(Path(sys.argv[1]))
