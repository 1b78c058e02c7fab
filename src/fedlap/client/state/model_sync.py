"""The download path: catch-up, resync, install and the collection of superseded blobs."""

import logging
from collections import Counter
from collections.abc import Collection, Set
from dataclasses import dataclass, field

from fedlap.client.events import Observer, ResyncFinished, ResyncReason, ResyncStarted, VersionInstalled
from fedlap.client.interfaces import Download, StoredJob
from fedlap.client.state.catch_up import (
    BlockPlan,
    has_version,
    list_baseline_blocks,
    list_bases,
    list_required_blobs,
    plan_catch_up,
    plan_reference,
)
from fedlap.client.state.inactive_jobs import InactiveJobs
from fedlap.client.state.operations import (
    DeleteBlobs,
    DeleteCorruptBlobs,
    Ended,
    FetchBlob,
    Operation,
    SaveJob,
    Sleep,
    Snapshot,
)
from fedlap.client.state.servers import ServerDirectory
from fedlap.protocol.errors import FedlapError, IntegrityError
from fedlap.runtime.retry import Backoff

logger = logging.getLogger(__name__)

_MAX_TIMEOUT_FACTOR = 8
# After this many wrong checksums of its trained values on a stored base, a block is downloaded in full.
_MAX_MISMATCH_COUNT = 2


@dataclass(slots=True)
class _Resync:
    is_verification_pending: bool = False
    """Every blob in the store is yet to be hashed."""
    replaced_blocks: set[int] = field(default_factory=set)


@dataclass(frozen=True, slots=True)
class SyncTarget:
    version: int
    """It may be one below the installed version."""
    deferred_block: int | None = None
    """Not downloaded, because the next version replaces it before the client can train."""
    usual_rate: float | None = None
    reference_versions: tuple[int, ...] = ()
    """They are kept, and downloaded in this order while nothing else needs the link."""
    cache_rate: float | None = None
    """It replaces usual_rate for a download from a cache."""


