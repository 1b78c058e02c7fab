"""The audit entries of signatures that full disks cannot commit yet.

The remedies for full disks restart the coordinators. So the signer keeps the entries in a file that it
allocated earlier, and sends them to whichever node leads until they are committed.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable, Sequence

import msgspec
from aiohttp import web
from msgspec.structs import replace

from fedlap.coordinator.api.disk_space import DiskSpace
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.service_state import ServiceState
from fedlap.protocol.accountability import AuditEntry
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError, FedlapError, UnavailableError
from fedlap.runtime.audit_log import log_audit_entry
from fedlap.runtime.node import NodeContext
from fedlap.storage.durable import SECRET_FILE_MODE
from fedlap.transport.server import create_response, read_message

FILE_NAME = "deferred_audit_entries"
"""One JSON entry per line, followed by zeros."""
_FILE_SIZE_BYTES = 2**17
_PATH = "/node/v1/deferred-audit-entries"  # POST list[AuditEntry] -> empty
_INTERVAL_SECONDS = 2.0
_TIMEOUT_SECONDS = 30.0

logger = logging.getLogger(__name__)


class DeferredEntries:
    def __init__(self, node: NodeContext, space: DiskSpace, require_leader: Callable[[], Leader]) -> None:
        self._http, self._path = node.http, node.config.data_directory / FILE_NAME
        self._space, self._require_leader = space, require_leader
        self._entries: list[AuditEntry] = []
        self._lock = asyncio.Lock()
        self._has_entries = asyncio.Event()
        self.route = web.post(_PATH, self._commit_entries)

    async def add_entries(self, entries: Sequence[AuditEntry]) -> None:
        """Log and keep `entries`. Raise ConflictError if the file has no space for them."""
        async with self._lock:
            keys = {(item.actor, item.target, item.detail) for item in self._entries}
            new_entries = [item for item in entries if (item.actor, item.target, item.detail) not in keys]
            if len(_encode_lines([*self._entries, *new_entries])) > _FILE_SIZE_BYTES:
                raise ConflictError(
                    f"the leader signs no further export until its audit log has the {len(self._entries)} "
                    "signatures from full disks; see 'A disk fills up' in the runbook"
                )
            await self._store_entries([*self._entries, *new_entries])
        for entry in entries:
            log_audit_entry(logger, entry)

    async def run(self, get_leader_url: Callable[[], str | None]) -> None:
        async with self._lock:
            try:
                self._entries = await asyncio.to_thread(self._load_file)
            except OSError as error:
                logger.warning("%s is unreadable, or cannot be allocated: %s", self._path, error)
        while True:
            if not self._entries:
                self._has_entries.clear()
                await self._has_entries.wait()
            await asyncio.sleep(_INTERVAL_SECONDS)
            if url := get_leader_url():
                with contextlib.suppress(FedlapError):
                    entries = self._entries
                    await self._http.request_json(
                        "POST", url + _PATH, entries, timeout_seconds=_TIMEOUT_SECONDS
                    )
                    async with self._lock:
                        await self._store_entries(self._entries[len(entries) :])

    async def _commit_entries(self, request: web.Request) -> web.Response:
        entries = await read_message(request, list[AuditEntry], 2 * _FILE_SIZE_BYTES)

        def append_new_entries(state: ServiceState) -> ServiceState:
            committed = set(entries).intersection(state.audit_log)
            return replace(
                state, audit_log=state.audit_log.append(*(x for x in entries if x not in committed))
            )

        store = self._require_leader().store
        if not await self._space.can_commit_record():
            raise UnavailableError("the coordinators' disks are still full")
        await store.update_state(append_new_entries)
        return create_response()

    def _load_file(self) -> list[AuditEntry]:
        entries = []
        with open(os.open(self._path, os.O_RDWR | os.O_CREAT, SECRET_FILE_MODE), "r+b") as file:
            lines = file.read().split(b"\n")[:-1]
            if file.tell() < _FILE_SIZE_BYTES and not lines:
                os.posix_fallocate(file.fileno(), 0, _FILE_SIZE_BYTES)
        for line in lines:
            with contextlib.suppress(msgspec.DecodeError, UnicodeError):  # A crash can leave a partial line.
                entries.append(msgspec.json.decode(line, type=AuditEntry))
        return entries

    async def _store_entries(self, entries: list[AuditEntry]) -> None:
        def overwrite_file() -> None:
            with self._path.open("r+b") as file:
                file.write(_encode_lines(entries).ljust(_FILE_SIZE_BYTES, b"\0"))
                file.flush()
                os.fsync(file.fileno())

        self._entries = entries
        self._has_entries.set()
        try:
            await asyncio.to_thread(overwrite_file)
        except OSError as error:
            logger.warning("a restart would lose the audit entries that await disk space: %s", error)


def _encode_lines(entries: Sequence[AuditEntry]) -> bytes:
    return b"".join(encode_message(entry) + b"\n" for entry in entries)
