import json
import traceback

import pytest

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats import list_client_ids, read_chats
from tests.support.checkpoints import create_messages

CONVERSATIONS = [create_messages("a\u2028b\x85c", "d\u2029 é"), create_messages("line\r\nbreak", "ok")]
LINES = [json.dumps({"messages": messages}, ensure_ascii=False) for messages in CONVERSATIONS]


@pytest.mark.parametrize(
    "content",
    [
        "\n".join(LINES).encode(),
        ("\r\n".join(LINES) + "\r\n").encode("utf-8-sig"),
        ("\n \n" + "\n\n\t\n".join(LINES) + "\n\n").encode(),
        "\r\n".join(LINES).encode("utf-16"),
        b"".join((line + "\n").encode("utf-8-sig") for line in LINES),
    ],
    ids=["clean", "crlf-and-bom", "blank-lines", "utf-16", "concatenated-files"],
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
    ],
    ids=["truncated", "encoding", "role", "no-content", "type", "array", "nesting"],
)
def test_failure_case_18_a_broken_line_is_named_without_its_text(tmp_path, line):
    (tmp_path / "chats.jsonl").write_bytes(LINES[0].encode() + b"\n\n" + line + b"\n")

    with pytest.raises(InvalidInputError, match="line 3: ") as caught:
        read_chats(tmp_path / "chats.jsonl")

    assert "secret" not in "".join(traceback.format_exception(caught.value)).lower()


def test_content_parts_role_case_and_numeric_client_ids_are_accepted(tmp_path):
    parts = [{"type": "text", "text": "a"}, {"type": "image"}, {"type": "text", "text": "b"}]
    messages = [{"role": "User", "content": parts}, {"role": "assistant", "tool_calls": [{}]}]
    lines = [{"client_id": 7, "messages": messages, "rating": 5}, {"client_id": "x", "messages": []}]
    path = tmp_path / "chats.jsonl"
    path.write_text("\n".join(map(json.dumps, lines)))

    assert list_client_ids(path) == ["7", "x"]
    assert [chat.messages for chat in read_chats(path, "7")] == [create_messages("ab", "")]
