"""Conversion of one JSON record (OpenAI, ShareGPT, Alpaca or prompt/completion) to a Chat.

A field that is not read here falls under the rule of record_fields.py. Errors never quote a record's text.
"""

import json
import re
from dataclasses import dataclass, field
from typing import Any

import msgspec

from fedlap.protocol.periods import UNDATED_DAY
from fedlap.training.chats.dates import parse_creation_day
from fedlap.training.chats.ratings import take_feedback
from fedlap.training.chats.record_fields import (
    DECODER,
    TARGET_FLAGS,
    Fields,
    iterate_leaves,
    quote_name,
    restore_number_texts,
)

Message = dict[str, Any]
"""`role` and `content`, and if present `tool_calls`, `tool_call_id`, `name` and `reasoning_content`."""

SYSTEM_ROLES = ("system", "developer")
_ROLES = {role: role for role in (*SYSTEM_ROLES, "user", "assistant", "tool")} | {
    "human": "user",
    **dict.fromkeys(("gpt", "chatgpt", "bing", "bard", "model", "bot", "function_call"), "assistant"),
    **dict.fromkeys(("function", "function_response", "ipython", "observation"), "tool"),
}
_RESERVED_ARGUMENTS = ("tools", "documents", "continue_final_message", "return_assistant_tokens_mask")
_FLAG_VALUES = dict.fromkeys(("0", "0.0", "false"), False) | dict.fromkeys(("1", "1.0", "true"), True)
# Their values are no sentences, but they change what a reply means or which part of it is a target.
_UNSUPPORTED_FIELDS = (
    *(name + suffix for name in ("image", "audio", "video", "attachment") for suffix in ("", "s", "_url")),
    *("prefix", "partial", "train_detail", "masked", "loss_mask", "is_error"),
)
_PROMPT_FIELDS = ("prompt", "instruction", "input", "context", "history")
_ANSWER_FIELDS = ("completion", "output", "response", "chosen")
_SCHEMA_FIELDS = ("input_schema", "inputSchema")
_TEXT_TYPES = ("text", "input_text", "output_text", "refusal")
_REASONING_TYPES = ("reasoning", "reasoning_text", "thinking")
_MEDIA_TYPE = re.compile(r"(input_)?(image|audio|video|file|document)(_\w+)?")
_Object = dict[str, Any]


@dataclass
class _Turn:
    message: Message
    fields: Fields
    is_target: bool
    unsupported_input: str | None = None

    def get_identity(self) -> str:
        """Return a value that is equal only for turns that can replace each other."""
        message = self.message | {"content": self.message["content"].strip()}
        lost_names = [name for name, has_lost_text in self.fields.iterate_unread_fields() if has_lost_text]
        return repr((message, self.unsupported_input, lost_names))


def _read_target_flags(fields: Fields, is_chosen: bool = False) -> bool:
    """Return False if a flag or a dislike excludes the message, or the whole record, from the targets."""
    fields.reserve_names(*_UNSUPPORTED_FIELDS)
    if (weight := fields.take_value(float | bool, "weight")) not in (None, 0, 1):
        raise ValueError("`weight` must be 0 or 1")
    flags = {name: _FLAG_VALUES.get(str(fields.unread.get(name)).lower()) for name in TARGET_FLAGS}
    for name in (name for name, flag in flags.items() if flag is not None):
        del fields.unread[name]
    is_target = weight != 0 and False not in flags.values()
    is_decided = is_chosen or not is_target or True in (flags["label"], flags["kto_tag"])
    if take_feedback(fields.unread, is_decided) != "down":
        return is_target
    if not fields.can_be_target:
        raise ValueError("a message that is no reply has a dislike; move it to the reply that it rates")
    return False


def _find_lost_text(fields: Fields, ignored_names: dict[str, None] | None = None) -> str | None:
    """Describe the first unread field with input. Add the names of earlier fields to `ignored_names`."""
    for name, has_lost_text in fields.iterate_unread_fields():
        if has_lost_text:
            return f"the field {quote_name(name)} is not supported; move it into a message or `metadata`"
        if ignored_names is not None:
            ignored_names[name] = None
    return None


