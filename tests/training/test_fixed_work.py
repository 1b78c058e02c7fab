"""Under a guarantee, the shipped trainer fills its steps with tokens, and fits them to their timeout."""

import time

import numpy as np
import pytest

from fedlap.client.trainer import StepTimes
from fedlap.training.encoding.examples import Example
from tests.training.test_crafted_templates import ENDLESS_LOOP, load_private_trainer


def record_batches(trainer):
    batches, accumulate_gradients = [], trainer.backend.accumulate_gradients
    trainer.backend.accumulate_gradients = lambda *args: (
        batches.append(args[0]) or accumulate_gradients(*args)
    )
    return batches


def count_tokens(examples):
    return sum(len(example.token_ids) for example in examples)


def test_steps_are_filled_with_short_chats_and_none_is_computed_twice(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", *(f"Hello {index}" for index in range(20)))
    batches = record_batches(trainer)
    trainer.start_round(0, 0)
    while trainer.train_step():
        pass
    result, examples = trainer.finish_round(), [example for batch in batches for example in batch]

    assert (
        all(count_tokens(batch[:-1]) < 128 <= count_tokens(batch) for batch in batches[:-1]) and batches[1:]
    )
    assert len({example.key for example in examples}) == len(examples) == result.example_count == 20
    assert (result.token_count, result.target_count) == (count_tokens(examples), 20 * len("I see.$"))


def test_step_is_cropped_to_its_timeout(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello " * 30, "Hi " * 30)
    trainer._step_times, batches = StepTimes(128_000.0, 256_000.0, (1.0, 0.5, 0.5)), record_batches(trainer)
    for block in (0, 1):
        trainer.start_round(block, 0)
        trainer.set_step_timeout(20_200.0)
        assert trainer.train_step()

    assert list(map(count_tokens, batches)) == [20, 40]


def test_steps_follow_a_slowdown_that_no_measurement_has_seen(tmp_path, monkeypatch):
    _, trainer = load_private_trainer(tmp_path, "", *(f"Hello {index}" for index in range(20)))
    trainer._step_times, batches = StepTimes(128.0, 256.0), record_batches(trainer)
    monkeypatch.setattr(time, "monotonic", lambda: 10.0 * sum(map(count_tokens, batches)))
    trainer.start_round(0, 0)
    for _ in range(2):
        trainer.set_step_timeout(205.0)
        assert trainer.train_step()

    assert count_tokens(batches[0]) >= 128 and count_tokens(batches[1]) == 20


def test_template_that_outlasts_a_step_does_not_cost_the_earlier_steps(tmp_path):
    _, trainer = load_private_trainer(tmp_path, ENDLESS_LOOP, "Hello", "PIN 7381")
    trainer.measure_steps()
    seed = next(seed for seed in range(9) if np.random.default_rng(seed).permutation(2)[0] == 0)
    try:
        trainer.start_round(0, seed)
        trainer.set_step_timeout(3.0)

        assert [trainer.train_step(), trainer.train_step()] == [True, False]
        assert trainer.finish_round().example_count == 1
    finally:
        trainer.interrupt_call()


@pytest.mark.parametrize("max_length", [8, 50, 199])
def test_crops_of_a_long_example_cover_all_its_targets(max_length):
    example, generator = Example(np.arange(200), np.arange(120, 200)), np.random.default_rng(0)
    crops = [example.crop_to_length(max_length, generator) for _ in range(300)]

    assert max(len(crop.token_ids) for crop in crops) == max_length
    assert {int(item) for crop in crops for item in crop.token_ids[crop.target_positions]} == {
        *range(120, 200)
    }


def test_measurement_after_a_second_load_of_the_job_runs_no_step(tmp_path):
    """A chat can cause that load, and the operator can see the duration of a measurement."""
    job, trainer = load_private_trainer(tmp_path, "", "Hello")
    trainer.measure_steps()
    job.load_trainer(trainer)
    batches = record_batches(trainer)

    assert trainer.measure_steps().step_seconds > 0 and batches == []
