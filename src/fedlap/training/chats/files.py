"""Chat files: sequential reading, and an index for random access. Errors never quote a record's text."""

import contextlib
import hashlib
import io
import json
import logging
import stat
import time
import zlib
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.periods import Periods, compute_budget_start, parse_period
from fedlap.protocol.wording import format_count
from fedlap.training.chats.dates import INVALID_DAY, INVALID_DAY_CAUSE
from fedlap.training.chats.formats import Chat, parse_chat
from fedlap.training.chats.held_out import compute_held_out_key, select_held_out_keys
from fedlap.training.chats.lines import (
    LinePrefix,
    enumerate_lines,
    is_truncated_record,
    open_lines,
    strip_line,
)
from fedlap.training.chats.ratings import UnknownScaleError
from fedlap.training.chats.record_fields import quote_name
from fedlap.training.chats.save_monitor import SaveMonitor

logger = logging.getLogger(__name__)

_CONTENT_FIELDS = ["reply_count", "held_out_key", "creation_day"]
INDEX_DTYPE = np.dtype(
    [(name, np.int64) for name in ("key", "offset", "line_number", *_CONTENT_FIELDS, "is_held_out")]
)
"""`is_held_out` is the result of select_held_out_keys, which is 0 for a trained chat."""
_Selection = tuple[NDArray[np.void], Periods, int | None, NDArray[np.void]]
_MAX_LOGGED_CAUSES, _MAX_LOGGED_NAMES = 5, 20
_STALE_SIGNATURE = (0,)
_MAX_READ_ATTEMPTS = 3
"""Limits the consecutive passes over a file that keeps changing."""


class _InvalidFileError(InvalidInputError):
    """A line shows that other lines of the file would be misread, so skipping it is not enough."""


def _describe_error(error: Exception) -> str:
    if isinstance(error, UnicodeDecodeError | UnicodeEncodeError):
        return f"the text is not valid {error.encoding}"
    if isinstance(error, json.JSONDecodeError):
        cause = "text follows the record" if error.msg == "Extra data" else error.msg.removesuffix(" at")
        return f"invalid JSON at column {error.colno}: {cause}"
    return str(error)


def _parse_line(path: Path, line: bytes, line_number: int) -> Chat:
    try:
        return parse_chat(strip_line(line), line_number)
    except (ValueError, RecursionError) as error:
        error_class = _InvalidFileError if isinstance(error, UnknownScaleError) else InvalidInputError
        raise error_class(f"{path}, line {line_number}: {_describe_error(error)}") from None


def _compute_key(line: bytes) -> int:
    return int.from_bytes(hashlib.sha256(line.rstrip()).digest()[:8], signed=True)


def _scan_offsets(file: BinaryIO) -> NDArray[np.int64]:
    """Return two rows: the sorted keys of the lines in `file`, and their offsets. No line is parsed."""
    values, offset = array("q"), file.seek(0)
    for _, line in enumerate_lines(file):
        values.extend((_compute_key(line), offset))
        offset += len(line)
    pairs = np.frombuffer(values, np.int64).reshape(-1, 2)
    return np.ascontiguousarray(pairs[pairs[:, 0].argsort()].T)


def _is_interrupted_append(line: bytes) -> bool:
    """Return whether `line` is an unterminated last line with the beginning of one record."""
    return not line.endswith(b"\n") and is_truncated_record(line)


def iterate_chats(path: Path) -> Iterator[Chat]:
    """Yield the chats in `path`. An invalid line raises, unless it is an interrupted append."""
    with open_lines(path) as file:
        for line_number, line in enumerate_lines(file):
            if not strip_line(line):
                continue
            try:
                yield _parse_line(path, line, line_number)
            except InvalidInputError as error:
                if not _is_interrupted_append(line):
                    raise
                logger.warning("skipped the incomplete last line: %s", error)


def read_chats(path: Path, client_id: str | None = None) -> list[Chat]:
    """Return the chats in `path`: all of them, or those whose `client_id` matches."""
    return [chat for chat in iterate_chats(path) if client_id in (None, chat.client_id)]


