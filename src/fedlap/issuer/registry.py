"""The issuer's database of enrolled and revoked devices. An enrolment's cost is independent of its size."""

import contextlib
import math
import sqlite3
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedlap.issuer.attestation import AttestedDevice
from fedlap.issuer.config import IssuerSettings
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import ForbiddenError, UnavailableError
from fedlap.protocol.issuer_messages import IssuerCounts
from fedlap.protocol.ledger_messages import hash_client_id

Hashes = NDArray[np.uint64]
"""Results of hash_client_id."""

REGISTRY_FILE_NAME = "devices.sqlite"
_ACTIVE_DAY_COUNT = 30
_INTERVAL_SECONDS = 60
# An interval's enrolments count until an hour after its end.
_WINDOW_SECONDS = 3600 + _INTERVAL_SECONDS
# A reset device gets a new key, but not this often in a day, and never its previous one again.
_SHARED_KEY_CHANGE_COUNT = 3
_MAX_SHARED_ID_COUNT = 5
_ROW_KEY_OFFSET = 2**63
# upgraded_v2 has the rows that release 0.5.0 left in revoked_v1 and revoked.txt.
# changed_profiles_v2 has what `record_profiles` received, which replaces the rows of the deployed list.
# A device's `day` is that of its latest renewal, or 0 once it is revoked or in uncounted_v2.
_SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS devices_v1 (hash INTEGER PRIMARY KEY, day INTEGER);
    CREATE TABLE IF NOT EXISTS revoked_v1 (hash INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS upgraded_v2 AS SELECT hash FROM revoked_v1;
    CREATE UNIQUE INDEX IF NOT EXISTS upgraded_hashes_v2 ON upgraded_v2 (hash);
    CREATE TABLE IF NOT EXISTS keys_v2 (
        hash INTEGER PRIMARY KEY, key INTEGER, previous_key INTEGER, change_day INTEGER, change_count INTEGER
    );
    CREATE TABLE IF NOT EXISTS changed_profiles_v2 (hash INTEGER PRIMARY KEY, expiry REAL);
    CREATE TABLE IF NOT EXISTS uncounted_v2 (hash INTEGER PRIMARY KEY);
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
    CREATE TRIGGER IF NOT EXISTS count_exclusion AFTER INSERT ON uncounted_v2 BEGIN
        UPDATE devices_v1 SET day = 0 WHERE hash = new.hash;
    END;
"""
# The devices that also have a profile, by their latest renewal and the profile's expiry. Built at each start.
_PROFILE_SCHEMA = """
    PRAGMA temp_store = MEMORY;
    CREATE TEMPORARY TABLE profiles (hash INTEGER PRIMARY KEY, expiry REAL);
    CREATE TEMPORARY TABLE profile_counts (
        day INTEGER, expiry REAL, count INTEGER, PRIMARY KEY (day, expiry)
    );
    CREATE TEMPORARY TRIGGER count_profile AFTER INSERT ON devices_v1 BEGIN
        INSERT INTO profile_counts SELECT new.day, expiry, 1 FROM profiles WHERE hash = new.hash
        ON CONFLICT (day, expiry) DO UPDATE SET count = count + 1;
    END;
    CREATE TEMPORARY TRIGGER count_profile_renewal AFTER UPDATE ON devices_v1 BEGIN
        UPDATE profile_counts SET count = count - 1
        WHERE day = old.day AND expiry = (SELECT expiry FROM profiles WHERE hash = old.hash);
        INSERT INTO profile_counts SELECT new.day, expiry, 1 FROM profiles WHERE hash = new.hash
        ON CONFLICT (day, expiry) DO UPDATE SET count = count + 1;
    END;
"""
_COUNT_PROFILES = """
    INSERT INTO profile_counts SELECT day, expiry, ? * count(*)
    FROM profiles CROSS JOIN devices_v1 USING (hash) WHERE {condition} GROUP BY day, expiry
    ON CONFLICT (day, expiry) DO UPDATE SET count = count + excluded.count
"""


class Counters(msgspec.Struct):
    device_count: int = 0
    lost_count: int = 0
    """The part of `device_count` that has no row."""
    revoked_count: int = 0
    profile_record_count: int = 0
    rate_debt: float = 0.0
    """The recent new devices, as release 0.5.0 stored them."""
    recent_counts: tuple[tuple[float, int], ...] = ()
    """The new devices of each interval, oldest first, with the uptime in seconds since its start."""
    min_active_count: int = 0
    min_profile_count: int = 0
    min_active_profile_count: int = 0
    loss_day: int = 0
    """The active counts from before the latest loss hold until its devices have had the time to renew."""

    def record_new_devices(self, count: int) -> None:
        if self.recent_counts and (latest := self.recent_counts[-1])[0] < _INTERVAL_SECONDS:
            self.recent_counts = (*self.recent_counts[:-1], (latest[0], latest[1] + count))
        else:
            self.recent_counts += ((0.0, count),)


def compute_row_key(client_id: str) -> int:
    return hash_client_id(client_id) - _ROW_KEY_OFFSET


def get_day() -> int:
    return int(time.time() // 86_400)


class DeviceRegistry:
    """Its methods block, and only one may run at a time. Any thread may read `counters`."""

    def __init__(
        self, path: Path, settings: IssuerSettings, profiles: Iterable[tuple[int, float]] = ()
    ) -> None:
        """`profiles` is the result of read_profile_list."""
        self._path, self._settings = path, settings
        with self._convert_errors():
            self._connection = sqlite3.connect(path, check_same_thread=False)
            self._connection.executescript(_SCHEMA + _PROFILE_SCHEMA)
            with self._connection:
                rows = ((client_hash - _ROW_KEY_OFFSET, expiry) for client_hash, expiry in profiles)
                self._connection.executemany("REPLACE INTO profiles VALUES (?, ?)", rows)
                self._connection.execute("REPLACE INTO profiles SELECT * FROM changed_profiles_v2")
                self._connection.execute(_COUNT_PROFILES.format(condition="true"), (1,))
            row = self._connection.execute("SELECT content FROM counters_v1").fetchone()
        self.counters = decode_message(row[0], Counters) if row else Counters()
        if self.counters.rate_debt:
            self.counters.record_new_devices(math.ceil(self.counters.rate_debt))
            self.counters.rate_debt = 0.0
        self._shared_times: dict[str, float] = {}
        """For the latest ids that several devices have used: the monotonic time. Replaced, never changed."""

    def close(self) -> None:
        self._connection.close()

    def admit_device(self, device: AttestedDevice, was_enrolled: bool, refusal: str | None) -> None:
        """Record an enrolment or a renewal.

        With `was_enrolled`, a device without a row is not new. A new one is refused if there is a `refusal`.
        """
        client_id = device.client_id
        key, day, execute = compute_row_key(client_id), get_day(), self._connection.execute
        with self._open_transaction() as counters:
            if execute("SELECT 1 FROM revoked_v1 WHERE hash = ?", (key,)).fetchone():
                raise ForbiddenError(f"the device {client_id} is revoked")
            if device.key_hash is not None:
                self._record_key(client_id, device.key_hash, day)
            if execute("SELECT 1 FROM uncounted_v2 WHERE hash = ?", (key,)).fetchone():
                day = 0
            if execute("SELECT 1 FROM devices_v1 WHERE hash = ?", (key,)).fetchone():
                execute("UPDATE devices_v1 SET day = ? WHERE hash = ? AND day != ?", (day, key, day))
                return
            if not was_enrolled:
                self._enforce_limits(refusal)
                counters.record_new_devices(1)
            if was_enrolled and counters.lost_count:
                counters.lost_count -= 1
            else:
                counters.device_count += 1
            execute("INSERT INTO devices_v1 VALUES (?, ?)", (key, day))

    def _record_key(self, client_id: str, key_hash: int, day: int) -> None:
        row_key, execute = compute_row_key(client_id), self._connection.execute
        row = execute("SELECT * FROM keys_v2 WHERE hash = ?", (row_key,)).fetchone()
        _, current_hash, previous_hash, change_day, change_count = row or (None, None, None, day, -1)
        if key_hash == current_hash:
            return
        change_count = change_count + 1 if change_day == day else 1
        execute(
            "REPLACE INTO keys_v2 VALUES (?, ?, ?, ?, ?)",
            (row_key, key_hash, current_hash, day, change_count),
        )
        if key_hash == previous_hash or change_count >= _SHARED_KEY_CHANGE_COUNT:
            items = [item for item in self._shared_times.items() if item[0] != client_id]
            self._shared_times = dict([*items, (client_id, time.monotonic())][-_MAX_SHARED_ID_COUNT:])

    def find_shared_ids(self) -> str | None:
        """Any thread may call this. Devices that share an id show it again within a lifetime."""
        start_time = time.monotonic() - self._settings.lifetime_seconds
        if not (client_ids := [key for key, seen_at in self._shared_times.items() if seen_at > start_time]):
            return None
        return (
            f"the attestations show that several devices enrol as {', '.join(client_ids)}. They share one "
            "budget and one update a round: trust an --id-field that differs between devices, "
            "or revoke a cloned id"
        )

    def revoke_hashes(self, client_hashes: Iterable[int], is_upgraded: bool = False) -> None:
        """`is_upgraded` means that release 0.5.0 has revoked them."""
        hashes = set(client_hashes)
        rows = [(client_hash - _ROW_KEY_OFFSET,) for client_hash in sorted(hashes)]
        items = self._shared_times.items()
        self._shared_times = {key: seen_at for key, seen_at in items if hash_client_id(key) not in hashes}
        with self._open_transaction() as counters:
            statement = "INSERT INTO revoked_v1 VALUES (?) ON CONFLICT (hash) DO NOTHING"
            counters.revoked_count += self._connection.executemany(statement, rows).rowcount
            if is_upgraded:
                self._connection.executemany("INSERT OR IGNORE INTO upgraded_v2 VALUES (?)", rows)

    def exclude_from_count(self, client_hashes: Iterable[int]) -> None:
        """The key holders refuse these subjects. They still get tokens, which plain jobs may accept."""
        rows = [(client_hash - _ROW_KEY_OFFSET,) for client_hash in sorted(client_hashes)]
        with self._open_transaction():
            self._connection.executemany("INSERT INTO uncounted_v2 VALUES (?) ON CONFLICT DO NOTHING", rows)

    def record_profiles(self, profiles: Iterable[tuple[int, float]]) -> None:
        """Store the hashes and expiries of profiles that were issued, renewed or revoked."""
        rows = list({client_hash - _ROW_KEY_OFFSET: expiry for client_hash, expiry in profiles}.items())
        count_profile, execute_many = (
            _COUNT_PROFILES.format(condition="hash = ?"),
            self._connection.executemany,
        )
        with self._open_transaction() as counters:
            counters.profile_record_count += len(rows)
            execute_many(count_profile, ((-1, key) for key, _ in rows))
            for table in ("profiles", "changed_profiles_v2"):
                execute_many(f"REPLACE INTO {table} VALUES (?, ?)", rows)
            execute_many(count_profile, ((1, key) for key, _ in rows))

    def list_revoked_hashes(self) -> tuple[Hashes, Hashes]:
        """Return all of them, and those that release 0.5.0 stored."""

        def read_table(name: str) -> Hashes:
            rows = self._connection.execute(f"SELECT hash FROM {name}")
            return np.fromiter((key + _ROW_KEY_OFFSET for (key,) in rows), np.uint64)

        with self._convert_errors():
            return read_table("revoked_v1"), read_table("upgraded_v2")

    def count_unknown_devices(self, client_ids: Iterable[str]) -> int:
        query, execute = "SELECT 1 FROM devices_v1 WHERE hash = ?", self._connection.execute
        with self._convert_errors():
            return sum(not execute(query, (compute_row_key(item),)).fetchone() for item in client_ids)

    def count_devices(self, lead_seconds: float = 0.0) -> IssuerCounts:
        """This host's clock is `lead_seconds` ahead of the time at which devices count as active."""
        first_day, counters = get_day() - math.ceil(lead_seconds / 86_400) - _ACTIVE_DAY_COUNT, self.counters
        with self._convert_errors():
            query = "SELECT total(count) FROM day_counts_v1 WHERE day >= ?"
            (active_count,) = self._connection.execute(query, (first_day,)).fetchone()
            query = "SELECT total(count), total(count * (day >= ? AND expiry > ?)) FROM profile_counts"
            profile_count, active_profile_count = self._connection.execute(
                query, (first_day, time.time() - lead_seconds)
            ).fetchone()

        def add_lost_devices(count: float, min_count: int) -> int:
            return int(min(max(count, min_count), count + counters.lost_count))

        is_loss_recent = counters.loss_day >= first_day
        return IssuerCounts(
            counters.device_count,
            add_lost_devices(active_count, counters.min_active_count * is_loss_recent),
            add_lost_devices(profile_count, counters.min_profile_count),
            add_lost_devices(active_profile_count, counters.min_active_profile_count * is_loss_recent),
        )

    def record_loss(self, recorded: IssuerCounts) -> int:
        """Count the devices that only the key holders' `recorded` counts include, and return their number."""
        with self._open_transaction() as counters:
            if missing_count := max(recorded.device_count - counters.device_count, 0):
                counters.device_count += missing_count
                counters.lost_count += missing_count
                counters.record_new_devices(missing_count)
                counters.min_profile_count = recorded.profile_count
                counters.min_active_profile_count = recorded.active_profile_count
                counters.min_active_count, counters.loss_day = recorded.active_count, get_day()
        return missing_count

    def add_uptime(self, seconds: float) -> None:
        with self._open_transaction() as counters:
            intervals = ((age_seconds + seconds, count) for age_seconds, count in counters.recent_counts)
            counters.recent_counts = tuple(item for item in intervals if item[0] < _WINDOW_SECONDS)

    def find_exceeded_cap(self) -> str | None:
        if (limit := self._settings.max_devices) is None or self.counters.device_count < limit:
            return None
        return f"the issuer enrols no new device, because it has reached max_devices = {limit}"

    def _enforce_limits(self, refusal: str | None) -> None:
        if reason := self.find_exceeded_cap():
            raise ForbiddenError(reason)
        if refusal:
            raise UnavailableError(refusal)
        limit, total_count = self._settings.max_devices_per_hour or math.inf, 0
        for age_seconds, count in reversed(self.counters.recent_counts):
            if (total_count := total_count + count) >= limit:
                raise UnavailableError(
                    f"the issuer has reached max_devices_per_hour = {limit}", _WINDOW_SECONDS - age_seconds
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
