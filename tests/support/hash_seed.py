"""A fixed hash seed, so that sets of strings have the same order in every run of a simulation."""

import os
import sys


def restart_with_fixed_hash_seed():
    """Replace this process by the same command under PYTHONHASHSEED=0, unless it already has that seed."""
    if sys.flags.hash_randomization:
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {"PYTHONHASHSEED": "0"})
