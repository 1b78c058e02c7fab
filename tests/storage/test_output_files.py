"""Output paths that are links or pipes, and the order of syncs and renames."""

import os
import stat

import pytest

from fedlap.operations.cluster.changes import create_cluster, renew_credentials
from fedlap.storage.toml_files import write_toml_file, write_toml_files
from tests.support.syncs import record_synced_inodes


@pytest.mark.parametrize("is_dangling", [False, True])
def test_symbolic_links_stay_and_their_targets_are_private(tmp_path, is_dangling):
    if not is_dangling:
        (tmp_path / "target.toml").touch(0o644)
        (tmp_path / "target").mkdir()
    (tmp_path / "link.toml").symlink_to("target.toml")
    (tmp_path / "link").symlink_to("target")
    write_toml_file(tmp_path / "link.toml", {"a": 1})
    write_toml_files(tmp_path / "link", {"b": {"a": 1}})
    assert (tmp_path / "link.toml").is_symlink() and (tmp_path / "link").is_symlink()
    for path in (tmp_path / "target.toml", tmp_path / "target/b.toml"):
        assert (path.read_text(), stat.S_IMODE(path.stat().st_mode)) == ("a = 1\n", 0o600)


def test_renewal_keeps_every_link_in_a_cluster_directory(tmp_path):
    (tmp_path / "cluster").symlink_to("volume/cluster")
    create_cluster(tmp_path / "cluster", "1", "1")
    paths = list((tmp_path / "volume").rglob("*.*"))
    for index, path in enumerate(paths):
        path.symlink_to(path.rename(tmp_path / str(index)))
    renew_credentials(tmp_path / "cluster")
    assert len(paths) > 20 and all(path.is_symlink() for path in paths)


def test_pipe_is_written_in_place(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe:
        write_toml_file(path, {"a": 1})
        assert pipe.read() == b"a = 1\n" and path.is_fifo()


def test_every_file_is_synced_before_it_replaces_another(tmp_path, monkeypatch):
    replace_file, results = os.replace, []

    def record_rename(source, destination):
        results.append(os.stat(source).st_ino in inodes)
        replace_file(source, destination)

    monkeypatch.setattr(os, "replace", record_rename)
    with record_synced_inodes() as inodes:
        write_toml_files(tmp_path, {"a": {}, "b": {}})
    assert results == [True, True]


def test_failure_replaces_no_file_and_leaves_no_secret(tmp_path):
    (tmp_path / "b.toml").mkdir()
    with pytest.raises(IsADirectoryError, match=r"/b\.toml"):
        write_toml_files(tmp_path, {"a": {}, "b": {}})
    assert os.listdir(tmp_path) == ["b.toml"]
