"""What a new user sees before there is a cluster."""

import importlib.metadata
import subprocess
import sys

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.protocol.errors import FedlapError


def test_version_option_prints_the_installed_release():
    result = CliRunner().invoke(app, ["--version"])
    assert (result.exit_code, result.output) == (0, f"fedlap {importlib.metadata.version('fedlap')}\n")


@pytest.mark.parametrize(
    ("arguments", "expected_option"),
    [
        ("job list", "--profile"),
        ("key-holder status", "--directory"),
        ("key-holder revoke subject:a", "--directory"),
    ],
)
def test_missing_profile_error_names_the_option_of_the_command(
    arguments, expected_option, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    error = (
        CliRunner().invoke(app, arguments, env={"FEDLAP_PROFILE": None, "FEDLAP_KEY_HOLDERS": None}).exception
    )
    assert isinstance(error, FedlapError)
    assert "operator.toml does not exist" in str(error) and expected_option in str(error)


def test_node_is_not_dumpable_before_it_reads_a_key():
    program = (
        "import ctypes; from fedlap.cli import node; from fedlap.operations import roles;"
        "roles.run_node = show = lambda _: print(ctypes.CDLL(None).prctl(3));"  # PR_GET_DUMPABLE
        "show(None); node.run_node(None)"
    )
    assert subprocess.check_output([sys.executable, "-c", program]).split() == [b"1", b"0"]


def test_hub_downloads_show_no_progress_bar_without_a_terminal():
    program = (
        "from fedlap.cli import main; main.app = lambda: None; main.main();"
        "from huggingface_hub import utils; print(utils.are_progress_bars_disabled())"
    )
    assert subprocess.check_output([sys.executable, "-c", program], stderr=subprocess.DEVNULL) == b"True\n"
