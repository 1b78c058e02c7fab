"""The operator writes a model's files, so they must not make a client read its own files or fetch code."""

import json
import tomllib
from pathlib import Path

import pytest
import torch
import transformers
from packaging.requirements import Requirement

from fedlap.client.trainer import ModelLoadError
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.pytorch.causal_model import load_causal_model, load_config
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint, create_messages
from tests.support.imported_job import ImportedJob

SECRET = "369042"
FILE_ARGUMENTS = {"vocab": "assets/vocabulary.json", "merges": "chats.jsonl"}


@pytest.fixture
def job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    chat = {"messages": create_messages(f"code={SECRET} please", "ok")}
    (tmp_path / "chats.jsonl").write_text(json.dumps(chat, separators=(",", ":")) + "\n")
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    (job.asset_directory / "fedlap_template.json").unlink()  # Transformers then loads the tokenizer.
    return job


def get_load_error(job, chat_path="chats.jsonl"):
    with pytest.raises(ModelLoadError) as error:
        job.load_trainer(ChatTrainer(chat_path))
    return str(error.value)


@pytest.mark.parametrize(
    ("file_name", "settings"),
    [
        ("tokenizer_config.json", FILE_ARGUMENTS),
        ("tokenizer_config.json", {"tokenizer_class": "BertTokenizer", "init_inputs": ["chats.jsonl"]}),
        ("special_tokens_map.json", FILE_ARGUMENTS),
    ],
)
def test_tokenizer_settings_cannot_name_a_file_of_the_client(job, file_name, settings, caplog):
    (job.asset_directory / "tokenizer.json").unlink()
    files = {
        "vocabulary.json": {"a": 0},
        "tokenizer_config.json": {"tokenizer_class": "GPT2Tokenizer"},
    }
    files[file_name] = files.get(file_name, {}) | settings
    for name, content in files.items():
        (job.asset_directory / name).unlink(missing_ok=True)
        (job.asset_directory / name).write_text(json.dumps(content))

    message = get_load_error(job)

    assert SECRET not in message + caplog.text and "no vocabulary" in message
    Path("chats.jsonl").rename("moved.jsonl")
    assert get_load_error(job, "moved.jsonl") == message


@pytest.mark.parametrize("name", ["vocab_file", "name_or_path", "pad_token", "any_other_setting"])
def test_loading_does_not_show_whether_a_path_exists(job, tmp_path, name):
    path = job.asset_directory / "tokenizer_config.json"
    settings = json.loads(path.read_text()) | {name: str(tmp_path / "probe")}
    path.unlink()
    path.write_text(json.dumps(settings))
    example_count = job.load_trainer(ChatTrainer("chats.jsonl"))

    (tmp_path / "probe").touch()

    assert job.load_trainer(ChatTrainer("chats.jsonl")) == example_count == 1


def test_the_key_of_an_object_cannot_name_a_file(job, tmp_path):
    path, other_path = job.asset_directory / "tokenizer_config.json", tmp_path / "tokenizer.1.0.0.json"
    settings = json.loads(path.read_text()) | {"fast_tokenizer_files": {str(other_path): 1}}
    path.unlink()
    path.write_text(json.dumps(settings))
    other_path.write_text("no tokenizer")

    assert job.load_trainer(ChatTrainer("chats.jsonl")) == 1


def test_a_tokenizer_that_needs_an_ignored_setting_is_refused_at_submission(tmp_path):
    source = create_checkpoint(tmp_path / "source")
    (source / "tokenizer.json").unlink()
    words = ["[UNK]", "[CLS]", "[SEP]", "the", "ferry", "leaves", "at", "nine", "hello", "hi"]
    (source / "vocab.txt").write_text("\n".join(words))
    (tmp_path / "other.txt").write_text("\n".join(reversed(words)))
    settings = {
        "tokenizer_class": "BertTokenizer",
        "eos_token": "[SEP]",
        "vocab": str(tmp_path / "other.txt"),
    }
    (source / "tokenizer_config.json").write_text(json.dumps(settings))

    with pytest.raises(InvalidInputError, match="depends on one of the settings vocab"):
        ImportedJob(source, tmp_path)


def test_a_nested_quantization_config_is_refused(tmp_path):
    settings = {"model_type": "gemma3", "text_config": {"quantization_config": {"quant_method": "mxfp4"}}}
    (tmp_path / "config.json").write_text(json.dumps(settings))

    with pytest.raises(InvalidInputError, match="quantization_config"):
        load_config(tmp_path)


def test_no_permitted_jinja_release_has_a_known_sandbox_escape():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    [jinja] = (x for x in map(Requirement, project["optional-dependencies"]["train"]) if x.name == "jinja2")
    assert not list(jinja.specifier.filter(f"3.1.{patch}" for patch in range(6)))


def test_load_error_omits_the_text_of_a_library_error(job, monkeypatch, caplog):
    def raise_error(*arguments, **options):
        raise RuntimeError(f"token {SECRET} is out of vocabulary")

    monkeypatch.setattr(transformers.AutoTokenizer, "from_pretrained", raise_error)

    assert get_load_error(job) == "cannot load the tokenizer files: RuntimeError, see the client's log"
    assert SECRET in caplog.text


def test_config_cannot_select_a_kernel_repository(tmp_path, monkeypatch):
    requests = []
    monkeypatch.setattr(
        transformers.modeling_utils, "lazy_import_flash_attention", lambda name, **_: requests.append(name)
    )
    path = create_checkpoint(tmp_path) / "config.json"
    setting = {"attn_implementation": "example/kernel"}
    path.write_text(json.dumps(json.loads(path.read_text()) | setting))
    assert load_causal_model(tmp_path, torch.float32).config._attn_implementation == "sdpa"
    assert requests == []

    path.write_text(json.dumps({"model_type": "gemma3", "text_config": setting}))
    assert load_config(tmp_path).text_config._attn_implementation is None
