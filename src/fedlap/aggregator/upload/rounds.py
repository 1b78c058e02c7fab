"""The soft state of one open round: its uploads and their sum."""

import asyncio
import collections
import contextlib
import logging
import math
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import Executor

import numpy as np

from fedlap.aggregation.masking.masked import MaskedScheme, Sums
from fedlap.aggregation.masking.masked_format import InvalidUpdateError
from fedlap.aggregation.masking.metadata import UpdateTerms
from fedlap.aggregation.masking.norm_check import UpdateSketcher
from fedlap.aggregator.upload.accumulator import Segment, UploadSet, create_segments, plan_fold
from fedlap.aggregator.upload.arrival_fold import ArrivalFolder
from fedlap.aggregator.upload.checksums import SpoolCorruptionError
from fedlap.aggregator.upload.queue import UploadQueue
from fedlap.aggregator.upload.quota import SpoolQuota
from fedlap.aggregator.upload.spool import RETRY_AFTER_SECONDS, MergedUploadError, SpooledUpload
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.key_holder_messages import CheckResult, RoundReference
from fedlap.protocol.manifest import Contribution, ManifestChain
from fedlap.protocol.node_messages import RoundProgress
from fedlap.runtime.signals import ChangeSignal
from fedlap.transport.tls.transfers import MAX_INLINE_BYTES

# Large updates arrive over a longer time, so fewer passes leave no larger share of the work to the seal.
_FOLD_INTERVAL_SECONDS_PER_SUM = 1e-7
_FOLD_INTERVAL_RANGE_SECONDS = (0.04, 0.5)

# The leader does not end the seal of an aggregator that it has lost, so an older freeze may last for ever.
_SEAL_PROTECTION_SECONDS = 60.0

_REFUSAL_MESSAGES = {
    "envelope": "the key holders cannot open the envelope, or do not accept its credential",
    "values": "the update failed the key holders' norm check",
    "repeated": "the key holders have checked this envelope with another update, or too many of this client",
    "budget": "the client has taken part in as many rounds as its privacy budget permits",
}

logger = logging.getLogger(__name__)


