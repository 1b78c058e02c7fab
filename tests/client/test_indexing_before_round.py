"""The indexing of a changed chat file before a private job's first round, on a virtual clock."""

import asyncio
import threading
import time
from types import SimpleNamespace

import pytest

from fedlap.training.chats import save_monitor
from fedlap.training.chats.files import ChatFile
from fedlap.training.chats.reply_counter import ReplyCounter
from tests.client.scheduled_client import LOCAL_STEPS, MeasuredTrainer, load_client
from tests.client.virtual_threads import use_virtual_clock


class IndexingTrainer(MeasuredTrainer):
    """Like ChatTrainer, it indexes a changed file in the first count or round, and not in load_model."""

    indexing_seconds = 0.0

    def _refresh_index(self):
        duration_seconds, self.indexing_seconds = self.indexing_seconds, 0.0
        time.sleep(duration_seconds)

    def count_examples(self):
        self._refresh_index()
        return 1

    def start_round(self, *arguments):
        self._refresh_index()
        super().start_round(*arguments)


@pytest.mark.parametrize(
    "indexing_seconds",
    [0.0, pytest.param(20.0, marks=pytest.mark.xfail(strict=True, reason="UNFIXED: the round indexes"))],
)
@use_virtual_clock
async def test_first_round_has_a_result_after_a_change_of_the_chat_file(tmp_path, indexing_seconds):
    trainer = IndexingTrainer()
    trainer.indexing_seconds = indexing_seconds
    async with load_client(tmp_path, trainer, privacy_epsilon=8.0) as client:
        await asyncio.sleep(1.0)
        assert (await client.train_round()).step_count == LOCAL_STEPS


class ReplyCountingTrainer(MeasuredTrainer):
    """It counts like ChatTrainer in a private job, and has no example."""

    def __init__(self, chat_path):
        super().__init__()
        self._counter = ReplyCounter(ChatFile(chat_path))

    def load_model(self, *arguments):
        super().load_model(*arguments)
        return self._counter.estimate_count()

    def count_examples(self):
        return self._counter.count_chats(threading.Event())

    def train_step(self):
        return False


ASSUMES_REPLY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the load assumes a reply")


@pytest.mark.parametrize(
    ("idle_seconds", "size_bytes"),
    [(10.0, 100), pytest.param(1.0, 100, marks=ASSUMES_REPLY), pytest.param(10.0, 5000, marks=ASSUMES_REPLY)],
)
@use_virtual_clock
async def test_changed_file_without_replies_costs_no_round(tmp_path, monkeypatch, idle_seconds, size_bytes):
    (path := tmp_path / "chats").write_bytes(b"")
    trainer = ReplyCountingTrainer(path)
    path.write_bytes(b"\n" * size_bytes)
    clock_offset_seconds = path.stat().st_ctime + idle_seconds - time.monotonic()
    clock = SimpleNamespace(
        time=lambda: clock_offset_seconds + time.monotonic(), monotonic=time.monotonic, sleep=time.sleep
    )
    monkeypatch.setattr(save_monitor, "time", clock)

    async with load_client(tmp_path / "store", trainer, privacy_epsilon=8.0) as client:
        assert await client.learner.count_examples() == 0 or (await client.train_round()).step_count is None
