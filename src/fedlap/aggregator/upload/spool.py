"""Uploads in unlinked files. Nothing of an update survives its round or the process."""

import collections
import contextlib
import errno
import os
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from fedlap.aggregation.masking.masked import PayloadValidator
from fedlap.aggregation.masking.masked_format import HEADER_SIZE_BYTES, InvalidUpdateError
from fedlap.aggregation.masking.norm_check import UpdateSketcher
from fedlap.aggregation.masking.update_hash import UpdateHasher
from fedlap.aggregator.upload.checksums import (
    RunChecksums,
    SpoolCorruptionError,
    read_verified_leaves,
    select_covering_leaves,
)
from fedlap.protocol.errors import InvalidInputError, UnavailableError
from fedlap.protocol.key_holder_messages import NormQuery, UploadHint
from fedlap.protocol.manifest import Contribution

RETRY_AFTER_SECONDS = 1.0
MAX_HELD_RANGES = 64
_READ_BACK_BYTES = 2**19
# A run's hasher has 2 kB, and clients send ranges of four times this size.
_MIN_MEAN_RUN_BYTES = 2**17
# This many damaged uploads within this time are reported as a failed disk.
_REPORTED_DAMAGE_COUNT = 3
_DAMAGE_WINDOW_SECONDS = 600.0