def list_client_ids(path: Path) -> list[str]:
    """Return the distinct `client_id` values in `path`, in order of first appearance."""
    return list(dict.fromkeys(chat.client_id for chat in iterate_chats(path) if chat.client_id is not None))


class SkippedReplies:
    """Counts, by cause, the chats that have replies which cannot be trained."""

    def __init__(self) -> None:
        self._first_line_numbers: dict[str, int] = {}
        self._counts = Counter[str]()
        self._last_entry: tuple[str, int] | None = None
        self._ignored_fields: set[str] = set()

    def record_cause(self, cause: str, line_number: int) -> None:
        if (cause, line_number) != self._last_entry:
            self._last_entry = (cause, line_number)
            self._first_line_numbers.setdefault(cause, line_number)
            self._counts[cause] += 1

    def record_chat(self, chat: Chat) -> None:
        """Record what the chat file alone shows."""
        self._ignored_fields.update(chat.ignored_fields)
        if chat.unsupported_input or not chat.reply_indexes:
            self.record_cause(chat.unsupported_input or "no assistant reply is a target", chat.line_number)

    def list_causes(self) -> list[str]:
        return [
            f"{cause} ({format_count(count, 'chat,', 'chats, the first')} "
            f"on line {self._first_line_numbers[cause]})"
            for cause, count in self._counts.most_common(_MAX_LOGGED_CAUSES)
        ]

    def log_causes(self) -> None:
        """Log the causes, and reset the counts."""
        for cause in self.list_causes():
            logger.warning("skipped replies: %s", cause)
        if names := sorted(set(map(quote_name, self._ignored_fields))):
            logger.warning(
                "ignored fields that the model does not see: %s", ", ".join(names[:_MAX_LOGGED_NAMES])
            )
        self._ignored_fields.clear()
        self._counts.clear()
        self._first_line_numbers.clear()


