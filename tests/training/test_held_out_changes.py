"""A client whose held-out chat is deleted."""

from datetime import datetime
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from transformers.utils import chat_template_utils

from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.templates import ChatTemplate
from fedlap.training.trainer import TransformersTrainer
from tests.support.checkpoints import CHATML_TEMPLATE, create_checkpoint, create_messages, create_tokenizer
from tests.support.imported_job import ImportedJob
from tests.training.test_crafted_templates import create_crafted_checkpoint, write_questions


def load_trainer(job, directory):
    trainer = TransformersTrainer(directory / "chats.jsonl", history_path=directory / "training.json")
    job.load_trainer(trainer)
    return trainer


def train_round(trainer):
    trainer.start_round(0, 0)
    while trainer.train_step():
        pass
    trainer.finish_round()


@pytest.mark.parametrize("policy", [None, PrivacyPolicy(min_sum_size=2)], ids=["plain", "private"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_job_gets_the_losses_of_only_one_held_out_example(tmp_path, policy, is_restarted):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy)
    write_questions(tmp_path / "chats.jsonl", *"abcd")
    trainer = load_trainer(job, tmp_path)
    assert trainer.evaluate_held_out() is not None
    if policy:  # The loss leaves the client only in an update.
        train_round(trainer)
    write_questions(tmp_path / "chats.jsonl", *"abc", "new")
    if is_restarted:
        trainer.unload_model()
        trainer._history_writer._thread.shutdown()
        trainer = load_trainer(job, tmp_path)
    evaluated_examples = []
    trainer.model.compute_mean_loss = lambda examples: evaluated_examples.extend(examples) or 3.0

    assert trainer.evaluate_held_out() is None
    assert len(evaluated_examples) == 1  # For the memorisation guard.

    job.descriptor = replace(job.descriptor, job_id="next", origin=f"{job.descriptor.job_id}@1")
    job.load_trainer(trainer)
    assert trainer.evaluate_held_out() is not None
    trainer.unload_model()


@pytest.mark.parametrize("questions", ["abcd", "abc"])
def test_prepended_chat_is_held_out_if_all_others_are_trained(tmp_path, questions):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    write_questions(tmp_path / "chats.jsonl", *questions)
    train_round(trainer := load_trainer(job, tmp_path))
    trained_keys = set(trainer._history.trained_keys)
    write_questions(tmp_path / "chats.jsonl", "new", *"abc")

    train_round(trainer)

    assert trainer.dataset.held_out_example is not None
    assert trainer._history.trained_keys == trained_keys


def test_restart_on_another_date_keeps_the_examples_of_a_template_with_the_date(tmp_path, monkeypatch):
    checkpoint = create_crafted_checkpoint(tmp_path / "source", '{{ strftime_now("%d %b %Y") }}')
    job = ImportedJob(checkpoint, tmp_path, max_length=128)
    write_questions(tmp_path / "chats.jsonl", *(f"PIN {index}" for index in range(4)))
    for day in (1, 2):
        clock = SimpleNamespace(now=lambda day=day: datetime(2030, 1, day))
        monkeypatch.setattr(chat_template_utils, "datetime", clock)
        trainer = load_trainer(job, tmp_path)

        assert trainer.evaluate_held_out() is not None
        train_round(trainer)
        assert len(trainer._history.first_relative_losses) == 3


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("date_format", ["%d %b %Y", "%B %-d, %Y", "%Y-%m-%d %H:%M", "%A, 100%%d"])
def test_template_formats_a_constant_date_like_strftime(date_format, is_named):
    text = f"\n{{% if strftime_now is defined %}}[{{{{ strftime_now({date_format!r}) }}}}]{{% endif %}}"
    tokenizer = create_tokenizer(text + CHATML_TEMPLATE)
    if is_named:
        tokenizer.chat_template = {"default": CHATML_TEMPLATE, "tool_use": tokenizer.chat_template}

    reply = ChatTemplate(tokenizer).render_reply(create_messages("a", "b"), {"tools": []} if is_named else {})

    assert reply.prompt.startswith(f"\n[{datetime(2024, 7, 26).strftime(date_format)}]<|im_start|>")
