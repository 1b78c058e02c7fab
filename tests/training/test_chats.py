import json
import math
import os
import traceback
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.files import ChatFile, list_client_ids, read_chats
from fedlap.training.chats.formats import parse_chat
from tests.support.checkpoints import create_messages

CONVERSATIONS = [create_messages("a\u2028b\x85c", "d\u2029 é"), create_messages("line\r\nbreak", "ok")]
EXCHANGE = create_messages("a\n\nb", "c")
ALPACA_PREAMBLE = (
    "Below is an instruction that describes a task. "
    "Write a response that appropriately completes the request."
)
LINES = [json.dumps({"messages": messages}, ensure_ascii=False) for messages in CONVERSATIONS]


@pytest.mark.parametrize(
    "content",
    [
        "\n".join(LINES).encode(),
        ("\r\n".join(LINES) + "\r\n").encode("utf-8-sig"),
        ("\n \n" + "\n\n\t\n".join(LINES) + "\n\n").encode(),
        "\r".join(LINES).encode(),
        "\r\n".join(LINES).encode("utf-16"),
        b"".join((line + "\n").encode("utf-8-sig") for line in LINES),
        "".join(LINES).encode(),
        "".join(line + r"\n" for line in LINES).encode(),
        ",\n".join(LINES).encode(),
        "\n".join(json.dumps(json.loads(line), indent=2) for line in LINES).encode(),
        "\n".join(line.replace("[", "[\n").replace("}, ", "},\n") for line in LINES).encode(),
    ],
    ids=[
        "clean",
        "crlf",
        "blank",
        "cr",
        "utf-16",
        "boms",
        "unseparated",
        "escaped",
        "commas",
        "indented",
        "wrapped",
    ],
)
def test_failure_case_17_separators_and_encodings_give_the_same_chats(tmp_path, content):
    (tmp_path / "chats.jsonl").write_bytes(content)

    assert [chat.messages for chat in read_chats(tmp_path / "chats.jsonl")] == CONVERSATIONS


@pytest.mark.parametrize(
    "line",
    [
        b'{"messages": [{"role": "user", "content": "SECRET',
        b'{"messages": [{"role": "user", "content": "SECRET \xff"}]}',
        b'{"messages": [{"role": "SECRET", "content": ""}]}',
        b'{"messages": [{"role": "user", "SECRET": "SECRET"}]}',
        b'{"messages": "SECRET"}',
        b'["SECRET"]',
        b'{"SECRET": ' + b"[" * 100_000,
        b'{"prompt": "SECRET \\ud83d", "completion": "SECRET"}',
    ],
    ids=["truncated", "encoding", "role", "no-content", "type", "array", "nesting", "surrogate"],
)
def test_failure_case_18_a_broken_line_is_named_without_its_text(tmp_path, line):
    (tmp_path / "chats.jsonl").write_bytes(LINES[0].encode() + b"\n\n" + line + b"\n")

    with pytest.raises(InvalidInputError, match="line 3: ") as caught:
        read_chats(tmp_path / "chats.jsonl")

    assert "secret" not in "".join(traceback.format_exception(caught.value)).lower()


def parse_record(**record):
    return parse_chat(json.dumps(record).encode(), 1)


