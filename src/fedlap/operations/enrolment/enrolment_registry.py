"""The key holders' enrolled clients. Those with a valid credential are the default fleet_size."""

import contextlib
import math
import sqlite3
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path

from fedlap.operations.cluster.topology import TOPOLOGY_FILE_NAME, read_topology_file
from fedlap.operations.os_errors import FileError
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.key_holder_messages import CredentialSummary, EnrolledCount
from fedlap.protocol.ledger_messages import hash_client_id
from fedlap.runtime.config import NODE_FILE_NAME, update_node_settings
from fedlap.security.generations import HASH_PREFIX, create_hash_entry, list_lookup_keys
from fedlap.security.tokens import TokenClaims
from fedlap.storage.durable import SECRET_FILE_MODE
from fedlap.storage.locks import wait_for_directory_lock

_REGISTRY_FILE_NAME = "enrolled.sqlite"
_LOCK_TIMEOUT_SECONDS = 60.0
_TABLES = (
    "clients_v1 (id TEXT PRIMARY KEY)",
    "credentials_v1 (client_id TEXT, token_id TEXT, expiry REAL, PRIMARY KEY (client_id, token_id))",
    "revocations_v1 (entry TEXT PRIMARY KEY)",
    "recorded_chunks_v2 (id TEXT PRIMARY KEY)",
    "issuer_receipt_v3 (id INTEGER PRIMARY KEY, record_count INTEGER)",  # See get_received_count.
    "unsent_expiries_v2 (id TEXT PRIMARY KEY, expiry REAL)",  # The changes that an issuer has not received.
    # These two summarise the others, so that a change costs nothing that grows with the fleet.
    "expiry_counts_v2 (expiry REAL PRIMARY KEY, client_count INTEGER)",
    "row_counts_v2 (kind TEXT PRIMARY KEY, row_count INTEGER)",
)
_SCHEMA_VERSION = 3
# The last expiry is NULL for a client from before release 0.4.0, which recorded no credentials.
_LAST_EXPIRY = f"""
    CASE WHEN 'subject:' || id IN revocations_v1 OR 'device:' || id IN revocations_v1
        OR EXISTS (SELECT 1 FROM revocations_v1 WHERE entry GLOB '{HASH_PREFIX}*')
        AND hash_entry(id) IN revocations_v1
    THEN 0 ELSE (
        SELECT max(CASE WHEN 'token:' || token_id IN revocations_v1 THEN 0 ELSE expiry END)
        FROM credentials_v1 WHERE client_id = id
    ) END
"""
_COUNT_EXPIRIES = f"""
    INSERT INTO expiry_counts_v2 SELECT last_expiry, ? * count(*) FROM (
        SELECT {_LAST_EXPIRY} AS last_expiry FROM {{source}} WHERE id || '' IN clients_v1
    ) WHERE last_expiry IS NOT NULL GROUP BY last_expiry
    ON CONFLICT (expiry) DO UPDATE SET client_count = client_count + excluded.client_count
"""
_QUEUE_EXPIRIES = f"""
    REPLACE INTO unsent_expiries_v2 SELECT id, ifnull({_LAST_EXPIRY}, ?) FROM {{source}}
    WHERE id || '' IN clients_v1
"""
_COUNTED_ROWS = {
    "client": "clients_v1",
    "credential": "credentials_v1",
    "subject": "revocations_v1 WHERE entry GLOB 'subject:*'",
    "other": "revocations_v1 WHERE entry NOT GLOB 'subject:*'",
}
_EXPIRY_PRECISION_BITS = 9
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
            connection.create_function("hash_entry", 1, _create_client_hash_entry)
            _migrate_registry(connection)
            yield connection
    except sqlite3.OperationalError as error:  # A lock's timeout, a permission, a full disk or an I/O error.
        raise FileError(f"{path}: {error}") from error
    except sqlite3.DatabaseError as error:
        raise IntegrityError(
            f"{path} is corrupt: {error}. Restore it from a backup of {directory}, or move it away. Then "
            "repeat each `fedlap key-holder enrol` and `key-holder revoke` that it lacks; until then, "
            "the default fleet_size omits new clients"
        ) from error


def _create_client_hash_entry(client_id: str) -> str:
    return create_hash_entry(hash_client_id(client_id))


