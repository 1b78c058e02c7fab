import json
from unittest.mock import Mock

import pytest

from fedlap.training.chats import files
from fedlap.training.chats.files import ChatFile
from fedlap.training.dataset import ClientDataset
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.templates import ChatTemplate
from tests.support.checkpoints import END_OF_TURN, create_messages, create_tokenizer

TOKENIZER = create_tokenizer()


def write_replies(path, replies):
    path.write_text(
        "".join(json.dumps({"messages": create_messages("?", reply)}) + "\n" for reply in replies)
    )
    return path


def create_dataset(path, max_length=64):
    return ClientDataset(ChatFile(path), ChatEncoder(ChatTemplate(TOKENIZER), max_length))


def decode_reply(example):
    return TOKENIZER.decode(example.token_ids[example.target_positions]).removesuffix(END_OF_TURN)


def draw_replies(dataset, count, seed=0):
    dataset.start_round(seed)
    return [decode_reply(example) for example in dataset.draw_batch(count)]


def list_held_out_replies(dataset):
    return [decode_reply(example) for example in dataset.draw_held_out_examples(10**6, 0)]


def test_rounds_continue_the_pass_and_never_train_on_held_out_chats(tmp_path):
    replies = list("abcdefghijklmnopqrstu")
    dataset = create_dataset(write_replies(tmp_path / "chats", replies))

    drawn = [reply for seed in range(3) for reply in draw_replies(dataset, 6, seed)]

    assert sorted([*drawn, *list_held_out_replies(dataset)]) == replies


def test_a_round_draws_every_window_of_a_long_reply_once(tmp_path):
    reply = "".join(f"{index:03}" for index in range(100))
    dataset = create_dataset(write_replies(tmp_path / "chats", [reply, "short"]))

    for seed in range(2):
        assert sorted("".join(draw_replies(dataset, 100, seed))) == sorted(reply + "short")


def test_the_next_round_sees_additions_and_deletions(tmp_path):
    path = write_replies(tmp_path / "chats", [])
    dataset = create_dataset(path)
    assert dataset.count_examples() == 0

    write_replies(path, ["a", "b", "d", "held out 12"])
    assert dataset.count_examples() == 3
    assert sorted(draw_replies(dataset, 9)) == ["a", "b", "d"]

    write_replies(path, ["b", "d", "held out 12", "new"])
    assert draw_replies(dataset, 1) == ["new"]
    assert sorted(draw_replies(dataset, 9)) == ["b", "d", "new"]

    write_replies(path, ["b", "d", "new"])
    assert sorted(draw_replies(dataset, 9)) == ["b", "d", "new"]
    assert list_held_out_replies(dataset) == []

    path.unlink()
    assert (dataset.count_examples(), draw_replies(dataset, 9)) == (0, [])
    write_replies(path, ["again"])
    assert draw_replies(dataset, 9) == ["again"]


def test_a_chat_that_is_deleted_during_a_round_is_not_drawn(tmp_path):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", ["a", "b", "d"]))
    dataset.start_round(0)

    write_replies(path, ["a", "x", "d"])

    assert sorted(map(decode_reply, dataset.draw_batch(9))) == ["a", "d"]


@pytest.mark.parametrize("is_cached", [False, True])
def test_deletions_during_a_round_keep_the_chats_at_other_offsets(tmp_path, is_cached):
    replies = ["x" * length for length in range(1, 41)]
    dataset = create_dataset(path := write_replies(tmp_path / "chats", replies), max_length=128)
    held_out = set(list_held_out_replies(dataset))
    if is_cached:
        draw_replies(dataset, 99)
    dataset.start_round(0)

    write_replies(path, [*replies[1:], "new"])
    first_replies = [decode_reply(example) for example in dataset.draw_batch(5)]
    write_replies(path, [*replies[10:], "new"])
    later_replies = [decode_reply(example) for example in dataset.draw_batch(99)]
    sample = dataset.draw_held_out_examples(10**6, 0, should_refresh=False)

    assert len(first_replies) == 5 and replies[0] not in first_replies
    assert sorted(later_replies) == sorted(set(replies[10:]) - held_out - set(first_replies))
    assert sample and set(map(decode_reply, sample)) == held_out & set(replies[10:])


def test_deleted_chats_cause_at_most_one_scan_of_the_file(tmp_path, monkeypatch):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", map(str, range(50))))
    dataset.start_round(0)
    monkeypatch.setattr(files, "enumerate_lines", enumerate_lines := Mock(wraps=files.enumerate_lines))

    write_replies(path, ["new"])

    assert dataset.draw_batch(99) == [] and enumerate_lines.call_count <= 1


@pytest.mark.parametrize("chat_count", [50, 5000])
def test_only_the_drawn_chats_are_tokenised(tmp_path, monkeypatch, chat_count):
    dataset = create_dataset(write_replies(tmp_path / "chats", map(str, range(chat_count))))
    texts, encode_text = [], TOKENIZER.encode
    monkeypatch.setattr(
        TOKENIZER, "encode", lambda text, **options: texts.append(text) or encode_text(text, **options)
    )

    assert 0.8 * chat_count <= dataset.count_examples() < chat_count
    assert len(draw_replies(dataset, 10)) == 10
    assert 0 < len(texts) <= 2 * 11  # The prompt and the whole text of ten chats and of the first.


def test_replies_that_exceed_the_cache_are_not_tokenised_for_every_draw(tmp_path, monkeypatch):
    monkeypatch.setattr("fedlap.training.dataset._MAX_CACHED_TOKENS", 64 * 100)
    replies = ["".join(f"{prefix}{index:04}" for index in range(2000)) for prefix in "ab"]
    dataset = create_dataset(write_replies(tmp_path / "chats", replies))
    texts, encode_text = [], TOKENIZER.encode
    monkeypatch.setattr(
        TOKENIZER, "encode", lambda text, **options: texts.append(text) or encode_text(text, **options)
    )

    drawn = draw_replies(dataset, 10_000)

    assert sorted("".join(drawn)) == sorted("".join(replies))
    assert sum(len(text) > 10_000 for text in texts) < len(drawn) / 25


def test_each_load_starts_a_long_reply_at_a_window_that_the_seed_selects(tmp_path):
    path = write_replies(tmp_path / "chats", ["".join(f"{index:03}" for index in range(100)), "short"])
    expected_windows = set(draw_replies(create_dataset(path), 100))

    windows = {window for seed in range(100) for window in draw_replies(create_dataset(path), 2, seed)}

    assert len(expected_windows) > 5 and windows == expected_windows
