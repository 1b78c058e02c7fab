"""The clients that the key holders have enrolled. Their number is a job's default fleet_size."""

import contextlib
import sqlite3
from collections.abc import Iterable
from pathlib import Path

from fedlap.runtime.config import NODE_FILE_NAME, update_node_settings
from fedlap.storage.durable import SECRET_FILE_MODE
from fedlap.storage.locks import wait_for_directory_lock

_REGISTRY_FILE_NAME = "enrolled.sqlite"
_LOCK_TIMEOUT_SECONDS = 60.0


def _open_registry(directory: Path) -> contextlib.closing[sqlite3.Connection]:
    connection = sqlite3.connect(directory / _REGISTRY_FILE_NAME, timeout=_LOCK_TIMEOUT_SECONDS)
    connection.execute("PRAGMA synchronous = EXTRA")  # Also syncs the journal's deletion, which commits.
    connection.execute("CREATE TABLE IF NOT EXISTS clients_v1 (id TEXT PRIMARY KEY) WITHOUT ROWID")
    return contextlib.closing(connection)


def count_enrolments(directory: Path) -> int:
    if not (directory / _REGISTRY_FILE_NAME).exists():
        return 0
    with _open_registry(directory) as connection:
        return _count_clients(connection)


def _count_clients(connection: sqlite3.Connection) -> int:
    return int(connection.execute("SELECT count(*) FROM clients_v1").fetchone()[0])


def record_enrolments(directory: Path, client_ids: Iterable[str]) -> None:
    """Add `client_ids` in the key holders' `directory`, and write the total to each node.toml."""
    (directory / _REGISTRY_FILE_NAME).touch(SECRET_FILE_MODE)
    with wait_for_directory_lock(directory), _open_registry(directory) as connection, connection:
        connection.executemany("INSERT OR IGNORE INTO clients_v1 VALUES (?)", zip(client_ids))
        for path in directory.glob(f"nodes/*/{NODE_FILE_NAME}"):
            update_node_settings(path.parent, enrolled_count=_count_clients(connection))