class ModelSync:
    """Runs one operation at a time, so that catch-up never competes with the base of the next round."""

    def __init__(
        self,
        stored_job: StoredJob,
        stale_blocks: Collection[int],
        inactive_jobs: InactiveJobs,
        report_event: Observer,
    ) -> None:
        self._inactive_jobs = inactive_jobs
        self.operation: Operation | None = None
        self.installed_version = stored_job.installed_version
        """It exceeds the chain's latest version until lost manifests are fetched again."""
        self.stale_blocks = frozenset(stale_blocks)
        """Blocks whose trained values must all be downloaded again."""
        self._mismatch_counts = Counter[int]()
        """By block, the failed downloads of its trained values since its last successful download."""
        self._verification: DeleteCorruptBlobs | None = None
        """The last one of the whole store."""
        self._chain = stored_job.chain
        self._reference_operation: Operation | None = None
        """The last download of a reference, or wait for its retry. Any other work cancels it."""
        self._keeps_references = True
        self._report_event = report_event
        self._resync = _Resync() if stale_blocks else None
        self._fetched_version = -1
        self._has_garbage = True
        """Initially the previous job's blobs, beside which the first download may not fit."""
        self._backoff = Backoff()
        self._failure_count = 0
        self._retry_delay_seconds = 0.0

    @property
    def is_resyncing(self) -> bool:
        return self._resync is not None

    @property
    def is_idle(self) -> bool:
        return self.operation in (None, self._reference_operation)

    def is_usable(self, version: int, stored: Set[str]) -> bool:
        """Return whether the trainer may read `version` from the store. During a resync it may not."""
        return (
            self._resync is None
            and 0 <= version <= self.installed_version
            and has_version(self._chain, version, stored)
        )

    def list_plans(self, target: SyncTarget, stored: Set[str]) -> list[BlockPlan]:
        mismatched = {block for block, count in self._mismatch_counts.items() if count >= _MAX_MISMATCH_COUNT}
        plans = plan_catch_up(self._chain, target.version, stored, self.stale_blocks, mismatched)
        return [plan for plan in plans if plan.download.block != target.deferred_block]

    def count_missing_bytes(self, target: SyncTarget, snapshot: Snapshot) -> int:
        """Return an estimate that falls with every received byte, and is 0 only if no download remains."""
        plans, progress = self.list_plans(target, snapshot.blob_digests), snapshot.download_progress
        missing_bytes = sum(plan.size_bytes for plan in plans)
        if progress is None or not self._is_useful(progress.download, target, snapshot.blob_digests):
            return missing_bytes
        download = progress.download
        for plan in plans:
            if plan.download == download or plan.download.block == download.block >= 0:
                # The body may be longer than the plan's estimate.
                total_bytes = max(progress.total_bytes, progress.size_bytes, plan.size_bytes, 1)
                return max(missing_bytes - progress.size_bytes * plan.size_bytes // total_bytes, 1)
        return missing_bytes

    def record_interruption(self, snapshot: Snapshot, servers: ServerDirectory) -> None:
        """A task that is shorter than the stall timeout ends before a silent cache has failed."""
        fetch, progress = self.operation, snapshot.download_progress
        is_unanswered = progress is not None and not progress.total_bytes
        if isinstance(fetch, FetchBlob) and fetch.is_from_cache and is_unanswered:
            servers.bypass_caches(fetch.download.digest)

    def evict_blobs(self, stored: Set[str]) -> Set[str]:
        """Return what a full disk should lose: stale blocks, other jobs' models, and the references."""
        chain, self._keeps_references = self._chain, False
        stale = stored & {item.blocks[block] for block in self.stale_blocks for item in chain.manifests}
        version = min(self.installed_version, chain.latest_version)
        installed = chain.manifests[version].blocks if version >= 0 else ()
        stale -= {digest for blocks in list_bases(chain) for digest in blocks if digest not in installed}
        revisions = stored & {digest for item in chain.manifests for digest in item.blocks}
        revisions |= stored & {digest for job in self._inactive_jobs.jobs for digest in job.blob_digests}
        self._inactive_jobs.drop_models()
        revisions -= self._inactive_jobs.list_blob_digests()
        return stale | (revisions - list_required_blobs(chain, version, stored))

    def list_retained_blobs(self, stored: Set[str]) -> frozenset[str]:
        """Return the blobs to keep while the client serves another job: one version, and its bases."""
        chain, version = self._chain, min(self.installed_version, self._chain.latest_version)
        digests = list_required_blobs(chain, version, stored)
        if version > 1:
            digests -= set(chain.manifests[version - 1].blocks).difference(*list_bases(chain))
            digests.update(chain.manifests[version].blocks)
        return frozenset(digests & stored | self.list_base_blobs() - stored)

    def list_base_blobs(self) -> frozenset[str]:
        """Return the assets and the blocks of version 0. The store keeps unfinished downloads of these."""
        digests = frozenset(asset.digest for asset in self._chain.descriptor.layout.client_assets)
        return digests.union(*(manifest.blocks for manifest in self._chain.manifests[:1]))

    def start_resync(self, reason: ResyncReason, blocks: Collection[int] = ()) -> None:
        """Download `blocks` in full. For any reason but "stale", verify the store first."""
        self._resync = self._resync or _Resync()
        self.stale_blocks = self.stale_blocks.union(blocks)
        if reason != "stale":
            self._resync.is_verification_pending = True
            if isinstance(self.operation, DeleteCorruptBlobs):
                self.operation = None
        self._report_event(ResyncStarted(reason, tuple(blocks)))

    def advance(
        self,
        target: SyncTarget,
        snapshot: Snapshot,
        servers: ServerDirectory,
        pinned_digests: Collection[str],
        contributed_rounds: int,
    ) -> None:
        """`pinned_digests` are blobs that the learner is reading."""
        stored, fetch = snapshot.blob_digests, self.operation
        if fetch is not None and fetch is self._reference_operation:
            if not self._has_time_for_references(target, stored):
                self.operation = None
        elif isinstance(fetch, FetchBlob) and not (
            fetch.download.digest in stored or self._is_useful(fetch.download, target, stored)
        ):
            self.operation = None
        if isinstance(fetch, FetchBlob) and not servers.has_url(fetch.url):
            self.operation = None
        if self.operation is None:
            self.operation = self._choose_store_operation(target, stored, pinned_digests, contributed_rounds)
        if self.operation is None:
            self.operation = self._choose_download(target, snapshot, servers)
        if self.operation is None and self._has_time_for_references(target, stored):
            plans = (plan_reference(self._chain, version, stored) for version in target.reference_versions)
            if plan := next(filter(None, plans), None):
                self.operation = self._reference_operation = self._create_fetch(
                    plan, target, snapshot, servers
                )

    def handle(self, ended: Ended, snapshot: Snapshot, servers: ServerDirectory) -> Set[int]:
        """Return the blocks that were found corrupt outside a resync."""
        operation, self.operation = ended.operation, None
        if isinstance(operation, FetchBlob) and isinstance(ended.error, FedlapError):
            self._record_failure(operation, ended.error, snapshot, servers)
            return set()
        result = ended.get_result()
        match operation:
            case FetchBlob(download=download):
                self._failure_count, self._has_garbage = 0, True
                self._backoff.reset()
                servers.permit_caches(download.digest)
                del self._mismatch_counts[download.block]
                if self._resync and self._is_block_replaced(download):
                    self.stale_blocks -= {download.block}
                    self._resync.replaced_blocks.add(download.block)
            case SaveJob(job=StoredJob(chain=chain, installed_version=version)):
                self.installed_version, self._has_garbage = version, True
                blocks = chain.manifests[version].blocks
                self._report_event(VersionInstalled(version, chain.digests[version], blocks))
            case DeleteCorruptBlobs():
                models = (*list_bases(self._chain), *(item.blocks for item in self._chain.manifests))
                revisions = (pair for digests in models for pair in enumerate(digests))
                corrupt_blocks = {block for block, digest in revisions if digest in result}
                if self._resync is None:
                    return corrupt_blocks
                if operation is self._verification:
                    self._resync.is_verification_pending = False
                elif result:
                    # The store deletes a corrupt base only together with all trained values on it.
                    self._resync.is_verification_pending = True
                self.stale_blocks |= corrupt_blocks
        return set()

    def _is_block_replaced(self, download: Download) -> bool:
        """A base replaces a stale block only if no round has changed that block."""
        if download.block not in self.stale_blocks or not download.has_all_trained_values:
            return False
        return download.version > 0 or download.digest in self._chain.manifests[self._fetched_version].blocks

    def _choose_store_operation(
        self, target: SyncTarget, stored: Set[str], pinned_digests: Collection[str], contributed_rounds: int
    ) -> Operation | None:
        if self._resync and self._resync.is_verification_pending:
            self._verification = DeleteCorruptBlobs(tuple(sorted(stored)))
            return self._verification
        # A client that is slower than the rounds would never install the moving target.
        for version in () if self.stale_blocks else (0, self._fetched_version, target.version):
            if version > self.installed_version and has_version(self._chain, version, stored):
                return SaveJob(StoredJob(self._chain, version, contributed_rounds))
        if self._has_garbage:
            # Version 0 is also that of the next job on the same model.
            versions = (0, *target.reference_versions) if self._keeps_references else ()
            garbage = set(stored) - list_required_blobs(self._chain, self.installed_version, stored, versions)
            garbage -= self._inactive_jobs.list_blob_digests()
            self._has_garbage = not garbage.isdisjoint(pinned_digests)
            if garbage := garbage.difference(pinned_digests):
                return DeleteBlobs(garbage)
        return None

    def _choose_download(
        self, target: SyncTarget, snapshot: Snapshot, servers: ServerDirectory
    ) -> Operation | None:
        download, stored = snapshot.unfinished_download, snapshot.blob_digests
        plans = self.list_plans(target, stored)
        if download is not None and self._is_useful(download, target, stored):
            plans = [plan for plan in plans if plan.download == download] or [BlockPlan(download, 0)]
        if plans:
            self._fetched_version = target.version
            return self._create_fetch(plans[0], target, snapshot, servers)
        if self._resync is not None:
            self._report_event(ResyncFinished(target.version, tuple(sorted(self._resync.replaced_blocks))))
            self._resync = None
        return None

    def _has_time_for_references(self, target: SyncTarget, stored: Set[str]) -> bool:
        is_needed = self._keeps_references and bool(target.reference_versions)
        return is_needed and self.is_usable(target.version, stored)

    def _create_fetch(
        self, plan: BlockPlan, target: SyncTarget, snapshot: Snapshot, servers: ServerDirectory
    ) -> Operation | None:
        if self._retry_delay_seconds:
            delay_seconds, self._retry_delay_seconds = self._retry_delay_seconds, 0.0
            return Sleep(delay_seconds)
        url = servers.choose_download_url(snapshot.now, self._failure_count, plan.download.digest)
        if url is None:
            return None
        # A server may need longer than the stall timeout to build a jump patch.
        timeout_factor = min(1 + self._failure_count, _MAX_TIMEOUT_FACTOR)
        timeout_seconds = timeout_factor * servers.stall_timeout_seconds
        usual_rate = None if self._failure_count else target.usual_rate
        usual_rate = target.cache_rate if servers.is_cache(url) else usual_rate
        return FetchBlob(
            plan.download,
            url,
            timeout_seconds,
            plan.size_bytes,
            usual_rate if servers.has_alternative(url, snapshot.now) else None,
            servers.is_cache(url),
            servers.get_cdn_query(url),
        )

    def _is_useful(self, download: Download, target: SyncTarget, stored: Set[str]) -> bool:
        """Return whether `download` still brings the store closer to `target`."""
        manifests, assets = self._chain.manifests, self._chain.descriptor.layout.client_assets
        if download.kind == "blob":
            return download.digest not in stored and any(item.digest == download.digest for item in assets)
        if download.digest in list_baseline_blocks(self._chain).values():
            return download.digest not in stored and download.source_digest in (None, *stored)
        if download.version > target.version or download.digest not in manifests[download.version].blocks:
            return False
        digests = {item.blocks[download.block] for item in manifests[download.version : target.version + 1]}
        if download.block in self.stale_blocks:
            if not download.has_all_trained_values:
                return False
            digests.discard(download.digest)
        return (download.source_digest is None or download.source_digest in stored) and stored.isdisjoint(
            digests
        )

    def _record_failure(
        self, fetch: FetchBlob, error: FedlapError, snapshot: Snapshot, servers: ServerDirectory
    ) -> None:
        self._failure_count += 1
        servers.record_failure(fetch.url, snapshot.now, error, self._failure_count)
        if isinstance(error, IntegrityError):
            logger.warning("the download %s%s is discarded: %s", fetch.url, fetch.download.path, error)
        if isinstance(error, IntegrityError) or self._failure_count >= len(servers.list_cache_urls()):
            servers.bypass_caches(fetch.download.digest)
        if self._failure_count > 1 or servers.choose_download_url(snapshot.now) == fetch.url:
            retry_after_seconds = getattr(error, "retry_after_seconds", None)
            self._retry_delay_seconds = self._backoff.compute_delay(retry_after_seconds)
        if isinstance(error, IntegrityError) and (source := fetch.download.source_digest):
            self.operation = DeleteCorruptBlobs((source,))
            if fetch.download.kind == "stripes":
                self._mismatch_counts[block := fetch.download.block] += 1
                if self._mismatch_counts[block] == _MAX_MISMATCH_COUNT:
                    logger.warning(
                        "block %d does not fit its base, and is downloaded in full: %s", block, error
                    )
