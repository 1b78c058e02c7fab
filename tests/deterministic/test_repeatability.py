"""A seed decides every byte that the simulated hosts exchange, and its time."""

import os
import subprocess
import sys

import pytest

from tests.deterministic.run import run_seed


@pytest.mark.parametrize("seed", [4, 5])
def test_one_seed_gives_one_trace_in_any_process(seed, pytestconfig):
    output = subprocess.check_output(
        [sys.executable, "-m", "tests.deterministic.run", f"--first-seed={seed}", "--seeds=1", "--verbose"],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"PYTHONHASHSEED": "77"},
        text=True,
    )
    assert f"seed {seed}: trace {run_seed(seed).network.trace.hexdigest()}" in output.splitlines()
