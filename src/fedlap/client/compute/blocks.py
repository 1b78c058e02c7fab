"""Writes revisions into a Trainer's tensors, and verifies what the tensors hold afterwards."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedlap.client.compute.tensor_check import ModelCheck, compute_checksums, compute_fingerprint
from fedlap.client.interfaces import LossPair
from fedlap.client.revision import Revision
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import BlockBits, ModelLoadError, Trainer
from fedlap.codec.floats import add_scaled_delta
from fedlap.codec.stripes import get_block_values
from fedlap.model.value_sources import ArrayValues, MergedValues, ValueSource
from fedlap.protocol.errors import IntegrityError
from fedlap.protocol.job import JobDescriptor


def compute_provisional_scale(job: JobDescriptor, delta: NDArray[np.float32]) -> float:
    """In a masked job the provisional block moves by at most the clipped update, and at most by `delta`."""
    if job.masking is None:
        return job.provisional_rate
    norm = math.sqrt(np.einsum("i,i", delta, delta, dtype=np.float64))
    max_norm = job.masking.clip_level * job.masking.scale * math.sqrt(delta.size)
    return job.provisional_rate * (max_norm / norm if norm > max_norm else 1.0)


class TrainerBlocks:
    """Its methods block, and belong on the trainer's thread unless they say otherwise."""

    def __init__(self, trainer: Trainer, store: DiskStore) -> None:
        self._trainer = trainer
        self._store = store
        self._reads_revisions: bool = getattr(trainer, "reads_revisions", False)
        self._job: JobDescriptor
        self._revisions: list[Revision] = []
        """Of each block, the last committed revision that was written for training."""
        self._provisional_blocks: set[int] = set()
        self._unrestored_blocks: set[int] = set()
        self._reset_blocks: set[int] = set()
        """Their fingerprints were not read after their last write."""
        self._fingerprints: list[bytes] = []
        """Of the tensors that training must use."""
        self._verified_fingerprints: dict[tuple[int, str | None], bytes] = {}
        """By block and digest, of tensors whose SHA-256 was that digest."""
        self._check: ModelCheck | None = None

    def load_model(self, job: JobDescriptor, block_digests: Sequence[str]) -> int:
        """Return the number of usable examples."""
        self._finish_check()
        self._job, self._verified_fingerprints = job, {}
        self._provisional_blocks, self._unrestored_blocks, self._reset_blocks = set(), set(), set()
        self._revisions = [self.open_revision(block, digest) for block, digest in enumerate(block_digests)]
        if hasattr(self._trainer, "select_periods"):
            self._trainer.select_periods(job.spec.periods)
        elif job.spec.periods:
            raise ModelLoadError("the job names periods, and the client's trainer has no select_periods")
        example_count = self._trainer.load_model(
            job,
            self._store.link_assets(job.layout.client_assets),
            lambda block: self._convert_revision(self._revisions[block]),
        )
        # An asset that changed between its verification and the trainer's read would stay in the model.
        self._store.verify_assets(job.layout.client_assets)
        self._fingerprints = [b""] * len(block_digests)
        for block, digest in enumerate(block_digests):
            checksum, self._fingerprints[block] = self._compute_checksums(block)
            if checksum != digest:
                raise IntegrityError(
                    f"block {block} has checksum {checksum} after loading, expected {digest}"
                )
        return int(example_count)

    def unload_model(self) -> None:
        self._finish_check()
        self._revisions = []
        if hasattr(self._trainer, "unload_model"):
            self._trainer.unload_model()

    def open_revision(self, block: int, digest: str) -> Revision:
        """Any thread may call it. The result stays readable after the store has deleted the blob."""
        return self._store.open_revision(digest, self._job.layout.blocks[block].parameter_count)

    def write_revision(self, block: int, revision: Revision) -> str:
        """Return the SHA-256 of the tensors that training uses."""
        self._write_tensors(block, revision)
        self._revisions[block] = revision
        self._provisional_blocks.discard(block)
        self._unrestored_blocks.discard(block)
        self._reset_blocks.discard(block)
        checksum, self._fingerprints[block] = self._compute_checksums(block)
        return checksum

    def reset_block(self, block: int) -> None:
        """Undo what a failed round may have done to `block`. The next check verifies the result."""
        self._reset_blocks.add(block)
        self._write_tensors(block, revision := self._revisions[block])
        self._provisional_blocks.discard(block)
        self._fingerprints[block] = self._verified_fingerprints.get((block, revision.digest), b"")

    def write_provisional_block(self, block: int, delta: NDArray[np.float32]) -> None:
        """Move the trained values of `block` along the client's own update `delta`."""
        bits, job = self._gather_trained_values(block), self._job
        add_scaled_delta(bits, delta, compute_provisional_scale(job, delta), job.layout.dtype, bits)
        self._write_tensors(block, self._create_provisional_revision(block, bits))
        self._provisional_blocks.add(block)
        self._fingerprints[block] = compute_fingerprint(self._trainer.read_block(block))

    def evaluate_pair(self, reference_blocks: Mapping[int, Revision]) -> LossPair | None:
        """See RoundPlan.reference_blocks. It writes each twice, and a provisional block four times.

        The reference comes first, because the operator sees its IntegrityError, which no chat may prevent.
        """
        if (reference_loss := self._evaluate_with(reference_blocks)) is None:
            return None
        loss = self._evaluate_with({}) if reference_blocks else reference_loss
        return None if loss is None else LossPair(loss, reference_loss)

    def start_check(self) -> ModelCheck:
        """Return a comparison of all blocks with what was written, for another thread to run."""
        self._finish_check()
        self._check = ModelCheck(self._trainer.read_block, self._fingerprints, self._confirm_block)
        return self._check

    def prepare_training(self, block: int) -> None:
        self._require_restored_blocks()
        self._check_block(block)

    def _confirm_block(self, block: int) -> bool:
        confirm_block = getattr(self._trainer, "confirm_block", None)
        return bool(confirm_block and block not in self._reset_blocks and confirm_block(block))

    def _check_block(self, block: int) -> None:
        """Precedes every change or training of `block`."""
        if self._check is not None:
            self._check.check_block(block)

    def _finish_check(self) -> None:
        if self._check is not None:
            self._check.check_all_blocks()
            self._check = None

    def _evaluate_with(self, references: Mapping[int, Revision]) -> float | None:
        """Return the held-out loss of the committed revisions, with `references` replacing those blocks."""
        self._require_restored_blocks()
        previous_revisions = {}
        try:
            for block in sorted(self._provisional_blocks.union(references)):
                revision = references.get(block, self._revisions[block])
                previous_revisions[block] = self._get_training_revision(block)
                self._unrestored_blocks.add(block)
                self._write_tensors(block, revision)
                self._verify_tensors(block, revision.digest)
            loss = self._trainer.evaluate_held_out()
        finally:
            for block, revision in previous_revisions.items():
                self._restore_tensors(block, revision)
        return None if loss is None else float(loss)

    def _require_restored_blocks(self) -> None:
        """Nobody receives the error of a failed restore if its round was cancelled."""
        if self._unrestored_blocks:
            raise IntegrityError(f"an evaluation did not restore blocks {sorted(self._unrestored_blocks)}")

    def _verify_tensors(self, block: int, digest: str | None) -> None:
        """SHA-256 is needed only once per revision."""
        if (fingerprint := self._verified_fingerprints.get((block, digest))) is not None:
            is_intact = compute_fingerprint(self._trainer.read_block(block)) == fingerprint
        else:
            is_intact = self._compute_checksums(block)[0] == digest
        if not is_intact:
            raise IntegrityError(f"the trainer's block {block} differs from revision {digest}")

    def _restore_tensors(self, block: int, revision: Revision) -> None:
        """Raise only IntegrityError, which no caller hides. The client then loads the model again."""
        try:
            self._write_tensors(block, revision)
            fingerprint = compute_fingerprint(self._trainer.read_block(block))
        except Exception as error:
            raise IntegrityError(f"the restore of block {block} raised {type(error).__name__}") from error
        if fingerprint != self._fingerprints[block]:
            raise IntegrityError(f"the trainer's block {block} differs from before the evaluation")
        self._unrestored_blocks.remove(block)

    def _get_training_revision(self, block: int) -> Revision:
        if block in self._provisional_blocks:
            return self._create_provisional_revision(block, self._gather_trained_values(block))
        return self._revisions[block]

    def _create_provisional_revision(self, block: int, trained_bits: BlockBits) -> Revision:
        trained = get_block_values(self._job, block)
        source: ValueSource = ArrayValues(trained_bits)
        if not trained.is_whole_block:
            source = MergedValues(self._revisions[block].source, trained, source)
        return Revision(None, trained.parameter_count, source)

    def _gather_trained_values(self, block: int) -> BlockBits:
        return get_block_values(self._job, block).gather_chunks(self._trainer.read_block(block))

    def _write_tensors(self, block: int, revision: Revision) -> None:
        self._check_block(block)
        self._trainer.write_block(block, self._convert_revision(revision))

    def _convert_revision(self, revision: Revision) -> Any:
        return revision if self._reads_revisions else revision.create_array()

    def _compute_checksums(self, block: int) -> tuple[str, bytes]:
        checksum, fingerprint = compute_checksums(self._trainer.read_block(block))
        self._verified_fingerprints[block, checksum] = fingerprint
        return checksum, fingerprint
