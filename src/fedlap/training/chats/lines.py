"""Division of a chat file into its JSON records, one per line. A damaged record costs only itself."""

import codecs
import io
import itertools
import json
import re
import zlib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import msgspec

from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.record_fields import DIALOGUE_NAMES

_PREFIX_BYTES = 4096
_CHUNK_SIZE_BYTES = 2**18
# The json module counts the preceding lines for every error, so the cost of errors is quadratic.
_MAX_SYNTAX_ERRORS = 1000
_RECORD_SEPARATORS = re.compile(r"(?:[\s,\[\]\ufeff]|\\n|\\r)*")
_LATER_ELEMENT = re.compile(r'[,}\]\x00][ \t]*(?=\{\s*("|\Z))')
_LINE_WITH_OBJECT = re.compile(r"^(\[\s*)?(?=\{)", re.MULTILINE)
_RECORD_END = re.compile(r"[ \t,\ufeff]*([{\[\]\n]|\Z)")
_LAST_TOKEN = re.compile(rb"(?<![-+.\w])[-+.\w]{1,32}\Z")


class ConvertedLines(io.BytesIO):
    """JSON Lines in memory."""

    line_numbers: Sequence[int] | None = None
    """Where each record starts in the original, if that is no JSON Lines file."""


@dataclass(frozen=True)
class LinePrefix:
    """The first lines of a UTF-8 JSON Lines file. Each is a record or blank, and ends with a line break."""

    size_bytes: int
    line_count: int
    crc32: int


def strip_line(line: bytes) -> bytes:
    return line.removeprefix(codecs.BOM_UTF8).strip()


def is_truncated_record(data: bytes) -> bool:
    """Return whether `data` is the beginning of one JSON object. Only msgspec reports that as the cause."""
    data = _LAST_TOKEN.sub(b"", strip_line(data)).replace(b"NaN", b"null")
    try:
        msgspec.json.decode(data, type=msgspec.Raw)
    except (ValueError, RecursionError) as error:
        return data.startswith(b"{") and "truncated" in str(error)
    return False


def _is_one_object(line: bytes) -> bool:
    try:
        return isinstance(json.loads(line.decode()), dict)
    except (ValueError, RecursionError):
        return False


def _has_record(lines: list[bytes]) -> bool:
    """Return whether an intact record begins on one of `lines`, of which none is one object.

    It may be the first element of an array.
    """
    text = b"\n".join(lines).decode(errors="surrogateescape")
    for match in itertools.islice(_LINE_WITH_OBJECT.finditer(text), _MAX_SYNTAX_ERRORS):
        with suppress(ValueError, RecursionError):
            if _RECORD_END.match(text, json.JSONDecoder().raw_decode(text, match.end())[1]):
                return True
    return False


def _is_json_lines(file: BinaryIO) -> bool:
    """Return whether the first line holds one object, and the others do too unless they are damaged."""
    groups = itertools.groupby(filter(None, map(strip_line, file)), _is_one_object)
    starts_with_object, _ = next(groups, (False, None))
    return starts_with_object and not any(
        _has_record(list(lines)) for is_valid, lines in groups if not is_valid
    )


def _is_appended_to(file: BinaryIO, prefix: LinePrefix) -> bool:
    """Return whether `file` consists of `prefix` and JSON Lines, if any. No line of `prefix` is decoded."""
    if (size_bytes := file.seek(0, io.SEEK_END)) < prefix.size_bytes:
        return False
    file.seek(0)
    crc32 = 0
    for offset in range(0, prefix.size_bytes, _CHUNK_SIZE_BYTES):
        crc32 = zlib.crc32(file.read(min(prefix.size_bytes - offset, _CHUNK_SIZE_BYTES)), crc32)
    return crc32 == prefix.crc32 and (size_bytes == prefix.size_bytes or _is_json_lines(file))


def _encode_line(text: str) -> bytes:
    return text.encode(errors="surrogateescape").translate(None, b"\r\n")


