import asyncio
import re
import subprocess
import sys
from pathlib import Path

import pytest

from fedlap import operations
from fedlap.protocol.errors import FedlapError, NotFoundError

PAGE = (Path(__file__).parents[2] / "docs" / "operations-api.md").read_text()


def test_every_public_name_resolves_and_is_documented():
    for name in operations.__all__:
        assert callable(getattr(operations, name)) and f"`{name}" in PAGE
    assert set(re.findall(r"\boperations\.(\w+)\(", PAGE)) <= set(operations.__all__)
    assert all(hasattr(operations.OperatorClient, name) for name in re.findall(r"`client\.(\w+)", PAGE))


def test_package_and_command_line_load_no_slow_library():
    code = "import sys, fedlap.operations, fedlap.cli.main; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {"aiohttp", "cryptography", "numba", "numpy", "torch"}.isdisjoint(modules)


def test_a_missing_or_unusable_path_is_a_fedlap_error(tmp_path):
    (tmp_path / "file").touch()
    for function in (operations.validate_job_file, operations.open_operator_client):
        with pytest.raises(NotFoundError, match="absent") as caught:
            function(tmp_path / "absent")
        assert isinstance(caught.value, FileNotFoundError)
    with pytest.raises(FedlapError, match="Not a directory"):
        asyncio.run(operations.export_job(None, "job", tmp_path / "file"))
