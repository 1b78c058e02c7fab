import asyncio
import re
import subprocess
import sys
from pathlib import Path

import pytest

from fedlap import operations
from fedlap.protocol.errors import FedlapError, NotFoundError
from tests.support.cluster import provision_cluster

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


def test_profile_issuer_without_the_authority_file_raises_a_fedlap_error(tmp_path):
    provision_cluster(tmp_path, 1, 1)
    (tmp_path / "authority.toml").unlink()
    with pytest.raises(NotFoundError, match=r"authority\.toml"):
        operations.ProfileIssuer(tmp_path)
