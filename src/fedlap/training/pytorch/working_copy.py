"""The float32 copy of the values that a round trains, and their gradient."""

import itertools
from collections.abc import Mapping

import numpy as np
import torch

from fedlap.codec.stripes import get_trained_values
from fedlap.training.backend import Values

# NumPy has no bfloat16, so values are moved as integers of their size.
_INTEGER_DTYPES = {2: torch.int16, 4: torch.int32, 8: torch.int64}


class WorkingCopy:
    """Holds the leading stripes of a block. An optimiser on 16-bit weights would round most steps away.

    The methods take `flat_values`, consecutive elements of the tensor `name` from `offset` on.
    """

    def __init__(
        self,
        element_counts: Mapping[str, int],
        stripe_count: int,
        arrays: tuple[Values, Values] | None = None,
    ) -> None:
        """`element_counts` has the block's tensors, in order. `arrays` hold the values and the gradient."""
        *starts, parameter_count = itertools.accumulate(element_counts.values(), initial=0)
        self.tensor_starts = dict(zip(element_counts, starts, strict=True))
        self._trained_values = get_trained_values(parameter_count, stripe_count)
        self.values, self.gradient = map(
            torch.from_numpy, arrays or [np.zeros(self._trained_values.count, np.float32) for _ in range(2)]
        )

    def add_trained_values(
        self, total: torch.Tensor, name: str, offset: int, flat_values: torch.Tensor
    ) -> None:
        """Add the trained ones of `flat_values` to `total`, ordered like `values`."""
        start = self.tensor_starts[name] + offset
        positions = self.locate_range(name, offset, len(flat_values))
        integers = flat_values.view(_INTEGER_DTYPES[flat_values.itemsize]).numpy()
        trained = torch.from_numpy(self._trained_values.gather(integers, start))
        if len(trained):
            total[positions].add_(trained.view(flat_values.dtype))

    def scatter_values(self, name: str, offset: int, flat_values: torch.Tensor) -> None:
        """Overwrite the trained ones of `flat_values` with the working copy's."""
        start = self.tensor_starts[name] + offset
        positions = self.locate_range(name, offset, len(flat_values))
        dtype = _INTEGER_DTYPES[flat_values.itemsize]
        trained = self.values[positions].to(flat_values.dtype).view(dtype)
        self._trained_values.scatter(trained.numpy(), flat_values.view(dtype).numpy(), start)

    def locate_range(self, name: str, offset: int, element_count: int) -> slice:
        """Return the positions in `values` of the trained ones among these elements."""
        start = self.tensor_starts[name] + offset
        return slice(*map(self._trained_values.count_before, (start, start + element_count)))
