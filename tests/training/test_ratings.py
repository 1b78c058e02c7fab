"""No spelling of a dislike leaves its reply a training target."""

import json

import pytest

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.files import ChatFile, read_chats
from fedlap.training.chats.formats import parse_chat

DISLIKES = [
    {"feedback": "down"},
    {"feedback": "thumbs_down"},
    {"feedback": "Thumbs Down"},
    {"feedback": "\U0001f44e\U0001f3fd"},
    {"feedback": {"rating": "thumbsDown", "comment": "That is the wrong time."}},
    {"userFeedback": {"type": "dislike"}},
    {"rating": -1},
    {"rating": "-1"},
    {"rating": 0.0},
    {"rating": 4, "feedback": "down"},
    {"thumbs_up": False},
    {"thumbs_up": 0},
    {"thumbs_up": True, "thumbs_down": True},
    {"is_helpful": "false"},
    {"disliked": True},
    {"rejected": True},
    {"regenerated": True},
    {"vote": "downvote"},
    {"score": -0.5},
    {"reward": 0},
    {"label": -1},
    {"label": "bad"},
    {"metadata": {"feedback": "thumbs_down"}},
    {"meta": {"user_rating": -1}},
]
OTHER_FIELDS = [
    {"feedback": "up"},
    {"feedback": None},
    {"feedback": {"value": "thumbs_up", "comment": "That was the right time."}},
    {"rating": 1},
    {"rating": "+1"},
    {"rating": 4, "feedback": "up"},
    {"rating": 4, "label": True},
    {"thumbs_up": True, "thumbs_down": False},
    {"thumbs_down": False},
    {"score": 8.5},
    {"metadata": {"rating": 1, "note": "bad"}},
]
UNCLEAR_RATINGS = [
    {"rating": 4},
    {"rating": 0.5},
    {"stars": 1},
    {"feedback": "SECRET is too long"},
    {"feedback": {"comment": "SECRET"}},
    {"metadata": {"rating": [1, -1]}},
]


def create_record(fields, location):
    if location == "completion":
        return {"prompt": "Alarm at 7.", "completion": "No.", **fields}
    messages = [{"role": "user", "content": "Alarm at 7."}, {"role": "assistant", "content": "No."}]
    (record := {"messages": messages}, messages[1])[location == "message"].update(fields)
    return record


def list_reply_indexes(record):
    return parse_chat(json.dumps(record).encode(), 1).reply_indexes


def write_records(path, records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


@pytest.mark.parametrize("location", ["message", "record", "completion"])
def test_only_a_dislike_excludes_its_reply(location):
    assert [fields for fields in DISLIKES if list_reply_indexes(create_record(fields, location))] == []
    assert [
        fields for fields in OTHER_FIELDS if not list_reply_indexes(create_record(fields, location))
    ] == []


def test_disliked_reply_stays_context_for_later_replies():
    record = create_record({"feedback": "down"}, "message")
    record["messages"] += create_record({}, "message")["messages"]

    assert list_reply_indexes(record) == [3]


def test_ratings_of_a_preference_pair_keep_the_chosen_reply():
    assert list_reply_indexes({"prompt": "Ready?", "chosen": "No", "rejected": "Yes", "rating": [9, 2]}) == [
        1
    ]


@pytest.mark.parametrize("fields", UNCLEAR_RATINGS, ids=str)
def test_unclear_rating_gets_an_error_with_its_name_and_a_remedy(tmp_path, fields):
    path = write_records(tmp_path / "chats.jsonl", [create_record(fields, "message")])

    with pytest.raises(
        InvalidInputError, match=r'line 1: `(rating|stars|feedback)` .*"feedback": "up"'
    ) as error:
        read_chats(path)
    assert "SECRET" not in str(error.value)


def test_dislike_on_a_users_message_is_an_error():
    record = create_record({}, "message")
    record["messages"].append({"role": "user", "content": "Wrong.", "rating": -1})

    with pytest.raises(ValueError, match="move it to the reply"):
        list_reply_indexes(record)


def test_client_trains_no_rating_of_1_from_a_file_with_a_larger_scale(tmp_path):
    records = [create_record({"rating": rating}, "message") for rating in (1, 5)]
    chat_file = ChatFile(path := write_records(tmp_path / "chats.jsonl", records[:1]))
    assert chat_file.count_replied_chats() == 1

    write_records(path, records)
    chat_file.refresh_index()

    assert chat_file.count_replied_chats() == 0
    with pytest.raises(InvalidInputError, match="line 2: `rating` has an unknown scale"):
        ChatFile(path)
