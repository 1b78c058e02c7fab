"""Estimates of the median client's training and transfer times, from the clients' reports."""

from statistics import median

from fedlap.codec.update import compute_update_size
from fedlap.coordinator.state import TimingHints
from fedlap.protocol.job import JobDescriptor

# Blocks count as equally slow once this many are measured within this ratio of each other.
_EQUAL_COST_BLOCK_COUNT = 3
_EQUAL_COST_RATIO = 1.1
# Size of a patch relative to its block, until the first one exists.
_INITIAL_PATCH_RATIO = 0.25
_STALL_TIMEOUT_RANGE_SECONDS = (1.0, 10.0)


class FleetTiming:
    def __init__(self, descriptor: JobDescriptor, hints: TimingHints) -> None:
        self._descriptor = descriptor
        self._patch_ratio = _INITIAL_PATCH_RATIO
        self.block_seconds = dict(hints.block_seconds)
        self.upload_bytes_per_second = hints.upload_bytes_per_second
        self.download_bytes_per_second = hints.download_bytes_per_second

    @property
    def typical_train_seconds(self) -> float | None:
        return median(self.block_seconds.values()) if self.block_seconds else None

    @property
    def stall_timeout_seconds(self) -> float:
        """Silence after which a peer counts as failed: a quarter of a round, within fixed bounds."""
        shortest, longest = _STALL_TIMEOUT_RANGE_SECONDS
        train_seconds = self.typical_train_seconds
        return longest if train_seconds is None else min(max(train_seconds / 4, shortest), longest)

    def record_rates(self, upload_rates: list[float], download_rates: list[float]) -> None:
        if upload_rates:
            self.upload_bytes_per_second = median(upload_rates)
        if download_rates:
            self.download_bytes_per_second = median(download_rates)

    def record_patch(self, block: int, patch_size_bytes: int) -> None:
        self._patch_ratio = patch_size_bytes / self._descriptor.layout.blocks[block].size_bytes

    def predict_train_seconds(self, block: int) -> float | None:
        """Return the block's last measured time. An unmeasured block is predictable only among equals."""
        if block in self.block_seconds:
            return self.block_seconds[block]
        known = self.block_seconds.values()
        if len(known) >= _EQUAL_COST_BLOCK_COUNT and max(known) <= _EQUAL_COST_RATIO * min(known):
            return median(known)
        return None

    def predict_download_size(self, block: int) -> float:
        """Return the bytes that a client downloads for one new revision of `block`."""
        ratio = 1.0 if self._descriptor.spec.download == "raw" else self._patch_ratio
        return ratio * self._descriptor.layout.blocks[block].size_bytes

    def predict_download_seconds(self, block: int) -> float:
        rate = self.download_bytes_per_second or self.upload_bytes_per_second
        return self.predict_download_size(block) / rate if rate else 0.0

    def predict_upload_seconds(self, block: int, *, is_smallest: bool = False) -> float:
        """Return the upload time at the preferred width, or at the smallest that the job permits."""
        bits = self._descriptor.spec.upload_bits
        if bits == "auto":
            bits = 2 if is_smallest else 4
        size_bytes = compute_update_size(self._descriptor.layout.blocks[block].parameter_count, bits)
        return size_bytes / self.upload_bytes_per_second if self.upload_bytes_per_second else 0.0
