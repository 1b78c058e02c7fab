"""Typed TOML files."""

import os
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w

from fedlap.protocol.errors import ConflictError, InvalidInputError
from fedlap.protocol.validation import explain_error
from fedlap.storage.durable import (
    SECRET_FILE_MODE,
    create_directory_durably,
    sync_directory,
    write_output_files,
)

DocumentT = TypeVar("DocumentT")


def load_toml_file(path: Path, document_type: type[DocumentT], **overrides: Any) -> DocumentT:
    """Parse and validate `path`. Raise InvalidInputError that names the file and the key or line."""
    return convert_document(read_toml_file(path) | overrides, document_type, path)


def read_toml_file(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text("utf-8-sig"))
    except RecursionError:
        raise InvalidInputError(f"{path}: arrays or tables are nested too deeply") from None
    except UnicodeError as error:
        raise InvalidInputError(f"{path}: a TOML file must be saved as UTF-8 ({error})") from error
    except ValueError as error:
        raise InvalidInputError(f"{path}: {error}") from error


def convert_document(document: dict[str, Any], document_type: type[DocumentT], path: Path) -> DocumentT:
    """Validate `document`, which was read from `path`."""
    try:
        return msgspec.convert(document, document_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{path}: {explain_error(error, document_type)}") from error


def _remove_nulls(value: Any) -> Any:
    """TOML has no null, so such a key is left out."""
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    return [_remove_nulls(item) for item in value] if isinstance(value, list | tuple) else value


def _encode_document(document: object) -> bytes:
    return tomli_w.dumps(_remove_nulls(msgspec.to_builtins(document)), multiline_strings=True).encode()


def validate_output_path(path: Path, document_type: type) -> None:
    """Raise ConflictError if writing a `document_type` to `path` would replace another kind of file."""
    if path.is_file() and path.stat().st_size:
        try:
            load_toml_file(path, document_type)
        except InvalidInputError as error:
            raise ConflictError(
                f"{path} exists, and is not an earlier output of this command. Choose another path, "
                f"or delete it ({error})"
            ) from error


def write_toml_file(path: Path, document: object) -> None:
    """Write `document` atomically and durably, readable by its owner only."""
    write_output_files({path: _encode_document(document)}, SECRET_FILE_MODE)


def write_toml_files(directory: Path, documents: Mapping[str, object]) -> None:
    """Write NAME.toml for each of `documents`, like write_toml_file, but with one sync of the directory.

    Write nothing if one would replace another kind of file.
    """
    for name, document in documents.items():
        validate_output_path(directory / f"{name}.toml", type(document))
    directory = Path(os.path.realpath(directory))
    create_directory_durably(directory.parent)
    directory.mkdir(mode=0o700, exist_ok=True)
    contents = {directory / f"{name}.toml": _encode_document(item) for name, item in documents.items()}
    write_output_files(contents, SECRET_FILE_MODE)
    sync_directory(directory.parent)
