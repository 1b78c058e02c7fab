"""No trained reply is held out, whatever happens to the chat file and the client's directory."""

import json
import random
import unicodedata
from datetime import datetime
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from transformers.utils import chat_template_utils

from fedlap.protocol.job import Comparison
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.chats.files import ChatFile, read_chats
from fedlap.training.chats.held_out import select_held_out_chats
from fedlap.training.encoding.templates import ChatTemplate
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import (
    CHATML_TEMPLATE,
    END_OF_TURN,
    create_checkpoint,
    create_messages,
    create_tokenizer,
)
from tests.support.imported_job import ImportedJob
from tests.training.test_crafted_templates import (
    HELD_OUT_QUESTIONS,
    create_crafted_checkpoint,
    write_questions,
)
from tests.training.test_dataset import create_dataset, draw_replies, list_held_out_replies


def load_trainer(job, directory):
    trainer = ChatTrainer(directory / "chats.jsonl", history_path=directory / "training.json")
    job.load_trainer(trainer)
    return trainer


def train_round(trainer):
    trainer.start_round(0, 0)
    while trainer.train_step():
        pass
    trainer.finish_round()


def write_records(path, records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def split_replies(dataset):
    """Return the trained and the held-out replies."""
    sides = draw_replies(dataset, 10**6), list_held_out_replies(dataset)
    return [{reply for text in texts for reply in text.split(END_OF_TURN)} for texts in sides]


EDITS = {
    "copy": lambda messages: {"messages": messages},
    "metadata": lambda messages: {"messages": messages, "metadata": {"id": 7}},
    "continuation": lambda messages: {
        "messages": messages + create_messages("?", messages[-1]["content"] + "+")
    },
    "truncation": lambda messages: {"messages": messages[:-2]},
    "later question": lambda messages: {
        "messages": messages[:-2] + create_messages("??", messages[-1]["content"])
    },
    "system prompt": lambda messages: {"messages": [{"role": "system", "content": "S"}, *messages]},
    "spacing": lambda messages: {
        "messages": [
            item | {"content": f" {item['content'].upper()}"} if item["role"] == "user" else item
            for item in messages
        ]
    },
}


@pytest.mark.parametrize("edit", EDITS)
@pytest.mark.parametrize("opening_count", [25, 34, 100], ids=["frequent", "shared", "distinct"])
@pytest.mark.parametrize("greeting", [[], [{"role": "assistant", "content": "Hi"}]], ids=["", "greeting"])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_no_reply_is_both_trained_and_held_out(tmp_path, edit, opening_count, greeting, is_wiped):
    def list_absent_indexes(replies):
        return [index for index in range(100) if f"r{index}" not in replies]

    chats = [greeting + create_messages("q", f"o{i % opening_count}", "?", f"r{i}") for i in range(100)]
    records = [{"messages": chat} for chat in chats] + list(map(EDITS[edit], chats))
    path, generator, trained, held_out = tmp_path / "chats", random.Random(0), set(), set()
    dataset = create_dataset(write_records(path, []), max_length=256)
    samples, unused_indexes = [generator.sample(records, count) for count in (1, 3, 9, 60)], []
    for selection in (records[:75], records[:100], records[100:], *samples):
        write_records(path, selection)
        replies = split_replies(create_dataset(path, max_length=256) if is_wiped else dataset)
        trained, held_out = trained | replies[0], held_out | replies[1]
        unused_indexes.append(list_absent_indexes(replies[0] | replies[1]))

    assert held_out and not trained & held_out
    # Of 25 openings only "o23" is held out. With four continuations its chats may have been trained as a
    # majority, so they are unused. Only a wiped client evaluates chat 98, in a sample with fewer.
    is_frequent = opening_count == 25
    assert unused_indexes[0] == list(range(75, 100))
    assert unused_indexes[1] == ([23, 48, 73, 98] if is_frequent else [])
    assert list_absent_indexes(trained | held_out) == ([98] if is_frequent and not is_wiped else [])


def test_unicode_normal_form_does_not_change_which_chats_are_held_out(tmp_path):
    def list_held_out_flags(form):
        texts = (unicodedata.normalize(form, f"Café {index}") for index in range(100))
        records = [{"messages": create_messages(text, text)} for text in texts]
        return ChatFile(write_records(tmp_path / form, records)).index["is_held_out"].tolist()

    assert any(flags := list_held_out_flags("NFC")) and flags == list_held_out_flags("NFD")


def test_a_tenth_of_the_chats_is_held_out_although_all_have_the_same_question(tmp_path):
    records = [{"messages": create_messages("Write a poem.", str(index))} for index in range(3000)]

    assert 2650 < create_dataset(write_records(tmp_path / "chats", records)).count_examples() < 2750


_ALL_TRAINED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a trained opening holds out no chat"
)


