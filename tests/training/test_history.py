"""The memorisation guard's losses across jobs."""

import copy
import errno
import math
from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import replace

from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training import update_rules
from fedlap.training.examples import Example
from fedlap.training.history import load_history
from fedlap.training.stored_model import StoredModel
from fedlap.training.trainer import TransformersTrainer
from tests.support.checkpoints import create_checkpoint
from tests.support.imported_job import ImportedJob
from tests.training.test_crafted_templates import write_questions


@pytest.mark.parametrize(
    ("origin", "rms_factor", "is_kept"), [("job@3", 1, True), (None, 1, False), ("other@3", 2, False)]
)
def test_guard_continues_only_in_a_continuation_of_the_same_model(tmp_path, origin, rms_factor, is_kept):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    chat_path, history_path = write_questions(tmp_path / "chats.jsonl", "Hello"), tmp_path / "training.json"
    job.load_trainer(trainer := TransformersTrainer(chat_path, history_path=history_path))
    trainer.start_round(0, 0)
    assert trainer.train_step()
    trainer.finish_round()
    layout = replace(job.descriptor.layout, weight_rms=rms_factor * job.descriptor.layout.weight_rms)
    job.descriptor = replace(job.descriptor, job_id="next", origin=origin, layout=layout)

    job.load_trainer(trainer := TransformersTrainer(chat_path, history_path=history_path))

    trainer.dataset.start_round(0)
    assert (trainer.dataset.guard.compute_step_factor(trainer.dataset.draw_batch(1), [0.1]) < 0.01) == is_kept


def test_history_cannot_replace_the_chat_file(tmp_path):
    chat_path = write_questions(tmp_path / "training.json", "Hello")
    with pytest.raises(InvalidInputError, match="would be replaced"):
        TransformersTrainer(chat_path, history_path=chat_path)


@pytest.mark.parametrize("has_diverged", [False, True])
def test_continuation_with_another_max_length_shrinks_only_memorised_steps(
    tmp_path, monkeypatch, has_diverged
):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    chat_path = write_questions(tmp_path / "chats.jsonl", "a", "b", "c", "Hello " * 50)
    loss_factor = 1

    def compute_mean_loss(model, examples):
        return loss_factor * 100 / len(examples[0].token_ids)

    def load_trainer(max_length, origin):
        spec = replace(job.descriptor.spec, max_length=max_length)
        job.descriptor = replace(job.descriptor, origin=origin, spec=spec)
        job.load_trainer(trainer := TransformersTrainer(chat_path, history_path=tmp_path / "training.json"))
        trainer.start_round(0, 0)
        return trainer

    monkeypatch.setattr(StoredModel, "compute_mean_loss", compute_mean_loss)
    trainer = load_trainer(64, None)
    batch = trainer.dataset.draw_batch(1)
    assert trainer.dataset.guard.compute_step_factor(batch, [3.0]) == 1
    loss_factor = 10 if has_diverged else 1
    trainer.evaluate_held_out()
    trainer.finish_round()
    loss_factor = 1

    guard = load_trainer(40, "job@1").dataset.guard

    assert guard.compute_step_factor(batch, [3.0]) == 1 and guard.compute_step_factor(batch, [1.5]) < 0.01


@pytest.mark.parametrize(
    ("origins", "kept_count"),
    [
        (["job@0"], 0),
        (["job@1"], 1),
        (["job@2"], 2),
        (["job@2", "job@2"], 2),
        (["job@2", "job-1@0"], 2),
        (["job@2", "job-1@1"], 3),
        (["job@2", "missed@0"], 3),
    ],
)
def test_rollback_discards_the_first_losses_of_later_rounds(tmp_path, origins, kept_count):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    chat_path, history_path = write_questions(tmp_path / "chats.jsonl", *"abcd"), tmp_path / "training.json"
    batches = [[Example(torch.tensor([1, 2, token]), torch.tensor([2]))] for token in (3, 4, 5)]
    unused_batches = iter(batches)
    for index, origin in enumerate([None, *origins]):
        job.descriptor = replace(job.descriptor, job_id=f"job-{index}" if origin else "job", origin=origin)
        job.load_trainer(trainer := TransformersTrainer(chat_path, history_path=history_path))
        trainer.dataset.draw_batch = lambda size: next(unused_batches)
        for round_number in [] if index == len(origins) else [1] if origin else [1, 2]:
            trainer.set_round_number(round_number)
            trainer.start_round(0, 0)
            assert trainer.train_step()
            trainer.finish_round()

    is_kept = [trainer.dataset.guard.compute_step_factor(batch, [0.1]) < 0.01 for batch in batches]
    assert is_kept == [index < kept_count for index in range(3)]


