"""Reads the block that a round changes, range by range. Calls block."""

import contextlib
import hashlib
import io
from typing import Any, Self

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fedlap.codec.stripes import TrainedValues
from fedlap.coordinator.commit.version_builder import SourceRange
from fedlap.protocol.errors import IntegrityError
from fedlap.storage.blobs import BlobStore, convert_read_errors


class _BlobReader:
    """Hashes what it returns, so that the bytes in use are the bytes that are verified."""

    def __init__(self, file: io.BufferedReader, digest: str, dtype: DTypeLike) -> None:
        self._file = file
        self._digest = digest
        self._dtype = dtype
        self._hash = hashlib.sha256()

    def read_values(self, value_count: int, is_last: bool) -> NDArray[Any]:
        values = np.empty(value_count, self._dtype)
        with convert_read_errors(self._digest):
            size_bytes = self._file.readinto(values.data)
        self._hash.update(values.data)
        if size_bytes < values.nbytes or (is_last and self._hash.hexdigest() != self._digest):
            raise IntegrityError(f"blob {self._digest} does not match its digest")
        return values


class SourceReader:
    """Reads version 0's block and the master copy, as far as the next revision depends on each."""

    def __init__(
        self, store: BlobStore, trained: TrainedValues, initial_digest: str, master_digest: str | None
    ) -> None:
        self._store = store
        self._trained = trained
        self._initial_digest = None if master_digest and trained.is_whole_block else initial_digest
        self._master_digest = master_digest
        self.digests = list(filter(None, (self._initial_digest, master_digest)))
        """The blobs that must exist on entering the context."""

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            self._initial, self._master = (
                _BlobReader(stack.enter_context(self._open_blob(digest)), digest, dtype) if digest else None
                for digest, dtype in ((self._initial_digest, np.uint16), (self._master_digest, np.float32))
            )
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stack.close()

    def read_range(self, start: int, stop: int) -> SourceRange:
        """Return the next range, and the last one only if all matched their digests."""
        trained, is_last = self._trained, stop == self._trained.parameter_count
        trained_count = trained.count_before(stop) - trained.count_before(start)
        return SourceRange(
            start,
            stop,
            self._initial.read_values(stop - start, is_last) if self._initial else None,
            self._master.read_values(trained_count, is_last) if self._master else None,
        )

    def _open_blob(self, digest: str) -> io.BufferedReader:
        with convert_read_errors(digest):
            return self._store.get_path(digest).open("rb")
