"""An application saves the chat file again, by a rename or in place."""

import math
import os
from collections import Counter
from unittest.mock import Mock

import pytest

from fedlap.training.chats import files
from fedlap.training.chats.files import ChatFile
from tests.training.test_dataset import create_dataset, decode_reply, draw_replies, write_replies
from tests.training.test_gain_definition import write_common_opening_chats

REPLIES = [f"reply {index}" for index in range(40)]


@pytest.fixture(autouse=True)
def disable_save_timeout(monkeypatch):
    monkeypatch.setattr(files, "_SAVE_TIMEOUT_SECONDS", 0.0, raising=False)


def truncate_file(path, line_count):
    """Keep `line_count` lines and the start of the next one. Return the previous content."""
    content = path.read_bytes()
    path.write_bytes(b"".join(content.splitlines(keepends=True)[:line_count]) + b'{"mess')
    return content


def mock_poll(monkeypatch, dataset, side_effect):
    """Replace the sleep between two polls by `side_effect`. Neither timeout expires."""
    for name in ("_SAVE_TIMEOUT_SECONDS", "_SAVE_IDLE_SECONDS"):
        monkeypatch.setattr(files, name, math.inf, raising=False)
    dataset._chat_file.cancel_event = event = Mock(wait=Mock(side_effect=side_effect))
    return event.wait


def complete_save_at_first_poll(monkeypatch, dataset, path, content):
    def complete_save(timeout_seconds):
        path.write_bytes(content)
        return False

    return mock_poll(monkeypatch, dataset, complete_save)


@pytest.mark.xfail(strict=True, reason="only the first copy keeps its draw_count")
def test_each_duplicate_record_keeps_its_draw_count(tmp_path):
    replies = [*REPLIES, *["a"] * 12]
    dataset = create_dataset(path := write_replies(tmp_path / "chats", replies))
    expected_counts = Counter(draw_replies(create_dataset(path), 99))
    drawn = []

    for seed in range(expected_counts.total()):
        path.write_bytes(path.read_bytes() + b"\n")
        drawn += draw_replies(dataset, 1, seed)

    assert expected_counts["a"] == 12 and Counter(drawn) == expected_counts


@pytest.mark.xfail(strict=True, reason="a partial file resets draw_count")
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


@pytest.mark.xfail(strict=True, reason="the selection depends on the partial file alone")
@pytest.mark.parametrize("line_count", [1, 2, 3])
def test_partial_file_holds_out_no_trained_reply(tmp_path, line_count):
    chat_file = ChatFile(path := write_common_opening_chats(tmp_path / "chats"))

    content = truncate_file(path, line_count)
    chat_file.refresh_index()
    assert chat_file.index.size == line_count and not (chat_file.index["is_held_out"] > 0).any()

    path.write_bytes(content)
    chat_file.refresh_index()
    assert chat_file.index["is_held_out"].tolist() == [0] * 9


@pytest.mark.xfail(strict=True, reason="the scan of a partial file is final")
def test_chats_are_found_again_after_a_scan_of_a_partial_file(tmp_path):
    chat_file = ChatFile(path := write_replies(tmp_path / "chats", REPLIES))

    content = truncate_file(path, 5)
    assert chat_file.read_line(chat_file.index[-1]) is None
    path.write_bytes(content)

    assert b"".join(map(chat_file.read_line, chat_file.index)) == content


@pytest.mark.xfail(strict=True, reason="a partial file ends the round")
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


@pytest.mark.xfail(strict=True, reason="a partial file is indexed")
def test_truncation_during_the_indexing_repeats_it(tmp_path, monkeypatch):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", REPLIES))
    expected_replies, open_lines = sorted(draw_replies(dataset, 99)), files.open_lines
    path.write_bytes(content := path.read_bytes() + b"\n")
    poll = complete_save_at_first_poll(monkeypatch, dataset, path, content)

    def open_truncated_file(path):
        if not poll.called:
            truncate_file(path, 5)
        return open_lines(path)

    monkeypatch.setattr(files, "open_lines", open_truncated_file)

    assert sorted(draw_replies(dataset, 99)) == expected_replies


@pytest.mark.xfail(strict=True, reason="there is no wait")
def test_cancellation_ends_the_wait_for_a_save(tmp_path, monkeypatch):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", REPLIES))
    poll = mock_poll(monkeypatch, dataset, [False, True])

    truncate_file(path, 0)

    assert draw_replies(dataset, 99) == [] and poll.call_count == 2


@pytest.mark.parametrize("change", ["small_deletion", "old_deletion", "count_of_private_job"])
def test_no_wait_without_a_running_save_or_outside_a_round(tmp_path, monkeypatch, change):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", REPLIES))
    mock_poll(monkeypatch, dataset, AssertionError("unexpected wait"))
    write_replies(path, replies := REPLIES[1:] if change == "small_deletion" else REPLIES[:5])
    if change == "old_deletion":
        monkeypatch.setattr(files, "_SAVE_IDLE_SECONDS", 1.0, raising=False)
        os.utime(path, (0, 0))

    if change == "count_of_private_job":
        dataset._chat_file.refresh_index()
    else:
        dataset.start_round(0)

    assert dataset._chat_file.count_replied_chats() == len(replies)


def test_appends_do_not_cause_one_scan_per_deleted_chat(tmp_path, monkeypatch):
    chat_file = ChatFile(path := write_replies(tmp_path / "chats", REPLIES))
    monkeypatch.setattr(files, "_scan_offsets", scan_offsets := Mock(wraps=files._scan_offsets))

    for index, row in enumerate(chat_file.index):
        write_replies(path, ["new"] * (index + 1))
        assert chat_file.read_line(row) is None

    assert scan_offsets.call_count <= 5
