"""An application saves the chat file again, by a rename or in place."""

import json
import math
import os
from collections import Counter
from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.chats import files, save_monitor
from fedlap.training.chats.files import ChatFile
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob
from tests.training.test_dataset import create_dataset, decode_reply, draw_replies, write_replies
from tests.training.test_gain_definition import write_common_opening_chats
from tests.training.test_held_out import load_trainer, train_round, write_records

REPLIES = [f"reply {index}" for index in range(40)]


@pytest.fixture(autouse=True)
def disable_save_timeout(monkeypatch):
    monkeypatch.setattr(save_monitor, "_SAVE_TIMEOUT_SECONDS", 0.0)


def truncate_file(path, line_count):
    """Keep `line_count` lines and the start of the next one. Return the previous content."""
    content = path.read_bytes()
    path.write_bytes(b"".join(content.splitlines(keepends=True)[:line_count]) + b'{"mess')
    return content


def mock_poll(monkeypatch, chat_file, side_effect):
    """Replace the sleep between two polls by `side_effect`. Neither timeout expires."""
    for name in ("_SAVE_TIMEOUT_SECONDS", "_SAVE_IDLE_SECONDS"):
        monkeypatch.setattr(save_monitor, name, math.inf)
    chat_file.save_monitor.cancel_event = event = Mock(wait=Mock(side_effect=side_effect))
    return event.wait


def complete_save_at_first_poll(monkeypatch, dataset, path, content):
    def complete_save(timeout_seconds):
        path.write_bytes(content)
        return False

    return mock_poll(monkeypatch, dataset._chat_file, complete_save)


def test_each_duplicate_record_keeps_its_draw_count(tmp_path):
    replies = [*REPLIES, *["a"] * 12]
    dataset = create_dataset(path := write_replies(tmp_path / "chats", replies))
    expected_counts = Counter(draw_replies(create_dataset(path), 99))
    drawn = []

    for seed in range(expected_counts.total()):
        path.write_bytes(path.read_bytes() + b"\n")
        drawn += draw_replies(dataset, 1, seed)

    assert expected_counts["a"] == 12 and Counter(drawn) == expected_counts


@pytest.mark.parametrize("line_count", [0, 5])
def test_partial_file_resets_no_draw_count(tmp_path, line_count):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", [*REPLIES, *["a"] * 3]))
    expected_replies = sorted(draw_replies(create_dataset(path), 99))
    drawn = draw_replies(dataset, 20)

    content = truncate_file(path, line_count)
    assert dataset.count_examples() <= line_count
    path.write_bytes(content)
    drawn += draw_replies(dataset, len(expected_replies) - 20, seed=1)

    assert sorted(drawn) == expected_replies


@pytest.mark.parametrize("line_count", [1, 2, 3])
def test_partial_file_holds_out_no_trained_reply(tmp_path, line_count):
    chat_file = ChatFile(path := write_common_opening_chats(tmp_path / "chats"))

    content = truncate_file(path, line_count)
    chat_file.refresh_index()
    assert chat_file.index.size == line_count and not (chat_file.index["is_held_out"] > 0).any()

    path.write_bytes(content)
    chat_file.refresh_index()
    assert chat_file.index["is_held_out"].tolist() == [0] * 9


def test_chats_are_found_again_after_a_scan_of_a_partial_file(tmp_path):
    chat_file = ChatFile(path := write_replies(tmp_path / "chats", REPLIES))

    content = truncate_file(path, 5)
    assert chat_file.read_line(chat_file.index[-1]) is None
    path.write_bytes(content)

    assert b"".join(map(chat_file.read_line, chat_file.index)) == content


@pytest.mark.parametrize("is_round_started", [False, True])
@pytest.mark.parametrize("line_count", [0, 5])
def test_round_waits_for_a_save_in_place(tmp_path, monkeypatch, is_round_started, line_count):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", REPLIES))
    expected_replies = sorted(draw_replies(dataset, 99))
    if is_round_started:
        dataset.start_round(1)

    poll = complete_save_at_first_poll(monkeypatch, dataset, path, truncate_file(path, line_count))
    if not is_round_started:
        dataset.start_round(1)

    assert sorted(map(decode_reply, dataset.draw_batch(99))) == expected_replies
    assert poll.call_count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow save equals a deletion")
def test_round_draws_every_chat_after_a_save_that_exceeds_the_timeout(tmp_path):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", REPLIES))
    expected_replies = sorted(draw_replies(dataset, 99))

    content = truncate_file(path, 5)
    dataset.start_round(1)
    path.write_bytes(content)

    assert sorted(map(decode_reply, dataset.draw_batch(99))) == expected_replies


