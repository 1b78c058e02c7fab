"""The issuer's database of enrolled and revoked devices. A call's cost does not depend on their number."""

import contextlib
import math
import sqlite3
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from fedlap.issuer.config import IssuerSettings
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import ForbiddenError, UnavailableError
from fedlap.protocol.issuer_messages import IssuerCounts
from fedlap.protocol.ledger_messages import hash_client_id

REGISTRY_FILE_NAME = "devices.sqlite"
_ACTIVE_DAY_COUNT = 30
_HOUR_SECONDS = 3600
# A device's `day` is that of its latest renewal, or 0 once it is revoked.
_SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS devices_v1 (hash INTEGER PRIMARY KEY, day INTEGER);
    CREATE TABLE IF NOT EXISTS revoked_v1 (hash INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS day_counts_v1 (day INTEGER PRIMARY KEY, count INTEGER);
    CREATE TABLE IF NOT EXISTS counters_v1 (id INTEGER PRIMARY KEY, content BLOB);
    CREATE TRIGGER IF NOT EXISTS count_enrolment AFTER INSERT ON devices_v1 BEGIN
        INSERT INTO day_counts_v1 VALUES (new.day, 1) ON CONFLICT (day) DO UPDATE SET count = count + 1;
    END;
    CREATE TRIGGER IF NOT EXISTS count_renewal AFTER UPDATE ON devices_v1 BEGIN
        UPDATE day_counts_v1 SET count = count - 1 WHERE day = old.day;
        INSERT INTO day_counts_v1 VALUES (new.day, 1) ON CONFLICT (day) DO UPDATE SET count = count + 1;
    END;
    CREATE TRIGGER IF NOT EXISTS count_revocation AFTER INSERT ON revoked_v1 BEGIN
        UPDATE devices_v1 SET day = 0 WHERE hash = new.hash;
    END;
"""


class Counters(msgspec.Struct):
    device_count: int = 0
    lost_count: int = 0
    """The part of `device_count` that has no row."""
    revoked_count: int = 0
    rate_debt: float = 0.0
    """A leaky bucket: the new devices that max_devices_per_hour has not yet paid for, in uptime."""
    min_active_count: int = 0
    loss_day: int = 0
    """The active count from before the latest loss holds until its devices have had the time to renew."""
    retired_generation: int = 0
    """The tokens of all earlier generations have had their lifetime."""
    pending_generation: int = 0
    pending_seconds: float = 0.0
    """The uptime after which `pending_generation` becomes `retired_generation`."""


def compute_row_key(client_id: str) -> int:
    return hash_client_id(client_id) - 2**63


def get_day() -> int:
    return int(time.time() // 86_400)


class DeviceRegistry:
    """Its methods block, and only one may run at a time. Any thread may read `counters`."""

    def __init__(self, path: Path, settings: IssuerSettings) -> None:
        self._path, self._settings = path, settings
        with self._convert_errors():
            self._connection = sqlite3.connect(path, check_same_thread=False)
            self._connection.executescript(_SCHEMA)
            row = self._connection.execute("SELECT content FROM counters_v1").fetchone()
        self.counters = decode_message(row[0], Counters) if row else Counters()

    def close(self) -> None:
        self._connection.close()

    @property
    def generation(self) -> int:
        return self.counters.revoked_count + self._settings.lost_revocation_count

    def admit_device(self, client_id: str, was_enrolled: bool, refusal: str | None) -> int:
        """Record an enrolment or a renewal, and return its generation.

        With `was_enrolled`, a device without a row is not new. A new one is refused if there is a `refusal`.
        """
        key, day, execute = compute_row_key(client_id), get_day(), self._connection.execute
        with self._open_transaction() as counters:
            if execute("SELECT 1 FROM revoked_v1 WHERE hash = ?", (key,)).fetchone():
                raise ForbiddenError(f"the device {client_id} is revoked")
            if execute("SELECT 1 FROM devices_v1 WHERE hash = ?", (key,)).fetchone():
                execute("UPDATE devices_v1 SET day = ? WHERE hash = ? AND day != ?", (day, key, day))
                return self.generation
            if not was_enrolled:
                self._enforce_limits(refusal)
                counters.rate_debt += 1
            if was_enrolled and counters.lost_count:
                counters.lost_count -= 1
            else:
                counters.device_count += 1
            execute("INSERT INTO devices_v1 VALUES (?, ?)", (key, day))
        return self.generation

    def revoke_devices(self, client_ids: Iterable[str]) -> None:
        rows = zip(sorted(map(compute_row_key, client_ids)))
        with self._open_transaction() as counters:
            statement = "INSERT INTO revoked_v1 VALUES (?) ON CONFLICT (hash) DO NOTHING"
            counters.revoked_count += self._connection.executemany(statement, rows).rowcount

    def count_devices(self) -> IssuerCounts:
        first_day, counters = get_day() - _ACTIVE_DAY_COUNT, self.counters
        with self._convert_errors():
            query = "SELECT total(count) FROM day_counts_v1 WHERE day >= ?"
            active_count = int(self._connection.execute(query, (first_day,)).fetchone()[0])
        min_count = counters.min_active_count if counters.loss_day >= first_day else 0
        active_count = min(max(active_count, min_count), active_count + counters.lost_count)
        return IssuerCounts(counters.device_count, active_count, self.generation)

    def record_loss(self, recorded: IssuerCounts) -> int:
        """Count the devices that only the key holders' `recorded` counts include, and return their number."""
        with self._open_transaction() as counters:
            if missing_count := max(recorded.device_count - counters.device_count, 0):
                counters.device_count += missing_count
                counters.lost_count += missing_count
                max_debt = self._settings.max_devices_per_hour or 0
                counters.rate_debt = min(counters.rate_debt + missing_count, max_debt)
                counters.min_active_count, counters.loss_day = recorded.active_count, get_day()
        return missing_count

    def add_uptime(self, seconds: float) -> None:
        rate = (self._settings.max_devices_per_hour or math.inf) / _HOUR_SECONDS
        with self._open_transaction() as counters:
            counters.rate_debt = max(0.0, counters.rate_debt - rate * seconds)
            counters.pending_seconds = max(counters.pending_seconds - seconds, 0.0)
            if not counters.pending_seconds:
                counters.retired_generation = counters.pending_generation
                if counters.pending_generation < self.generation:
                    counters.pending_generation = self.generation
                    counters.pending_seconds = self._settings.lifetime_seconds

    def find_exceeded_cap(self) -> str | None:
        if (limit := self._settings.max_devices) is None or self.counters.device_count < limit:
            return None
        return f"the issuer enrols no new device, because it has reached max_devices = {limit}"

    def _enforce_limits(self, refusal: str | None) -> None:
        if reason := self.find_exceeded_cap():
            raise ForbiddenError(reason)
        if refusal:
            raise UnavailableError(refusal)
        limit = self._settings.max_devices_per_hour or math.inf
        if (excess := self.counters.rate_debt + 1 - limit) > 0:
            raise UnavailableError(
                f"the issuer has reached max_devices_per_hour = {limit}", excess / limit * _HOUR_SECONDS
            )

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[Counters]:
        """Yield a copy of the counters, which replaces them once it is committed."""
        counters = msgspec.structs.replace(self.counters)
        with self._convert_errors(), self._connection:
            yield counters
            if counters != self.counters:
                self._connection.execute(
                    "REPLACE INTO counters_v1 VALUES (1, ?)", (encode_message(counters),)
                )
        self.counters = counters

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            raise UnavailableError(
                f"the issuer's {self._path.name} failed: {error}. If it is corrupt, restart without it"
            ) from error
