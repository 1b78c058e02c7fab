"""The soft state of one open round: its uploads and their sum."""

import asyncio
import collections
import logging
from collections.abc import Callable, Collection
from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from fedlap.aggregator.accumulator import UploadSet, create_segments, plan_fold
from fedlap.aggregator.spool import RETRY_AFTER_SECONDS, Spool, SpooledUpload
from fedlap.codec.fold import get_fraction_bits
from fedlap.codec.update import UpdateValidator
from fedlap.protocol.errors import UnavailableError
from fedlap.protocol.manifest import Contribution, ManifestChain
from fedlap.protocol.node_messages import RoundProgress

# Planning a pass takes time in proportion to the segment count, so the interval grows with it.
_FOLD_INTERVAL_SECONDS_PER_SEGMENT = 0.01

logger = logging.getLogger(__name__)


class OpenRound:
    """Holds at most one upload per client. Used from the event loop only."""

    def __init__(self, chain: ManifestChain, number: int, spool: Spool, executor: Executor) -> None:
        self.job = chain.descriptor
        self.number = number
        self.base_digest = chain.digests[self.job.get_base_version(number)]
        self.parameter_count = self.job.layout.blocks[self.job.get_block(number)].parameter_count
        self.fraction_bits = get_fraction_bits(self.job)
        self.uploads: dict[str, SpooledUpload] = {}
        self.contributions: dict[str, Contribution] = {}
        """Complete and valid updates by client_id, in arrival order. An entry never changes."""
        self.transfers: dict[str, asyncio.Transport] = {}
        """The connection on which each client's body is arriving."""
        self.refusal_counts: collections.Counter[str] = collections.Counter()
        self._spool = spool
        self._executor = executor
        self._segments = create_segments(self.parameter_count, self.fraction_bits)
        self._discarded: list[SpooledUpload] = []
        self._selection: tuple[Collection[str], UploadSet] = ((), frozenset())

    def get_progress(self, cursor: int) -> RoundProgress:
        new_client_ids = tuple(self.contributions)[cursor:]
        return RoundProgress(self.number, new_client_ids, len(self.transfers), dict(self.refusal_counts))

    def start_upload(self, client_id: str, digest: str, size_bytes: int) -> SpooledUpload:
        """Replace the client's incomplete upload, if any, with an empty one."""
        validator = UpdateValidator(self.job, self.parameter_count, self.base_digest, size_bytes)
        if client_id in self.uploads:
            self._discard_upload(self.uploads[client_id])
        if sum(upload.client_id == client_id for upload in self._discarded) > 1:
            raise UnavailableError("this client's earlier uploads are being deleted", RETRY_AFTER_SECONDS)
        if not self._spool.has_capacity(size_bytes):
            self._discard_interrupted_upload()
            raise UnavailableError(f"the spool has no capacity for {size_bytes} bytes", RETRY_AFTER_SECONDS)
        self._spool.reserved_bytes += size_bytes
        upload = SpooledUpload(self._spool.directory, client_id, digest, size_bytes, validator)
        self.uploads[client_id] = upload
        return upload

    def record_validation(self, upload: SpooledUpload) -> None:
        """Admit `upload` if it is complete, or discard it if it failed."""
        if self.uploads.get(upload.client_id) is not upload:
            return
        if upload.contribution is not None:
            self.contributions[upload.client_id] = upload.contribution
        elif upload.error is not None:
            self._discard_upload(upload)

    async def read_sums(self, client_ids: Collection[str], start: int, stop: int) -> NDArray[np.int64]:
        """Return the sum of the updates of `client_ids` over [start, stop), which lies in one segment."""
        if client_ids is not self._selection[0]:
            self._selection = (client_ids, frozenset(self.uploads[client_id] for client_id in client_ids))
        segment = self._segments[start // self._segments[0].stop]
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, segment.read_sums, self._selection[1], start, stop
        )

    async def fold_continuously(self, is_frozen: Callable[[], bool]) -> None:
        """Fold arriving data while it is in the page cache, and delete discarded uploads."""
        loop = asyncio.get_running_loop()
        while True:
            await asyncio.sleep(_FOLD_INTERVAL_SECONDS_PER_SEGMENT * max(len(self._segments), 4))
            if is_frozen() or not (self.uploads or self._discarded):
                continue
            discarded = self._discarded.copy()
            results = await asyncio.gather(
                *(
                    loop.run_in_executor(self._executor, segment.set_uploads, uploads)
                    for segment in self._segments
                    if (uploads := plan_fold(segment, self.uploads.values())) is not None
                ),
                return_exceptions=True,
            )
            for error in filter(None, results):
                logger.error("fold failed", exc_info=error, extra={"round": self.number})
            # No segment contains these any more, and no later plan includes them.
            self._delete_uploads(discarded)
            del self._discarded[: len(discarded)]

    def close(self) -> None:
        """Refuse further bytes and delete every upload. `fold_continuously` must be cancelled first."""
        uploads = [*self.uploads.values(), *self._discarded]
        for upload in uploads:
            upload.is_discarded = True
        # Unmapping a large sum takes too long for the event loop.
        asyncio.get_running_loop().run_in_executor(None, self._segments.clear)
        self.uploads, self._discarded, self._segments = {}, [], []
        self._selection = ((), frozenset())
        self._delete_uploads(uploads)

    def _discard_upload(self, upload: SpooledUpload) -> None:
        upload.is_discarded = True
        self._discarded.append(self.uploads.pop(upload.client_id))

    def _discard_interrupted_upload(self) -> None:
        """Free the reservation of the least advanced upload that no connection is continuing."""
        interrupted = [
            upload
            for client_id, upload in self.uploads.items()
            if upload.contribution is None and client_id not in self.transfers
        ]
        if interrupted:
            self._discard_upload(min(interrupted, key=lambda upload: upload.received_bytes))

    def _delete_uploads(self, uploads: Collection[SpooledUpload]) -> None:
        def close_uploads() -> None:
            for upload in uploads:
                upload.close()

        self._spool.reserved_bytes -= sum(upload.size_bytes for upload in uploads)
        if uploads:
            # Freeing a file's page cache takes milliseconds.
            asyncio.get_running_loop().run_in_executor(None, close_uploads)
