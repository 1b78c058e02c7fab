"""A private job's count of chats is 0 only if the file has no reply, whenever the file is saved."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.chats import files, save_monitor
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob
from tests.training.test_dataset import write_replies

REPLIES = [f"reply {index}" for index in range(200)]
CHANGES = {
    "empty": lambda path: path.write_bytes(b""),
    "partial": lambda path: path.write_bytes(b'[{"messages": ['),
    "deleted": lambda path: path.unlink(missing_ok=True),
}
for_each_change = pytest.mark.parametrize("change_file", CHANGES.values(), ids=CHANGES)


class VirtualClock:
    """Only sleep advances it. Its wall time follows the last change of `path`."""

    def __init__(self, path):
        self._path, self.elapsed_seconds, self.idle_seconds = path, 0.0, 0.0
        self.on_sleep = lambda: None

    def monotonic(self):
        return self.elapsed_seconds

    def time(self):
        return (self._path if self._path.exists() else self._path.parent).stat().st_ctime + self.idle_seconds

    def sleep(self, duration_seconds):
        self.elapsed_seconds += duration_seconds
        self.on_sleep()


@pytest.fixture
def client(tmp_path, monkeypatch):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, PrivacyPolicy(min_sum_size=2))
    (tmp_path / "application").mkdir()
    trainer = ChatTrainer(path := write_replies(tmp_path / "application" / "chats", REPLIES))
    monkeypatch.setattr(save_monitor, "time", clock := VirtualClock(path))
    yield SimpleNamespace(job=job, trainer=trainer, path=path, clock=clock)
    trainer.unload_model()


@for_each_change
def test_count_is_not_zero_during_a_save(client, change_file):
    client.job.load_trainer(client.trainer)
    change_file(client.path)
    client.clock.on_sleep = lambda: client.clock.elapsed_seconds > 2.5 and write_replies(client.path, REPLIES)

    assert client.trainer.count_examples() == len(REPLIES)


@for_each_change
@pytest.mark.parametrize("is_repeated", [False, True])
def test_load_during_a_deletion_does_not_wait_and_the_next_count_is_zero(client, change_file, is_repeated):
    change_file(client.path)
    client.clock.on_sleep = lambda: is_repeated and change_file(client.path)

    assert client.job.load_trainer(client.trainer) > 0 and client.clock.elapsed_seconds == 0
    assert client.trainer.count_examples() == 0
    assert client.trainer.count_examples() == client.job.load_trainer(client.trainer) == 0
    assert client.clock.elapsed_seconds == pytest.approx(3.0, abs=0.1)
    write_replies(client.path, REPLIES)
    assert client.trainer.count_examples() == len(REPLIES)


@for_each_change
def test_earlier_deletion_is_counted_without_a_wait(client, change_file):
    change_file(client.path)
    client.clock.idle_seconds = 3.5

    assert client.job.load_trainer(client.trainer) == client.trainer.count_examples() == 0
    assert client.clock.elapsed_seconds == 0


def test_interruption_ends_the_wait_and_keeps_the_count(client):
    client.job.load_trainer(client.trainer)
    client.path.write_bytes(b"")
    client.clock.on_sleep = client.trainer.interrupt_call

    assert client.trainer.count_examples() == len(REPLIES) and client.clock.elapsed_seconds < 0.1


def test_duration_of_the_load_includes_no_indexing_of_new_chats(client, monkeypatch):
    write_replies(client.path, [*REPLIES, "new"])
    monkeypatch.setattr(files, "open_lines", open_lines := Mock(wraps=files.open_lines))

    assert client.job.load_trainer(client.trainer) > 0 and not open_lines.called
    assert client.trainer.count_examples() == len(REPLIES) + 1
