"""The formats of record.json, committed.json and promise.json. Every call blocks."""

from collections.abc import Callable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from fedlap.protocol.encoding import compute_digest, decode_message, encode_message
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.replication.lineage import create_restored_lineage
from fedlap.replication.messages import EMPTY_RECORD, Exclusion, Lineage, Record, Term
from fedlap.storage.blobs import CORRUPTION_ERRNOS
from fedlap.storage.durable import SECRET_FILE_MODE, write_file_durably

RECORD_FILE_NAME = "record.json"
COMMITTED_FILE_NAME = "committed.json"
"""The latest record that the replica knows to be committed. No other history overwrites it."""
BLOB_DIRECTORY_NAME = "blobs"
PROMISE_FILE_NAME = "promise.json"
_FORMAT_1_RESTORE_POSITION = (0, 1)


class _PromiseFile(msgspec.Struct, kw_only=True):
    format_version: Literal[1, 2, 3, 4] = 1
    checksum: str = ""
    """SHA-256 of the file's JSON with this field empty."""
    epoch: int


class _RecordFile(_PromiseFile, kw_only=True):
    index: int
    blobs: tuple[str, ...]
    payload: bytes | None
    indexes: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """Absent in format 1."""
    restore_epoch: int | msgspec.UnsetType = msgspec.UNSET
    """Only in format 2, where it is positive between a restore and the first takeover."""
    lineage: Lineage | msgspec.UnsetType = msgspec.UNSET
    """From format 3, like `terms`."""
    terms: tuple[Term, ...] | msgspec.UnsetType = msgspec.UNSET
    exclusion: Exclusion | msgspec.UnsetType = msgspec.UNSET
    """From format 4."""


_FileT = TypeVar("_FileT", bound=_PromiseFile)


def read_record(data_directory: Path, file_name: str = RECORD_FILE_NAME) -> Record:
    """Return EMPTY_RECORD if the file does not exist. Raise IntegrityError if it is corrupt."""
    content = _read_file(data_directory / file_name, _RecordFile)
    if content is None:
        return EMPTY_RECORD
    record = Record(content.epoch, content.index, content.blobs, content.payload, content.indexes or ())
    if isinstance(content.lineage, Lineage):
        return msgspec.structs.replace(
            record,
            lineage=content.lineage,
            terms=content.terms or (),
            exclusion=content.exclusion or Exclusion(),
        )
    if content.restore_epoch or record.position == _FORMAT_1_RESTORE_POSITION:
        return msgspec.structs.replace(record, lineage=create_restored_lineage(record))
    return record


def write_record(
    data_directory: Path,
    record: Record,
    file_name: str = RECORD_FILE_NAME,
    before_rename: Callable[[], None] | None = None,
    *,
    creates_parents: bool = True,
) -> None:
    content = _RecordFile(format_version=4, **msgspec.structs.asdict(record))
    _write_file(data_directory / file_name, content, creates_parents, before_rename)


def read_promise(data_directory: Path) -> int:
    """Return 0 if the file does not exist. Raise IntegrityError if it is corrupt."""
    content = _read_file(data_directory / PROMISE_FILE_NAME, _PromiseFile)
    return 0 if content is None else content.epoch


def write_promise(data_directory: Path, epoch: int, *, creates_parents: bool = True) -> None:
    _write_file(data_directory / PROMISE_FILE_NAME, _PromiseFile(epoch=epoch), creates_parents)


def _compute_checksum(content: _PromiseFile) -> str:
    return compute_digest(encode_message(msgspec.structs.replace(content, checksum="")))


def _write_file(
    path: Path, content: _PromiseFile, creates_parents: bool, before_rename: Callable[[], None] | None = None
) -> None:
    content.checksum = _compute_checksum(content)
    write_file_durably(
        path,
        encode_message(content),
        mode=SECRET_FILE_MODE,
        before_rename=before_rename,
        creates_parents=creates_parents,
    )


def _read_file(path: Path, file_type: type[_FileT]) -> _FileT | None:
    try:
        content = decode_message(path.read_bytes(), file_type)
    except FileNotFoundError:
        return None
    except OSError as error:
        if error.errno not in CORRUPTION_ERRNOS:
            raise
        raise IntegrityError(f"{path} is corrupt: {error}") from error
    except InvalidInputError as error:
        raise IntegrityError(f"{path} is corrupt: {error}") from error
    if content.checksum != _compute_checksum(content):
        raise IntegrityError(f"{path} does not match its checksum")
    return content
