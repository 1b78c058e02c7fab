"""Uploads in unlinked files. Nothing of an update survives its descriptor or the process."""

import hashlib
import mmap
import os
import tempfile
import threading
from pathlib import Path
from typing import BinaryIO

from fedlap.codec.update import (
    HEADER_SIZE_BYTES,
    UPDATE_CHUNK_PARAMETERS,
    InvalidUpdateError,
    UpdateHeader,
    UpdateValidator,
    compute_chunk_size,
    parse_header,
)
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.manifest import Contribution

RETRY_AFTER_SECONDS = 1.0


class Spool:
    """The budget of spooled bytes. An upload reserves its whole size, so an admitted one can finish."""

    def __init__(self, directory: Path, limit_bytes: int) -> None:
        self.directory = directory
        self.limit_bytes = limit_bytes
        self.reserved_bytes = 0

    def has_capacity(self, size_bytes: int) -> bool:
        return self.reserved_bytes + size_bytes <= self.limit_bytes


class UploadClosedError(Exception):
    """The upload was discarded, or its round closed."""


class SpooledUpload:
    """One payload, hashed and validated as it arrives.

    `write`, `map_payload` and `close` block and are thread-safe. Attributes may be read from any thread.
    """

    def __init__(
        self, directory: Path, client_id: str, digest: str, size_bytes: int, validator: UpdateValidator
    ) -> None:
        self.client_id = client_id
        self.digest = digest
        self.size_bytes = size_bytes
        self.received_bytes = 0
        self.validated_parameter_count = 0
        """Length of the prefix whose chunks are spooled and passed validation."""
        self.contribution: Contribution | None = None
        """Set once the whole payload is valid."""
        self.error: InvalidUpdateError | OSError | None = None
        """Why the upload can never complete."""
        self.is_discarded = False
        self._directory = directory
        self._validator = validator
        self._hash = hashlib.sha256()
        self._header: UpdateHeader | None = None
        self._file: BinaryIO | None = None
        self._lock = threading.Lock()

    def write(self, offset: int, data: memoryview) -> None:
        """Store `data`, which starts at `offset` <= received_bytes. Bytes already held are skipped."""
        with self._lock:
            if self.is_discarded or self.error is not None:
                raise UploadClosedError
            data = data[self.received_bytes - offset :]
            try:
                if data:
                    self._append_bytes(data)
            except (InvalidUpdateError, OSError) as error:
                # The traceback would keep `data` alive.
                self.error = error.with_traceback(None)
        if self.error is not None:
            raise UploadClosedError

    def map_payload(self) -> mmap.mmap:
        """Map the whole payload. Only the validated prefix has defined content."""
        with self._lock:
            if self._file is None:
                raise UnavailableError("the round closed while its updates were being summed")
            return mmap.mmap(self._file.fileno(), self.size_bytes, access=mmap.ACCESS_READ)

    def close(self) -> None:
        with self._lock:
            self.is_discarded = True
            file, self._file = self._file, None
        if file is not None:
            file.close()

    def _append_bytes(self, data: memoryview) -> None:
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
            # A full disk refuses the upload now, instead of failing all uploads near their ends.
            os.posix_fallocate(self._file.fileno(), 0, self.size_bytes)
        self._validator.feed(data)
        self._hash.update(data)
        written_bytes = 0
        while written_bytes < len(data):
            written_bytes += self._file.write(data[written_bytes:])
        received_bytes = self.received_bytes + written_bytes
        if received_bytes == self.size_bytes:
            self._finish_payload()
        elif received_bytes >= HEADER_SIZE_BYTES:
            self._header = self._header or parse_header(os.pread(self._file.fileno(), HEADER_SIZE_BYTES, 0))
            chunk_bytes = compute_chunk_size(UPDATE_CHUNK_PARAMETERS, self._header.bits)
            chunk_count = (received_bytes - HEADER_SIZE_BYTES) // chunk_bytes
            self.validated_parameter_count = chunk_count * UPDATE_CHUNK_PARAMETERS
        # Assigned last, so that a reader that sees a whole payload also sees `contribution`.
        self.received_bytes = received_bytes

    def _finish_payload(self) -> None:
        if (digest := self._hash.hexdigest()) != self.digest:
            raise InvalidUpdateError("digest", f"the payload has digest {digest}, not {self.digest}")
        header = self._validator.finish()
        self.validated_parameter_count = header.parameter_count
        self.contribution = Contribution(
            client_id=self.client_id,
            digest=self.digest,
            weight=header.weight,
            step_count=header.step_count,
            bits=header.bits,
        )
