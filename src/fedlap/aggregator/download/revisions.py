"""Cached blobs, and the files derived from them: raw revisions, jump patches and full patches."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import AbstractAsyncContextManager

from fedlap.aggregator.catalog import JobCatalog, Revision
from fedlap.aggregator.coordinators import CoordinatorClient
from fedlap.aggregator.download.cache import CacheEntry, FileCache, Producer
from fedlap.aggregator.download.revision_streams import RevisionStreams
from fedlap.codec.grid import get_block_grid
from fedlap.model.history import DeltaChain, PatchReference, find_delta_chain
from fedlap.protocol.errors import IntegrityError, InvalidInputError, UnavailableError
from fedlap.protocol.privacy import STRIPE_COUNT

Entry = AbstractAsyncContextManager[CacheEntry]

# A build pins its input files in the cache and occupies one core.
_MAX_RUNNING_BUILDS = 4
_MAX_PENDING_BUILDS = 256


class RevisionBuilder:
    """A client starts one build at a time, so its requests delay other clients' by one build at most."""

    def __init__(self, cache: FileCache, coordinators: CoordinatorClient) -> None:
        self._cache = cache
        self._coordinators = coordinators
        self._build_slots = asyncio.Semaphore(_MAX_RUNNING_BUILDS)
        self._builds: dict[str, asyncio.Task[None]] = {}
        """The unfinished build of each client. It outlives the request that started it."""
        self._builds_by_key: dict[str, asyncio.Task[None]] = {}

    def close(self) -> None:
        for task in self._builds.values():
            task.cancel()

    def open_blob(self, digest: str) -> Entry:
        return self._cache.open_entry(digest, functools.partial(self._download_blob, digest))

    def open_raw(self, catalog: JobCatalog, revision: Revision, client_id: str) -> Entry:
        if revision.version == 0:
            return self.open_blob(revision.digest)
        return self._open_build(
            revision.digest, functools.partial(self._build_raw, catalog, revision), client_id
        )

    def open_patch(
        self, catalog: JobCatalog, source: Revision | None, target: Revision, client_id: str
    ) -> Entry:
        """Open the patch from `source` to `target`. Without `source` it holds the whole block."""
        if source is None:
            return self.open_stripes(catalog, target, STRIPE_COUNT, client_id)
        if stored_digest := catalog.find_stored_patch(source, target):
            return self.open_blob(stored_digest)
        key = f"{target.digest}-{source.digest}"
        return self._open_build(key, functools.partial(self._build_patch, catalog, source, target), client_id)

    def open_stripes(self, catalog: JobCatalog, target: Revision, stripe_count: int, client_id: str) -> Entry:
        """Open the patch without a source of the leading `stripe_count` stripes."""
        delta_chain = catalog.find_delta_chain(target)

        def iterate_chunks(streams: RevisionStreams) -> Iterable[bytes]:
            return streams.encode_stripes(streams.iterate_revision(target.digest, delta_chain), stripe_count)

        build = functools.partial(
            self._write_file, catalog, target, delta_chain.list_digests(), iterate_chunks
        )
        return self._open_build(f"{target.digest}-{stripe_count}", build, client_id)

    @contextlib.asynccontextmanager
    async def _open_build(self, key: str, build: Producer, client_id: str) -> AsyncIterator[CacheEntry]:
        async def build_in_slot() -> None:
            # Only a build with a slot counts as a production, because others may wait for it as their input.
            async with self._build_slots:
                if not self._cache.has_entry(key):
                    await asyncio.shield(self._cache.start_production(key, build))

        def end_build(task: asyncio.Task[None]) -> None:
            del self._builds[client_id], self._builds_by_key[key]
            if not task.cancelled():
                task.exception()  # Marks a failure as retrieved when no caller is left.

        with self._cache.retain_entry(key):
            while not await self._cache.has_intact_entry(key):
                if (task := self._builds_by_key.get(key)) is not None:
                    await asyncio.shield(task)
                elif (task := self._builds.get(client_id)) is not None:
                    await asyncio.wait([task])
                elif len(self._builds) >= _MAX_PENDING_BUILDS:
                    raise UnavailableError(f"{_MAX_PENDING_BUILDS} revisions are waiting to be built", 1.0)
                else:
                    task = asyncio.create_task(build_in_slot())
                    self._builds[client_id] = self._builds_by_key[key] = task
                    task.add_done_callback(end_build)
                    await asyncio.shield(task)
            yield self._cache.use_entry(key)

    async def _download_blob(self, digest: str) -> str:
        await self._coordinators.download_blob(digest, self._cache.store)
        return digest

    async def _build_raw(self, catalog: JobCatalog, revision: Revision) -> str:
        # A cached base is pinned before the next suspension, so it cannot be evicted first.
        delta_chain = find_delta_chain(catalog.chain, revision.block, revision.version, self._cache.has_entry)

        def iterate_chunks(streams: RevisionStreams) -> Iterable[memoryview]:
            return (bits.data.cast("B") for bits in streams.iterate_revision(revision.digest, delta_chain))

        return await self._write_file(catalog, revision, delta_chain.list_digests(), iterate_chunks)

    async def _build_patch(self, catalog: JobCatalog, source: Revision, target: Revision) -> str:
        chain = catalog.chain
        source_chain = catalog.find_delta_chain(source)
        target_chain = catalog.find_delta_chain(target)
        # A path names no job, so a patch that another job can serve too must not depend on this one.
        grid, stripe_count = None, STRIPE_COUNT
        if source.block == target.block and source.version != target.version:
            # Revisions of one block differ only in its trained values.
            grid, stripe_count = get_block_grid(catalog.job, target.block), catalog.job.stripe_count
        continues_source = False
        if source.block == target.block and source.version < target.version:
            changes = chain.list_changes(target.block, source.version, target.version)
            if continues_source := len(changes) <= len(target_chain.list_digests()):
                patches = (PatchReference(version, change.patch) for version, change in changes)
                target_chain = DeltaChain(None, tuple(patches))

        def iterate_chunks(streams: RevisionStreams) -> Iterable[bytes]:
            old, base = streams.iterate_revision(source.digest, source_chain), None
            if continues_source:
                old, base = itertools.tee(old)
            return streams.encode_patch(
                old, streams.iterate_revision(target.digest, target_chain, base), grid, stripe_count
            )

        digests = [*source_chain.list_digests(), *target_chain.list_digests()]
        return await self._write_file(catalog, target, digests, iterate_chunks)

    async def _write_file(
        self,
        catalog: JobCatalog,
        target: Revision,
        digests: Sequence[str],
        iterate_chunks: Callable[[RevisionStreams], Iterable[bytes | memoryview]],
    ) -> str:
        """Pin the blobs `digests`, and write the result of `iterate_chunks` to the cache's store."""
        layout = catalog.job.layout
        async with contextlib.AsyncExitStack() as stack:
            paths = {
                digest: (await stack.enter_async_context(self.open_blob(digest))).path for digest in digests
            }
            streams = RevisionStreams(layout.blocks[target.block], layout.dtype, paths)
            try:
                return await asyncio.to_thread(self._cache.store.write_chunks, iterate_chunks(streams))
            except (IntegrityError, InvalidInputError) as error:
                for digest in digests:
                    self._cache.delete_entry(digest)
                raise UnavailableError(f"a cached input of {target.digest} was corrupt") from error
