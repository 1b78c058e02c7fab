import json

import pytest

from fedlap.training.chats import ChatFile
from fedlap.training.dataset import ClientDataset
from fedlap.training.examples import ExampleEncoder
from fedlap.training.templates import ChatTemplate
from tests.support.checkpoints import END_OF_TURN, create_messages, create_tokenizer

TOKENIZER = create_tokenizer()


def write_replies(path, replies):
    path.write_text(
        "".join(json.dumps({"messages": create_messages("?", reply)}) + "\n" for reply in replies)
    )
    return path


def create_dataset(path):
    return ClientDataset(ChatFile(path), ExampleEncoder(ChatTemplate(TOKENIZER), 64))


def decode_reply(example):
    return TOKENIZER.decode(example.token_ids[example.target_positions]).removesuffix(END_OF_TURN)


def draw_replies(dataset, count, seed=0):
    dataset.start_round(seed)
    return [decode_reply(example) for example in dataset.draw_batch(count)]


def test_rounds_continue_the_pass_and_never_train_on_held_out_chats(tmp_path):
    replies = [f"{index:02}" for index in range(19)]
    dataset = create_dataset(write_replies(tmp_path / "chats", replies))

    drawn = [reply for seed in range(3) for reply in draw_replies(dataset, 6, seed)]

    assert sorted([*drawn, decode_reply(dataset.held_out_example)]) == replies


def test_a_round_draws_every_window_of_a_long_reply_once(tmp_path):
    reply = "".join(f"{index:03}" for index in range(100))
    dataset = create_dataset(write_replies(tmp_path / "chats", [reply, "short"]))

    for seed in range(2):
        assert sorted("".join(draw_replies(dataset, 100, seed))) == sorted(reply + "short")


def test_the_next_round_sees_additions_and_deletions(tmp_path):
    path = write_replies(tmp_path / "chats", [])
    dataset = create_dataset(path)
    assert dataset.count_examples() == 0

    write_replies(path, ["a", "b", "c", "held out"])
    assert dataset.count_examples() == 3
    assert sorted(draw_replies(dataset, 9)) == ["a", "b", "c"]

    write_replies(path, ["b", "c", "held out", "new"])
    assert draw_replies(dataset, 1) == ["new"]
    assert sorted(draw_replies(dataset, 9)) == ["b", "c", "new"]

    write_replies(path, ["b", "c", "new"])
    assert sorted(draw_replies(dataset, 9)) == ["b", "c", "new"]
    assert dataset.held_out_example is None

    path.unlink()
    assert (dataset.count_examples(), draw_replies(dataset, 9)) == (0, [])
    write_replies(path, ["again"])
    assert draw_replies(dataset, 9) == ["again"]


def test_a_chat_that_is_deleted_during_a_round_is_not_drawn(tmp_path):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", ["a", "b", "c"]))
    dataset.start_round(0)

    write_replies(path, ["a", "x", "c"])

    assert sorted(map(decode_reply, dataset.draw_batch(9))) == ["a", "c"]


@pytest.mark.parametrize("chat_count", [50, 5000])
def test_only_the_drawn_chats_are_tokenised(tmp_path, monkeypatch, chat_count):
    dataset = create_dataset(write_replies(tmp_path / "chats", map(str, range(chat_count))))
    texts, encode_text = [], TOKENIZER.encode
    monkeypatch.setattr(
        TOKENIZER, "encode", lambda text, **options: texts.append(text) or encode_text(text, **options)
    )

    assert dataset.count_examples() == chat_count - 1
    assert len(draw_replies(dataset, 10)) == 10
    assert (
        0 < len(texts) <= 2 * 12
    )  # The prompt and the whole text of ten chats, the held-out one and the first.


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


@pytest.mark.parametrize("fields", [{}, {"metadata": {"id": 7}}])
def test_copies_of_the_held_out_chat_are_not_drawn(tmp_path, fields):
    path = write_replies(tmp_path / "chats", ["a", "b", "c", "held out"])
    with path.open("a") as file:
        file.write(json.dumps({"messages": create_messages("?", "held out"), **fields}) + "\n")
    dataset = create_dataset(path)

    assert sorted(draw_replies(dataset, 9)) == ["a", "b", "c"]
    assert decode_reply(dataset.held_out_example) == "held out"


def test_the_only_distinct_chat_is_trained_and_not_held_out(tmp_path):
    dataset = create_dataset(write_replies(tmp_path / "chats", ["a"] * 5))

    assert set(draw_replies(dataset, 9)) == {"a"} and dataset.held_out_example is None


def test_a_deleted_held_out_chat_is_followed_by_one_that_was_never_drawn(tmp_path):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", ["a", "b", "c", "held out", "d"]))
    assert sorted(draw_replies(dataset, 9)) == ["a", "b", "c", "d"]

    write_replies(path, ["a", "b", "c", "d", "new"])

    assert sorted(draw_replies(dataset, 9)) == ["a", "b", "c", "d"]
    assert decode_reply(dataset.held_out_example) == "new"


