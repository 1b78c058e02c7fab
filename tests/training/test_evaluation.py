"""Equal weights get equal results from `fedlap eval`, whatever else their directories hold."""

import json
import shutil
from unittest.mock import Mock

import pytest
import tokenizers
import transformers
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.protocol.errors import InvalidInputError, UnavailableError
from fedlap.training.chats.files import read_chats
from fedlap.training.encoding.tokenizer import load_tokenizer
from fedlap.training.evaluation.models import create_baseline, evaluate_model
from tests.support.checkpoints import create_checkpoint, create_tokenizer, write_chats


def evaluate_directory(directory, chat_path):
    baseline = create_baseline(directory, ["When does the ferry leave?"])
    replies = [reply.example.token_ids.tolist() for reply in baseline.replies]
    return evaluate_model(directory, read_chats(chat_path), 128, 2), replies


@pytest.fixture
def original(tmp_path):
    return create_checkpoint(tmp_path / "original")


@pytest.fixture
def chat_path(tmp_path):
    return write_chats(tmp_path / "chats.jsonl", chats_per_client=2)


def test_the_processors_template_is_used_as_in_a_job(tmp_path, original, chat_path):
    changed = shutil.copytree(original, tmp_path / "changed")
    template_path = changed / "chat_template.jinja"
    (changed / "chat_template.json").write_text(json.dumps({"chat_template": template_path.read_text()}))
    template_path.unlink()

    assert evaluate_directory(changed, chat_path) == evaluate_directory(original, chat_path)


@pytest.mark.parametrize("file_name", ["generation_config.json", "config.json"])
@pytest.mark.parametrize(
    "settings",
    [
        {"stop_strings": ["</s>"]},
        {"repetition_penalty": 5.0},
        {"no_repeat_ngram_size": 1},
        {"num_beams": 3, "num_return_sequences": 2},
        {"return_dict_in_generate": True},
    ],
)
def test_replies_are_greedy_under_any_generation_settings(tmp_path, original, chat_path, file_name, settings):
    changed = shutil.copytree(original, tmp_path / "changed")
    (changed / file_name).write_text(json.dumps(json.loads((changed / file_name).read_text()) | settings))
    if file_name == "config.json":
        (changed / "generation_config.json").unlink()

    assert evaluate_directory(changed, chat_path) == evaluate_directory(original, chat_path)


def test_a_chat_that_is_skipped_for_the_loss_gives_no_sample(original, chat_path):
    tokenizer = create_tokenizer()
    tokenizer.add_tokens([f"[PAD{index}]" for index in range(10)])
    tokenizer.save_pretrained(original)
    chat_path.write_text(chat_path.read_text().replace("order 00", "[PAD9]"))

    evaluation, _ = evaluate_directory(original, chat_path)

    assert [sample.prompt for sample in evaluation.samples] == ["Where is order 01?"]


def test_an_ambiguous_name_is_refused_with_a_remedy_while_the_cluster_is_down(chat_path, monkeypatch):
    monkeypatch.setattr("fedlap.cli.model.run_operator_call", Mock(side_effect=UnavailableError("no leader")))
    (profile_path := chat_path.with_name("operator.toml")).touch()
    result = CliRunner().invoke(app, ["eval", "gpt2", "--data", chat_path, "--profile", profile_path])
    assert "OWNER/gpt2" in str(result.exception)


def test_a_hub_name_is_no_job(original, chat_path, monkeypatch):
    monkeypatch.setattr("huggingface_hub.snapshot_download", lambda *_, **options: str(original))
    (prompts_path := chat_path.with_name("prompts.txt")).write_text("Hello?\n")
    arguments = ["owner/model", original, "--data", chat_path, "--prompts", prompts_path, "--json"]

    result = CliRunner().invoke(app, ["eval", *map(str, arguments)])

    assert result.exit_code == 0, result.output
    evaluations = json.loads(result.stdout)
    assert evaluations["owner/model"] == evaluations[str(original)]


def test_a_hybrid_model_without_an_attention_layer_generates_replies(tmp_path, chat_path):
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2, "num_key_value_heads": 2}
    mamba_sizes = {"mamba_n_heads": 2, "mamba_d_head": 32, "mamba_d_state": 8, "mamba_chunk_size": 8}
    config = transformers.BambaConfig(vocab_size=264, num_hidden_layers=2, **sizes, **mamba_sizes)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(tmp_path / "model")
    create_tokenizer().save_pretrained(tmp_path / "model")

    evaluation, replies = evaluate_directory(tmp_path / "model", chat_path)

    assert len(evaluation.samples) == 2 and len(replies) == 1


@pytest.mark.parametrize("lost_text", [" ", "\n", "é"])
def test_a_tokenizer_class_cannot_lose_text_of_its_file(original, monkeypatch, lost_text):
    tokenizer, text = create_tokenizer(), "At nine.\nCafé"
    tokenizer.backend_tokenizer.normalizer = tokenizers.normalizers.Replace(lost_text, "")
    monkeypatch.setattr("transformers.AutoTokenizer.from_pretrained", lambda *_, **options: tokenizer)
    assert load_tokenizer(original).encode(text) == create_tokenizer().encode(text) != tokenizer.encode(text)


def test_a_tokenizer_that_loses_spaces_is_refused(original):
    tokenizer = create_tokenizer()
    tokenizer.backend_tokenizer.normalizer = tokenizers.normalizers.Replace(" ", "")
    tokenizer.save_pretrained(original)
    with pytest.raises(InvalidInputError, match="keeps spaces"):
        load_tokenizer(original)


def test_a_tokenizer_file_may_normalise_text(original):
    tokenizer = create_tokenizer()
    tokenizer.backend_tokenizer.normalizer = tokenizers.normalizers.Lowercase()
    tokenizer.save_pretrained(original)
    assert load_tokenizer(original).tokenize("Hi") == ["h", "i"]
