"""The interface between the client library and the code that trains the model."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from fedlap.protocol.job import JobDescriptor

BlockBits = NDArray[np.uint16]
"""Flat bit patterns of a block's 16-bit values, in the order of BlockLayout.tensors."""


class ModelLoadError(Exception):
    """Trainer.load_model cannot build the model. The operator sees the message, so it holds no private data.

    Of any other exception the operator sees at most the type.
    """


class CallCancelledError(Exception):
    """A call of a trainer has ended early, because the event of its `set_cancel_event` is set."""


@dataclass(frozen=True)
class RoundResult:
    delta: NDArray[np.float32]
    """Trained working copy minus the block at the start of the round, flat. The library copies it."""
    example_count: int
    """Distinct examples that the round trained on: the update's weight."""
    train_loss: float | None = None
    """NaN or infinity reports the round as diverged, and `delta` is not sent."""
    is_trained_only: bool = False
    """`delta` holds only the job's trained values, in block order. See codec/stripes.py."""


@dataclass(frozen=True)
class StepTimes:
    """Measured on synthetic examples."""

    step_seconds: float
    """Of a typical step. A round lasts local_steps of these, and a reserve."""
    longest_step_seconds: float
    """Of start_round, one step on the longest examples, and finish_round. It sets the reserve."""


class Trainer(Protocol):
    """Owns the model's tensors and the private data.

    All calls come from one worker thread, except read_block: a second thread also calls it during other
    calls, for blocks that are not being trained or written.

    A trainer whose data can change may also have `count_examples(self) -> int`. While a client has no
    examples it calls that before each check-in, instead of loading the model again at growing intervals.

    A trainer that keeps the arrays of `read_block` should have `unload_model(self)`, which drops them before
    another job is downloaded. They map files, whose disk space is not freed until then.

    A trainer that needs the round's number may have `set_round_number(self, round_number: int)`, which
    precedes start_round.

    A trainer whose speed depends on its data should have `measure_steps(self) -> StepTimes`. Under
    job.guarantee it is called after load_model, neither may run the job's assets on private data, and every
    later time that the operator sees follows from its results. It is called again before each round, where
    it should take about one typical step.

    If the data can prolong a call beyond longest_step_seconds, the trainer should also have
    `set_cancel_event(self, event: threading.Event)`, which precedes each such round and evaluation. Once
    `event` is set, a call must return or raise CallCancelledError within that time, and leave no work
    running. Its `interrupt_call(self)` is called by another thread before the model is unloaded.
    """

    def load_model(
        self, job: JobDescriptor, asset_directory: Path, read_block: Callable[[int], BlockBits]
    ) -> int:
        """Build the model from the job's assets and blocks. Return the number of usable examples.

        The operator learns whether it is 0. Under job.guarantee that must not depend on the job's assets.
        """

    def write_block(self, block: int, bits: BlockBits) -> None:
        """Copy `bits` into the tensors of `block`."""

    def read_block(self, block: int) -> Iterable[BlockBits]:
        """Yield the bit patterns of the tensors that training uses, in order, for the checksum."""

    def start_round(self, block: int, seed: int) -> None:
        """Create a float32 working copy of `block` and a new optimiser state."""

    def train_step(self) -> bool:
        """Run one optimiser step. Return False, without a step, if the round's data is exhausted."""

    def finish_round(self) -> RoundResult:
        """Return the round's result. The block's own tensors hold their bits from before the round."""

    def evaluate_held_out(self) -> float | None:
        """Return the loss on a small sample of the client's held-out data, or None if it has none.

        Before start_round it is called for two versions, with only write_block and read_block between the
        calls. Both must use the same sample.
        """
