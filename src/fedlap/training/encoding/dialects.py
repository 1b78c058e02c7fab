"""Equivalent representations of a conversation. Each chat template accepts only some of them."""

import contextlib
import hashlib
import itertools
import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Literal

from fedlap.training.chats.formats import SYSTEM_ROLES, Message

# Mistral's templates accept no other length.
_CALL_ID_LENGTH = 9


def decode_arguments(call: dict[str, Any]) -> Any:
    """Return the arguments of a tool call as an object, or as a text that is not JSON. It is idempotent."""
    arguments = call["function"]["arguments"]
    with contextlib.suppress(ValueError, RecursionError):
        while isinstance(arguments, str):
            arguments = json.loads(arguments)
    return arguments


def decode_tool_calls(message: Message) -> Message:
    """Return `message` with the texts that a template prints, in place of their JSON spelling."""
    calls = [
        call | {"function": call["function"] | {"arguments": decode_arguments(call)}}
        for call in message.get("tool_calls", ())
    ]
    return message | {"tool_calls": calls} if calls else message


@dataclass(frozen=True)
class Dialect:
    system_role: Literal["unchanged", "system", "user"] = "unchanged"
    """The role of system and developer messages. "user" prepends their text to the next user message."""
    has_content_parts: bool = False
    """`content` is a list of parts, as in multimodal templates."""
    has_generated_call_ids: bool = False
    has_text_arguments: bool = False
    """A call's `arguments` are JSON text, as in OpenAI's API, and not an object."""
    has_null_content: bool = False
    """A tool call without text has `content` None, and not an empty string."""

    def convert_messages(self, messages: Sequence[Message]) -> list[Message]:
        converted: list[Message] = []
        system_texts: list[str] = []
        open_calls: list[tuple[str | None, dict[str, Any]]] = []
        for index, original in enumerate(messages):
            message = dict(original)
            if message["role"] in SYSTEM_ROLES and self.system_role != "unchanged":
                message["role"] = self.system_role
                if self.system_role == "user":
                    system_texts.append(message["content"])
                    continue
            if system_texts and message["role"] == "user":
                message["content"] = "\n\n".join([*system_texts, message["content"]])
                system_texts = []
            if reasoning := message.get("reasoning_content"):
                message |= {"reasoning": reasoning, "thinking": reasoning}
            if calls := message.get("tool_calls"):
                message["tool_calls"] = [self._convert_call(call, index, i) for i, call in enumerate(calls)]
                open_calls = list(zip((call.get("id") for call in calls), message["tool_calls"], strict=True))
                if self.has_null_content:
                    message["content"] = message["content"] or None
            if message["role"] == "tool" and open_calls:
                call_ids = [call_id for call_id, _ in open_calls]
                call_id = message.get("tool_call_id")
                _, call = open_calls.pop(call_ids.index(call_id) if call_id in call_ids else 0)
                message.setdefault("name", call["function"]["name"])
                if "id" in call:
                    message["tool_call_id"] = call["id"]
            if self.has_content_parts:
                message["content"] = [{"type": "text", "text": message["content"] or ""}]
            converted.append(message)
        return converted

    def _convert_call(self, call: dict[str, Any], message_index: int, call_index: int) -> dict[str, Any]:
        arguments = decode_arguments(call)
        if self.has_text_arguments and not isinstance(arguments, str):
            arguments = json.dumps(arguments, ensure_ascii=False)
        call = call | {"function": {"name": call["function"]["name"], "arguments": arguments}}
        if self.has_generated_call_ids:
            source = call.get("id") or f"{call['function']}/{message_index}/{call_index}"
            call["id"] = hashlib.sha256(ascii(source).encode()).hexdigest()[:_CALL_ID_LENGTH]
        return call


def iterate_dialects(messages: Sequence[Message]) -> Iterator[Dialect]:
    """Yield the dialects that can differ for `messages`, starting with the convention of Transformers."""
    has_system = any(message["role"] in SYSTEM_ROLES for message in messages)
    call_options = (False, True) if any("tool_calls" in message for message in messages) else (False,)
    system_roles: Any = ("unchanged", "system", "user") if has_system else ("unchanged",)
    for system_role, *flags in itertools.product(system_roles, (False, True), *[call_options] * 3):
        yield Dialect(system_role, *flags)