def _migrate_registry(connection: sqlite3.Connection) -> None:
    if connection.execute("PRAGMA user_version").fetchone()[0] >= _SCHEMA_VERSION:
        return
    connection.create_function("round_expiry", 1, _round_expiry)
    with connection:
        connection.execute("UPDATE credentials_v1 SET expiry = round_expiry(expiry)")
        connection.execute("CREATE INDEX IF NOT EXISTS token_ids_v2 ON credentials_v1 (token_id)")
        connection.execute("DELETE FROM expiry_counts_v2")  # Another process may have migrated meanwhile.
        connection.execute(_COUNT_EXPIRIES.format(source="clients_v1"), (1,))
        for kind, source in _COUNTED_ROWS.items():
            connection.execute(f"REPLACE INTO row_counts_v2 SELECT ?, count(*) FROM {source}", (kind,))
        connection.execute("DELETE FROM recorded_chunks_v2")  # Release 0.5.0 omitted their device entries.
        connection.execute(f"PRAGMA user_version = {_SCHEMA_VERSION}")


def _round_expiry(expiry: float) -> float:
    """Round down by at most 0.4% of the distance from now, so that a fleet has few distinct expiries."""
    return expiry - expiry % (1 << max(int(expiry - time.time()).bit_length() - _EXPIRY_PRECISION_BITS, 0))


def load_enrolments(directory: Path) -> EnrolledCount:
    if not (directory / _REGISTRY_FILE_NAME).exists():
        return EnrolledCount(0)
    with _open_registry(directory) as connection:
        return _summarise_registry(connection)


def count_enrolments(directory: Path) -> int:
    """Return the number of clients with a valid credential."""
    return load_enrolments(directory).count_valid_clients(time.time())


def iterate_client_expiries(directory: Path) -> Iterator[tuple[str, float]]:
    """Yield each client's id, with the Unix time until which count_enrolments includes it."""
    if (directory / _REGISTRY_FILE_NAME).exists():
        with _open_registry(directory) as connection:
            yield from connection.execute(
                f"SELECT id, ifnull({_LAST_EXPIRY}, ?) FROM clients_v1", (math.inf,)
            )


def list_unsent_expiries(directory: Path, limit: int) -> list[tuple[str, float]]:
    """Return up to `limit` of the items of iterate_client_expiries that have changed."""
    if not (directory / _REGISTRY_FILE_NAME).exists():
        return []
    with _open_registry(directory) as connection:
        return connection.execute("SELECT * FROM unsent_expiries_v2 LIMIT ?", (limit,)).fetchall()


def get_received_count(directory: Path) -> int:
    """Return the highest IssuerStatus.profile_record_count of the issuer's current disk."""
    return sum(map(int, _select_values(directory, "SELECT record_count FROM issuer_receipt_v3")))


def record_sent_expiries(
    directory: Path, expiries: Collection[tuple[str, float]], previous_count: int, received_count: int
) -> None:
    """`previous_count` is get_received_count from before the request, and `received_count` is the reply's.

    If they show a lost or old disk, every other client becomes unsent.
    """
    if not expiries and received_count == previous_count:
        return
    with _open_registry(directory) as connection, connection:
        if received_count < previous_count + len(expiries):
            connection.execute(_QUEUE_EXPIRIES.format(source="clients_v1"), (math.inf,))
            connection.execute("DELETE FROM issuer_receipt_v3")
        connection.execute(
            "INSERT INTO issuer_receipt_v3 VALUES (1, ?) "
            "ON CONFLICT (id) DO UPDATE SET record_count = max(record_count, excluded.record_count)",
            (received_count,),
        )
        connection.executemany("DELETE FROM unsent_expiries_v2 WHERE id = ? AND expiry = ?", expiries)


def _summarise_registry(connection: sqlite3.Connection) -> EnrolledCount:
    row_counts = dict(connection.execute("SELECT * FROM row_counts_v2"))
    now, groups = time.time(), dict[int, tuple[float, int]]()
    for expiry, count in connection.execute("SELECT * FROM expiry_counts_v2 ORDER BY expiry"):
        key = math.ceil(math.log(1 + max(expiry - now, 0), _EXPIRY_GROUP_FACTOR))
        first_expiry, earlier_count = groups.get(key, (expiry, 0))
        groups[key] = (first_expiry, earlier_count + count)
    summary = CredentialSummary(
        revision=row_counts["credential"] + row_counts["subject"] + row_counts["other"],
        subject_revocation_count=row_counts["subject"],
        expiry_counts=tuple(groups.values()),
    )
    return EnrolledCount(row_counts["client"], summary)


