"""A service manager reports a node as failed unless a planned stop gives exit status 0."""

import os
import subprocess
import sys


def test_sigterm_during_the_start_is_a_clean_stop(tmp_path):
    os.mkfifo(tmp_path / "node.toml")
    with subprocess.Popen([sys.executable, "-m", "fedlap", "node", tmp_path]) as process:
        with (tmp_path / "node.toml").open("w"):  # This returns once the node reads its settings.
            process.terminate()
        assert process.wait(60) == 0
