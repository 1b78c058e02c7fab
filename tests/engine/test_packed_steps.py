"""Under a guarantee, the trainer gives the engine the examples of several steps at once."""

import numpy as np
import pytest

from fedlap.client.trainer import StepTimes
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.backend_choice import BackendOptions
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import ENGINE_SIZES, create_checkpoint, write_chats
from tests.support.imported_job import ImportedJob
from tests.training.test_fixed_work import count_tokens, record_batches


def load_trainer(directory, backend="engine", **settings):
    directory.mkdir(exist_ok=True)
    checkpoint = create_checkpoint(directory / "model", settings=ENGINE_SIZES)
    job = ImportedJob(checkpoint, directory, PrivacyPolicy(min_sum_size=2), **settings)
    write_chats(path := directory / "chats.jsonl", chats_per_client=30)
    job.load_trainer(trainer := ChatTrainer(path, backend_options=BackendOptions(backend, 1)))
    trainer.start_round(0, 0)
    return trainer, record_batches(trainer)


@pytest.mark.parametrize(
    ("backend", "local_steps", "expected_tokens"),
    [("engine", 20, 384), ("engine", 12, 256), ("engine", 3, 128), ("pytorch", 20, 128)],
)
def test_step_fills_a_pass_if_the_round_has_enough_steps(tmp_path, backend, local_steps, expected_tokens):
    trainer, batches = load_trainer(tmp_path, backend, local_steps=local_steps)

    assert trainer.train_step()
    assert count_tokens(batches[0][:-1]) < expected_tokens <= count_tokens(batches[0])


def test_packed_step_takes_no_example_after_half_of_its_timeout(tmp_path):
    trainer, batches = load_trainer(tmp_path, local_steps=20)
    trainer._step_times = StepTimes(128_000.0, 256_000.0)
    trainer.set_step_timeout(400_000.0)

    assert trainer.train_step()
    assert count_tokens(batches[0][:-1]) < 200 <= count_tokens(batches[0])


def test_packed_steps_give_the_update_of_single_ones(tmp_path):
    deltas = []
    for backend in ("engine", "pytorch"):
        trainer, _ = load_trainer(tmp_path / backend, backend, local_steps=20)
        while trainer.train_step():
            pass
        deltas.append(trainer.finish_round().delta)

    assert np.corrcoef(deltas)[0, 1] > 0.98
