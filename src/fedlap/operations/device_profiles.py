"""Access profiles for a list of clients."""

import csv
import re
from collections.abc import Sequence
from pathlib import Path

import msgspec

from fedlap.operations.provisioning import ProfileIssuer
from fedlap.protocol.encoding import IDENTIFIER_SYNTAX, Identifier
from fedlap.protocol.errors import InvalidInputError
from fedlap.security.tokens import DEFAULT_LIFETIME_SECONDS, read_unverified_claims
from fedlap.storage.toml_files import write_toml_files

_ID_COLUMN_NAME = re.compile(r"(client|device|phone|subject)([ _-]?(id|name))?s?|ids?", re.IGNORECASE)


def _read_id_column(path: Path) -> dict[int, str]:
    """Return the cells of the only column, or of the one whose header names client ids, by line number."""
    lines = path.read_text("utf-8-sig", errors="replace").splitlines()
    rows = {}
    for number, line in enumerate(lines, start=1):
        delimiter = next((character for character in "\t;" if character in line), ",")
        cells = [
            cell.strip() for cell in next(csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter))
        ]
        if any(cells) and not cells[0].startswith("#"):
            rows[number] = cells
    first_number, header = next(iter(rows.items()), (0, []))
    columns = [index for index, name in enumerate(header) if _ID_COLUMN_NAME.fullmatch(name)]
    if "client_id" in header:
        columns = [header.index("client_id")]
    if len(columns) == 1:
        return {n: "".join(cells[columns[0] :][:1]) for n, cells in rows.items() if cells != header}
    column = {number: ",".join(filter(None, cells)) for number, cells in rows.items()}
    has_digits = [any(map(str.isdigit, cell)) for cell in column.values()]
    has_later_header = any(map(_ID_COLUMN_NAME.fullmatch, column.values()))
    if has_later_header or (len(column) > 1 and not has_digits[0] and all(has_digits[1:])):
        raise InvalidInputError(
            f"{path}, line {first_number}: {column[first_number][:80]!r} could be a title or a header; "
            "start the file with the header client_id"
        )
    return column


def read_client_ids(path: Path) -> list[str]:
    """Read one client id per line, or a CSV table. Blank lines and lines that start with # are skipped."""
    line_numbers: dict[str, int] = {}
    for number, client_id in _read_id_column(path).items():
        try:
            msgspec.convert(client_id, Identifier)
        except msgspec.ValidationError:
            raise InvalidInputError(
                f"{path}, line {number}: {client_id[:80]!r} is not a client id ({IDENTIFIER_SYNTAX})"
            ) from None
        if line_numbers.setdefault(client_id, number) != number:
            raise InvalidInputError(
                f"{path}, line {number}: {client_id} repeats line {line_numbers[client_id]}"
            )
    if not line_numbers:
        raise InvalidInputError(f"{path} lists no client id")
    return list(line_numbers)


def write_device_profiles(
    cluster_directory: Path,
    client_ids: Sequence[str],
    output_directory: Path,
    lifetime_seconds: float = DEFAULT_LIFETIME_SECONDS,
) -> dict[str, str]:
    """Write CLIENT_ID.toml for each of `client_ids`, and return the token id of each."""
    issuer = ProfileIssuer(cluster_directory)
    profiles = {name: issuer.create_profile("device", name, lifetime_seconds) for name in client_ids}
    write_toml_files(output_directory, profiles)
    issuer.record_enrolments(client_ids)
    return {name: read_unverified_claims(profile.token).jti for name, profile in profiles.items()}
