"""Python processes that lack what `pip install ".[device]"` does not install."""

import fcntl
import os
import sys

from fedlap.codec import precompiled

PROLOGUE = """
import os, pathlib, sys
sys.modules.update(dict.fromkeys(["torch", "transformers", "jinja2", "numba", "llvmlite", "scipy"]))
PROCESS_EVENTS = ("subprocess.Popen", "os.fork", "os.posix_spawn", "os.system")
sys.addaudithook(lambda event, _: event in PROCESS_EVENTS and "client" in sys.argv and os._exit(99))
from fedlap.codec import kernel_library
"""


def build_bundles(tmp_path_factory):
    """Return the directory that a wheel's build creates. The workers of a test run share it."""
    base_directory = tmp_path_factory.getbasetemp()
    directory = (base_directory.parent if "PYTEST_XDIST_WORKER" in os.environ else base_directory) / "bundles"
    with directory.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not directory.exists():
            precompiled.build_bundles(build_directory := tmp_path_factory.mktemp("build"))
            build_directory.rename(directory)
    return directory


def create_small_client_command(tmp_path_factory, program):
    """A `client` command exits with status 99 if it starts a child process."""
    statement = f"kernel_library.DIRECTORY = pathlib.Path({str(build_bundles(tmp_path_factory))!r})"
    return [sys.executable, "-c", f"{PROLOGUE}{statement}\n{program}"]