def test_truncation_during_the_indexing_repeats_it(tmp_path, monkeypatch):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", REPLIES))
    expected_replies, open_lines = sorted(draw_replies(dataset, 99)), files.open_lines
    path.write_bytes(content := path.read_bytes() + b"\n")
    poll = complete_save_at_first_poll(monkeypatch, dataset, path, content)

    def open_truncated_file(path, prefix):
        if not poll.called:
            truncate_file(path, 5)
        return open_lines(path, prefix)

    monkeypatch.setattr(files, "open_lines", open_truncated_file)

    assert sorted(draw_replies(dataset, 99)) == expected_replies


def test_cancellation_ends_the_wait_for_a_save(tmp_path, monkeypatch):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", REPLIES))
    poll = mock_poll(monkeypatch, dataset._chat_file, [False, True])

    truncate_file(path, 0)

    assert draw_replies(dataset, 99) == [] and poll.call_count == 2


@pytest.mark.parametrize("is_old", [False, True])
def test_small_or_old_deletion_causes_no_wait(tmp_path, monkeypatch, is_old):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", REPLIES))
    mock_poll(monkeypatch, dataset._chat_file, AssertionError("unexpected wait"))
    write_replies(path, replies := REPLIES[:5] if is_old else REPLIES[1:])
    if is_old:
        monkeypatch.setattr(save_monitor, "_SAVE_IDLE_SECONDS", 1.0)
        os.utime(path, (0, 0))

    dataset.start_round(0)

    assert dataset._chat_file.count_replied_chats() == len(replies)


def test_private_job_waits_for_a_save_only_until_the_cancel_event_of_a_round(tmp_path, monkeypatch):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, PrivacyPolicy(min_sum_size=2))
    trainer = ChatTrainer(path := write_replies(tmp_path / "chats", REPLIES))
    mock_poll(monkeypatch, trainer._chat_file, AssertionError("unexpected wait"))
    truncate_file(path, 5)

    assert job.load_trainer(trainer) == trainer.count_examples() == 5
    trainer.set_cancel_event(event := Mock(wait=Mock(return_value=True)))
    trainer.start_round(0, 0)
    assert event.wait.call_count == 1
    trainer.unload_model()


def test_partial_file_resets_no_count_of_the_memorisation_guard(tmp_path):
    path = write_replies(tmp_path / "chats.jsonl", REPLIES[:6])
    trainer = load_trainer(ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path), tmp_path)
    train_round(trainer)

    content = truncate_file(path, 0)
    train_round(trainer)
    path.write_bytes(content)
    train_round(trainer)

    assert set(json.loads((tmp_path / "training.json").read_text())["counts"].values()) == {2}


def test_appends_do_not_cause_one_scan_per_deleted_chat(tmp_path, monkeypatch):
    chat_file = ChatFile(path := write_replies(tmp_path / "chats", REPLIES))
    monkeypatch.setattr(files, "_scan_offsets", scan_offsets := Mock(wraps=files._scan_offsets))

    for index, row in enumerate(chat_file.index):
        write_replies(path, ["new"] * (index + 1))
        assert chat_file.read_line(row) is None

    assert scan_offsets.call_count <= 5


def test_selection_of_a_period_does_not_depend_on_earlier_selections(tmp_path):
    records = list(map(json.loads, write_common_opening_chats(tmp_path / "chats").read_text().splitlines()))
    period_records = [record for record in records if record["created_at"].startswith("2026-03")]
    chat_files = [ChatFile(tmp_path / "chats"), ChatFile(write_records(tmp_path / "period", period_records))]

    for chat_file in chat_files:
        chat_file.select_periods(("2026-03",))

    assert chat_files[0].index["is_held_out"].tolist() == chat_files[1].index["is_held_out"].tolist() != []


def test_opening_stays_frequent_on_later_days_of_a_private_job(tmp_path, monkeypatch):
    chat_file = ChatFile(path := write_common_opening_chats(tmp_path / "chats"))

    def select_month(month):
        unix_seconds = datetime(2026, month, 20, tzinfo=UTC).timestamp()
        monkeypatch.setattr(files, "time", SimpleNamespace(time=lambda: unix_seconds))
        chat_file.skip_future_chats(True)
        chat_file.refresh_index()
        return chat_file.index["is_held_out"].tolist()

    assert select_month(3) == [0] * 9
    truncate_file(path, 3)

    assert select_month(3) == select_month(4) == [-1] * 3
    assert select_month(1) == [1] * 3  # After a clock step, the chats of later days must have no effect.


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_opening_stays_frequent_if_the_file_changes_before_the_first_round(tmp_path, is_deleted_first):
    chat_file = ChatFile(path := write_common_opening_chats(tmp_path / "chats"))
    chat_file.select_periods(("2026-01", "2026-02", "2026-03"))
    if is_deleted_first:
        path.rename(moved_path := tmp_path / "moved")
        chat_file.refresh_index()
        moved_path.rename(path)
    truncate_file(path, 3)
    chat_file.refresh_index()

    assert chat_file.index["is_held_out"].tolist() == [-1] * 3
