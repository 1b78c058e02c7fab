"""The revocations that an aggregator applies, and the lease without which it admits only nodes."""

import asyncio
import logging
import secrets
import time
from pathlib import Path
from typing import Literal

import msgspec

from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError, UnavailableError, UnconfirmedRevocationsError
from fedlap.protocol.log import Log, LogSet
from fedlap.protocol.node_messages import Lease, SignedRevocations
from fedlap.runtime.node import NodeContext
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.roles import NODE_ROLES
from fedlap.security.signed_revocations import is_signed_by_cluster
from fedlap.security.tokens import Identity
from fedlap.storage.durable import SECRET_FILE_MODE, write_file_durably

FILE_NAME = "revocations.json"
_UNREADABLE_PREFIX = f"{FILE_NAME}.unreadable-"

# Holding a request slows a client's search through the servers, and a new leader ends it at once.
_HOLD_SECONDS = 2.0
_RETRY_AFTER_SECONDS = 0.25
_SAVE_RETRY_SECONDS = 10.0
_READ_RETRY_SECONDS = 2.0
# A leader that misses this many consecutive replies starts a new session, which sends a view.
_LATE_REPORT_COUNT = 10

logger = logging.getLogger(__name__)


class _StoredLists(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    lists: tuple[SignedRevocations, ...]


class AggregatorRevocations:
    """The signed list is also kept on disk, from which it returns to coordinators that have lost entries."""

    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._path = node.config.data_directory / FILE_NAME
        self._log: Log[str] = Log()
        self._signature: str | None = None
        self._entries = LogSet()
        self._unread_paths = [self._path, *self._path.parent.glob(f"{_UNREADABLE_PREFIX}*")]
        """Files that may hold entries which no other node has. They are never overwritten."""
        self._merged_paths: list[Path] = []
        """Renamed files that have been read. They are deleted after the next save."""
        self._pending_report_count = 0
        self.lost_lists = self._load_unread_files(logging.ERROR)
        """Earlier lists with entries that the leader's lacks."""
        self.has_unread_files = bool(self._unread_paths)
        """Changes together with `lost_lists`, whereas a thread changes `_unread_paths` earlier."""
        self._lost_entries = {entry for item in self.lost_lists for entry in item.entries}
        node.verifier.machines.record_entries(self._lost_entries)
        self._has_list = bool(self.lost_lists)
        self._is_saved = True
        self._start_time = time.monotonic()
        self._lease_end_time = float("-inf")
        self._renewed, self._changed = ChangeSignal(), ChangeSignal()
        node.verifier.set_revocations(self, self._admit_request)

    def __contains__(self, entry: object) -> bool:
        return entry in self._entries or entry in self._lost_entries

    def follow_log(self, log: Log[str], signature: str | None) -> None:
        self._has_list = True
        if log == self._log and signature == self._signature:
            return
        lists = self.lost_lists if log.count_shared_entries(self._log) == len(self._log) else self._list_all()
        self._log, self._signature, self._is_saved = log, signature, False
        self._entries.follow_log(log)
        self._node.verifier.machines.record_entries(log)
        self._update_lost_lists(lists)
        self._changed.notify()

    def report_lost_lists(self, has_view: bool) -> tuple[SignedRevocations, ...]:
        """Return the lists for one reply: to a request with a view, or after a retried read succeeded."""
        is_due = has_view or self._pending_report_count > 0
        self._pending_report_count = max(self._pending_report_count - 1, 0)
        return self.lost_lists if is_due else ()

    def renew_lease(self, lease: Lease | None) -> None:
        """A lease counts from a time that this process reported, so a delayed request extends nothing."""
        if lease is not None and self._start_time <= lease.start_time <= time.monotonic():
            self._lease_end_time = lease.start_time + lease.duration_seconds
            self._renewed.notify()

    async def save_continuously(self) -> None:
        while True:
            timeout_seconds = _READ_RETRY_SECONDS if self._unread_paths else None
            await self._changed.wait_until(lambda: not self._is_saved, timeout_seconds)
            if self._unread_paths and (lists := await asyncio.to_thread(self._load_unread_files)):
                self._update_lost_lists((*self.lost_lists, *lists))
                self._has_list, self._is_saved, self._pending_report_count = True, False, _LATE_REPORT_COUNT
            self.has_unread_files = bool(self._unread_paths)
            if self._is_saved:
                continue
            self._is_saved, data = True, encode_message(_StoredLists(lists=self._list_all()))
            try:
                await asyncio.to_thread(self._write_file, data)
            except OSError as error:
                logger.warning("saving %s failed and is retried: %s", self._path, error)
                self._is_saved = False
                await asyncio.sleep(_SAVE_RETRY_SECONDS)

    async def _admit_request(self, identity: Identity) -> None:
        if identity.role in NODE_ROLES or await self._renewed.wait_until(
            lambda: time.monotonic() < self._lease_end_time, _HOLD_SECONDS
        ):
            return
        raise (UnconfirmedRevocationsError if self._has_list else UnavailableError)(
            "this aggregator has no contact with a leader, so it cannot know which tokens are revoked",
            _RETRY_AFTER_SECONDS,
        )

    def _list_all(self) -> tuple[SignedRevocations, ...]:
        if self._signature is None:
            return self.lost_lists
        return (*self.lost_lists, SignedRevocations(tuple(self._log), self._signature))

    def _update_lost_lists(self, lists: tuple[SignedRevocations, ...]) -> None:
        self.lost_lists = tuple(
            item for item in lists if not all(entry in self._entries for entry in item.entries)
        )
        self._lost_entries = {entry for item in self.lost_lists for entry in item.entries}

    def _write_file(self, data: bytes) -> None:
        if self._path in self._unread_paths:
            kept_path = self._path.rename(self._path.with_name(_UNREADABLE_PREFIX + secrets.token_hex(4)))
            self._unread_paths[self._unread_paths.index(self._path)] = kept_path
        write_file_durably(self._path, data, mode=SECRET_FILE_MODE)
        while self._merged_paths:
            self._merged_paths.pop().unlink(missing_ok=True)

    def _load_unread_files(self, log_level: int = logging.DEBUG) -> tuple[SignedRevocations, ...]:
        """Return the lists of the `_unread_paths` that are readable now, and remove those paths. Blocks."""
        lists: list[SignedRevocations] = []
        for path in self._unread_paths.copy():
            try:
                lists += self._load_lists(path)
            except OSError as error:
                logger.log(log_level, "%s is kept, and applies once it is readable: %s", path, error)
                continue
            self._unread_paths.remove(path)
            if path != self._path:
                self._merged_paths.append(path)
        return tuple(lists)

    def _load_lists(self, path: Path) -> tuple[SignedRevocations, ...]:
        """The file is a copy, so a corrupt one is ignored, like the lists of another cluster."""
        try:
            lists = decode_message(path.read_bytes(), _StoredLists).lists
        except FileNotFoundError:
            return ()
        except InvalidInputError as error:
            logger.warning("%s is ignored: %s", path, error)
            return ()
        authorities = self._node.read_signing_authorities() + self._node.credentials.retired_certificates
        own_lists = tuple(
            item for item in lists if is_signed_by_cluster(item.entries, item.signature, authorities)
        )
        if foreign_entries := [entry for item in lists if item not in own_lists for entry in item.entries]:
            logger.warning(
                "%d revocations in %s are ignored, because this cluster did not sign them. The last: %s",
                len(foreign_entries),
                path,
                foreign_entries[-10:],
            )
        return own_lists