def test_content_parts_role_case_and_numeric_client_ids_are_accepted(tmp_path):
    parts = [{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]
    messages = [{"role": "User", "content": parts}, {"role": "assistant", "content": "c"}]
    lines = [{"client_id": 7.0, "messages": messages, "score": 5}, {"client_id": "x", "messages": []}]
    path = tmp_path / "chats.jsonl"
    path.write_text("\n".join(map(json.dumps, lines)))

    assert list_client_ids(path) == ["7", "x"]
    assert [chat.messages for chat in read_chats(path, "7")] == [create_messages("a\nb", "c")]


def test_replies_after_a_part_that_is_not_text_are_not_targets():
    image = [{"type": "image_url", "image_url": {"url": "x"}}, {"type": "text", "text": "What is it?"}]

    chat = parse_record(messages=create_messages("a", "b", image, "A cat.", "Sure?", "Yes."))

    assert chat.reply_indexes == [1]
    assert "`image_url`" in chat.unsupported_input


@pytest.mark.parametrize("fields", [{"weight": 0}, {"label": False}, {"train": False}, {"loss": False}])
def test_rejected_replies_and_records_are_not_targets(fields):
    messages = create_messages("a", "b", "c", "d")
    assert parse_record(messages=messages, **fields).reply_indexes == []
    messages[1] |= fields
    assert parse_record(messages=messages).reply_indexes == [3]


@pytest.mark.parametrize(
    "fields", [{"weight": 0.5}, {"tools": [{"function": "f"}]}, {"chat_template_kwargs": {"tools": 1}}]
)
def test_an_invalid_field_is_refused_by_name(fields):
    with pytest.raises(ValueError, match=f"`{next(iter(fields))}`"):
        parse_record(messages=create_messages("a", "b"), **fields)


@pytest.mark.parametrize(
    "record",
    [
        {"conversations": [{"from": "human", "value": "a\n\nb"}, {"from": "gpt", "value": "c"}]},
        {"instruction": "a", "input": "b", "output": "c"},
        {"prompt": "a\n\nb", "completion": "c"},
        {"prompt": create_messages("a\n\nb"), "completion": [{"role": "assistant", "content": "c"}]},
        {"prompt": "a\n\nb", "chosen": "c", "rejected": "d"},
        {"prompt": "a\n\nb", "chosen": EXCHANGE, "rejected": create_messages("a\n\nb", "d")},
        {"prompt": "a\n\nb", "chosen": EXCHANGE, "messages": EXCHANGE},
        {"prompt": EXCHANGE[:1], "chosen": EXCHANGE},
        {"chosen": EXCHANGE, "rejected_response": "I have no idea."},
        {"messages": EXCHANGE, "conversations": [{"from": "gpt", "value": "c"}]},
        {"prompt": "a", "input": "b", "completion": "c"},
        {
            "instruction": "a",
            "input": "b",
            "output": "c",
            "prompt": f"{ALPACA_PREAMBLE} a ### Input: b ### Response:",
        },
        {
            "messages": EXCHANGE,
            "created_at": "Mon, 5 Jan 2026 09:00:00 GMT",
            "tool_choice": "auto",
            "lang": "en",
        },
        {"messages": EXCHANGE[:1], "response": "c"},
        {"messages": EXCHANGE, "instruction": "a", "input": "b", "output": "c"},
        {"instruction": "a\n\nb", "input": math.nan, "system": math.nan, "output": "c"},
        {"instruction": "a", "input": "b", "output": "c", "text": f"{ALPACA_PREAMBLE} a ### Input: b c</s>"},
        {"messages": EXCHANGE, "metadata": {"reason": "It was imported."}, "title": "My trip to Oslo"},
    ],
)
@pytest.mark.parametrize("is_array", [False, True])
def test_common_formats_give_the_same_chat(tmp_path, record, is_array):
    path = tmp_path / "chats"
    path.write_text(json.dumps([record], indent=2) if is_array else json.dumps(record))
    chat_file = ChatFile(path)

    for chat in (*read_chats(path), chat_file.read_chat(chat_file.index[0])):
        assert (chat.messages, chat.reply_indexes) == (create_messages("a\n\nb", "c"), [1])


def test_a_pipe_is_read_whole_and_once():
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor):
        with open(write_descriptor, "wb") as pipe:
            pipe.write(f"{LINES[1]}\n".encode() * 100)
        chat_file = ChatFile(Path(f"/dev/fd/{read_descriptor}"))
    chat_file.refresh_index()

    assert [chat_file.read_chat(row).messages for row in chat_file.index] == [CONVERSATIONS[1]] * 100