def _read_call(parent: Fields, values: _Object) -> _Object:
    call = function = parent.open_child(values)
    call.take_value(str, "type")
    if nested_values := call.take_value(_Object, "function"):
        function = call.open_child(nested_values)
    if not (name := function.take_value(str, "name")):
        raise ValueError("an entry of `tool_calls` has no function `name`")
    arguments = function.take_value(str | _Object, "arguments", "args", "parameters", "input")
    converted = {"type": "function", "function": {"name": name, "arguments": arguments or {}}}
    return converted | {"id": call_id} if (call_id := call.take_value(str, "id")) else converted


def _is_content_part(part: Any) -> bool:
    """Return whether an item of a tool's result is text or media, as opposed to data."""
    if not isinstance(part, dict):
        return isinstance(part, str)
    is_text = isinstance(part.get("text"), str) and part.keys() <= {"type", "text", "annotations"}
    part_type = str(part.get("type", "text"))
    return (is_text and part_type in _TEXT_TYPES) or bool(_MEDIA_TYPE.fullmatch(part_type))


def _read_content(fields: Fields, role: str) -> tuple[list[str], list[str], str | None]:
    """Return the visible texts, the reasoning texts, and why a part is neither."""
    content = fields.take_value(
        Any if role == "tool" else str | _Object | list[str | _Object], "content", "value"
    )
    parts = content if isinstance(content, list) else [] if content is None else [content]
    if role == "tool" and content is not None and not (parts and all(map(_is_content_part, parts))):
        parts = [json.dumps(content, ensure_ascii=False)]
    texts, reasonings, problem = [], [], None
    for values in parts:
        if isinstance(values, str):
            texts.append(values)
            continue
        part = fields.open_child(values)
        part_type = part.take_value(str, "type") or "text"
        if role == "assistant" and (part_type in _REASONING_TYPES or part.take_value(bool, "thought")):
            reasonings.append(part.take_value(str, "text", "thinking", "reasoning"))
        elif part_type in _TEXT_TYPES:
            texts.append(part.take_value(str, "text", "refusal"))
        else:
            problem = problem or f"a content part of type {quote_name(part_type)} is not text"
    return texts, reasonings, problem


def _read_turn(record: Fields, values: _Object) -> _Turn:
    fields = Fields(values, record)
    role_name = (fields.take_value(str, "role", "from") or "").strip().lower()
    if (role := _ROLES.get(role_name)) is None:
        raise ValueError("`role` must be one of system, developer, user, assistant, tool")
    fields.can_be_target = role == "assistant"
    calls = fields.take_value(_Object | list[_Object], "tool_calls", "function_call") or []
    refusal = fields.take_value(str, "refusal")
    if not ("content" in values or "value" in values or calls or refusal):
        raise ValueError("`content` is missing")
    texts, reasonings, problem = _read_content(fields, role)
    text = "\n".join(record.record_text(x, role == "assistant") for x in (*texts, refusal) if x)
    if role_name == "function_call" and not calls:
        calls, text = msgspec.json.decode(text, type=_Object | list[_Object]), ""
    if role == "assistant":
        reasonings.insert(0, fields.take_value(str, "reasoning_content", "reasoning", "thinking"))
        # The Harmony format addresses reasoning and tool calls with these fields.
        if fields.unread.get("channel") in ("analysis", "commentary") or fields.unread.get(
            "recipient"
        ) not in (None, "all"):
            problem = problem or "the fields `channel` and `recipient` are not supported"
    optional_fields = {
        "name": fields.take_value(str, "name"),
        "tool_calls": [_read_call(fields, call) for call in (calls if isinstance(calls, list) else [calls])],
        "tool_call_id": fields.take_value(str, "tool_call_id"),
        "reasoning_content": "\n".join(record.record_text(x, True) for x in dict.fromkeys(reasonings) if x),
    }
    if optional_fields["reasoning_content"] and not (text.strip() or calls):
        problem = problem or "a message has `reasoning_content` and no `content`"
    is_target = _read_target_flags(fields)
    if role == "user" and not text.strip():
        has_content = any(iterate_leaves(values.get("content", values.get("value")), ["type"]))
        absence = "has no `text`" if has_content else "is empty"
        problem = problem or _find_lost_text(fields) or f"the `content` of a user's message {absence}"
    message = {"role": role, "content": text} | {k: value for k, value in optional_fields.items() if value}
    return _Turn(message, fields, is_target, problem)


