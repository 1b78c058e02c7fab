"""The compute path: load the model, correct its blocks, and train a round."""

import logging
import math
from collections.abc import Callable

from fedlap.client.events import BlockCorrected, Observer, TrainingEnded, TrainingStarted
from fedlap.client.interfaces import PendingRound, TrainedRound
from fedlap.client.state.operations import (
    CountExamples,
    Ended,
    LoadModel,
    Operation,
    Sleep,
    TrainRound,
    WriteBlock,
)
from fedlap.client.trainer import ModelLoadError
from fedlap.protocol.device_messages import (
    MAX_REFUSAL_LENGTH,
    Assignment,
    JobRefusal,
)
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.manifest import ManifestChain
from fedlap.runtime.retry import Backoff

logger = logging.getLogger(__name__)

_RELOAD_RANGE_SECONDS = (60.0, 3600.0)


class ComputePath:
    def __init__(self, chain: ManifestChain, report_event: Observer) -> None:
        self.operation: Operation | None = None
        self.example_count: int | None = None
        """None while the learner has no model."""
        self.load_error: JobRefusal | None = None
        self.step_count = 0
        """Finished steps of the running round."""
        self._chain = chain
        self._report_event = report_event
        self._checksums: list[str | None] = [None] * len(chain.descriptor.layout.blocks)
        """Verified checksum of each block of the trainer. None: provisional, or to be written again."""
        self._provisional_rounds: dict[int, int] = {}
        self._tainted_rounds: frozenset[int] = frozenset()
        self._round_started_at = self._reload_at = 0.0
        self._preparing_round: int | None = None
        self._backoff = Backoff()
        self._reload_backoff = Backoff(*_RELOAD_RANGE_SECONDS)

    @property
    def pinned_digests(self) -> tuple[str, ...]:
        if isinstance(self.operation, LoadModel):
            return self.operation.block_digests
        if isinstance(self.operation, TrainRound):
            return tuple((self.operation.reference_blocks or {}).values())
        return (self.operation.digest,) if isinstance(self.operation, WriteBlock) else ()

    def prepare_round(
        self, assignment: Assignment, now: float, create_round: Callable[[Assignment, float], TrainRound]
    ) -> None:
        """Start the next operation of `assignment`, whose base is usable."""
        version = assignment.base_version
        if self.example_count and self._preparing_round != assignment.round:
            self._preparing_round, self._round_started_at = assignment.round, now
        self.operation = self._choose_correction(version, assignment.round)
        if self.operation is None and self.example_count:
            identity = (assignment.round, assignment.block, version, assignment.base_digest)
            self._report_event(TrainingStarted(*identity, tuple(self._checksums)))
            self._tainted_rounds -= {assignment.round}
            self._preparing_round, self.step_count = None, 0
            self.record_checksum(assignment.block, None)
            self.operation = training = create_round(assignment, self._round_started_at)
            training.block_digests = self._chain.manifests[version].blocks

    def use_idle_time(self, version: int | None) -> None:
        """Bring the trainer to `version`, the installed one if it is usable."""
        self._preparing_round = None
        if version is None:
            return
        self.operation = self._choose_correction(version, None)

    def handle(self, ended: Ended, now: float) -> bool:
        """Return False if the trainer or the store is corrupt."""
        operation, self.operation = ended.operation, None
        try:
            if isinstance(operation, TrainRound) and ended.error is not None:
                self._report_event(TrainingEnded(operation.assignment.round, self.step_count, True))
            self._apply_result(ended)
        except (IntegrityError, NotFoundError) as error:
            logger.warning("the local model needs a resync: %s", error)
            if not isinstance(operation, WriteBlock):
                self.example_count = None  # An asset may be the cause, and only a load reads those.
            self.operation = Sleep(self._backoff.compute_delay())
            return False
        except Exception as error:
            if not isinstance(operation, LoadModel):
                raise
            is_described = isinstance(error, ModelLoadError)
            logger.error("the model does not load: %s", error, exc_info=None if is_described else error)
            # The text of an arbitrary exception may quote a chat, and a job's template can select its type.
            message = str(error) if is_described else "an error, see the client's log"
            self.load_error = JobRefusal("load_error", message[:MAX_REFUSAL_LENGTH])
        if isinstance(operation, LoadModel) and not self.example_count:
            self._reload_at = now + self._reload_backoff.compute_delay()
        return True

    def permit_reload(self, now: float) -> None:
        """Forget a load error, or a lack of examples, once it is time for another attempt."""
        if not self.example_count and now >= self._reload_at:
            self.example_count = self.load_error = None

    def stop(self) -> None:
        if isinstance(self.operation, TrainRound):
            self._report_event(TrainingEnded(self.operation.assignment.round, self.step_count, True))
        self.operation = self._preparing_round = None

    def list_corrections(self, version: int, round_number: int | None) -> list[int]:
        """Return the trainer's blocks that differ from `version`, except a provisional block that stays.

        Round r keeps the provisional block of round r-1. Between rounds (round_number is None), a
        provisional block stays until the version that replaces it.
        """
        kept_blocks = {
            block
            for block, provisional_round in self._provisional_rounds.items()
            if provisional_round > version and round_number in (None, provisional_round + 1)
        }
        digest_pairs = zip(self._checksums, self._chain.manifests[version].blocks, strict=True)
        return [b for b, (old, new) in enumerate(digest_pairs) if old != new and b not in kept_blocks]

    def record_checksum(self, block: int, checksum: str | None) -> None:
        self._checksums[block] = checksum
        self._provisional_rounds.pop(block, None)

    def taint_rounds_from(self, round_number: int) -> None:
        """Mark a round that ran on corrupt tensors, and the next one, which used its provisional block."""
        self._tainted_rounds |= {round_number, round_number + 1}

    def is_tainted(self, round_number: int) -> bool:
        return round_number in self._tainted_rounds

    def _choose_correction(self, version: int, round_number: int | None) -> Operation | None:
        """Correction is replacement: the block of `version` overwrites whatever the trainer holds."""
        digests = self._chain.manifests[version].blocks
        if self.example_count is None:
            return None if self.load_error else LoadModel(self._chain.descriptor, digests)
        if not (blocks := self.list_corrections(version, round_number)):
            return None
        self.record_checksum(blocks[0], None)
        return WriteBlock(blocks[0], digests[blocks[0]], version)

    def _apply_result(self, ended: Ended) -> None:
        result = ended.get_result()
        match ended.operation:
            case LoadModel(block_digests=digests):
                self.example_count, self._checksums, self._provisional_rounds = result, list(digests), {}
            case CountExamples() if None not in (result, self.example_count):  # A reload may be due.
                self.example_count, self._reload_at = result, math.inf
            case WriteBlock(block=block, digest=digest, version=version):
                if result != digest:
                    raise IntegrityError(f"the trainer's block {block} has checksum {result}, not {digest}")
                self.record_checksum(block, digest)
                self._report_event(BlockCorrected(block, version, digest))
            case TrainRound(assignment=assignment):
                self._finish_round(assignment, result[0])

    def _finish_round(self, assignment: Assignment, result: TrainedRound | PendingRound) -> None:
        self._backoff.reset()
        self._report_event(TrainingEnded(assignment.round, result.step_count))
        job = self._chain.descriptor
        # Under a schedule the next round's corrections, and so its start, must not depend on the result.
        is_provisional = isinstance(result, PendingRound) or (result.is_finite and result.step_count > 0)
        if is_provisional and job.spec.overlap and not self.is_tainted(assignment.round):
            self._provisional_rounds[assignment.block] = assignment.round
        if result.step_count == 0:
            self.operation = CountExamples()
