"""Writes revisions into a Trainer's tensors, and verifies what the tensors hold afterwards.

A block has a fingerprint only while its tensors are known to hold its committed revision, or the provisional
block that follows from that. A write removes the fingerprint first, and no round starts without all of them.
"""

import contextlib
import logging
import math
import threading
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedlap.client.compute.schedule import has_schedule
from fedlap.client.compute.tensor_check import Fingerprint, ModelCheck, compute_checksums, compute_fingerprint
from fedlap.client.compute.trainer_handle import TrainerHandle
from fedlap.client.interfaces import LossPair, RoundPlan
from fedlap.client.revision import Revision
from fedlap.client.store.disk_store import DiskStore
from fedlap.client.trainer import BlockBits, CallCancelledError, ModelLoadError, Trainer
from fedlap.codec.floats import add_scaled_delta
from fedlap.codec.stripes import get_block_values
from fedlap.model.value_sources import ArrayValues, MergedValues, ValueSource
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.job import JobDescriptor

logger = logging.getLogger(__name__)

UNREPAIRABLE_ERRORS = (IntegrityError, NotFoundError, CallCancelledError)
"""The first two need a resync. After the last, another attempt would be cancelled too."""


def compute_provisional_scale(job: JobDescriptor, delta: NDArray[np.float32]) -> float:
    """The provisional block moves by at most the clipped update, and at most by `delta`."""
    masking = job.get_masking()
    norm = math.sqrt(np.einsum("i,i", delta, delta, dtype=np.float64))
    max_norm = masking.clip_level * masking.scale * math.sqrt(delta.size)
    return job.provisional_rate * (max_norm / norm if norm > max_norm else 1.0)


