"""A relative path keeps its meaning if the application calls os.chdir later."""

from pathlib import Path

import pytest

from fedlap.client.access import create_profile_reader
from fedlap.client.interfaces import ClientRecord
from fedlap.client.store.disk_store import DiskStore
from fedlap.training.chats.files import ChatFile
from fedlap.training.memorisation import MemorisationGuard
from fedlap.transport.config import write_access_profile
from tests.training.test_dataset import write_replies


@pytest.fixture
def other_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (directory := tmp_path / "other").mkdir()
    return directory


async def test_store_saves_the_record_in_its_original_directory(tmp_path, other_directory, monkeypatch):
    with DiskStore(Path("client")) as store:
        monkeypatch.chdir(other_directory)
        await store.save_record(ClientRecord())

    assert (tmp_path / "client/record.json").exists() and not list(other_directory.iterdir())


def test_chat_file_keeps_its_chats(other_directory, monkeypatch):
    chat_file = ChatFile(write_replies(Path("chats"), ["a", "b"]))

    monkeypatch.chdir(other_directory)
    chat_file.refresh_index()

    assert chat_file.count_replied_chats() == 2


def test_guard_saves_its_counts_at_its_original_path(tmp_path, other_directory, monkeypatch):
    guard = MemorisationGuard(Path("training.json"))

    monkeypatch.chdir(other_directory)
    guard.save_counts()

    assert (tmp_path / "training.json").exists() and not list(other_directory.iterdir())


def test_profile_reader_reads_its_original_path(job, other_directory, monkeypatch):
    old_profile, new_profile = (job.create_devices(1)[0].profile for _ in range(2))
    write_access_profile(Path("profile.toml"), new_profile)
    read_profile = create_profile_reader(Path("profile.toml"), old_profile)

    monkeypatch.chdir(other_directory)

    assert read_profile().token == new_profile.token
