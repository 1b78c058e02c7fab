"""Content-addressed blobs: one file per SHA-256 digest. Every call blocks."""

import contextlib
import errno
import fcntl
import hashlib
import os
import re
import secrets
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Self

from fedlap.protocol.encoding import compute_chunks_digest, compute_digest
from fedlap.protocol.errors import IntegrityError, InvalidInputError, NotFoundError
from fedlap.storage.durable import create_directory_durably, create_private_file, sync_directory
from fedlap.storage.writeback import start_writeback

_DIGEST_PATTERN = re.compile(r"[0-9a-f]{64}")
_PARTIAL_PREFIX = ".partial-"
_RELOCATED_SUFFIX = ".relocated"
_WRITEBACK_BYTES = 8 * 2**20
# A thread waits for the interpreter lock twice per read.
_READ_BYTES = 2 * 2**20
# A bad sector, and the errors of ext4, XFS and Btrfs for a failed checksum or an inconsistent structure.
CORRUPTION_ERRNOS = (errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))
_RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)

Fingerprint = tuple[int, int, int]


def get_fingerprint(status: os.stat_result) -> Fingerprint:
    return status.st_mtime_ns, status.st_size, status.st_ino


@contextlib.contextmanager
def convert_read_errors(digest: str, is_link: bool = False) -> Iterator[None]:
    """Raise NotFoundError if the blob's file is missing, and IntegrityError if the disk cannot return it.

    `is_link` states that the file was opened through a link. The error of a read does not name the path.
    """
    try:
        yield
    except FileNotFoundError:
        raise NotFoundError(f"blob {digest} does not exist") from None
    except OSError as error:
        # The target of a link belongs to another program, which can withdraw it in other ways too.
        is_link = is_link or os.path.islink(error.filename or "")
        is_target_lost = is_link and error.errno not in _RESOURCE_ERRNOS
        if error.errno not in CORRUPTION_ERRNOS and not is_target_lost:
            raise
        raise IntegrityError(f"blob {digest} is unreadable: {error.strerror}") from error


def compute_file_digest(path: Path) -> str:
    with path.open("rb", buffering=0) as file:
        return compute_chunks_digest(iter(lambda: file.read(_READ_BYTES), b""))


def verify_file(path: Path, digest: str) -> bool:
    """Return whether `path` exists, is readable and matches `digest`, in constant memory."""
    try:
        with convert_read_errors(digest, os.path.islink(path)):
            return compute_file_digest(path) == digest
    except (IntegrityError, NotFoundError):
        return False


class BlobWriter:
    """Streams one blob into a store. Leaving the context without `finish` discards the bytes."""

    def __init__(self, directory: Path, is_durable: bool, publish_file: Callable[[Path, str], None]) -> None:
        self.size_bytes = 0
        self.is_finished = False
        self._publish_file = publish_file
        self._writeback_offset = 0
        self._is_durable = is_durable
        self._hash = hashlib.sha256()
        self._path = directory / f"{_PARTIAL_PREFIX}{secrets.token_hex(8)}"
        self._file = create_private_file(self._path)
        # The lock distinguishes this file from one that a crashed process left.
        fcntl.flock(self._file, fcntl.LOCK_EX)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._path.unlink(missing_ok=True)
        # Closing flushes, which fails again on a full disk and would mask the first error.
        with contextlib.suppress(OSError):
            self._file.close()

    @property
    def digest(self) -> str:
        """Of the bytes that are written so far."""
        return self._hash.hexdigest()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self.size_bytes += self._file.write(data)
        self._hash.update(data)
        # A page that is under writeback can block the next write to it, so ranges end at a page boundary.
        stop = self.size_bytes - self.size_bytes % _WRITEBACK_BYTES
        if self._is_durable and stop > self._writeback_offset:
            self._file.flush()
            start_writeback(self._file.fileno(), self._writeback_offset, stop)
            self._writeback_offset = stop

    def finish(self, expected_digest: str | None = None) -> str:
        """Publish the blob and return its digest. An existing copy, possibly corrupt, is replaced."""
        digest = self.digest
        if expected_digest is not None and digest != expected_digest:
            raise IntegrityError(f"{self.size_bytes} bytes have digest {digest}, expected {expected_digest}")
        self._file.flush()
        if self._is_durable:
            os.fsync(self._file.fileno())
        self._publish_file(self._path, digest)
        self.is_finished = True
        return digest


