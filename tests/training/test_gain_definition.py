"""Clients estimate the loss that `fedlap eval --held-out` computes, whatever the size of their sample."""

import json
import random

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client.trainer import StepTimes
from fedlap.protocol.job import Comparison
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.chats.files import ChatFile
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


def write_common_opening_chats(path):
    """Write three chats in each of three months. All have one held-out opening, and all are trained."""

    def create_records(reply, months):
        return [
            {"messages": create_messages("Hi", reply, "?", f"r{index}"), "created_at": f"2026-{month:02}-05"}
            for index, month in enumerate(months)
        ]

    def is_held_out(records):
        return ChatFile(write_records(path, records)).index["is_held_out"].any()

    replies = (f"Hello {index}" for index in range(100))
    reply = next(item for item in replies if is_held_out(create_records(item, [1])))
    records = create_records(reply, [1, 2, 3] * 10)
    numbers = ChatFile(write_records(path, records)).index["is_held_out"]
    trained = [record for record, number in zip(records, numbers, strict=True) if number == 0]
    by_month = [[item for item in trained if item["created_at"][6] == month][:3] for month in "123"]
    assert not is_held_out([record for month_records in by_month for record in month_records])
    return path


@pytest.mark.parametrize("periods", [(), ("2026-01", "2026-02", "2026-03"), ("2026-01", "2026-02")])
def test_eval_of_other_periods_than_the_jobs_uses_no_trained_reply(tmp_path, periods):
    chat_path = write_common_opening_chats(tmp_path / "chats")
    policy = PrivacyPolicy(min_sum_size=2, budget_period="month") if periods else None
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy, periods=periods)
    model = job.export_version(0, tmp_path / "model")

    arguments = ["eval", model, "--data", chat_path, "--held-out", "--samples", 0, "--period", "2026-03"]
    result = CliRunner().invoke(app, list(map(str, arguments)))

    assert "no held-out chat" in str(result.exception)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a client reads no chat of another period")
def test_client_evaluates_no_trained_chat_in_a_subset_of_the_trained_periods(tmp_path):
    chat_file = ChatFile(write_common_opening_chats(tmp_path / "chats"))
    chat_file.select_periods(("2026-03",))

    assert not (chat_file.index["is_held_out"] > 0).any()


def load_measured_trainer(job, directory, monkeypatch):
    """Return a trainer whose step takes 1 s, with about 80 held-out chats of nearly 128 tokens."""
    records = [{"messages": create_messages(f"{index:97}", "Done.")} for index in range(800)]
    write_records(directory / "chats.jsonl", records)
    trainer = load_trainer(job, directory)
    monkeypatch.setattr(StepMeter, "measure_steps", lambda _: StepTimes(1.0, 2.0))
    trainer.measure_steps()
    return trainer


@pytest.mark.parametrize("policy", [None, PrivacyPolicy(min_sum_size=2)], ids=["noiseless", "private"])
@pytest.mark.parametrize(("round_seconds", "chat_count"), [(None, 22), (600, 22), (12, 4), (1, 2)])
def test_sample_of_an_evaluation_job_fits_round_seconds(
    tmp_path, monkeypatch, policy, round_seconds, chat_count
):
    settings = {"max_length": 512, "round_seconds": round_seconds, "local_steps": 80}
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy, **settings)
    blocks = job.chain.manifests[0].blocks
    comparison = Comparison(baseline="job@0", candidate="job@1", baseline_blocks=blocks, stripe_count=1)
    job.descriptor = replace(job.descriptor, comparison=comparison)
    trainer = load_measured_trainer(job, tmp_path, monkeypatch)

    assert trainer.evaluate_held_out() > 0
    assert len(trainer._held_out_examples) == chat_count


def test_reload_of_the_model_keeps_the_sample_within_round_seconds(tmp_path, monkeypatch):
    settings = {"max_length": 512, "round_seconds": 12, "clients_per_round": 4}
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, **settings)
    job.load_trainer(trainer := load_measured_trainer(job, tmp_path, monkeypatch))

    assert trainer.evaluate_held_out() > 0
    assert len(trainer._held_out_examples) == 4
