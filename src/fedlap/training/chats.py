"""Chat files: JSON Lines with one conversation per line. Errors never quote a line's text."""

import json
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fedlap.protocol.errors import InvalidInputError

_ROLES = ("system", "developer", "user", "assistant", "tool", "function")


class _ContentPart(msgspec.Struct):
    text: str = ""


class _Message(msgspec.Struct):
    role: str
    content: str | list[_ContentPart] | msgspec.UnsetType | None = msgspec.UNSET
    tool_calls: object = None

    def __post_init__(self) -> None:
        self.role = self.role.strip().lower()
        if self.role not in _ROLES:
            raise ValueError(f"`role` must be one of {', '.join(_ROLES)}")
        if self.content is msgspec.UNSET and not self.tool_calls:
            raise ValueError("`content` is missing")

    def get_text(self) -> str:
        if isinstance(self.content, list):
            return "".join(part.text for part in self.content)
        return self.content or ""


class _Line(msgspec.Struct):
    messages: list[_Message]
    client_id: str | int | None = None


@dataclass(frozen=True, repr=False)
class Chat:
    line_number: int
    client_id: str | None
    messages: list[dict[str, str]]
    """Each has a `role` and a `content`, as chat templates expect."""


def _parse_line(text: str, line_number: int) -> Chat:
    line = msgspec.json.decode(text, type=_Line)
    messages = [{"role": item.role, "content": item.get_text()} for item in line.messages]
    return Chat(line_number, None if line.client_id is None else str(line.client_id), messages)


def read_chats(path: Path, client_id: str | None = None) -> list[Chat]:
    """Return the conversations in `path`: all of them, or those whose `client_id` matches."""
    with path.open("rb") as binary_file:
        encoding = json.detect_encoding(binary_file.read(4))
    chats = []
    # Undecodable bytes become surrogates, which the JSON decoder refuses on the line that holds them.
    with path.open(encoding=encoding, errors="surrogateescape") as file:
        for line_number, line in enumerate(file, start=1):
            if not (text := line.lstrip("\ufeff").strip()):
                continue
            try:
                chat = _parse_line(text, line_number)
            except (ValueError, RecursionError) as error:
                problem = f"the text is not valid {encoding}" if isinstance(error, UnicodeError) else error
                raise InvalidInputError(
                    f'{path}, line {line_number}: {problem}; expected one {{"messages": [...]}} per line'
                ) from None
            if client_id in (None, chat.client_id):
                chats.append(chat)
    return chats


def list_client_ids(path: Path) -> list[str]:
    """Return the distinct `client_id` values in `path`, in order of first appearance."""
    return list(dict.fromkeys(chat.client_id for chat in read_chats(path) if chat.client_id is not None))
