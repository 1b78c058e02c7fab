import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app


@pytest.fixture
def run_command(tmp_path):
    """Run `fedlap` in this process, on the cluster in tmp_path. It raises the command's error."""

    def invoke_command(*arguments):
        environment = {"FEDLAP_CLUSTER": str(tmp_path), "FEDLAP_PROFILE": str(tmp_path / "operator.toml")}
        return CliRunner().invoke(app, list(map(str, arguments)), env=environment, catch_exceptions=False)

    return invoke_command
