import json

import numpy as np
import pytest
import torch
import transformers
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.files import read_chats
from fedlap.training.evaluation.general_prompts import GENERAL_PROMPTS, read_prompts
from fedlap.training.evaluation.models import create_baseline, evaluate_model
from fedlap.training.evaluation.monitor import VersionMonitor
from tests.support.checkpoints import create_checkpoint, create_messages, write_chats
from tests.support.imported_job import ImportedJob

PROMPTS = ["Why?", "What is the capital of Peru?", "Count to ten."]


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Holds the exports 0, 1 and 2 of a job whose versions drift ever further, and the input files."""
    directory = tmp_path_factory.mktemp("drift")
    job = ImportedJob(create_checkpoint(directory / "source"), directory)
    for scale in (0.01, 0.2):
        job.append_version(np.random.default_rng(0).normal(0, scale, job.blocks[0].size))
    for version in range(3):
        job.export_version(version, directory / str(version))
    write_chats(directory / "chats.jsonl", chats_per_client=2)
    (directory / "prompts.txt").write_text("\n".join(PROMPTS))
    return directory


def compute_exact_divergences(baseline_directory, model_directory, prompt):
    tokenizer = transformers.AutoTokenizer.from_pretrained(baseline_directory)
    baseline, model = (
        transformers.AutoModelForCausalLM.from_pretrained(path, dtype=torch.float32).requires_grad_(False)
        for path in (baseline_directory, model_directory)
    )
    inputs = tokenizer.apply_chat_template(
        create_messages(prompt), add_generation_prompt=True, return_tensors="pt"
    )
    token_ids = baseline.generate(**inputs, max_new_tokens=48, do_sample=False)
    start = inputs["input_ids"].shape[1] - 1
    expected, actual = (item(token_ids).logits[0, start:-1].softmax(1) for item in (baseline, model))
    return (expected * (expected / actual).log()).sum(1)


def run_evaluation(*arguments):
    command = ["eval", *arguments, "--data", "chats.jsonl", "--prompts", "prompts.txt", "--samples", "1"]
    return CliRunner().invoke(app, command, catch_exceptions=False).stdout


def test_drift_is_the_kl_divergence_on_the_baselines_greedy_replies(directory, monkeypatch):
    expected = {text: compute_exact_divergences(directory / "0", directory / "2", text) for text in PROMPTS}
    expected_drift = torch.cat(list(expected.values())).mean().item()
    chats = read_chats(directory / "chats.jsonl")

    evaluation = evaluate_model(directory / "2", chats, 64, 3, create_baseline(directory / "0", PROMPTS))
    monkeypatch.setattr("fedlap.training.evaluation.drift._TOP_TOKEN_COUNT", 128)
    truncated = evaluate_model(directory / "2", chats, 64, 0, create_baseline(directory / "0", PROMPTS))

    assert evaluation.drift == pytest.approx(expected_drift, rel=1e-4)
    assert [sample.prompt for sample in evaluation.drift_samples] == sorted(
        PROMPTS, key=lambda text: -expected[text].mean()
    )
    assert expected_drift / 2 < truncated.drift < expected_drift


def test_a_baseline_reply_ends_with_its_stop_token(tmp_path):
    source = create_checkpoint(tmp_path / "source")
    model = transformers.AutoModelForCausalLM.from_pretrained(source)
    model.model.embed_tokens.weight.data[:, 0] = 1
    model.model.embed_tokens.weight.data[257, 0] = 100
    model.save_pretrained(tmp_path / "stopping")
    transformers.AutoTokenizer.from_pretrained(source).save_pretrained(tmp_path / "stopping")

    (reply,) = create_baseline(tmp_path / "stopping", ["Why?" * 500]).replies

    assert reply.example.token_ids[reply.example.target_positions].tolist() == [257]
    assert len(reply.example.token_ids) == 513


def test_eval_measures_drift_from_version_0_or_not_at_all(directory, monkeypatch):
    monkeypatch.chdir(directory)

    evaluations = json.loads(run_evaluation("2", "1", "0", "--json"))

    assert evaluations["2"]["drift"] > evaluations["1"]["drift"] > evaluations["0"]["drift"] == 0
    assert evaluations["0"]["drift_samples"] == []
    assert json.loads(run_evaluation("2", "--baseline", "0", "--json")) == {"2": evaluations["2"]}
    assert f"{evaluations['2']['drift']:.4f}" in run_evaluation("0", "2")
    assert json.loads(run_evaluation("1", "2", "--json"))["2"]["drift"] is None
    assert "--baseline" in run_evaluation("2")


def test_eval_downloads_a_hub_name_without_an_owner(directory, monkeypatch):
    monkeypatch.chdir(directory)
    downloads = {"distilgpt2": directory / "0"}
    monkeypatch.setattr("fedlap.model.checkpoint._download_files", lambda name, *_: downloads[name])

    evaluations = json.loads(run_evaluation("distilgpt2", "0", "--json"))

    assert evaluations["distilgpt2"]["loss"] == evaluations["0"]["loss"]


def test_a_model_with_another_vocabulary_has_no_drift(directory, tmp_path):
    tokenizer = transformers.AutoTokenizer.from_pretrained(create_checkpoint(tmp_path))
    tokenizer.add_tokens(["order"])
    tokenizer.save_pretrained(tmp_path)
    baseline = create_baseline(directory / "0", PROMPTS)

    assert evaluate_model(tmp_path, read_chats(directory / "chats.jsonl"), 64, 0, baseline).drift is None


def test_a_version_above_the_drift_limit_is_never_the_best(directory):
    monitor = VersionMonitor(directory / "chats.jsonl", directory / "prompts.txt", None, 0.05)

    evaluations = [monitor.evaluate_version(version, directory / str(version)) for version in range(3)]

    assert [evaluation.violation is None for evaluation in evaluations] == [True, True, False]
    assert evaluations[2].best_version == min(evaluations[:2], key=lambda item: item.loss).version


@pytest.mark.parametrize(("max_regression", "max_drift"), [(1e9, None), (None, 1e9)])
def test_a_version_with_nan_weights_exceeds_either_limit(directory, tmp_path, max_regression, max_drift):
    model = transformers.AutoModelForCausalLM.from_pretrained(create_checkpoint(tmp_path))
    model.model.norm.weight.data[0] = torch.nan
    model.save_pretrained(tmp_path)
    monitor = VersionMonitor(directory / "chats.jsonl", directory / "prompts.txt", max_regression, max_drift)
    monitor.evaluate_version(0, directory / "0")

    assert "nan" in monitor.evaluate_version(1, tmp_path).violation


def test_prompts_are_the_non_blank_lines(tmp_path):
    (tmp_path / "prompts").write_bytes("\ufeffWhy?\r\n\r\n ¿Qué?".encode())

    assert read_prompts(tmp_path / "prompts") == ["Why?", "¿Qué?"]
    assert read_prompts(None) == list(GENERAL_PROMPTS)


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [("a.txt", b" \n", "no prompt"), ("a.txt", b"\xff\xfe", "UTF-8"), ("a.jsonl", b"{}", "plain text")],
)
def test_a_bad_prompt_file_is_refused(tmp_path, name, content, message):
    (tmp_path / name).write_bytes(content)

    with pytest.raises(InvalidInputError, match=message):
        read_prompts(tmp_path / name)


def test_evaluation_applies_the_biases_of_linear_layers(tmp_path):
    source, other = create_checkpoint(tmp_path / "source"), create_checkpoint(tmp_path / "other")
    model = transformers.AutoModelForCausalLM.from_pretrained(source, mlp_bias=True)
    torch.nn.init.normal_(model.model.layers[0].mlp.down_proj.bias)
    model.save_pretrained(other)
    chats = read_chats(write_chats(tmp_path / "chats.jsonl", chats_per_client=1))
    expected_drift = compute_exact_divergences(source, other, PROMPTS[0]).mean().item()
    drift = evaluate_model(other, chats, 64, 0, create_baseline(source, PROMPTS[:1])).drift
    assert drift == pytest.approx(expected_drift, rel=1e-3)
