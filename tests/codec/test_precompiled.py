"""A new installation loads the kernels that its build compiled."""

import os
import shutil
import subprocess
import sys

from fedlap.codec import precompiled
from tests.support.small_client import build_bundles, create_small_client_command

PROGRAM = """
import pathlib, sys
import pytest
from fedlap.codec import precompiled, warm_up
precompiled.DIRECTORY = pathlib.Path(sys.argv[1])
warm_up.compile_kernels()
assert not any(kernel.stats.cache_misses for kernel in precompiled.KERNELS)
sys.exit(pytest.main(sys.argv[2:]))
"""


def create_pytest_arguments(directory, *module_names):
    """Without --basetemp, pytest deletes the temporary directories of earlier test runs before it exits."""
    paths = [f"tests/codec/test_{name}.py" for name in module_names]
    return ["-q", "-p", "no:cacheprovider", f"--basetemp={directory / 'pytest'}", *paths]


def test_each_bundle_gives_the_golden_vectors_without_a_compilation(tmp_path, tmp_path_factory, pytestconfig):
    shutil.copytree(build_bundles(tmp_path_factory), tmp_path, dirs_exist_ok=True)
    paths = list(tmp_path.glob("*.zip"))
    assert paths
    for path in paths:
        (directory := path.with_suffix("")).mkdir()
        shutil.move(path, directory)
        environment = os.environ | {"NUMBA_CACHE_DIR": str(directory)}
        command = [sys.executable, "-c", PROGRAM, directory, *create_pytest_arguments(directory, "vectors")]
        subprocess.run(command, env=environment, cwd=pytestconfig.rootpath, check=True)


def test_library_passes_the_codec_tests_without_numba(tmp_path, tmp_path_factory, pytestconfig):
    command = create_small_client_command(
        tmp_path_factory, "import pytest; sys.exit(pytest.main(sys.argv[1:]))"
    )
    arguments = create_pytest_arguments(tmp_path, "vectors", "floats", "patch")
    subprocess.run([*command, *arguments], cwd=pytestconfig.rootpath, check=True)


def test_a_bundle_needs_the_same_numba_and_all_of_its_processor_features(tmp_path, monkeypatch):
    def find_target_name(features):
        monkeypatch.setattr(precompiled, "_list_features", lambda: features)
        path = precompiled._find_bundle.__wrapped__()
        return path and path.stem.partition("-")[2]

    monkeypatch.setattr(precompiled, "DIRECTORY", tmp_path)
    for name, features in (("old", ["+avx2"]), ("new", ["+avx2", "+avx512f"])):
        monkeypatch.setenv("NUMBA_CPU_NAME", name)
        monkeypatch.setattr(precompiled, "_list_features", features.copy)
        precompiled.write_bundle([], tmp_path)
    assert find_target_name(["+avx2", "+avx512f", "+amx"]) == "new"
    assert find_target_name(["+avx2", "+amx"]) == "old"
    assert find_target_name(["+sse2"]) is None
    monkeypatch.setattr("numba.__version__", "0.1")
    assert find_target_name(["+avx2"]) is None