def test_an_interrupted_append_costs_only_its_own_line(tmp_path):
    path = tmp_path / "chats.jsonl"
    path.write_text(LINES[1][:20])
    assert ChatFile(path).index.size == 0
    path.write_text(f"{LINES[1]}\n{LINES[1][:20]}")
    assert len(read_chats(path)) == 1
    path.write_text(f"{LINES[1]}\n{LINES[1][:20]}\n{LINES[1]}\n")
    assert list(ChatFile(path).index["line_number"]) == [1, 3]

    path.write_text("text,label\n")
    with pytest.raises(InvalidInputError, match="line 1"):
        ChatFile(path)


@pytest.mark.parametrize("last_line", [LINES[1] + " text", LINES[1][:-1], "text"])
def test_a_last_line_that_is_skipped_is_named(tmp_path, caplog, last_line):
    (tmp_path / "chats").write_text(f"{LINES[1]}\n{last_line}")

    assert ChatFile(tmp_path / "chats").index.size == 1
    assert "line 2: invalid JSON" in caplog.text


@pytest.mark.parametrize(("last_line", "chat_count"), [(LINES[1] * 2, 3), (LINES[1] + ",", 2)])
def test_a_last_line_of_intact_records_is_read(tmp_path, caplog, last_line, chat_count):
    (tmp_path / "chats").write_text(f"{LINES[1]}\n{last_line}")

    assert ChatFile(tmp_path / "chats").index.size == chat_count
    assert not caplog.text


def test_a_field_that_occurs_twice_is_refused_by_name():
    with pytest.raises(ValueError, match="`prompt` occurs twice"):
        parse_chat(b'{"prompt": "a", "completion": "b", "prompt": "c", "completion": "d"}', 1)


@pytest.mark.parametrize("name", ["arguments", "args", "parameters", "input"])
def test_the_arguments_of_a_call_are_kept_under_any_of_their_names(name):
    reply = {"role": "assistant", "tool_calls": [{"name": "find", name: {"city": "Oslo"}, "index": 0}]}

    chat = parse_record(messages=[*create_messages("a"), reply])

    assert chat.messages[1]["tool_calls"][0]["function"] == {"name": "find", "arguments": {"city": "Oslo"}}
    assert chat.reply_indexes == [1]


@pytest.mark.parametrize(
    "result",
    [
        [{"text": "Ferry", "seats": 3}],
        [{"type": "ferry", "text": "Full"}],
        {"text": "x", "n": 1},
        [],
        [1, 2],
        0,
    ],
)
def test_a_structured_tool_result_is_kept_whole(result):
    chat = parse_record(messages=[{"role": "tool", "content": result}, EXCHANGE[1]])

    assert (json.loads(chat.messages[0]["content"]), chat.reply_indexes) == (result, [1])


@pytest.mark.parametrize(
    "part",
    [
        {"type": "reasoning", "text": "r"},
        {"type": "thinking", "thinking": "r"},
        {"thought": True, "text": "r"},
    ],
)
def test_a_reasoning_part_is_not_the_visible_reply(part):
    chat = parse_record(messages=create_messages("a", [part, {"type": "text", "text": "b"}]))

    assert chat.messages[1] == {"role": "assistant", "content": "b", "reasoning_content": "r"}


