"""The replication and the measurement of a model's staged blobs, while its later ones are uploaded."""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

import numpy as np

from fedlap.codec.grid import TensorStatistics, estimate_block_statistics
from fedlap.coordinator.api.disk_space import DiskSpace, estimate_working_bytes
from fedlap.coordinator.leader import Leader
from fedlap.coordinator.state.local_blobs import STAGING_PIN_SECONDS, LocalBlobs
from fedlap.protocol.errors import FedlapError, InvalidInputError
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.layout import BlockDtype, BlockLayout
from fedlap.protocol.operator_messages import ImportedModel, list_blob_sizes
from fedlap.replication.replica import PREFETCH_RETENTION_SECONDS
from fedlap.runtime.signals import ChangeSignal
from fedlap.runtime.tasks import run_all

_RENEWAL_SECONDS = PREFETCH_RETENTION_SECONDS / 4
_CACHED_BLOCK_COUNT = 2048
_MIN_MODEL_SIZE_BYTES = 4 * 2**20
"""A smaller model is replicated within a round trip."""

logger = logging.getLogger(__name__)


@dataclass
class _ExpectedModel:
    job: JobDescriptor
    model: ImportedModel
    blob_sizes: dict[str, int]
    expiry_time: float


class IncomingModels:
    """This only saves time: a submission does whatever is left, and reports the errors."""

    def __init__(self, blobs: LocalBlobs, space: DiskSpace, require_leader: Callable[[], Leader]) -> None:
        self._blobs = blobs
        self._space = space
        self._require_leader = require_leader
        self._models: dict[tuple[str, ...], _ExpectedModel] = {}
        """By their blocks' digests, those whose submission has passed its check."""
        self._staged_count = 0
        self._blob_staged = ChangeSignal()
        self._estimate_statistics = functools.lru_cache(_CACHED_BLOCK_COUNT)(self._read_statistics)
        self._statistics_lock = asyncio.Lock()
        """At most one block is in memory."""

    def expect_model(self, job: JobDescriptor, model: ImportedModel) -> None:
        sizes, now = dict(list_blob_sizes(model)), time.monotonic()
        self._models = {key: item for key, item in self._models.items() if item.expiry_time > now}
        if sum(sizes.values()) >= _MIN_MODEL_SIZE_BYTES:
            self._models[model.block_digests] = _ExpectedModel(job, model, sizes, now + STAGING_PIN_SECONDS)

    def forget_model(self, model: ImportedModel) -> None:
        self._models.pop(model.block_digests, None)

    def record_staged_blob(self, digest: str) -> None:
        for item in self._models.values():
            if digest in item.blob_sizes:
                item.expiry_time = time.monotonic() + STAGING_PIN_SECONDS
                self._staged_count += 1
                self._blob_staged.notify()

    async def estimate_statistics(self, model: ImportedModel, block: int) -> list[TensorStatistics]:
        digest, layout = model.block_digests[block], model.layout
        async with self._statistics_lock:
            return await asyncio.to_thread(
                self._estimate_statistics, digest, layout.blocks[block], layout.dtype
            )

    async def run(self, is_receiving: Callable[[], bool]) -> None:
        """While `is_receiving` a blob, the followers are asked again to keep the earlier ones."""

        async def repeat_step(step: Callable[[], Coroutine[Any, Any, None]]) -> None:
            def has_new_blob() -> bool:
                return self._staged_count > handled_count

            handled_count = 0
            while True:
                if await self._blob_staged.wait_until(has_new_blob, _RENEWAL_SECONDS) or is_receiving():
                    handled_count = self._staged_count
                    try:
                        await step()
                    except (FedlapError, OSError) as error:
                        logger.info("the staged blobs are left to their submission: %s", error)

        await run_all(repeat_step(self._replicate_blobs), repeat_step(self._measure_blocks))

    def _list_models(self) -> list[_ExpectedModel]:
        return [item for item in self._models.values() if item.expiry_time > time.monotonic()]

    async def _replicate_blobs(self) -> None:
        """Only if all expected models fit together, so that they cannot cause each other's refusal."""
        async with self._space.replication_lock:
            if not (models := self._list_models()):
                return
            store = self._require_leader().store
            sizes = {digest: size for item in models for digest, size in item.blob_sizes.items()}
            working_bytes = max(estimate_working_bytes(item.job, {}) for item in models)
            await self._space.require_free_space(store.state, sizes, working_bytes)
            digests = await asyncio.to_thread(list, filter(self._blobs.store.has_blob, sizes))
            # The downloads continue after the timeout, and other submissions get the lock.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RENEWAL_SECONDS):
                    await store.prefetch_blobs(digests)

    async def _measure_blocks(self) -> None:
        for item in self._list_models():
            for block, digest in enumerate(item.model.block_digests):
                if await asyncio.to_thread(self._blobs.store.has_blob, digest):
                    await self.estimate_statistics(item.model, block)

    def _read_statistics(self, digest: str, block: BlockLayout, dtype: BlockDtype) -> list[TensorStatistics]:
        """A job's grid never changes, so it is computed from bytes that are hashed after their read."""
        if (fingerprint := self._blobs.store.read_fingerprint(digest)) and fingerprint[1] != block.size_bytes:
            raise InvalidInputError(f"blob {digest} of {block.size_bytes} bytes is not staged")
        bits = np.frombuffer(self._blobs.store.read_blob(digest), np.uint16)
        return estimate_block_statistics(bits, block, dtype)
