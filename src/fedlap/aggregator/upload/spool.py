"""Uploads in unlinked files. Nothing of an update survives its round or the process."""

import contextlib
import hashlib
import mmap
import os
import tempfile
import threading
from pathlib import Path
from typing import BinaryIO

from fedlap.aggregation.range_check import RangeSampler
from fedlap.aggregation.scheme import PayloadValidator
from fedlap.codec.update import InvalidUpdateError
from fedlap.protocol.errors import InvalidInputError, UnavailableError
from fedlap.protocol.manifest import Contribution

RETRY_AFTER_SECONDS = 1.0
MAX_HELD_RANGES = 64
_READ_BACK_BYTES = 2**19
_ZERO_PAGE = memoryview(bytes(mmap.PAGESIZE))


class Spool:
    """The budget of spooled bytes. An upload reserves its whole size, so an admitted one can finish.

    The files of masked uploads are reused, because overwriting cached pages costs a fraction of
    allocating them. The methods that handle files block and are thread-safe.
    """

    def __init__(self, directory: Path, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self.reserved_bytes = 0
        self.peak_bytes = 0
        """The highest reserved_bytes of this job. Idle files keep that much of the disk."""
        self._directory = directory
        self._idle_files: dict[int, list[BinaryIO]] = {}
        """By size. No list is empty."""
        self._is_retaining = False
        self._lock = threading.Lock()

    def has_capacity(self, size_bytes: int) -> bool:
        return self.reserved_bytes + size_bytes <= self.limit_bytes

    def reserve_bytes(self, size_bytes: int) -> None:
        self.reserved_bytes += size_bytes
        self.peak_bytes = max(self.peak_bytes, self.reserved_bytes)

    def acquire_file(self, size_bytes: int) -> BinaryIO:
        """Return a file of `size_bytes`. New files replace idle ones, which therefore take no extra space."""
        surplus_bytes = 0
        with contextlib.ExitStack() as surplus_files, self._lock:
            if size_bytes in self._idle_files:
                return self._pop_idle_file(size_bytes)
            while self._idle_files and surplus_bytes < size_bytes:
                idle_size_bytes = next(iter(self._idle_files))
                surplus_files.enter_context(self._pop_idle_file(idle_size_bytes))
                surplus_bytes += idle_size_bytes
        with contextlib.ExitStack() as stack:
            file = stack.enter_context(tempfile.TemporaryFile(buffering=0, dir=self._directory))
            # A full disk refuses the upload now, instead of failing all uploads near their ends.
            os.posix_fallocate(file.fileno(), 0, size_bytes)
            stack.pop_all()
        return file

    def retain_file(self, file: BinaryIO, size_bytes: int) -> None:
        """Keep the file of a masked upload for reuse. Without its envelope, the rest is random bytes."""
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            stack.enter_context(file)
            os.pwrite(file.fileno(), _ZERO_PAGE[:size_bytes], 0)
            with self._lock:
                if self._is_retaining:
                    self._idle_files.setdefault(size_bytes, []).append(file)
                    stack.pop_all()

    def set_retention(self, is_retaining: bool) -> list[BinaryIO]:
        """Return the idle files that the caller must close. This does not block."""
        with self._lock:
            self._is_retaining = is_retaining
            if is_retaining:
                return []
            idle_files, self._idle_files = self._idle_files, {}
            self.peak_bytes = self.reserved_bytes
        return [file for files in idle_files.values() for file in files]

    def _pop_idle_file(self, size_bytes: int) -> BinaryIO:
        file = self._idle_files[size_bytes].pop()
        if not self._idle_files[size_bytes]:
            del self._idle_files[size_bytes]
        return file


class UploadClosedError(Exception):
    """The upload was discarded, or its round closed."""


class SpooledUpload:
    """One payload. Its contiguous prefix is hashed and validated as it grows, and never changes.

    `write`, `map_payload` and `close` block and are thread-safe. Attributes may be read from any thread.
    """

    def __init__(
        self,
        spool: Spool,
        client_id: str,
        digest: str,
        size_bytes: int,
        validator: PayloadValidator,
        sampler: RangeSampler | None = None,
    ) -> None:
        self.client_id = client_id
        self.digest = digest
        self.size_bytes = size_bytes
        self.received_bytes = 0
        """Length of the prefix."""
        self.held_ranges: tuple[tuple[int, int], ...] = ()
        """The disjoint ranges [start, stop) beyond the prefix that parallel requests have delivered."""
        self.validated_sum_count = 0
        """The sums before this index can be folded from the prefix."""
        self.contribution: Contribution | None = None
        """Set once the whole payload is valid."""
        self.error: InvalidUpdateError | OSError | None = None
        """Why the upload can never count."""
        self.is_discarded = False
        self.sampler = sampler
        """Only a masked upload has one."""
        self._spool = spool
        self._validator = validator
        self._hash = hashlib.sha256()
        self._file: BinaryIO | None = None
        self._lock = threading.Lock()

    def write(self, offset: int, data: memoryview) -> None:
        """Store `data`, which starts at `offset`. Bytes of the prefix are skipped."""
        with self._lock:
            if self.is_discarded or self.error is not None:
                raise UploadClosedError
            skipped_bytes = max(self.received_bytes - offset, 0)
            try:
                if skipped_bytes < len(data):
                    self._store_bytes(offset + skipped_bytes, data[skipped_bytes:])
            except (InvalidUpdateError, OSError) as error:
                # The traceback would keep `data` alive.
                self.error = error.with_traceback(None)
        if self.error is not None:
            raise UploadClosedError

    def map_payload(self) -> mmap.mmap:
        """Map the whole payload. Only the prefix has defined content."""
        with self._lock:
            if self._file is None:
                raise UnavailableError("the round closed while its updates were being read")
            return mmap.mmap(self._file.fileno(), self.size_bytes, access=mmap.ACCESS_READ)

    def close(self) -> None:
        with self._lock:
            self.is_discarded = True
            file, self._file = self._file, None
        if file is not None and self.sampler is not None:
            self._spool.retain_file(file, self.size_bytes)
        elif file is not None:
            file.close()

    def _store_bytes(self, offset: int, data: memoryview) -> None:
        if self._file is None:
            self._file = self._spool.acquire_file(self.size_bytes)
        descriptor, written_bytes, stop = self._file.fileno(), 0, offset + len(data)
        # Ending within a page of a reused file would read that page from the disk first.
        padding_bytes = 0 if self.held_ranges else min(-stop % mmap.PAGESIZE, self.size_bytes - stop)
        while written_bytes < len(data):
            buffers = (data[written_bytes:], _ZERO_PAGE[:padding_bytes])
            written_bytes += os.pwritev(descriptor, buffers, offset + written_bytes)
        if offset > self.received_bytes:
            self._hold_range(offset, stop)
            return
        self._extend_prefix(data)
        while self.held_ranges and self.held_ranges[0][0] <= self.received_bytes:
            while (size_bytes := min(self.held_ranges[0][1] - self.received_bytes, _READ_BACK_BYTES)) > 0:
                self._extend_prefix(memoryview(os.pread(descriptor, size_bytes, self.received_bytes)))
            self.held_ranges = self.held_ranges[1:]

    def _hold_range(self, start: int, stop: int) -> None:
        ranges = []
        for held in self.held_ranges:
            if held[0] <= stop and start <= held[1]:
                start, stop = min(start, held[0]), max(stop, held[1])
            else:
                ranges.append(held)
        if len(ranges) >= MAX_HELD_RANGES:
            raise InvalidInputError(f"the upload already has {MAX_HELD_RANGES} disjoint ranges")
        self.held_ranges = tuple(sorted([*ranges, (start, stop)]))

    def _extend_prefix(self, data: memoryview) -> None:
        self._validator.feed(data)
        self._hash.update(data)
        if self.sampler is not None:
            self.sampler.feed(data)
        self.validated_sum_count = self._validator.validated_sum_count
        if self.received_bytes + len(data) == self.size_bytes:
            if (digest := self._hash.hexdigest()) != self.digest:
                raise InvalidUpdateError("digest", f"the payload has digest {digest}, not {self.digest}")
            self.contribution = self._validator.create_contribution(self.client_id, self.digest)
        # Assigned last, so that a reader that sees a whole payload also sees `contribution`.
        self.received_bytes += len(data)
