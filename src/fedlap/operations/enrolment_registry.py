"""The clients that the key holders have enrolled. Their number is a job's default fleet_size."""

import contextlib
import sqlite3
from collections.abc import Iterable
from pathlib import Path

from fedlap.runtime.config import NODE_FILE_NAME, update_node_settings
from fedlap.storage.durable import SECRET_FILE_MODE

_REGISTRY_FILE_NAME = "enrolled.sqlite"
_LOCK_TIMEOUT_SECONDS = 60.0


def record_enrolments(directory: Path, client_ids: Iterable[str] = ()) -> int:
    """Add `client_ids` in the key holders' `directory`. Write the total to each node.toml, and return it."""
    (registry_path := directory / _REGISTRY_FILE_NAME).touch(SECRET_FILE_MODE)
    with contextlib.closing(sqlite3.connect(registry_path, _LOCK_TIMEOUT_SECONDS)) as connection, connection:
        connection.execute("BEGIN IMMEDIATE")  # Concurrent enrolments write their totals in order.
        connection.execute("CREATE TABLE IF NOT EXISTS clients_v1 (id TEXT PRIMARY KEY) WITHOUT ROWID")
        connection.executemany("INSERT OR IGNORE INTO clients_v1 VALUES (?)", zip(client_ids))
        count: int = connection.execute("SELECT count(*) FROM clients_v1").fetchone()[0]
        for path in directory.glob(f"nodes/*/{NODE_FILE_NAME}"):
            update_node_settings(path.parent, enrolled_count=count)
    return count