class OpenRound:
    """Holds at most one upload per client. Used from the event loop only."""

    def __init__(
        self, chain: ManifestChain, number: int, quota: SpoolQuota, executor: Executor, sample_key: bytes
    ) -> None:
        self.job = chain.descriptor
        self.number = number
        self.base_digest = chain.digests[self.job.get_base_version(number)]
        self.reference = RoundReference(chain.descriptor_digest, number)
        self._scheme = MaskedScheme(self.job, chain.descriptor_digest)
        self.sum_count = self._scheme.count_sums(self.job.count_parameters(number))
        self.max_update_size_bytes, self.min_update_size_bytes = (
            self._scheme.compute_update_size(self.job.count_parameters(number), self._scheme.widths[end])
            for end in (0, -1)
        )
        self.uploads: dict[str, SpooledUpload] = {}
        self.unchecked: dict[SpooledUpload, float] = {}
        """Complete uploads that await the key holders' verdict, with the time of their completion."""
        self.is_job_refused = False
        """The key holders do not serve the job, so `unchecked` is neither delayed nor active."""
        self.contributions: dict[str, Contribution] = {}
        """Complete and valid updates by client_id, in arrival order. A removal ends the incarnation."""
        self.completion_times: dict[str, float] = {}
        """Monotonic, of `contributions`."""
        self.merged_ids: set[str] = set()
        """The clients whose update only the sums hold."""
        self.credential_tags: dict[str, str] = {}
        """By update digest."""
        self.transfers: dict[str, dict[asyncio.Transport, range]] = {}
        """The connections on which each client's body is arriving, with their byte ranges."""
        self.redirections: dict[str, str] = {}
        """The next request of these clients is refused with this reason, so they try another aggregator."""
        self.refusals: dict[str, tuple[str, InvalidUpdateError]] = {}
        """By client, the digest and the error of an update whose refusal it has not been told."""
        self.refusal_counts: collections.Counter[str] = collections.Counter()
        self.last_refusal = (0, -math.inf)
        """The size of the latest upload for which the spool had no capacity, and the time."""
        self.is_preempted = False
        """The round has lost its uploads to an older one, and gets no others until that one closes."""
        self.frozen_at = -math.inf
        self.selection_size = 0
        """The updates of all aggregators in the latest selection. It outlives the seal and its leader."""
        self.changed = ChangeSignal()
        """Notified when there may be bytes to fold, or an upload to check or to delete."""
        self._has_unfolded_bytes = False
        self._merging_ids: set[str] = set()
        self._verdicts_recorded = ChangeSignal()
        self._quota = quota
        self._executor = executor
        self._sample_key = sample_key
        self._segments = create_segments(self.sum_count, self._scheme)
        self._discarded: list[SpooledUpload] = []
        self._selection: tuple[Collection[str], UploadSet] = ((), frozenset())

    @property
    def discarded_bytes(self) -> int:
        """The reservations that are about to end."""
        return sum(upload.reserved_bytes for upload in self._discarded)

    def is_freeze_recent(self) -> bool:
        return time.monotonic() < self.frozen_at + _SEAL_PROTECTION_SECONDS

    def get_progress(self, cursor: int, waiting_count: int) -> RoundProgress:
        now = time.monotonic()
        arriving_count = len(self.transfers.keys() - self.contributions.keys())
        unchecked = {} if self.is_job_refused else self.unchecked
        return RoundProgress(
            round=self.number,
            new_client_ids=tuple(self.contributions)[cursor:],
            active_upload_count=waiting_count + arriving_count + len(unchecked),
            refusal_counts=dict(self.refusal_counts),
            sum_size_bytes=self.sum_count * self._scheme.sum_dtype.itemsize,
            selection_size=self.selection_size,
            merged_ids=frozenset(self.merged_ids | self._merging_ids),
            check_delay_seconds=now - next(iter(unchecked.values()), now),
        )

    def start_upload(
        self, client_id: str, digest: str, size_bytes: int, require_capacity: Callable[[], None]
    ) -> SpooledUpload:
        """Replace the client's incomplete upload, if any, with an empty one."""
        terms = UpdateTerms(round=self.number, base_digest=self.base_digest)
        validator = self._scheme.create_validator(terms, size_bytes)
        if client_id in self.uploads:
            self._discard_upload(self.uploads[client_id])
        if sum(upload.client_id == client_id for upload in self._discarded) > 1:
            raise UnavailableError("this client's earlier uploads are being deleted", RETRY_AFTER_SECONDS)
        require_capacity()
        self._quota.reserve_bytes(size_bytes)
        masking, fold_bytes = self.job.get_masking(), None
        # The event loop receives a smaller upload, and must not wait for a segment.
        if size_bytes > MAX_INLINE_BYTES:
            fold_bytes = ArrivalFolder(self._segments, masking.ring_bits).fold_bytes
        sketcher = UpdateSketcher(masking, self._sample_key)
        upload = SpooledUpload(
            self._quota.spool, client_id, digest, size_bytes, validator, sketcher, fold_bytes
        )
        self.uploads[client_id] = upload
        return upload

    @contextlib.contextmanager
    def track_transfer(
        self, upload: SpooledUpload, transport: asyncio.Transport, extent: range
    ) -> Iterator[None]:
        """Register the request that delivers the bytes at `extent`, and record its result."""
        transfers = self.transfers.setdefault(upload.client_id, {})
        # An earlier connection with these bytes may be dead without having been closed.
        for other_transport, other_extent in transfers.items():
            if other_extent.start < extent.stop and extent.start < other_extent.stop:
                other_transport.abort()
        transfers[transport] = extent
        self.changed.notify()
        try:
            yield
        finally:
            del transfers[transport]
            if not transfers:
                del self.transfers[upload.client_id]
            self._has_unfolded_bytes = True
            self.record_validation(upload)
            self.changed.notify()

    def record_validation(self, upload: SpooledUpload) -> None:
        """Admit `upload` or queue its norm check if it is complete, or discard it if it failed."""
        if isinstance(upload.error, SpoolCorruptionError):
            self._drop_damaged_uploads()
        if self.uploads.get(upload.client_id) is not upload or upload.client_id in self.contributions:
            return
        if upload.error is not None:
            self._discard_upload(upload)
        elif upload.contribution is not None:
            self.unchecked.setdefault(upload, time.monotonic())
            self.changed.notify()

    def record_verdicts(self, results: Iterable[tuple[SpooledUpload, CheckResult]]) -> None:
        for upload, result in results:
            if (completion_time := self.unchecked.pop(upload, None)) is None:
                continue  # It was dropped during its norm check.
            assert upload.contribution is not None
            if result.verdict == "accepted":
                self.contributions[upload.client_id] = upload.contribution
                self.completion_times[upload.client_id] = completion_time
                self.credential_tags[upload.digest] = result.credential_tag
            else:
                upload.error = InvalidUpdateError(result.verdict, _REFUSAL_MESSAGES[result.verdict])
                self.refusals[upload.client_id] = upload.digest, upload.error
                self._discard_upload(upload)
        self._verdicts_recorded.notify()

    async def wait_for_verdicts(self, uploads: Collection[SpooledUpload], timeout_seconds: float) -> None:
        await self._verdicts_recorded.wait_until(
            lambda: self.unchecked.keys().isdisjoint(uploads), timeout_seconds
        )

    async def read_sums(self, client_ids: Collection[str], start: int, stop: int) -> Sums:
        """Return the sums [start, stop) of the updates of `client_ids`."""
        if client_ids is not self._selection[0]:
            self._selection = (client_ids, frozenset(self.uploads[client_id] for client_id in client_ids))
        loop, size = asyncio.get_running_loop(), self._segments[0].stop
        reads = [
            loop.run_in_executor(
                self._executor, segment.read_sums, self._selection[1], max(start, segment.start), stop
            )
            for segment in self._segments[start // size : (stop - 1) // size + 1]
        ]
        try:
            pieces = await asyncio.gather(*reads)
        except UnavailableError:
            self._drop_damaged_uploads()
            raise
        return pieces[0] if len(pieces) == 1 else np.concatenate(pieces)

    async def fold_continuously(self, is_frozen: Callable[[], bool]) -> None:
        """Fold arriving data while it is in the page cache, and delete discarded uploads."""
        interval_seconds = float(
            np.clip(_FOLD_INTERVAL_SECONDS_PER_SUM * self.sum_count, *_FOLD_INTERVAL_RANGE_SECONDS)
        )
        while True:
            await self.changed.wait_until(
                lambda: self.transfers or self._has_unfolded_bytes or self._discarded or self._merging_ids
            )
            await asyncio.sleep(interval_seconds)
            discarded, self._has_unfolded_bytes = self._discarded.copy(), False
            # One segment at a time: concurrent passes cost more CPU time, and only the seal is urgent.
            for segment in self._segments:
                if is_frozen():
                    self._has_unfolded_bytes = True
                    # A seal would build a segment again that contains a deleted upload.
                    discarded = [] if self.is_freeze_recent() else discarded
                    break
                # Only the segment knows whether it contains a part of a discarded upload.
                if (uploads := plan_fold(segment, self.uploads.values())) is not None or discarded:
                    await self._fold_segment(segment, segment.uploads if uploads is None else uploads)
            # No later plan includes these.
            self._delete_uploads(discarded)
            del self._discarded[: len(discarded)]
            if client_ids := self._merging_ids.copy():
                await self._merge_updates(client_ids, is_frozen)
                self._merging_ids -= client_ids

    def request_merge(self, client_ids: Iterable[str]) -> None:
        """Have the files of these updates deleted once the sums hold them, to admit further updates."""
        self._merging_ids |= (self.contributions.keys() & client_ids) - self.merged_ids
        self.changed.notify()

    async def _merge_updates(self, client_ids: Iterable[str], is_frozen: Callable[[], bool]) -> None:
        uploads = frozenset(self.uploads[client_id] for client_id in client_ids)
        for segment in self._segments:
            if not uploads or (is_frozen() and self.is_freeze_recent()):
                return
            await self._fold_segment(segment, segment.uploads | uploads)
        is_folded = all(uploads <= segment.uploads for segment in self._segments)
        if is_folded and not any(upload.is_discarded for upload in uploads):
            logger.info("the spool is full, so %d updates of round %d are merged", len(uploads), self.number)
            self._quota.release_bytes(sum(upload.reserved_bytes for upload in uploads))
            for upload in uploads:
                upload.is_merged = True
                self.merged_ids.add(upload.client_id)
            self._delete_uploads(uploads)

    async def _fold_segment(self, segment: Segment, uploads: UploadSet) -> None:
        try:
            await asyncio.get_running_loop().run_in_executor(self._executor, segment.set_uploads, uploads)
        except (OSError, MemoryError):
            # The segment is now empty, and the next pass or the seal folds it again.
            logger.exception("fold failed", extra={"round": self.number})
        self._drop_damaged_uploads()

    def drop_uploads(self, uploads: Collection[SpooledUpload]) -> None:
        """Discard `uploads` even if they are complete, and have their clients send them again."""
        for upload in uploads:
            self.contributions.pop(upload.client_id, None)
            self.merged_ids.discard(upload.client_id)
            self._merging_ids.discard(upload.client_id)
            self.unchecked.pop(upload, None)
            self._discard_upload(upload)
        if any(upload.contribution is not None for upload in uploads):
            self._verdicts_recorded.notify()
            self._quota.report_lost_updates()

    def drop_duplicates(self, client_ids: Iterable[str]) -> None:
        """Free the space of the complete updates of `client_ids`, which another aggregator also holds."""
        duplicate_ids = (self.contributions.keys() & client_ids) - self.merged_ids
        self.redirections |= dict.fromkeys(duplicate_ids, "another aggregator holds this update")
        self.drop_uploads([self.uploads[client_id] for client_id in duplicate_ids])

    def close(self) -> None:
        """Refuse further bytes and delete every upload. The round's tasks must be cancelled first."""
        uploads = [*self.uploads.values(), *self._discarded]
        for upload in uploads:
            upload.is_discarded = True
        # Unmapping a large sum takes too long for the event loop.
        asyncio.get_running_loop().run_in_executor(None, self._segments.clear)
        self.uploads, self._discarded, self._segments = {}, [], []
        self._selection = ((), frozenset())
        self.unchecked.clear()
        self._verdicts_recorded.notify()
        self._delete_uploads(uploads)

    def _drop_damaged_uploads(self) -> None:
        damaged = [item for item in self.uploads.values() if isinstance(item.error, SpoolCorruptionError)]
        for upload in damaged:
            logger.error(
                "the upload of %s to round %d is dropped: %s", upload.client_id, self.number, upload.error
            )
            if isinstance(upload.error, MergedUploadError):
                self.redirections[upload.client_id] = "this aggregator's spool had no space for the upload"
            else:
                self.redirections[upload.client_id] = "this aggregator's disk damaged the upload"
                self._quota.spool.record_damage()
        self.drop_uploads(damaged)

    def _discard_upload(self, upload: SpooledUpload) -> None:
        upload.is_discarded = True
        self._discarded.append(self.uploads.pop(upload.client_id))
        self.changed.notify()

    def discard_interrupted_upload(self, queue: UploadQueue) -> None:
        """Free the reservation of the least advanced upload that has neither a connection nor a slot."""
        interrupted = [
            upload
            for client_id, upload in self.uploads.items()
            if upload.contribution is None
            and client_id not in self.transfers
            and not queue.is_admitted((self.job.job_id, self.number, client_id))
        ]
        if interrupted:
            self._discard_upload(min(interrupted, key=lambda upload: upload.received_bytes))

    def _delete_uploads(self, uploads: Collection[SpooledUpload]) -> None:
        def close_uploads() -> None:
            for upload in uploads:
                upload.close()

        self._quota.release_bytes(sum(upload.reserved_bytes for upload in uploads))
        if uploads:
            # Freeing a file's page cache takes milliseconds.
            asyncio.get_running_loop().run_in_executor(None, close_uploads)