@pytest.mark.parametrize("is_opening_held_out", [pytest.param(False, marks=_ALL_TRAINED), True])
def test_chats_that_all_share_their_first_exchange_are_split(tmp_path, is_opening_held_out):
    def count_trained_examples(chats):
        path = write_records(tmp_path / "chats", [{"messages": create_messages(*chat)} for chat in chats])
        return create_dataset(path, max_length=256).count_examples()

    openings = (("Hi", f"Hello {index}") for index in range(100))
    opening = next(item for item in openings if (count_trained_examples([item]) == 0) == is_opening_held_out)

    assert 0 < count_trained_examples([(*opening, "?", f"r{index}") for index in range(100)]) < 100


def test_client_whose_chats_are_all_held_out_says_so(tmp_path, caplog):
    dataset = create_dataset(write_questions(tmp_path / "chats", *HELD_OUT_QUESTIONS))

    assert dataset.count_examples() == 0 and "every chat with a reply is held out" in caplog.text


def count_tokens(examples):
    return sum(len(example.token_ids) for example in examples)


@pytest.mark.parametrize("max_length", [64, 128, 1024])
def test_evaluation_has_a_fixed_budget_whatever_max_length(tmp_path, max_length):
    records = [{"messages": create_messages("?", f"{index} " * index)} for index in range(300)]
    dataset = create_dataset(write_records(tmp_path / "chats", records), max_length=max_length)
    samples = [dataset.draw_held_out_examples(128, seed) for seed in range(20)]

    for seed, sample in enumerate(samples):
        # A larger budget draws the same windows first. A cropped or skipped window would bias the loss.
        windows = dataset.draw_held_out_examples(1024, seed)[: len(sample) + 1]
        assert [example.key for example in sample] == [example.key for example in windows[:-1]]
        assert 0 < count_tokens(sample) <= 256 < count_tokens(windows)
        assert count_tokens(sample) >= 128 or (max_length > 128 and count_tokens(windows[-1:]) > 128)
    assert sum(map(count_tokens, samples)) >= 128 * len(samples)
    assert len({sample[0].key for sample in samples}) > 10


@pytest.mark.parametrize("policy", [None, PrivacyPolicy(min_sum_size=2)], ids=["noiseless", "private"])
def test_both_losses_of_a_pair_are_of_the_same_chat_although_the_file_changes(tmp_path, policy):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy)
    write_questions(tmp_path / "chats.jsonl", "a", HELD_OUT_QUESTIONS[0])
    loss = (trainer := load_trainer(job, tmp_path)).evaluate_held_out()
    write_questions(tmp_path / "chats.jsonl", HELD_OUT_QUESTIONS[1], "a")

    assert trainer.evaluate_held_out() == loss > 0
    trainer.set_round_number(6)
    assert trainer.evaluate_held_out() not in (None, loss)


def test_restart_on_another_date_keeps_the_examples_of_a_template_with_the_date(tmp_path, monkeypatch):
    checkpoint = create_crafted_checkpoint(tmp_path / "source", '{{ strftime_now("%d %b %Y") }}')
    job = ImportedJob(checkpoint, tmp_path, max_length=128)
    write_questions(tmp_path / "chats.jsonl", *(f"PIN {index}" for index in range(10, 14)))
    for day in (1, 2):
        clock = SimpleNamespace(now=lambda day=day: datetime(2030, 1, day))
        monkeypatch.setattr(chat_template_utils, "datetime", clock)
        trainer = load_trainer(job, tmp_path)

        assert trainer.evaluate_held_out() is not None
        train_round(trainer)
        assert len(trainer._guard._draws.counts) == 3


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("date_format", ["%d %b %Y", "%B %-d, %Y", "%Y-%m-%d %H:%M", "%A, 100%%d"])
def test_template_formats_a_constant_date_like_strftime(date_format, is_named):
    text = f"\n{{% if strftime_now is defined %}}[{{{{ strftime_now({date_format!r}) }}}}]{{% endif %}}"
    tokenizer = create_tokenizer(text + CHATML_TEMPLATE)
    if is_named:
        tokenizer.chat_template = {"default": CHATML_TEMPLATE, "tool_use": tokenizer.chat_template}

    reply = ChatTemplate(tokenizer).render_reply(create_messages("a", "b"), {"tools": []} if is_named else {})

    assert reply.prompt.startswith(f"\n[{datetime(2024, 7, 26).strftime(date_format)}]<|im_start|>")


