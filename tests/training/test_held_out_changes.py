"""A client whose held-out chat is deleted."""

import pytest
from msgspec.structs import replace

from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.trainer import TransformersTrainer
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob
from tests.training.test_crafted_templates import write_questions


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
