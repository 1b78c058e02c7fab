"""The index of a chat file after an append, which a private job builds within the time of a round."""

import json
import os
from unittest.mock import Mock

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedlap.training.chats import files, lines
from fedlap.training.chats.files import ChatFile
from tests.support.checkpoints import create_messages
from tests.training.test_dataset import write_replies

REPLIES = [f"reply {index}" for index in range(40)]


def encode_record(reply, client_id="a", **options):
    record = {"client_id": client_id, "messages": create_messages(f"{reply}?", reply)}
    return json.dumps(record, **options).encode() + b"\n"


RECORD = encode_record("new")
SUFFIXES = [
    *(b"", b"\n", RECORD, RECORD[:-1], RECORD[:20], RECORD[20:], RECORD[:-1] + b"\r\n", RECORD[:-1] + RECORD),
    *(encode_record("other client", "b"), encode_record("indented", indent=1), b"[" + RECORD + b"]\n"),
]
REWRITES = {
    "same size": lambda content: content.replace(b"reply", b"REPLY"),
    "first deleted": lambda content: content.partition(b"\n")[2] + RECORD * 2,
    "empty": lambda content: b"",
    "deleted": lambda content: None,
}


def list_rows(chat_file):
    return [(row.tolist(), chat_file.read_line(row)) for row in chat_file.index]


@pytest.mark.parametrize("is_renamed", [False, True])
def test_append_decodes_only_the_new_lines(tmp_path, monkeypatch, is_renamed):
    chat_file = ChatFile(path := write_replies(tmp_path / "chats", REPLIES))
    monkeypatch.setattr(lines, "_is_one_object", is_one_object := Mock(wraps=lines._is_one_object))
    monkeypatch.setattr(files, "_compute_key", compute_key := Mock(wraps=files._compute_key))

    for append_count in (1, 2, 3):
        output_path = tmp_path / "temporary" if is_renamed else path
        write_replies(output_path, [*REPLIES, *["new"] * append_count]).replace(path)
        chat_file.refresh_index()

        assert chat_file.count_replied_chats() == len(REPLIES) + append_count
        assert is_one_object.call_count == compute_key.call_count == append_count


@settings(derandomize=True, deadline=None, max_examples=300)
@given(changes=st.lists(st.sampled_from([*SUFFIXES, *REWRITES]), max_size=6))
@example(changes=[RECORD[:20], RECORD[20:], RECORD])
@example(changes=[RECORD[:-1], RECORD])
@example(changes=["same size"])
@example(changes=["deleted", RECORD])
def test_refreshed_index_equals_that_of_a_restart(tmp_path_factory, changes):
    path = tmp_path_factory.mktemp("chats") / "chats"
    path.write_bytes(content := b"".join(map(encode_record, REPLIES[:4])))
    chat_file = ChatFile(path, "a")

    for change_number, change in enumerate(changes):
        new_content = REWRITES[change](content) if change in REWRITES else content + change
        if new_content is None:
            path.unlink(missing_ok=True)
        else:
            path.write_bytes(content := new_content)
            os.utime(path, (change_number, change_number))  # The clock's resolution must not hide a change.
        chat_file.refresh_index()

        # The constructor refuses a file without a valid chat, so the reference starts on an empty one.
        (reference_path := path.with_name("reference")).write_bytes(b"")
        reference = ChatFile(reference_path, "a")
        reference_path.write_bytes(new_content or b"")
        reference.refresh_index()
        assert list_rows(chat_file) == list_rows(reference)


def test_indented_record_that_is_appended_during_the_indexing_is_found_next_time(tmp_path, monkeypatch):
    path = write_replies(tmp_path / "chats", REPLIES)

    def append_after_open(path, prefix):
        file = lines.open_lines(path, prefix)
        with path.open("ab") as output_file:
            output_file.write(encode_record("indented", indent=1))
        return file

    with monkeypatch.context() as patch:
        patch.setattr(files, "open_lines", append_after_open)
        chat_file = ChatFile(path)
    assert chat_file.count_replied_chats() == len(REPLIES)
    chat_file.refresh_index()

    assert chat_file.count_replied_chats() == len(REPLIES) + 1


def test_concurrent_refresh_duplicates_no_row(tmp_path, monkeypatch):
    """An abandoned call of the trainer can run beside a new one."""
    chat_file = ChatFile(path := write_replies(tmp_path / "chats", REPLIES))

    def refresh_before_open(path, prefix):
        monkeypatch.undo()
        write_replies(path, [*REPLIES, "first", "second"])
        chat_file.refresh_index()
        return lines.open_lines(path, prefix)

    write_replies(path, [*REPLIES, "first"])
    monkeypatch.setattr(files, "open_lines", refresh_before_open)
    chat_file.refresh_index()

    assert list_rows(chat_file) == list_rows(ChatFile(path))
