"""Writes the Python client's results, with which the native client's tests compare theirs.

Usage: python -m tests.sdk.write_fixtures OUTPUT_DIRECTORY NAME

The module tests/sdk/fixtures/NAME.py defines `write_fixtures(output_directory)`.
"""

import importlib
import shutil
import sys
from pathlib import Path

if __name__ == "__main__":
    output_directory = Path(sys.argv[1], sys.argv[2])
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir(parents=True)
    importlib.import_module(f"tests.sdk.fixtures.{sys.argv[2]}").write_fixtures(output_directory)
