"""Verified bytes that the synthetic phones of a host share, as memory-mapped files."""

import asyncio
import fcntl
import functools
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar
from weakref import WeakValueDictionary

import numpy as np

from fedlap.client.interfaces import Download
from fedlap.codec.kernels import Bytes
from fedlap.codec.patch import apply_patch
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError, InvalidInputError
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.simulation.audit.sampling import MAX_SMALL_BLOCK_PARAMETERS, get_upload_order
from fedlap.simulation.history import Record, RevisionSampled

_MAPPED_FILE_COUNT = 256
# Fewer take a few milliseconds, less than a thread would wait for the interpreter lock.
_MIN_THREAD_VALUE_COUNT = 2**17

ResultT = TypeVar("ResultT")


def start_computation(value_count: int, compute: Callable[[], ResultT]) -> asyncio.Future[ResultT]:
    """Call `compute`, which encodes or decodes `value_count` values, at once or in the worker's threads."""
    loop = asyncio.get_running_loop()
    if value_count >= _MIN_THREAD_VALUE_COUNT:
        return loop.run_in_executor(None, compute)
    future = loop.create_future()
    try:
        future.set_result(compute())
    except Exception as error:
        future.set_exception(error)
    return future


class DownloadBody:
    """The bytes of a download. Phones that share it each compare what they receive with it."""

    def __init__(self) -> None:
        self.data = bytearray()
        self.verification: asyncio.Future[None] | None = None

    def merge_bytes(self, offset: int, data: bytes) -> bool:
        """Append the part of `data` that is new. Return False if the rest differs from the body."""
        known_size = min(len(self.data) - offset, len(data))
        if not self.data.startswith(memoryview(data)[:known_size], offset):
            return False
        if known_size < len(data):
            if self.verification is not None:
                return False
            self.data += memoryview(data)[known_size:]
        return True


class SharedBlobs:
    """One worker's view of version 0 and of the revisions that any worker of the host has verified."""

    def __init__(
        self, initial_directory: Path, directory: Path, write_record: Callable[[Record], None]
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.initial_digests = frozenset(os.listdir(initial_directory))
        self._initial_directory = initial_directory
        self._directory = directory
        self._write_record = write_record
        self._shared_bodies: WeakValueDictionary[Download, DownloadBody] = WeakValueDictionary()
        self._decoded_bodies: set[tuple[Download, str]] = set()
        self.map_blob = functools.lru_cache(_MAPPED_FILE_COUNT)(self._map_blob)

    def open_body(self, download: Download) -> DownloadBody:
        if download.parameter_count <= MAX_SMALL_BLOCK_PARAMETERS:
            return DownloadBody()
        return self._shared_bodies.setdefault(download, DownloadBody())

    def discard_body(self, download: Download) -> None:
        """Stop sharing the body of `download`, which may be the faulty copy."""
        self._shared_bodies.pop(download, None)

    async def verify_body(self, download: Download, body: DownloadBody, stripe_count: int) -> None:
        """Decode the complete `body` and keep the blob. Raise IntegrityError unless its digest matches."""
        if body.verification is None:
            value_count = download.parameter_count * stripe_count // STRIPE_COUNT
            add_blob = functools.partial(self._add_blob, download, body.data, stripe_count)
            body.verification = start_computation(max(value_count, len(body.data)), add_blob)
        await asyncio.shield(body.verification)

    def _map_blob(self, digest: str) -> Bytes:
        directory = self._initial_directory if digest in self.initial_digests else self._directory
        return np.asarray(np.memmap(directory / digest, np.uint8, "r"))

    def _add_blob(self, download: Download, body: bytearray, stripe_count: int) -> None:
        is_large = download.parameter_count > MAX_SMALL_BLOCK_PARAMETERS
        identity = (download, compute_digest(body) if is_large else "")
        if identity in self._decoded_bodies:
            return
        blob = self._decode_body(download, body)
        if not is_large and self._equals_verified_blob(download.digest, blob):
            return
        if (digest := compute_digest(blob.data)) != download.digest:
            raise IntegrityError(f"{download.path} gives digest {digest}, expected {download.digest}")
        is_new = self._publish_blob(digest, blob)
        if is_large:
            self._decoded_bodies.add(identity)
            if is_new:
                order = get_upload_order(download.parameter_count, stripe_count)
                sample = blob.view(np.uint16)[order.compared_indices]
                self._write_record(RevisionSampled(time.time(), digest, compute_digest(sample.data)))

    def _equals_verified_blob(self, digest: str, blob: Bytes) -> bool:
        """Comparing with bytes of that digest gives the hash's verdict in a tenth of its time."""
        try:
            verified = self.map_blob(digest)
        except FileNotFoundError:
            return False
        return bool(np.array_equal(verified, blob))

    def _decode_body(self, download: Download, body: bytearray) -> Bytes:
        if download.kind in ("blob", "raw"):
            return np.frombuffer(body, np.uint8)
        source = self.map_blob(download.source_digest).view(np.uint16) if download.source_digest else None
        try:
            return apply_patch(source, body, download.parameter_count, download.dtype).view(np.uint8)
        except InvalidInputError as error:
            raise IntegrityError(f"{download.path} is malformed: {error}") from error

    def _publish_blob(self, digest: str, blob: Bytes) -> bool:
        """Write the blob unless the host has it. The lock keeps 24 workers from writing it at once."""
        path = self._directory / digest
        if digest in self.initial_digests or path.exists():
            return False
        partial_path = path.with_suffix(".partial")
        with path.with_suffix(".lock").open("a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if path.exists():
                return False
            partial_path.write_bytes(blob.data)
            partial_path.rename(path)
        return True