@pytest.mark.parametrize(
    ("record", "name"),
    [
        ({"messages": EXCHANGE, "input": "Sunday"}, "input"),
        ({"messages": EXCHANGE, "response": "d"}, "response"),
        ({"messages": [{"role": "system", "content": "x"}, *EXCHANGE], "system": "y"}, "system"),
        ({"messages": EXCHANGE, "instructions": "French"}, "instructions"),
        ({"messages": EXCHANGE, "system_note": "Answer in French."}, "system_note"),
        ({"messages": [EXCHANGE[0], EXCHANGE[1] | {"loss_mask": [0, 1]}]}, "loss_mask"),
        ({"prompt": "x", "chosen": EXCHANGE}, "chosen"),
        ({"prompt": "a", "completion": "b", "context": ["x"]}, "context"),
        ({"prompt": "a", "completion": "b", "options": ["Red", "Green"]}, "options"),
        ({"prompt": "a", "completion": "b", "passage": "フェリーは九時に出ます"}, "passage"),
        (
            {
                "messages": create_messages("When?", "It says: We open at nine."),
                "context": "We open at nine.",
            },
            "context",
        ),
        (
            {"messages": create_messages("When?", "Nine."), "context": "FAQ. When? Nine. Where? Oslo."},
            "context",
        ),
        ({"messages": create_messages("When?", "Nine."), "text": "FAQ. When? Nine. Where? Oslo."}, "text"),
        ({"messages": create_messages("Correct it", "It rains."), "input": "It rains"}, "input"),
        ({"messages": create_messages("Quote it", "It rains."), "passage": "It rains."}, "passage"),
        ({"messages": create_messages("Open on Sunday?", "No."), "unit": "Sun"}, "unit"),
        ({"messages": EXCHANGE, "day": "Sunday"}, "day"),
        ({"instruction": "Write it.", "output": "b", "function_signature": "add(a,b)"}, "function_signature"),
        ({"instruction": "Define it.", "output": "b", "usage": "She sat on the bank."}, "usage"),
        ({"instruction": "Translate it.", "output": "dog", "source": "Hund"}, "source"),
        ({"instruction": "Square it.", "output": "49", "number": 7}, "number"),
        ({"instruction": "", "input": "Hund", "output": "dog"}, "instruction"),
        ({"messages": create_messages(None, "dog")}, "content"),
        ({"instruction": "Sum up.", "output": "b", "annotations": [{"text": "Fever."}]}, "annotations"),
        ({"instruction": "Write it.", "output": "b", "signature": "add(a,b)"}, "signature"),
        ({"instruction": "Translate it.", "output": "b", "id": "Saya lapar"}, "id"),
        (
            {"instruction": "Where?", "output": "b", "spotted_at": "The cafe at 1200 Main Street"},
            "spotted_at",
        ),
        ({"instruction": " ", "output": "dog"}, "instruction"),
        ({"messages": [EXCHANGE[0], EXCHANGE[1] | {"channel": "analysis"}]}, "channel"),
        ({"messages": create_messages("a", [{"type": "summary", "text": "b"}, "c"])}, "summary"),
    ],
)
def test_text_that_would_be_lost_is_refused_by_name(record, name):
    chat = parse_record(**record)

    assert chat.reply_indexes == []
    assert f"`{name}`" in chat.unsupported_input


def test_an_ignored_label_is_named_and_metadata_is_not(tmp_path, caplog):
    record = {
        "messages": create_messages("Hi", "Yes?"),
        "category": "Customer Service",
        "createdAt": "1 May 2024",
        "id": 1,
    }
    (tmp_path / "chats").write_text(json.dumps(record))

    assert list(ChatFile(tmp_path / "chats").index["reply_count"]) == [1]
    assert caplog.messages == ["ignored fields that the model does not see: `category`"]


def test_an_unknown_flag_that_is_false_is_named():
    chat = parse_record(messages=[EXCHANGE[0], EXCHANGE[1] | {"compute_loss": False}])

    assert (chat.reply_indexes, chat.ignored_fields) == ([1], ("compute_loss",))


def test_the_metadata_of_an_api_log_is_ignored():
    reply = EXCHANGE[1] | {
        "annotations": [{"type": "url_citation", "title": "A page about it"}],
        "refusal": None,
    }
    fields = {"id": "chat-1", "created": 1767000000, "usage": {"total_tokens": 9}, "user_id": "ada"}

    chat = parse_record(messages=[EXCHANGE[0], reply], **fields)

    assert (chat.reply_indexes, chat.ignored_fields) == ([1], ())