def _read_turns(record: Fields, role: str, value: str | _Object | list[_Object] | None) -> list[_Turn]:
    """`role` applies if `value` is a text."""
    value = {"role": role, "content": value} if isinstance(value, str) else value
    return [_read_turn(record, item) for item in ([value] if isinstance(value, dict) else value or [])]


def _read_prompt(record: Fields) -> tuple[list[_Turn], bool]:
    """Return the turns of a record without a dialogue, and whether their replies are targets."""
    history = record.take_value(list[tuple[str, str]], "history") or []
    turns = [
        turn
        for question, answer in history
        for turn in _read_turns(record, "user", question) + _read_turns(record, "assistant", answer)
    ]
    prompt_name = next((name for name in ("instruction", "prompt") if name in record.unread), None)
    prompt = record.take_value(str | list[_Object], "instruction", "prompt")
    if isinstance(prompt, list):
        return turns + _read_turns(record, "user", prompt), bool(history)
    texts = [prompt or "", record.take_value(str, "input") or ""]
    if isinstance(record.unread.get("context"), str):
        texts.append(record.take_value(str, "context"))
    if text := "\n\n".join(map(record.record_text, filter(None, texts))):
        is_missing = prompt_name and not texts[0].strip()
        problem = f"the field `{prompt_name}` is empty; fill or remove it" if is_missing else None
        turns.append(_Turn({"role": "user", "content": text}, Fields({}), False, problem))
    return turns, bool(history)


def _append_answer(prompt: list[_Turn], answer: list[_Turn], name: str) -> list[_Turn]:
    """Return the dialogue. `answer` continues `prompt`, or restates it as preference data sets do."""
    identities = {turn.get_identity(): turn for turn in answer}
    questions = [turn for turn in prompt if turn.message["role"] == "user"]
    # A question that follows a question restates it, even if the two differ.
    is_restated = bool(questions) and (
        prompt[-1] is questions[-1] or questions[0].get_identity() in identities
    )
    if is_restated and answer[0].message["role"] in (*SYSTEM_ROLES, "user"):
        for turn in prompt:
            identities.get(turn.get_identity(), turn).is_target &= turn.is_target
        prompt = [turn for turn in prompt if turn.get_identity() not in identities]
        is_consistent = all(turn.message["role"] in SYSTEM_ROLES for turn in prompt)
    else:
        is_consistent = (
            not prompt or not prompt[-1].message["role"] == answer[0].message["role"] == "assistant"
        )
    if not is_consistent:
        answer[0].unsupported_input = f"the field `{name}` contradicts the rest of the dialogue"
    return prompt + answer


def _read_dialogue(record: Fields) -> list[_Turn]:
    record.reserve_names(*_PROMPT_FIELDS)
    dialogue = record.take_value(list[_Object], "messages", "conversations", "conversation")
    turns, has_targets = (
        _read_prompt(record) if dialogue is None else (_read_turns(record, "user", dialogue), False)
    )
    name = next((name for name in _ANSWER_FIELDS if record.unread.get(name)), "completion")
    answer = _read_turns(
        record, "assistant", record.take_value(str | _Object | list[_Object], *_ANSWER_FIELDS)
    )
    is_repeated = (
        dialogue is not None
        and all(
            turn.get_identity() == other.get_identity()
            for turn, other in zip(reversed(answer), reversed(turns), strict=False)
        )
        and len(answer) <= len(turns)
    )
    if is_repeated:
        for turn, other in zip(reversed(answer), reversed(turns), strict=False):
            other.is_target &= turn.is_target
    else:
        if not answer or not (turns or len(answer) > 1):
            raise ValueError(
                "expected `messages`, `conversations`, `instruction`/`output` or `prompt`/`completion`"
            )
        for turn in turns:
            turn.is_target &= has_targets
        turns = _append_answer(turns, answer, name)
    record.reserve_names("system")
    if not (turns and turns[0].message["role"] == "system"):
        turns[:0] = _read_turns(record, "system", record.take_value(str, "system") or None)
    return turns


