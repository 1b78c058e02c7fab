"""Commands follow the conventions of their environment, and name the cause of a refusal."""

import errno
import json
import logging
import os
import signal
import subprocess
import sys

import pytest

from fedlap.operations.enrolment.client_lists import read_client_ids
from fedlap.runtime.logs import configure_logging
from fedlap.storage.scratch import open_scratch_directory
from fedlap.training.chats.formats import parse_chat

COMMAND_TEMPLATE = """
import os, sys, time
from fedlap.cli import main
from fedlap.storage.scratch import open_scratch_directory
def run_command():
    with open_scratch_directory():
        {}
main.app = run_command
main.main()
"""


@pytest.mark.parametrize(
    ("value", "expected_level", "is_reported"),
    [("", 20, False), (" Debug\r", 10, False), ("warn", 30, False), ("40", 40, False), ("loud", 20, True)],
)
def test_no_log_level_stops_a_node(monkeypatch, caplog, value, expected_level, is_reported):
    caplog.set_level(logging.NOTSET, "fedlap")  # Restores the level afterwards.
    monkeypatch.setenv("FEDLAP_LOG_LEVEL", value)
    configure_logging()
    assert logging.getLogger("fedlap").level == expected_level
    assert ("FEDLAP_LOG_LEVEL" in caplog.text) == is_reported


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_a_terminated_command_deletes_its_temporary_files(tmp_path, signal_number):
    program = f"import signal; signal.signal({signal_number:d}, signal.SIG_DFL)"  # As without nohup.
    program += COMMAND_TEMPLATE.format(f"os.kill(os.getpid(), {signal_number:d}); time.sleep(60)")
    result = subprocess.run([sys.executable, "-c", program], env=os.environ | {"TMPDIR": str(tmp_path)})
    assert (result.returncode, list(tmp_path.iterdir())) == (128 + signal_number, [])


def test_no_file_gets_the_descriptor_of_a_closed_standard_stream():
    program = COMMAND_TEMPLATE.format("sys.exit(os.readlink('/proc/self/fd/2') != os.devnull)")
    assert subprocess.run(["sh", "-c", '"$0" -c "$1" <&- >&- 2>&-', sys.executable, program]).returncode == 0


def test_no_umask_lets_other_users_change_a_cluster_directory(tmp_path):
    command = [sys.executable, "-m", "fedlap", "cluster", "init", "--cluster", tmp_path / "cluster"]
    subprocess.run(command, umask=0, check=True)
    assert [path for path in tmp_path.rglob("*") if path.stat().st_mode & 0o002] == []


def test_a_full_temporary_directory_is_named():
    with pytest.raises(OSError, match="TMPDIR") as caught, open_scratch_directory():
        raise OSError(errno.ENOSPC, "No space left on device")
    assert caught.value.errno == errno.ENOSPC


@pytest.mark.parametrize(
    "text",
    [
        "sep=;\r\nowner;client_id\r\nLee, Ann;a1\r\nBo;a2\r\n",
        '\ufeff"sep=,"\nclient_id,owner\na1,Ann\na2,Bo\n',
        "SEP=|\nowner|Client ID\nAnn|a1\nBo|a2\n",
        "sep=\t\nowner\tclient_id\nAnn\ta1\nBo\ta2\n",
        "sep=;;\na1\na2\n",
    ],
)
def test_a_device_list_may_declare_its_delimiter_for_excel(tmp_path, text):
    (tmp_path / "devices.csv").write_bytes(text.encode())
    assert read_client_ids(tmp_path / "devices.csv") == ["a1", "a2"]


@pytest.mark.parametrize(
    ("fields", "expected_cause"),
    [
        ({"content": None, "parts": [{"text": "When?"}]}, "the field `parts`"),
        ({"content": "", "text": "When?"}, "the field `text`"),
        ({"content": [{"type": "text", "value": "When?"}]}, "the field `value`"),
        ({"content": {"parts": ["When?"]}}, "the field `parts`"),
        ({"content": {"_text": "When?"}}, "has no `text`"),
        ({"content": [{"type": "text", "text": " "}]}, "is empty"),
    ],
)
def test_a_message_with_unread_text_is_not_called_empty(fields, expected_cause):
    record = {"messages": [{"role": "user", **fields}, {"role": "assistant", "content": "At nine."}]}
    chat = parse_chat(json.dumps(record).encode(), 1)
    assert chat.reply_indexes == [] and expected_cause in chat.unsupported_input
