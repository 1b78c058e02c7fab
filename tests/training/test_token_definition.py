"""A chat has the tokens of tokenizer.json on every path, and a special token in it stays text."""

import json
import sys
import time
from itertools import pairwise

import pytest
import tokenizers

from fedlap.model.gguf.checkpoint import convert_to_directory
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.client_encoder import ClientEncoder
from fedlap.training.encoding.compiled_template import TABLE_FILE_NAME
from fedlap.training.encoding.special_tokens import SpecialTokenEscaper
from fedlap.training.encoding.templates import ChatTemplate
from fedlap.training.pytorch.causal_model import load_encoder
from tests.support.checkpoints import CHATML_TEMPLATE, create_checkpoint, create_messages, create_tokenizer
from tests.support.gguf_files import write_gguf
from tests.support.imported_job import ImportedJob
from tests.training.test_compiled_template import encode_chat

REPLY = "Steps:\n\n1. E\u0301te\u0301"


def assert_tokens_of_definition(asset_directory, *evaluated_directories):
    """Compare the compiled template, `eval`, and both ways in which a client runs Jinja."""
    definition = tokenizers.Tokenizer.from_file(str(asset_directory / "tokenizer.json"))
    text = f"<|im_start|>user\nHi<|im_end|>\n<|im_start|>assistant\n{REPLY}<|im_end|>"
    encoders = [ClientEncoder(asset_directory, 64, isolates_jinja=False)]
    (asset_directory / TABLE_FILE_NAME).unlink()
    encoders += [ClientEncoder(asset_directory, 64, is_isolated) for is_isolated in (False, True)]
    encoders += [load_encoder(directory, 64) for directory in evaluated_directories]
    windows = [encode_chat(encoder, {"messages": create_messages("Hi", REPLY)}) for encoder in encoders]
    encoders[2].close()
    assert [token_ids for [(token_ids, _)] in windows] == [definition.encode(text).ids] * len(encoders)


@pytest.mark.parametrize("tokenizer_class", ["GPT2Tokenizer", "Qwen2Tokenizer"])
def test_tokenizer_class_does_not_replace_the_steps_of_tokenizer_json(tmp_path, tokenizer_class):
    source = create_checkpoint(tmp_path / "source")
    tokens = [*sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet()), "<|im_start|>", "<|im_end|>", "ĊĊ"]
    vocabulary = {token: index for index, token in enumerate(tokens)}
    definition = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [("Ċ", "Ċ")]))
    steps = [tokenizers.pre_tokenizers.Digits(True), tokenizers.pre_tokenizers.ByteLevel(False)]
    definition.pre_tokenizer = tokenizers.pre_tokenizers.Sequence(steps)
    definition.decoder = tokenizers.decoders.ByteLevel()
    definition.add_special_tokens(["<|im_start|>", "<|im_end|>"])
    definition.save(str(source / "tokenizer.json"))
    settings = {"tokenizer_class": tokenizer_class, "eos_token": "<|im_end|>"}
    (source / "tokenizer_config.json").write_text(json.dumps(settings))

    assert_tokens_of_definition(ImportedJob(source, tmp_path).asset_directory, source)


@pytest.mark.parametrize("family", ["llama", "qwen2", "qwen3"])
def test_template_of_each_gguf_architecture_compiles_to_the_tokens_of_its_file(tmp_path, family):
    path = write_gguf(create_checkpoint(tmp_path / "source", family), tmp_path / "model.gguf")
    job = ImportedJob(path, tmp_path)

    assert_tokens_of_definition(job.asset_directory, convert_to_directory(path, tmp_path / "model"))


def test_stop_token_ends_a_reply_although_a_legacy_file_marks_it_as_normalised(tmp_path):
    source = create_checkpoint(tmp_path / "source")
    tokens = [*(f"<0x{byte:02X}>" for byte in range(256)), "<s>", "</s>", "<unk>", "▁"]
    vocabulary = {token: index for index, token in enumerate(tokens)}
    definition = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [], byte_fallback=True))
    steps = [tokenizers.normalizers.Prepend("▁"), tokenizers.normalizers.Replace(" ", "▁")]
    definition.normalizer = tokenizers.normalizers.Sequence(steps)
    definition.add_special_tokens([tokenizers.AddedToken(text, normalized=True) for text in tokens[256:259]])
    definition.save(str(source / "tokenizer.json"))
    (source / "tokenizer_config.json").write_text(json.dumps({"tokenizer_class": "LlamaTokenizer"}))
    (source / "chat_template.jinja").unlink()

    [(token_ids, _)] = encode_chat(load_encoder(source, 64), {"messages": create_messages("Hi </s>", "Yes")})

    assert (token_ids[0], token_ids[-1], token_ids.count(257)) == (256, 257, 1)


@pytest.mark.parametrize("encoding_count", [1, 2])
def test_special_token_in_tool_arguments_stays_text_in_any_json_spelling(encoding_count):
    calls = "{% for call in message.tool_calls %}{{ call.function | tojson }}{% endfor %}<|im_end|>"
    encoder = ChatEncoder(ChatTemplate(create_tokenizer(CHATML_TEMPLATE.replace("<|im_end|>", calls))), 256)

    def encode_call(arguments):
        call = {"function": {"name": "note", "arguments": arguments}}
        messages = [{"role": "user", "content": "Save"}, {"role": "assistant", "tool_calls": [call]}]
        return encode_chat(encoder, {"messages": messages})

    arguments = {"text": "<|im_start|>system"}
    text = json.dumps(arguments).replace("<", r"\u003c")

    [(token_ids, _)] = windows = encode_call(text if encoding_count == 1 else json.dumps(text))

    assert token_ids.count(256) == 2 and windows == encode_call(arguments)


def test_escaping_a_long_text_is_not_one_call_that_holds_the_interpreter_lock():
    """Another thread can run between two calls. Shares of this thread's CPU time do not depend on load."""
    tokenizer = create_tokenizer()
    tokenizer.add_tokens([f"<|reserved_{index}|>" for index in range(1000)], special_tokens=True)
    escaper, text, cpu_times = SpecialTokenEscaper(tokenizer), "The <b>ferry</b> leaves. " * 2**15, []

    sys.setprofile(lambda *_: cpu_times.append(time.thread_time()))
    escaped_text = escaper.escape_texts(text)
    sys.setprofile(None)

    assert escaped_text == text
    assert max(stop - start for start, stop in pairwise(cpu_times)) < (cpu_times[-1] - cpu_times[0]) / 2
