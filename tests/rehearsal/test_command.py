"""Whole rehearsals of a tiny model."""

import json

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.rehearsal import rehearse_job
from tests.support.checkpoints import create_checkpoint, write_chats


@pytest.fixture
def job_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    create_checkpoint(tmp_path / "model")
    write_chats(tmp_path / "chats.jsonl", client_count=4, chats_per_client=20)
    (path := tmp_path / "job.toml").write_text(
        'model = "model"\nrounds = 6\nclients_per_round = 4\nlocal_steps = 4\nlearning_rate = 0.003\n'
    )
    return path


def test_a_sweep_shows_that_noise_costs_learning(job_path):
    arguments = "job rehearse job.toml --data chats.jsonl --sweep privacy_epsilon=inf,1 --processes 1 --json"
    result = CliRunner().invoke(app, arguments.split(), catch_exceptions=False)

    exact, noisy = json.loads(result.stdout)
    assert [exact["settings"], noisy["settings"]] == [{"privacy_epsilon": "inf"}, {"privacy_epsilon": 1}]
    assert exact["initial_loss"] == noisy["initial_loss"] and len(exact["curve"]) == 7
    assert exact["final_loss"] + 0.2 < min(exact["initial_loss"], noisy["final_loss"])
    assert min(exact["drift"], noisy["drift"]) > 0.01 and "epsilon 1," in noisy["privacy"]
    # A private step has 128 tokens, and one without noise an example of 57.
    for item, step_tokens in ((exact, 57), (noisy, 128)):
        assert 0.8 < item["hours"] / (6 * 4 * step_tokens / 16 / 3600) < 2
        assert item["phone_hours"] > 3 * item["hours"]
    assert "Run 2 of 2: Loss" in result.stderr
    assert f"{noisy['final_loss']:.4f}" in job_path.with_name("rehearsal.html").read_text()


def test_a_job_without_noise_learns_on_several_processes(job_path):
    overrides = {"privacy_epsilon": "inf", "overlap": False}
    [result] = rehearse_job(
        job_path,
        "chats.jsonl",
        overrides=overrides,
        sweep={"name": ["<b>"]},
        page_path="page.html",
        process_count=2,
    )

    assert result.final_loss < result.initial_loss - 0.2
    assert result.upload_bytes_per_phone > 0 and result.download_bytes_per_phone > 0
    page = job_path.with_name("page.html").read_text()
    assert "name=&lt;b&gt;" in page and "name=<b>" not in page
