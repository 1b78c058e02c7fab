"""AutoTokenizer gives an export's prompts the token ids that its job trained."""

import json

import pytest
import tokenizers
import transformers
from tokenizers import decoders, normalizers, pre_tokenizers

from fedlap.model.importer import Inspection
from fedlap.training.encoding.client_encoder import ClientEncoder
from fedlap.training.encoding.compiled_template import TABLE_FILE_NAME
from fedlap.training.pytorch.causal_model import load_encoder
from tests.support.checkpoints import create_checkpoint, create_messages
from tests.support.gguf_files import write_gguf
from tests.support.imported_job import ImportedJob
from tests.training.test_compiled_template import encode_chat

MESSAGES = create_messages("Is room 1 free?", "Steps:\n\n1. E\u0301te\u0301")
SPECIAL_TOKENS = ["<|im_start|>", "<|im_end|>"]


def write_tokenizer(directory, definition, tokenizer_class, is_normalized=False):
    definition.add_special_tokens(
        [tokenizers.AddedToken(x, normalized=is_normalized) for x in SPECIAL_TOKENS]
    )
    definition.save(str(directory / "tokenizer.json"))
    settings = {"tokenizer_class": tokenizer_class, "eos_token": "<|im_end|>", "legacy": False}
    (directory / "tokenizer_config.json").write_text(json.dumps(settings))
    return directory


def create_legacy_definition():
    tokens = [*(f"<0x{byte:02X}>" for byte in range(256)), *SPECIAL_TOKENS, "<s>", "<unk>", "▁"]
    vocabulary = {token: index for index, token in enumerate(tokens)}
    definition = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [], byte_fallback=True))
    definition.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    definition.decoder = decoders.Sequence([decoders.Replace("▁", " "), decoders.ByteFallback()])
    return definition


def create_byte_level_definition(splits_digits=True):
    tokens = [*sorted(pre_tokenizers.ByteLevel.alphabet()), *SPECIAL_TOKENS, "ĊĊ"]
    vocabulary = {token: index for index, token in enumerate(tokens)}
    definition = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [("Ċ", "Ċ")]))
    steps = [pre_tokenizers.Digits(True)] * splits_digits
    definition.pre_tokenizer = pre_tokenizers.Sequence([*steps, pre_tokenizers.ByteLevel(False)])
    definition.decoder = decoders.ByteLevel()
    return definition


def assert_export_tokens(job, export):
    tokenizer = transformers.AutoTokenizer.from_pretrained(export)
    token_ids = tokenizer.apply_chat_template(MESSAGES, return_dict=False)
    for encoder in ClientEncoder(job.asset_directory, 256, isolates_jinja=False), load_encoder(export, 256):
        [(trained_ids, _)] = encode_chat(encoder, {"messages": MESSAGES})
        assert trained_ids == token_ids[: len(trained_ids)] and trained_ids[-1] == tokenizer.eos_token_id


@pytest.mark.parametrize(
    ("family", "create_definition", "tokenizer_class", "is_normalized"),
    [
        ("llama", create_legacy_definition, "LlamaTokenizer", False),
        ("llama", create_legacy_definition, "LlamaTokenizer", True),
        ("llama", create_legacy_definition, "PreTrainedTokenizerFast", True),
        ("llama", create_byte_level_definition, "GPT2Tokenizer", False),
        ("qwen2", create_byte_level_definition, "PreTrainedTokenizerFast", False),
    ],
)
def test_export_tokenises_as_its_job_and_is_imported_unchanged(
    tmp_path, family, create_definition, tokenizer_class, is_normalized
):
    source = create_checkpoint(tmp_path / "source", family)
    job = ImportedJob(write_tokenizer(source, create_definition(), tokenizer_class, is_normalized), tmp_path)

    export = job.export_version(0, tmp_path / "export")

    assert_export_tokens(job, export)
    assert (export / TABLE_FILE_NAME).is_file()
    assert load_encoder(export, 256).template.stop_token_ids == [257]
    assert ImportedJob(export, tmp_path / "next").descriptor.layout.assets == job.descriptor.layout.assets
    if family != "qwen2":
        assert (export / "tokenizer.json").read_bytes() == (source / "tokenizer.json").read_bytes()


def test_class_with_the_steps_of_tokenizer_json_is_kept(tmp_path):
    definition = create_byte_level_definition(splits_digits=False)
    source = write_tokenizer(create_checkpoint(tmp_path / "source"), definition, "GPT2Tokenizer")

    export = ImportedJob(source, tmp_path).export_version(0, tmp_path / "export")

    for name in "tokenizer.json", "tokenizer_config.json":
        assert (export / name).read_bytes() == (source / name).read_bytes()


@pytest.mark.xfail(strict=True, reason="the assets of a job of 0.5.0 are fixed by its descriptor")
def test_export_of_a_job_with_unaligned_assets_tokenises_as_the_job(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "tests.support.imported_job.inspect_model", lambda assets, _: Inspection(None, assets)
    )
    source = create_checkpoint(tmp_path / "source")
    job = ImportedJob(write_tokenizer(source, create_legacy_definition(), "LlamaTokenizer"), tmp_path)

    assert_export_tokens(job, job.export_version(0, tmp_path / "export"))


@pytest.mark.xfail(strict=True, reason="Transformers forces Qwen2Tokenizer, whose NFC llama.cpp lacks")
def test_directory_export_of_a_qwen2_gguf_job_tokenises_as_the_job(tmp_path):
    path = write_gguf(create_checkpoint(tmp_path / "source", "qwen2"), tmp_path / "model.gguf")
    job = ImportedJob(path, tmp_path)

    assert_export_tokens(job, job.export_version(0, tmp_path / "export"))
