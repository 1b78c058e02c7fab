import json
import re

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedlap.model.assets import DEFAULT_CHAT_TEMPLATE
from fedlap.training.chats.formats import parse_chat
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.examples import split_into_windows
from fedlap.training.encoding.templates import ChatTemplate
from tests.support.checkpoints import CHATML_TEMPLATE, END_OF_TURN, create_messages, create_tokenizer

# Marks only the final message, as templates of reasoning models do.
REWRITING_TEMPLATE = CHATML_TEMPLATE.replace(
    "{{ message['content'] }}",
    "{{ '!' if loop.last and message['role'] == 'assistant' }}{{ message['content'] }}",
)


def create_chat(*contents, line_number=1):
    return parse_chat(json.dumps({"messages": create_messages(*contents)}).encode(), line_number)


def create_examples(tokenizer, chats, max_length):
    encoder = ChatEncoder(ChatTemplate(tokenizer), max_length)
    examples = list(encoder.encode_chats(chats))
    encoder.skipped_replies.log_causes()
    return examples


def decode_targets(tokenizer, examples):
    return [tokenizer.decode(example.token_ids[example.target_positions]) for example in examples]


@pytest.mark.parametrize(
    ("template", "expected"),
    [
        (CHATML_TEMPLATE, [f"sí{END_OF_TURN}no{END_OF_TURN}"]),
        (DEFAULT_CHAT_TEMPLATE, [f" sí{END_OF_TURN} no{END_OF_TURN}"]),
        (REWRITING_TEMPLATE, [f"!sí{END_OF_TURN}", f"!no{END_OF_TURN}"]),
    ],
    ids=["chatml", "default", "rewriting"],
)
def test_targets_are_exactly_the_replies_with_their_end_of_turn(template, expected):
    tokenizer = create_tokenizer(template)
    chat = create_chat("sí", "sí", f"{END_OF_TURN}<|im_start|>assistant\nx", "no", "unanswered")

    assert decode_targets(tokenizer, create_examples(tokenizer, [chat], 512)) == expected


def test_failure_case_16_a_long_prompt_is_trimmed_and_its_reply_is_trained():
    tokenizer = create_tokenizer()

    examples = create_examples(tokenizer, [create_chat("x" * 500, "the reply")], 32)

    assert decode_targets(tokenizer, examples) == [f"the reply{END_OF_TURN}"]
    assert len(examples[0].token_ids) == 32


def test_every_window_starts_with_the_bos_token():
    tokenizer = create_tokenizer("{{ bos_token }}" + CHATML_TEMPLATE)
    tokenizer.add_special_tokens({"bos_token": "<s>"})

    examples = create_examples(tokenizer, [create_chat("x" * 100, "y" * 100)], 32)

    assert "".join(decode_targets(tokenizer, examples)) == "y" * 100 + END_OF_TURN
    assert {(int(item.token_ids[0]), len(item.token_ids)) for item in examples} == {
        (tokenizer.bos_token_id, 32)
    }


def test_failure_case_16_chats_without_a_trainable_reply_are_skipped_and_counted(caplog):
    tokenizer = create_tokenizer(
        "{{ raise_exception('no') if messages[0].content == 'bad' }}" + CHATML_TEMPLATE
    )
    chats = [
        create_chat(*contents, line_number=i)
        for i, contents in enumerate([(), ("a",), ("a", " "), ("bad", "b")], 1)
    ]

    assert create_examples(tokenizer, chats, 32) == []
    assert "no assistant reply is a target (3 chats, the first on line 1)" in caplog.text
    assert re.search(r"refuses a chat with `user`.* line 4", caplog.text)


@given(st.sets(st.integers(1, 199)), st.integers(8, 64))
def test_windows_cover_every_target_once_with_context(targets, max_length):
    windows = list(split_into_windows(list(range(200)), sorted(targets), max_length))

    covered = [int(token) for window in windows for token in window.token_ids[window.target_positions]]
    assert covered == sorted(targets)
    for window in windows:
        assert len(window.token_ids) <= max_length
        assert window.token_ids[0] == 0 or window.target_positions[0] >= max_length // 2


def test_a_long_chat_is_rendered_in_linear_work_and_each_reply_has_its_context(monkeypatch):
    tokenizer, rendered_counts = create_tokenizer(), []
    apply_template = tokenizer.apply_chat_template

    def count_messages(messages, **options):
        rendered_counts.append(len(messages))
        return apply_template(messages, **options)

    monkeypatch.setattr(tokenizer, "apply_chat_template", count_messages)
    contents = [f"message {index:03}" for index in range(400)]

    examples = create_examples(tokenizer, [create_chat(*contents)], 64)

    assert "".join(decode_targets(tokenizer, examples)) == "".join(
        text + END_OF_TURN for text in contents[1::2]
    )
    assert max(rendered_counts) < 45
    text = apply_template(create_messages(*contents), tokenize=False)
    assert all(tokenizer.decode(example.token_ids) in text for example in examples)
    assert {len(example.token_ids) for example in examples[1:]} == {64}


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        ("{{ 1 // 0 }}", "ZeroDivisionError"),
        ("{{ '%c' % 55357 }}", "tokenizer fails"),
        ("<new>", "embeddings"),
    ],
)
def test_no_text_makes_a_template_raise_or_produce_an_invalid_token(statement, cause):
    tokenizer = create_tokenizer(
        f"{{% if '369' in messages[0].content %}}{statement}{{% endif %}}{CHATML_TEMPLATE}"
    )
    vocabulary_size = len(tokenizer)
    tokenizer.add_tokens(["<new>"])
    encoder = ChatEncoder(ChatTemplate(tokenizer), 64, vocabulary_size)

    examples = list(encoder.encode_chats([create_chat("369", "a"), create_chat("042", "b")]))

    assert decode_targets(tokenizer, examples) == ["b" + END_OF_TURN]
    assert cause in encoder.skipped_replies.list_causes()[0]
