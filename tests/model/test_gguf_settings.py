"""A GGUF file has the prompts, tokens and logits of llama.cpp, or is refused."""

import random

import gguf
import numpy as np
import pytest
import tokenizers

from fedlap.client.store.seed import seed_base_file
from fedlap.model.gguf.checkpoint import convert_to_directory
from fedlap.model.gguf.exporter import GgufExporter, list_gguf_blobs
from fedlap.model.importer import import_checkpoint
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.encoding.tokenizer import load_tokenizer
from tests.support.checkpoints import CHATML_TEMPLATE, create_checkpoint
from tests.support.gguf_files import write_gguf
from tests.support.imported_job import ImportedJob

MESSAGES = [{"role": "user", "content": "Hi"}]


@pytest.fixture(scope="module")
def checkpoint(tmp_path_factory):
    return create_checkpoint(tmp_path_factory.mktemp("checkpoint"))


@pytest.fixture
def convert_file(checkpoint, tmp_path):
    def convert_changed_file(change_writer):
        path = write_gguf(checkpoint, tmp_path / "model.gguf", change_writer=change_writer)
        return convert_to_directory(path, tmp_path / "model")

    return convert_changed_file


def set_pieces(writer, scores):
    """Give the file a SentencePiece vocabulary. `scores` has the pieces of more than one character."""
    tokens = [*(f"<0x{byte:02X}>" for byte in range(256)), "<|im_start|>", "<|im_end|>", "▁", "a", "b"]
    writer.add_tokenizer_model("llama")
    writer.add_token_list([*tokens, *scores])
    writer.add_token_scores([0.0] * len(tokens) + list(scores.values()))
    writer.add_token_types([6] * 256 + [3, 3] + [1] * (3 + len(scores)))


def remove_template(writer):
    del writer.kv_data[0]["tokenizer.chat_template"]


def set_normal_end_token(writer, text):
    writer.kv_data[0]["tokenizer.ggml.tokens"].value[257] = text
    writer.kv_data[0]["tokenizer.ggml.token_type"].value[257] = gguf.TokenType.NORMAL
    writer.add_chat_template(CHATML_TEMPLATE.replace("<|im_end|>", text))


def remove_bos_token(writer):
    del writer.kv_data[0]["tokenizer.ggml.bos_token_id"]
    writer.add_add_bos_token(True)


@pytest.mark.parametrize(
    ("change_writer", "message"),
    [
        (lambda writer: writer.add_rope_scaling_attn_factors(2.0), "attn_factor is 2.0"),
        (lambda writer: writer.add_causal_attention(False), "causal is False"),
        (lambda writer: writer.add_add_eos_token(True), "add_eos_token is True"),
        (lambda writer: writer.add_float32("llama.future_scale", 2), "--remove-metadata llama.future_scale"),
        (lambda writer: writer.add_bool("tokenizer.ggml.future", True), "tokenizer.ggml.future"),
        (lambda writer: writer.add_name("Phi-3.5 Mini"), "Phi-3.*--general-name"),
        (lambda writer: writer.add_tensor("blk.0.attn_q.bias", np.ones(32, "f")), "blk.0.attn_q.bias"),
        (lambda writer: set_pieces(writer, {"ba": -1000.0, "ab": -1000.0}), "scores.*tokenizer.model"),
        (lambda writer: set_normal_end_token(writer, "<stop>"), "eos_token_id.*'<stop>'"),
        (lambda writer: (set_normal_end_token(writer, "<stop>"), remove_template(writer)), "--chat-template"),
        (remove_bos_token, "lacks the key tokenizer.ggml.bos_token_id"),
    ],
)
def test_setting_that_only_llama_cpp_applies_is_refused_except_by_a_running_jobs_client(
    checkpoint, tmp_path, change_writer, message
):
    path = write_gguf(checkpoint, tmp_path / "model.gguf", change_writer=change_writer)

    seed_base_file(tmp_path / "client", path)
    with pytest.raises(InvalidInputError, match=f"model.gguf: .*{message}"):
        import_checkpoint(path, compute_chunks_digest)
    with pytest.raises(InvalidInputError, match=f"model.gguf: .*{message}"):
        convert_to_directory(path, tmp_path / "model")


def test_eos_token_ids_of_ollama_change_no_asset(checkpoint, tmp_path):
    def add_token_ids(writer):
        writer.add_array("tokenizer.ggml.eos_token_ids", [257, 256])

    plain_path = write_gguf(checkpoint, tmp_path / "plain.gguf")
    path = write_gguf(checkpoint, tmp_path / "model.gguf", change_writer=add_token_ids)

    expected, actual = (import_checkpoint(x, compute_chunks_digest).layout.assets for x in (plain_path, path))

    assert actual == expected


