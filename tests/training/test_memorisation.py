"""The memorisation guard."""

import errno
import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.client.store.checked_files import encode_with_checksum
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.pytorch.stored_model import StoredModel
from fedlap.training.trainer import ChatTrainer
from fedlap.training.update_rules import AdamPath
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob
from tests.training.test_crafted_templates import HELD_OUT_QUESTIONS, write_questions
from tests.training.test_held_out import load_trainer

HELD_OUT = HELD_OUT_QUESTIONS[0]


@pytest.fixture
def client(tmp_path, monkeypatch):
    """A trainer whose losses per token are given for each round."""
    state = SimpleNamespace(job=ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path), pass_count=0)

    def restart_trainer(questions="a", **fields):
        state.job.descriptor = replace(state.job.descriptor, **fields)
        chat_path = write_questions(tmp_path / "chats.jsonl", *questions)
        state.trainer = ChatTrainer(chat_path, history_path=tmp_path / "training.json")
        state.job.load_trainer(state.trainer)

    def train_rounds(round_count, train_loss=1.5, held_out_loss=3.0):
        """Return the factor of the last step."""
        state.losses = train_loss, held_out_loss
        for _ in range(round_count):
            state.trainer.start_round(0, 0)
            assert state.trainer.train_step()
            state.trainer.finish_round()
        return state.step_factor

    def compute_losses(model, examples):
        state.pass_count += 1
        return [state.losses[1] * len(example.target_positions) for example in examples]

    def accumulate_gradients(model, batch, working_copy):
        return [state.losses[0] * len(example.target_positions) for example in batch]

    monkeypatch.setattr(StoredModel, "compute_losses", compute_losses)
    monkeypatch.setattr(StoredModel, "accumulate_gradients", accumulate_gradients)
    monkeypatch.setattr(
        AdamPath, "apply_gradient", lambda _, gradient, factor: setattr(state, "step_factor", factor)
    )
    state.restart_trainer, state.train_rounds, state.step_factor = restart_trainer, train_rounds, None
    return state


def test_steps_shrink_on_memorised_examples_but_not_when_the_model_improves_in_general(client):
    client.restart_trainer("a" + HELD_OUT)

    assert (client.train_rounds(2), client.pass_count) == (1, 0)
    assert client.train_rounds(5) < 0.01
    assert client.train_rounds(1, train_loss=2.8) == client.train_rounds(1, held_out_loss=1.5) == 1


@pytest.mark.parametrize("questions", ["a", "a" + HELD_OUT])
@pytest.mark.parametrize("healthy_round_count", [0, 1])
@pytest.mark.parametrize("diverged_loss", [4.5, 7.0, 12.0, 60.0, math.inf, math.nan])
def test_losses_of_a_diverged_version_affect_no_later_step(
    client, questions, healthy_round_count, diverged_loss
):
    traces = []
    for index, loss in enumerate((3.0, diverged_loss)):
        client.restart_trainer(questions, job_id=f"job-{index}")
        client.train_rounds(healthy_round_count, 3.0, 3.0)
        client.train_rounds(1, loss, loss)
        traces.append([client.train_rounds(1, train_loss) for train_loss in [3.0] * 6 + [1.5]])

    assert traces[0] == traces[1] and traces[1][-1] < 0.01
    assert set(traces[1][:-1]) == {1} or HELD_OUT not in questions


@pytest.mark.parametrize(
    ("fields", "is_kept"),
    [
        ({}, True),
        ({"job_id": "next", "origin": "job@30"}, True),
        ({"job_id": "next", "origin": "job@0"}, False),
        ({"job_id": "next", "origin": "other@30"}, False),
        ({"job_id": "next"}, False),
    ],
)
def test_guard_survives_a_restart_and_a_continuation_but_no_rollback(client, fields, is_kept):
    client.restart_trainer()
    client.train_rounds(6)
    client.restart_trainer(**fields)

    assert client.train_rounds(1) < 0.01 if is_kept else client.train_rounds(1) == 1


@pytest.mark.parametrize("fields", [{"job_id": "job"}, {"job_id": "next", "origin": "job@30"}])
def test_guard_survives_another_job_in_between(client, fields):
    client.restart_trainer()
    client.train_rounds(6)
    client.restart_trainer(job_id="other")
    assert client.train_rounds(1) == 1
    client.restart_trainer(**fields)

    assert client.train_rounds(1) < 0.01


@pytest.mark.parametrize("later_questions", ["a", "a" + HELD_OUT_QUESTIONS[1]])
def test_change_of_the_held_out_chat_keeps_the_guard(client, later_questions):
    client.restart_trainer("a" + HELD_OUT)
    client.train_rounds(6)
    client.restart_trainer(later_questions)

    assert client.train_rounds(1) < 0.01


def test_large_cohort_and_low_learning_rate_keep_the_full_step(client):
    job = client.job.descriptor
    client.restart_trainer(spec=replace(job.spec, clients_per_round=100))
    assert client.train_rounds(20) == 1
    client.restart_trainer(spec=job.spec, learning_rate=job.learning_rate / 20)
    assert client.train_rounds(20) == 1


def test_private_round_needs_no_file_and_no_further_pass(client, tmp_path):
    client.job.descriptor = add_masking(client.job.descriptor, PrivacyPolicy(min_sum_size=2), BLANK_KEY)
    client.restart_trainer("a" + HELD_OUT)
    client.train_rounds(7)

    assert client.pass_count == 0 and not (tmp_path / "training.json").exists()


def test_history_cannot_replace_the_chat_file(tmp_path):
    chat_path = write_questions(tmp_path / "training.json", "Hello")
    with pytest.raises(InvalidInputError, match="would be replaced"):
        ChatTrainer(chat_path, history_path=chat_path)


def test_file_with_first_losses_opens_without_a_warning(client, tmp_path, caplog):
    history = {
        "format_version": 1,
        "held_out_key": 7,
        "job_digest": "a",
        "first_relative_losses": {"AA==": 9.0},
    }
    (tmp_path / "training.json").write_bytes(encode_with_checksum(history))
    client.restart_trainer()

    assert client.train_rounds(1) == 1 and "unreadable" not in caplog.text


def test_read_error_only_restarts_the_guard(tmp_path, monkeypatch, caplog):
    def fail_read(path):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr("pathlib.Path.read_bytes", fail_read)
    ChatTrainer(write_questions(tmp_path / "chats.jsonl", "a"), history_path=tmp_path / "training.json")

    assert "guard starts again" in caplog.text


def test_append_during_a_round_does_not_end_it_at_the_guards_evaluation(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    chat_path = write_questions(tmp_path / "chats.jsonl", *(f"PIN {index}" for index in range(10, 18)))
    trainer, step_counts = load_trainer(job, tmp_path), []
    for seed in range(6):
        trainer.start_round(0, seed)
        chat_path.write_text(chat_path.read_text() + "\n")
        while trainer.train_step():
            pass
        evaluation_count = trainer._round.get_held_out_loss.cache_info().misses
        step_counts.append(len(trainer._round.loss_sums))
        trainer.finish_round()

    assert evaluation_count == 1 and step_counts == [trainer.count_examples()] * 6
