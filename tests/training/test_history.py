"""The memorisation guard's losses across jobs."""

import pytest
from msgspec.structs import replace

from fedlap.protocol.errors import InvalidInputError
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
