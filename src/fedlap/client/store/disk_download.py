"""The unfinished downloads on disk."""

import errno
from collections.abc import Awaitable, Callable, Container
from pathlib import Path

from fedlap.client.interfaces import Download
from fedlap.client.store.model_files import ModelFiles
from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError
from fedlap.storage.blobs import convert_read_errors

_BUFFER_BYTES = 256 * 1024
_MAX_SUSPENDED_COUNT = 3


class SuspendedBodies:
    """The unfinished downloads of assets and of version 0 that another download has replaced. Blocks."""

    def __init__(self, body_path: Path) -> None:
        self._body_path = body_path

    def replace_body(self, previous: Download | None, download: Download) -> None:
        """Suspend the body of `previous`, and restore that of `download`. The largest bodies are kept."""
        if previous is not None and previous.version <= 0 and self._body_path.exists():
            self._body_path.replace(self._get_path(previous))
        self._body_path.unlink(missing_ok=True)
        if (path := self._get_path(download)).exists():
            path.replace(self._body_path)
        for path in sorted(self._list_paths(), key=lambda path: -path.stat().st_size)[_MAX_SUSPENDED_COUNT:]:
            path.unlink()

    def retain_bodies(self, digests: Container[str]) -> int:
        """Delete the bodies of all other digests, and return their number."""
        paths = [path for path in self._list_paths() if path.name.split(".")[1] not in digests]
        for path in paths:
            path.unlink()
        return len(paths)

    def _get_path(self, download: Download) -> Path:
        return self._body_path.with_name(f"body.{download.digest}.{download.path.rpartition('/')[2]}")

    def _list_paths(self) -> list[Path]:
        return list(self._body_path.parent.glob(f"body.{'[0-9a-f]' * 64}.*"))


class FileSink:
    """The body is not synced: the digest of the result detects bytes that a power loss damaged."""

    def __init__(
        self, files: ModelFiles, run_in_order: Callable[..., Awaitable[None]], download: Download, path: Path
    ) -> None:
        """`run_in_order` calls a function on the thread that changes `files`."""
        self.download = download
        self._files = files
        self._run_in_order = run_in_order
        self._path = path
        self.size_bytes = self._get_file_size()
        self._buffer = bytearray()

    async def write(self, data: bytes) -> None:
        self._buffer += data
        self.size_bytes += len(data)
        if len(self._buffer) >= _BUFFER_BYTES:
            await self._run_in_order(self.append_to_file, self.take_buffer())

    async def finish(self) -> None:
        self.size_bytes = 0
        await self._run_in_order(self._build_blob, self.take_buffer())

    async def discard(self) -> None:
        self.size_bytes, self._buffer = 0, bytearray()
        await self._run_in_order(self._path.unlink, True)

    def take_buffer(self) -> bytearray:
        data, self._buffer = self._buffer, bytearray()
        return data

    def append_to_file(self, data: bytearray) -> None:
        try:
            self._append_with_eviction(data)
        except OSError:
            # An unknown part of `data` is missing, so the download starts again.
            self.size_bytes, self._buffer = 0, bytearray()
            self._path.unlink(missing_ok=True)
            raise

    def _append_with_eviction(self, data: bytearray) -> None:
        """If the disk is full, delete the suspended bodies and append the rest of `data`."""
        offset = self._get_file_size()
        try:
            with self._path.open("ab") as file:
                file.write(data)
        except OSError as error:
            is_disk_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            if not (is_disk_full and SuspendedBodies(self._path).retain_bodies(())):
                raise
            self._append_with_eviction(data[self._get_file_size() - offset :])

    def _get_file_size(self) -> int:
        return self._path.stat().st_size if self._path.exists() else 0

    def _build_blob(self, tail: bytearray) -> None:
        download = self.download
        try:
            self.append_to_file(tail)
            if download.kind in ("blob", "raw"):
                self._files.move_blob(self._path, download.digest)
                return
            with convert_read_errors(download.digest), self._path.open("rb") as body:
                self._files.apply_patch(download, body)
        except (InvalidInputError, NotFoundError) as error:
            raise IntegrityError(f"{download.path} cannot be applied: {error}") from error
        finally:
            self._path.unlink(missing_ok=True)