@pytest.mark.parametrize("greeting", [[], [{"role": "assistant", "content": "Hi"}]])
@pytest.mark.parametrize("edit", ["continuation", "metadata"])
def test_an_edited_record_of_a_drawn_chat_is_not_held_out(tmp_path, greeting, edit):
    records = [{"messages": greeting + create_messages("?", reply)} for reply in ("a", "b", "c", "new")]
    (path := tmp_path / "chats").write_text("".join(json.dumps(record) + "\n" for record in records[:3]))
    dataset = create_dataset(path)
    draw_replies(dataset, 9)
    exchange = create_messages("?", "next") if edit == "continuation" else []
    records.insert(3, {"messages": records[0]["messages"] + exchange, "metadata": {"id": 7}})

    path.write_text("".join(json.dumps(record) + "\n" for record in records))

    dataset.refresh_chats()
    assert decode_reply(dataset.held_out_example).endswith("new")


@pytest.mark.parametrize("chat_counts", [[1], [1, 2, 3, 4, 5]])
def test_a_growing_file_whose_chats_share_their_first_exchange_gets_a_held_out_chat(tmp_path, chat_counts):
    records = [{"messages": create_messages("Hi", "Hello", "?", reply)} for reply in "abcdef"]
    (path := tmp_path / "chats").write_text(json.dumps(records[0]) + "\n")
    dataset = create_dataset(path)
    for chat_count in chat_counts:
        path.write_text("".join(json.dumps(record) + "\n" for record in records[:chat_count]))
        draw_replies(dataset, 9)
    path.write_text("".join(json.dumps(record) + "\n" for record in records))

    drawn = "".join(draw_replies(dataset, 20)).replace("Hello" + END_OF_TURN, "")
    assert dataset.held_out_example is not None
    assert sorted([*drawn, decode_reply(dataset.held_out_example)]) == list("abcdef")
    restarted = ClientDataset(ChatFile(path), dataset._encoder, dataset._history)
    restarted.refresh_chats()
    assert restarted.held_out_example.key == dataset.held_out_example.key


def test_the_held_out_reply_is_not_drawn_from_a_record_that_continues_its_chat(tmp_path):
    path = write_replies(tmp_path / "chats", ["a", "b", "held", "held out"])
    with path.open("a") as file:
        file.write(json.dumps({"messages": create_messages("?", "held out", "?", "next")}) + "\n")
    dataset = create_dataset(path)

    assert sorted(draw_replies(dataset, 9)) == ["a", "b", "held", "next"]
    assert decode_reply(dataset.held_out_example) == "held out"


def test_the_held_out_reply_is_not_drawn_from_a_record_that_continues_a_long_chat(tmp_path):
    path = write_replies(tmp_path / "chats", ["a", "b", "c"])
    with path.open("a") as file:
        for exchange in ((), ("?", "next")):
            file.write(json.dumps({"messages": create_messages("long " * 50, "held out", *exchange)}) + "\n")
    dataset = create_dataset(path)

    assert sorted(draw_replies(dataset, 9)) == ["a", "b", "c", "next"]


@pytest.mark.parametrize("is_drawn_earlier", [False, True])
def test_returning_held_out_chat_is_not_held_out_after_its_reply_was_drawn(tmp_path, is_drawn_earlier):
    def write_chats(*chats):
        path.write_text("".join(json.dumps({"messages": create_messages(*chat)}) + "\n" for chat in chats))

    path, held_out, others = tmp_path / "chats", ("?", "held out"), [("?", reply) for reply in "abc"]
    continued = (*held_out, "?", "next")
    write_chats(*others, held_out, *[continued] * is_drawn_earlier)
    dataset = create_dataset(path)
    assert not any("held out" in reply for reply in draw_replies(dataset, 9))
    write_chats(continued, *others[:2])
    assert any("held out" in reply for reply in draw_replies(dataset, 9))

    write_chats(*others, held_out)

    dataset.refresh_chats()
    assert dataset.held_out_example is None


def test_returning_held_out_chat_is_held_out_if_its_reply_was_never_drawn(tmp_path):
    dataset = create_dataset(path := write_replies(tmp_path / "chats", ["a", "b", "c", "held out"]))
    for replies in (["a", "b", "c", "held out", "held out"], ["a", "b"], ["held out", "a", "b"]):
        write_replies(path, replies)
        assert "held out" not in draw_replies(dataset, 9)
    assert decode_reply(dataset.held_out_example) == "held out"


def test_an_edited_copy_with_the_replies_of_a_trained_chat_is_not_held_out(tmp_path):
    records = [{"messages": create_messages(reply, "Hello", "?", reply)} for reply in "abc"]
    (path := tmp_path / "chats").write_text("".join(json.dumps(record) + "\n" for record in records))
    dataset = create_dataset(path)
    draw_replies(dataset, 9)
    records += [{"messages": create_messages(*texts)} for texts in (("a", "Hello", "??", "a"), ("?", "new"))]

    path.write_text("".join(json.dumps(record) + "\n" for record in records))

    dataset.refresh_chats()
    assert decode_reply(dataset.held_out_example) == "new"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replaced chat's next reply is unknown")
def test_an_edited_chat_with_a_shared_opening_is_not_held_out(tmp_path):
    records = [{"messages": create_messages("Hi", "Hello", "?", reply)} for reply in "abc"]
    (path := tmp_path / "chats").write_text("".join(json.dumps(record) + "\n" for record in records))
    dataset = create_dataset(path)
    draw_replies(dataset, 9)
    records += [{"messages": create_messages("Hi", "Hello", "??", reply)} for reply in ("a", "new")]
    records[0] = {"messages": create_messages("?", "d")}

    path.write_text("".join(json.dumps(record) + "\n" for record in records))

    dataset.refresh_chats()
    assert decode_reply(dataset.held_out_example) == "new"
