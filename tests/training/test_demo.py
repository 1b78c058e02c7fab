import json
import re

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.model.provenance import verify_export
from fedlap.training.chats.files import read_chats
from fedlap.training.evaluation.models import compute_held_out_loss
from tests.support.checkpoints import create_checkpoint


def test_the_demo_lowers_the_loss_and_exports_the_model_that_it_reports(tmp_path, monkeypatch, capfd):
    monkeypatch.setattr("fedlap.simulation.demo.job._MAX_CLIENT_COUNT", 2)
    model, output_directory = create_checkpoint(tmp_path / "model"), tmp_path / "demo"
    arguments = ["demo", "--model", str(model), "--rounds", "3", "--output-dir", str(output_directory)]

    output = CliRunner().invoke(app, arguments, catch_exceptions=False).stdout

    assert "unfinished" not in capfd.readouterr().err
    report = json.loads((output_directory / "report.json").read_text())
    eval_path, train_path = (output_directory / "demo-chats" / name for name in ("eval.jsonl", "train.jsonl"))
    loss = compute_held_out_loss(output_directory / "model", eval_path, 64)
    assert loss == pytest.approx(report["eval_loss_final"], rel=1e-5)
    assert loss < report["eval_loss_initial"]
    assert f"{report['eval_loss_final']:.3f} after" in output
    ratio, solo_ratio = map(float, re.findall(r"([\d.]+) \((?:wall-clock time|against one client)", output))
    assert ratio == pytest.approx(report["time_ratio"], abs=0.01)
    assert solo_ratio == pytest.approx(report["wall_seconds"] / (3 * report["solo_train_seconds"]), abs=0.01)
    assert ("shaped with tc" in output) == (report["shaping"] == "tc")
    assert verify_export(output_directory / "model").version == 3
    training_messages = [chat.messages for chat in read_chats(train_path)]
    assert not any(chat.messages in training_messages for chat in read_chats(eval_path))