@pytest.mark.parametrize(
    ("record", "texts"),
    [
        ('{"prompt": "No", "chosen": "Noted, I will", "rejected": "No idea."}', ("No", "Noted, I will")),
        ('{"prompt": "Hi", "chosen": "Hi! Any news?", "rejected": "Hi."}', ("Hi", "Hi! Any news?")),
        ('{"instruction": "Repeat", "input": "Repeat", "output": "x"}', ("Repeat\n\nRepeat", "x")),
        ('{"instruction": "0 + 0?", "input": "", "output": 0}', ("0 + 0?", "0")),
        ('{"instruction": "Halve it", "input": 5, "output": 2.50}', ("Halve it\n\n5", "2.50")),
        (
            '{"messages": [{"role": "user", "content": 1e3}, {"role": "assistant", "content": -1}]}',
            ("1e3", "-1"),
        ),
        *(
            (
                json.dumps(
                    {"conversations": [{"from": "human", "value": "a"}, {"from": name, "value": "b"}]}
                ),
                "ab",
            )
            for name in ("chatgpt", "bing", "bard")
        ),
    ],
)
def test_a_chat_has_exactly_the_texts_of_its_record(record, texts):
    chat = parse_chat(record.encode(), 1)

    assert (chat.messages, chat.reply_indexes) == (create_messages(*texts), [1])


@pytest.mark.parametrize(
    "first_line", [b'"content": "x"}]}', b"[2026-01-05] start", b"2026-01-05", b'{"messages": [', b'\xa9"}]}']
)
def test_a_damaged_first_line_costs_only_itself(tmp_path, caplog, first_line):
    (path := tmp_path / "chats.jsonl").write_bytes(first_line + f"\n{LINES[1]}\n\n{LINES[0]}\n".encode())

    chat_file = ChatFile(path)

    assert [chat_file.read_chat(row).messages for row in chat_file.index] == CONVERSATIONS[::-1]
    assert list(chat_file.index["line_number"]) == [2, 4]
    assert "skipped 1 invalid lines" in caplog.text
    with pytest.raises(InvalidInputError, match="line 1: "):
        read_chats(path)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16", "utf-32"])
@pytest.mark.parametrize("text", ["1\n2\n3", "1\r2", "a\ud83db"], ids=["newline", "cr", "surrogate"])
def test_a_record_with_an_invalid_character_costs_only_itself(tmp_path, encoding, text):
    lines = [f'{{"prompt": "a", "completion": "{text}"}}', *LINES]
    (path := tmp_path / "chats.jsonl").write_bytes("\n".join(lines).encode(encoding, "surrogatepass"))

    chat_file = ChatFile(path)

    assert [chat_file.read_chat(row).messages for row in chat_file.index] == CONVERSATIONS
    with pytest.raises(InvalidInputError, match="line 1: "):
        read_chats(path)


def test_a_damaged_record_of_an_array_costs_only_itself(tmp_path):
    records = [{"messages": create_messages(text, "b")} for text in ("first", "second", "third")]
    (path := tmp_path / "chats.json").write_text(json.dumps(records, indent=2).replace('"second"', "second"))

    chat_file = ChatFile(path)

    assert [chat_file.read_chat(row).messages[0]["content"] for row in chat_file.index] == ["first", "third"]


@pytest.mark.parametrize("separator", [", ", "", ",\n"])
@pytest.mark.parametrize(
    "damaged_record",
    [
        '{"messages": [{"role": "user", "content": second}, {"role": "assistant", "content": "b"}]}',
        '{"messages": [{"role": "user", "content": "sec"ond"}, {"role": "assistant", "content": "b"}]}',
        '{"messages": [{"role": "user", "content": "second"}, {"role": "assistant", "content": "b"}]',
        '{"messages": [{"role": "user", "content": "second"}, {"role": "assistant", "content": "b"}',
        '{"prompt": second, "examples": [{"prompt": "x"}, {"prompt": "x", "completion": "y"}]}',
        "null, null,",
    ],
)
def test_a_damaged_record_costs_no_later_one_of_its_line(tmp_path, caplog, damaged_record, separator):
    records = [json.dumps({"messages": create_messages(text, "b")}) for text in ("first", "third", "fourth")]
    (path := tmp_path / "chats.json").write_text(
        f"[{separator.join([records[0], damaged_record, *records[1:]])}]"
    )

    chat_file = ChatFile(path)

    texts = [chat_file.read_chat(row).messages[0]["content"] for row in chat_file.index]
    assert texts == ["first", "third", "fourth"]
    assert "invalid lines" in caplog.text
    with pytest.raises(InvalidInputError, match=" 2: "):
        read_chats(path)


