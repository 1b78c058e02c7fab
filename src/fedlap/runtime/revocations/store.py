"""A node's copy of the revocations: the union of signed chunks, each in a file of its own."""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal

import msgspec

from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.revocation_messages import CHUNK_PATH, LIST_PATH, Chunk, ListStatus
from fedlap.runtime.signals import ChangeSignal
from fedlap.security.generations import list_lookup_keys
from fedlap.security.machines import MachineList
from fedlap.security.signed_revocations import VerifiedChunk, verify_chunk
from fedlap.storage.durable import SECRET_FILE_MODE, create_directory_durably, write_file_durably
from fedlap.transport.http_client import HttpClient

CHUNK_TIMEOUT_SECONDS = 120.0
_RETRY_SECONDS = 2.0

logger = logging.getLogger(__name__)


class _ChunkFile(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    lists: tuple[Chunk, ...]


async def fetch_chunk(http: HttpClient, url: str, chunk_id: str) -> VerifiedChunk:
    url += CHUNK_PATH.format(chunk_id=chunk_id)
    chunk = await http.request_json("GET", url, None, Chunk, timeout_seconds=CHUNK_TIMEOUT_SECONDS)
    if (verified := await asyncio.to_thread(verify_chunk, chunk)).chunk_id != chunk_id:
        raise IntegrityError(f"{url} returned chunk {verified.chunk_id}")
    return verified


class RevocationStore:
    """Chunks apply before they are saved, so a failing disk delays no revocation."""

    def __init__(
        self,
        directory: Path,
        authorities_pem: str | None,
        machines: MachineList,
        on_addition: Callable[[], None] = lambda: None,
    ) -> None:
        """Files count only if one of `authorities_pem` has signed them. None accepts any authority."""
        self._directory = directory
        self._authorities_pem = authorities_pem
        self._machines, self._on_addition = machines, on_addition
        self.chunks: dict[str, VerifiedChunk] = {}
        self.foreign_chunks: dict[str, VerifiedChunk] = {}
        """Those of another authority. They do not apply, and their files are kept."""
        self._chunk_counts: Counter[str] = Counter()
        """By lookup key."""
        self.has_list = False
        """The node has received a list, which may have been empty."""
        self.unread_paths: list[Path] = [directory]
        """They may hold entries that no other node has."""
        self._saved_paths: set[Path] = set()
        self.version = self._saved_version = 0
        self._changed = ChangeSignal()

    def __contains__(self, entry: object) -> bool:
        return entry in self._chunk_counts

    def add_chunk(self, chunk: VerifiedChunk) -> None:
        if chunk.chunk_id not in self.chunks:
            self.chunks[chunk.chunk_id] = chunk
            self._chunk_counts.update(list_lookup_keys(chunk.entries))
            self._machines.record_entries(chunk.entries)
            self._on_addition()
            self._request_save()

    def remove_chunks(self, chunk_ids: Iterable[str]) -> None:
        for chunk_id in self.chunks.keys() & chunk_ids:
            for entry in list_lookup_keys(self.chunks.pop(chunk_id).entries):
                if (count := self._chunk_counts.pop(entry)) > 1:
                    self._chunk_counts[entry] = count - 1
            self._request_save()

    def record_list(self) -> None:
        if not self.has_list:
            self.has_list = True
            self._request_save()

    async def fetch_chunks(self, http: HttpClient, url: str, timeout_seconds: float) -> tuple[str, ...]:
        """Add the chunks of the node at `url`, and return their ids."""
        status = await http.request_json(
            "GET", url + LIST_PATH, None, ListStatus, timeout_seconds=timeout_seconds
        )
        for chunk_id in status.chunk_ids:
            if chunk_id not in self.chunks:
                self.add_chunk(await fetch_chunk(http, url, chunk_id))
        self.record_list()
        return status.chunk_ids

    async def load_files(self, log_level: int = logging.ERROR) -> None:
        """Apply those of `unread_paths` that are readable now."""
        pending_paths, failed_paths = self.unread_paths.copy(), []
        for path in pending_paths:
            try:
                if path == self._directory:
                    pending_paths += await asyncio.to_thread(self._list_files)
                    continue
                for chunk in await asyncio.to_thread(self._read_file, path):
                    if self._authorities_pem is None or chunk.is_signed_by(self._authorities_pem):
                        self.add_chunk(chunk)
                        self._saved_paths.add(path)
                    else:
                        logger.warning(
                            "revocations in %s are ignored, because this cluster did not sign them", path
                        )
                        self.foreign_chunks[chunk.chunk_id] = chunk
            except OSError as error:
                logger.log(log_level, "%s is kept, and applies once it is readable: %s", path, error)
                failed_paths.append(path)
        self.unread_paths = failed_paths

    async def wait_until_saved(self, timeout_seconds: float) -> bool:
        version = self.version
        return await self._changed.wait_until(lambda: self._saved_version >= version, timeout_seconds)

    async def save_continuously(self) -> None:
        while True:
            timeout_seconds = _RETRY_SECONDS if self.unread_paths else None
            if not await self._changed.wait_until(
                lambda: self._saved_version < self.version, timeout_seconds
            ):
                await self.load_files(logging.DEBUG)
                continue
            version = self.version
            try:
                await asyncio.to_thread(self._write_files, list(self.chunks.values()))
            except OSError as error:
                logger.warning("saving %s failed and is retried: %s", self._directory, error)
                await asyncio.sleep(5 * _RETRY_SECONDS)
            else:
                self._saved_version = version
                self._changed.notify()

    def _request_save(self) -> None:
        self.version += 1
        self._changed.notify()

    def _list_files(self) -> list[Path]:
        # Release 0.4.0 kept its lists in these.
        paths = list(self._directory.parent.glob(f"{self._directory.name}.json*"))
        if has_directory := self._directory.exists():
            paths += (path for path in self._directory.iterdir() if path.suffix == ".json")
        self.has_list |= has_directory or bool(paths)
        return sorted(paths)

    def _read_file(self, path: Path) -> list[VerifiedChunk]:
        """The file is a copy, so a corrupt one is ignored."""
        try:
            return list(map(verify_chunk, decode_message(path.read_bytes(), _ChunkFile).lists))
        except (FileNotFoundError, InvalidInputError, IntegrityError) as error:
            logger.warning("%s is ignored: %s", path, error)
            return []

    def _write_files(self, chunks: list[VerifiedChunk]) -> None:
        """A file is deleted only after those that replace it are durable."""
        create_directory_durably(self._directory, creates_parents=False)
        contents = {self._directory / f"{chunk.chunk_id}.json": chunk.content for chunk in chunks}
        for path in sorted(contents.keys() - self._saved_paths):
            data = encode_message(_ChunkFile(lists=(contents[path],)))
            write_file_durably(path, data, mode=SECRET_FILE_MODE, creates_parents=False)
            self._saved_paths.add(path)
        for path in sorted(self._saved_paths - contents.keys()):
            path.unlink(missing_ok=True)
            self._saved_paths.remove(path)
