"""Cached blobs, and the files derived from them: raw revisions, jump patches and full patches."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import AbstractAsyncContextManager
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregator.cache import CacheEntry, FileCache
from fedlap.aggregator.catalog import JobCatalog, Revision
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.codec.patch import encode_patch_header, encode_patch_range, iterate_patch
from fedlap.protocol.errors import IntegrityError, InvalidInputError, UnavailableError
from fedlap.protocol.layout import BlockDtype

Entry = AbstractAsyncContextManager[CacheEntry]

_ENCODE_RANGE_PARAMETERS = 2**20
_MAX_PENDING_BUILDS = 64


class _BuildQueue:
    """Runs one build at a time, which bounds the memory, cores and pinned cache files of builds."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._pending_count = 0

    @contextlib.asynccontextmanager
    async def start_build(self) -> AsyncIterator[contextlib.AsyncExitStack]:
        if self._pending_count >= _MAX_PENDING_BUILDS:
            raise UnavailableError(f"{_MAX_PENDING_BUILDS} revisions are waiting to be built", 1.0)
        self._pending_count += 1
        try:
            async with self._lock, contextlib.AsyncExitStack() as stack:
                yield stack
        finally:
            self._pending_count -= 1


class RevisionBuilder:
    def __init__(self, cache: FileCache, coordinators: CoordinatorClient) -> None:
        self._cache = cache
        self._coordinators = coordinators
        self._raw_builds = _BuildQueue()
        self._patch_builds = _BuildQueue()

    def open_blob(self, digest: str) -> Entry:
        return self._cache.open_entry(digest, functools.partial(self._download_blob, digest))

    def open_raw(self, catalog: JobCatalog, revision: Revision) -> Entry:
        if revision.version == 0:
            return self.open_blob(revision.digest)
        return self._cache.open_entry(revision.digest, functools.partial(self._build_raw, catalog, revision))

    def open_patch(self, catalog: JobCatalog, source: Revision | None, target: Revision) -> Entry:
        """Open the patch from `source` to `target`. Without `source` it holds the whole block."""
        parent = catalog.get_parent(target)
        if parent is not None and parent[0] == source:
            return self.open_blob(parent[1])
        key = f"{target.digest}-{source.digest if source else 'full'}"
        return self._cache.open_entry(key, functools.partial(self._build_patch, catalog, source, target))

    async def _download_blob(self, digest: str) -> str:
        await self._coordinators.download_blob(digest, self._cache.store)
        return digest

    async def _build_raw(self, catalog: JobCatalog, revision: Revision) -> str:
        """Apply the patches that follow the nearest cached ancestor."""
        async with self._raw_builds.start_build() as stack:
            patch_digests: list[str] = []
            ancestor = revision
            while parent := catalog.get_parent(ancestor):
                ancestor = parent[0]
                patch_digests.insert(0, parent[1])
                if self._cache.has_entry(ancestor.digest):
                    break
            # The ancestor is cached or is a blob of version 0, so opening it starts no other build.
            digests = [ancestor.digest, *patch_digests]
            paths = [(await stack.enter_async_context(self.open_blob(digest))).path for digest in digests]
            chunks = _apply_patches(paths[0], paths[1:], catalog.job.layout.dtype)
            try:
                return await asyncio.to_thread(self._cache.store.write_chunks, chunks, revision.digest)
            except (IntegrityError, InvalidInputError) as error:
                for digest in digests:
                    self._cache.delete_entry(digest)
                raise UnavailableError(f"a cached input of {revision.digest} was corrupt") from error

    async def _build_patch(self, catalog: JobCatalog, source: Revision | None, target: Revision) -> str:
        async with self._patch_builds.start_build() as stack:
            entries = [self.open_raw(catalog, revision) for revision in (source, target) if revision]
            paths = [(await stack.enter_async_context(entry)).path for entry in entries]
            chunks = _encode_patch(paths[0] if source else None, paths[-1], catalog.job.layout.dtype)
            return await asyncio.to_thread(self._cache.store.write_chunks, chunks)


def _apply_patches(raw_path: Path, patch_paths: Iterable[Path], dtype: BlockDtype) -> Iterator[memoryview]:
    bits = np.fromfile(raw_path, np.uint16)
    for path in patch_paths:
        offset = 0
        with path.open("rb") as file:
            # A chunk depends only on the same range of the old revision, so it can replace that range.
            for chunk in iterate_patch(bits, file, len(bits), dtype):
                bits[offset : offset + len(chunk)] = chunk
                offset += len(chunk)
    yield bits.data.cast("B")


def _encode_patch(source_path: Path | None, target_path: Path, dtype: BlockDtype) -> Iterator[bytes]:
    def read_range(path: Path, start: int) -> NDArray[np.uint16]:
        return np.fromfile(path, np.uint16, count=_ENCODE_RANGE_PARAMETERS, offset=2 * start)

    parameter_count = target_path.stat().st_size // 2
    yield encode_patch_header(parameter_count, dtype, source_path is not None)
    for start in range(0, parameter_count, _ENCODE_RANGE_PARAMETERS):
        old_bits = None if source_path is None else read_range(source_path, start)
        yield encode_patch_range(old_bits, read_range(target_path, start), dtype)