class Spool:
    """The files of all jobs' uploads, and the limit of their bytes.

    The methods that handle files block and are thread-safe.
    """

    def __init__(self, directory: Path, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self.reserved_bytes = 0
        """The sum over all quotas."""
        self.allocated_bytes = 0
        """The size of the files that exist."""
        self.corrupt_count = 0
        """Uploads that were dropped because their file was damaged."""
        self.write_failure: tuple[str, float] | None = None
        """The latest error and its time, unless an upload has been completed since."""
        self._damage_times: collections.deque[float] = collections.deque(maxlen=_REPORTED_DAMAGE_COUNT)
        self._directory = directory
        self._lock = threading.Lock()

    def record_damage(self) -> None:
        self.corrupt_count += 1
        self._damage_times.append(time.monotonic())

    def find_damage_problem(self) -> str | None:
        start_time = time.monotonic() - _DAMAGE_WINDOW_SECONDS
        if sum(damaged_at > start_time for damaged_at in self._damage_times) < _REPORTED_DAMAGE_COUNT:
            return None
        return (
            f"its disk has damaged {self.corrupt_count} uploads, "
            f"at least {_REPORTED_DAMAGE_COUNT} of them in the last {_DAMAGE_WINDOW_SECONDS:.0f} s"
        )

    def has_capacity(self, size_bytes: int) -> bool:
        return self.reserved_bytes + size_bytes <= self.limit_bytes

    def create_file(self, size_bytes: int) -> BinaryIO:
        with contextlib.ExitStack() as stack:
            file = stack.enter_context(tempfile.TemporaryFile(buffering=0, dir=self._directory))
            # A full disk refuses the upload now, instead of failing all uploads near their ends.
            os.posix_fallocate(file.fileno(), 0, size_bytes)
            stack.pop_all()
        with self._lock:
            self.allocated_bytes += size_bytes
        return file

    def delete_file(self, file: BinaryIO, size_bytes: int) -> None:
        # The descriptor is closed even if this reports a failed writeback.
        with contextlib.suppress(OSError):
            file.close()
        with self._lock:
            self.allocated_bytes -= size_bytes


class UploadClosedError(Exception):
    """The upload was discarded, or its round closed."""


class MergedUploadError(SpoolCorruptionError):
    """The file of a merged upload was needed. The upload is dropped like a damaged one."""


class SpooledUpload:
    """One payload. Its contiguous prefix is hashed and validated as it grows, and never changes.

    A slice returns verified bytes of the prefix. Slicing, `write` and `close` block and are thread-safe.
    Attributes may be read from any thread.
    """

    def __init__(
        self,
        spool: Spool,
        client_id: str,
        digest: str,
        size_bytes: int,
        validator: PayloadValidator,
        sketcher: UpdateSketcher | None = None,
        fold_bytes: Callable[["SpooledUpload", memoryview], None] | None = None,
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
        self.is_merged = False
        """Only the round's sums hold it: it has no file and no reservation, so it cannot be subtracted."""
        self.hint: UploadHint | None = None
        """Set once the header and the envelope have arrived."""
        self.query: NormQuery | None = None
        """Set before `contribution`, once the digest and the commitment are verified."""
        self.header = b""
        self._fold_bytes = fold_bytes
        self._sketcher = sketcher
        self._spool = spool
        self._validator = validator
        self._hasher = UpdateHasher(size_bytes)
        self._held_checksums = RunChecksums(MAX_HELD_RANGES + size_bytes // _MIN_MEAN_RUN_BYTES)
        """Of the writes beyond the prefix. They tell a damaged file from an invalid payload."""
        self._file: BinaryIO | None = None
        self._lock = threading.Lock()

    def __len__(self) -> int:
        return self.size_bytes

    @property
    def reserved_bytes(self) -> int:
        return 0 if self.is_merged else self.size_bytes

    def __getitem__(self, extent: slice) -> bytes | memoryview:
        """Raise SpoolCorruptionError, which also becomes `error`, or UnavailableError after `close`."""
        start, stop, _ = extent.indices(self.size_bytes)
        with self._lock:
            if self.is_merged:
                self.error = MergedUploadError(errno.ENOENT, "the sums that held it had to be built again")
                raise MergedUploadError(*self.error.args)
            if self._file is None:
                raise UnavailableError("an update was deleted while it was being read")
            if stop <= len(self.header):
                return self.header[start:stop]
            leaves = select_covering_leaves(self._hasher.leaves, start, stop)
            descriptor = os.dup(self._file.fileno())
        try:
            data = read_verified_leaves(descriptor, leaves)
        except SpoolCorruptionError as error:
            # The traceback of the raised error would keep the bytes alive.
            self.error = self.error or SpoolCorruptionError(*error.args)
            raise
        finally:
            os.close(descriptor)
        return data[start - leaves[0].start : stop - leaves[0].start]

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
                self.error = (self._find_damaged_write() or error).with_traceback(None)
        if self.error is not None:
            raise UploadClosedError

    def close(self) -> None:
        """Delete the file. That discards the upload, unless it is merged."""
        with self._lock:
            if not self.is_merged:
                self.is_discarded = True
            file, self._file = self._file, None
        if file is not None:
            self._spool.delete_file(file, self.size_bytes)

    def _store_bytes(self, offset: int, data: memoryview) -> None:
        if self._file is None:
            self._file = self._spool.create_file(self.size_bytes)
        # Held bytes never change, so that their checksums stay valid.
        start, stop = offset, offset + len(data)
        for held_start, held_stop in (*self.held_ranges, (stop, stop)):
            if start < (gap_stop := min(held_start, stop)):
                self._store_new_bytes(self._file.fileno(), start, data[start - offset : gap_stop - offset])
            start = max(start, held_stop)

    def _store_new_bytes(self, descriptor: int, offset: int, data: memoryview) -> None:
        written_bytes = 0
        while written_bytes < len(data):
            written_bytes += os.pwrite(descriptor, data[written_bytes:], offset + written_bytes)
        if offset > self.received_bytes:
            held_ranges = self._merge_range(offset, offset + len(data))
            self._held_checksums.record_write(offset, data)
            self.held_ranges = held_ranges
            return
        self._extend_prefix(data)
        while self.held_ranges and self.held_ranges[0][0] <= self.received_bytes:
            while (size_bytes := min(self.held_ranges[0][1] - self.received_bytes, _READ_BACK_BYTES)) > 0:
                if not (held_bytes := os.pread(descriptor, size_bytes, self.received_bytes)):
                    raise SpoolCorruptionError(errno.EIO, f"a spool file ends at byte {self.received_bytes}")
                self._extend_prefix(memoryview(held_bytes))
            self.held_ranges = self.held_ranges[1:]

    def _find_damaged_write(self) -> SpoolCorruptionError | None:
        """Held ranges are validated from the file, so the client may not be at fault for an error."""
        try:
            if self._file is not None:
                self._held_checksums.verify_file(self._file.fileno())
        except SpoolCorruptionError as error:
            return error
        return None

    def _merge_range(self, start: int, stop: int) -> tuple[tuple[int, int], ...]:
        """Return `held_ranges` with [start, stop)."""
        ranges = []
        for held in self.held_ranges:
            if held[0] <= stop and start <= held[1]:
                start, stop = min(start, held[0]), max(stop, held[1])
            else:
                ranges.append(held)
        if len(ranges) >= MAX_HELD_RANGES:
            raise InvalidInputError(f"the upload already has {MAX_HELD_RANGES} disjoint ranges")
        return tuple(sorted([*ranges, (start, stop)]))

    def _extend_prefix(self, data: memoryview) -> None:
        self.header += data[: HEADER_SIZE_BYTES - len(self.header)]
        self._validator.feed(data)
        self._hasher.feed(data)
        if self._sketcher is not None:
            self._sketcher.feed(data)
            self.hint = self._sketcher.hint
        if self._fold_bytes is not None:
            self._fold_bytes(self, data)
        self.validated_sum_count = self._validator.validated_sum_count
        if self.received_bytes + len(data) == self.size_bytes:
            if (update_hash := self._hasher.finish()).digest != self.digest:
                raise InvalidUpdateError(
                    "digest", f"the payload has digest {update_hash.digest}, not {self.digest}"
                )
            contribution = self._validator.create_contribution(self.client_id, update_hash)
            if self._sketcher is not None:
                self.query, self._sketcher = self._sketcher.create_query(self.digest), None
            self.contribution = contribution
            self._held_checksums.clear_runs()
        # Assigned last, so that a reader that sees a whole payload also sees `contribution`.
        self.received_bytes += len(data)
