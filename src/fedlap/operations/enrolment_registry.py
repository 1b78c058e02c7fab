"""The key holders' enrolled clients. Those with a valid credential are the default fleet_size."""

import contextlib
import math
import sqlite3
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from fedlap.operations.os_errors import FileError
from fedlap.operations.topology import TOPOLOGY_FILE_NAME, read_topology_file
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.key_holder_messages import CredentialSummary, EnrolledCount
from fedlap.runtime.config import NODE_FILE_NAME, update_node_settings
from fedlap.security.tokens import TokenClaims
from fedlap.storage.durable import SECRET_FILE_MODE
from fedlap.storage.locks import wait_for_directory_lock

_REGISTRY_FILE_NAME = "enrolled.sqlite"
_LOCK_TIMEOUT_SECONDS = 60.0
_TABLES = (
    "clients_v1 (id TEXT PRIMARY KEY)",
    "credentials_v1 (client_id TEXT, token_id TEXT, expiry REAL, PRIMARY KEY (client_id, token_id))",
    "revocations_v1 (entry TEXT PRIMARY KEY)",
)
# The last expiry is NULL for a client from before release 0.4.0, which recorded no credentials.
_EXPIRY_QUERY = """
    SELECT last_expiry, count(*) FROM (
        SELECT CASE WHEN 'subject:' || id IN revocations_v1 THEN 0 ELSE (
            SELECT max(CASE WHEN 'token:' || token_id IN revocations_v1 THEN 0 ELSE expiry END)
            FROM credentials_v1 WHERE client_id = id
        ) END AS last_expiry FROM clients_v1
    ) WHERE last_expiry IS NOT NULL GROUP BY last_expiry ORDER BY last_expiry
"""
# Expiries are merged into the earliest if their distances from now differ by less than this factor.
_EXPIRY_GROUP_FACTOR = 1.1


@contextlib.contextmanager
def _open_registry(directory: Path) -> Iterator[sqlite3.Connection]:
    path = directory / _REGISTRY_FILE_NAME
    try:
        with contextlib.closing(sqlite3.connect(path, timeout=_LOCK_TIMEOUT_SECONDS)) as connection:
            connection.execute("PRAGMA synchronous = EXTRA")  # Also syncs the journal's deletion, the commit.
            for table in _TABLES:
                connection.execute(f"CREATE TABLE IF NOT EXISTS {table} WITHOUT ROWID")
            yield connection
    except sqlite3.OperationalError as error:  # A lock's timeout, a permission, a full disk or an I/O error.
        raise FileError(f"{path}: {error}") from error
    except sqlite3.DatabaseError as error:
        raise IntegrityError(
            f"{path} is corrupt: {error}. Restore it from a backup of {directory}, or move it away. Then "
            "repeat each `fedlap key-holder enrol` and `key-holder revoke` that it lacks; until then, "
            "the default fleet_size omits new clients"
        ) from error


def load_enrolments(directory: Path) -> EnrolledCount:
    if not (directory / _REGISTRY_FILE_NAME).exists():
        return EnrolledCount(0)
    with _open_registry(directory) as connection:
        return _summarise_registry(connection)


def count_enrolments(directory: Path) -> int:
    """Return the number of clients with a valid credential."""
    return load_enrolments(directory).count_valid_clients(time.time())


def _summarise_registry(connection: sqlite3.Connection) -> EnrolledCount:
    def count_rows(source: str) -> int:
        return int(connection.execute(f"SELECT count(*) FROM {source}").fetchone()[0])

    now, groups = time.time(), dict[int, tuple[float, int]]()
    for expiry, count in connection.execute(_EXPIRY_QUERY):
        key = math.ceil(math.log(1 + max(expiry - now, 0), _EXPIRY_GROUP_FACTOR))
        first_expiry, earlier_count = groups.get(key, (expiry, 0))
        groups[key] = (first_expiry, earlier_count + count)
    summary = CredentialSummary(
        revision=count_rows("credentials_v1") + count_rows("revocations_v1"),
        subject_revocation_count=count_rows("revocations_v1 WHERE entry LIKE 'subject:%'"),
        expiry_counts=tuple(groups.values()),
    )
    return EnrolledCount(count_rows("clients_v1"), summary)


@contextlib.contextmanager
def _change_registry(directory: Path) -> Iterator[sqlite3.Connection]:
    """Afterwards, write the summary to each node.toml."""
    (directory / _REGISTRY_FILE_NAME).touch(SECRET_FILE_MODE)
    with wait_for_directory_lock(directory), _open_registry(directory) as connection, connection:
        yield connection
        enrolled = _summarise_registry(connection)
        if not enrolled.count:  # A revocation may have replaced a lost registry with an empty one.
            return
        for path in directory.glob(f"nodes/*/{NODE_FILE_NAME}"):
            update_node_settings(
                path.parent, enrolled_count=enrolled.count, credentials_summary=enrolled.summary
            )


def record_enrolments(
    directory: Path, client_ids: Iterable[str], credentials: Iterable[TokenClaims] = ()
) -> None:
    """Add `client_ids` and their new `credentials` in the key holders' `directory`."""
    with _change_registry(directory) as connection:
        connection.executemany("INSERT OR IGNORE INTO clients_v1 VALUES (?)", zip(client_ids))
        rows = ((claims.sub, claims.jti, claims.exp) for claims in credentials)
        connection.executemany("INSERT OR IGNORE INTO credentials_v1 VALUES (?, ?, ?)", rows)


def record_revocation(directory: Path, *entries: str) -> None:
    """Add `entries`, which the key holders have accepted, if `directory` is theirs."""
    path = directory / TOPOLOGY_FILE_NAME
    if path.exists() and read_topology_file(path).key_holder_policy is not None:
        with _change_registry(directory) as connection:
            connection.executemany("INSERT OR IGNORE INTO revocations_v1 VALUES (?)", zip(entries))


def is_credential_recorded(directory: Path, token_id: str) -> bool:
    if not (directory / _REGISTRY_FILE_NAME).exists():
        return False
    with _open_registry(directory) as connection:
        return bool(
            connection.execute("SELECT 1 FROM credentials_v1 WHERE token_id = ?", (token_id,)).fetchone()
        )


def list_revocations(directory: Path) -> list[str]:
    if not (directory / _REGISTRY_FILE_NAME).exists():
        return []
    with _open_registry(directory) as connection:
        rows = connection.execute("SELECT entry FROM revocations_v1")
        return [entry for (entry,) in rows]