@contextlib.contextmanager
def _change_registry(
    directory: Path,
    client_ids: Iterable[str],
    token_ids: Iterable[str] = (),
    hash_entries: Collection[str] = (),
) -> Iterator[sqlite3.Connection]:
    """Count the clients that the arguments name anew, and write the summary to each node.toml."""
    (directory / _REGISTRY_FILE_NAME).touch(SECRET_FILE_MODE)
    with wait_for_directory_lock(directory), _open_registry(directory) as connection, connection:
        connection.execute("CREATE TEMPORARY TABLE changed (id TEXT PRIMARY KEY) WITHOUT ROWID")
        connection.executemany("INSERT OR IGNORE INTO changed VALUES (?)", zip(client_ids))
        connection.executemany(
            "INSERT OR IGNORE INTO changed SELECT client_id FROM credentials_v1 WHERE token_id = ?",
            zip(token_ids),
        )
        if hash_entries:
            rows = connection.execute("SELECT id FROM clients_v1")
            hashed_rows = [row for row in rows if _create_client_hash_entry(row[0]) in hash_entries]
            connection.executemany("INSERT OR IGNORE INTO changed VALUES (?)", hashed_rows)
        connection.execute(_COUNT_EXPIRIES.format(source="changed"), (-1,))
        yield connection
        connection.execute(_COUNT_EXPIRIES.format(source="changed"), (1,))
        connection.execute(_QUEUE_EXPIRIES.format(source="changed"), (math.inf,))
        connection.execute("DELETE FROM expiry_counts_v2 WHERE client_count = 0")
        enrolled = _summarise_registry(connection)
        if not enrolled.count:  # A revocation may have replaced a lost registry with an empty one.
            return
        for path in directory.glob(f"nodes/*/{NODE_FILE_NAME}"):
            update_node_settings(
                path.parent, enrolled_count=enrolled.count, credentials_summary=enrolled.summary
            )


def _insert_rows(connection: sqlite3.Connection, kind: str, rows: Sequence[tuple[object, ...]]) -> None:
    if rows:
        table, placeholders = _COUNTED_ROWS[kind].split()[0], ", ".join("?" * len(rows[0]))
        count = connection.executemany(
            f"INSERT OR IGNORE INTO {table} VALUES ({placeholders})", rows
        ).rowcount
        connection.execute("UPDATE row_counts_v2 SET row_count = row_count + ? WHERE kind = ?", (count, kind))


def record_enrolments(
    directory: Path, client_ids: Collection[str], credentials: Iterable[TokenClaims] = ()
) -> None:
    """Add `client_ids` and their new `credentials` in the key holders' `directory`."""
    rows = [(claims.sub, claims.jti, _round_expiry(claims.exp)) for claims in credentials]
    with _change_registry(directory, client_ids) as connection:
        _insert_rows(connection, "client", list(zip(client_ids)))
        _insert_rows(connection, "credential", rows)


def is_key_holder_directory(directory: Path) -> bool:
    try:
        return read_topology_file(directory / TOPOLOGY_FILE_NAME).key_holder_policy is not None
    except (FileNotFoundError, PermissionError, InvalidInputError):
        return False


def record_revocation(directory: Path, *entries: str, chunk_ids: Iterable[str] = ()) -> None:
    """Add the accepted `entries`, which fill `chunk_ids`, if `directory` is that of key holders."""
    if not is_key_holder_directory(directory):
        return
    subjects = [entry for entry in entries if entry.startswith("subject:")]
    others = list_lookup_keys(entry for entry in entries if not entry.startswith("subject:"))
    client_ids, token_ids = (
        [entry.partition(":")[2] for entry in (*subjects, *others) if entry.startswith(prefixes)]
        for prefixes in (("subject:", "device:"), "token:")
    )
    hash_entries = {entry for entry in others if entry.startswith(HASH_PREFIX)}
    with _change_registry(directory, client_ids, token_ids, hash_entries) as connection:
        _insert_rows(connection, "subject", list(zip(subjects)))
        _insert_rows(connection, "other", list(zip(others)))
        connection.executemany("INSERT OR IGNORE INTO recorded_chunks_v2 VALUES (?)", zip(chunk_ids))


def list_recorded_chunk_ids(directory: Path) -> set[str]:
    return set(_select_values(directory, "SELECT id FROM recorded_chunks_v2"))


def is_credential_recorded(directory: Path, token_id: str) -> bool:
    return bool(_select_values(directory, "SELECT token_id FROM credentials_v1 WHERE token_id = ?", token_id))


def list_revocations(directory: Path) -> list[str]:
    return _select_values(directory, "SELECT entry FROM revocations_v1")


def _select_values(directory: Path, query: str, *parameters: str) -> list[str]:
    if not (directory / _REGISTRY_FILE_NAME).exists():
        return []
    with _open_registry(directory) as connection:
        return [value for (value,) in connection.execute(query, parameters)]