def test_a_damaged_record_costs_no_later_one_that_begins_on_its_last_line(tmp_path):
    records = [
        json.dumps({"prompt": text, "completion": "b"}, indent=2) for text in ("first", "second", "third")
    ]
    (path := tmp_path / "chats.json").write_text(f"[ {', '.join(records)} ]".replace('"second"', "second"))

    chat_file = ChatFile(path)

    assert [chat_file.read_chat(row).messages[0]["content"] for row in chat_file.index] == ["first", "third"]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
@pytest.mark.parametrize(("separator", "indent"), [("", None), ("\ufeff", None), ("\n", 2), ("\r\n", 0)])
def test_json_lines_may_continue_as_another_sequence_of_records(tmp_path, separator, indent, encoding):
    records = [{"messages": create_messages(text, "b")} for text in ("first", "second", "third", "fourth")]
    lines = [
        json.dumps(record, indent=indent if index == 2 else None) for index, record in enumerate(records)
    ]
    (path := tmp_path / "chats.jsonl").write_text(
        f"{lines[0]}\n{lines[1]}{separator}{lines[2]}\n{lines[3]}\n", encoding
    )

    assert [chat.messages for chat in read_chats(path)] == [record["messages"] for record in records]


@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize("separator", ["", "\n"])
@pytest.mark.parametrize("element_count", [1, 2])
def test_json_lines_may_continue_as_an_array(tmp_path, indent, separator, element_count):
    records = [{"messages": create_messages(str(index), "b")} for index in range(2 + element_count)]
    lines = "\n".join(map(json.dumps, records[:2]))
    (path := tmp_path / "chats.jsonl").write_text(lines + separator + json.dumps(records[2:], indent=indent))

    assert [chat.messages for chat in read_chats(path)] == [record["messages"] for record in records]


@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize("second_line", ["[]", '{"messages": [{"role": "us', '{"messages": ['])
def test_an_array_is_read_after_a_line_without_a_record(tmp_path, second_line, indent):
    records = [{"messages": create_messages(text, "b")} for text in ("first", "second", "third")]
    array = json.dumps(records[1:], indent=indent)
    (path := tmp_path / "chats").write_text(f"{json.dumps(records[0])}\n{second_line}\n{array}\n")

    chat_file = ChatFile(path)

    assert [chat_file.read_chat(row).messages for row in chat_file.index] == [
        item["messages"] for item in records
    ]


def test_the_only_record_after_a_cut_first_line_is_read(tmp_path):
    (path := tmp_path / "chats.jsonl").write_text(f'{{"messages": [\n{LINES[0]}\n')

    chat_file = ChatFile(path)

    assert [chat_file.read_chat(row).messages for row in chat_file.index] == CONVERSATIONS[:1]


@pytest.mark.parametrize("indent", [None, 0, 2])
@pytest.mark.parametrize("is_array", [False, True])
def test_a_last_record_is_skipped_wherever_it_is_cut(tmp_path, indent, is_array):
    record = {"messages": CONVERSATIONS[0], "created": -1.5e22, "id": None, "train": True, "score": math.nan}
    data = json.dumps(record, indent=indent, ensure_ascii=False).encode()
    beginning = b"[" + data + b", " if is_array else data + b"\n"
    for size in range(len(data)):
        (tmp_path / "chats").write_bytes(beginning + data[:size])

        assert len(read_chats(tmp_path / "chats")) == 1, size


def iterate_objects(value):
    if isinstance(value, dict):
        yield value
    for item in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        yield from iterate_objects(item)