def test_first_losses_of_a_diverged_round_do_not_shrink_later_steps(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    job.load_trainer(trainer := TransformersTrainer(write_questions(tmp_path / "chats.jsonl", *"abcd")))
    trainer.start_round(0, 0)
    batch = trainer.dataset.draw_batch(1)
    healthy_loss = trainer.model.compute_mean_loss(batch) * len(batch[0].target_positions)
    trainer.dataset.draw_batch = lambda size: batch
    trainer.model.accumulate_gradients = lambda *_: [20 * healthy_loss]
    trainer.train_step()
    trainer.finish_round()
    trainer.start_round(0, 1)

    assert trainer.dataset.guard.compute_step_factor(batch, [healthy_loss]) == 1


def load_trainer_with_losses(tmp_path, policy=None, questions="abcd", **settings):
    """Return a trainer whose losses per token come from the returned state, and its three examples."""
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy, **settings)
    trainer = TransformersTrainer(write_questions(tmp_path / "chats.jsonl", *questions))
    job.load_trainer(trainer)
    state = SimpleNamespace(stored_loss=3.0, held_out_loss=4.0, step_losses=[], pass_count=0)

    def compute_mean_loss(examples):
        state.pass_count += 1
        return state.held_out_loss if examples[0] is trainer.dataset.held_out_example else state.stored_loss

    def accumulate_gradients(batch, working_copy):
        return [state.step_losses.pop(0) * len(batch[0].target_positions)]

    trainer.model.compute_mean_loss = compute_mean_loss
    trainer.model.accumulate_gradients = accumulate_gradients
    trainer._history.held_out_reference = None
    trainer.evaluate_held_out()
    trainer.dataset.start_round(0)
    return trainer, state, trainer.dataset.draw_batch(3)


def train_steps(trainer, state, step_losses):
    state.step_losses, state.pass_count = list(step_losses), 0
    trainer.start_round(0, 0)
    pass_counts = []
    for call in [trainer.train_step] * len(step_losses) + [trainer.finish_round]:
        assert call()
        pass_counts.append(state.pass_count - sum(pass_counts))
    return pass_counts


def list_step_factors(trainer, examples, token_loss):
    compute_step_factor = copy.deepcopy(trainer.dataset.guard).compute_step_factor
    return [compute_step_factor([item], [token_loss * len(item.target_positions)]) for item in examples]


@pytest.mark.parametrize("step_losses", [[3.0, 3.9, 3.6], [3.0, 30.0, 3.0], [3.0, math.inf, math.nan]])
def test_steps_that_raise_the_loss_leave_the_first_losses_of_the_stored_weights(tmp_path, step_losses):
    trainer, state, examples = load_trainer_with_losses(tmp_path)
    train_steps(trainer, state, step_losses)

    assert list_step_factors(trainer, examples, 3.0) == [1] * 3
    assert max(list_step_factors(trainer, examples, 1.5)) < 0.01


@pytest.mark.parametrize("policy", [None, PrivacyPolicy(min_sum_size=2)], ids=["plain", "private"])
@pytest.mark.parametrize("is_evaluated", [False, True])
@pytest.mark.parametrize(("stored_loss", "held_out_loss"), [(4.5, 6.0), (12.0, 12.0)])
def test_first_losses_of_a_diverged_version_do_not_shrink_steps_after_its_recovery(
    tmp_path, policy, is_evaluated, stored_loss, held_out_loss
):
    trainer, state, examples = load_trainer_with_losses(tmp_path, policy)
    state.stored_loss, state.held_out_loss = stored_loss, held_out_loss
    if is_evaluated:
        trainer.evaluate_held_out()
    train_steps(trainer, state, [stored_loss] * 3)
    state.stored_loss, state.held_out_loss = 3.0, 4.0
    trainer.evaluate_held_out()

    assert list_step_factors(trainer, examples, 3.0) == [1] * 3
    train_steps(trainer, state, [3.0] * 3)
    assert max(list_step_factors(trainer, examples, 1.5)) < 0.01


def test_checks_of_first_losses_fit_into_the_fixed_schedule(tmp_path, monkeypatch):
    monkeypatch.setattr(update_rules, "_MAX_STATIC_BLOCK_RATE", 0)
    trainer, state, _ = load_trainer_with_losses(tmp_path, PrivacyPolicy(min_sum_size=2))

    assert train_steps(trainer, state, [3.0]) == [0, 0]
    assert train_steps(trainer, state, [3.0, 4.0, 4.0]) == [0, 1, 0, 1]
    train_steps(trainer, state, [3.0] * 3)
    assert train_steps(trainer, state, [3.0] * 3) == [0] * 4


