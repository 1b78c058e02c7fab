"""Build hook: compiles the kernels, so that the first start after an installation need not."""

import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class KernelHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self._directory = tempfile.TemporaryDirectory()
        if version == "editable":  # Numba's cache beside the sources follows their changes.
            self._run_module("fedlap.codec.warm_up")
        else:
            self._run_module("fedlap.codec.precompiled", self._directory.name)
            build_data["force_include"][self._directory.name] = "fedlap/codec/bundles"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._directory.cleanup()

    def _run_module(self, *arguments: str) -> None:
        # Not PYTHONPATH: pip's build isolation removes the path of an existing editable installation from it.
        subprocess.run([sys.executable, "-m", *arguments], cwd=Path(self.root, "src"), check=True)
