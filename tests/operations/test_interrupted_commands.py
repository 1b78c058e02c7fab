"""A command that fails at any of its writes can be repeated, and leaves no temporary file."""

import itertools
import os

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.runtime.node import open_node

INIT = "cluster init --coordinators 1 --aggregators 1"
REMOTE_INIT = "cluster init --coordinators 192.0.2.1 --aggregators 1"


class InjectedError(Exception):
    pass


def run_command(command):
    assert CliRunner().invoke(app, command, catch_exceptions=False).exit_code == 0


def list_files(directory):
    return sorted(path.relative_to(directory) for path in directory.rglob("*"))


@pytest.mark.parametrize(
    "commands",
    [
        [INIT],
        [REMOTE_INIT, "cluster add-key-holders --operator-holds-keys"],
        ["key-holder init 1 --directory keys"],
        [INIT, "cluster renew"],
        [INIT, "cluster add-aggregator"],
        [INIT, "cluster replace aggregator-1"],
        [INIT, "cluster rotate token add"],
        [INIT, "token issue phone --output phone.toml"],
        [INIT, "key-holder grant grant.toml"],
    ],
    ids=lambda commands: commands[-1],
)
async def test_a_repetition_completes_the_command(tmp_path, monkeypatch, commands):
    monkeypatch.setattr("os.fsync", lambda descriptor: None)
    replace_file, file_lists = os.replace, []
    for failing_index in itertools.count():
        (directory := tmp_path / str(failing_index)).mkdir()
        monkeypatch.chdir(directory)
        for command in commands[:-1]:
            run_command(command)
        outcomes = iter([True] * failing_index + [False])

        def replace_or_fail(source, target, outcomes=outcomes):
            if not next(outcomes, True):
                raise InjectedError
            replace_file(source, target)

        with monkeypatch.context() as patch:
            patch.setattr("os.replace", replace_or_fail)
            try:
                run_command(commands[-1])
                break
            except InjectedError:
                run_command(commands[-1])
        file_lists.append(list_files(directory))
    assert file_lists and file_lists == [list_files(directory)] * len(file_lists)
    for node_directory in tmp_path.glob("**/nodes/*"):
        async with open_node(node_directory):
            pass