def test_last_step_and_end_of_a_private_round_share_one_forward_pass(tmp_path, monkeypatch):
    monkeypatch.setattr(update_rules, "_MAX_STATIC_BLOCK_RATE", 0)
    trainer, state, examples = load_trainer_with_losses(tmp_path, PrivacyPolicy(min_sum_size=2))

    assert train_steps(trainer, state, [3.0, 4.0]) == [0, 1, 0]
    assert list_step_factors(trainer, examples, 3.0) == [1] * 3
    assert sum(factor < 0.01 for factor in list_step_factors(trainer, examples, 1.5)) == 1


@pytest.mark.parametrize("policy", [None, PrivacyPolicy(min_sum_size=2)], ids=["plain", "private"])
@pytest.mark.parametrize(
    ("healthy_step_count", "diverged_loss"),
    [
        (2, 12.0),
        (0, 12.0),
        (2, 7.0),
        pytest.param(
            0,
            7.0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the client has no reference loss"
            ),
        ),
    ],
)
def test_diverged_version_does_not_shrink_later_steps_without_a_held_out_chat(
    tmp_path, policy, healthy_step_count, diverged_loss
):
    trainer, state, examples = load_trainer_with_losses(tmp_path, policy, questions="abc")
    train_steps(trainer, state, [3.0] * healthy_step_count)
    state.stored_loss = diverged_loss
    train_steps(trainer, state, [diverged_loss] * 3)
    state.stored_loss = 3.0

    assert list_step_factors(trainer, examples, 3.0) == [1] * 3
    train_steps(trainer, state, [3.0] * 3)
    assert max(list_step_factors(trainer, examples, 1.5)) < 0.01


def test_diverged_version_does_not_shrink_later_steps_if_it_gave_the_first_held_out_loss(tmp_path):
    trainer, state, examples = load_trainer_with_losses(tmp_path)
    trainer._history.held_out_reference = None
    state.stored_loss = state.held_out_loss = 12.0
    trainer.evaluate_held_out()
    train_steps(trainer, state, [12.0] * 3)
    state.stored_loss, state.held_out_loss = 3.0, 4.0
    trainer.evaluate_held_out()

    assert list_step_factors(trainer, examples, 3.0) == [1] * 3


def test_one_example_with_a_very_high_loss_does_not_disable_the_guard(tmp_path):
    trainer, state, examples = load_trainer_with_losses(tmp_path, questions="abc")
    state.stored_loss = 30.0
    train_steps(trainer, state, [3.0, 30.0, 3.0])

    assert max(list_step_factors(trainer, examples, 1.5)) < 0.01


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    "files",
    [
        ["abcd", "", "abcd"],
        ["abcd", "ab", "dabc"],
        ["abcd", "abce"],
        ["abcd", "abc"],
        ["abcd", "abc", "abce"],
        ["abc", "abcd"],
        ["abc", "", "abcd", "abce"],
    ],
    ids="-".join,
)
def test_change_of_the_held_out_chat_keeps_the_guard(tmp_path, monkeypatch, files, is_restarted):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    questions = {"a": "a", "b": "b", "c": "c", "d": "d" * 10, "e": "e" * 30}
    chat_path, trainer, batch = tmp_path / "chats.jsonl", None, None
    monkeypatch.setattr(StoredModel, "compute_mean_loss", lambda _, examples: len(examples[0].token_ids) / 10)
    for names in files:
        write_questions(chat_path, *map(questions.get, names))
        if trainer is None or is_restarted:
            trainer = TransformersTrainer(chat_path, history_path=tmp_path / "training.json")
            job.load_trainer(trainer)
        trainer.start_round(0, 0)
        if batch is None:
            batch = trainer.dataset.draw_batch(3)
            assert trainer.dataset.guard.compute_step_factor(batch, [3.0] * 3) == 1
        trainer.finish_round()

    step_factors = [trainer.dataset.guard.compute_step_factor(batch, [loss] * 3) for loss in (2.75, 2.6, 1.5)]
    assert step_factors == pytest.approx([1, (2.6 / 2.7) ** 12, (1.5 / 2.7) ** 12])
    trainer.dataset.start_round(0)
    assert len(trainer.dataset.draw_batch(4)) == 3


def test_read_error_does_not_reset_the_history(tmp_path, monkeypatch):
    def fail_read(path):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr("pathlib.Path.read_bytes", fail_read)
    with pytest.raises(IntegrityError, match="once it is readable"):
        load_history(tmp_path / "training.json")