class ChatFile:
    """An index of the chats in a file that another program appends to, rewrites or deletes.

    It holds 56 bytes per chat and no text, except for the formats that open_lines converts in memory.
    Invalid lines are skipped, because an interrupted append leaves one in the middle of the file later.
    """

    def __init__(self, path: Path, client_id: str | None = None) -> None:
        """Raise InvalidInputError if the file has content, but no valid chat of `client_id`."""
        self._path, self._client_id = path.absolute(), client_id
        self.save_monitor = SaveMonitor(self._path)
        self._converted_content: bytes | None = None
        self._indexed_prefix: tuple[LinePrefix, NDArray[np.void]] | None = None
        """The indexed content and its rows, unless an append could change how it is read.

        They are one value, because an abandoned call can run _build_index beside a later call.
        """
        self._scanned_offsets: NDArray[np.int64] | None = None
        """The result of _scan_offsets, if the file was rewritten after the last _build_index."""
        self._scan_signature: tuple[int, ...] = _STALE_SIGNATURE
        self._failed_scan_count = 0
        """The consecutive scans that did not find the requested record."""
        self._signature: tuple[int, ...] = _STALE_SIGNATURE
        self._signature = self._read_signature()
        self._periods: Periods = ()
        self._first_skipped_day: int | None = None
        self._frequent_openings = defaultdict[tuple[Periods, int | None], set[int]](set)
        """By `_periods` and `_first_skipped_day`: a job must not depend on chats that it does not pay for."""
        self._all_rows: NDArray[np.void] = np.empty(0, INDEX_DTYPE)
        self._selection: _Selection = (self._all_rows, (), None, self._all_rows)
        """The arguments and the result of the last _select_rows."""
        if (problem := self._build_index()) and not self.index.size:
            raise InvalidInputError(problem)

    @property
    def index(self) -> NDArray[np.void]:
        """One row per selected chat, in file order. `key` identifies the content. A change replaces it."""
        return self._update_selection()

    def select_periods(self, periods: Periods) -> None:
        """Restrict `index` to the chats of `periods`. An empty tuple selects every chat.

        The work is left to the next use of `index`, because the operator sees the duration of a load.
        """
        self._periods = periods

    def _update_selection(self) -> NDArray[np.void]:
        """It must also precede a change of `_all_rows`, to record their frequent openings."""
        rows, periods, day = self._all_rows, self._periods, self._first_skipped_day
        old_rows, old_periods, old_day, index = self._selection
        if rows is not old_rows or (periods, day) != (old_periods, old_day):
            index = self._select_rows(rows, periods, day)
            self._selection = (rows, periods, day, index)
        return index

    def _select_rows(
        self, rows: NDArray[np.void], periods: Periods, first_skipped_day: int | None
    ) -> NDArray[np.void]:
        index = rows
        if periods:
            days = [day for name in periods for day in parse_period(name).days]
            if invalid_lines := index["line_number"][index["creation_day"] == INVALID_DAY].tolist():
                count = format_count(len(invalid_lines), "chat", "chats")
                logger.warning("skipped %s, from line %d: %s", count, invalid_lines[0], INVALID_DAY_CAUSE)
            if not (index := index[np.isin(index["creation_day"], days)]).size:
                logger.warning(
                    "no chat has a `created_at` in the job's periods (%s), so the client sends zeros",
                    ", ".join(periods),
                )
        elif first_skipped_day is not None:
            index = index[index["creation_day"] < first_skipped_day]
            if skipped_count := rows.size - index.size:
                logger.warning(
                    "skipped %s with a `created_at` in the future%s",
                    format_count(skipped_count, "chat", "chats"),
                    "" if index.size else ", so the client sends zeros",
                )
        frequent_openings = self._frequent_openings[periods, first_skipped_day]
        for (other_periods, day), openings in self._frequent_openings.items():
            # The selection of a later day includes the chats of each earlier one.
            if other_periods == periods and day is not None and day < (first_skipped_day or 0):
                frequent_openings |= openings
        index["is_held_out"] = select_held_out_keys(index["held_out_key"], frequent_openings)
        return index

    def skip_future_chats(self, is_skipping: bool) -> None:
        """Omit the chats from compute_budget_start on, for which a job without periods does not pay."""
        self._first_skipped_day = compute_budget_start(time.time()).toordinal() if is_skipping else None

    def count_replied_chats(self) -> int:
        """The count depends on no chat's date."""
        return int(np.count_nonzero(self._all_rows["reply_count"]))

    def measure_unindexed_bytes(self) -> int:
        """Return the size of the file if refresh_index would read it, and otherwise 0."""
        with contextlib.suppress(OSError):
            if self._read_signature() != self._signature:
                return self._path.stat().st_size
        return 0

    def refresh_index(self) -> None:
        """Index the file again if it has changed. An unreadable file has no chats."""
        self.skip_future_chats(self._first_skipped_day is not None)
        try:
            if (signature := self._read_signature()) != self._signature:
                self._signature = signature
                self._build_index()
        except (OSError, InvalidInputError) as error:
            if self._all_rows.size:
                logger.warning("the chat file is unreadable, so training stops until it changes: %s", error)
                self._all_rows = self._update_selection()[:0].copy()
            self._signature, self._converted_content, self._indexed_prefix = _STALE_SIGNATURE, None, None

    def refresh_index_after_save(self) -> None:
        """Like refresh_index, but wait for a save in place. Never where the operator sees the duration."""
        for _ in range(_MAX_READ_ATTEMPTS):
            self.save_monitor.wait_for_save()
            self.refresh_index()
            if not self.save_monitor.detect_save():
                return

    def read_chat(self, row: np.void) -> Chat | None:
        line = self.read_line(row)
        return None if line is None else _parse_line(self._path, line, int(row["line_number"]))

    def read_line(self, row: np.void) -> bytes | None:
        """Return the record of a row of `index`, or None if the file no longer has it.

        A record that is not at its offset causes a scan for all new offsets, which leaves `index` unchanged.
        So does one that the last scan lacks, if the file has changed since. A scan waits for a save in place.
        """
        with contextlib.suppress(OSError):
            for scan_count in range(_MAX_READ_ATTEMPTS + 1):
                if (line := self._read_at_offset(row)) is not None and _compute_key(line) == row["key"]:
                    self._failed_scan_count = 0 if scan_count else self._failed_scan_count
                    return line
                if scan_count == _MAX_READ_ATTEMPTS or (line is None and not self._should_repeat_scan()):
                    break
                self._scan_file()
        return None

    def _should_repeat_scan(self) -> bool:
        return self._failed_scan_count < _MAX_READ_ATTEMPTS and self._read_signature() != self._scan_signature

    def _scan_file(self) -> None:
        self._signature = _STALE_SIGNATURE  # A rewrite can preserve the size and the timestamps.
        self.save_monitor.wait_for_save()
        self._scan_signature = self._read_signature()
        with self._open_content() as file:
            self._scanned_offsets = _scan_offsets(file)
        self._failed_scan_count += 1

    def _open_content(self) -> BinaryIO:
        content = self._converted_content
        return self._path.open("rb") if content is None else io.BytesIO(content)

    def _read_at_offset(self, row: np.void) -> bytes | None:
        """Return the line at the last known offset of `row`, or None if the last scan lacks its key."""
        offset = row["offset"]
        if self._scanned_offsets is not None:
            keys, offsets = self._scanned_offsets
            if (position := keys.searchsorted(row["key"])) == keys.size or keys[position] != row["key"]:
                return None
            offset = offsets[position]
        with self._open_content() as file:
            file.seek(offset)
            return file.readline()

    def _read_signature(self) -> tuple[int, ...]:
        """Return a value that changes with the file. A pipe is read once, so its signature is constant."""
        if self._signature == () or not stat.S_ISREG((status := self._path.stat()).st_mode):
            return ()
        return (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)

    def _build_index(self) -> str | None:
        """Parse the lines whose content is new. Return why a line was omitted, if one was.

        After an append, the rows of `_indexed_prefix` are kept, because a private round's time is fixed.
        """
        self._update_selection()
        prefix, old_rows = self._indexed_prefix or (None, self._all_rows)
        order = old_rows["key"].argsort()
        known_keys, known_fields = old_rows["key"][order], old_rows[_CONTENT_FIELDS][order]
        values, line, skipped = array("q"), b"\n", SkippedReplies()
        error_count, first_error, problem = 0, None, None
        self.save_monitor.detect_save()  # It records the size.
        with open_lines(self._path, prefix) as file:
            if prefix is None or not file.tell():
                prefix = LinePrefix(size_bytes=0, line_count=0, crc32=0)
            else:
                values.frombytes(old_rows.tobytes())
            offset, line_number, crc32 = prefix.size_bytes, prefix.line_count, prefix.crc32
            for line_number, line in enumerate_lines(file, prefix.line_count):
                crc32 = zlib.crc32(line, crc32)
                key, line_offset, offset = _compute_key(line), offset, offset + len(line)
                position = known_keys.searchsorted(key)
                if position < known_keys.size and known_keys[position] == key:
                    values.extend((key, line_offset, line_number, *known_fields[position], 0))
                    continue
                try:
                    chat = _parse_line(self._path, line, line_number)
                except _InvalidFileError:
                    raise
                except InvalidInputError as error:
                    if strip_line(line) and _is_interrupted_append(line):
                        logger.warning("skipped the incomplete last line: %s", error)
                    elif strip_line(line):
                        error_count, first_error = error_count + 1, first_error or str(error)
                    continue
                if self._client_id in (None, chat.client_id):
                    fields = len(chat.reply_indexes), compute_held_out_key(chat), chat.creation_day
                    values.extend((key, line_offset, line_number, *fields, 0))
                    skipped.record_chat(chat)
                else:
                    problem = f"{self._path} has no chat with client_id {self._client_id!r}"
            self._converted_content = file.getvalue() if isinstance(file, io.BytesIO) else None
        rows, prefix = np.frombuffer(values, INDEX_DTYPE), LinePrefix(offset, line_number, crc32)
        self._all_rows, self._scanned_offsets = rows, None
        is_appendable = self._converted_content is None and not error_count and line.endswith(b"\n")
        self._indexed_prefix = (prefix, rows) if offset and is_appendable else None
        self._failed_scan_count = 0
        index = self._update_selection()
        skipped.log_causes()
        if np.count_nonzero(index["reply_count"]) == np.count_nonzero(index["is_held_out"]) > 0:
            logger.warning("every chat with a reply is held out, so training waits for more chats")
        if error_count:
            logger.warning("skipped %d invalid lines, the first: %s", error_count, first_error)
        return problem or first_error
