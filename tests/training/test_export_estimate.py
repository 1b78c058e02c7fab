"""What a GGUF export states and accepts, against the loss that `fedlap eval` measures for its file."""

import json
from functools import partial

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.model.gguf import tokenizer
from fedlap.model.gguf.exporter import GgufExporter
from fedlap.operations.exports.kept_gain import MIN_KEPT_SHARE, write_checked_model
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.files import read_chats
from fedlap.training.evaluation.models import compute_gguf_loss
from tests.model.test_gguf_settings import remove_template
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.gguf_files import write_gguf
from tests.training.test_continuation_export import ContinuedJob
from tests.training.test_held_out import load_trainer


@pytest.fixture
def job(tmp_path):
    base_path = write_gguf(create_checkpoint(tmp_path / "source"), tmp_path / "base.gguf")
    write_chats(tmp_path / "chats.jsonl", chats_per_client=60)
    job = ContinuedJob(base_path, tmp_path, learning_rate=0.001)
    (job.asset_directory / base_path.name).symlink_to(base_path)
    return job


def train_job(job, directory, round_count, delta_factor=1):
    trainer = load_trainer(job, directory)
    for _ in range(round_count):
        trainer.start_round(block := job.get_next_block(), 0)
        for _ in range(12):
            trainer.train_step()
        job.append_version(delta_factor * trainer.finish_round().delta)
        trainer.write_block(block, job.blocks[block])
    return GgufExporter(job.chain, round_count, job.store.get_path)


def evaluate_models(directory, *names):
    paths = [directory / name for name in names]
    arguments = ["eval", *paths, "--data", directory / "chats.jsonl", "--max-length", 64, "--samples", 0]
    result = CliRunner().invoke(app, [*map(str, arguments), "--json"], catch_exceptions=False)
    return [item["loss"] for item in json.loads(result.stdout).values()]


def export_with_data(exporter, path, matrix_type=None):
    compute_loss = partial(compute_gguf_loss, read_chats(path.with_name("chats.jsonl")))
    return write_checked_model(exporter, path, matrix_type, compute_loss).kept_share


def get_refused_share(refusal):
    return float(str(refusal.value).split("the file keeps ")[1].split("%")[0]) / 100


def test_accepted_export_keeps_the_minimum_share_of_the_gain(job, tmp_path):
    exporter = train_job(job, tmp_path, 6)
    exporter.write_file(tmp_path / "rounded.gguf", None)
    job.export_version(6, tmp_path / "model")

    with pytest.raises(InvalidInputError, match=r"rounding error.*`--data CHATS`.*`--type Q8_0`"):
        write_checked_model(exporter, tmp_path / "tuned.gguf", None, None)
    with pytest.raises(InvalidInputError, match="`--type Q8_0`") as refusal:
        export_with_data(exporter, tmp_path / "tuned.gguf")
    assert write_checked_model(exporter, tmp_path / "tuned.gguf", "Q8_0", None).kept_share is None
    stated_share = export_with_data(exporter, tmp_path / "tuned.gguf", "Q8_0")

    base_loss, job_loss, *losses = evaluate_models(
        tmp_path, "base.gguf", "model", "rounded.gguf", "tuned.gguf"
    )
    shares = [(base_loss - loss) / (base_loss - job_loss) for loss in losses]
    assert shares == pytest.approx([get_refused_share(refusal), stated_share], abs=0.005)
    assert shares[0] < MIN_KEPT_SHARE <= shares[1]


def test_measured_share_of_a_continuation_is_that_of_its_own_gain(job, tmp_path):
    train_job(job, tmp_path, 6).write_file(tmp_path / "first.gguf", None)
    job.export_version(6, tmp_path / "first")
    job.start_continuation()
    exporter = train_job(job, tmp_path, 2, delta_factor=0.05)
    exporter.write_file(tmp_path / "second.gguf", None)
    job.export_version(2, tmp_path / "second")

    with pytest.raises(InvalidInputError) as refusal:
        export_with_data(exporter, tmp_path / "tuned.gguf")

    losses = evaluate_models(tmp_path, "first.gguf", "second.gguf", "first", "second", "base.gguf")
    own_share = (losses[0] - losses[1]) / (losses[2] - losses[3])
    assert own_share < (losses[4] - losses[1]) / (losses[4] - losses[3]) - 0.05
    assert get_refused_share(refusal) == pytest.approx(own_share, abs=0.02)


def test_chats_without_a_gain_give_no_share(job, tmp_path):
    exporter = train_job(job, tmp_path, 2, delta_factor=-1)

    with pytest.raises(InvalidInputError, match=r"gains -[\d.]+ nats over the base.*omit --data"):
        export_with_data(exporter, tmp_path / "tuned.gguf")


def test_base_without_a_template_is_evaluated_with_the_jobs(tmp_path, monkeypatch):
    checkpoint = create_checkpoint(tmp_path / "source")
    base_path = write_gguf(checkpoint, tmp_path / "base.gguf", change_writer=remove_template)
    write_chats(tmp_path / "chats.jsonl", chats_per_client=60)
    with monkeypatch.context() as patch:  # Release 0.5.0 had another default template.
        patch.setattr(tokenizer, "_CHATML_TEMPLATE", "Transcript: " + tokenizer._CHATML_TEMPLATE)
        job = ContinuedJob(base_path, tmp_path, learning_rate=0.001)
    (job.asset_directory / base_path.name).symlink_to(base_path)
    exporter = train_job(job, tmp_path, 2)
    GgufExporter(job.chain, 0, job.store.get_path).write_file(tmp_path / "initial.gguf", None)
    chats, losses = read_chats(tmp_path / "chats.jsonl"), []

    def record_loss(path, max_length):
        losses.append(compute_gguf_loss(chats, path, max_length))
        return losses[-1]

    write_checked_model(exporter, tmp_path / "tuned.gguf", "F32", record_loss)

    assert losses[0] == compute_gguf_loss(chats, tmp_path / "initial.gguf", 64)
    assert losses[0] != compute_gguf_loss(chats, base_path, 64)