def test_example_count_of_a_private_job_does_not_show_which_chats_are_held_out(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, PrivacyPolicy(min_sum_size=2))
    trainer = ChatTrainer(write_questions(tmp_path / "chats.jsonl", HELD_OUT_QUESTIONS[0]))

    assert job.load_trainer(trainer) == 1 and trainer.evaluate_held_out() > 0
    trainer.start_round(0, 0)
    assert not trainer.train_step() and not trainer.finish_round().delta.any()
    assert trainer.count_examples() == 1


def test_evaluation_without_noise_counts_held_out_chats(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    trainer = ChatTrainer(path := write_questions(tmp_path / "chats.jsonl", HELD_OUT_QUESTIONS[0]))
    assert job.load_trainer(trainer) == 0
    comparison = Comparison(baseline="job@0", candidate="job@1", baseline_blocks=(), stripe_count=1)
    job.descriptor = replace(job.descriptor, comparison=comparison)

    assert job.load_trainer(trainer) == 1 and trainer.evaluate_held_out() > 0
    write_questions(path)
    assert trainer.count_examples() == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a chat with another opening is another chat")
def test_rewritten_first_question_holds_out_no_trained_reply(tmp_path):
    def split_chats(question):
        records = [{"messages": create_messages(question, f"reply {index}")} for index in range(60)]
        return split_replies(create_dataset(write_records(tmp_path / "chats.jsonl", records)))

    (trained, _), (_, held_out) = split_chats("old"), split_chats("new")
    assert trained & held_out <= {""}


def test_opening_that_stops_being_common_holds_out_no_trained_reply(tmp_path):
    def split_chats(chats):
        records = [{"messages": create_messages(*chat)} for chat in chats]
        return split_replies(create_dataset(write_records(tmp_path / "chats", records), max_length=256))

    opening = next(item for index in range(100) if not split_chats([item := ("Hi", f"Hello {index}")])[0])
    old_chats = [(*opening, "?", f"old {index}") for index in range(100)]
    new_chats = [(f"q{index}", f"new {index}") for index in range(150)]
    trained, old_held_out = split_chats(old_chats)
    _, new_held_out = split_chats(new_chats)
    _, held_out = split_chats(old_chats + new_chats)

    assert len(trained) > 80 and not trained & held_out
    assert held_out == old_held_out | new_held_out and old_held_out and new_held_out
    chats = select_held_out_chats(read_chats(tmp_path / "chats"))
    assert {chat.messages[index]["content"] for chat in chats for index in chat.reply_indexes} == held_out


@pytest.mark.parametrize("chat_count", [4, 40])
def test_opening_with_four_continuations_holds_out_no_trained_reply(tmp_path, chat_count):
    def split_chats(chats):
        records = [{"messages": create_messages(*chat)} for chat in chats]
        return split_replies(create_dataset(write_records(tmp_path / "chats", records), max_length=256))

    opening = next(item for index in range(100) if not split_chats([item := ("Hi", f"Hello {index}")])[0])
    old_chats = [(*opening, "?", f"topic {index % 4}", "?", f"old {index}") for index in range(chat_count)]
    trained, _ = split_chats(old_chats)
    _, held_out = split_chats(old_chats + [(f"q{index}", f"new {index}") for index in range(50)])

    assert trained and held_out and not trained & held_out


@pytest.mark.parametrize("continuation_count", [2, 3, 4])
def test_continuing_an_unfinished_chat_holds_out_no_trained_reply(tmp_path, continuation_count):
    def split_chats(chats):
        records = [{"messages": create_messages(*chat)} for chat in chats]
        return split_replies(create_dataset(write_records(tmp_path / "chats", records), max_length=256))

    opening = next(item for index in range(100) if not split_chats([item := ("Hi", f"Hello {index}")])[0])
    chats = [(*opening, "?", f"topic {index % continuation_count}", "?", f"r{index}") for index in range(20)]
    trained, _ = split_chats([*chats, opening])
    _, held_out = split_chats([*chats, (*opening, "?", "topic 0")])

    assert not trained & held_out
    assert trained if continuation_count == 4 else held_out


_HAS_NO_HISTORY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="three continuations do not show that an opening was common"
)


@pytest.mark.parametrize("remaining_count", [pytest.param(3, marks=_HAS_NO_HISTORY), 4])
def test_deletions_hold_out_no_trained_reply(tmp_path, remaining_count):
    def split_chats(chats):
        records = [{"messages": create_messages(*chat)} for chat in chats]
        return split_replies(create_dataset(write_records(tmp_path / "chats", records), max_length=256))

    opening = next(item for index in range(100) if not split_chats([item := ("Hi", f"Hello {index}")])[0])
    chats = [(*opening, "?", f"old {index}") for index in range(20)]
    trained, _ = split_chats(chats)
    _, held_out = split_chats(chats[:remaining_count])

    assert trained and not trained & held_out