class BlobStore:
    """A directory of blobs. `is_durable=False` skips fsync, for caches that can be fetched again.

    `is_read_only=True` opens the store of another process, whose partial files it must not delete.
    """

    def __init__(self, directory: Path, *, is_durable: bool = True, is_read_only: bool = False) -> None:
        self.directory = directory
        self._is_durable = is_durable
        self.unsynced_digests: set[str] = set()
        """Blobs of this process that may be visible although their directory entry is not durable."""
        self._relocated_digests = {path.stem for path in directory.glob(f"*{_RELOCATED_SUFFIX}")}
        """Blobs whose regular name belongs to a damaged inode, or is left free for a copy."""
        if not is_read_only:
            create_directory_durably(directory)
            self._delete_abandoned_files()

    def get_path(self, digest: str) -> Path:
        if not _DIGEST_PATTERN.fullmatch(digest):
            raise InvalidInputError(f"digest {digest[:80]!r} is not 64 lowercase hexadecimal digits")
        return (
            self._get_relocated_path(digest) if digest in self._relocated_digests else self.directory / digest
        )

    def has_blob(self, digest: str) -> bool:
        with contextlib.suppress(IntegrityError), convert_read_errors(digest):
            return self.get_path(digest).is_file()
        return False

    def list_digests(self) -> set[str]:
        names = (name.removesuffix(_RELOCATED_SUFFIX) for name in os.listdir(self.directory))
        return set(filter(_DIGEST_PATTERN.fullmatch, names))

    def read_blob(self, digest: str) -> bytes:
        """Return the verified content. Raise NotFoundError or IntegrityError."""
        with convert_read_errors(digest):
            data = self.get_path(digest).read_bytes()
        if compute_digest(data) != digest:
            raise IntegrityError(f"blob {digest} does not match its digest")
        return data

    def verify_blob(self, digest: str) -> bool:
        return verify_file(self.get_path(digest), digest)

    def open_writer(self) -> BlobWriter:
        return BlobWriter(self.directory, self._is_durable, self._publish_file)

    def write_blob(self, data: bytes | bytearray | memoryview) -> str:
        return self.write_chunks([data])

    def write_chunks(
        self, chunks: Iterable[bytes | bytearray | memoryview], expected_digest: str | None = None
    ) -> str:
        """Store the concatenation of `chunks`. Raise IntegrityError unless it has `expected_digest`."""
        with self.open_writer() as writer:
            for chunk in chunks:
                writer.write(chunk)
            return writer.finish(expected_digest)

    def delete_blob(self, digest: str) -> None:
        self.get_path(digest).unlink(missing_ok=True)

    def _get_relocated_path(self, digest: str) -> Path:
        return self.directory / (digest + _RELOCATED_SUFFIX)

    def _publish_file(self, path: Path, digest: str) -> None:
        if self._is_durable:
            self.unsynced_digests.add(digest)
        try:
            os.replace(path, self.get_path(digest))
        except OSError as error:
            if error.errno not in CORRUPTION_ERRNOS:
                raise
            os.replace(path, self._get_relocated_path(digest))
            self._relocated_digests.add(digest)
        if self._is_durable:
            sync_directory(self.directory)
            self.unsynced_digests.discard(digest)

    def _delete_abandoned_files(self) -> None:
        for path in self.directory.glob(f"{_PARTIAL_PREFIX}*"):
            with contextlib.suppress(BlockingIOError, FileNotFoundError), path.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                path.unlink()
