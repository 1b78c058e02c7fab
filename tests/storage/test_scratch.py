import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from fedlap.storage.scratch import open_scratch_directory

KILLED_PROGRAM = """
import os, signal
from fedlap.storage.scratch import open_scratch_directory
with open_scratch_directory() as directory:
    (directory / "model").write_text("weights")
    os.kill(os.getpid(), signal.SIGKILL)
"""


def test_the_directory_of_a_killed_process_is_deleted_and_one_in_use_is_not(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with open_scratch_directory(tmp_path) as used_directory:
        subprocess.run([sys.executable, "-c", KILLED_PROGRAM])
        (orphaned_path,) = tmp_path.rglob("model")
        with open_scratch_directory(tmp_path):
            assert used_directory.is_dir() and not orphaned_path.exists()
    assert list(tmp_path.iterdir()) == []


def test_a_symbolic_link_with_the_prefix_is_not_followed(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "fedlap-scratch-link").symlink_to("data")
    with open_scratch_directory(tmp_path):
        assert list((tmp_path / "data").iterdir()) == []


def test_concurrent_users_do_not_delete_each_other(tmp_path):
    def use_directory(index):
        with open_scratch_directory(tmp_path) as directory:
            (directory / "file").write_text(str(index))
            return int((directory / "file").read_text())

    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(use_directory, range(1000))) == list(range(1000))