def _convert_tool(tool: _Object) -> _Object:
    """Return `tool` in the form that templates expect, which is OpenAI's."""
    if "name" not in tool:
        return tool
    if "parameters" not in tool:
        tool = {"parameters" if name in _SCHEMA_FIELDS else name: value for name, value in tool.items()}
    return {"type": "function", "function": tool}


def _read_template_arguments(record: Fields) -> _Object:
    tools = record.take_value(str | list[_Object], "tools", "functions") or []
    if isinstance(tools, str):
        tools = msgspec.json.decode(tools, type=list[_Object])
    if not all(isinstance(tool.get("function", {}), dict) for tool in tools):
        raise ValueError("`function` of an entry of `tools` must be an object")
    arguments: _Object = record.take_value(_Object, "chat_template_kwargs") or {}
    if name := next((name for name in _RESERVED_ARGUMENTS if name in arguments), None):
        raise ValueError(f"`chat_template_kwargs` must not set `{name}`")
    if tools:
        arguments["tools"] = list(map(_convert_tool, tools))
    documents = record.take_value(list[_Object], "documents")
    return arguments | {"documents": documents} if documents else arguments


@dataclass(frozen=True, repr=False)
class Chat:
    line_number: int
    client_id: str | None
    messages: list[Message]
    reply_indexes: list[int]
    """The indexes of the assistant messages that are training targets."""
    template_arguments: dict[str, Any] = field(default_factory=dict)
    """Variables of the chat template, such as `tools`."""
    unsupported_input: str | None = None
    """Why later replies are missing from `reply_indexes`."""
    record: bytes = b""
    """The JSON that the chat was parsed from, on one line."""
    ignored_fields: tuple[str, ...] = ()
    """The names of the unread fields that hold numbers or labels."""
    creation_day: int = UNDATED_DAY


def parse_chat(line: bytes, line_number: int) -> Chat:
    """Raise ValueError or RecursionError if `line` is not a chat."""
    values = DECODER.decode(line.decode())
    msgspec.json.encode(values)  # Raises for an unpaired surrogate, which no tokenizer accepts.
    record = Fields(restore_number_texts(msgspec.convert(values, _Object), line))
    turns, arguments = _read_dialogue(record), _read_template_arguments(record)
    is_target = _read_target_flags(record, is_chosen=bool(values.get("chosen")))
    client_id = record.take_value(str | int | float, "client_id")
    if isinstance(client_id, float):  # pandas writes 7 as 7.0 if a value is missing.
        client_id = str(client_id).removesuffix(".0")
    day = parse_creation_day(record.unread.pop("created_at", None))
    ignored_fields: dict[str, None] = {}
    reply_indexes, problem = [], _find_lost_text(record, ignored_fields)
    for index, turn in enumerate(turns):
        # A reply to input that the model does not see would teach it to invent that input.
        problem = problem or turn.unsupported_input or _find_lost_text(turn.fields, ignored_fields)
        message = turn.message
        is_reply = message["role"] == "assistant" and (message["content"].strip() or "tool_calls" in message)
        if is_reply and is_target and turn.is_target and index and not problem:
            reply_indexes.append(index)
    messages, client_id = [turn.message for turn in turns], None if client_id is None else str(client_id)
    return Chat(
        line_number, client_id, messages, reply_indexes, arguments, problem, line, (*ignored_fields,), day
    )
