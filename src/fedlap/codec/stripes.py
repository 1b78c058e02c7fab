"""Which values of a block a job trains, and their two orders. See docs/formats.md.

A block is cut into runs, and run j belongs to stripe (159 j + j // 256) mod 256. That spreads any leading
stripes over all rows and columns of a matrix, whatever its width. In *block order* the trained values follow
their indices. In *upload order* they go stripe by stripe, with the block's last run padded with zeros.
"""

import functools
from collections.abc import Iterable
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedlap.codec.kernels import Bits, Integers
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import STRIPE_COUNT

RUN_PARAMETERS = 64
_RUN_MULTIPLIER = 159

_ScalarT = TypeVar("_ScalarT", bound=np.generic)
_RunT = TypeVar("_RunT", int, Integers)


def _compute_stripe(run: _RunT) -> _RunT:
    return (_RUN_MULTIPLIER * run + run // STRIPE_COUNT) % STRIPE_COUNT


class TrainedValues:
    """The `stripe_count` leading stripes of a block."""

    def __init__(self, parameter_count: int, stripe_count: int) -> None:
        self.parameter_count = parameter_count
        self.stripe_count = stripe_count
        self.is_whole_block = stripe_count == STRIPE_COUNT
        self._run_count = -(-parameter_count // RUN_PARAMETERS)
        group_count = self._run_count // STRIPE_COUNT
        run_counts = np.full(STRIPE_COUNT, group_count)
        run_counts[[_compute_stripe(run) for run in range(group_count * STRIPE_COUNT, self._run_count)]] += 1
        self._word_counts: list[int] = [0, *(np.cumsum(run_counts) * RUN_PARAMETERS).tolist()]
        self.count = self.count_values(stripe_count)

    def count_words(self, stripe_count: int) -> int:
        """Return the length of the leading `stripe_count` stripes in upload order."""
        return self._word_counts[stripe_count]

    def count_values(self, stripe_count: int) -> int:
        """Return the same without the padding."""
        has_last_run = _compute_stripe(self._run_count - 1) < stripe_count
        return self._word_counts[stripe_count] - has_last_run * (-self.parameter_count % RUN_PARAMETERS)

    def count_before(self, index: int) -> int:
        """Return the position in block order of the first trained value from the block's `index` on."""
        if self.is_whole_block:
            return index
        run, offset = divmod(index, RUN_PARAMETERS)
        is_trained = _compute_stripe(run) < self.stripe_count
        return int(self._runs.searchsorted(run)) * RUN_PARAMETERS + is_trained * offset

    def list_indices(self, start: int, stop: int) -> Integers:
        """Return the block's indices of the trained values in [start, stop)."""
        runs = self.get_runs(start // RUN_PARAMETERS, -(-stop // RUN_PARAMETERS))
        indices: Integers = (runs[:, None] * RUN_PARAMETERS + np.arange(RUN_PARAMETERS)).reshape(-1)
        return indices[indices.searchsorted(start) : indices.searchsorted(stop)]

    def gather(self, values: NDArray[_ScalarT], start: int = 0) -> NDArray[_ScalarT]:
        """Return the trained ones of the block's `values` from `start` on. It may be `values` itself."""
        if self.is_whole_block:
            return values
        head, runs, rows, tail = self._split_range(values, start)
        middle = runs.take(rows, axis=0).reshape(-1)
        return np.concatenate((head, middle, tail)) if head.size or tail.size else middle

    def gather_chunks(self, chunks: Iterable[Bits]) -> Bits:
        """Return a copy of the trained values of a block, given in consecutive `chunks`."""
        output, start = np.empty(self.count, np.uint16), 0
        for bits in chunks:
            values = self.gather(bits.reshape(-1), start)
            output[self.count_before(start) :][: values.size] = values
            start += bits.size
        return output

    def scatter(self, trained: NDArray[_ScalarT], values: NDArray[_ScalarT], start: int = 0) -> None:
        """The inverse of gather: write `trained` into the block's `values` from `start` on."""
        if self.is_whole_block:
            values[:] = trained
            return
        head, runs, rows, tail = self._split_range(values, start)
        head[:], middle, tail[:] = np.split(trained, [head.size, trained.size - tail.size])
        runs[rows] = middle.reshape(-1, RUN_PARAMETERS)

    def arrange_for_upload(self, trained: NDArray[_ScalarT], stripe_count: int) -> NDArray[_ScalarT]:
        """Return the leading `stripe_count` stripes of `trained`, which has block order, in upload order."""
        if padding_count := -trained.size % RUN_PARAMETERS:
            trained = np.pad(trained, (0, padding_count))
        positions = self._positions[: self.count_words(stripe_count) // RUN_PARAMETERS]
        return trained.reshape(-1, RUN_PARAMETERS).take(positions, axis=0).reshape(-1)

    def locate_runs(self, start: int, stop: int) -> tuple[Integers, Integers]:
        """Return the index in upload order, and the stripe, of each run of the positions [start, stop)."""
        runs = self._runs[start // RUN_PARAMETERS : -(-stop // RUN_PARAMETERS)]
        stripes = _compute_stripe(runs)
        return np.take(self._word_counts, stripes) // RUN_PARAMETERS + runs // STRIPE_COUNT, stripes

    def _list_upload_runs(self) -> Integers:
        groups = np.arange(-(-self._run_count // STRIPE_COUNT))
        offsets = (np.arange(self.stripe_count)[:, None] - groups) * pow(_RUN_MULTIPLIER, -1, STRIPE_COUNT)
        runs: Integers = groups * STRIPE_COUNT + offsets % STRIPE_COUNT
        return runs[runs < self._run_count]

    @functools.cached_property
    def _runs(self) -> Integers:
        return np.sort(self._list_upload_runs())

    @functools.cached_property
    def _positions(self) -> Integers:
        """For each run in upload order, its position in block order."""
        return self._runs.searchsorted(self._list_upload_runs())

    def get_runs(self, first_run: int, stop_run: int) -> Integers:
        return self._runs[self._runs.searchsorted(first_run) : self._runs.searchsorted(stop_run)]

    def _split_range(
        self, values: NDArray[_ScalarT], start: int
    ) -> tuple[NDArray[_ScalarT], NDArray[_ScalarT], Integers, NDArray[_ScalarT]]:
        """Return views of the trained values before and after the whole runs, the runs, and their rows."""
        head_size = min(-start % RUN_PARAMETERS, values.size)
        first_run, run_count = -(-start // RUN_PARAMETERS), (values.size - head_size) // RUN_PARAMETERS
        head, runs, tail = np.split(values, [head_size, head_size + run_count * RUN_PARAMETERS])
        return (
            head if _compute_stripe(start // RUN_PARAMETERS) < self.stripe_count else head[:0],
            runs.reshape(-1, RUN_PARAMETERS),
            self.get_runs(first_run, first_run + run_count) - first_run,
            tail if _compute_stripe(first_run + run_count) < self.stripe_count else tail[:0],
        )


@functools.lru_cache(16)
def get_trained_values(parameter_count: int, stripe_count: int) -> TrainedValues:
    return TrainedValues(parameter_count, stripe_count)


def get_block_values(job: JobDescriptor, block: int) -> TrainedValues:
    return get_trained_values(job.layout.blocks[block].parameter_count, job.stripe_count)
