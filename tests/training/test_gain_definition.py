"""Clients estimate the loss that `fedlap eval --held-out` computes, whatever the size of their sample."""

import json
import random

import numpy as np
import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client.trainer import StepTimes
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.step_meter import StepMeter
from tests.support.checkpoints import create_checkpoint, create_messages
from tests.support.imported_job import ImportedJob
from tests.training.test_dataset import create_dataset
from tests.training.test_held_out import load_trainer, split_replies, write_records


def evaluate_held_out(model, chat_path, *options):
    arguments = ["eval", model, "--data", chat_path, "--held-out", "--samples", 0, "--json", *options]
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)[str(model)]


def test_samples_of_any_size_estimate_the_loss_of_eval_on_uneven_chats(tmp_path):
    generator = random.Random(0)
    replies = [
        "Done." if index % 4 else "".join(generator.choices("abcdefghij!#", k=generator.choice([60, 600])))
        for index in range(300)
    ]
    records = [{"messages": create_messages(f"q{index}", reply)} for index, reply in enumerate(replies)]
    chat_path = write_records(tmp_path / "chats.jsonl", records)
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, max_length=512, learning_rate=0.003)
    trainer = load_trainer(job, tmp_path)
    for _ in range(4):
        trainer.start_round(block := job.get_next_block(), 0)
        for _ in range(20):
            trainer.train_step()
        job.append_version(trainer.finish_round().delta)
        trainer.write_block(block, job.blocks[block])
    expected_loss = evaluate_held_out(job.export_version(4, tmp_path / "model"), chat_path)["loss"]

    # A private training job draws 128 tokens, and an evaluation job 640 by default.
    for token_count, sample_count in ((128, 600), (640, 200)):
        losses, draw_examples = [], type(trainer.dataset).draw_held_out_examples
        trainer.dataset.draw_held_out_examples = lambda _, seed, count=token_count, draw=draw_examples: draw(
            trainer.dataset, count, seed
        )
        for number in range(sample_count):
            trainer.set_round_number(number)
            losses.append(trainer.evaluate_held_out())
        assert np.mean(losses) == pytest.approx(expected_loss, abs=3 * np.std(losses) / sample_count**0.5)


@pytest.mark.parametrize(
    ("round_seconds", "client_count", "chat_count"),
    [(None, 4, 13), (60, 4, 13), (60, 100, 4), (12, 4, 4), (1, 4, 2)],
)
def test_job_without_noise_evaluates_several_chats_per_client(
    tmp_path, monkeypatch, round_seconds, client_count, chat_count
):
    records = [{"messages": create_messages(f"{index:97}", "Done.")} for index in range(400)]
    write_records(tmp_path / "chats.jsonl", records)
    settings = {"max_length": 512, "round_seconds": round_seconds, "clients_per_round": client_count}
    trainer = load_trainer(
        ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, **settings), tmp_path
    )
    monkeypatch.setattr(StepMeter, "measure_steps", lambda _: StepTimes(1.0, 2.0))
    trainer.measure_steps()

    assert trainer.evaluate_held_out() > 0
    assert len(trainer._held_out_examples) == chat_count


def test_common_opening_that_is_trained_is_not_evaluated(tmp_path):
    def split_chats(chats):
        records = [{"messages": create_messages(*chat)} for chat in chats]
        return split_replies(create_dataset(write_records(tmp_path / "chats", records), max_length=256))

    opening = next(item for index in range(100) if not split_chats([item := ("Hi", f"Hello {index}")])[0])
    trained, held_out = split_chats([opening, *((*opening, "?", f"r{index}") for index in range(100))])

    assert opening[1] in trained and held_out and not trained & held_out
    model = create_checkpoint(tmp_path / "model")
    expected_count = sum(len(reply) + 1 for reply in held_out)
    assert evaluate_held_out(model, tmp_path / "chats")["token_count"] == expected_count


def test_eval_reads_only_the_periods_of_the_job(tmp_path):
    def write_months(name, *months):
        records = [
            {"messages": create_messages(f"q{index}", month), "created_at": f"{month}-05"}
            for month in months
            for index in range(60)
        ]
        return write_records(tmp_path / name, records)

    policy = PrivacyPolicy(min_sum_size=2, budget_period="month")
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy, periods=("2026-02",))
    model, all_path = job.export_version(0, tmp_path / "model"), write_months("all", "2026-01", "2026-02")

    assert evaluate_held_out(model, all_path) == evaluate_held_out(model, write_months("second", "2026-02"))
    assert evaluate_held_out(model, all_path, "--period", "2026-01") == evaluate_held_out(
        tmp_path / "model", write_months("first", "2026-01"), "--period", "2026-01"
    )
