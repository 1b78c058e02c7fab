"""The download endpoints. Devices get only what a job's catalog lists."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

from aiohttp import web

from fedlap.aggregator.catalog import JobCatalog
from fedlap.aggregator.download.cache import FileCache
from fedlap.aggregator.download.pins import PinnedFiles
from fedlap.aggregator.download.revisions import Entry, RevisionBuilder
from fedlap.aggregator.load import MAX_REQUESTS_PER_CLIENT, RequestAdmission
from fedlap.aggregator.metrics import AggregatorMetrics
from fedlap.aggregator.state import VIEW_WAIT_SECONDS, AggregatorState
from fedlap.failpoints import reach_step
from fedlap.protocol.cdn import CdnSettings, format_cdn_path
from fedlap.protocol.device_messages import BLOB_PATH, REVISION_PATH
from fedlap.protocol.errors import FedlapError, NotFoundError, UnavailableError
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.security.signed_urls import compute_key_digest, verify_signed_query
from fedlap.transport.access import IDENTITY_KEY, PACER_KEY, PUBLIC
from fedlap.transport.file_response import send_file
from fedlap.transport.server import get_identity

_STRIPE_COUNTS = {f"stripes-{count}": count for count in range(1, STRIPE_COUNT)} | {"full": STRIPE_COUNT}
# A signature names no client, so all signed requests together have the limits of this many clients.
_CDN_CLIENT_COUNT = 4
_MAX_REQUESTS_PER_CDN_CLIENT = 128


class _File(NamedTuple):
    name: str
    max_size_bytes: int
    is_current: bool
    """An open round needs it, so a full cache never refuses it."""


class DownloadService:
    def __init__(
        self,
        state: AggregatorState,
        cache: FileCache,
        builder: RevisionBuilder,
        metrics: AggregatorMetrics,
        revocations: RevocationReceiver,
    ) -> None:
        self._state = state
        self._revocations = revocations
        self._cache = cache
        self._builder = builder
        self._metrics = metrics
        self._admission = RequestAdmission(state.load)
        self._pins = PinnedFiles()
        routes = [web.get(BLOB_PATH, self._handle_blob), web.get(REVISION_PATH, self._handle_revision)]
        signed_routes = [web.get(format_cdn_path(item.path), item.handler, roles=PUBLIC) for item in routes]
        self.routes = routes + signed_routes

    async def prefetch_continuously(self) -> None:
        """Fetch what the whole cohort is about to ask for as soon as a version is announced."""
        head_digests: set[str] = set()
        async with asyncio.TaskGroup() as task_group:
            while True:
                catalogs = {item.chain.head_digest: item for item in self._state.list_viewed_catalogs()}
                for digest, catalog in catalogs.items():
                    if digest not in head_digests:
                        task_group.create_task(self._prefetch_version(catalog))
                head_digests = set(catalogs)
                await self._state.changed.wait_for_change()

    async def _prefetch_version(self, catalog: JobCatalog) -> None:
        manifest = catalog.chain.manifests[-1]
        if manifest.change is None:
            return
        if catalog.job.spec.download == "raw":
            revision = catalog.revisions[manifest.blocks[manifest.change.block]]
            entry = self._builder.open_raw(catalog, revision, client_id=f"prefetch/{catalog.job.job_id}")
        else:
            entry = self._builder.open_blob(manifest.change.patch)
        with contextlib.suppress(FedlapError):
            async with entry:
                pass

    @contextlib.asynccontextmanager
    async def _admit_request(self, request: web.Request) -> AsyncIterator[str]:
        """Yield the id whose limits apply. A request without a verified token needs a signature."""
        if IDENTITY_KEY in request:
            client_id, limit = get_identity(request).subject, MAX_REQUESTS_PER_CLIENT
        else:
            await self._revocations.confirm_cdn_key(lambda: compute_key_digest(self._get_cdn()))
            verify_signed_query(self._get_cdn(), request.query, time.time())
            client_id = f"cdn/{hash(request.path) % _CDN_CLIENT_COUNT}"
            limit = _MAX_REQUESTS_PER_CDN_CLIENT
            await request.app[PACER_KEY].wait_for_admission(client_id)
        with self._admission.admit_request(client_id, limit):
            yield client_id

    def _get_cdn(self) -> CdnSettings | None:
        return self._state.view.cdn if self._state.view else None

    async def _handle_blob(self, request: web.Request) -> web.StreamResponse:
        digest = request.match_info["digest"]
        async with self._admit_request(request) as client_id:
            if (catalog := await self._find_catalog(lambda item: digest in item.blob_sizes)) is None:
                raise NotFoundError(f"there is no downloadable blob {digest[:64]}")
            version = catalog.patch_versions.get(digest)
            if version is not None:
                await reach_step("download.requested", version, catalog.job.job_id)
            file = _File(digest, catalog.blob_sizes[digest], _is_current(catalog, version))
            entry = self._builder.open_blob(digest)
            return await self._send_entry(request, client_id, file, entry, "patch" if version else "blob")

    async def _handle_revision(self, request: web.Request) -> web.StreamResponse:
        digest, source_name = request.match_info["digest"], request.match_info["source"]
        digests = {digest} if source_name == "raw" or source_name in _STRIPE_COUNTS else {digest, source_name}
        async with self._admit_request(request) as client_id:
            # An evaluation would encode a jump between its two versions otherwise than their own job.
            catalog = await self._find_catalog(
                lambda item: (
                    digests <= item.revisions.keys() and not (len(digests) > 1 and item.job.comparison)
                )
            )
            if catalog is None:
                raise NotFoundError(f"there is no revision {request.path[:200]}")
            target, source = catalog.revisions[digest], catalog.revisions.get(source_name)
            blocks = catalog.job.layout.blocks
            is_current = source_name == "raw" and _is_current(catalog, target.version)
            file = _File(f"{digest}/{source_name}", blocks[target.block].size_bytes, is_current)
            if source_name == "raw":
                await reach_step("download.requested", target.version, catalog.job.job_id)
                entry = self._builder.open_raw(catalog, target, client_id)
                return await self._send_entry(request, client_id, file, entry, "raw")
            if source is None:
                entry = self._builder.open_stripes(catalog, target, _STRIPE_COUNTS[source_name], client_id)
                return await self._send_entry(request, client_id, file, entry, source_name.partition("-")[0])
            # Blocks with identical content share one catalog entry, so sizes are compared, not indexes.
            if blocks[source.block].parameter_count != blocks[target.block].parameter_count:
                raise NotFoundError(f"{source_name} and {digest} are revisions of different blocks")
            entry = self._builder.open_patch(catalog, source, target, client_id)
            return await self._send_entry(request, client_id, file, entry, "jump")

    async def _find_catalog(self, has_file: Callable[[JobCatalog], bool]) -> JobCatalog | None:
        def find_match() -> JobCatalog | None:
            return next(filter(has_file, self._state.list_catalogs()), None)

        await self._state.changed.wait_until(find_match, VIEW_WAIT_SECONDS)
        if catalog := find_match():
            # The lookup removes the catalog if the job has expired.
            self._state.request_lookup(catalog.job.job_id)
        elif self._state.view is None:
            raise UnavailableError("this aggregator has no view yet", 1.0)
        return catalog

    async def _send_entry(
        self, request: web.Request, client_id: str, file: _File, entry: Entry, kind: str
    ) -> web.StreamResponse:
        if not file.is_current:
            self._pins.require_space(file.name, client_id, self._cache.limit_bytes)
        self._metrics.downloads.labels(kind).inc()
        with self._pins.pin_file(file.name, client_id, file.max_size_bytes):
            async with entry as item:
                self._pins.set_size(file.name, item.size_bytes)
                return await send_file(request, item.path, item.digest, self._admission.create_grant_header())


def _is_current(catalog: JobCatalog, version: int | None) -> bool:
    return bool(version) and version in (catalog.chain.latest_version - 1, catalog.chain.latest_version)
