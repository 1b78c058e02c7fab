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
    """Distinct examples that the round trained on. With 0 the round has no result."""
    train_loss: float | None = None
    """NaN or infinity reports the round as diverged, and `delta` is not sent."""
    is_trained_only: bool = False
    """`delta` holds only the job's trained values, in block order. See codec/stripes.py."""
    token_count: int | None = None
    target_count: int | None = None
    """The tokens of the examples, and those with a loss. Without them each step counts as a full one."""


@dataclass(frozen=True)
class StepTimes:
    """Measured on synthetic examples."""

    step_seconds: float
    """Of a typical step on the most expensive block. A round lasts local_steps of these."""
    longest_step_seconds: float
    """Of start_round, one step on the longest examples, and finish_round. The upload waits for it."""
    block_factors: tuple[float, ...] = ()
    """For each block, the time of its step / step_seconds. Empty if all are 1."""

    def get_step_seconds(self, block: int) -> float:
        return self.step_seconds * (self.block_factors[block] if self.block_factors else 1.0)


class Trainer(Protocol):
    """Owns the model's tensors and the private data.

    All calls come from one worker thread, with two exceptions. A second thread calls read_block during other
    calls, for blocks that are not being trained or written, and measure_steps during a call that is overdue.

    A trainer whose data can change may also have `count_examples(self) -> int`. While a client has no
    examples it calls that before each check-in, instead of loading the model again at growing intervals.

    A trainer that keeps the arrays of `read_block` should have `unload_model(self)`, which drops them before
    another job is downloaded. An array maps a file if the store holds that block whole, and is otherwise a
    copy. With the attribute `reads_revisions = True`, load_model and write_block get a Revision in place of
    each array, which reads any range of the block from the store.

    After each round the library reads every block, to detect corruption. A trainer with a faster way may have
    `confirm_block(self, block: int) -> bool`, which returns True only if read_block would yield what it did
    after the block's last write. It is called like read_block, and may raise IntegrityError.

    A job with periods needs `select_periods(self, periods: tuple[str, ...])`, which precedes each load_model.
    Unless it is empty, the trainer reads only data of the days of fedlap.protocol.periods.parse_period.
    In a private job without periods it reads no data from periods.compute_budget_start(time.time()) on.

    A trainer that needs the round's number may have `set_round_number(self, round_number: int)`, which
    precedes the round's evaluation and start_round.

    Under job.guarantee or round_seconds, the library ends rounds and uploads at times that no call changes.
    A round that has no result by then is an update of zeros. These optional methods help to use the time:

    - `measure_steps(self) -> StepTimes` sets the times, which otherwise follow from the model's size. It is
      called after load_model, and neither may run the job's assets on private data. Later calls take at most
      5% of the time. They change the times only without job.guarantee, since the data's load affects them.
    - `set_step_timeout(self, timeout_seconds: float)` precedes each step, which should be sized to end within
      it. Under job.guarantee such a trainer gets steps until the round ends, also beyond local_steps.
    - `set_cancel_event(self, event: threading.Event)` precedes each round. Once `event` is set the result is
      no longer needed, and a call may raise CallCancelledError, so that it does not delay the next round.
      After the round, and before load_model, it gets an event that is never set.
    - `interrupt_call(self)` is called by another thread before the model is unloaded. If a call does not
      return, the next job uses a new thread. No round has a result until that call has returned.

    After such a call the library calls load_model again. After an exception it writes the blocks that have
    changed again, and calls load_model if that fails too. At the interpreter's exit it raises SystemExit in a
    call that still runs, and waits up to 30 s for it.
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
