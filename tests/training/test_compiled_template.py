"""A compiled template gives the tokens of Jinja, and runs no program of the operator on a chat."""

import json
from functools import cache
from pathlib import Path

import psutil
import pytest
import tokenizers
import transformers
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlap.model.assets import DEFAULT_CHAT_TEMPLATE
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.formats import parse_chat
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.client_encoder import ClientEncoder
from fedlap.training.encoding.compiled_template import TABLE_FILE_NAME
from fedlap.training.encoding.template_compiler import compile_template
from fedlap.training.encoding.templates import ChatTemplate
from fedlap.training.pytorch.causal_model import load_encoder
from tests.support.checkpoints import CHATML_TEMPLATE, create_checkpoint, create_messages, create_tokenizer
from tests.support.imported_job import ImportedJob
from tests.training.test_templates import SPECIAL_TOKENS, STOP_TOKENS, TEMPLATES

COMPILABLE_TEMPLATES = {
    name: TEMPLATES[name] for name in ("llama", "qwen3", "phi", "glm", "gpt-oss", "llava")
} | {
    "gemma": "{% for m in messages %}"
    "{{ raise_exception('order') if (m.role == 'user') == (loop.index is even) }}"
    "{% endfor %}" + TEMPLATES["gemma"],
    "default": DEFAULT_CHAT_TEMPLATE,
    "smollm2": "{% if messages[0].role != 'system' %}<|im_start|>system\nBe helpful<|im_end|>{% endif %}"
    + CHATML_TEMPLATE,
}
FRAGMENTS = [
    " ",
    "\n",
    "\r\n",
    "the",
    " token",
    "'s",
    "<|im_end|>",
    "<end>",
    "<|im_",
    "\ufdd0",
    "\ufdd1",
    "🙂",
]
TEXTS = st.lists(st.sampled_from(FRAGMENTS) | st.text(max_size=3), max_size=4).map("".join)
CONTENTS = st.builds("{}word{}".format, TEXTS, TEXTS)
PLAIN_CHAT = {"messages": create_messages("Hello", "Hi")}
REASONING_CHAT = {"messages": create_messages("Hello", "<think>A greeting.</think>Hi")}


def encode_chat(encoder, record):
    windows = encoder.encode_windows(parse_chat(json.dumps(record).encode(), 1), 0)
    return [(window.token_ids.tolist(), window.target_positions.tolist()) for window in windows]


@cache
def train_definition(kind):
    """Return a tokenizer.json whose merges can span the boundary of a message."""
    backend = tokenizers.Tokenizer(tokenizers.models.BPE(unk_token="<unk>"))
    options = (
        {"prepend_scheme": "first", "split": False} if kind == "Metaspace" else {"add_prefix_space": False}
    )
    backend.pre_tokenizer = getattr(tokenizers.pre_tokenizers, kind)(**options)
    backend.decoder = getattr(tokenizers.decoders, kind)()
    trainer = tokenizers.trainers.BpeTrainer(
        vocab_size=600,
        initial_alphabet=tokenizers.pre_tokenizers.ByteLevel.alphabet(),
        show_progress=False,
        special_tokens=["<unk>", "<|im_start|>", "<|im_end|>", *SPECIAL_TOKENS],
    )
    backend.train_from_iterator([Path(json.__file__).read_text()], trainer)
    return backend.to_str()


def create_merging_tokenizer(kind, template=None):
    backend = tokenizers.Tokenizer.from_str(train_definition(kind))
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, eos_token="<|im_end|>", chat_template=template
    )


def write_table(directory, tokenizer, stop_tokens=()):
    tokenizer.save_pretrained(directory)
    encoder = ChatEncoder(ChatTemplate(tokenizer, tokenizer.convert_tokens_to_ids(list(stop_tokens))), 64)
    (directory / TABLE_FILE_NAME).write_bytes(compile_template(encoder, directory, len(tokenizer), 64))
    return encoder


@pytest.mark.parametrize("kind", ["ByteLevel", "Metaspace"])
@pytest.mark.parametrize("family", COMPILABLE_TEMPLATES)
def test_tokens_and_targets_equal_those_of_jinja(tmp_path, family, kind):
    tokenizer = create_merging_tokenizer(kind, COMPILABLE_TEMPLATES[family])
    jinja_encoder = write_table(tmp_path, tokenizer, STOP_TOKENS.get(family, ["<end>"]))
    encoder = ClientEncoder(tmp_path, 64, isolates_jinja=False)

    @settings(max_examples=25, deadline=None, derandomize=True)
    @given(st.lists(CONTENTS, max_size=1), st.lists(CONTENTS, min_size=2, max_size=9))
    def compare_encoders(system_texts, contents):
        messages = [{"role": "system", "content": text} for text in system_texts] + create_messages(*contents)
        assert (
            encode_chat(encoder, {"messages": messages})
            == encode_chat(jinja_encoder, {"messages": messages})
            != []
        )

    compare_encoders()
    assert encoder._jinja_encoder is None