def test_settings_without_an_effect_are_accepted(convert_file):
    def change_writer(writer):
        writer.add_name("Dolphin 3")
        writer.add_vocab_size(264)
        writer.add_rope_scaling_attn_factors(1.0)
        writer.add_causal_attention(True)
        writer.add_sliding_window(4)
        writer.add_add_eos_token(False)
        writer.add_pad_token_id(0)
        writer.add_string("quantize.imatrix.file", "imatrix.dat")
        set_pieces(writer, {"ab": -1.0, "▁▁": -1.0})  # They never compete for a symbol.

    assert load_tokenizer(convert_file(change_writer)).tokenize(" ab") == ["▁▁", "ab"]


@pytest.mark.parametrize("text", ["<|im_end|>", "<|eot_id|>", "<end_of_turn>"])
def test_known_end_of_turn_token_is_special_whatever_its_type(convert_file, text):
    def change_writer(writer):
        set_normal_end_token(writer, text)
        writer.add_eos_token_id(256)

    tokenizer = load_tokenizer(convert_file(change_writer))

    assert tokenizer.encode(text) == [257] and tokenizer.added_tokens_decoder[257].special


def merge_leftmost_pairs(pieces, scores):
    while indexes := [i for i in range(len(pieces) - 1) if pieces[i] + pieces[i + 1] in scores]:
        index = max(indexes, key=lambda i: (scores[pieces[i] + pieces[i + 1]], -i))
        pieces[index : index + 2] = [pieces[index] + pieces[index + 1]]
    return pieces


@pytest.mark.parametrize("omitted_length", [None, 15, 3])
def test_runs_of_spaces_with_one_score_merge_from_the_left(convert_file, omitted_length):
    """The vocabularies of Llama 2 and Mistral have such runs."""
    lengths = [2, 4, 8, 5, 16, 12, 13, 6, 3, 7, 9, 10, 11, 14, 15]
    scores = {"▁a": -1.0} | {"▁" * length: -1e9 for length in lengths if length != omitted_length}
    directory = convert_file(lambda writer: set_pieces(writer, scores))
    tokenizer, generator = tokenizers.Tokenizer.from_file(str(directory / "tokenizer.json")), random.Random(0)

    for length in range(70):
        text = f"a{' ' * length}{generator.choice('ab')}"
        assert tokenizer.encode(text).tokens == merge_leftmost_pairs(
            list(f"▁{text}".replace(" ", "▁")), scores
        )


@pytest.mark.parametrize(
    "change_writer", [remove_template, lambda writer: writer.add_chat_template("chatml")]
)
def test_file_without_a_template_is_prompted_in_chatml(convert_file, change_writer):
    tokenizer = load_tokenizer(convert_file(change_writer))

    prompt = tokenizer.apply_chat_template(MESSAGES, tokenize=False, add_generation_prompt=True)

    assert prompt == "<|im_start|>user\nHi<|im_end|>\n<|im_start|>assistant\n"


def test_chat_with_tools_has_the_tool_use_template(convert_file):
    def change_writer(writer):
        remove_template(writer)
        writer.add_string("tokenizer.chat_template.tool_use", "Tools")

    tokenizer = load_tokenizer(convert_file(change_writer))

    assert tokenizer.apply_chat_template(MESSAGES, tools=[{"name": "note"}], tokenize=False) == "Tools"
    assert tokenizer.apply_chat_template(MESSAGES, tokenize=False).startswith("<|im_start|>user")


def test_prompt_starts_with_the_bos_token_although_the_template_has_it_later(convert_file):
    def change_writer(writer):
        writer.add_chat_template("\n{{ messages[0].content }}{{ bos_token }}\n  \n")
        writer.add_add_bos_token(True)

    prompt = load_tokenizer(convert_file(change_writer)).apply_chat_template(MESSAGES, tokenize=False)

    assert prompt == "<|im_start|>\nHi<|im_start|>\n  "


def test_export_of_a_base_without_a_template_has_the_trained_one(checkpoint, tmp_path):
    base_path = write_gguf(checkpoint, tmp_path / "base.gguf", change_writer=remove_template)
    job = ImportedJob(base_path, tmp_path)
    blob_paths = {digest: job.store.get_path(digest) for digest in list_gguf_blobs(job.chain, 0)}

    GgufExporter(job.chain, 0, blob_paths.__getitem__).write_file(tmp_path / "export.gguf", None)

    export, base = gguf.GGUFReader(tmp_path / "export.gguf"), gguf.GGUFReader(base_path)
    template = export.get_field("tokenizer.chat_template").contents()
    assert template == (job.asset_directory / "chat_template.jinja").read_text()
    assert all(
        np.array_equal(new.data, old.data) for new, old in zip(export.tensors, base.tensors, strict=True)
    )
