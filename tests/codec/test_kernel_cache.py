"""A kernel runs whatever the state of its cache on disk."""

import errno
import importlib.util
import sys
import tomllib
from pathlib import Path

import numba
import pytest
from numba.core.caching import IndexDataCacheFile
from packaging.requirements import Requirement
from packaging.version import Version

from fedlap.codec.kernels import compile_kernel


@pytest.fixture
def run_kernel(tmp_path, monkeypatch):
    """Return a function that runs a kernel as a new process would, and returns its number of cache hits."""
    monkeypatch.setattr("numba.config.CACHE_DIR", "")
    (tmp_path / "cached_kernel.py").write_text("def increment(value):\n    return value + 1\n")
    specification = importlib.util.spec_from_file_location("cached_kernel", tmp_path / "cached_kernel.py")
    module = importlib.util.module_from_spec(specification)
    monkeypatch.setitem(sys.modules, "cached_kernel", module)
    specification.loader.exec_module(module)

    def run():
        kernel = compile_kernel(module.increment)
        assert kernel(1) == 2
        return kernel.stats.cache_hits.total()

    return run


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
@pytest.mark.parametrize(
    "damage",
    [lambda data: b"", lambda data: data[:-20], lambda data: bytes(len(data))],
    ids=["empty", "truncated", "zeroed"],
)
def test_damaged_cache_file_is_replaced(run_kernel, tmp_path, suffix, damage):
    run_kernel()
    (path,) = tmp_path.rglob(f"*.{suffix}")
    path.write_bytes(damage(path.read_bytes()))
    assert [run_kernel(), run_kernel()] == [0, 1]


@pytest.mark.parametrize("has_damaged_index", [False, True])
def test_full_cache_disk_costs_only_compilation(run_kernel, tmp_path, monkeypatch, caplog, has_damaged_index):
    if has_damaged_index:
        run_kernel()
        next(tmp_path.rglob("*.nbi")).write_bytes(b"")

    def fail_write(*_arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(IndexDataCacheFile, "_open_for_write", fail_write)
    assert run_kernel() == 0
    assert "not writable" in caplog.text


def test_cached_kernel_is_loaded_without_the_compiler(run_kernel, monkeypatch):
    run_kernel()
    monkeypatch.setattr("numba.core.cpu.CPUContext.load_additional_registries", None)
    assert run_kernel() == 1


def test_requirement_excludes_untested_minor_releases_of_numba():
    """Its private interfaces may change with any of them."""
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    (specifier,) = (
        item.specifier
        for item in map(Requirement, project["optional-dependencies"]["server"])
        if item.name == "numba"
    )
    if Version(numba.__version__) == min(Version(item.version) for item in specifier):
        pytest.skip("scripts/test-lowest-versions has installed the lower bound")
    major, minor, *_ = Version(numba.__version__).release
    assert numba.__version__ in specifier and f"{major}.{minor + 1}.0" not in specifier
