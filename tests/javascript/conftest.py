import fcntl
import shutil
import subprocess
from pathlib import Path

import pytest

CLIENT_DIRECTORY = Path(__file__).parents[2] / "examples" / "javascript"


@pytest.fixture(scope="session", autouse=True)
def install_client_dependencies():
    if shutil.which("node") is None:
        return
    with (CLIENT_DIRECTORY / "package.json").open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if subprocess.run(["npm", "ls"], cwd=CLIENT_DIRECTORY, capture_output=True).returncode:
            subprocess.run(["npm", "ci", "--no-audit", "--no-fund"], cwd=CLIENT_DIRECTORY, check=True)
