"""The interface between the trainer and the code that computes a model's losses and gradients."""

from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from fedlap.client.revision import Revision
from fedlap.client.trainer import BlockBits
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.encoding.examples import Example

BlockReader = Callable[[int], BlockBits | Revision]
Values = NDArray[np.float32]
"""One number for each trained value of a block, in block order. See codec/stripes.py."""

MAX_PASS_TOKENS = 512
"""Matrix products reach their peak rate below this size; larger passes only need more memory."""


class UnsupportedModelError(InvalidInputError):
    """This back end is not installed or cannot run the model, but another one may."""


class ModelBackend(Protocol):
    """A job's model over its stored blocks. It sees token ids, and knows nothing of chats or rounds.

    A method that reads a tensor which has changed since it was written raises IntegrityError.
    """

    vocabulary_size: int
    packs_examples: bool
    """Examples of any lengths share a pass, and so its fixed cost."""

    def write_block(self, block: int, bits: BlockBits | Revision) -> None:
        """Use `bits` as the stored values of `block`."""

    def read_block(self, block: int) -> Iterator[BlockBits]:
        """Yield the bit patterns that the computation reads, in order. Any thread may call it."""

    def confirm_block(self, block: int) -> bool:
        """See Trainer."""

    def read_trained_values(self, block: int) -> Values:
        """Return a new array of the verified stored values."""

    def accumulate_gradients(
        self, examples: Sequence[Example], block: int, values: Values, gradient: Values
    ) -> list[float]:
        """Return each example's summed loss with `values` in `block`. Add its gradient to `gradient`."""

    def compute_losses(self, examples: Sequence[Example]) -> list[float]:
        """Return each example's summed loss with the stored values."""

    def cancel(self) -> None:
        """Permit the running and all later calls to raise CallCancelledError. Any thread may call it."""

    def close(self) -> None:
        """Free the model's memory and file mappings."""