CALL_TURNS = [
    {"role": "user", "content": [{"type": "text", "text": "When?"}]},
    {"role": "assistant", "tool_calls": [{"function": {"name": "find", "arguments": {"city": "Oslo"}}}]},
    {"role": "tool", "content": [{"text": "Ferry"}]},
    {"role": "assistant", "content": "Nine."},
]
RECORDS = [
    {"messages": CALL_TURNS},
    {"conversations": [{"from": "human", "value": "When?"}, {"from": "gpt", "value": "Nine."}]},
    {"instruction": "When?", "output": "Nine."},
    {"prompt": CALL_TURNS[:1], "chosen": CALL_TURNS},
]
FIELD_NAMES = [
    *("prompt", "instruction", "input", "context", "completion", "output", "response", "chosen", "system"),
    *("history", "messages", "value", "content", "text", "thinking", "reasoning", "refusal", "args"),
    *("parameters", "documents", "passage", "quoted_text", "title"),
]


@settings(max_examples=600, deadline=None, derandomize=True)
@given(st.sampled_from(RECORDS), st.sampled_from(FIELD_NAMES), st.data())
def test_a_sentence_in_any_field_of_any_object_is_used_or_named(record, name, data):
    sentence, record = "It rains on Sunday.", json.loads(json.dumps(record))
    value = data.draw(st.sampled_from([sentence, [sentence], {"text": sentence}, create_messages(sentence)]))
    data.draw(st.sampled_from(list(iterate_objects(record)))).setdefault(name, value)
    if sentence not in json.dumps(record):
        return
    try:
        chat = parse_record(**record)
    except ValueError as error:
        assert "`" in str(error)
        return

    is_used = sentence in repr((chat.messages, chat.template_arguments))
    is_refused = chat.unsupported_input and len(chat.messages) - 1 not in chat.reply_indexes
    assert is_used or is_refused or chat.ignored_fields == ("title",)


@pytest.mark.parametrize("flag", ["train", "label", "Loss"])
@pytest.mark.parametrize("container", ["part", "call", "function"])
def test_reply_with_a_false_target_flag_on_one_of_its_parts_is_skipped(flag, container):
    objects = {"part": {"type": "text", "text": "Excluded"}, "function": {"name": "note"}}
    objects["call"] = {"function": objects["function"]}
    objects[container][flag] = False
    reply = {"role": "assistant", "content": ["Included", objects["part"]], "tool_calls": [objects["call"]]}

    chat = parse_chat(json.dumps({"messages": [*EXCHANGE, EXCHANGE[0], reply]}).encode(), 1)

    assert chat.reply_indexes == [1] and f"`{flag}`" in chat.unsupported_input


def test_false_target_flag_on_a_part_of_a_question_keeps_the_reply():
    question = {"role": "user", "content": [{"type": "text", "text": "Hi", "train": False}]}

    assert parse_chat(json.dumps({"messages": [question, EXCHANGE[1]]}).encode(), 1).reply_indexes == [1]


@pytest.mark.parametrize("flag", ["lossMask", "Train"])
@pytest.mark.parametrize("role", ["system", "user", "tool"])
def test_false_target_flag_in_another_spelling_skips_only_a_reply(flag, role):
    context = {"role": role, "content": "Rooms", flag: False}

    chat = parse_record(messages=[context, *EXCHANGE, EXCHANGE[0], EXCHANGE[1] | {flag: False}])

    assert (chat.reply_indexes, chat.ignored_fields) == ([2], (flag,))


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be", "utf-32-le"])
@pytest.mark.parametrize(("character_count", "separator"), [(5, "\n"), (90, ""), (9001, "\n")])
def test_zero_filled_start_of_a_file_costs_no_chat(tmp_path, encoding, character_count, separator):
    text = "\0" * character_count + separator + "\n".join(LINES) + "\n"
    (path := tmp_path / "chats.jsonl").write_bytes(text.encode(encoding))

    chat_file = ChatFile(path)

    assert [chat_file.read_chat(row).messages for row in chat_file.index] == CONVERSATIONS
