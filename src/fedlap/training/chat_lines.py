"""Division of a chat file into its JSON records, one per line. A damaged record costs only itself."""

import codecs
import io
import json
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

import msgspec

from fedlap.protocol.errors import InvalidInputError

_PREFIX_BYTES = 4096
# The json module counts the preceding lines for every error, so the cost of errors is quadratic.
_MAX_SYNTAX_ERRORS = 1000
_RECORD_SEPARATORS = re.compile(r"(?:[\s,\[\]\ufeff]|\\n|\\r)*")
_LAST_TOKEN = re.compile(rb"(?<![-+.\w])[-+.\w]{1,32}\Z")


class ConvertedLines(io.BytesIO):
    """JSON Lines in memory."""

    line_numbers: Sequence[int] | None = None
    """Where each record starts in the original, if that is no JSON Lines file."""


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


def _is_json_lines(content: bytes) -> bool:
    """Return whether the first line that is not blank holds exactly one JSON object."""
    try:
        return isinstance(json.loads(strip_line(strip_line(content).partition(b"\n")[0]).decode()), dict)
    except (ValueError, RecursionError):
        return False


def _encode_line(text: str) -> bytes:
    return text.encode(errors="surrogateescape").translate(None, b"\r\n")


def _split_records(path: Path, text: str) -> Iterator[tuple[int, bytes]]:
    """Yield the offset and the line of each record, and of each part of `text` that is none."""
    stop, error_count = 0, 0
    while (match := _RECORD_SEPARATORS.match(text, stop)) and (start := match.end()) < len(text):
        if text[start] != "{":
            stop = text.find("\n", start) + 1 or len(text)
        else:
            try:
                _, stop = json.JSONDecoder().raw_decode(text, start)
            except (ValueError, RecursionError):
                if (error_count := error_count + 1) > _MAX_SYNTAX_ERRORS:
                    raise InvalidInputError(
                        f"{path}: more than {_MAX_SYNTAX_ERRORS} records are not valid JSON"
                    ) from None
                # The objects inside a record are indented further than the next record.
                column = start - text.rfind("\n", 0, start) - 1
                next_record = re.compile(rf"\n(?=[ \t]{{0,{column}}}\{{)").search(text, start)
                stop = next_record.end() if next_record else len(text)
                line = _encode_line(text[start:stop])
                if is_truncated_record(line) and is_truncated_record(rest := _encode_line(text[start:])):
                    yield start, rest
                    return
        yield start, _encode_line(text[start:stop]) + b"\n"


def _convert_to_lines(path: Path, content: bytes) -> ConvertedLines:
    """Convert any sequence of JSON records in one of JSON's encodings."""
    if not (encoding := json.detect_encoding(content)).startswith("utf-8"):
        try:
            content = codecs.getincrementaldecoder(encoding)().decode(content).encode()
        except UnicodeError:
            raise InvalidInputError(f"{path}: the text is not valid {encoding}") from None
    if _is_json_lines(content):
        return ConvertedLines(content)
    text, file = content.decode(errors="surrogateescape"), ConvertedLines()
    line_numbers, line_number, previous_start = [], 1, 0
    for start, line in _split_records(path, text):
        line_number, previous_start = line_number + text.count("\n", previous_start, start), start
        line_numbers.append(line_number)
        file.write(line)
    file.line_numbers = line_numbers if line_number > 1 else None
    file.seek(0)
    return file


def open_lines(path: Path) -> BinaryIO:
    """Open `path` as seekable UTF-8 JSON Lines. A pipe or another format is converted in memory."""
    file = path.open("rb")
    if file.seekable():
        prefix = file.read(_PREFIX_BYTES) + file.readline()
        file.seek(0)
        if json.detect_encoding(prefix).startswith("utf-8") and _is_json_lines(prefix):
            return file
    with file:
        return _convert_to_lines(path, file.read())


def enumerate_lines(file: BinaryIO) -> Iterator[tuple[int, bytes]]:
    """Yield each line of a file of open_lines with its number. Records on one line have their position."""
    if isinstance(file, ConvertedLines) and file.line_numbers:
        return zip(file.line_numbers, file, strict=True)
    return enumerate(file, start=1)
