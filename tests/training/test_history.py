"""The memorisation guard's losses across jobs."""

import pytest
from msgspec.structs import replace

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
