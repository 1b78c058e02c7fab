"""Pending updates on disk. They are not synced: an update that a power loss damages is dropped."""

import asyncio
import contextlib
import dataclasses
from pathlib import Path

import msgspec

from fedlap.aggregation.masking.update_hash import UpdateHasher
from fedlap.client.interfaces import PendingUpdate, UpdatePayload
from fedlap.client.store.checked_files import encode_with_checksum, read_checked_file
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.job import FORMAT_VERSION
from fedlap.storage.blobs import BlobStore, convert_read_errors
from fedlap.storage.durable import create_private_file

_COPY_BYTES = 4 * 2**20


class _UpdateRecord(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    """An update of another format than FORMAT_VERSION is dropped: its job no longer runs."""
    job_id: str
    round: int
    block: int
    ticket: str
    credential_digest: str


@dataclasses.dataclass(frozen=True)
class _FilePayload:
    path: Path
    size_bytes: int
    digest: str

    async def read(self, offset: int, length: int) -> bytes:
        return await asyncio.to_thread(self._read_range, offset, length)

    def _read_range(self, offset: int, length: int) -> bytes:
        with self.path.open("rb") as file:
            file.seek(offset)
            data = file.read(length)
        if not data:
            raise OSError(f"{self.path} ends before offset {offset}")
        return data


async def _write_payload(payload: UpdatePayload, path: Path) -> None:
    path.unlink(missing_ok=True)
    with create_private_file(path) as file:
        while (offset := file.tell()) < payload.size_bytes:
            await asyncio.to_thread(file.write, await payload.read(offset, _COPY_BYTES))


def _compute_file_digest(path: Path) -> str:
    hasher = UpdateHasher(path.stat().st_size)
    with convert_read_errors(path.name), path.open("rb") as file:
        while data := file.read(_COPY_BYTES):
            hasher.feed(data)
    return hasher.finish().digest


class UpdateDirectory:
    """Holds each payload in the file DIGEST, with its ticket in DIGEST.json."""

    def __init__(self, directory: Path) -> None:
        self._payloads = BlobStore(directory, is_durable=False)

    async def save_update(self, update: PendingUpdate) -> PendingUpdate:
        payload = update.payload
        path = self._payloads.get_path(payload.digest)
        try:
            await _write_payload(payload, path)
        except BaseException:
            path.unlink(missing_ok=True)
            raise
        record = _UpdateRecord(
            format_version=FORMAT_VERSION,
            job_id=update.job_id,
            round=update.round,
            block=update.block,
            ticket=update.ticket,
            credential_digest=update.credential_digest,
        )
        await asyncio.to_thread(path.with_suffix(".json").write_bytes, encode_with_checksum(record))
        return dataclasses.replace(update, payload=_FilePayload(path, payload.size_bytes, payload.digest))

    def load_updates(self) -> list[PendingUpdate]:
        """Return the intact updates and delete the others. Blocks."""
        updates = []
        for digest in self._payloads.list_digests():
            path = self._payloads.get_path(digest)
            with contextlib.suppress(FileNotFoundError, NotFoundError, IntegrityError):
                record, _ = read_checked_file(path.with_suffix(".json"), _UpdateRecord)
                if record.format_version == FORMAT_VERSION and _compute_file_digest(path) == digest:
                    payload = _FilePayload(path, path.stat().st_size, digest)
                    terms = (record.job_id, record.round, record.block, record.ticket)
                    updates.append(PendingUpdate(*terms, payload, record.credential_digest))
                    continue
            self.delete_update(digest)
        return updates

    def delete_update(self, digest: str) -> None:
        """Blocks."""
        self._payloads.get_path(digest).with_suffix(".json").unlink(missing_ok=True)
        self._payloads.delete_blob(digest)