class TrainerBlocks:
    """Its methods block, and belong on the trainer's thread unless they say otherwise."""

    def __init__(self, trainer: Trainer, store: DiskStore) -> None:
        self.trainer = TrainerHandle(trainer)
        self.job: JobDescriptor
        self.is_shared = False
        """An abandoned call ran during the last load, so nothing that the trainer holds is trusted."""
        self._store = store
        self._reads_revisions: bool = getattr(trainer, "reads_revisions", False)
        self._revisions: list[Revision] = []
        """Of each block, the committed revision that training must use."""
        self._provisional_blocks: dict[int, ModelCheck | None] = {}
        """Each with the check of the round that produced it."""
        self._fingerprints: list[bytes | None] = []
        self._verified_fingerprints: dict[tuple[int, str | None], bytes] = {}
        """By block and digest, of tensors whose SHA-256 was that digest."""
        self._has_failed_call = self._needs_load = False
        self._check: ModelCheck | None = None

    def load_model(self, job: JobDescriptor, block_digests: Sequence[str]) -> int:
        """Return the number of usable examples."""
        self.job, self._verified_fingerprints = job, {}
        self._revisions = [self.open_revision(block, digest) for block, digest in enumerate(block_digests)]
        return self._load_revisions()

    def unload_model(self) -> None:
        self._finish_check()
        self._revisions = []
        if hasattr(self.trainer, "unload_model"):
            self.trainer.unload_model()

    def open_revision(self, block: int, digest: str) -> Revision:
        """Any thread may call it. The result stays readable after the store has deleted the blob."""
        return self._store.open_revision(digest, self.job.layout.blocks[block].parameter_count)

    def write_revision(self, block: int, revision: Revision) -> None:
        """Raise IntegrityError unless the tensors then have the revision's SHA-256."""
        self._revisions[block] = revision
        self._provisional_blocks.pop(block, None)
        with self.ignore_errors_while_shared():
            self._write_tensors(block, revision)
            self._fingerprints[block] = self._verify_checksum(block, revision.digest)

    def write_provisional_block(self, block: int, delta: NDArray[np.float32]) -> None:
        """Move the trained values of `block` along the client's own update `delta`."""
        self._check_block(block)
        trained, scale = get_block_values(self.job, block), compute_provisional_scale(self.job, delta)
        bits, old, new, start = np.empty(trained.count, np.uint16), Fingerprint(), Fingerprint(), 0
        for tensor in self.trainer.read_block(block):
            old.add_tensor(tensor := np.array(tensor).reshape(-1))
            values = slice(trained.count_before(start), trained.count_before(start + tensor.size))
            old_bits = trained.gather(tensor, start)
            add_scaled_delta(old_bits, delta[values], scale, self.job.layout.dtype, bits[values])
            trained.scatter(bits[values], tensor, start)
            new.add_tensor(tensor)
            start += tensor.size
            del tensor, old_bits  # A trainer may yield the whole block, and the write allocates another.
        if old.get_value() == self._fingerprints[block]:  # Otherwise every check reports the block.
            self._write_known_tensors(block, self._create_provisional_revision(block, bits), new.get_value())
            self._provisional_blocks[block] = self._check

    def evaluate_pair(self, reference_blocks: Mapping[int, Revision]) -> LossPair | None:
        """See RoundPlan.reference_blocks. It writes each twice, and a provisional block four times.

        The reference comes first, because the operator sees its IntegrityError, which no chat may prevent.
        """
        if (reference_loss := self._evaluate_with(reference_blocks)) is None:
            return None
        loss = self._evaluate_with({}) if reference_blocks else reference_loss
        return None if loss is None else LossPair(loss, reference_loss)

    def start_check(self) -> ModelCheck:
        """Return a comparison of all blocks with their fingerprints, for another thread to run."""
        self._finish_check()
        self._check = self._create_check()
        return self._check

    def prepare_training(self, block: int) -> None:
        self.repair_tensors()
        self._check_block(block)

    def has_base(self, plan: RoundPlan) -> bool:
        """Return whether the fingerprints are those of the plan's base, or of its provisional block.

        The check after the round then shows that the tensors had them.
        """
        self._finish_check()
        if self.is_shared or None in self._fingerprints:
            return False
        if any(check and not check.has_passed for check in self._provisional_blocks.values()):
            return False
        if plan.block_digests is None:
            return True
        previous_blocks = self.job.schedule[: plan.round - 1][-1:] if self.job.spec.overlap else ()
        has_revisions = tuple(revision.digest for revision in self._revisions) == plan.block_digests
        return has_revisions and self._provisional_blocks.keys() <= set(previous_blocks)

    def record_failed_call(self) -> None:
        """A trainer that has raised may have changed any block, so repair_tensors compares them all."""
        self._has_failed_call = True

    def repair_tensors(self) -> None:
        """Undo what a failed or an abandoned call may have done. It needs only the store."""
        if self.is_shared:
            if self.trainer.has_abandoned_call:
                return
            self._needs_load = True
        if not self._needs_load:
            try:
                self._rewrite_unverified_blocks()
            except UNREPAIRABLE_ERRORS:
                raise
            except BaseException as error:
                logger.error("the trainer raised %s, so its model is loaded again", type(error).__name__)
                self._needs_load = True
        if self._needs_load:
            self._load_revisions()
            if has_schedule(self.job) and hasattr(self.trainer, "measure_steps"):
                self.trainer.measure_steps()  # Trainer promises this call. The schedule must not change.

    @contextlib.contextmanager
    def ignore_errors_while_shared(self) -> Iterator[None]:
        """An abandoned call can cause any error, and repair_tensors loads the model once it has returned."""
        try:
            yield
        except BaseException as error:
            if not self.is_shared:
                raise
            logger.warning("the trainer raised %s beside an abandoned call", type(error).__name__)

    def _load_revisions(self) -> int:
        self._finish_check()
        self.trainer.require_open_handle()
        self.is_shared, self._needs_load = self.trainer.has_abandoned_call, True
        self._fingerprints, self._provisional_blocks = [None] * len(self._revisions), {}
        # The method is optional, and may need a loaded model. An abandoned round has left its event set.
        with contextlib.suppress(Exception):
            self.trainer.set_cancel_event(threading.Event())
        if hasattr(self.trainer, "select_periods"):
            self.trainer.select_periods(self.job.spec.periods)
        elif self.job.spec.periods:
            raise ModelLoadError("the job names periods, and the client's trainer has no select_periods")
        example_count = self.trainer.load_model(
            self.job,
            self._store.link_assets(self.job.layout.client_assets),
            lambda block: self._convert_revision(self._revisions[block]),
        )
        # An asset that changed between its verification and the trainer's read would stay in the model.
        self._store.verify_assets(self.job.layout.client_assets)
        for block, revision in enumerate(self._revisions):
            with self.ignore_errors_while_shared():
                self._fingerprints[block] = self._verify_checksum(block, revision.digest)
        self._has_failed_call = self._needs_load = False
        return int(example_count)

    def _rewrite_unverified_blocks(self) -> None:
        blocks = {block for block, fingerprint in enumerate(self._fingerprints) if fingerprint is None}
        if self._has_failed_call:
            blocks |= self._create_check().check_all_blocks()
        for block in sorted(blocks):
            self.write_revision(block, self._revisions[block])
        self._has_failed_call = False

    def _create_check(self) -> ModelCheck:
        confirm_block = getattr(self.trainer, "confirm_block", lambda _: False)
        return ModelCheck(self.trainer.read_block, self._fingerprints, confirm_block)

    def _check_block(self, block: int) -> None:
        """Precedes every change or training of `block`."""
        if self._check is not None:
            self._check.check_block(block)

    def _finish_check(self) -> None:
        for block in range(len(self._fingerprints)):
            self._check_block(block)
        self._check = None

    def _evaluate_with(self, references: Mapping[int, Revision]) -> float | None:
        """Return the held-out loss of the committed revisions, with `references` replacing those blocks."""
        previous_states = {}
        try:
            for block in sorted(self._provisional_blocks.keys() | references.keys()):
                revision = references.get(block, self._revisions[block])
                previous_states[block] = self._get_training_revision(block), self._fingerprints[block]
                self._write_tensors(block, revision)
                self._verify_tensors(block, revision.digest)
            loss = self.trainer.evaluate_held_out()
        finally:
            for block, (revision, fingerprint) in previous_states.items():
                self._write_known_tensors(block, revision, fingerprint)
        return None if loss is None else float(loss)

    def _verify_tensors(self, block: int, digest: str | None) -> None:
        """SHA-256 is needed only once per revision."""
        fingerprint = self._verified_fingerprints.get((block, digest))
        if fingerprint is None or compute_fingerprint(self.trainer.read_block(block)) != fingerprint:
            self._verify_checksum(block, digest)

    def _verify_checksum(self, block: int, digest: str | None) -> bytes:
        """Return the fingerprint of the tensors, whose SHA-256 must be `digest`."""
        checksum, fingerprint = compute_checksums(self.trainer.read_block(block))
        if checksum != digest:
            raise IntegrityError(
                f"the trainer's block {block} differs from revision {digest}: it has checksum {checksum}"
            )
        self._verified_fingerprints[block, digest] = fingerprint
        return fingerprint

    def _write_known_tensors(self, block: int, revision: Revision, fingerprint: bytes | None) -> None:
        """The write reads the store unverified, so `fingerprint` comes from tensors that were verified."""
        self._write_tensors(block, revision)
        if compute_fingerprint(self.trainer.read_block(block)) != fingerprint:
            raise IntegrityError(f"the trainer's block {block} differs from before in values that must stay")
        self._fingerprints[block] = fingerprint

    def _get_training_revision(self, block: int) -> Revision:
        if block not in self._provisional_blocks:
            return self._revisions[block]
        bits = get_block_values(self.job, block).gather_chunks(self.trainer.read_block(block))
        return self._create_provisional_revision(block, bits)

    def _create_provisional_revision(self, block: int, trained_bits: BlockBits) -> Revision:
        trained = get_block_values(self.job, block)
        source: ValueSource = ArrayValues(trained_bits)
        if not trained.is_whole_block:
            source = MergedValues(self._revisions[block].source, trained, source)
        return Revision(None, trained.parameter_count, source)

    def _write_tensors(self, block: int, revision: Revision) -> None:
        self._check_block(block)
        self._fingerprints[block] = None
        self.trainer.write_block(block, self._convert_revision(revision))

    def _convert_revision(self, revision: Revision) -> Any:
        return revision if self._reads_revisions else revision.create_array()
