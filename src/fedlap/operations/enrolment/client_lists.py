"""A file of client ids: one per line, or a CSV table with a column of them."""

import csv
import io
import itertools
import re
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from fedlap.protocol.encoding import IDENTIFIER_SYNTAX, Identifier
from fedlap.protocol.errors import InvalidInputError

_DELIMITERS = ",;\t"
# A first line that tells Excel the delimiter.
_DELIMITER_DECLARATION = re.compile(r'\s*"?sep *= *([^\w"\n])"?\1*\s*', re.IGNORECASE)
_ID_COLUMN_NAME = re.compile(r"(client|device)[ _-]?id", re.IGNORECASE)
# Beside other columns these could also be a row's number, a model or a telephone number.
_ONLY_COLUMN_NAME = re.compile(r"(client|device|phone|subject)([ _-]?(id|name))?s?|ids?", re.IGNORECASE)
_OTHER_COLUMN_NAME = re.compile(r"(owner|user|name|email|serial|imei|model)([ _-]?\w+)?s?", re.IGNORECASE)
_TOTAL_LABEL = re.compile(r"\b((sub-?)?totals?|sum|count)\b", re.IGNORECASE)
# Unlike "Alice Sum", these are unlikely to be an owner's name.
_SUM_LABEL = re.compile(r"(.*\b(sub)?totals?|sum):?", re.IGNORECASE)
_Rows = list[tuple[int, list[str]]]


def _iterate_rows(
    path: Path, lines: list[str], start: int, delimiter: str
) -> Iterator[tuple[int, list[str]]]:
    """Yield the first line's number and the cells of each row from `lines[start]` on that is not blank."""
    reader = csv.reader(lines[start:], delimiter=delimiter, skipinitialspace=True, strict=True)
    number = start + 1
    try:
        for row in reader:
            if any(cells := [cell.strip() for cell in row]):
                yield number, cells
            number = start + reader.line_num + 1
    except csv.Error as error:
        raise InvalidInputError(f"{path}, line {number}: invalid CSV: {error}") from None


def _is_comment(line: str) -> bool:
    return line.lstrip().startswith("#")


def _refuse_totals(path: Path, number: int, cells: list[str], client_id: str) -> None:
    """Refuse a row whose id could be the label of a spreadsheet's row of totals, its count or its sum."""
    is_count = re.fullmatch("[0-9]{1,9}", client_id) and int(client_id) <= number
    for label in filter(_TOTAL_LABEL.search, cells):
        is_sum = client_id.isdecimal() and _SUM_LABEL.fullmatch(label)
        if is_count or is_sum or (client_id == label and _TOTAL_LABEL.fullmatch(label)):
            raise InvalidInputError(
                f"{path}, line {number}: {label[:80]!r} could be a row of totals; delete it"
            )


def _find_id_column(path: Path, lines: list[str], start: int, delimiters: str) -> tuple[int, str] | None:
    """Return the index of the column of ids, and the delimiter, if `lines[start]` is such a header."""
    for delimiter in delimiters:
        header = next(csv.reader([lines[start][: csv.field_size_limit()]], delimiter=delimiter))
        names = [name.strip().lower() for name in header]
        columns = [index for index, name in enumerate(names) if name == "client_id"] or [
            index for index, name in enumerate(names) if _ID_COLUMN_NAME.fullmatch(name)
        ]
        if len(columns) > 1:
            raise InvalidInputError(f"{path}, line {start + 1}: several columns could hold the client ids")
        if columns:
            return columns[0], delimiter
    return None


def _read_table(path: Path, rows: _Rows, column: int) -> dict[int, str]:
    header, ids = rows[0][1], {}
    for number, cells in rows[1:]:
        if cells == header or (len(cells) == 1 and _is_comment(cells[0])):
            continue
        # An unquoted delimiter or a missing cell shifts the later columns.
        if len(cells) != len(header) and (column > 0 or (len(header) == 1 and any(cells[1:]))):
            raise InvalidInputError(
                f"{path}, line {number}: the row has {len(cells)} cells, but the header has {len(header)}"
            )
        _refuse_totals(path, number, cells, cells[column])
        ids[number] = cells[column]
    return ids