class _RecordSplitter:
    """Finds the records of a text that has syntax errors."""

    def __init__(self, path: Path, text: str) -> None:
        self._path, self._text, self._error_count = path, text, 0

    def _count_error(self) -> None:
        self._error_count += 1
        if self._error_count > _MAX_SYNTAX_ERRORS:
            raise InvalidInputError(
                f"{self._path}: more than {_MAX_SYNTAX_ERRORS} parts are not valid JSON objects"
            )

    def _decode_object(self, start: int) -> tuple[dict[str, object], int] | None:
        """Return the object at `start` and its end, or None if there is no valid one."""
        if self._text.startswith("{", start):
            try:
                return json.JSONDecoder().raw_decode(self._text, start)
            except (ValueError, RecursionError):
                self._count_error()
        return None

    def _skip_separators(self, start: int) -> int:
        match = _RECORD_SEPARATORS.match(self._text, start)
        return match.end() if match else start

    def _is_dialogue(self, start: int) -> bool:
        decoded = self._decode_object(start)
        return decoded is not None and any(isinstance(decoded[0].get(name), list) for name in DIALOGUE_NAMES)

    def _find_adjacent_record(self, start: int, stop: int, is_truncated: bool) -> int | None:
        """Return the offset of the first record after `start` and before `stop` that begins inside a line."""
        while match := _LATER_ELEMENT.search(self._text, start, stop):
            start = match.end()
            while start < stop and (decoded := self._decode_object(start)):
                if self._is_dialogue(start):
                    return start if is_truncated else match.end()
                start = self._skip_separators(decoded[1])
            # A list inside the damaged record is followed by that record's next key or by its end.
            if start > match.end() and not is_truncated and not self._text.startswith(('"', "}"), start):
                return match.end()
        return None

    def _find_next_record(self, start: int) -> int | None:
        """Return where the damaged part at `start` ends, or None if it is an incomplete last record."""
        text = self._text
        if text[start] == "{":
            # The objects inside a record are indented further than the next record.
            column = start - text.rfind("\n", 0, start) - 1
            next_line = re.compile(rf"\n[ \t]{{0,{column}}}(\[\s*)?(?=\{{)").search(text, start)
            stop = next_line.end() if next_line else len(text)
            is_truncated = is_truncated_record(_encode_line(text[start:stop]))
        else:
            stop, is_truncated = text.find("\n", start) + 1 or len(text), False
        if adjacent_start := self._find_adjacent_record(start, stop, is_truncated):
            self._count_error()
            return adjacent_start
        if is_truncated and is_truncated_record(_encode_line(text[start:])) and not self._is_dialogue(stop):
            return None
        return stop

    def iterate_records(self) -> Iterator[tuple[int, bytes]]:
        """Yield the offset and the line of each record, and of each part of the text that is none."""
        start = self._skip_separators(0)
        while start < len(self._text):
            decoded = self._decode_object(start)
            if (stop := decoded[1] if decoded else self._find_next_record(start)) is None:
                yield start, _encode_line(self._text[start:])
                return
            # Deleting a line break inside a string would make the part valid. A tab is invalid there too.
            part = self._text[start:stop] if decoded else re.sub(r"[\r\n]", "\t", self._text[start:stop])
            yield start, _encode_line(part) + b"\n"
            start = self._skip_separators(stop)


def _detect_encoding(content: bytes) -> str:
    """The first bytes decide, unless they are zero-filled. Then the end of the first key does."""
    if bytes(4) not in content[:7]:
        return json.detect_encoding(content)
    for encoding in ("utf-32-le", "utf-32-be", "utf-16-le", "utf-16-be"):
        if (offset := content.find('":'.encode(encoding))) >= 0 and offset % len('"'.encode(encoding)) == 0:
            return encoding
    return "utf-8"


def _convert_to_lines(path: Path, content: bytes) -> ConvertedLines:
    """Convert any sequence of JSON records in one of JSON's encodings."""
    if not (encoding := _detect_encoding(content)).startswith("utf-8"):
        try:
            text = codecs.getincrementaldecoder(encoding)("surrogatepass").decode(content)
            content = text.encode(errors="surrogatepass")
        except UnicodeError:
            raise InvalidInputError(f"{path}: the text is not valid {encoding}") from None
    if _is_json_lines(io.BytesIO(content)):
        return ConvertedLines(content)
    text, file = content.decode(errors="surrogateescape"), ConvertedLines()
    line_numbers, line_number, previous_start = [], 1, 0
    for start, line in _RecordSplitter(path, text).iterate_records():
        line_number, previous_start = line_number + text.count("\n", previous_start, start), start
        line_numbers.append(line_number)
        file.write(line)
    file.line_numbers = line_numbers if line_number > 1 else None
    file.seek(0)
    return file


def open_lines(path: Path, prefix: LinePrefix | None = None) -> BinaryIO:
    """Open `path` as seekable UTF-8 JSON Lines. A pipe or another format is converted in memory.

    The position is the end of `prefix` if the file still begins with it, and otherwise 0.
    """
    file = path.open("rb")
    if file.seekable():
        if prefix is not None and _is_appended_to(file, prefix):
            file.seek(prefix.size_bytes)
            return file
        file.seek(0)
        encoding = _detect_encoding(file.read(_PREFIX_BYTES))
        file.seek(0)
        is_json_lines = encoding.startswith("utf-8") and _is_json_lines(file)
        file.seek(0)
        if is_json_lines:
            return file
    with file:
        return _convert_to_lines(path, file.read())


def enumerate_lines(file: BinaryIO, skipped_line_count: int = 0) -> Iterator[tuple[int, bytes]]:
    """Yield each line of a file of open_lines with its number. Records on one line have their position."""
    if isinstance(file, ConvertedLines) and file.line_numbers:
        return zip(file.line_numbers, file, strict=True)
    return enumerate(file, start=skipped_line_count + 1)
