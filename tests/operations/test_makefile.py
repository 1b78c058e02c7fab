"""The Makefile's choice of a PyTorch build, with a pip that finds no CPU build."""

import subprocess
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
PIP_SCRIPT = """#!/bin/sh
case "$*" in show*|*+cpu) exit 1;; esac
echo "$*" >> "$0.log"
"""


@pytest.mark.parametrize(("cuda", "is_installed"), [("", False), ("1", True)])
def test_cuda_wheels_are_installed_only_on_request(tmp_path, cuda, is_installed):
    (pip_path := tmp_path / "bin" / "pip").parent.mkdir()
    pip_path.write_text(PIP_SCRIPT)
    pip_path.chmod(0o755)
    pip_path.with_name("python").symlink_to("/bin/true")

    command = ["make", f"VENV={tmp_path}", f"CUDA={cuda}", tmp_path / "installed"]
    result = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True)

    assert (result.returncode == 0, pip_path.with_suffix(".log").exists()) == (is_installed, is_installed)
    assert is_installed or "Add CUDA=1" in result.stdout