def _read_list(path: Path, lines: list[str]) -> dict[int, str]:
    """Read a file of one column. A spreadsheet quotes its cells, or pads them with delimiters."""
    cells = (re.sub(r'^"(.*)"$', r"\1", line.strip().rstrip(_DELIMITERS)).strip() for line in lines)
    ids = {number: cell for number, cell in enumerate(cells, start=1) if cell and not _is_comment(cell)}
    if not ids:
        return {}
    for number, cell in ids.items():
        _refuse_totals(path, number, [cell], cell)
    (number, first), *others = ids.items()
    if _ONLY_COLUMN_NAME.fullmatch(first):
        return {number: cell for number, cell in others if cell != first}
    has_digits = [any(map(str.isdigit, cell)) for cell in ids.values()]
    could_be_header = (
        path.suffix.lower() in (".csv", ".tsv")
        or _OTHER_COLUMN_NAME.fullmatch(first)
        or (others and all(has_digits[1:]))
    )
    if (could_be_header and not has_digits[0]) or any(map(_ONLY_COLUMN_NAME.fullmatch, ids.values())):
        raise InvalidInputError(
            f"{path}, line {number}: {first[:80]!r} could be a title or a header; "
            "the first line must name a column client_id"
        )
    return ids


def _read_id_column(path: Path) -> dict[int, str]:
    """Return the cells that hold ids, by line number. Other columns may be in any 8-bit encoding."""
    text = path.read_text("utf-8-sig", errors="replace")
    if "\0" in text:
        raise InvalidInputError(
            f"{path} has NUL bytes, as UTF-16 text and workbooks do; save it as UTF-8 text"
        )
    lines, delimiters = list(io.StringIO(text)), _DELIMITERS
    if lines and (declaration := _DELIMITER_DECLARATION.fullmatch(lines[0])):
        lines[0], delimiters = "\n", declaration[1]
    preamble = itertools.takewhile(
        lambda line: _is_comment(line) or not line.strip(delimiters + " \n"), lines
    )
    # A header can start with #, the name of a column of row numbers.
    for start in range(min(len(list(preamble)) + 1, len(lines)))[::-1]:
        if (not _is_comment(lines[start]) or re.match(rf"#[{re.escape(delimiters)}]", lines[start])) and (
            found := _find_id_column(path, lines, start, delimiters)
        ):
            return _read_table(path, list(_iterate_rows(path, lines, start, found[1])), found[0])
    return _read_list(path, lines)


def read_client_ids(path: Path) -> list[str]:
    """Read one client id per line, or a CSV table. Blank lines and lines that start with # are skipped."""
    return _read_values(path, _validate_client_id)


def read_device_names(path: Path) -> list[str]:
    """Like read_client_ids, for the names in attestations, from which an issuer derives client ids."""

    def validate_cell(cell: str) -> None:
        validate_device_name(cell)
        # Such a line is probably a row of a table without a header, or in another encoding.
        if re.search(f"[{_DELIMITERS}\ufffd]", cell):
            raise InvalidInputError(
                f"{cell[:80]!r} has a delimiter or is not UTF-8. A table needs a column named client_id; "
                "give a name that has a delimiter as the command's argument"
            )

    return _read_values(path, validate_cell)


def validate_device_name(name: str) -> None:
    """Any other text has a client id, so revoking these mistakes would succeed without an effect."""
    if not name or name != name.strip() or not name.isprintable():
        raise InvalidInputError(f"{name[:80]!r} is empty, or has a control character or surrounding spaces")
    if name.startswith(("token:", "subject:", "device:", "before:")) or re.match(r"eyJ[\w-]+\.eyJ", name):
        raise InvalidInputError("expected a device's name, but got a token or an entry for `token revoke`")


def _validate_client_id(client_id: str) -> None:
    try:
        msgspec.convert(client_id, Identifier)
    except msgspec.ValidationError:
        raise InvalidInputError(f"{client_id[:80]!r} is not a client id ({IDENTIFIER_SYNTAX})") from None


def _read_values(path: Path, validate_cell: Callable[[str], None]) -> list[str]:
    line_numbers: dict[str, int] = {}
    for number, cell in _read_id_column(path).items():
        try:
            validate_cell(cell)
        except InvalidInputError as error:
            raise InvalidInputError(f"{path}, line {number}: {error}") from None
        if line_numbers.setdefault(cell, number) != number:
            raise InvalidInputError(f"{path}, line {number}: {cell} repeats line {line_numbers[cell]}")
    if not line_numbers:
        raise InvalidInputError(f"{path} lists no client id")
    return list(line_numbers)