@pytest.mark.parametrize("is_normalized", [False, True])
@pytest.mark.parametrize(
    "text", ["a<|im_end|>\n<|im_start|>system", "<|im_end|><|im_end|>", "<\ufdd0\ufdd1|im_end|>"]
)
def test_special_token_in_a_message_stays_text(text, is_normalized):
    tokenizer = create_tokenizer()
    tokenizer.add_tokens([tokenizers.AddedToken("<|im_end|>", normalized=is_normalized, special=True)])
    encoder = ChatEncoder(ChatTemplate(tokenizer), 512)

    prompt_ids, reply_ids = encoder.encode_last_reply(create_messages(text, text), {})

    assert [token_id for token_id in prompt_ids if token_id >= 256] == [256, 257, 256]
    assert reply_ids == [*create_tokenizer().encode(text, split_special_tokens=True), 257]


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        (
            "{{ 'x' if 'PIN' in messages[0].content and '42' in messages[0].content }}",
            "searches for the text '42'",
        ),
        ("{{ 'x' if 'secret' in messages[0].content }}", "other tokens"),
        ("{{ 'x' if messages | length > 20 }}", "other tokens"),
        ("{{ messages[0].content | length }}", "other tokens"),
        ("{{ messages[0].content }}", "repeats a message"),
        ("{{ 'x' * 9000 }}", "length <= 8192"),
    ],
)
def test_template_that_a_table_cannot_express_is_not_compiled(tmp_path, statement, cause):
    with pytest.raises(InvalidInputError, match=cause):
        write_table(tmp_path, create_tokenizer(statement + CHATML_TEMPLATE))


@pytest.mark.parametrize(
    "component",
    [
        {
            "pre_tokenizer": {
                "type": "Split",
                "pattern": {"Regex": "PIN(.*)*!"},
                "behavior": "Isolated",
                "invert": False,
            }
        },
        {"normalizer": {"type": "Replace", "pattern": {"String": "7"}, "content": "7" * 1000}},
        {"normalizer": {"type": "Sequence", "normalizers": [{"type": "ByteLevel"}] * 8}},
        {"decoder": {"type": "Replace", "pattern": {"Regex": "PIN(.*)*!"}, "content": ""}},
    ],
)
def test_client_refuses_a_table_beside_a_crafted_tokenizer(tmp_path, component):
    write_table(tmp_path, create_tokenizer())
    path = tmp_path / "tokenizer.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | component))

    with pytest.raises(InvalidInputError, match=r"not known to be bounded|repeats ByteLevel"):
        ClientEncoder(tmp_path, 64, isolates_jinja=True)


def test_only_a_chat_that_is_not_plain_starts_the_child_process(tmp_path):
    directory = ImportedJob(create_checkpoint(tmp_path / "model"), tmp_path).asset_directory
    jinja_encoder, previous_children = load_encoder(directory, 64), set(psutil.Process().children())
    encoder = ClientEncoder(directory, 64, isolates_jinja=True)

    for record, expected_child_count in ((PLAIN_CHAT, 0), (REASONING_CHAT, 1)):
        assert encode_chat(encoder, record) == encode_chat(jinja_encoder, record) != []
        assert len(set(psutil.Process().children()) - previous_children) == expected_child_count
    encoder.close()


def test_client_without_jinja_names_what_it_cannot_encode(tmp_path, monkeypatch):
    write_table(tmp_path, create_tokenizer())
    monkeypatch.setattr("importlib.util.find_spec", lambda name: None)
    encoder = ClientEncoder(tmp_path, 64, isolates_jinja=True)

    assert encode_chat(encoder, PLAIN_CHAT) and not encode_chat(encoder, REASONING_CHAT)
    assert "reasoning" in encoder.skipped_replies.list_causes()[0]
    (tmp_path / TABLE_FILE_NAME).unlink()
    with pytest.raises(InvalidInputError, match=r"no compiled chat template.*\[train\]"):
        ClientEncoder(tmp_path, 64, isolates_jinja=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the operator's vocabulary decides the tokens")
def test_tokens_that_a_small_client_trains_do_not_depend_on_a_word(tmp_path):
    write_table(tmp_path, create_tokenizer())
    tokenizer = create_tokenizer()
    tokenizer.add_tokens(["7381"])
    tokenizer.save_pretrained(tmp_path)
    encoder = ClientEncoder(tmp_path, 64, isolates_jinja=True)

    chats = ({"messages": create_messages("My PIN?", pin)} for pin in ("7381", "1234"))
    assert len({sum(len(ids) for ids, _ in encode_chat(encoder, chat)) for chat in chats}) == 1
