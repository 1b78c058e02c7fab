"""The kept share that a GGUF export estimates, against the measured loss of its file."""

import pytest

from fedlap.model.gguf.exporter import GgufExporter
from fedlap.operations.exports.gguf_export import MIN_KEPT_SHARE
from fedlap.protocol.statistics import Gain
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.gguf_files import write_gguf
from tests.support.imported_job import ImportedJob
from tests.training.test_gain_definition import evaluate_held_out
from tests.training.test_held_out import load_trainer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the estimate understates the rounding's loss")
def test_accepted_export_keeps_the_minimum_share_of_the_gain(tmp_path):
    base_path = write_gguf(create_checkpoint(tmp_path / "source"), tmp_path / "base.gguf")
    chat_path = write_chats(tmp_path / "chats.jsonl", chats_per_client=60)
    job = ImportedJob(base_path, tmp_path, learning_rate=0.001)
    (job.asset_directory / base_path.name).symlink_to(base_path)
    trainer = load_trainer(job, tmp_path)
    for _ in range(6):
        trainer.start_round(block := job.get_next_block(), 0)
        for _ in range(12):
            trainer.train_step()
        job.append_version(trainer.finish_round().delta)
        trainer.write_block(block, job.blocks[block])
    _, error = GgufExporter(job.chain, 6, job.store.get_path).write_file(tmp_path / "tuned.gguf", None)
    base_loss, job_loss, file_loss = (
        evaluate_held_out(model, chat_path)["loss"]
        for model in (base_path, job.export_version(6, tmp_path / "model"), tmp_path / "tuned.gguf")
    )
    gain = Gain(version=6, first_version=6, reference_version=0, value=base_loss - job_loss, error=0, clip=4)

    kept_share = (base_loss - file_loss) / gain.value
    assert kept_share >= MIN_KEPT_SHARE or error.estimate_kept_share(gain) < MIN_KEPT_SHARE
